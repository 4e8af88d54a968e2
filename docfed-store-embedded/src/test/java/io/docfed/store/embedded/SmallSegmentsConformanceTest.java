package io.docfed.store.embedded;

import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.StoreConformanceSuite;
import io.docfed.store.embedded.segment.SegmentWriter;
import io.docfed.store.embedded.segment.StoreSchema;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the suite with sizes at which flushes, merges, patches and abandoned dictionaries are
 * frequent.
 */
class SmallSegmentsConformanceTest extends StoreConformanceSuite {
  static final StoreSettings SETTINGS =
      new StoreSettings(16, 3, 2048, new SegmentWriter.Limits(400, 1 << 20, 12_000), 1 << 20);

  @TempDir Path directory;

  @Override
  protected Store openStore(Schema schema, Source source) {
    return EmbeddedStore.open(new StoreSchema(schema, source), directory, true, SETTINGS);
  }
}
