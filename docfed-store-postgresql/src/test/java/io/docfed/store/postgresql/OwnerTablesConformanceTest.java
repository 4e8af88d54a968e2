package io.docfed.store.postgresql;

import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.StoreConformanceSuite;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Managed mode on {@link OwnerTables}. */
class OwnerTablesConformanceTest extends StoreConformanceSuite {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private final Path directory;
  private @Nullable String database;

  OwnerTablesConformanceTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @Override
  protected Store openStore(Schema schema, Source source) {
    if (database == null) {
      database = OwnerTables.createDatabase(SERVER, schema);
    }
    return new PostgresStoreProvider()
        .open(schema, OwnerTables.configureShard(SERVER, source, database, false), directory, true);
  }

  @Override
  protected int getRoundCount() {
    return Integer.getInteger("conformance.roundCount", 8);
  }
}
