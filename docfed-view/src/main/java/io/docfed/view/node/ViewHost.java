package io.docfed.view.node;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.source.client.SourceClient;
import io.docfed.storage.DurableFiles;
import io.docfed.view.ViewRead;
import io.docfed.view.ViewReader;
import io.docfed.view.build.BuildProblem;
import io.docfed.view.build.BuildScheduler;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.BuildThrottle;
import io.docfed.view.build.IdDistribution;
import io.docfed.view.build.Replicas;
import io.docfed.view.build.SliceFactory;
import io.docfed.view.build.SliceTransfer;
import io.docfed.view.build.SourceCalls;
import io.docfed.view.build.ViewEnvironment;
import io.docfed.view.follow.GapFiller;
import io.docfed.view.follow.ViewFollower;
import io.docfed.view.load.ImportStager;
import io.docfed.view.storage.IdRanges;
import io.docfed.view.storage.Slice;
import io.docfed.view.storage.StoredView;
import io.docfed.view.storage.ViewFingerprints;
import io.docfed.view.summary.HeaderWrites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The materialized views of one process, in a mediator or on a view node. It opens the stored
 * slices, follows the log, and builds what is missing, all in the background. Thread-safe.
 */
public final class ViewHost implements ViewReader, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ViewHost.class);
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(200);
  private static final Duration REOPEN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration METADATA_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MEASUREMENT_INTERVAL = Duration.ofMinutes(1);

  /** The views to store, and this process's part of them. */
  public record Assignment(
      List<MaterializedView> views,
      int shardIndex,
      int shardCount,
      Replicas replicas,
      Supplier<List<Peer>> otherShardNodes) {
    public Assignment(
        List<MaterializedView> views, int shardIndex, int shardCount, Replicas replicas) {
      this(views, shardIndex, shardCount, replicas, List::of);
    }
  }

  private final ViewEnvironment environment;
  private final Assignment assignment;
  private final Map<String, StoredView> views = new LinkedHashMap<>();

  /** For each view whose slices must be opened again: the previous host's, which has them open. */
  private final Map<StoredView, StoredView> reopenedViews = new HashMap<>();

  private final boolean isSuccessor;
  private final Deadline lifetime = Deadline.createUnlimited();
  private final BuildThrottle throttle = new BuildThrottle();
  private final ViewFingerprints fingerprints;
  private final ViewFollower follower;
  private final GapFiller gapFiller;
  private final BuildScheduler scheduler;
  private final ImportStager importStager;
  private final Handover handover;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  /** Starts with the first status that is ready. */
  private final Supplier<Stopwatch> readyStopwatch = Suppliers.memoize(Stopwatch::createStarted);

  /** Whether the log is known to contain the position of every stored slice. */
  private volatile boolean isVerified;

  private volatile boolean isReplaced;

  private volatile @Nullable ViewLayout layout;
  private volatile @Nullable IdDistribution distribution;
  private long balancedSnapshot = -1;
  private Deadline nextBalanceCheck = Deadline.afterMillis(0);

  /** Deletes everything in {@code directory} that belongs to no assigned view. */
  public ViewHost(
      ViewEnvironment environment, Assignment assignment, Path directory, BuildSettings settings)
      throws IOException {
    this(environment, assignment, directory, settings, null);
  }

  /**
   * Replaces the host of an earlier definition, unless {@code previous} is null. That one stops,
   * and its reads go on using the slices that the definitions share.
   */
  public ViewHost(
      ViewEnvironment environment,
      Assignment assignment,
      Path directory,
      BuildSettings settings,
      @Nullable ViewHost previous)
      throws IOException {
    this.environment = environment;
    this.assignment = assignment;
    for (MaterializedView view : assignment.views()) {
      views.put(view.name(), new StoredView(view, directory.resolve(view.name())));
    }
    isSuccessor = previous != null;
    if (previous == null) {
      deleteOtherViews(directory);
    } else {
      takeSlices(previous);
    }

    Federation federation = environment.federation();
    fingerprints = new ViewFingerprints(federation, environment.log());
    follower = new ViewFollower(environment, settings, lifetime);
    gapFiller = new GapFiller(environment, follower, settings.maxRowCount(), lifetime);
    importStager = new ImportStager(views, settings);
    handover = new Handover(assignment.otherShardNodes());
    scheduler =
        new BuildScheduler(
            environment,
            List.copyOf(views.values()),
            new SliceFactory(
                environment, fingerprints, settings, throttle, follower::catchUpAndAddSlice),
            assignment.replicas(),
            settings);
    if (!views.isEmpty()) {
      startThread("view-maintenance", this::maintainViews);
    } else if (!federation.getMaterializedViews().isEmpty()) {
      startThread("view-follower", follower::followLog);
    }
  }

  private void deleteOtherViews(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
      for (Path path : paths.toList()) {
        if (!views.containsKey(path.getFileName().toString())) {
          DurableFiles.deleteDirectory(path);
        }
      }
    }
  }

  @Override
  public ViewRead read(Request request, Deadline deadline) {
    StoredView view = views.get(request.viewName());
    if (view == null || !isVerified) {
      return ViewRead.createUncovered(request.range());
    }
    throttle.recordSearch();
    follower.awaitProgress(
        () -> view.isLagging(request), Math.min(MAX_LAG_NANOS, deadline.getRemainingNanos()));
    return view.read(request);
  }

  /** See {@link ViewDirectory#getHeaderWrites}. */
  public HeaderWrites getHeaderWrites(IdRange range) {
    return follower.getHeaderWrites().getWrites(range);
  }

  public long getFingerprint(String viewName) {
    return fingerprints.getFingerprint(viewName);
  }

  /** Returns whether the stored slices answer. The missing ones may still be being built. */
  public boolean isReady() {
    return views.isEmpty() || (isVerified && follower.hasReachedHead());
  }

  public ViewHostStatus getStatus() {
    ViewLayout current = layout;
    IdRange range = current == null ? IdRange.ALL : current.getRange(assignment.shardIndex());
    boolean isReady = isReady();
    return new ViewHostStatus(
        isReady,
        current,
        views.values().stream().map(view -> getStatus(view, range)).toList(),
        isReady ? readyStopwatch.get().elapsed() : Duration.ZERO,
        Map.copyOf(Maps.transformValues(views, ViewHost::listCoveredRanges)));
  }

  /** Joins adjacent slices. */
  private static List<IdRange> listCoveredRanges(StoredView view) {
    return IdRanges.subtract(
        IdRange.ALL,
        IdRanges.subtract(IdRange.ALL, Lists.transform(view.listSlices(), Slice::getRange)));
  }

  private ViewStatus getStatus(StoredView view, IdRange range) {
    List<Slice> slices = isVerified ? view.listAssignedSlices() : List.of();
    List<IdRange> gaps = IdRanges.subtract(range, Lists.transform(slices, Slice::getRange));
    BuildProblem problem = gaps.isEmpty() ? null : scheduler.findProblem(view);
    long headNumber = follower.getHeadNumber();
    long position =
        slices.stream()
            .mapToLong(slice -> slice.getState().position().number())
            .min()
            .orElse(headNumber);
    String name = view.getDefinition().name();
    return new ViewStatus(
        name,
        gaps.isEmpty()
            ? ViewStatus.State.READY
            : problem != null && problem.isBlocking()
                ? ViewStatus.State.BLOCKED
                : ViewStatus.State.BUILDING,
        slices.isEmpty() ? getFingerprint(name) : slices.getFirst().getDescriptor().fingerprint(),
        range,
        gaps.isEmpty() ? 1 : slices.isEmpty() ? 0 : estimateCoverage(range, gaps),
        slices.size(),
        slices.stream().mapToLong(Slice::getDocumentCount).sum(),
        slices.stream().mapToLong(Slice::getByteCount).sum(),
        position,
        Math.max(0, headNumber - position),
        slices.stream().mapToInt(slice -> slice.getState().openGaps().size()).sum(),
        problem == null ? null : problem.message());
  }

  /** For a view that has some of the range but not all, so the result is neither 0 nor 1. */
  private double estimateCoverage(IdRange range, List<IdRange> gaps) {
    IdDistribution known = distribution;
    double total = known == null ? 0 : known.estimateFraction(range);
    double missing =
        known == null || total == 0
            ? 0.5
            : gaps.stream().mapToDouble(known::estimateFraction).sum() / total;
    return Math.clamp(1 - missing, 0.001, 0.999);
  }

  public void addRoutes(Routes routes) {
    routes.addBlocking(ViewHostStatus.METHOD, _ -> Codecs.encode(getStatus()::write));
    SliceTransfer.addRoutes(routes, views, scheduler);
    importStager.addRoutes(routes);
  }

  ImportStager getImportStager() {
    return importStager;
  }

  private void maintainViews() {
    if (!isSuccessor) {
      views.values().parallelStream().forEach(this::openSlices);
    }
    Deadline nextMetadataRead = Deadline.afterMillis(0);
    Deadline nextExpiry = Deadline.after(METADATA_INTERVAL);
    Deadline nextMeasurement = Deadline.after(MEASUREMENT_INTERVAL);
    while (!lifetime.isExpired()) {
      try {
        if (nextMetadataRead.isExpired()) {
          applyMetadata();
          reopenSlices();
          nextMetadataRead = Deadline.after(METADATA_INTERVAL);
        }
        scheduler.startTasks();
        scheduler.startCopier();
        planBuilds();
        ViewLayout current = layout;
        if (current != null) {
          handover.discardReplacedSlices(listSlices(), current);
        }
      } catch (RuntimeException e) {
        views.values().forEach(view -> scheduler.recordFailure(view, e));
      }
      if (nextExpiry.isExpired()) {
        follower.expireHistory();
        importStager.expireSessions();
        nextExpiry = Deadline.after(METADATA_INTERVAL);
      }
      if (nextMeasurement.isExpired()) {
        listSlices().forEach(slice -> slice.runOrDiscard(slice::measureContent));
        nextMeasurement = Deadline.after(MEASUREMENT_INTERVAL);
      }
      LockSupport.parkNanos(MAINTENANCE_INTERVAL.toNanos());
    }
  }

  private void openSlices(StoredView view) {
    try {
      view.openSlices();
    } catch (IOException e) {
      LOG.warn("Cannot list the slices of view {}", view.getDefinition(), e);
    }
  }

  /**
   * Discards the slices that the current fingerprints or log do not allow, and retires those
   * outside a new layout.
   */
  private void applyMetadata() {
    ViewLayout stored =
        ViewLayout.findStored(environment.log().readMetadata(lifetime), assignment.shardCount());
    for (Slice slice : listSlices()) {
      if (slice.getDescriptor().fingerprint() != getFingerprint(slice.getView().name())) {
        slice.discard("the view's definition or one of its sources has changed");

      } else if (!isVerified
          && !environment.log().containsPosition(slice.getState().position(), lifetime)) {
        slice.discard("the commit log does not contain its position");
      } else if (stored != null && !stored.equals(layout)) {
        slice.setRetired(
            !IdRanges.overlap(slice.getRange(), stored.getRange(assignment.shardIndex())));
      }
    }
    if (!Objects.equals(layout, stored)) {
      balancedSnapshot = -1;
    }
    layout = stored;
    if (stored != null) {
      scheduler.restrictTo(stored.getRange(assignment.shardIndex()));
    }
    if (!isVerified) {
      listSlices().forEach(follower::addSlice);
      isVerified = true;
      startThread("view-follower", follower::followLog);
      startThread("view-gaps", gapFiller::fillGaps);
    }
  }

  /** The layout is checked before each build, and whenever the number of commits has doubled. */
  private void planBuilds() {
    boolean mayBeUnbalanced =
        assignment.shardCount() > 1
            && follower.getHeadNumber() > 2 * balancedSnapshot
            && nextBalanceCheck.isExpired();
    if (!mayBeUnbalanced && listUnplannedViews().isEmpty()) {
      return;
    }
    Snapshot snapshot = environment.log().readSnapshot(lifetime);
    SourceCalls calls =
        new SourceCalls(
            environment.sources(), new SourceClient.CallOptions(snapshot, lifetime, true, 0));
    List<StoredView> unplanned = listUnplannedViews();
    IdDistribution sampled = IdDistribution.sampleDocuments(environment.federation(), calls);
    DocfedException failure = sampled.findFailure();
    if (failure == null) {
      distribution = sampled;
    }
    if (assignment.shardCount() > 1) {
      nextBalanceCheck = Deadline.after(METADATA_INTERVAL);
      if (failure == null) {
        balanceLayout(sampled, snapshot);
      } else if (layout == null) {
        throw failure;
      }
    }
    IdRange range = requireNonNull(layout).getRange(assignment.shardIndex());
    if (!scheduler.listUnplannedViews(range).isEmpty()) {
      scheduler.setDonors(handover.findDonors(range));
    }
    scheduler.listUnplannedViews(range).stream()
        .filter(unplanned::contains)
        .forEach(view -> scheduler.planView(view, range, sampled, calls));
  }

  /** A slice that straddles a boundary stays, and is followed whole, if it is mostly inside. */
  private void balanceLayout(IdDistribution sampled, Snapshot snapshot) {
    ViewLayout.rebalance(environment, sampled, assignment.shardCount(), lifetime);
    applyMetadata();
    IdRange range = requireNonNull(layout).getRange(assignment.shardIndex());
    listSlices().stream()
        .filter(slice -> !sampled.hasMostOf(range, slice.getRange()))
        .forEach(slice -> slice.setRetired(true));
    balancedSnapshot = snapshot.number();
  }

  private List<StoredView> listUnplannedViews() {
    ViewLayout current = layout;
    return scheduler.listUnplannedViews(
        current == null ? IdRange.ALL : current.getRange(assignment.shardIndex()));
  }

  private List<Slice> listSlices() {
    return views.values().stream().flatMap(view -> view.listSlices().stream()).toList();
  }

  private void startThread(String name, Runnable task) {
    Thread thread = Thread.ofPlatform().daemon().name(name).unstarted(task);
    threads.add(thread);
    thread.start();
  }

  private void takeSlices(ViewHost previous) {
    previous.stopThreads();
    previous.isReplaced = true;
    for (StoredView earlier : previous.views.values()) {
      MaterializedView definition = earlier.getDefinition();
      StoredView view = views.get(definition.name());
      if (view == null || !definition.content().canServe(view.getDefinition().content())) {
        earlier.listSlices().forEach(slice -> slice.discard("its view was changed or removed"));
      } else if (definition.hasSameStorage(view.getDefinition())) {
        for (Slice slice : earlier.listSlices()) {
          slice.runOrDiscard(() -> slice.adoptDefinition(view.getDefinition()));
          view.addSlice(slice);
        }
      } else {
        reopenedViews.put(view, earlier);
      }
    }
    // The previous host may have stopped before it had reopened these.
    previous.reopenedViews.values().forEach(StoredView::close);
  }

  /** Opens the slices that get other fields or indexes. The other views answer meanwhile. */
  private void reopenSlices() {
    reopenedViews.forEach(
        (view, earlier) -> {
          earlier.closeAndAwaitReads(Deadline.after(REOPEN_TIMEOUT));
          openSlices(view);
          view.listSlices().forEach(follower::addSlice);
        });
    reopenedViews.clear();
  }

  @Override
  public void close() {
    stopThreads();
    if (!isReplaced) {
      views.values().forEach(StoredView::close);
      reopenedViews.values().forEach(StoredView::close);
    }
  }

  private void stopThreads() {
    lifetime.cancel();
    // The first thread starts the others.
    for (int i = 0; i < threads.size(); i++) {
      LockSupport.unpark(threads.get(i));
      Uninterruptibles.joinUninterruptibly(threads.get(i));
    }
    scheduler.close();
    importStager.close();
  }
}
