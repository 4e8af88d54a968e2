package io.docfed.model.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A limit on bytes, within that of its parent. Thread-safe. */
public final class MemoryPool {
  /** The root of all pools of this process, because its consumers share one heap. */
  public static final MemoryPool PROCESS = new MemoryPool(null, HeapShare.POOL.getMaxBytes());

  private final @Nullable MemoryPool parent;
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  private MemoryPool(@Nullable MemoryPool parent, long maxBytes) {
    this.parent = parent;
    this.maxBytes = maxBytes;
  }

  public static MemoryPool createRoot(long maxBytes) {
    return new MemoryPool(null, maxBytes);
  }

  public MemoryPool createChild(long childMaxBytes) {
    return new MemoryPool(this, childMaxBytes);
  }

  public MemoryPool createChild(HeapShare share) {
    return createChild(share.getMaxBytes());
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns what this pool and all its ancestors have free. It is negative beyond a limit. */
  public long getFreeBytes() {
    long freeBytes = maxBytes - usedBytes.get();
    return parent == null ? freeBytes : Math.min(freeBytes, parent.getFreeBytes());
  }

  /** Returns false, and reserves nothing, unless the bytes fit. */
  public boolean tryReserve(long byteCount) {
    addUsedBytes(byteCount);
    if (getFreeBytes() >= 0) {
      return true;
    }
    addUsedBytes(-byteCount);
    return false;
  }

  /** Records bytes that are in use whatever the limits or, if negative, releases them. */
  public void addUsedBytes(long deltaBytes) {
    usedBytes.addAndGet(deltaBytes);
    if (parent != null) {
      parent.addUsedBytes(deltaBytes);
    }
  }
}
