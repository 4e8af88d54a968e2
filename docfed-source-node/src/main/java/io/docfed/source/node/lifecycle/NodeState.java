package io.docfed.source.node.lifecycle;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.source.client.SourceNodeStatus.State;
import io.docfed.source.client.StatusReason;
import io.docfed.source.client.StatusReason.Code;
import io.docfed.source.node.apply.Backlog;
import io.docfed.source.node.apply.CommitWaiters;
import io.docfed.source.node.apply.LargeCommitLock;
import io.docfed.source.node.apply.PendingCommits;
import io.docfed.source.node.definition.SourceHistory;
import io.docfed.source.node.read.IdConflicts;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a source node may answer, and how far it has applied the log. Thread-safe. */
public final class NodeState {
  private static final Logger LOG = LoggerFactory.getLogger(NodeState.class);

  /** The first snapshot of a source that only a proposal has. */
  public static final long PROPOSED = Long.MAX_VALUE;

  public record StateAndReason(State state, StatusReason reason) {}

  /** What the {@link ProgressMonitor} has found. Reads that need no new commit are unaffected. */
  public enum Progress {
    NORMAL(StatusReason.NONE),
    LAGGING(Code.LAGGING.withMessage("it is seconds behind another replica")),
    STALLED(
        Code.STALLED.withMessage(
            "its disk has not completed a write for several seconds, or its database has not"));

    private final StatusReason reason;

    Progress(StatusReason reason) {
      this.reason = reason;
    }
  }

  public final CompletableFuture<IOException> failure = new CompletableFuture<>();

  public final LargeCommitLock largeCommitGate = new LargeCommitLock();

  private final String nodeName;
  private final SourceHistory history;
  private final LongConsumer waitListener;
  private final CommitWaiters waiters = new CommitWaiters(this);
  private volatile StateAndReason current =
      new StateAndReason(
          State.RECOVERING, Code.STARTING.withMessage("it has not reached the commit log yet"));

  private volatile long firstSnapshot;
  private volatile IdConflicts idConflicts = IdConflicts.NONE;
  private volatile @Nullable Backlog backlog;
  private volatile @Nullable PendingCommits pendingCommits;
  private volatile long appliedCommit;

  private volatile boolean applying;
  private volatile boolean followerBusy;
  private volatile Progress progress = Progress.NORMAL;

  /**
   * See {@link #setFirstSnapshot} for firstSnapshot. The listener receives each commit that a
   * request waits for.
   */
  public NodeState(
      String nodeName, SourceHistory history, long firstSnapshot, LongConsumer waitListener) {
    this.waitListener = waitListener;
    this.nodeName = nodeName;
    this.history = history;
    this.firstSnapshot = firstSnapshot;
  }

  public String getNodeName() {
    return nodeName;
  }

  public StateAndReason getCurrent() {
    StateAndReason observed = current;
    Progress observedProgress = progress;
    if (observed.state() == State.READY && observedProgress != Progress.NORMAL) {
      return new StateAndReason(State.RECOVERING, observedProgress.reason);
    }
    return observed;
  }

  public IdConflicts getIdConflicts() {
    return idConflicts;
  }

  public void setIdConflicts(IdConflicts idConflicts) {
    this.idConflicts = idConflicts;
  }

  public SourceHistory getHistory() {
    return history;
  }

  /** Sets the snapshot from which an added database's rows are visible, or {@link #PROPOSED}. */
  public void setFirstSnapshot(long snapshot) {
    firstSnapshot = snapshot;
  }

  public boolean hidesRows(long snapshot) {
    return snapshot < firstSnapshot;
  }

  /** Returns whether no query has seen the shard's rows yet. */
  public boolean isProposed() {
    return firstSnapshot == PROPOSED;
  }

  public boolean isReady() {
    return current.state() == State.READY;
  }

  public boolean isStopped() {
    return current.state() == State.FAILED || current.state() == State.DRAINING;
  }

  /** Changes the state, unless the node has stopped. */
  public synchronized void enter(State state, StatusReason reason) {
    StateAndReason next = new StateAndReason(state, reason);
    if (!isStopped() && !next.equals(current)) {
      current = next;
      LOG.info("Node {}", describe(getCurrent()));
    }
  }

  /** Stops the node permanently, because its disk cannot be trusted. */
  public void fail(Throwable cause) {
    if (!isStopped()) {
      LOG.error("Node {} stops answering because its store failed", nodeName, cause);
      enter(
          State.FAILED,
          Code.STORE_FAILED.withMessage(
              "its store failed, so repair or empty its disk and restart it: "
                  + cause.getMessage()));
      failure.complete(new IOException("node " + describe(current), cause));
    }
  }

  public void setPendingCommits(@Nullable PendingCommits pendingCommits) {
    this.pendingCommits = pendingCommits;
    signalPendingCommits();
  }

  /** Returns null unless the node is behind the log because of a large or a refused commit. */
  public @Nullable PendingCommits findPendingCommits() {
    if (isReady()) {
      return pendingCommits;
    }
    Backlog observed = backlog;
    return observed == null ? null : observed.commits();
  }

  /** Has the waiting requests check again whether they can run before their commit is applied. */
  public void signalPendingCommits() {
    waiters.signalPendingCommits();
  }

  public void setBacklog(@Nullable Backlog backlog) {
    this.backlog = backlog;
  }

