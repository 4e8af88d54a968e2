package io.docfed.view.build;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.id.IdRange;
import io.docfed.rpc.Peer;
import io.docfed.view.storage.IdRanges;
import io.docfed.view.storage.Slice;
import io.docfed.view.storage.SliceDescriptor;
import io.docfed.view.storage.StoredView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds whatever the views lack of this process's id range, in parallel: filtered views first,
 * because they are small, and the newest ids first. Replicas share the work: each first builds
 * every nth slice, and then copies the others' files. Thread-safe.
 */
public final class BuildScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BuildScheduler.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_FREE_DISK_BYTES = 512L << 20;

  private final ViewEnvironment environment;
  private final List<StoredView> views;
  private final SliceFactory factory;
  private final Replicas replicas;
  private final SliceTransfer transfer;
  private final BuildSettings settings;

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("view-build-", 0).factory());
  private final List<BuildTask> queue = new ArrayList<>();
  private final Map<Deadline, BuildTask> running = new HashMap<>();

  /** The running tasks that read from the sources. */
  private final Set<Deadline> building = new HashSet<>();

  private final Map<StoredView, BuildProblem> problems = new ConcurrentHashMap<>();
  private final Map<StoredView, Deadline> retryTimes = new HashMap<>();

  /** A peer's slice is copied only once, in case it is damaged. */
  private final Set<String> copiedSliceNames = new HashSet<>();

  /** Ends when the copier has finished, and may start again. */
  private Deadline copier = Deadline.afterMillis(0);

  private Deadline nextCopierStart = Deadline.afterMillis(0);
  private IdRange assignedRange = IdRange.ALL;
  private boolean isClosed;

  /**
   * When an idle process repeats what a peer is still building. Null until a planned build ends.
   */
  private @Nullable Deadline repeatTime;

  public BuildScheduler(
      ViewEnvironment environment,
      List<StoredView> views,
      SliceFactory factory,
      Replicas replicas,
      BuildSettings settings) {
    this.environment = environment;
    this.views =
        views.stream()
            .sorted(Comparator.comparing(view -> view.getDefinition().filter() == null))
            .toList();
    this.factory = factory;
    this.replicas = replicas;
    transfer = new SliceTransfer(replicas.peers());
    this.settings = settings;
  }

  /** Also copies slices from these nodes of other shards, which hold ids of this one. */
  public void setDonors(List<Peer> donors) {
    transfer.setDonors(donors);
  }

  /** Returns why the view's build does not advance, or null. */
  public @Nullable BuildProblem findProblem(StoredView view) {
    BuildProblem problem = problems.get(view);
    return problem != null && problem.isCurrent() ? problem : null;
  }

  /** Returns the views with a part of the range that is neither built nor scheduled. */
  public synchronized List<StoredView> listUnplannedViews(IdRange range) {
    return views.stream()
        .filter(
            view ->
                !listGaps(view, range).isEmpty()
                    && (!retryTimes.containsKey(view) || retryTimes.get(view).isExpired())
                    && checkSpace(view))
        .toList();
  }

  synchronized List<IdRange> listRunningRanges(StoredView view, long fingerprint) {
    return building.stream()
        .map(deadline -> requireNonNull(running.get(deadline)))
        .filter(task -> task.view().equals(view) && factory.getFingerprint(view) == fingerprint)
        .map(BuildTask::range)
        .toList();
  }

  /** Cancels the builds that are not inside the range. */
  public synchronized void restrictTo(IdRange range) {
    assignedRange = range;
    queue.removeIf(task -> !IdRanges.contains(range, task.range()));
    running.forEach(
        (deadline, task) -> {
          if (!IdRanges.contains(range, task.range())) {
            deadline.cancel();
          }
        });
  }

  /** Schedules what the view lacks of the range. */
  public void planView(
      StoredView view, IdRange range, IdDistribution distribution, SourceCalls calls) {
    try {
      ReadPlan plan = ReadPlan.create(environment.federation(), view.getDefinition());
      double documentCount = distribution.getDocumentCount();
      DocfedException failure = distribution.findFailure();
      try {
        documentCount =
            plan.listsAllDocuments()
                ? documentCount
                : IdDistribution.estimateCandidates(plan, calls);
      } catch (DocfedException e) {
        failure = e;
      }
      int sliceSize =
          settings.chooseSliceSize(documentCount * distribution.estimateFraction(range));
      synchronized (this) {
        repeatTime = null;
        int sliceNumber = views.indexOf(view);
        for (IdRange gap : listGaps(view, range).reversed()) {
          long sliceCount =
              Math.round(documentCount * distribution.estimateFraction(gap) / sliceSize);
          for (IdRange part : distribution.splitRange(gap, sliceCount).reversed()) {
            BuildTask task =
                new BuildTask(view, plan, distribution, failure, part, Deadline.afterMillis(0));
            queue.add(replicas.owns(sliceNumber++) ? task : task.postpone());
          }
        }
        startTasks();
      }
    } catch (RuntimeException e) {
      recordFailure(view, e);
    }
  }

  /** Drops the view's waiting builds. They are planned again after a delay. */
  public synchronized void recordFailure(StoredView view, Exception failure) {
    queue.removeIf(task -> task.view().equals(view));
    retryTimes.put(view, Deadline.after(RETRY_DELAY));
    BuildProblem previous = problems.get(view);
    String message =
        failure instanceof DocfedException
            ? String.valueOf(failure.getMessage())
            : failure.toString();
    if (!isClosed && (previous == null || !previous.message().equals(message))) {
      LOG.warn(
          "Cannot build view {}: {}",
          view.getDefinition(),
          message,
          failure instanceof DocfedException ? null : failure);
    }
    problems.put(view, BuildProblem.ofFailure(message, previous));
  }

  private List<IdRange> listGaps(StoredView view, IdRange range) {
    return IdRanges.subtract(
        range,
        Stream.concat(
                view.listAssignedSlices().stream().map(Slice::getRange),
                Stream.concat(queue.stream(), running.values().stream())
                    .filter(task -> task.view().equals(view))
                    .map(BuildTask::range))
            .toList());
  }

  private boolean checkSpace(StoredView view) {
    long byteCount =
        views.stream()
            .flatMap(any -> any.listSlices().stream())
            .mapToLong(Slice::getByteCount)
            .sum();
    if (byteCount >= settings.maxByteCount()) {
      problems.put(
          view,
          BuildProblem.ofLimit(
              "the views have reached their limit of %d MiB in this process; add view nodes"
                  .formatted(settings.maxByteCount() >> 20)));
      return false;
    }
    if (view.getUsableDiskBytes() < MIN_FREE_DISK_BYTES) {
      // Two nodes might otherwise each wait for the other to take over its ids.
      view.listSlices().stream()
          .filter(Slice::isRetired)
          .findFirst()
          .ifPresent(slice -> slice.discard("it is retired, and the disk is nearly full"));
      problems.put(
          view,
          BuildProblem.ofLimit(
              "under %d MiB of disk are free".formatted(MIN_FREE_DISK_BYTES >> 20)));
      return false;
    }
    return true;
  }

  /** Starts the waiting builds that are due, while there are free threads. */
  public synchronized void startTasks() {
    for (Iterator<BuildTask> tasks = queue.iterator();
        !isClosed
            && running.size() < settings.threadCount() + (running.containsKey(copier) ? 1 : 0)
            && tasks.hasNext(); ) {
      BuildTask task = tasks.next();
      if (!task.delay().isExpired()) {
        continue;
      }
      tasks.remove();
      if (checkSpace(task.view())) {
        Deadline deadline = Deadline.createUnlimited();
        running.put(deadline, task);

        threads.execute(() -> runTask(task, deadline));
      }
    }
  }

  /** Copies what the peers have of the waiting slices, on one thread beside those that build. */
  public synchronized void startCopier() {
    if (!isClosed
        && !queue.isEmpty()
        && transfer.hasPeers()
        && copier.isExpired()
        && nextCopierStart.isExpired()) {
      Deadline deadline = Deadline.createUnlimited();
      copier = deadline;
      nextCopierStart = Deadline.after(RETRY_DELAY);
      threads.execute(() -> runCopier(deadline));
    }
  }

  private void runCopier(Deadline deadline) {
    try {
      for (StoredView view : views) {
        long fingerprint = factory.getFingerprint(view);
        for (SliceTransfer.PeerSlice offer :
            transfer.listOffers(view.getDefinition().name(), fingerprint)) {
          IdRange range = claimWaitingCopy(view, offer, deadline);
          if (range != null) {
            factory.copySlice(view, offer, new SliceDescriptor(range, fingerprint), deadline);
            problems.remove(view);
          }
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.info("Cannot copy a slice, which is planned again: {}", e.toString());
    } finally {
      synchronized (this) {
        running.remove(deadline);
        deadline.cancel();
      }
    }
  }

  private synchronized @Nullable IdRange claimWaitingCopy(
      StoredView view, SliceTransfer.PeerSlice offer, Deadline deadline) {
    running.remove(deadline);
    return queue.stream()
        .filter(
            task ->
                task.view().equals(view)
                    && IdRanges.overlap(task.range(), offer.range())
                    && checkSpace(view))
        .toList()
        .stream()
        .flatMap(task -> Stream.ofNullable(claimCopy(task, offer, deadline)))
        .findFirst()
        .orElse(null);
  }

  private void runTask(BuildTask task, Deadline deadline) {
    try {
      obtainSlice(task, deadline);
      problems.remove(task.view());
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!deadline.isCancelled()) {
        recordFailure(task.view(), e);
      }
    } finally {
      deadline.cancel();
      synchronized (this) {
        running.remove(deadline);
        building.remove(deadline);
        startTasks();
      }
    }
  }

  /**
   * Copies the slice if a peer has it, postpones it if one is building it, and else builds it. A
   * process that has been idle for half of its last build's time no longer waits for a slow peer.
   */
  private void obtainSlice(BuildTask task, Deadline deadline)
      throws IOException, InterruptedException {
    long fingerprint = factory.getFingerprint(task.view());
    List<SliceTransfer.PeerSlice> offers =
        transfer.listOffers(task.view().getDefinition().name(), fingerprint);
    for (SliceTransfer.PeerSlice offer : offers) {
      IdRange range = claimCopy(task, offer, deadline);
      if (range != null) {
        factory.copySlice(task.view(), offer, new SliceDescriptor(range, fingerprint), deadline);
        return;
      }
    }
    synchronized (this) {
      boolean isIdle = building.isEmpty() && repeatTime != null && repeatTime.isExpired();
      if (!isIdle
          && offers.stream()
              .anyMatch(
                  offer ->
                      offer.sliceName() == null
                          && task.distribution().hasMostOf(offer.range(), task.range()))) {
        queue.add(task.postpone());
        return;
      }
      if (task.planFailure() != null) {
        throw task.planFailure();
      }
      building.add(deadline);
    }
    long startNanos = System.nanoTime();
    factory.buildSlice(task.view(), task.plan(), task.range(), deadline);
    synchronized (this) {
      repeatTime =
          Deadline.after(
              Duration.ofNanos(Math.max(MIN_IDLE_NANOS, (System.nanoTime() - startNanos) / 2)));
    }
  }

  /**
   * Makes the task cover what this process lacks of the offered slice, and returns that range.
   * Returns null if the copy would mostly hold other documents.
   */
  private synchronized @Nullable IdRange claimCopy(
      BuildTask task, SliceTransfer.PeerSlice offer, Deadline deadline) {
    if (offer.sliceName() == null || !IdRanges.overlap(task.range(), offer.range())) {
      return null;
    }
    List<IdRange> claimed =
        new ArrayList<>(Lists.transform(task.view().listAssignedSlices(), Slice::getRange));
    running.values().stream()
        .filter(other -> other.view().equals(task.view()) && !other.equals(running.get(deadline)))
        .forEach(other -> claimed.add(other.range()));
    for (IdRange free : IdRanges.subtract(assignedRange.intersect(offer.range()), claimed)) {

      if (IdRanges.overlap(free, task.range())
          && task.distribution().hasMostOf(free, offer.range())
          && copiedSliceNames.add(offer.sliceName())) {
        queue.removeIf(
            other -> other.view().equals(task.view()) && IdRanges.overlap(other.range(), free));
        running.put(deadline, task.withRange(free));
        return free;
      }
    }
    return null;
  }

  /** Cancels the builds, and waits for their threads. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      running.keySet().forEach(Deadline::cancel);
      copier.cancel();
    }
    threads.close();
  }
}
