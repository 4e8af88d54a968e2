package io.docfed.mediator.query;

import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResourceGovernor;
import java.util.concurrent.atomic.AtomicLong;

/** Admits everything, and records the memory that is reserved. */
record CountingGovernor(AtomicLong reservedBytes, AtomicLong peakBytes)
    implements ResourceGovernor {
  @Override
  public boolean admitWork(QueryContext context) {
    return false;
  }

  @Override
  public void reserveMemory(long byteCount) {
    peakBytes.accumulateAndGet(reservedBytes.addAndGet(byteCount), Math::max);
  }

  @Override
  public void releaseMemory(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }
}
