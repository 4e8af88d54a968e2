package io.docfed.mediator.read;

import io.docfed.model.change.Snapshot;
import io.docfed.model.schema.Field;
import java.util.Set;

/** Opens the reader of one query. Thread-safe. */
public interface DocumentReaderFactory {
  DocumentReader open(QueryContext context, Snapshot snapshot, ReaderOptions options);

  /** Returns the fields whose values decide which source holds a row. */
  default Set<Field> getPartitioningFields() {
    return Set.of();
  }
}
