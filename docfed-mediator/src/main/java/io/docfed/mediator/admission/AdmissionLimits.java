package io.docfed.mediator.admission;

import io.docfed.model.memory.HeapShare;

/**
 * The capacity of one mediator.
 *
 * @param interactiveSlots queries that run concurrently while they are below the bulk thresholds of
 *     {@link Ticket}. The lane adds slots while that raises throughput
 * @param bulkSlots queries that run concurrently in each {@link Level} of heavy queries
 * @param amendmentSlots amendments that run concurrently, which share no slot with queries
 * @param memoryBytes the memory that all requests together may reserve. The memory budget also
 *     includes a headroom for responses
 * @param maxRequestBytes the memory that one request may reserve
 */
public record AdmissionLimits(
    int interactiveSlots,
    int bulkSlots,
    int amendmentSlots,
    long memoryBytes,
    long maxRequestBytes) {
  public AdmissionLimits(
      int interactiveSlots, int bulkSlots, int amendmentSlots, long memoryBytes) {
    this(interactiveSlots, bulkSlots, amendmentSlots, memoryBytes, memoryBytes / 2);
  }

  /** Keeps reservations and responses together within budgetBytes, and one request within half. */
  public static AdmissionLimits createForBudget(
      int interactiveSlots, int bulkSlots, int amendmentSlots, long budgetBytes) {
    return new AdmissionLimits(
        interactiveSlots,
        bulkSlots,
        amendmentSlots,
        MemoryBudget.subtractHeadroom(budgetBytes),
        budgetBytes / 2);
  }

  /** Returns the limit of reservations and responses together. */
  public long getBudgetBytes() {
    return MemoryBudget.addHeadroom(memoryBytes);
  }

  /** Returns limits that suit this process's processors and heap. */
  public static AdmissionLimits createForThisProcess() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    return new AdmissionLimits(
        Math.max(32, 8 * processorCount),
        Math.max(2, processorCount / 8),
        128,
        MemoryBudget.subtractHeadroom(HeapShare.REQUESTS.getMaxBytes()));
  }
}
