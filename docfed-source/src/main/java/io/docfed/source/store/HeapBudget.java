package io.docfed.source.store;

import com.google.common.collect.MapMaker;
import java.util.Collections;
import java.util.Set;

/**
 * A limit on the bytes that the stores of one process keep together, such as a view's slices. One
 * busy store may use all of it. Only a store with at least an equal share has to free memory, so
 * the sum stays below twice the limit. Thread-safe.
 */
public final class HeapBudget {
  private final long maxBytes;

  /** An account ends when its owner is garbage-collected. */
  private final Set<Account> accounts =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  public HeapBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  public Account openAccount() {
    Account account = new Account();
    accounts.add(account);
    return account;
  }

  /** The bytes of one store. */
  public final class Account {
    private volatile long byteCount;

    private Account() {}

    public void setByteCount(long newByteCount) {
      byteCount = newByteCount;
    }

    /** Returns whether the owner must free memory. */
    public boolean exceedsLimit() {
      return byteCount > maxBytes / accounts.size()
          && accounts.stream().mapToLong(account -> account.byteCount).sum() > maxBytes;
    }
  }
}
