package io.docfed.mediator.read;

/**
 * Accounts for one query's responses from their arrival until the query consumes or reserves them.
 * Their size is unknown before they arrive, and a round holds them until its last call ends.
 * Thread-safe.
 */
public final class ResponseMemory {
  /** Rounds with fewer bytes never call the governor. */
  private static final int STEP_BYTES = 256 << 10;

  private final ResourceGovernor governor;
  private long unreservedBytes;
  private boolean hasReservation;
  private int openScopeCount;

  /** Closing the outermost scope releases all responses. */
  public interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  ResponseMemory(ResourceGovernor governor) {
    this.governor = governor;
  }

  public synchronized Scope openScope() {
    openScopeCount++;
    return this::closeScope;
  }

  /** Never blocks. Throws a DocfedException if the response must be discarded. */
  public synchronized void addResponse(int length) {
    long byteCount = HeapRegions.estimateArrayBytes(length);
    if (unreservedBytes + byteCount < STEP_BYTES) {
      unreservedBytes += byteCount;
    } else {
      governor.reserveResponseMemory(unreservedBytes + byteCount);
      hasReservation = true;
      unreservedBytes = 0;
    }
  }

  private synchronized void closeScope() {
    if (--openScopeCount == 0) {
      unreservedBytes = 0;
      if (hasReservation) {
        hasReservation = false;
        governor.releaseResponseMemory();
      }
    }
  }
}
