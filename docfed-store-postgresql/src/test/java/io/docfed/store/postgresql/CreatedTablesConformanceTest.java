package io.docfed.store.postgresql;

import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.StoreConformanceSuite;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The tables that the store creates itself. */
class CreatedTablesConformanceTest extends StoreConformanceSuite {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private final String database = SERVER.createDatabase("");
  private final Path directory;

  CreatedTablesConformanceTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @Override
  protected Store openStore(Schema schema, Source source) {
    return new PostgresStoreProvider()
        .open(
            schema,
            SERVER.configureShard(source, database, false, "create_tables: true"),
            directory,
            true);
  }

  @Override
  protected int getRoundCount() {
    return Integer.getInteger("conformance.roundCount", 8);
  }
}
