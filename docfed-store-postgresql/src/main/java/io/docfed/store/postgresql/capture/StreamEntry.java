package io.docfed.store.postgresql.capture;

import io.docfed.source.capture.ChangeEvent;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What {@link PgOutputDecoder} passes to a {@link JoinResolver}. Keys are in their text form. */
sealed interface StreamEntry {
  /** An event that needs no resolution. */
  record Event(ChangeEvent event) implements StreamEntry {}

  /** A header's surrogate key and identity. */
  record Link(String reference, String identity) {}

  /** A header was inserted or deleted, or one of its two keys has changed. */
  record LinkChange(JoinResolver.Table table, @Nullable Link before, @Nullable Link after)
      implements StreamEntry {}

  /**
   * A change of one item of a joined collection.
   *
   * @param texts the reference, the item's key and the other columns
   * @param omittedIndexes as for {@link io.docfed.source.capture.RowMapper#decodeRow}
   */
  record ItemChange(
      JoinResolver.Table table, Kind kind, @Nullable String[] texts, Set<Integer> omittedIndexes)
      implements StreamEntry {
    enum Kind {
      INSERT,
      /** The new row of an update of the key, which follows the delete of the old one. */
      KEY_UPDATE,
      UPDATE,
      DELETE
    }
  }
}
