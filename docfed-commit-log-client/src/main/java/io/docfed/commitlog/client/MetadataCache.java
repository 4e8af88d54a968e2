package io.docfed.commitlog.client;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;

/** A client's copy of the log's metadata map. Thread-safe. */
final class MetadataCache {
  /** How often a caller that waits for another's read of the metadata checks its deadline. */
  private static final Duration METADATA_LOCK_TIMEOUT = Duration.ofMillis(50);

  record MetadataSnapshot(long historyId, long version, Map<String, byte[]> entries) {}

  private final Lock metadataLock = new ReentrantLock();
  private final LogConnection connection;
  private final HeadTracker tracker;
  private volatile MetadataSnapshot metadata = new MetadataSnapshot(0, 0, Map.of());

  MetadataCache(LogConnection connection, HeadTracker tracker) {
    this.tracker = tracker;
    this.connection = connection;
  }

  Map<String, byte[]> getKnownEntries() {
    return metadata.entries();
  }

  /** See {@link CommitLog#updateMetadata}. */
  void updateEntries(
      Function<Map<String, byte[]>, Map<String, Optional<byte[]>>> editor,
      Supplier<LogHead> headReader,
      Deadline deadline) {
    long updateId = UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE;
    Command command;
    do {
      deadline.check();
      MetadataSnapshot content = readVersion(headReader.get(), deadline);
      command =
          new Command.UpdateMetadata(updateId, content.version(), editor.apply(content.entries()));
    } while (connection.propose(command, deadline) instanceof Decision.Conflict);
  }

  /** Concurrent callers share one read, because the map may take tens of megabytes. */
  MetadataSnapshot readVersion(LogHead minimumHead, Deadline deadline) {
    LogHead head = minimumHead;
    while (isOutdated(head)) {
      deadline.check();
      if (!Uninterruptibles.tryLockUninterruptibly(metadataLock, METADATA_LOCK_TIMEOUT)) {
        continue;
      }
      try {
        if (isOutdated(head) && !refreshMetadata(head, deadline)) {
          head = connection.readHead(deadline);
        }
      } finally {
        metadataLock.unlock();
      }
    }
    return metadata;
  }

  private boolean isOutdated(LogHead head) {
    MetadataSnapshot known = metadata;
    return known.version() < head.metadataVersion() || known.historyId() != tracker.getHistoryId();
  }

  /** Returns false if the map is older than the head, or has changed between two pages. */
  private boolean refreshMetadata(LogHead head, Deadline deadline) {
    long historyId = tracker.getHistoryId();
    long number = head.snapshot().number();
    Query.Metadata.MetadataPage page = connection.query(new Query.Metadata(""), number, deadline);
    long version = page.version();
    if (version < head.metadataVersion()) {
      return false;
    }
    Map<String, byte[]> entries = new HashMap<>(page.entries());
    for (String name = page.nextName(); name != null; name = page.nextName()) {
      page = connection.query(new Query.Metadata(name), number, deadline);
      if (page.version() != version) {
        return false;
      }
      entries.putAll(page.entries());
    }
    metadata = new MetadataSnapshot(historyId, version, Collections.unmodifiableMap(entries));
    return true;
  }
}
