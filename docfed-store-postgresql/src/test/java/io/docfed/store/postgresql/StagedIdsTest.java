package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.source.store.ConcurrentDryRunStore;
import io.docfed.source.store.Store;
import org.junit.jupiter.api.Test;

/** The ids of an import that has yet to be attached. */
class StagedIdsTest extends ManagedFixture {
  @Test
  void listsTheGlobalIdsOfAllLoadsWithinTheLimit() {
    try (Store store =
        source.openManaged(
            "mapping: {orders: {identity: {name: id, offset: 1000}}, lines: {identity: {name: id, offset: 1000}}}",
            directory)) {
      stage(store, "import", createImport(1007, "N", 10));
      stage(store, "import", createImport(1003, "N", 10));
      stage(store, "other", createImport(1005, "N", 10));
      ConcurrentDryRunStore concurrentStore = (ConcurrentDryRunStore) store;

      assertThat(concurrentStore.listStagedIds("import", 1000))
          .isEqualTo(IdList.of(DocumentId.of(1003), DocumentId.of(1007)));
      assertThat(concurrentStore.listStagedIds("import", 30)).isNull();
    }
  }
}
