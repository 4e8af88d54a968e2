package io.docfed.source.store;

import io.docfed.model.subquery.Subquery;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A store for which a round trip costs more than a quick read, so that reads should share one. */
public interface BatchingStore extends Store {
  /** Reads that run together. For one thread and one use. */
  interface Batch {
    /**
     * Adds a read, or returns null if it must run alone, as a slow one must.
     *
     * @return gives the result after {@link #execute}, or nothing if the read must be repeated
     *     alone
     */
    <R> @Nullable Supplier<Optional<R>> tryAdd(Subquery<R> subquery, ReadOptions options);

    /** Returns whether further reads would delay the added ones too much. */
    boolean isFull();

    /** Takes a bounded time for each read. Throws only SOURCE_UNREACHABLE. */
    void execute();
  }

  Batch beginBatch();
}
