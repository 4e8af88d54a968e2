package io.docfed.mediator.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The lanes and the memory budget of one mediator. Thread-safe.
 *
 * <p>A query starts in the interactive lane and moves to the bulk lane once it has used much.
 * Amendments have their own lane, so no query load starves them.
 */
public final class AdmissionController {
  private static final int MAX_GROWTH_FACTOR = 32;

  private final FairLane interactiveLane;
  private final FairLane bulkLane;
  private final FairLane amendmentLane;
  private final MemoryBudget memory;
  private final Cache<String, Ticket> connectionTicketsByUser =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  public AdmissionController(AdmissionLimits limits) {
    this(limits, () -> false, System::nanoTime);
  }

  /** A queue is not taken for an overload while {@code hasStalledPeer}, which must not block. */
  public AdmissionController(AdmissionLimits limits, BooleanSupplier hasStalledPeer) {
    this(limits, hasStalledPeer, System::nanoTime);
  }

  AdmissionController(
      AdmissionLimits limits, BooleanSupplier hasStalledPeer, LongSupplier nanoClock) {
    interactiveLane =
        new FairLane(
            limits.interactiveSlots(),
            limits.interactiveSlots() * MAX_GROWTH_FACTOR,
            hasStalledPeer,
            nanoClock);
    bulkLane = new FairLane(limits.bulkSlots(), limits.bulkSlots(), hasStalledPeer, nanoClock);
    amendmentLane =
        new FairLane(limits.amendmentSlots(), limits.amendmentSlots(), hasStalledPeer, nanoClock);
    memory = new MemoryBudget(limits.memoryBytes(), limits.maxRequestBytes());
  }

  public Ticket createQueryTicket(String user) {
    return new Ticket(user, interactiveLane, bulkLane, memory);
  }

  public Ticket createAmendmentTicket(String user) {
    return new Ticket(user, amendmentLane, amendmentLane, memory);
  }

  /**
   * Returns the ticket for the memory that the user's connections hold between requests. They share
   * it, so together they have the limit of one request. It must not be closed.
   */
  public Ticket getConnectionTicket(String user) {
    return connectionTicketsByUser.get(user, this::createQueryTicket);
  }

  /** Returns the load of each lane by name. */
  public Map<String, LaneLoad> getLaneLoads() {
    return Map.of(
        "interactive", interactiveLane.getLoad(),
        "bulk", bulkLane.getLoad(),
        "amendment", amendmentLane.getLoad());
  }

  public long getReservedBytes() {
    return memory.getReservedBytes();
  }

  /** The requests in one lane at one moment. */
  public record LaneLoad(int running, int queued, int slots, boolean overloaded) {}
}
