package io.docfed.store.embedded;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.store.conformance.RandomDocuments;
import io.docfed.source.store.conformance.RandomStoreWorkload;
import io.docfed.source.store.conformance.ReferenceStore;
import io.docfed.source.store.conformance.TestCatalog;
import io.docfed.store.embedded.segment.SegmentWriter;
import io.docfed.store.embedded.segment.StoreSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers what the conformance suite cannot see: files, damage and changed configurations. */
class EmbeddedStoreTest {
  private final Schema schema = TestCatalog.createSchema(DataType.BIGINT);
  private final Source source = TestCatalog.createSource(schema, schema.fragments());
  private final RandomDocuments documents =
      new RandomDocuments(schema, source, new Random(1), 1000, 300);
  private final ReferenceStore reference = new ReferenceStore(schema);
  private final RandomStoreWorkload workload = new RandomStoreWorkload(documents, reference);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 0.99, 1})
  void refusesSegmentWithFlippedBit(double relativeOffset) throws IOException {
    Path file = importAndClose();
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) ((bytes.length - 1) * relativeOffset)] ^= 4;
    Files.write(SilentDamageTest.makeWritable(file), bytes);
    assertOpenFails(file + " is corrupt");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4096})
  void refusesTruncatedSegment(int length) throws IOException {
    Path file = importAndClose();
    Files.write(
        SilentDamageTest.makeWritable(file), Arrays.copyOf(Files.readAllBytes(file), length));
    assertOpenFails(file + " is corrupt");
  }

  @Test
  void refusesACopyOfFilesWithAFlippedBit() throws IOException {
    Path file = importAndClose();
    StoreProvider provider = new EmbeddedStoreProvider();
    provider.verifyFile(file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 4;
    Files.write(SilentDamageTest.makeWritable(file), bytes);

    assertThatThrownBy(() -> provider.verifyFile(file))
        .isInstanceOf(DocfedException.class)
        .hasMessageContaining(file.getFileName() + " is corrupt");
  }

  @Test
  void mergesFlushedSegments() throws IOException {
    try (Store store = openStore(schema, source)) {
      // About 150 flushes, of at most 1,000 documents that need 3 full segments.
      workload.applyWrites(store, 800);
      Deadline deadline = Deadline.after(Duration.ofMinutes(1));
      while (listSegments().size() > 20 && !deadline.isExpired()) {
        LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
      }
      assertThat(deadline.isExpired()).as("more than 20 segments remain").isFalse();
      workload.checkContent(store);
    }
  }

  @Test
  void refusesMissingSegment() throws IOException {
    Path file = importAndClose();
    Files.delete(file);
    assertOpenFails(file.toString());
  }

  @Test
  void keepsSegmentsWhoseManifestIsMissing() throws IOException {
    Path file = importAndClose();
    MoreFiles.deleteRecursively(directory.resolve("manifest"));
    assertOpenFails("is missing");
    assertThat(file).exists();
  }

  @Test
  void deletesFilesOfInterruptedWork() throws IOException {
    Path orphan = Files.copy(importAndClose(), directory.resolve("segments/orphan.segment"));
    try (Store store = openStore(schema, source)) {
      workload.checkContent(store);
    }
    assertThat(orphan).doesNotExist();
  }

  @Test
  void rejectsInvalidRowWithoutChangingAnything() {
    try (Store store = openStore(schema, source)) {
      DocumentChange invalid =
          new DocumentChange(
              documents.getId(2), List.of(new RowChange(2, null, Row.of("tag", null, 1L))));
      assertThatThrownBy(() -> store.write(createWrite(1, documents.nextChange(1, null), invalid)))
          .isInstanceOf(DocfedException.class)
          .hasMessageContaining("active");
      workload.checkContent(store);
    }
  }

  @Test
  void attachesAndDeletesWholeDocumentsBetweenOtherWrites() {
    for (int round = 0; round < 4; round++) {
      try (Store store = openStore(schema, source)) {
        workload.checkContent(store);
        for (int index = 0; index < 30; index++) {
          workload.applyWrites(store, 1);
          Document document = documents.nextDocument(index % 5);
          reference.setPosition(reference.getPosition() + 1);
          Document stored = reference.findDocument(document.id());
          if (stored == null) {
            stage(store, "document", List.of(document));
            store.write(createAttach(reference.getPosition(), "document"));
            reference.attach(document);
            continue;
          }
          List<RowChange> deletes = new ArrayList<>();
          List<RowChange> wholeDeletes = new ArrayList<>();
          for (Fragment fragment : schema.fragments()) {
            stored
                .getRows(fragment)
                .forEach(row -> deletes.add(new RowChange(fragment.index(), row, null)));
            wholeDeletes.add(RowChange.deleteAll(fragment.index()));
          }
          store.write(
              createWrite(
                  reference.getPosition(), new DocumentChange(document.id(), wholeDeletes)));
          reference.apply(new DocumentChange(document.id(), deletes));
        }
        workload.checkContent(store);
      }
    }
  }

  @Test
  void keepsExistingDocumentWhenImportRepeatsItsId() {
    try (Store store = openStore(schema, source)) {
      workload.importDocuments(store, 0.5);
      workload.applyWrites(store, 30);
      List<Document> imported =
          IntStream.range(0, documents.getIdCount()).mapToObj(documents::nextDocument).toList();
      stage(store, "repeated", imported);
      reference.setPosition(reference.getPosition() + 1);
      store.write(createAttach(reference.getPosition(), "repeated"));
      imported.stream()
          .filter(document -> reference.findDocument(document.id()) == null)
          .forEach(reference::attach);
      workload.checkContent(store);
    }
  }

  @Test
  void amendsLargeDocumentWithoutRewritingIt() throws IOException {
    Fragment tags = schema.getCollection("tags");
    Source tagSource = TestCatalog.createSource(schema, List.of(tags));
    DocumentId id = DocumentId.of(1);
    List<Row> rows =
        IntStream.range(100_000, 200_000).mapToObj(i -> Row.of("tag-" + i, 1L, 1L)).toList();
    Subquery.Find sum =
        new Subquery.Find(
            Selection.of().withIds(IdList.of(id)),
            Order.IDENTITY_ASCENDING,
            1,
            List.of(new Output.ItemSum(Atom.of(tags), tags.getField("score"))));
    List<Path> files;
    try (Store store = openStore(schema, tagSource)) {
      stage(store, "large", List.of(new Document(id, List.of(List.of(), List.of(), rows))));
      store.write(createAttach(1, "large"));
      files = listSegments();
      // Enough changes for the writer itself to flush, if the background thread does not.
      for (int i = 0; i < 3000; i++) {
        Row row = rows.get(i % 50 * 1997);
        store.write(
            createWrite(
                i + 2L,
                new DocumentChange(
                    id,
                    List.of(
                        new RowChange(tags.index(), row, row.with(tags.getField("score"), 2L))))));
      }
    }
    assertThat(listSegments()).isEqualTo(files);
    try (Store store = openStore(schema, tagSource)) {
      assertThat(store.find(sum, LATEST).columns().getFirst().get(0)).isEqualTo(100_050L);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void appliesLargeCommitWithoutRewritingItsDocument(boolean creates) throws IOException {
    Fragment tags = schema.getCollection("tags");
    StoreSchema tagSchema =
        new StoreSchema(schema, TestCatalog.createSource(schema, List.of(tags)));
    StoreSettings settings =
        new StoreSettings(16, 3, 200_000, SmallSegmentsConformanceTest.SETTINGS.segmentLimits(), 0);
    DocumentId id = DocumentId.of(1);
    List<Row> rows =
        IntStream.range(100_000, 200_000).mapToObj(i -> Row.of("tag-" + i, 1L, 1L)).toList();
    List<Path> files;
    try (Store store = EmbeddedStore.open(tagSchema, directory, true, settings)) {
      if (!creates) {
        stage(store, "large", List.of(new Document(id, List.of(List.of(), List.of(), rows))));
        store.write(createAttach(1, "large"));
      }
      files = listSegments();
      for (List<Row> chunk : Lists.partition(rows.subList(1, rows.size()), 2000).reversed()) {
        List<RowChange> changes =
            chunk.stream()
                .map(row -> new RowChange(tags.index(), creates ? null : row, creates ? row : null))
                .toList();
        store.write(createWrite(store.getPosition(), new DocumentChange(id, changes)));
      }
    }
    assertThat(listSegments()).isEqualTo(files);
    try (Store store = EmbeddedStore.open(tagSchema, directory, true, settings)) {
      Subquery.Find sum =
          new Subquery.Find(
              Selection.of(),
              Order.IDENTITY_ASCENDING,
              1,
              List.of(new Output.ItemSum(Atom.of(tags), tags.getField("score"))));
      assertThat(store.find(sum, LATEST).columns().getFirst().get(0))
          .isEqualTo(creates ? rows.size() - 1L : 1L);
    }
  }

  @Test
  void startsEmptyAndLeavesNoFilesIfNotDurable() throws IOException {
    try (Store store =
        EmbeddedStore.open(
            new StoreSchema(schema, source),
            directory,
            false,
            SmallSegmentsConformanceTest.SETTINGS)) {
      workload.checkContent(store);
      workload.importDocuments(store, 0.7);
      workload.applyWrites(store, 200);
      workload.checkContent(store);
      workload.checkSubqueries(store, 50);
    }
    assertThat(listSegments()).isEmpty();
  }

  @Test
  void readsOldDataAfterNullableFieldsAndIndexesAreAdded() {
    Schema oldSchema = removeLastFields(schema, Set.of("note", "shipped_on"));
    Source unindexed = createPlainSource(oldSchema);
    try (Store store = openStore(oldSchema, unindexed)) {
      RandomStoreWorkload old =
          new RandomStoreWorkload(
              new RandomDocuments(oldSchema, unindexed, new Random(1), documents.getIdCount(), 300),
              reference);
      old.importDocuments(store, 0.8);
      old.applyWrites(store, 50);
    }
    for (int restart = 0; restart < 2; restart++) {
      try (Store store = openStore(schema, source)) {
        workload.checkContent(store);
        workload.checkSubqueries(store, 100);
        workload.applyWrites(store, 50);
      }
    }
  }

  @Test
  void addsIndexesWithoutChangingDocumentsOrTheirImports() throws IOException {
    Capabilities all = source.capabilities();
    Source unindexed =
        new Source(
            source.name(),
            source.views(),
            new Capabilities(
                all.filters(), all.topKFields(), true, true, true, 1000, false, Set.of()),
            false,
            1,
            1,
            new StoreConfig(
                StoreConfig.EMBEDDED_TYPE, List.of(), source.store().storedSums(), Map.of()));
    StoreSettings settings =
        new StoreSettings(16, 3, 2048, new SegmentWriter.Limits(200, 1 << 30, 1 << 24), 0);
    try (Store store =
        EmbeddedStore.open(new StoreSchema(schema, unindexed), directory, true, settings)) {
      workload.importDocuments(store, 0.9);
      workload.applyWrites(store, 30);
    }
    List<Path> oldFiles = listSegments();
    for (int restart = 0; restart < 2; restart++) {
      try (Store store =
          EmbeddedStore.open(new StoreSchema(schema, source), directory, true, settings)) {
        Deadline deadline = Deadline.after(Duration.ofMinutes(1));
        do {
          deadline.check();
          workload.applyWrites(store, 1);
          workload.checkSubqueries(store, 1);
        } while (oldFiles.stream().anyMatch(Files::exists));
        workload.checkContent(store);
        workload.checkSubqueries(store, 100);
      }
    }
  }

  @Test
  void refusesConfigurationThatDoesNotFitTheData() {
    Schema stored = removeLastFields(schema, Set.of("score"));
    openStore(stored, createPlainSource(stored)).close();
    assertThatThrownBy(() -> openStore(schema, source))
        .hasMessageContaining("the new field tags.score must be nullable");
    Schema narrower = removeLastFields(stored, Set.of("note"));
    assertThatThrownBy(() -> openStore(narrower, createPlainSource(narrower)))
        .hasMessageContaining("orders.note VARCHAR NULL, but configured as nothing");
    Schema textIds = removeLastFields(TestCatalog.createSchema(DataType.VARCHAR), Set.of("score"));
    assertThatThrownBy(() -> openStore(textIds, createPlainSource(textIds)))
        .hasMessageContaining("the identity type is stored as BIGINT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"INTEGER; BIGINT", "INTEGER[]; BIGINT[]", "DECIMAL(6,2)[]; DECIMAL(8,2)[]"})
  void opensUnderEveryWiderType(String storedType, String widerType) {
    for (String type : List.of(storedType, widerType + "?")) {
      Federation federation =
          FederationLoader.parse(
              """
              document: orders
              identity: {id: BIGINT}
              fields: {size: "%s"}
              sources: {shop: {view: "SELECT * FROM orders"}}
              """
                  .formatted(type));
      openStore(federation.getSchema(), federation.getSources().getFirst()).close();
    }
  }

  private static Source createPlainSource(Schema held) {
    return new Source(
        "tested",
        held.fragments().stream().map(FragmentView::of).toList(),
        Capabilities.createUnrestricted(List.of()),
        false,
        1,
        1,
        StoreConfig.EMBEDDED);
  }

  private static Schema removeLastFields(Schema original, Set<String> names) {
    return new Schema(
        original.name(),
        original.identityName(),
        original.identityType(),
        original.fragments().stream()
            .map(
                fragment ->
                    new Fragment(
                        fragment.index(),
                        fragment.name(),
                        fragment.fields().stream()
                            .filter(field -> !names.contains(field.name()))
                            .toList()))
            .toList());
  }

  private Store openStore(Schema configured, Source held) {
    return EmbeddedStore.open(
        new StoreSchema(configured, held), directory, true, SmallSegmentsConformanceTest.SETTINGS);
  }

  private Path importAndClose() throws IOException {
    try (Store store = openStore(schema, source)) {
      workload.importDocuments(store, 0.1);
    }
    try (Store store = openStore(schema, source)) {
      workload.checkContent(store);
    }
    return listSegments().getFirst();
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("segments"))) {
      return files.sorted().toList();
    }
  }

  private void assertOpenFails(String message) {
    assertThatThrownBy(() -> openStore(schema, source))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(message);
  }
}
