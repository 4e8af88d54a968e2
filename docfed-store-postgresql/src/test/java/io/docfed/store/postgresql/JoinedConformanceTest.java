package io.docfed.store.postgresql;

import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** Read-only mode on items that refer to their header by a surrogate key. */
class JoinedConformanceTest extends ReadOnlyConformanceTest {
  JoinedConformanceTest(@TempDir Path directory) {
    super(directory);
  }

  @Override
  Shard configureReadOnlyShard(Source source, String database) {
    return source.views().getFirst().listsAllDocuments()
        ? OwnerTables.configureJoinedShard(SERVER, source, database)
        : super.configureReadOnlyShard(source, database);
  }
}
