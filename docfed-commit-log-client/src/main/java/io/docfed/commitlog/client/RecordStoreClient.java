package io.docfed.commitlog.client;

import io.docfed.commitlog.Decision;
import io.docfed.commitlog.RecordStore;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends the commands and queries of {@link RecordStore} through a client's connection. */
final class RecordStoreClient implements RecordStore {
  private final LogConnection connection;

  /** The Raft index of this client's last call. A deposed leader may not have applied it. */
  private final AtomicLong minIndex = new AtomicLong();

  RecordStoreClient(LogConnection connection) {
    this.connection = connection;
  }

  @Override
  public boolean tryWrite(
      String guardKey,
      byte @Nullable [] expectedValue,
      Map<String, Optional<byte[]>> changes,
      Deadline deadline) {
    Command command =
        new Command.WriteRecords(guardKey, Optional.ofNullable(expectedValue), changes);
    if (connection.propose(command, deadline) instanceof Decision.Accepted(long index)) {
      minIndex.accumulateAndGet(index, Math::max);
      return true;
    }
    // The caller's next read must show the write that has caused the conflict.
    synchronize(deadline);
    return false;
  }

  @Override
  public SortedMap<String, byte[]> readRange(
      String fromKey, String toKey, int limit, long minCommit, Deadline deadline) {
    long requiredIndex = minIndex.get();
    while (true) {
      Query.Records.RecordPage page =
          connection.query(new Query.Records(fromKey, toKey, limit), minCommit, deadline);
      if (page.appliedIndex() >= requiredIndex) {
        minIndex.accumulateAndGet(page.appliedIndex(), Math::max);
        return page.records();
      }
      // A quorum read finds the current leader.
      var _ = connection.readHead(deadline);
    }
  }
}
