package io.docfed.store.postgresql.capture;

import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.store.postgresql.MappedDatabase;
import io.docfed.store.postgresql.PostgresStoreProvider;

/** Follows the live sources of type {@code postgresql}. */
public final class PostgresCaptureProvider implements CaptureProvider {
  @Override
  public String getType() {
    return PostgresStoreProvider.TYPE;
  }

  @Override
  public OwnerDatabase createDatabase(Schema schema, Source source) {
    return new PostgresOwnerDatabase(
        new MappedDatabase(schema, source), source.hasPreparedWrites());
  }
}
