package io.docfed.source.capture;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns a stream's entries into its events, through a {@link JoinResolver} if the source has a
 * join. For one thread.
 */
public final class EventQueue {
  /** Each round of the resolver reads the owner's tables, and emits a barrier. */
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(20);

  private final Deque<ChangeEvent> events = new ArrayDeque<>();
  private final boolean hasJoins;
  private final BooleanSupplier visibilityWaiter;
  private final JoinResolver resolver;
  private long nextRoundNanos = System.nanoTime();

  /**
   * Creates a queue.
   *
   * @param visibilityWaiter returns true once reads see the transactions of all added entries, or
   *     false if only later entries can tell
   */
  public EventQueue(
      boolean hasJoins, Consumer<String> barrierEmitter, BooleanSupplier visibilityWaiter) {
    this.hasJoins = hasJoins;
    this.visibilityWaiter = visibilityWaiter;
    resolver = new JoinResolver(events::add, barrierEmitter, Runtime.getRuntime().maxMemory() / 8);
  }

  public void addEntry(StreamEntry entry) {
    if (hasJoins) {
      resolver.addEntry(entry);
    } else {
      events.add(((StreamEntry.Event) entry).event());
    }
  }

  /**
   * Implements {@link ChangeStream#pollEvent}.
   *
   * @param reader may add entries, and returns false if nothing has arrived within its timeout
   */
  public @Nullable ChangeEvent pollEvent(Duration timeout, Predicate<Duration> reader) {
    while (events.isEmpty()) {
      if (resolver.canStartRound() && System.nanoTime() - nextRoundNanos >= 0) {
        if (visibilityWaiter.getAsBoolean()) {
          resolver.startRound();
        }
        nextRoundNanos = System.nanoTime() + ROUND_INTERVAL.toNanos();
      }
      if (!reader.test(
          resolver.canStartRound() ? Comparators.min(timeout, ROUND_INTERVAL) : timeout)) {
        return null;
      }
    }
    return events.remove();
  }
}
