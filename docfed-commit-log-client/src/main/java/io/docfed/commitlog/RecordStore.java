package io.docfed.commitlog;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map that the log replicates. Unlike the metadata, no node keeps a copy of it, so it
 * may be large and change often. Thread-safe. Methods throw {@link DocfedException} as those of
 * {@link CommitLog} do.
 */
public interface RecordStore {
  /**
   * Applies the changes atomically if {@code guardKey} has the expected value. An empty value
   * removes its key. A request may be delivered twice, so false does not prove that nothing was
   * written: give the guard a value that never repeats, and read it.
   *
   * @param expectedValue null if the key must be absent
   */
  boolean tryWrite(
      String guardKey,
      byte @Nullable [] expectedValue,
      Map<String, Optional<byte[]>> changes,
      Deadline deadline);

  /**
   * Returns the first records in [fromKey, toKey), in the order of their UTF-8 bytes. It returns
   * fewer than limit if they are large, and none only at the end. The records are not read
   * atomically. Each is at least as new as commit minCommit and as this client's last write.
   */
  SortedMap<String, byte[]> readRange(
      String fromKey, String toKey, int limit, long minCommit, Deadline deadline);

  /** Makes this client's later reads include every write acknowledged before the call. */
  default void synchronize(Deadline deadline) {
    var _ = tryWrite("", null, Map.of(), deadline);
  }

  default byte @Nullable [] readValue(String key, Deadline deadline) {
    return readRange(key, key + "\0", 1, 0, deadline).get(key);
  }
}
