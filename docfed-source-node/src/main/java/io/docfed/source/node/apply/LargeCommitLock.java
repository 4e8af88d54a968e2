package io.docfed.source.node.apply;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;

/**
 * Makes each batch of prepares run wholly within the application of one large commit, or wholly
 * outside it. So no batch waits for the store's writer meanwhile, and the documents that a batch
 * tries do not change under it. Thread-safe.
 */
public final class LargeCommitLock {
  private final Lock lock = new ReentrantLock(true);
  private volatile long commitNumber;

  /** Returns the large commit that is being applied, or 0. Constant during {@link #runBatch}. */
  public long getCommitNumber() {
    return commitNumber;
  }

  public void runBatch(Runnable batch) {
    lock.lock();
    try {
      batch.run();
    } finally {
      lock.unlock();
    }
  }

  /** Runs the application of a commit, after and before any batch that is running then. */
  int applyCommit(long number, IntSupplier application) {
    runBatch(() -> commitNumber = number);
    try {
      return application.getAsInt();
    } finally {
      runBatch(() -> commitNumber = 0);
    }
  }
}
