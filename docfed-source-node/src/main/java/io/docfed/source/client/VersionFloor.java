package io.docfed.source.client;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;

/**
 * The smallest {@code _version} that a mediator reports or accepts for any document. Raising it
 * invalidates every version that clients have read, and writes to no header.
 */
public final class VersionFloor {
  /** Its value is a sequence of floors. Each applies from the snapshot with its own number on. */
  private static final String KEY = "version-floors";

  private VersionFloor() {}

  /** Returns the floor at {@code snapshot}, or 0. The log must have returned that snapshot. */
  public static long find(CommitLog log, long snapshot) {
    byte[] floors = log.getKnownMetadata().get(KEY);
    if (floors == null) {
      return 0;
    }
    long maxFloor = 0;
    for (ByteBuffer input = ByteBuffer.wrap(floors); input.hasRemaining(); ) {
      long floor = input.getLong();
      if (floor <= snapshot) {
        maxFloor = Math.max(maxFloor, floor);
      }
    }
    return maxFloor;
  }

  /** Returns the first floor above {@code snapshot}, or 0. */
  public static long findNext(Map<String, byte[]> metadata, long snapshot) {
    for (ByteBuffer input = ByteBuffer.wrap(metadata.getOrDefault(KEY, new byte[0]));
        input.hasRemaining(); ) {
      long floor = input.getLong();
      if (floor > snapshot) {
        return floor;
      }
    }
    return 0;
  }

  /** Raises the floor above every version that existed before the call. */
  public static void raise(CommitLog log, Deadline deadline) {
    byte[] floor = Longs.toByteArray(log.readSnapshot(deadline).number() + 1);
    log.updateMetadata(
        metadata ->
            Map.of(KEY, Optional.of(Bytes.concat(metadata.getOrDefault(KEY, new byte[0]), floor))),
        deadline);
    // The fence makes the head reach the floor, and restarts the amendments that did not see it.
    var _ = log.commitFence(deadline);
  }
}
