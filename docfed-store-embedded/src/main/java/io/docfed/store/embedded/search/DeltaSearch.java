package io.docfed.store.embedded.search;

import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.HeaderPrefilter;
import io.docfed.store.embedded.segment.BatchSink;
import io.docfed.store.embedded.state.Delta;
import io.docfed.store.embedded.state.Signature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches the delta by testing the rows of each document that its signature does not exclude. */
final class DeltaSearch extends SourceSearch {
  private final Delta delta;
  private final List<PreparedAtom> atoms;
  private final Signature.Condition condition;

  DeltaSearch(
      Delta delta,
      IdRange range,
      @Nullable IdList ids,
      ReadContext context,
      List<PreparedAtom> atoms,
      Signature.Condition condition) {
    super(delta, range, ids, context);
    this.delta = delta;
    this.atoms = atoms;
    this.condition = condition;
  }

  @Override
  void scan(int start, int end, boolean descending, int expectedCount, BatchSink sink) {
    scanEachDocument(start, end, descending, this::matches, sink);
  }

  @Override
  void tightenBounds() {
    while (from < to && !matches(from)) {
      from++;
    }
    while (from < to && !matches(to - 1)) {
      to--;
    }
  }

  private boolean matches(int ordinal) {
    if (!delta.mayMatch(ordinal, condition)) {
      return false;
    }
    for (PreparedAtom atom : atoms) {
      if (!atom.anyMatch(delta.getRows(ordinal, atom.getFragmentIndex()))) {
        return false;
      }
    }
    HeaderPrefilter prefilter = context.getPrefilter();
    return context.isVisible(delta, ordinal)
        && (prefilter == null
            || prefilter.mayMatch(delta.getRows(ordinal, Schema.HEADER_INDEX)::getHeaderValue));
  }
}
