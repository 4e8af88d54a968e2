package io.docfed.mediator.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import io.docfed.model.memory.MemoryPool;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The {@linkplain Level scheduler} and the memory budget of one mediator. Thread-safe. */
public final class AdmissionController {
  private final Map<Level, FairLane> lanes;
  private final MemoryBudget memory;
  private final Cache<String, Ticket> connectionTicketsByUser =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  public AdmissionController(AdmissionLimits limits) {
    this(limits, () -> false, MemoryPool.createRoot(Long.MAX_VALUE));
  }

  /** A queue is not taken for an overload while {@code hasStalledPeer}, which must not block. */
  public AdmissionController(
      AdmissionLimits limits, BooleanSupplier hasStalledPeer, MemoryPool pool) {
    this(limits, hasStalledPeer, pool, System::nanoTime);
  }

  AdmissionController(
      AdmissionLimits limits,
      BooleanSupplier hasStalledPeer,
      MemoryPool pool,
      LongSupplier nanoClock) {
    lanes = Level.createLanes(limits, hasStalledPeer, nanoClock);
    memory = new MemoryBudget(limits.memoryBytes(), limits.maxRequestBytes(), pool);
  }

  public Ticket createQueryTicket(String user) {
    return new Ticket(user, new SlotHolder(user, lanes, Level.INTERACTIVE), memory);
  }

  public Ticket createAmendmentTicket(String user) {
    return new Ticket(user, new SlotHolder(user, lanes, Level.AMENDMENT), memory);
  }

  /**
   * Returns the ticket for the memory that the user's connections hold between requests. They share
   * it, so together they have the limit of one request. It must not be closed.
   */
  public Ticket getConnectionTicket(String user) {
    return connectionTicketsByUser.get(user, this::createQueryTicket);
  }

  /** Returns the load of each lane by name. The levels of heavy queries count as one. */
  public Map<String, LaneLoad> getLaneLoads() {
    Map<String, LaneLoad> loads = new HashMap<>();
    lanes.forEach(
        (level, lane) ->
            loads.merge(
                level.isBulk() ? "bulk" : Ascii.toLowerCase(level.name()),
                lane.getLoad(),
                LaneLoad::add));
    return loads;
  }

  public long getReservedBytes() {
    return memory.getReservedBytes();
  }

  /** The requests in one lane at one moment. */
  public record LaneLoad(int running, int queued, int slots, boolean overloaded) {
    private LaneLoad add(LaneLoad other) {
      return new LaneLoad(
          running + other.running,
          queued + other.queued,
          slots + other.slots,
          overloaded || other.overloaded);
    }
  }
}
