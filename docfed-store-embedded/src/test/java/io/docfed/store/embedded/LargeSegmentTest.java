package io.docfed.store.embedded;

import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.RandomDocuments;
import io.docfed.source.store.conformance.RandomStoreWorkload;
import io.docfed.source.store.conformance.ReferenceStore;
import io.docfed.source.store.conformance.TestCatalog;
import io.docfed.store.embedded.segment.StoreSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The conformance suite's segments are too small for paired indexes and top-k by value ranges. */
class LargeSegmentTest {
  @TempDir Path directory;

  @Test
  void answersRandomSubqueriesLikeTheReference() {
    Schema schema = TestCatalog.createSchema(DataType.BIGINT);
    Source source = TestCatalog.createSource(schema, List.of(schema.getHeader()));
    RandomStoreWorkload workload =
        new RandomStoreWorkload(
            new RandomDocuments(schema, source, new Random(1), 10_000, 1),
            new ReferenceStore(schema));
    try (Store store =
        EmbeddedStore.open(
            new StoreSchema(schema, source), directory, false, StoreSettings.createDefault())) {
      workload.importDocuments(store, 0.7);
      workload.importDocuments(store, 0.9);
      workload.applyWrites(store, 50);
      workload.checkSubqueries(store, 300);
    }
  }
}
