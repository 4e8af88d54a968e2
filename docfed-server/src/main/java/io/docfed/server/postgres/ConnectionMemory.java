package io.docfed.server.postgres;

import io.docfed.mediator.admission.Ticket;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import org.jspecify.annotations.Nullable;

/**
 * Reserves what a connection holds from its user's memory budget. Thread-safe, and never blocks.
 */
final class ConnectionMemory {
  private final long unreservedBytes;
  private @Nullable Ticket ticket;
  private long heldBytes;
  private long reservedBytes;

  /** The first unreservedBytes are available even while the budget is exhausted. */
  ConnectionMemory(long unreservedBytes) {
    this.unreservedBytes = unreservedBytes;
  }

  /** Names the user's ticket, and reserves what has arrived during the login. */
  synchronized void setTicket(Ticket userTicket) {
    ticket = userTicket;
    changeBytes(0);
  }

  MemoryReservation createReservation() {
    return new MemoryReservation(this::changeBytes);
  }

  /** Throws OVERLOADED, and changes nothing, if an increase does not fit. */
  synchronized void changeBytes(long byteCount) {
    long missingBytes = Math.max(0, heldBytes + byteCount - unreservedBytes) - reservedBytes;
    if (ticket != null && missingBytes < 0) {
      ticket.releaseMemory(-missingBytes);
      reservedBytes += missingBytes;
    } else if (ticket != null && missingBytes > 0 && byteCount >= 0) {
      reserveMemory(ticket, missingBytes);
      reservedBytes += missingBytes;
    }
    heldBytes += byteCount;
  }

  private static void reserveMemory(Ticket ticket, long byteCount) {
    try {
      ticket.reserveMemoryNow(byteCount);
    } catch (DocfedException e) {
      throw new DocfedException(
          ErrorCode.OVERLOADED,
          "the user's connections cannot reserve "
              + byteCount
              + " more bytes of the mediator's memory budget; close prepared statements or cursors, or retry later",
          e);
    }
  }
}
