package io.docfed.view.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.Snapshot;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.view.PinnedSlice;
import io.docfed.view.SliceUnavailableException;
import io.docfed.view.ViewRead;
import io.docfed.view.ViewReader;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.Replicas;
import io.docfed.view.build.ViewEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * View hosts over {@link SimulatedSources}, and the comparison of their reads with the reference.
 */
abstract class ViewFixture {
  static final BuildSettings SETTINGS = BuildSettings.createDefault().withSliceSize(50);

  /** What one read returned. */
  record Coverage(List<IdRange> uncoveredRanges, IdList uncoveredIds, int documentCount) {
    boolean isComplete() {
      return uncoveredRanges.isEmpty() && uncoveredIds.isEmpty();
    }
  }

  final Random random = new Random(7);
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  @SuppressWarnings("NullAway.Init")
  @TempDir
  Path directory;

  @SuppressWarnings("NullAway.Init")
  SimulatedSources sources;

  void startSources(String config) {
    sources =
        register(
            new SimulatedSources(
                FederationLoader.parse(config), directory.resolve("sources" + resources.size())));
  }

  void importOrders(LongStream ids) {
    sources.importDocuments(
        ids.mapToObj(id -> Orders.createRandomOrder(DocumentId.of(id), random)).toList());
  }

  ViewHost startHost() throws IOException {
    return startHost(
        "views",
        new ViewHost.Assignment(sources.federation.getMaterializedViews(), 0, 1, Replicas.NONE),
        SETTINGS);
  }

  ViewHost startHost(String name, ViewHost.Assignment assignment, BuildSettings settings)
      throws IOException {
    return register(
        new ViewHost(
            new ViewEnvironment(sources.federation, sources, sources.log),
            assignment,
            directory.resolve(name),
            settings));
  }

