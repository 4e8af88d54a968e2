package io.docfed.store.mysql.capture;

import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.store.mysql.MysqlDatabase;

/** Follows the live sources of type {@code mysql}, on MySQL or MariaDB. */
public final class MysqlCaptureProvider implements CaptureProvider {
  @Override
  public String getType() {
    return MysqlDatabase.TYPE;
  }

  @Override
  public OwnerDatabase createDatabase(Schema schema, Source source) {
    return new MysqlOwnerDatabase(MysqlDatabase.read(schema, source), source.hasPreparedWrites());
  }
}
