package io.docfed.view.query;

import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.DocumentData;
import io.docfed.model.value.Row;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A document for an expression that reads no collection. */
record HeaderValues(DocumentId id, Function<Field, @Nullable Object> values)
    implements DocumentData {
  @Override
  public @Nullable Object getHeaderValue(Field field) {
    return values.apply(field);
  }

  @Override
  public Iterable<Row> getItems(Fragment collection) {
    throw new IllegalStateException(
        "an expression on the header reads the collection " + collection);
  }
}
