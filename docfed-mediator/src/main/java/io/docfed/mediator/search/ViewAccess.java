package io.docfed.mediator.search;

import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.RowCopies;
import io.docfed.mediator.load.ViewImport;
import io.docfed.mediator.read.ItemAggregation;
import io.docfed.mediator.read.RowAggregation;
import io.docfed.model.Deadline;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.Condition;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The materialized views that a mediator reads. Thread-safe. */
public interface ViewAccess {
  ViewAccess NONE = (_, _, _) -> null;

  /** Returns the views for one query, or null if there are none. */
  @Nullable Session open(BindJoin bindJoin, FederatedSearch sources, Snapshot snapshot);

  /** See {@link io.docfed.mediator.amendment.LocationHint}. */
  default @Nullable Row predictLocation(DocumentId id, Snapshot snapshot) {
    return null;
  }

  /** See {@link ViewImport.Factory}. */
  default ViewImport beginImport(String importId, Deadline deadline) {
    return ViewImport.NONE;
  }

  /** Answers from the views what they cover, and the rest from the sources. For one thread. */
  interface Session extends DocumentSearch {
    /** Returns the views from which to fetch documents that satisfy the condition. */
    RowCopies getCopies(Condition condition);

    /** Returns whether a view holds what the grouping reads of the condition's matches. */
    boolean holdsRows(RowGrouping grouping, Condition condition);

    /** See {@link FederatedSearch#aggregateRows}. */
    void aggregateRows(RowAggregation aggregation, Condition condition, Consumer<Row> sink);

    /** See {@link FederatedSearch#aggregateItems}. */
    void aggregateItems(
        ItemAggregation aggregation, Condition condition, ItemAggregation.Sink sink);
  }
}
