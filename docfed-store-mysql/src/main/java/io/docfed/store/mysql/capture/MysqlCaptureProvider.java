package io.docfed.store.mysql.capture;

import static java.util.Objects.requireNonNull;

import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.store.mysql.MysqlDatabase;
import io.docfed.store.mysql.amendment.LoggedPrepares;
import io.docfed.store.mysql.catalog.TableName;
import java.util.HashSet;
import java.util.Set;

/** Follows the live sources of type {@code mysql}, on MySQL or MariaDB. */
public final class MysqlCaptureProvider implements CaptureProvider {
  @Override
  public String getType() {
    return MysqlDatabase.TYPE;
  }

  @Override
  public OwnerDatabase createDatabase(Schema schema, Source source) {
    return createDatabase(schema, source, Set.of());
  }

  /** Two URLs can denote one server, so only the names of the tables count. */
  @Override
  public OwnerDatabase createDatabase(Federation federation, Source source) {
    Set<TableName> otherSourcesTables = new HashSet<>();
    for (Source other : federation.listLiveSources()) {
      if (source.hasPreparedWrites()
          && !other.name().equals(source.name())
          && requireNonNull(other.capture()).database().type().equals(getType())) {
        otherSourcesTables.addAll(MysqlDatabase.listTableNames(federation.getSchema(), other));
      }
    }
    return createDatabase(federation.getSchema(), source, otherSourcesTables);
  }

  private static OwnerDatabase createDatabase(
      Schema schema, Source source, Set<TableName> otherSourcesTables) {
    return new MysqlOwnerDatabase(
        MysqlDatabase.read(schema, source),
        source.hasPreparedWrites(),
        new LoggedPrepares(otherSourcesTables));
  }
}
