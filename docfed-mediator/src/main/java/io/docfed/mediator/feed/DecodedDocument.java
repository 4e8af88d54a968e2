package io.docfed.mediator.feed;

import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.DocumentData;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes each small collection of a document once, for its many versions and readers. */
final class DecodedDocument implements DocumentData {
  private static final long MAX_COLLECTION_BYTES = 128 << 10;

  private final DocumentData document;
  private final Map<Fragment, Iterable<Row>> itemsByCollection = new HashMap<>();

  DecodedDocument(DocumentData document) {
    this.document = document;
  }

  @Override
  public DocumentId id() {
    return document.id();
  }

  @Override
  public @Nullable Object getHeaderValue(Field field) {
    return document.getHeaderValue(field);
  }

  @Override
  public Iterable<Row> getItems(Fragment collection) {
    return itemsByCollection.computeIfAbsent(collection, this::decodeIfSmall);
  }

  private Iterable<Row> decodeIfSmall(Fragment collection) {
    Iterable<Row> streamed = document.getItems(collection);
    List<Row> rows = new ArrayList<>();
    long byteCount = 0;
    for (Row row : streamed) {
      rows.add(row);
      byteCount += row.estimateBytes();
      if (byteCount > MAX_COLLECTION_BYTES) {
        return streamed;
      }
    }
    return rows;
  }
}
