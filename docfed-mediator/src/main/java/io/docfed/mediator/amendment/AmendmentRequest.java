package io.docfed.mediator.amendment;

import io.docfed.commitlog.AmendmentInfo;
import io.docfed.model.MemoryReservation;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A parsed request. Closing it frees the items of a create.
 *
 * @param storedItemMemory covers the stored items that an update edits, until the client's request
 *     ends
 */
record AmendmentRequest(
    AmendmentInfo info,
    DocumentId id,
    @Nullable Long expectedVersion,
    Operation operation,
    MemoryReservation storedItemMemory)
    implements AutoCloseable {
  /** What the request does. */
  sealed interface Operation {}

  /** Sets header fields and edits items. Each collection's edits are in key order. */
  record Update(Patch header, Map<Fragment, NavigableMap<Object, ItemEdit>> edits)
      implements Operation {}

  /** Makes a document. */
  record Create(Row header, ItemSpool items) implements Operation {}

  /** Removes a document. */
  record Drop() implements Operation {}

  /** An edit of one item. The patch is null for a delete. */
  record ItemEdit(EditKind kind, @Nullable Patch patch) {}

  /** The section of the request that lists an edit. */
  enum EditKind {
    INSERT,
    UPSERT,
    DELETE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** New values for some fields of a row, in field order. */
  record Patch(List<Field> fields, Row values) {
    static final Patch EMPTY = new Patch(List.of(), Row.of());

    Row applyTo(Row row) {
      Row result = row;
      for (Field field : fields) {
        result = result.with(field, values.get(field));
      }
      return result;
    }
  }

  boolean editsItem(Fragment collection, Object key) {
    Map<Object, ItemEdit> edits =
        operation instanceof Update update ? update.edits().get(collection) : null;
    return edits != null && edits.containsKey(key);
  }

  @Override
  public void close() {
    if (operation instanceof Create create) {
      create.items().close();
    }
  }
}
