package io.docfed.mediator.operator;

import com.google.common.collect.Lists;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * Tuples that are appended and then read by index, in bounded memory. Beyond the operator's memory
 * they move to a file, in small blocks.
 */
final class RowBuffer extends AbstractList<@Nullable Object[]> implements RandomAccess {
  private static final int BLOCK_ROW_COUNT = 32;
  private static final int MAX_BLOCK_BYTES = 64 << 10;
  private static final int BYTES_PER_BLOCK_INDEX = 80;
  private static final int MAX_CACHED_BLOCK_COUNT = 32;

  private record Block(int firstIndex, long offset, long heapBytes) {}

  private final OperatorContext context;
  private final List<Block> blocks = new ArrayList<>(0);

  /** The rows after those of the blocks. */
  private final List<@Nullable Object[]> tail = new ArrayList<>();

  /** The least recently read block is first. */
  private final LinkedHashMap<Block, List<@Nullable Object[]>> cache =
      new LinkedHashMap<>(0, 0.75f, true);

  private @Nullable SpillFile file;
  private int spilledCount;
  private long tailBytes;
  private long cachedBytes;

  RowBuffer(OperatorContext context) {
    this.context = context;
  }

  void append(@Nullable Object[] tuple) {
    long tupleBytes = context.countTuple(tuple);
    tail.add(tuple);
    tailBytes += tupleBytes;
    context.changeMemory(tupleBytes);
    if (tailBytes > context.getOperatorMemoryBytes()) {
      spillTail();
    }
  }

  boolean hasSpilled() {
    return file != null;
  }

  @Override
  public int size() {
    return Math.addExact(spilledCount, tail.size());
  }

  @Override
  public @Nullable Object[] get(int index) {
    if (index >= spilledCount) {
      return tail.get(index - spilledCount);
    }
    int position = Collections.binarySearch(Lists.transform(blocks, Block::firstIndex), index);
    Block block = blocks.get(position < 0 ? -position - 2 : position);
    List<@Nullable Object[]> rows = cache.get(block);
    return (rows != null ? rows : readBlock(block)).get(index - block.firstIndex());
  }

  /** Returns the tuples, and frees the buffer after the last. */
  Iterator<@Nullable Object[]> drain() {
    return Tuples.runAtEnd(iterator(), this::clear);
  }

  /** Frees the memory and the file. */
  @Override
  public void clear() {
    context.changeMemory(-tailBytes - cachedBytes - (long) BYTES_PER_BLOCK_INDEX * blocks.size());
    if (file != null) {
      context.delete(file);
    }
    file = null;
    blocks.clear();
    tail.clear();
    cache.clear();
    spilledCount = 0;
    tailBytes = 0;
    cachedBytes = 0;
  }

  /** Moves the rows that are still in memory to the file. */
  void spillTail() {
    if (file == null) {
      file = context.createSpillFile();
    }
    for (int start = 0; start < tail.size(); ) {
      int end = start;
      long heapBytes = 0;
      while (end < tail.size() && end - start < BLOCK_ROW_COUNT && heapBytes < MAX_BLOCK_BYTES) {
        heapBytes += context.countTuple(tail.get(end++));
      }
      List<@Nullable Object[]> rows = tail.subList(start, end);
      blocks.add(new Block(spilledCount + start, file.getByteCount(), heapBytes));
      context.changeMemory(BYTES_PER_BLOCK_INDEX);
      context.addSpilledBytes(file.appendBlock(rows));
      file.flush();
      start = end;
    }
    spilledCount = size();
    tail.clear();
    context.changeMemory(-tailBytes);
    tailBytes = 0;
  }

  private List<@Nullable Object[]> readBlock(Block block) {
    long previousBytes = cachedBytes;
    while (cache.size() >= MAX_CACHED_BLOCK_COUNT
        || (!cache.isEmpty() && cachedBytes > context.getOperatorMemoryBytes())) {
      cachedBytes -= cache.pollFirstEntry().getKey().heapBytes();
    }
    cachedBytes += block.heapBytes();
    context.changeMemory(cachedBytes - previousBytes);
    context.getMeter().addWork(block.heapBytes());
    List<@Nullable Object[]> rows = Objects.requireNonNull(file).readBlock(block.offset());
    cache.put(block, rows);
    return rows;
  }
}
