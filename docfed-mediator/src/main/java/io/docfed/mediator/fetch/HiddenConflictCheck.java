package io.docfed.mediator.fetch;

import com.google.common.collect.Lists;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.planner.rewrite.ViewSelector;
import io.docfed.source.wire.IdConflict;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides whether the shared ids that source nodes report fail a query with a row filter. A hidden
 * id cannot enter the answer, and an error would disclose it.
 */
final class HiddenConflictCheck {
  private final SubqueryRunner runner;
  private final Set<DocumentId> hiddenIds = ConcurrentHashMap.newKeySet();

  /** {@code runner} must ignore id conflicts, and must fail if a source is unreachable. */
  HiddenConflictCheck(SubqueryRunner runner) {
    this.runner = runner;
  }

  /** Throws SOURCE_ERROR if the row filter passes any header with one of the conflict's ids. */
  void checkHidden(IdConflict conflict) {
    Schema schema = runner.getFederation().getSchema();
    Expression rowFilter = runner.getOptions().rowFilter();
    DocumentAssembler assembler =
        new DocumentAssembler(
            new BindJoin(runner).withKnownLocations(BindJoin.KnownLocations.NONE),
            new ViewSelector(runner.getFederation()),
            Projection.readBy(schema, List.of(rowFilter)).withExistence(schema),
            runner.getRowFilter().getHeaderFilters());
    EvaluationContext evaluation =
        new EvaluationContext(runner.getOptions().parameters(), runner.getContext().getDeadline());
    List<DocumentId> ids =
        conflict.ids().toList().stream().filter(id -> !hiddenIds.contains(id)).toList();
    try {
      for (List<DocumentId> batch : Lists.partition(ids, assembler.getMaxBatchSize())) {
        for (FetchedDocument document :
            assembler.assembleEachHeader(
                Lists.transform(batch, id -> new Scan.Position(null, id)))) {
          evaluation.setDocument(document);
          if (Interpreter.isTrue(rowFilter, evaluation)) {
            throw new DocfedException(ErrorCode.SOURCE_ERROR, conflict.message());
          }
        }
        hiddenIds.addAll(batch);
      }
    } finally {
      assembler.release();
    }
  }
}
