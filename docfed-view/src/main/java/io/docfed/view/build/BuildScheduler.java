package io.docfed.view.build;

import io.docfed.commitlog.LogHead;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.id.IdRange;
import io.docfed.source.client.SourceClient;
import io.docfed.view.storage.IdRanges;
import io.docfed.view.storage.Slice;
import io.docfed.view.storage.SliceDescriptor;
import io.docfed.view.storage.StoredView;
import io.docfed.view.storage.ViewFingerprints;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds whatever the views lack of this process's id range, in parallel: filtered views first,
 * because they are small, and the newest ids first. Thread-safe.
 */
public final class BuildScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BuildScheduler.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final long MIN_FREE_DISK_BYTES = 512L << 20;

  private record Task(StoredView view, ReadPlan plan, IdRange range) {}

  private final ViewEnvironment environment;
  private final List<StoredView> views;
  private final ViewFingerprints fingerprints;
  private final BuildSettings settings;
  private final BuildThrottle throttle;
  private final Consumer<Slice> catchUp;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("view-build-", 0).factory());
  private final Deque<Task> queue = new ArrayDeque<>();
  private final Map<Task, Deadline> running = new HashMap<>();
  private final Map<StoredView, BuildProblem> problems = new ConcurrentHashMap<>();
  private final Map<StoredView, Deadline> retryTimes = new HashMap<>();
  private boolean isClosed;

  /** {@code catchUp} replays the log for a built slice, and follows for it from then on. */
  public BuildScheduler(
      ViewEnvironment environment,
      List<StoredView> views,
      ViewFingerprints fingerprints,
      BuildSettings settings,
      BuildThrottle throttle,
      Consumer<Slice> catchUp) {
    this.environment = environment;
    this.views =
        views.stream()
            .sorted(Comparator.comparing(view -> view.getDefinition().filter() == null))
            .toList();
    this.fingerprints = fingerprints;
    this.settings = settings;
    this.throttle = throttle;
    this.catchUp = catchUp;
  }

  /** Returns why the view's build does not advance, or null. */
  public @Nullable BuildProblem findProblem(StoredView view) {
    return problems.get(view);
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

  /** Cancels the builds outside the range. */
  public synchronized void restrictTo(IdRange range) {
    queue.removeIf(task -> !IdRanges.contains(range, task.range()));
    running.forEach(
        (task, deadline) -> {
          if (!IdRanges.overlap(range, task.range())) {
            deadline.cancel();
          }
        });
  }

  /** Schedules what the view lacks of the range. */
  public void planView(
      StoredView view, IdRange range, IdDistribution distribution, SourceCalls calls) {
    try {
      ReadPlan plan = ReadPlan.create(environment.federation(), view.getDefinition());
      double documentCount =
          plan.listsAllDocuments()
              ? distribution.getDocumentCount()
              : IdDistribution.estimateCandidates(plan, calls);
      int sliceSize =
          settings.chooseSliceSize(documentCount * distribution.estimateFraction(range));
      synchronized (this) {
        for (IdRange gap : listGaps(view, range).reversed()) {
          long sliceCount =
              Math.round(documentCount * distribution.estimateFraction(gap) / sliceSize);
          distribution
              .splitRange(gap, sliceCount)
              .reversed()
              .forEach(part -> queue.add(new Task(view, plan, part)));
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
                view.listSlices().stream().map(Slice::getRange),
                Stream.concat(queue.stream(), running.keySet().stream())
                    .filter(task -> task.view().equals(view))
                    .map(Task::range))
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
      problems.put(
          view,
          BuildProblem.ofLimit(
              "under %d MiB of disk are free".formatted(MIN_FREE_DISK_BYTES >> 20)));
      return false;
    }
    return true;
  }

  private synchronized void startTasks() {
    while (!isClosed && running.size() < settings.threadCount() && !queue.isEmpty()) {
      Task task = queue.remove();
      if (checkSpace(task.view())) {
        Deadline deadline = Deadline.unlimited();
        running.put(task, deadline);
        problems.computeIfPresent(task.view(), (_, problem) -> problem.isLimit() ? null : problem);
        threads.execute(() -> runTask(task, deadline));
      }
    }
  }

  private void runTask(Task task, Deadline deadline) {
    try {
      buildSlice(task, deadline);
      problems.remove(task.view());
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!deadline.isCancelled()) {
        recordFailure(task.view(), e);
      }
    } finally {
      deadline.cancel();
      synchronized (this) {
        running.remove(task);
        startTasks();
      }
    }
  }

  private void buildSlice(Task task, Deadline deadline) throws IOException, InterruptedException {
    LogHead head = environment.log().readHead(deadline);
    long fingerprint = fingerprints.getFingerprint(task.view().getDefinition().name());
    Slice slice = task.view().createSlice(new SliceDescriptor(task.range(), fingerprint));
    try {
      SourceCalls calls =
          new SourceCalls(
              environment.sources(),
              new SourceClient.CallOptions(head.snapshot(), deadline, true, 0));
      new SliceBuilder(task.plan(), calls, settings, throttle).buildSlice(slice, head.position());
      catchUp.accept(slice);
      task.view().addSlice(slice);
    } catch (IOException | InterruptedException | RuntimeException e) {
      slice.discard("its build failed");
      throw e;
    }
  }

  /** Cancels the builds, and waits for their threads. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      running.values().forEach(Deadline::cancel);
    }
    threads.close();
  }
}
