package io.docfed.source.capture;

import io.docfed.model.value.Row;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a database's decoder passes to an {@link EventQueue}. Keys are in their text form. */
public sealed interface StreamEntry {
  int OVERHEAD_BYTES = 256;

  default long estimateBytes() {
    return OVERHEAD_BYTES
        + switch (this) {
          case ItemChange change -> new Row(change.texts()).estimateBytes();
          case Event(ChangeEvent.Upsert upsert) -> upsert.row().values().estimateBytes();
          default -> 0;
        };
  }

  /** An event that needs no resolution. */
  record Event(ChangeEvent event) implements StreamEntry {}

  /** A header's surrogate key and identity. */
  record Link(String reference, String identity) {}

  /** A header was inserted or deleted, or one of its two keys has changed. */
  record LinkChange(JoinResolver.Table table, @Nullable Link before, @Nullable Link after)
      implements StreamEntry {}

  /** The delete of a header has deleted its items, which have no entries of their own. */
  record Cascade(JoinResolver.Table table, String reference) implements StreamEntry {}

  /**
   * A change of one item of a joined collection.
   *
   * @param texts the reference, the item's key and the other columns
   * @param omittedIndexes as for {@link RowMapper#decodeRow}
   */
  record ItemChange(
      JoinResolver.Table table, Kind kind, @Nullable String[] texts, Set<Integer> omittedIndexes)
      implements StreamEntry {
    public enum Kind {
      INSERT,
      /** The new row of an update of the key, which follows the delete of the old one. */
      KEY_UPDATE,
      UPDATE,
      DELETE
    }
  }
}
