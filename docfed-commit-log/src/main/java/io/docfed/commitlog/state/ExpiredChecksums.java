package io.docfed.commitlog.state;

import static com.google.common.base.Preconditions.checkState;

import io.docfed.commitlog.LogPosition;
import io.docfed.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Four bytes of the checksum of each deleted commit, in blocks of consecutive numbers. A store or a
 * backup of any shard may be at such a position, and must still be told from a foreign one.
 */
final class ExpiredChecksums {
  private static final int BLOCK_COMMIT_COUNT = 1024;

  private final KeyValueStore store;
  private final Map<Long, ByteBuffer> changedBlocks = new TreeMap<>();

  ExpiredChecksums(KeyValueStore store) {
    this.store = store;
  }

  /** The position's record must have been deleted. */
  boolean matchesPosition(LogPosition position) {
    int stored = readBlock(position.number() / BLOCK_COMMIT_COUNT).getInt(getOffset(position));
    checkState(stored != 0, "commit %s is missing from the archive", position.number());
    // An unverified position matches every checksum.
    return position.matchesChecksum(
        (position.checksum() & -1L << Integer.SIZE) | Integer.toUnsignedLong(stored));
  }

  void addPosition(LogPosition position) {
    changedBlocks
        .computeIfAbsent(position.number() / BLOCK_COMMIT_COUNT, this::readBlock)
        .putInt(getOffset(position), (int) position.checksum());
  }

  List<KeyValueStore.Entry> listWrites() {
    return changedBlocks.entrySet().stream()
        .map(
            block ->
                new KeyValueStore.Entry(
                    Table.EXPIRED_CHECKSUMS.createKey(block.getKey()), block.getValue().array()))
        .toList();
  }

  private ByteBuffer readBlock(long blockIndex) {
    byte[] stored = store.get(Table.EXPIRED_CHECKSUMS.createKey(blockIndex));
    return ByteBuffer.wrap(
        stored == null ? new byte[BLOCK_COMMIT_COUNT * Integer.BYTES] : stored.clone());
  }

  private static int getOffset(LogPosition position) {
    return Math.floorMod(position.number(), BLOCK_COMMIT_COUNT) * Integer.BYTES;
  }
}
