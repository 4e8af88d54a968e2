package io.docfed.store.postgresql;

import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.store.conformance.RandomStoreWorkload;
import io.docfed.source.store.conformance.ReadOnlyConformanceSuite;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Read-only mode on {@link OwnerTables}, which a managed store fills and gives back. */
class ReadOnlyConformanceTest extends ReadOnlyConformanceSuite {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private final Path directory;

  ReadOnlyConformanceTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @Override
  protected Store openStore(Schema schema, Source source, List<Document> documents) {
    String database = OwnerTables.createDatabase(SERVER, schema);
    StoreProvider provider = new PostgresStoreProvider();
    try (Store loader =
        provider.open(
            schema, OwnerTables.configureShard(SERVER, source, database, false), directory, true)) {
      RandomStoreWorkload.stage(loader, "import", documents);
      loader.write(RandomStoreWorkload.createAttach(1, "import"));
    }
    SERVER.execute(database, "DROP SCHEMA \"Side's\" CASCADE");
    return provider.open(schema, configureReadOnlyShard(source, database), directory, true);
  }

  Shard configureReadOnlyShard(Source source, String database) {
    return OwnerTables.configureShard(SERVER, source, database, true);
  }
}
