package io.docfed.mediator.fetch;

import io.docfed.model.io.ByteReader;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.RowCodec;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a block's encoded rows, holding one bounded chunk at a time. An item's first field is its
 * key.
 */
final class RowStream {
  private static final int CHUNK_BYTES = 512 * 1024;

  private final SubqueryRunner runner;
  private final RowBlock block;
  private final @Nullable Function<Subquery.Fetch, FetchResult> copyReader;
  private ByteReader input;
  private int chunkRowCount;
  private boolean hasNextChunk;
  private int remainingRowCount;
  private int lastRowOffset = -1;

  RowStream(SubqueryRunner runner, RowBlock block, int maxRows) {
    this.runner = runner;
    this.block = block;
    CopyContinuation continuation = block.continuation();
    copyReader = continuation == null ? null : continuation.openReader();
    input = block.openRows();
    chunkRowCount = block.getRowCount();
    hasNextChunk = block.getTotalCount() > chunkRowCount;
    remainingRowCount = maxRows;
  }

  /**
   * Returns the input at the next row, which the caller must consume entirely, or null at the end.
   */
  @Nullable ByteReader nextRow() {
    if (remainingRowCount == 0 || (chunkRowCount == 0 && !fetchNextChunk())) {
      return null;
    }
    remainingRowCount--;
    chunkRowCount--;
    lastRowOffset = input.getPosition();
    return input;
  }

  private boolean fetchNextChunk() {
    if (!hasNextChunk) {
      return false;
    }
    RowProjection projection = block.projection();
    Object afterKey =
        lastRowOffset < 0
            ? null
            : RowCodec.readValue(
                new ByteReader(
                    input.getArray(), lastRowOffset, input.getPosition() - lastRowOffset),
                projection.fields().getFirst());
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            block.result().getIds().slice(block.documentIndex(), block.documentIndex() + 1),
            List.of(new RowProjection(projection.atom(), projection.fields(), remainingRowCount)),
            afterKey,
            CHUNK_BYTES);
    FetchResult chunk =
        copyReader == null
            ? runner.runRequired(new SubqueryRunner.Call<>(block.shard(), fetch))
            : copyReader.apply(fetch);
    if (chunk.getIds().isEmpty()) {
      hasNextChunk = false;
      return false;
    }
    input = chunk.openBlock(0, 0);
    chunkRowCount = chunk.getRowCount(0, 0);
    hasNextChunk = chunkRowCount > 0 && chunk.getTotalCount(0, 0) > chunkRowCount;
    return chunkRowCount > 0;
  }
}
