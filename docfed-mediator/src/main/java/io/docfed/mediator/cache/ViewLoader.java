package io.docfed.mediator.cache;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.rewrite.Condition;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.version.JournalUpdate;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a view's documents from the sources. It does not use the bulk lane: a view is most needed
 * under overload, when that lane starves.
 */
final class ViewLoader {
  private static final String IMPORT_ID = "view";
  private static final long HEAP_BYTES_PER_THREAD = 256L << 20;
  private static final double MIN_BYTES_PER_THREAD = 8 << 20;

  /** Readers mostly wait for sources, so several feed each segment. */
  private static final int READERS_PER_THREAD = 3;

  /** A small view takes little CPU, and its build time is round trips divided by readers. */
  private static final int MIN_READER_COUNT = 12;

  private static final int STAGED_BATCH_SIZE = 128;
  private static final int MAX_DECODED_ITEMS = 64;

  /** How many cores the build of a large view may use. */
  enum CpuBudget {
    /** At most {@link ViewLoader#getMaxThreadCount} segments are built at a time. */
    SHARED_WITH_SEARCHES,
    /** Each reader builds its own segment. */
    ALL_CORES
  }

  private final CacheEnvironment environment;
  private final CachedView view;
  private final Schema schema;
  private final Projection projection;

  ViewLoader(CacheEnvironment environment, CachedView view) {
    this.environment = environment;
    this.view = view;
    schema = environment.federation().schema();
    projection = view.definition().toProjection(schema);
  }

  /** Returns the most threads that build one view: a third of the cores, as the heap allows. */
  static int getMaxThreadCount() {
    Runtime runtime = Runtime.getRuntime();
    return (int)
        Math.max(
            1,
            Math.min(
                Math.ceilDiv(runtime.availableProcessors(), 3),
                runtime.maxMemory() / HEAP_BYTES_PER_THREAD));
  }

  /** Fills the new view as of the snapshot. */
  void fill(Snapshot snapshot, double estimatedBytes, CpuBudget cpuBudget) {
    FederationStatistics statistics = environment.statistics().get();
    int threadCount =
        Math.clamp((long) (estimatedBytes / MIN_BYTES_PER_THREAD), 1, getMaxThreadCount());
    boolean isLarge = estimatedBytes > MIN_BYTES_PER_THREAD * getMaxThreadCount();
    int readersPerThread =
        isLarge ? READERS_PER_THREAD : Math.max(READERS_PER_THREAD, MIN_READER_COUNT / threadCount);
    List<IdRange> ranges = statistics.splitIds(threadCount * readersPerThread);
    runInParallel(
        Lists.partition(ranges, cpuBudget == CpuBudget.ALL_CORES && isLarge ? 1 : readersPerThread),
        ownRanges -> stage(ownRanges, snapshot));
    view.versions().attachCopy(snapshot.number(), IMPORT_ID, JournalUpdate.NONE);
    view.refreshStatistics();
    view.advanceTo(snapshot.number());
  }

  private void stage(List<IdRange> ranges, Snapshot snapshot) {
    try (BulkLoad load = view.store().beginLoad(IMPORT_ID)) {
      runInParallel(
          ranges,
          range -> {
            Condition condition =
                Condition.all(
                    List.of(view.definition().toCondition(), new Condition.IdWithin(range)));
            Iterator<AssembledDocument> documents =
                environment
                    .loader()
                    .load(
                        condition, projection, snapshot, QueryContext.ungoverned(view.lifetime()));
            Iterators.partition(Iterators.transform(documents, this::toDocument), STAGED_BATCH_SIZE)
                .forEachRemaining(
                    batch -> {
                      synchronized (load) {
                        batch.forEach(load::add);
                      }
                    });
          });
      load.finish();
    }
  }

  /**
   * Platform threads keep this long computation off the carriers that run queries. A failure stops
   * the other tasks.
   */
  private <T> void runInParallel(List<T> inputs, Consumer<T> task) {
    AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("view-loader").factory())) {
      for (T input : inputs) {
        executor.execute(
            () -> {
              try {
                task.accept(input);
              } catch (RuntimeException | Error e) {
                firstFailure.compareAndSet(
                    null, new IllegalStateException("cannot load " + input, e));
                view.lifetime().cancel();
              }
            });
      }
    }
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns the view's part of a document at a snapshot, or null if it does not exist there. */
  @Nullable Document loadDocument(DocumentId id, Snapshot snapshot, Deadline deadline) {
    Iterator<AssembledDocument> documents =
        environment
            .loader()
            .load(
                new Condition.IdIn(IdList.of(id)),
                projection,
                snapshot,
                QueryContext.ungoverned(deadline));
    return documents.hasNext() ? toDocument(documents.next()) : null;
  }

  private Document toDocument(AssembledDocument document) {
    List<List<Row>> rows =
        new ArrayList<>(Collections.nCopies(schema.fragments().size(), List.of()));
    @Nullable Object[] header = new Object[schema.header().fields().size()];
    for (Field field : projection.headerFields()) {
      header[field.index()] = document.getHeaderValue(field);
    }
    rows.set(Schema.HEADER_INDEX, List.of(new Row(header)));
    for (Projection.Items items : projection.collections()) {
      rows.set(items.collection().index(), readItems(document, items.collection()));
    }
    return new Document(document.id(), rows);
  }

  /**
   * A large collection is streamed from its source when it is iterated, and is never on the heap.
   */
  private static List<Row> readItems(AssembledDocument document, Fragment collection) {
    Iterable<Row> items = document.getItems(collection);
    int itemCount = Math.toIntExact(document.getItemCount(collection));
    if (itemCount <= MAX_DECODED_ITEMS) {
      return Lists.newArrayList(items);
    }
    return new AbstractList<>() {
      @Override
      public Iterator<Row> iterator() {
        return items.iterator();
      }

      @Override
      public Row get(int index) {
        return Iterables.get(items, index);
      }

      @Override
      public int size() {
        return itemCount;
      }
    };
  }
}
