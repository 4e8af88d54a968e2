package io.docfed.mediator.query;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One query that runs at an earlier snapshot while its own is read. Its result stands if no
 * document that changed in between matches its filter at either snapshot. See
 * journal/early-reads.md.
 */
public final class EarlyRead {
  private static final int MAX_CHANGED_COUNT = 32;

  private final Snapshot earlySnapshot;
  private final Deadline deadline;
  private final Consumer<Boolean> outcomeListener;
  private final CompletableFuture<Snapshot> currentSnapshot;

  /** The query's filter. */
  interface Matcher {
    /** Throws a DocfedException if that is unknown. Runs on any thread. */
    boolean matchesAny(IdList ids, Snapshot snapshot);
  }

  /** Starts currentReader, whose snapshot must include every write acknowledged before now. */
  EarlyRead(
      Snapshot earlySnapshot,
      Supplier<Snapshot> currentReader,
      Deadline deadline,
      Consumer<Boolean> outcomeListener) {
    this.earlySnapshot = earlySnapshot;
    this.deadline = deadline;
    this.outcomeListener = outcomeListener;
    currentSnapshot = CompletableFuture.supplyAsync(currentReader, Thread::startVirtualThread);
  }

  Snapshot getEarlySnapshot() {
    return earlySnapshot;
  }

  /** Throws the failure to read it. */
  Snapshot awaitCurrentSnapshot() {
    return deadline.await(currentSnapshot);
  }

  /** The supplier waits, and returns whether the query has the same result at both snapshots. */
  Supplier<Boolean> startValidation(Matcher matcher) {
    CompletableFuture<Boolean> isValid =
        currentSnapshot.thenCompose(current -> validate(current, matcher));
    return () -> {
      boolean outcome = deadline.await(isValid);
      outcomeListener.accept(outcome);
      return outcome;
    };
  }

  private CompletableFuture<Boolean> validate(Snapshot current, Matcher matcher) {
    IdList ids = findChangedIds(current);
    if (ids == null || ids.isEmpty()) {
      return CompletableFuture.completedFuture(ids != null);
    }
    return startExclusionCheck(matcher, ids, earlySnapshot)
        .thenCombine(startExclusionCheck(matcher, ids, current), Boolean::logicalAnd);
  }

  /** Returns null if they are unknown or too many. */
  private @Nullable IdList findChangedIds(Snapshot current) {
    if (current.number() < earlySnapshot.number()) {
      return null;
    }
    List<DocumentId> ids = new ArrayList<>();
    for (long number = current.number(); number > earlySnapshot.number(); number--) {
      IdList changedIds = current.recentChanges().findChangedIds(number);
      if (changedIds == null || ids.size() + changedIds.size() > MAX_CHANGED_COUNT) {
        return null;
      }
      ids.addAll(changedIds.toList());
    }
    return IdList.copyOf(ids);
  }

  private static CompletableFuture<Boolean> startExclusionCheck(
      Matcher matcher, IdList ids, Snapshot snapshot) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return !matcher.matchesAny(ids, snapshot);
          } catch (DocfedException _) {
            return false;
          }
        },
        Thread::startVirtualThread);
  }
}
