package io.docfed.server.auth;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A store whose updates a test can block, count and make conflict. */
final class InMemoryAccountStore implements AccountStore {
  final Map<String, byte[]> entries = new ConcurrentHashMap<>();
  final Semaphore updatePermit = new Semaphore(1);
  final AtomicInteger updateCount = new AtomicInteger();
  volatile boolean isDown;

  /** Runs once, after the next update's editor, which must then run again. */
  volatile Runnable conflictingChange;

  @Override
  public Map<String, byte[]> readAll() {
    if (isDown) {
      throw new DocfedException(ErrorCode.COMMIT_LOG_UNAVAILABLE, "no quorum");
    }
    return Map.copyOf(entries);
  }

  @Override
  public void update(Function<Map<String, byte[]>, Map<String, Optional<byte[]>>> editor) {
    updatePermit.acquireUninterruptibly();
    try {
      updateCount.incrementAndGet();
      Map<String, Optional<byte[]>> changes = editor.apply(readAll());
      Runnable conflict = conflictingChange;
      if (conflict != null) {
        conflictingChange = null;
        conflict.run();
        changes = editor.apply(readAll());
      }
      changes.forEach((key, value) -> put(key, value.orElse(null)));
    } finally {
      updatePermit.release();
    }
  }

  @Override
  public void put(String key, byte[] value) {
    entries.compute(key, (_, _) -> value);
  }
}
