package io.docfed.mediator.load;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.docfed.mediator.io.RecordSpool;
import io.docfed.mediator.io.SpooledRuns;
import io.docfed.model.id.DocumentId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;

/** A set of ids in a temporary file, with the first id of each block on the heap. Thread-safe. */
final class IdIndex implements AutoCloseable {
  private static final int BLOCK_SIZE = 1024;

  private final RecordSpool blocks;
  private final NavigableMap<DocumentId, Long> offsetsByFirstId = new TreeMap<>();

  /** Another import's ids are tested in ascending order, so most tests read the same block. */
  private List<DocumentId> cachedBlock = List.of();

  IdIndex(Path temporaryDirectory) {
    blocks = new RecordSpool(temporaryDirectory, SpooledRuns.CHUNK_BYTES);
  }

  /** The ids are ascending, and follow all earlier ones. */
  synchronized void appendIds(List<DocumentId> ids) throws IOException {
    for (List<DocumentId> block : Lists.partition(ids, BLOCK_SIZE)) {
      offsetsByFirstId.put(block.getFirst(), blocks.getByteCount());
      blocks.appendRecord(
          output -> {
            output.writeVarLong(block.size());
            block.forEach(id -> id.write(output));
          });
    }
  }

  synchronized boolean contains(DocumentId id) {
    Map.Entry<DocumentId, Long> block = offsetsByFirstId.floorEntry(id);
    if (block == null) {
      return false;
    }
    if (cachedBlock.isEmpty() || !cachedBlock.getFirst().equals(block.getKey())) {
      cachedBlock = readBlock(block.getValue());
    }
    return Collections.binarySearch(cachedBlock, id) >= 0;
  }

  /** Returns the ids in ascending order. None may be appended meanwhile. */
  synchronized Iterator<DocumentId> iterateIds() {
    return Iterators.concat(
        Iterators.transform(
            offsetsByFirstId.values().iterator(), offset -> readBlock(offset).iterator()));
  }

  private synchronized List<DocumentId> readBlock(long offset) {
    return Uncheck.get(
        () ->
            blocks.readRecordAt(
                offset,
                input ->
                    IntStream.range(0, input.readVarInt())
                        .mapToObj(_ -> DocumentId.read(input))
                        .toList()));
  }

  @Override
  public synchronized void close() throws IOException {
    blocks.close();
  }
}
