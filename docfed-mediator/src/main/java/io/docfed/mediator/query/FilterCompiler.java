package io.docfed.mediator.query;

import static java.util.Objects.requireNonNull;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.operator.SpillSettings;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.Schema;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.sql.AnalyzedStatement;
import io.docfed.planner.sql.DocumentAccess;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Turns searches into filters that one document decides alone. It has its own plans, so that many
 * saved searches evict none of the queries'. Thread-safe.
 */
public final class FilterCompiler {
  /** A filter with its user's row filter, and the values of its parameters. */
  public record Filter(Expression expression, @Nullable Object[] slots, DocumentAccess access) {}

  private final PlanCache plans;
  private final DocumentReaderFactory readers;
  private final SpillSettings spillSettings;

  public FilterCompiler(Schema schema, DocumentReaderFactory readers, Path spillDirectory) {
    plans = new PlanCache(schema, readers.getPartitioningFields());
    this.readers = readers;
    spillSettings = SpillSettings.createDefault(spillDirectory);
  }

  /**
   * Ignores the columns, the order and the limit.
   *
   * @throws DocfedException UNSUPPORTED_QUERY unless only a change of a document can change whether
   *     it matches
   */
  public Filter compileFilter(QueryRequest request, AccessPolicy policy) {
    PlanCache.Entry entry =
        plans.get(request.sql(), PlanCache.getLiteralTypes(request.parameters()), policy);
    AnalyzedStatement analysis = entry.statement().analysis();
    SelectPlan plan = analysis.plan();
    if (analysis.mode() != AnalyzedStatement.Mode.EXECUTE
        || plan.filter() == null
        || !plan.groupings().isEmpty()
        || !analysis.subqueries().isEmpty()) {
      throw createUnsupported(
          "must test single documents, without grouping or reading other documents");
    }
    if (Expressions.contains(
        plan.filter(),
        node ->
            node instanceof Expression.Parameter slot
                && analysis.slots().get(slot.index()).origin()
                    == AnalyzedStatement.Origin.CURRENT_TIME)) {
      throw createUnsupported("cannot read the current time, which changes without a commit");
    }
    if (Expressions.contains(
        plan.filter(), new Expression.HeaderField(Schema.VERSION_FIELD)::equals)) {
      throw createUnsupported("cannot test _version");
    }
    @Nullable Object[] slots =
        entry.bind(request.parameters(), request.withCurrentTime(Instant.EPOCH).time());
    QueryContext context = QueryContext.createUnlimited(Deadline.createUnlimited());
    // Without a subquery, binding opens no reader.
    QueryReaders unusedReaders =
        new QueryReaders(readers, context, new Snapshot(0, new long[0]), false, false);
    try (OperatorContext operators = new OperatorContext(context, spillSettings, false)) {
      PreparedQuery query =
          new StatementBinder(entry.statement(), request, unusedReaders, operators, slots).bind();
      return new Filter(requireNonNull(query.plan().filter()), slots, query.getAccess());
    }
  }

  private static DocfedException createUnsupported(String rule) {
    return new DocfedException(ErrorCode.UNSUPPORTED_QUERY, "a saved search " + rule);
  }
}
