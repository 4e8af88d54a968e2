package io.docfed.mediator.search;

import com.google.common.collect.AbstractIterator;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.read.Scan;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches the documents of a match stream in batches, only after all filters have been applied. */
final class DocumentIterator extends AbstractIterator<FetchedDocument> {
  private final MatchStream matches;
  private final RecheckedFetch assembler;
  private final long expectedCount;
  private Iterator<FetchedDocument> batch = Collections.emptyIterator();
  private boolean isExhausted;
  private long returnedCount;

  DocumentIterator(MatchStream matches, RecheckedFetch assembler, long expectedCount) {
    this.matches = matches;
    this.assembler = assembler;
    this.expectedCount = Math.max(1, expectedCount);
  }

  @Override
  protected @Nullable FetchedDocument computeNext() {
    while (batch.hasNext() || !isExhausted) {
      if (batch.hasNext()) {
        returnedCount++;
        return batch.next();
      }
      fetchBatch();
    }
    assembler.release();
    return endOfData();
  }

  private void fetchBatch() {
    // Past its expectation, the caller is assumed to need as many again.
    long remainingCount =
        returnedCount < expectedCount ? expectedCount - returnedCount : Math.max(16, returnedCount);
    int count = (int) Math.min(assembler.getMaxBatchSize(), remainingCount);
    List<Scan.Position> positions = matches.next(count, remainingCount);
    isExhausted = positions.size() < count;
    batch =
        positions.isEmpty()
            ? Collections.emptyIterator()
            : assembler.assemble(positions).iterator();
  }
}
