package io.docfed.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreWrite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each scenario handles more bytes than the heap of its process has. */
class LargeValuesTest {
  private static final Schema SCHEMA =
      Schema.builder("orders", "order_id", DataType.BIGINT)
          .addField("note", DataType.VARCHAR, false)
          .beginCollection("items")
          .addField("number", DataType.BIGINT, false)
          .addField("label", DataType.VARCHAR, false)
          .build();
  private static final Source SOURCE =
      new Source(
          "tested",
          SCHEMA.fragments().stream().map(FragmentView::of).toList(),
          Capabilities.createUnrestricted(List.of()),
          false,
          1,
          1,
          new StoreConfig(StoreConfig.EMBEDDED_TYPE, List.of(), List.of(), Map.of()));
  private static final int DOCUMENT_COUNT = 240;
  private static final int TEXT_LENGTH = 300_000;
  private static final int STORE_COUNT = 60;
  private static final ReadOptions LATEST = ReadOptions.createLatest(Deadline.createUnlimited());

  enum Scenario {
    REPEATED_UPDATE,
    UPDATE_OF_LARGE_DOCUMENTS,
    MANY_STORES,
    OVERSIZED_LOG,
    STATISTICS
  }

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void runsInASmallHeap(Scenario scenario) throws Exception {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx56m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                LargeValuesTest.class.getName(),
                scenario.name(),
                directory.resolve("store").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void onlyFetchesWithLargeResultsNeedAPermit() {
    try (EmbeddedStore store = (EmbeddedStore) openStore(directory)) {
      writeChanges(
          store, IntStream.range(0, 6).mapToObj(id -> createHeaderChange(id, id)).toList());
      store.largeFetchPermits.drainPermits();

      assertThat(store.fetch(createHeaderFetch(3), LATEST).getIds().size()).isEqualTo(3);
      assertThatThrownBy(
              () ->
                  store.fetch(
                      createHeaderFetch(6), ReadOptions.createLatest(Deadline.afterMillis(500))))
          .hasMessageContaining("exceeded its timeout");

      store.largeFetchPermits.release();
      assertThat(store.fetch(createHeaderFetch(6), LATEST).getIds().size()).isEqualTo(6);
      assertThat(store.largeFetchPermits.availablePermits()).isEqualTo(1);
    }
  }

  private static Subquery.Fetch createHeaderFetch(int documentCount) {
    IdList.Builder ids = new IdList.Builder(documentCount);
    IntStream.range(0, documentCount).forEach(id -> ids.add(DocumentId.of(id)));
    Fragment header = SCHEMA.getFragment(0);
    return new Subquery.Fetch(
        ids.build(), List.of(RowProjection.of(header, header.fields())), null, Integer.MAX_VALUE);
  }

  public static void main(String[] arguments) throws IOException {
    Path path = Path.of(arguments[1]);
    switch (Scenario.valueOf(arguments[0])) {
      case REPEATED_UPDATE -> {
        try (Store store = openStore(path)) {
          for (int i = 0; i < DOCUMENT_COUNT; i++) {
            writeChanges(store, List.of(createHeaderChange(1, i)));
          }
        }
        try (Store store = openStore(path)) {
          assertThat(readRows(store, 1, 0)).containsExactly(createHeader(DOCUMENT_COUNT - 1));
        }
      }
      case UPDATE_OF_LARGE_DOCUMENTS -> updateLargeDocuments(path);
      case MANY_STORES -> writeToManyStores(path);
      case OVERSIZED_LOG -> openOversizedLog(path);
      case STATISTICS -> {
        try (Store store = openStore(path)) {
          importDocuments(store);
          assertThat(store.getStatistics(8192, LATEST).fragments())
              .allSatisfy(
                  sample -> {
                    assertThat(sample.rowCount()).isEqualTo(DOCUMENT_COUNT);
                    assertThat(sample.rows()).hasSizeGreaterThan(DOCUMENT_COUNT / 4);
                  });
        }
      }
    }
  }

  /** One write adds a small item to every document. */
  private static void updateLargeDocuments(Path path) {
    Row added = Row.of(2L, "added");
    try (Store store = openStore(path)) {
      importDocuments(store);
      writeChanges(
          store,
          IntStream.range(0, DOCUMENT_COUNT)
              .mapToObj(
                  id ->
                      new DocumentChange(DocumentId.of(id), List.of(new RowChange(1, null, added))))
              .toList());
    }
    try (Store store = openStore(path)) {
      for (int id = 0; id < DOCUMENT_COUNT; id++) {
        assertThat(readRows(store, id, 0)).containsExactly(createHeader(id));
        assertThat(readRows(store, id, 1)).containsExactly(Row.of(1L, createText(id)), added);
      }
    }
  }

  /** No store reaches a limit by itself. */
  private static void writeToManyStores(Path path) {
    List<Store> stores = new ArrayList<>();
    for (int i = 0; i < STORE_COUNT; i++) {
      stores.add(
          new EmbeddedStoreProvider()
              .open(SCHEMA, new Shard(0, SOURCE, 0), path.resolve("slice" + i), false));
    }
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      writeChanges(stores.get(id % STORE_COUNT), List.of(createHeaderChange(id, id)));
    }
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      assertThat(readRows(stores.get(id % STORE_COUNT), id, 0)).containsExactly(createHeader(id));
    }
    stores.forEach(Store::close);
  }

  /** A node with a larger heap, or an earlier release, leaves such a log. */
  private static void openOversizedLog(Path path) throws IOException {
    openStore(path).close();
    try (Manifest manifest = new Manifest(path.resolve("manifest"), true)) {
      for (int i = 0; i < DOCUMENT_COUNT; i++) {
        Manifest.Batch batch = manifest.beginBatch();
        batch.putChanges(
            new Manifest.LoggedChanges(i + 1, List.of(createHeaderChange(i / 2, i)), 0));
        batch.putPosition(i + 1);
        batch.commit();
      }
    }
    for (int start = 0; start < 2; start++) {
      try (Store store = openStore(path)) {
        assertThat(store.getPosition()).isEqualTo(DOCUMENT_COUNT);
        for (int id = 0; id < DOCUMENT_COUNT / 2; id++) {
          assertThat(readRows(store, id, 0)).containsExactly(createHeader(2 * id + 1));
        }
      }
    }
  }

  private static Store openStore(Path path) {
    return new EmbeddedStoreProvider().open(SCHEMA, new Shard(0, SOURCE, 0), path, true);
  }

  private static void importDocuments(Store store) {
    try (BulkLoad load = store.beginLoad("import")) {
      for (int id = 0; id < DOCUMENT_COUNT; id++) {
        load.add(
            new Document(
                DocumentId.of(id),
                List.of(List.of(createHeader(id)), List.of(Row.of(1L, createText(id))))));
      }
      load.finish();
    }
    store.write(new StoreWrite(1, List.of(), "import", Map.of(), List.of(), false));
  }

  private static void writeChanges(Store store, List<DocumentChange> changes) {
    store.write(new StoreWrite(store.getPosition() + 1, changes, null, Map.of(), List.of(), false));
  }

  private static List<Row> readRows(Store store, int id, int fragmentIndex) {
    Fragment fragment = SCHEMA.getFragment(fragmentIndex);
    RowProjection projection = RowProjection.of(fragment, fragment.fields());
    return store
        .fetch(
            new Subquery.Fetch(
                IdList.of(DocumentId.of(id)), List.of(projection), null, Integer.MAX_VALUE),
            LATEST)
        .readRows(0, 0, projection);
  }

  private static DocumentChange createHeaderChange(int id, int seed) {
    return new DocumentChange(
        DocumentId.of(id), List.of(new RowChange(0, createHeader(seed - 1), createHeader(seed))));
  }

  private static Row createHeader(int seed) {
    return Row.of(1L, createText(seed));
  }

  private static String createText(int seed) {
    return seed + "text ".repeat(TEXT_LENGTH / 5);
  }
}
