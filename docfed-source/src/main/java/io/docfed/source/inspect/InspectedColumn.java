package io.docfed.source.inspect;

import io.docfed.model.schema.DataType;
import org.jspecify.annotations.Nullable;

/**
 * What {@link FederationDrafter} knows of a column before any scan.
 *
 * @param isDeclaredNotNull whether it has a NOT NULL constraint, enforced or not
 * @param isIndexed whether an index of all rows starts with it
 * @param identityType null if it cannot hold a document's identity
 */
public record InspectedColumn(
    String name,
    String sqlType,
    boolean nullable,
    boolean isDeclaredNotNull,
    boolean isGenerated,
    boolean isIndexed,
    Usage usage,
    TimeKind timeKind,
    @Nullable DataType identityType) {
  /** What a field of the column can be. */
  public enum Usage {
    NONE,
    VALUE,
    ITEM_KEY
  }

  /** Whether the column holds dates or times, and whether those need the source's time zone. */
  public enum TimeKind {
    NONE,
    ABSOLUTE,
    LOCAL
  }
}
