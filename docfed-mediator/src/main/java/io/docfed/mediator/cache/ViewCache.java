package io.docfed.mediator.cache;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.LogHead;
import io.docfed.mediator.cache.ViewLoader.CpuBudget;
import io.docfed.mediator.fetch.CachedViewAccess;
import io.docfed.mediator.warmup.WarmUp;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.planner.cost.Costs;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.rewrite.Condition;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A mediator's cached views. One background thread chooses, builds and evicts them; no query waits
 * for it.
 */
public final class ViewCache implements WarmUp.Views, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ViewCache.class);
  private static final Duration ADVICE_INTERVAL = Duration.ofMillis(500);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(10);
  private static final Duration MAX_IDLE_TIME = Duration.ofHours(1);

  /** A view that has been idle this long gives way to a new one. */
  private static final Duration EVICTABLE_IDLE_TIME = Duration.ofMinutes(1);

  private static final int MAX_VIEWS = 8;

  /** With fewer documents, a view is built within seconds of the traffic that needs it. */
  private static final int MIN_INITIAL_DOCUMENT_COUNT = 50_000;

  /** Searches beyond this many in an interval are represented by those before them. */
  private static final int MAX_SAMPLED_SEARCHES = 400;

  private final CacheEnvironment environment;
  private final CacheSettings settings;
  private final ViewAdvisor advisor;
  private final CommitFeed feed;
  private final Thread thread;
  private final ExecutorService followers =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("view-follower").factory());
  private final AtomicInteger searchCount = new AtomicInteger();
  private final ConcurrentLinkedQueue<Demand> demands = new ConcurrentLinkedQueue<>();
  private final Deadline lifetime = Deadline.unlimited();

  /** Smallest first. Replaced, never modified. */
  private volatile List<CachedView> views = List.of();

  /** The factor by which a view that did not fit exceeded its estimate. */
  private double sizeCorrection = 1;

  private int builtCount;
  private volatile boolean observingDemand = true;

  /** The views of a previous run that are not built yet, smallest first. */
  private final ConcurrentLinkedQueue<SavedView> savedViews = new ConcurrentLinkedQueue<>();

  private final ConcurrentLinkedQueue<CompletableFuture<Boolean>> initialViewRequests =
      new ConcurrentLinkedQueue<>();

  private volatile double remoteIdCost = Costs.REMOTE_ID;

  /** A cached view, for monitoring. */
  public record ViewStatus(
      String name, String definition, long documentCount, long byteCount, long position) {}

  public ViewCache(CacheEnvironment environment, CacheSettings settings) {
    this.environment = environment;
    this.settings = settings;
    feed = new CommitFeed(environment.log());
    advisor = new ViewAdvisor(environment.federation(), settings.minQueryCount());
    thread = Thread.ofPlatform().daemon().name("view-cache").unstarted(this::run);
    if (settings.maxBytes() > 0
        && environment.federation().rootGroup().sources().stream().noneMatch(Source::readOnly)) {
      thread.start();
    }
  }

  /** Returns the views for one search, which also reports what it lacks. */
  public CachedViewAccess createAccess(Condition condition, Snapshot snapshot) {
    if (!thread.isAlive()) {
      return CachedViewAccess.NONE;
    }
    Demand demand =
        observingDemand && searchCount.incrementAndGet() <= MAX_SAMPLED_SEARCHES
            ? new Demand(condition, remoteIdCost)
            : null;
    if (demand != null) {
      demands.add(demand);
    }
    return new SearchViews(environment, views, condition, snapshot.number(), demand);
  }

  /**
   * Returns the fields that locate a document's root, as a view last saw them, or null. It never
   * waits for a view, so the result is only a guess.
   */
  public @Nullable Row guessLocation(DocumentId id) {
    Federation federation = environment.federation();
    for (CachedView view : views.reversed()) {
      List<Field> fields =
          federation.partitioningFields().stream()
              .filter(field -> field.isHeaderField() && view.definition().fields().contains(field))
              .toList();
      RowProjection projection = RowProjection.of(federation.schema().header(), fields);
      try {
        FetchResult result =
            view.execute(
                new Subquery.Fetch(IdList.of(id), List.of(projection), null, 1),
                view.getPosition(),
                lifetime);
        if (!result.ids().isEmpty() && result.getRowCount(0, 0) > 0) {
          return result.readRows(0, 0, projection).getFirst();
        }
      } catch (DocfedException _) {
        // The view has expired, and another may hold the document.
      }
    }
    return null;
  }

  public List<ViewStatus> listViews() {
    return views.stream()
        .filter(view -> !view.isRetired())
        .map(
            view ->
                new ViewStatus(
                    view.shard().name(),
                    view.definition().describe(environment.federation().schema()),
                    (long) view.statistics().documentCount(),
                    view.getByteCount(),
                    view.getPosition()))
        .toList();
  }

  @Override
  public byte[] encodeDefinitions() {
    Stream<SavedView> built =
        views.stream()
            .filter(view -> !view.isRetired())
            .map(view -> new SavedView(view.definition(), view.getByteCount()));
    return SavedView.encodeAll(
        environment.federation().schema(), Stream.concat(built, savedViews.stream()).toList());
  }

  @Override
  public void setObservingDemand(boolean observing) {
    observingDemand = observing;
  }

  @Override
  public void restoreViews(byte[] encodedDefinitions) {
    if (thread.isAlive()) {
      savedViews.addAll(SavedView.decodeAll(environment.federation(), encodedDefinitions));
    }
  }

  @Override
  public CompletableFuture<?> buildInitialViews() {
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    if (thread.isAlive()) {
      initialViewRequests.add(request);
    } else {
      request.complete(true);
    }
    return request;
  }

  @Override
  public FederationStatistics getStatistics() {
    return environment.statistics().get();
  }

  /** Builds the saved views, and the requested initial ones. Returns whether it tried any. */
  private boolean buildViewsWithoutDemand() {
    // A build is divided and sized by the statistics, which the first search loads.
    if (!getStatistics().isComplete() || (savedViews.isEmpty() && initialViewRequests.isEmpty())) {
      return false;
    }
    for (SavedView saved; (saved = savedViews.peek()) != null; savedViews.remove()) {
      if ((double) saved.byteCount() <= getAvailableBytes(saved.definition().key())) {
        var _ =
            tryBuild(
                new ViewAdvisor.Proposal(saved.definition(), (double) saved.byteCount(), 0, 0));
      }
    }
    for (CompletableFuture<Boolean> request; (request = initialViewRequests.poll()) != null; ) {
      buildPartitionCopy();
      request.complete(true);
    }
    return true;
  }

  private void buildPartitionCopy() {
    ViewDefinition.Key key = ViewDefinition.Key.ALL_INDEXED;
    if (getStatistics().documentCount() >= MIN_INITIAL_DOCUMENT_COUNT
        && views.stream().noneMatch(view -> view.definition().key().equals(key))) {
      ViewAdvisor.Proposal copy =
          advisor.proposePartitionCopy(getStatistics(), getAvailableBytes(key));
      var _ = copy != null && tryBuild(copy);
    }
  }

  private void run() {
    CachedView.deleteDirectory(settings.directory());
    try {
      List<Demand> sample = List.of();
      double weight = 1;
      while (!lifetime.isCancelled()) {
        Thread.sleep(ADVICE_INTERVAL);
        evict(view -> view.isRetired() || view.getIdleTime().compareTo(MAX_IDLE_TIME) > 0);
        if (buildViewsWithoutDemand()) {
          sample = List.of();
          discardDemand();
        }
        // A sample is read one interval late, when nearly all of its searches have ended.
        for (Demand demand : sample) {
          advisor.observe(demand, weight);
        }
        sample = drainDemands();
        remoteIdCost = Costs.estimateRemoteIdCost(environment.statistics().get().documentCount());
        weight = Math.max(1, (double) searchCount.getAndSet(0) / Math.max(1, sample.size()));
        ViewAdvisor.Proposal proposal =
            advisor.propose(
                environment.statistics().get(),
                views.stream().map(CachedView::definition).toList(),
                this::getAvailableBytes);
        if (proposal != null) {
          if (!tryBuild(proposal)) {
            Thread.sleep(FAILURE_DELAY);
          }
          sample = List.of();
          discardDemand();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      evict(_ -> true);
    }
  }

  /** Searches that ran during a build lacked a view that exists now. */
  private void discardDemand() {
    advisor.reset();
    demands.clear();
    searchCount.set(0);
  }

  private List<Demand> drainDemands() {
    return Stream.generate(demands::remove).limit(demands.size()).toList();
  }

  private double getAvailableBytes(ViewDefinition.Key key) {
    List<CachedView> kept =
        views.stream()
            .filter(view -> !isEvictable(view) && !view.definition().key().equals(key))
            .toList();
    return kept.size() >= MAX_VIEWS
        ? 0
        : (double) (settings.maxBytes() - sumBytes(kept)) / sizeCorrection;
  }

  private static boolean isEvictable(CachedView view) {
    return view.getIdleTime().compareTo(EVICTABLE_IDLE_TIME) > 0;
  }

  private static long sumBytes(List<CachedView> list) {
    return list.stream().mapToLong(CachedView::getByteCount).sum();
  }

  private boolean tryBuild(ViewAdvisor.Proposal proposal) {
    if (views.size() >= MAX_VIEWS
        || (double) sumBytes(views) + proposal.estimatedBytes() * sizeCorrection
            > (double) settings.maxBytes()) {
      evict(ViewCache::isEvictable);
    }
    builtCount++;
    try {
      CachedView view =
          new CachedView(
              environment.federation(),
              proposal.definition(),
              "cache:" + builtCount,
              settings.directory().resolve("view-" + builtCount));
      build(view, proposal.estimatedBytes());
      List<CachedView> others =
          views.stream()
              .filter(other -> !other.definition().key().equals(view.definition().key()))
              .toList();
      if (sumBytes(others) + view.getByteCount() > settings.maxBytes()) {
        sizeCorrection =
            Math.max(
                sizeCorrection * 1.25,
                (double) view.getByteCount() / Math.max(1, proposal.estimatedBytes()));
        view.close();
        return false;
      }
      List<CachedView> previous = views;
      views =
          Stream.concat(others.stream(), Stream.of(view))
              .sorted(Comparator.comparingDouble(other -> other.statistics().documentCount()))
              .toList();
      previous.stream().filter(other -> !others.contains(other)).forEach(CachedView::close);
      return true;
    } catch (RuntimeException e) {
      if (!lifetime.isCancelled()) {
        LOG.warn(
            "Cannot build the cached view of {}",
            proposal.definition().describe(environment.federation().schema()),
            e);
      }
      return false;
    }
  }

  private void build(CachedView view, double estimatedBytes) {
    long startNanos = System.nanoTime();
    Runnable canceller = view.lifetime()::cancel;
    lifetime.addCancelListener(canceller);
    try {
      LogHead head = environment.log().readHead(Deadline.after(LOG_TIMEOUT));
      ViewLoader loader = new ViewLoader(environment, view);
      loader.fill(
          head.snapshot(),
          estimatedBytes,
          observingDemand ? CpuBudget.SHARED_WITH_SEARCHES : CpuBudget.ALL_CORES);
      followers.execute(new ViewFollower(environment, feed, view, loader, head.position()));
      // A view that lags is not used, so the one that it replaces serves until it has caught up.
      view.awaitSnapshot(
          environment.log().readSnapshot(Deadline.after(LOG_TIMEOUT)).number(), CATCH_UP_TIMEOUT);
    } catch (RuntimeException e) {
      view.close();
      throw e;
    } finally {
      lifetime.removeCancelListener(canceller);
    }
    LOG.info(
        "Built cached view {} of {}: {} documents, {} bytes, {} ms",
        view.shard(),
        view.definition().describe(environment.federation().schema()),
        (long) view.statistics().documentCount(),
        view.getByteCount(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  private void evict(Predicate<CachedView> predicate) {
    List<CachedView> evicted = views.stream().filter(predicate).toList();
    views = views.stream().filter(view -> !evicted.contains(view)).toList();
    evicted.forEach(CachedView::close);
  }

  @Override
  public void close() {
    lifetime.cancel();
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
    followers.shutdownNow();
    followers.close();
  }
}
