package io.docfed.source.mapping;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.Values;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Translates between global ids and those of an external system that numbers its documents on its
 * own. The translation keeps their order.
 *
 * @param offset is added to a numeric external id
 * @param prefix precedes a textual external id
 */
public record IdMapping(long offset, String prefix) {
  static final IdMapping NONE = new IdMapping(0, "");

  /** Reads a fragment's {@code identity}, where that is a mapping. */
  static IdMapping read(StoreOptions entry, DataType identityType) {
    entry.checkKeys(List.of("name", identityType.isText() ? "prefix" : "offset"));
    long offset = (Long) entry.findValue("offset", DataType.BIGINT).orElse(0L);
    if (offset < 0) {
      throw entry.createError("offset", "must not be negative");
    }
    return new IdMapping(offset, entry.findString("prefix").orElse(""));
  }

  /** Throws ArithmeticException if the sum overflows. */
  public DocumentId toGlobalId(DocumentId externalId) {
    if (equals(NONE)) {
      return externalId;
    }
    return externalId instanceof DocumentId.Numeric number
        ? DocumentId.of(Math.addExact(number.value(), offset))
        : DocumentId.of(prefix + externalId);
  }

  /** Returns null for an id that the system cannot have. */
  public @Nullable DocumentId findExternalId(DocumentId id) {
    if (id instanceof DocumentId.Numeric number) {
      return number.value() < offset ? null : DocumentId.of(number.value() - offset);
    }
    String text = id.toString();
    return text.startsWith(prefix) && text.length() > prefix.length()
        ? DocumentId.of(text.substring(prefix.length()))
        : null;
  }

  /** Omits the ids that the system cannot have. */
  public IdList toExternalIds(IdList ids) {
    if (equals(NONE)) {
      return ids;
    }
    IdList.Builder externalIds = new IdList.Builder(ids.size());
    ids.forEach(id -> Optional.ofNullable(findExternalId(id)).ifPresent(externalIds::add));
    return externalIds.build();
  }

  /**
   * Returns the range of the external ids whose global ones are in the range, or null if it has
   * none.
   */
  public @Nullable IdRange findExternalRange(IdRange range) {
    if (equals(NONE)) {
      return range;
    }
    DocumentId start = range.start();
    DocumentId end = range.end();
    DocumentId externalStart = start == null ? null : findExternalId(start);
    DocumentId externalEnd = end == null ? null : findExternalId(end);
    boolean startsAboveAll = start != null && externalStart == null && !precedesAll(start);
    boolean endsBelowAll = end != null && externalEnd == null && precedesAll(end);
    return startsAboveAll || endsBelowAll ? null : new IdRange(externalStart, externalEnd);
  }

  /** For an id without an external one, returns on which side of the system's ids it lies. */
  private boolean precedesAll(DocumentId id) {
    return id instanceof DocumentId.Numeric || Values.compareStrings(id.toString(), prefix) <= 0;
  }
}
