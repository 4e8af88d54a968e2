package io.docfed.source.wire;

import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteWriter;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Writes id lists, and caches a few long ones. A bind join sends the same ids to every partition,
 * and comparing them is several times cheaper than encoding them again. Thread-safe.
 */
final class IdListEncoder {
  private static final int MIN_CACHED_SIZE = 256;
  private static final int SLOT_COUNT = 31;

  private record Entry(IdList ids, byte[] bytes) {}

  private static final AtomicReferenceArray<@Nullable Entry> ENTRIES =
      new AtomicReferenceArray<>(SLOT_COUNT);

  private IdListEncoder() {}

  static void writeIds(ByteWriter output, IdList ids) {
    if (ids.size() < MIN_CACHED_SIZE || ids.isText()) {
      ids.write(output);
      return;
    }
    int slot = Math.floorMod(ids.getLong(0) + ids.size(), SLOT_COUNT);
    Entry entry = ENTRIES.get(slot);
    if (entry == null || !haveSameNumbers(entry.ids(), ids)) {
      ByteWriter encoded = new ByteWriter(2 * ids.size());
      ids.write(encoded);
      entry = new Entry(ids, encoded.toByteArray());
      ENTRIES.set(slot, entry);
    }
    output.writeBytes(entry.bytes());
  }

  private static boolean haveSameNumbers(IdList left, IdList right) {
    if (left.size() != right.size()) {
      return false;
    }
    long difference = 0;
    for (int i = 0; i < left.size(); i++) {
      difference |= left.getLong(i) ^ right.getLong(i);
    }
    return difference == 0;
  }
}