  <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  static void waitUntil(Callable<Boolean> condition) {
    await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofSeconds(60))
        .until(condition);
  }

  /** Checks every read on the way too. */
  void waitUntilComplete(ViewHost host) {
    for (MaterializedView view : sources.federation.getMaterializedViews()) {
      waitUntil(
          () -> checkRead(host, view.name(), sources.readSnapshot(), IdRange.ALL).isComplete());
    }
  }

  Coverage checkRead(ViewHost host, String viewName, long snapshot) {
    return checkRead(
        host,
        viewName,
        sources.log.resolveSnapshot(snapshot, Deadline.createUnlimited()),
        IdRange.ALL);
  }

  /** Asserts that the read has exactly the reference's documents, for what it covers. */
  Coverage checkRead(ViewHost host, String viewName, Snapshot snapshot, IdRange range) {
    MaterializedView view =
        sources.federation.getMaterializedViews().stream()
            .filter(any -> any.name().equals(viewName))
            .findFirst()
            .orElseThrow();
    ViewReader.Request request =
        new ViewReader.Request(
            viewName,
            host.getFingerprint(viewName),
            snapshot.number(),
            snapshot.getLastCommit(range),
            range);
    try (ViewRead read = host.read(request, Deadline.createUnlimited())) {
      SortedMap<DocumentId, Document> actual = new TreeMap<>();
      List<IdRange> uncovered = new ArrayList<>(read.uncoveredRanges());
      for (PinnedSlice slice : read.slices()) {
        try {
          Map<DocumentId, Document> documents = readDocuments(view, slice);
          checkPrefilter(view, slice, documents.values());
          checkSummary(view, slice, documents.values());
          actual.putAll(documents);
        } catch (SliceUnavailableException _) {
          uncovered.add(slice.getRange());
        }
      }
      SortedMap<DocumentId, Document> expected = new TreeMap<>();
      for (Document document : sources.getDocuments(snapshot.number()).values()) {
        DocumentId id = document.id();
        Atom filter = view.filter();
        if (range.contains(id)
            && uncovered.stream().noneMatch(part -> part.contains(id))
            && !read.uncoveredIds().contains(id)
            && !"X".equals(document.getHeader().get(1))
            && (filter == null
                || actual.containsKey(id)
                || Selection.of(filter).matches(document))) {
          expected.put(id, view.createStoredDocument(document));
        }
      }
      assertThat(Maps.difference(actual, expected))
          .as("%s at snapshot %d", view, snapshot.number())
          .matches(difference -> difference.areEqual());
      return new Coverage(uncovered, read.uncoveredIds(), actual.size());
    }
  }

  private static void checkSummary(
      MaterializedView view, PinnedSlice slice, Collection<Document> documents) {
    for (Document document : documents) {
      for (Field field : view.source().views().getFirst().fields()) {
        Object value = document.getHeader().get(field);
        if (value != null) {
          assertThat(slice.getSummary().excludes(List.of(FieldFilter.In.of(field, value))))
              .as("the summary excludes %s = %s of document %s", field, value, document.id())
              .isFalse();
        }
      }
    }
  }

  /** A prefilter keeps each document that passed it at the snapshot, and a barrier no other. */
  private static void checkPrefilter(
      MaterializedView view, PinnedSlice slice, Collection<Document> documents) {
    Fragment header = view.schema().getHeader();
    for (Field field : header.fields()) {
      if (field.type().isText() && view.holds(field)) {
        HeaderPrefilter prefilter =
            new HeaderPrefilter(header, Map.of(field, value -> !"code1".equals(value)), null);
        Subquery.Find find =
            new Subquery.Find(
                Selection.of().withRange(slice.getRange()),
                Order.IDENTITY_ASCENDING,
                Subquery.MAX_IDS,
                List.of());
        IdList expectedIds =
            IdList.copyOf(
                documents.stream()
                    .filter(document -> prefilter.mayMatch(document.getHeader()::get))
                    .map(Document::id)
                    .toList());
        assertThat(
                expectedIds.subtract(
                    slice.executeWithPrefilter(find, prefilter, Deadline.createUnlimited()).ids()))
            .isEmpty();
        HeaderPrefilter.Barrier barrier =
            new HeaderPrefilter.Barrier(
                List.of(field), false, () -> (_, values) -> prefilter.mayMatch(values));
        HeaderPrefilter exact = new HeaderPrefilter(header, Map.of(), barrier);
        IdList visibleIds =
            slice.executeWithPrefilter(find, exact, Deadline.createUnlimited()).ids();
        assertThat(
                visibleIds.intersect(IdList.copyOf(documents.stream().map(Document::id).toList())))
            .isEqualTo(expectedIds);
      }
    }
  }

  private static Map<DocumentId, Document> readDocuments(MaterializedView view, PinnedSlice slice) {
    Selection all = Selection.of().withRange(slice.getRange());
    IdList ids =
        slice
            .execute(
                new Subquery.Find(all, Order.IDENTITY_ASCENDING, Subquery.MAX_IDS, List.of()),
                Deadline.createUnlimited())
            .ids();
    List<RowProjection> projections =
        view.source().views().stream()
            .map(stored -> RowProjection.of(stored.fragment(), stored.fields()))
            .toList();
    FetchResult result =
        slice.execute(
            new Subquery.Fetch(ids, projections, null, Integer.MAX_VALUE),
            Deadline.createUnlimited());
    Map<DocumentId, Document> documents = new HashMap<>();
    for (DocumentId id : ids) {
      List<List<Row>> rows =
          new ArrayList<>(Collections.nCopies(view.schema().fragments().size(), List.of()));
      for (int block = 0; block < projections.size(); block++) {
        rows.set(
            projections.get(block).getFragment().index(),
            result.readRows(result.getIds().indexOf(id), block, projections.get(block)));
      }
      documents.put(id, new Document(id, rows));
    }
    return documents;
  }

  /** Returns the files of a view's slices whose names end in the suffix. */
  List<Path> listFiles(String viewPath, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve(viewPath))) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
