package io.docfed.commitlog.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.Query;
import io.docfed.storage.KeyValueStore;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The table behind {@link io.docfed.commitlog.RecordStore}. */
record StoredRecords(KeyValueStore store, long appliedIndex) {
  private static final int MAX_PAGE_RECORDS = 8192;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** Adds the command's changes to writes, unless its guard has another value. */
  Decision writeRecords(Command.WriteRecords command, List<KeyValueStore.Entry> writes) {
    if (!Arrays.equals(
        store.get(createKey(command.guardKey())), command.expectedValue().orElse(null))) {
      return new Decision.Conflict();
    }
    command
        .changes()
        .forEach(
            (name, value) ->
                writes.add(new KeyValueStore.Entry(createKey(name), value.orElse(null))));
    return new Decision.Accepted(appliedIndex);
  }

  Query.Records.RecordPage readPage(Query.Records query) {
    SortedMap<String, byte[]> records = new TreeMap<>();
    long byteCount = 0;
    List<byte[]> keys;
    // A later entry may delete all keys between the scan and the reads.
    do {
      keys =
          store.scanKeys(
              createKey(query.fromKey()),
              createKey(query.toKey()),
              false,
              Math.min(query.limit(), MAX_PAGE_RECORDS));
      for (byte[] key : keys) {
        byte[] value = byteCount < MAX_PAGE_BYTES ? store.get(key) : null;
        if (value != null) {
          records.put(new String(key, 1, key.length - 1, UTF_8), value);
          byteCount += key.length + value.length;
        }
      }
    } while (records.isEmpty() && !keys.isEmpty());
    return new Query.Records.RecordPage(appliedIndex, records);
  }

  static byte[] createKey(String name) {
    return Bytes.concat(Table.RECORDS.getStartKey(), name.getBytes(UTF_8));
  }
}
