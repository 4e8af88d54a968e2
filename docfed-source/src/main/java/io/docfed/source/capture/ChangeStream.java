package io.docfed.source.capture;

import io.docfed.model.change.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed transactions of an {@link OwnerDatabase}, each whole and in commit order, and reads
 * of its current rows. For one thread. Any method may throw {@link ContinuityException}, and the
 * stream is unusable after any exception.
 */
public interface ChangeStream extends TableReader {
  /** Returns the next event, or null if none arrives within the timeout. */
  @Nullable ChangeEvent pollEvent(Duration timeout);

  /** Makes the present or the next {@link #pollEvent} return soon. Any thread may call it. */
  default void wakeUp() {}

  /**
   * Commits a transaction whose only event is a {@link ChangeEvent.Barrier}. It follows every
   * transaction that has committed, or that a read has seen, before this call.
   */
  void emitBarrier(String token);

  /**
   * Waits until reads see every delivered transaction, and then verifies that no row has changed
   * without an event, as by DDL.
   */
  void verifyContinuity();

  /**
   * Begins to verify that no other server has replaced this stream's as the primary. The result is
   * false if that is unknown, and fails if one has. A barrier proves freshness only as of a call
   * whose result was true. The completion wakes up {@link #pollEvent}.
   */
  default CompletableFuture<Boolean> verifyPrimary() {
    return CompletableFuture.completedFuture(true);
  }

  /** Lets the database discard the changes before a position of this stream. */
  void acknowledge(byte[] position);

  /**
   * Like {@link #scanNextRange}, but may read a range for each consumer, on a thread of its own.
   * Every call has the same consumers.
   */
  default boolean scanNextRanges(List<BiConsumer<RowKey, CapturedRow>> consumers) {
    return scanNextRange(consumers.getFirst());
  }

  /**
   * Like {@link OwnerWriter#readLedger()}, on the server of this stream's reads. After {@link
   * #verifyContinuity} it sees every delivered amendment. Called only for a source that has had
   * {@code amendments: true}.
   */
  default List<LedgerEntry> readLedger() {
    return List.of();
  }

  /** Returns those entries of {@link #readLedger} that have one of the names. */
  default List<LedgerEntry> readLedgerEntries(List<String> names) {
    return readLedger().stream().filter(entry -> names.contains(entry.name())).toList();
  }

  /**
   * Verifies that the database still serves this stream, and returns the size of the change log
   * that it retains for it. Called every two seconds.
   */
  long checkRetainedBytes();
}