  /** Throws unless the node may answer a read whose snapshot has that last commit of the shard. */
  public void checkReadable(long lastCommit) {
    Backlog observed = backlog;
    if (observed == null || isStopped() || lastCommit > observed.end().number()) {
      checkReady();
    }
  }

  /** Returns whether the store refuses a commit, and the node holds the later ones in memory. */
  public boolean hasBacklog() {
    return backlog != null && !isStopped();
  }

  /** Throws unless the node may accept a small amendment, which it also does with a backlog. */
  public void checkPreparable() {
    if (!hasBacklog()) {
      checkReady();
    }
  }

  public void checkReady() {
    StateAndReason observed = current;
    if (observed.state() != State.READY) {
      throw new DocfedException(ErrorCode.SOURCE_UNREACHABLE, "node " + describe(observed));
    }
  }

  private String describe(StateAndReason observed) {
    String state = observed.state().name().toLowerCase(Locale.ROOT);
    return nodeName
        + " is "
        + state
        + (observed.reason().code() == Code.NONE ? "" : ": " + observed.reason().message());
  }

  public long getAppliedCommit() {
    return appliedCommit;
  }

  public Progress getProgress() {
    return progress;
  }

  void setProgress(Progress next) {
    if (next != progress) {
      progress = next;
      // The log file may be on the stalled disk.
      Thread.ofPlatform().daemon().start(() -> LOG.info("Node {}", describe(getCurrent())));
    }
  }

  public DocfedException createProgressError() {
    return new DocfedException(ErrorCode.SOURCE_UNREACHABLE, "node " + describe(getCurrent()));
  }

  /** Like {@link #checkPreparable}, and also throws while the disk is stalled. */
  public void checkWritable() {
    checkPreparable();
    if (progress == Progress.STALLED) {
      throw createProgressError();
    }
  }

  public void setApplying(boolean applying) {
    this.applying = applying;
  }

  public void setFollowerBusy(boolean followerBusy) {
    this.followerBusy = followerBusy;
  }

  /** Returns whether the follower works on the store, and does not wait for the commit log. */
  boolean isFollowerBusy() {
    return followerBusy;
  }

  public boolean isApplying() {
    return applying;
  }

  public void setAppliedCommit(long number) {
    appliedCommit = number;
    waiters.signalProgress();
  }

  /** Stops the node if {@code failure} came from its disk, and returns the error for the caller. */
  public DocfedException classifyStoreFailure(RuntimeException failure) {
    if (failure instanceof DocfedException expected) {
      return expected;
    }
    fail(failure);
    return new DocfedException(ErrorCode.SOURCE_UNREACHABLE, "node " + describe(current));
  }

  /** Runs {@code action}, which must not block, as soon as commit {@code number} is applied. */
  public void runAfterCommit(
      long number, Deadline deadline, Runnable action, Consumer<Throwable> onFailure) {
    runWaiter(new CommitWaiters.Waiter(number, false, deadline, () -> false, action, onFailure));
  }

  /**
   * Like {@link #runAfterCommit}, for a prepare. It runs earlier once {@link
   * #findCommitsDuringLarge} has a result.
   */
  public void prepareAfterCommit(
      long number, Deadline deadline, Runnable action, Consumer<Throwable> onFailure) {
    runWaiter(
        new CommitWaiters.Waiter(
            number,
            false,
            deadline,
            () -> findCommitsDuringLarge(number) != null,
            action,
            onFailure));
  }

  /** Returns the pending commits if they reach lastCommit, behind a large or a refused one. */
  public @Nullable PendingCommits findCommitsDuringLarge(long lastCommit) {
    long largeCommit = largeCommitGate.getCommitNumber();
    PendingCommits pending = largeCommit == 0 && !hasBacklog() ? null : findPendingCommits();
    return pending != null && pending.reachesCommit(Math.max(largeCommit, lastCommit))
        ? pending
        : null;
  }

  /**
   * Like {@link #runAfterCommit}, for a read, which a replica that is ahead can take over. It runs
   * earlier once {@code canRunEarly} returns true.
   */
  public void readAfterCommit(
      long number,
      Deadline deadline,
      BooleanSupplier canRunEarly,
      Runnable action,
      Consumer<Throwable> onFailure) {
    runWaiter(new CommitWaiters.Waiter(number, true, deadline, canRunEarly, action, onFailure));
  }

  private void runWaiter(CommitWaiters.Waiter waiter) {
    if (appliedCommit >= waiter.commit()) {
      waiter.action().run();
    } else {
      waitListener.accept(waiter.commit());
      waiters.add(waiter);
    }
  }

  /** Waits until the node has applied commit {@code number}, or throws why it cannot. */
  public void awaitCommit(long number, Deadline deadline) {
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    runAfterCommit(number, deadline, () -> applied.complete(true), applied::completeExceptionally);
    deadline.await(applied);
  }

  public DocfedException explainMissingCommit(long number) {
    StateAndReason observed = progress == Progress.NORMAL ? current : getCurrent();
    return new DocfedException(
        ErrorCode.SOURCE_UNREACHABLE,
        observed.state() != State.READY
            ? "node " + describe(observed)
            : "node %s has applied commit %d, and cannot get commit %d from the commit log"
                .formatted(nodeName, appliedCommit, number));
  }
}
