package io.docfed.source.store;

import com.google.common.collect.MapMaker;
import io.docfed.model.memory.MemoryPool;
import java.lang.ref.Cleaner;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A limit on the bytes that the stores of one process keep together, such as a view's slices. One
 * busy store may use all of it. Only a store with at least an equal share has to free memory, so
 * the sum stays below twice the limit. Thread-safe.
 */
public final class HeapBudget {
  private static final Cleaner CLEANER = Cleaner.create();

  private final MemoryPool pool;

  /** An account ends when its owner is garbage-collected. */
  private final Set<Account> accounts =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  public HeapBudget(MemoryPool pool) {
    this.pool = pool;
  }

  public long getMaxBytes() {
    return pool.getMaxBytes();
  }

  public Account openAccount() {
    Account account = new Account();
    accounts.add(account);
    AtomicLong byteCount = account.byteCount;
    CLEANER.register(account, () -> pool.addUsedBytes(-byteCount.get()));
    return account;
  }

  /** The bytes of one store. */
  public final class Account {
    private final AtomicLong byteCount = new AtomicLong();

    private Account() {}

    public void setByteCount(long newByteCount) {
      pool.addUsedBytes(newByteCount - byteCount.getAndSet(newByteCount));
    }

    /** Returns whether the owner must free memory. */
    public boolean exceedsLimit() {
      return pool.getFreeBytes() < 0 && byteCount.get() > getMaxBytes() / accounts.size();
    }
  }
}
