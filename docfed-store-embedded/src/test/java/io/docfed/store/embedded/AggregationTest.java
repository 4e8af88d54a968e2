package io.docfed.store.embedded;

import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.RandomAggregates;
import io.docfed.source.store.conformance.RandomDocuments;
import io.docfed.source.store.conformance.RandomStoreWorkload;
import io.docfed.source.store.conformance.ReferenceStore;
import io.docfed.source.store.conformance.TestCatalog;
import io.docfed.store.embedded.segment.StoreSchema;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AggregationTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1, 1500, false", "2, 300, true", "3, 20, false"})
  void groupsEqualThoseOfTheReference(long seed, int idCount, boolean hasTextIds) {
    Schema schema = TestCatalog.createSchema(hasTextIds ? DataType.VARCHAR : DataType.BIGINT);
    Source source = TestCatalog.createSource(schema, schema.fragments());
    RandomDocuments documents = new RandomDocuments(schema, source, new Random(seed), idCount, 600);
    ReferenceStore reference = new ReferenceStore(schema);
    RandomStoreWorkload workload = new RandomStoreWorkload(documents, reference);
    RandomAggregates aggregates = new RandomAggregates(documents, reference);
    try (Store store =
        EmbeddedStore.open(
            new StoreSchema(schema, source), directory, false, StoreSettings.createDefault())) {
      for (double fraction : new double[] {0.95, 0.5}) {
        workload.importDocuments(store, fraction);
        for (int round = 0; round < 200; round++) {
          aggregates.checkSubquery(store);
          workload.applyWrites(store, round % 8 == 7 ? 1 : 0);
        }
      }
    }
  }
}
