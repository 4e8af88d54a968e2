package io.docfed.mediator.query;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.id.DocumentId;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the identity that ends each tuple by its document. This runs after the sort, the offset
 * and the limit, so only the documents that the client receives are fetched whole.
 */
final class DocumentLoader extends AbstractIterator<@Nullable Object[]> {
  private static final int MAX_BATCH_SIZE = 256;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final PeekingIterator<@Nullable Object[]> tuples;
  private final Function<List<DocumentId>, Iterator<AssembledDocument>> fetcher;
  private final int batchSize;
  private final ArrayDeque<@Nullable Object[]> batch = new ArrayDeque<>();
  private PeekingIterator<AssembledDocument> documents =
      Iterators.peekingIterator(Collections.emptyIterator());
  private @Nullable AssembledDocument current;

  DocumentLoader(
      Iterator<@Nullable Object[]> tuples,
      Function<List<DocumentId>, Iterator<AssembledDocument>> fetcher,
      long expectedCount) {
    this.batchSize = Math.clamp(expectedCount, 1, MAX_BATCH_SIZE);
    this.tuples = Iterators.peekingIterator(tuples);
    this.fetcher = fetcher;
  }

  /**
   * Returns whether the row's document is unreachable, or a read-only source has just changed it.
   */
  static boolean lacksDocument(@Nullable Object[] tuple) {
    return tuple[tuple.length - 1] == null;
  }

  @Override
  protected @Nullable Object @Nullable [] computeNext() {
    if (batch.isEmpty() && !readBatch()) {
      return endOfData();
    }
    @Nullable Object[] tuple = batch.remove();
    DocumentId id = getId(tuple);
    if (current == null || !current.id().equals(id)) {
      current = documents.hasNext() && documents.peek().id().equals(id) ? documents.next() : null;
    }
    tuple[tuple.length - 1] = current;
    return tuple;
  }

  /**
   * Ends a batch before an id that recurs after another, since each is fetched once and in order.
   */
  private boolean readBatch() {
    LinkedHashSet<DocumentId> ids = new LinkedHashSet<>();
    long batchBytes = 0;
    while (batch.size() < batchSize && batchBytes < MAX_BATCH_BYTES && tuples.hasNext()) {
      DocumentId id = getId(tuples.peek());
      if (!ids.add(id) && !id.equals(ids.getLast())) {
        break;
      }
      batchBytes += SqlValues.estimateTupleBytes(tuples.peek());
      batch.add(tuples.next());
    }
    if (ids.isEmpty()) {
      return false;
    }
    current = null;
    documents = Iterators.peekingIterator(fetcher.apply(List.copyOf(ids)));
    return true;
  }

  private static DocumentId getId(@Nullable Object[] tuple) {
    return DocumentId.fromStoredValue(Objects.requireNonNull(tuple[tuple.length - 1]));
  }
}
