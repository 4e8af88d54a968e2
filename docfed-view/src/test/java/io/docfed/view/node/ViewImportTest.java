package io.docfed.view.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.ImportedIds;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Document;
import io.docfed.view.build.Replicas;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.load.ViewUpload;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first 300 even ids exist. */
class ViewImportTest extends ViewFixture {
  private static final int ID_COUNT = 600;

  @BeforeEach
  void importEvenIds() {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, ID_COUNT / 2).map(index -> 2 * index));
  }

  @Test
  void stagedImportNeedsNoSource() throws IOException {
    ViewHost host = startCompleteHost();
    sources.isRefused = _ -> true;

    long number =
        importListed(
            createOrders(LongStream.range(0, 200).map(index -> 2 * index + 1)), host, IdRange.ALL);

    waitUntilComplete(host);
    assertThat(checkRead(host, "all", number - 1).isComplete()).isTrue();
    host.close();
    waitUntilComplete(startHost());
  }

  @Test
  void importThatWasNotStagedUncoversOnlyItsIds() throws IOException {
    ViewHost host = startCompleteHost();
    sources.isRefused = _ -> true;
    List<Document> documents = createOrders(LongStream.of(1, 301, 599, 5000));

    long number = importListed(documents, null, IdRange.ALL);

    waitUntil(() -> checkRead(host, "all", number).uncoveredRanges().isEmpty());
    assertThat(checkRead(host, "all", number).uncoveredIds())
        .containsExactlyElementsOf(Lists.transform(documents, Document::id));
    sources.fetchedIdCount.set(0);
    sources.isRefused = _ -> false;
    waitUntilComplete(host);
    assertThat(sources.fetchedIdCount.get())
        .isLessThanOrEqualTo(2L * documents.size() * sources.federation.getShards().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeAppendLeavesTheOlderIdsCovered(boolean isListed) throws IOException {
    ViewHost host = startCompleteHost();
    sources.isRefused = _ -> true;
    List<Document> documents = createOrders(LongStream.range(ID_COUNT, ID_COUNT + 200));

    if (isListed) {
      importListed(documents, null, IdRange.ALL);
    } else {
      sources.importDocuments(documents);
    }

    List<IdRange> expected = List.of(IdRange.atLeast(DocumentId.of(ID_COUNT)));
    waitUntil(() -> checkRead(host, "all", 2).uncoveredRanges().equals(expected));
    host.close();
    ViewHost restarted = startHost();
    waitUntil(() -> checkRead(restarted, "all", 2).uncoveredRanges().equals(expected));
    sources.isRefused = _ -> false;
    waitUntilComplete(restarted);
  }

  @Test
  void importWhoseListIsUnreadableIsBuilt() throws IOException {
    ViewHost host =
        startHostWithLog(
            (method, arguments) -> {
              if (method.getName().equals("readImportChunk")) {
                throw new DocfedException(
                    ErrorCode.COMMIT_LOG_UNAVAILABLE, "the chunk is not in the archive");
              }
              return method.invoke(sources.log, arguments);
            });

    importListed(createOrders(LongStream.of(1, 599)), null, IdRange.ALL);

    waitUntilComplete(host);
  }

  @Test
  void restartAndDiscardDeleteStagedFiles() throws IOException {
    ViewHost host = startCompleteHost();
    int segmentCount = listFiles("views", ".segment").size();
    stageOrders("discarded", createOrders(LongStream.of(1, 599)), host, IdRange.ALL);
    assertThat(listFiles("views", ".segment")).hasSizeGreaterThan(segmentCount);
    host.getImportStager().discardImport("discarded");
    assertThat(listFiles("views", ".segment")).hasSize(segmentCount);

    stageOrders("abandoned", createOrders(LongStream.of(1, 599)), host, IdRange.ALL);
    host.close();
    waitUntilComplete(startHost());
    assertThat(listFiles("views", ".segment")).hasSize(segmentCount);
  }

  @Test
  void everyReadIsExactAmongImportsAmendmentsOutagesAndRestarts() throws IOException {
    ViewHost host = startCompleteHost();
    for (int step = 0; step < 200; step++) {
      // Few ids, so that imports meet dropped documents and open gaps.
      List<DocumentId> ids =
          random
              .longs(random.nextInt(1, 6), 0, 30)
              .distinct()
              .mapToObj(index -> DocumentId.of(index * 21))
              .toList();
      List<Document> absent =
          ids.stream()
              .filter(id -> !sources.getDocuments().containsKey(id))
              .map(id -> Orders.createRandomOrder(id, random))
              .toList();
      long number;
      if (!absent.isEmpty() && random.nextBoolean()) {
        IdRange stagedRange =
            random.nextBoolean()
                ? IdRange.ALL
                : IdRange.below(DocumentId.of(random.nextInt(ID_COUNT)));
        number = importListed(absent, random.nextInt(4) == 0 ? null : host, stagedRange);
      } else {
        DocumentId id = ids.getFirst();
        boolean drops = sources.getDocuments().containsKey(id) && random.nextBoolean();
        number = sources.amendDocument(id, drops ? null : Orders.createRandomOrder(id, random));
      }
      boolean hasOutage = step % 40 >= 20;
      sources.isRefused = _ -> hasOutage;
      if (step % 70 == 69) {
        host.close();
        host = startHost();
      }
      for (String viewName : List.of("all", "refunds")) {
        checkRead(host, viewName, number);
        checkRead(host, viewName, random.nextLong(Math.max(1, number - 20), number + 1));
      }
    }
    assertThat(host.getStatus().views()).allMatch(view -> view.coverage() == 1);
    sources.isRefused = _ -> false;
    waitUntilComplete(host);
  }

  @Test
  void bulkCaptureIsAppliedWithoutABuild() throws IOException {
    ViewHost host =
        startHostWithLog(
            (method, arguments) -> {
              Object result = method.invoke(sources.log, arguments);
              return result instanceof CommitPage page
                  ? new CommitPage(
                      Lists.transform(page.commits(), ViewImportTest::toBulkCapture),
                      page.position(),
                      page.horizon(),
                      page.headNumber())
                  : result;
            });

    sources.isRefused = _ -> true;
    Map<DocumentId, Optional<Document>> documents = new HashMap<>();
    createOrders(LongStream.range(0, 100).map(index -> index * 5))
        .forEach(order -> documents.put(order.id(), Optional.of(order)));
    documents.put(DocumentId.of(2), Optional.empty());

    long number = sources.amendDocuments(documents);

    waitUntil(() -> checkRead(host, "all", number).uncoveredRanges().isEmpty());
    assertThat(checkRead(host, "all", number - 1).isComplete()).isTrue();
    checkRead(host, "refunds", number);
    sources.isRefused = _ -> false;
    waitUntilComplete(host);
  }

  @Test
  void concurrentImportsConflictOnlyInACommonId() {
    importListed(createOrders(LongStream.of(1, 599)), null, IdRange.ALL);

    assertThatThrownBy(() -> commitCheckedBefore(599))
        .hasMessageContaining("has added the document 599");
    assertThat(commitCheckedBefore(597)).isEqualTo(3);
  }

  private long commitCheckedBefore(long id) {
    return sources.log.commitImport(
        "of-" + id,
        1,
        Map.of(),
        IdRange.ALL,
        DocumentId.of(id)::equals,
        Deadline.createUnlimited());
  }

  private static Commit toBulkCapture(Commit commit) {
    return commit instanceof Commit.Transaction
        ? new Commit.BulkCapture(
            commit.position(),
            commit.time(),
            "any",
            IdRange.ALL,
            Iterables.concat(Lists.transform(commit.amendments(), Commit.Amendment::changes)))
        : commit;
  }

  private interface LogCall {
    Object invoke(Method method, Object[] arguments) throws ReflectiveOperationException;
  }

  /** Returns a complete host whose calls to the commit log pass through {@code call}. */
  private ViewHost startHostWithLog(LogCall call) throws IOException {
    CommitLog log =
        Reflection.newProxy(
            CommitLog.class,
            (_, method, arguments) -> {
              try {
                return call.invoke(method, arguments);
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            });
    ViewHost host =
        register(
            new ViewHost(
                new ViewEnvironment(sources.federation, sources, log),
                new ViewHost.Assignment(
                    sources.federation.getMaterializedViews(), 0, 1, Replicas.NONE),
                directory.resolve("views"),
                SETTINGS));
    waitUntilComplete(host);
    return host;
  }

  private ViewHost startCompleteHost() throws IOException {
    ViewHost host = startHost();
    waitUntilComplete(host);
    return host;
  }

  private List<Document> createOrders(LongStream ids) {
    return ids.mapToObj(id -> Orders.createRandomOrder(DocumentId.of(id), random)).toList();
  }

  /** Returns the commit number. The host, if there is one, stages the documents in the range. */
  @CanIgnoreReturnValue
  private long importListed(
      List<Document> documents, @Nullable ViewHost host, IdRange stagedRange) {
    String importId = ImportedIds.createImportId();
    if (host != null) {
      stageOrders(importId, documents, host, stagedRange);
    }
    IdList ids = IdList.copyOf(Lists.transform(documents, Document::id));
    ImportedIds.uploadIds(
        sources.log, importId, ids.iterator(), ids.size(), Deadline.createUnlimited());
    sources.importDocuments(importId, documents);
    return sources.readSnapshot().number();
  }

  private void stageOrders(
      String importId, List<Document> documents, ViewHost host, IdRange range) {
    ViewUpload.Receiver receiver = (message, _) -> host.getImportStager().stageMessage(message);
    for (MaterializedView view : sources.federation.getMaterializedViews()) {
      ViewUpload upload = new ViewUpload(importId, view, range, List.of(receiver));
      documents.stream()
          .filter(document -> range.contains(document.id()))
          .forEach(upload::addDocument);
      upload.startFinish().join();
    }
  }
}
