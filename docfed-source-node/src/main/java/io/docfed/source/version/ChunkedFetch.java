package io.docfed.source.version;

import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.memory.HeapShare;
import io.docfed.model.subquery.FetchChunkResult;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Subquery;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Reads a read-only document that exceeds one message. Every chunk reads all of it in one
 * transaction, so that any replica can answer and none keeps state.
 */
final class ChunkedFetch {
  /** The result, its growing buffer and its encoding are on the heap together. */
  private static final int MAX_BYTES =
      (int) Math.min(1 << 30, HeapShare.CHUNKED_FETCH.getMaxBytes());

  /** A process holds one such document at a time. */
  private static final Semaphore PERMIT = new Semaphore(1, true);

  private static final Duration DEADLINE_CHECK_INTERVAL = Duration.ofMillis(100);

  private ChunkedFetch() {}

  static FetchChunkResult execute(
      Subquery.FetchChunk chunk, Function<Subquery.Fetch, FetchResult> store, Deadline deadline) {
    while (!Uninterruptibles.tryAcquireUninterruptibly(PERMIT, DEADLINE_CHECK_INTERVAL)) {
      deadline.check();
    }
    try {
      Subquery.Fetch fetch = chunk.fetch();
      FetchResult result =
          store.apply(new Subquery.Fetch(fetch.ids(), fetch.projections(), null, MAX_BYTES));
      if (result.getByteCount() >= MAX_BYTES) {
        throw new DocfedException(
            ErrorCode.LIMIT_EXCEEDED,
            "a document of a read-only source exceeds %d bytes, an eighth of its node's heap: select fewer fields or items, or raise the heap"
                .formatted(MAX_BYTES));
      }
      return FetchChunkResult.of(chunk, result);
    } finally {
      PERMIT.release();
    }
  }
}
