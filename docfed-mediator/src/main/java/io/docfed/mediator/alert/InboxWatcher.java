package io.docfed.mediator.alert;

import io.docfed.commitlog.RecordStore;
import io.docfed.model.Deadline;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Wakes one mediator's waiting readers of inboxes, with one poll for all of them. Thread-safe. */
public final class InboxWatcher {
  private record Waiter(String ownerKey, long sequence, CompletableFuture<Long> signal) {}

  private final RecordStore records;
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
  private Map<String, byte[]> heads = Map.of();
  private long alertCount = -1;

  public InboxWatcher(RecordStore records) {
    this.records = records;
  }

  /** Returns the inbox's last sequence number, or that of the position after the timeout. */
  public long awaitAlert(Inbox inbox, Inbox.Position after, Duration timeout, Deadline deadline) {
    CompletableFuture<Long> signal = new CompletableFuture<>();
    Waiter waiter = new Waiter(inbox.getOwnerKey(), after.sequence(), signal);
    waiters.add(waiter);
    try {
      return deadline.await(
          signal.completeOnTimeout(after.sequence(), timeout.toNanos(), TimeUnit.NANOSECONDS));
    } finally {
      waiters.remove(waiter);
    }
  }

  /** Reads nothing while nobody waits. For one thread. */
  public void pollHeads(Deadline deadline) {
    byte[] checkpoint =
        waiters.isEmpty() ? null : records.readValue(AlertRecords.CHECKPOINT_KEY, deadline);
    if (checkpoint == null) {
      return;
    }
    long count = AlertRecords.Checkpoint.decode(checkpoint).alertCount();
    if (count != alertCount) {
      heads = AlertRecords.readAll(records, AlertRecords.HEAD_PREFIX, 0, deadline);
      alertCount = count;
    }
    waiters.forEach(
        waiter -> {
          byte[] head = heads.get(AlertRecords.HEAD_PREFIX + waiter.ownerKey());
          long lastSequence = head == null ? 0 : AlertRecords.InboxHead.decode(head).lastSequence();
          if (lastSequence > waiter.sequence()) {
            waiter.signal().complete(lastSequence);
          }
        });
  }
}
