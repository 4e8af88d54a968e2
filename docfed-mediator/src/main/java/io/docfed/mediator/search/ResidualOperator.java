package io.docfed.mediator.search;

import com.google.common.collect.Maps;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.fetch.DocumentAssembler;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.Scan;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.ExpressionFormatter;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.Variable;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FindResult;
import io.docfed.planner.cost.Costs;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.SearchPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression in the mediator. Counts and sums come from the sources where they can,
 * and only the remaining fields are fetched.
 */
final class ResidualOperator implements SearchOperator {

  private final Expression original;
  private final SearchContext context;
  private final List<PushedAggregate> aggregates = new ArrayList<>();

  /**
   * The expression with each pushed aggregate replaced by a parameter after the statement's own.
   */
  private final Expression expression;

  private final @Nullable Object[] parameters;
  private final EvaluationContext evaluation;
  private final @Nullable DocumentAssembler assembler;
  private final @Nullable DifferencePrefilter prefilter;
  private final double filterCost;
  private final PassRate passRate = new PassRate(Costs.DEFAULT_SELECTIVITY);

  ResidualOperator(SearchPlan.Residual residual, SearchContext context) {
    this.context = context;
    original = residual.expression();
    @Nullable Object[] statementParameters = context.runner().options().parameters();
    Map<Expression, Expression> replacements = new HashMap<>();
    for (Expression node : Expressions.flatten(original)) {
      PushedAggregate pushed =
          node instanceof Expression.ItemAggregate aggregate && !replacements.containsKey(node)
              ? PushedAggregate.tryCreate(aggregate, residual.headerFilters(), context)
              : null;
      if (pushed != null) {
        replacements.put(
            node,
            new Expression.Parameter(statementParameters.length + aggregates.size(), node.type()));
        aggregates.add(pushed);
      }
    }
    expression = replacements.isEmpty() ? original : Expressions.replace(original, replacements);
    parameters = Arrays.copyOf(statementParameters, statementParameters.length + aggregates.size());
    evaluation = new EvaluationContext(parameters, context.runner().context().deadline());
    DifferenceBound bound = DifferenceBound.tryDerive(original, evaluation);
    prefilter =
        bound == null
            ? null
            : DifferencePrefilter.tryCreate(
                bound, Maps.uniqueIndex(aggregates, PushedAggregate::aggregate), context);
    Projection projection =
        createProjection(
            context.views().federation().schema(), expression, statementParameters.length);
    assembler =
        Expressions.isConstant(expression)
            ? null
            : new DocumentAssembler(
                context.bindJoin(), context.views(), projection, residual.headerFilters());
    double rowCount = projection.headerFields().isEmpty() ? 0 : 1;
    for (Projection.Items items : projection.collections()) {
      for (Source source : context.views().federation().getGroup(items.collection()).sources()) {
        rowCount +=
            context.getStatistics(source).getRowCount(items.collection())
                / context.statistics().documentCount();
      }
    }
    filterCost = Costs.ROW * (1 + rowCount) + 2 * Costs.REMOTE_ID * aggregates.size();
  }

  /** A collection that one variable ranges over needs only the items that satisfy its condition. */
  private static Projection createProjection(
      Schema schema, Expression expression, int parameterCount) {
    // A pushed aggregate differs between documents, so a fetch cannot filter by it.
    Predicate<Expression> isPushedAggregate =
        node -> node instanceof Expression.Parameter slot && slot.index() >= parameterCount;
    Projection projection = Projection.readBy(schema, List.of(expression));
    List<Expression> nodes = Expressions.flatten(expression);
    return new Projection(
        projection.headerFields(),
        projection.collections().stream()
            .map(
                items -> {
                  List<Expression> binders =
                      nodes.stream()
                          .filter(
                              node ->
                                  Optional.ofNullable(Expressions.getBoundVariable(node))
                                      .map(Variable::collection)
                                      .equals(Optional.of(items.collection())))
                          .toList();
                  return (binders.size() == 1
                          && !Expressions.contains(binders.getFirst(), isPushedAggregate))
                      ? new Projection.Items(
                          items.collection(),
                          items.fields(),
                          binders.getFirst().children().getLast(),
                          items.maxItems())
                      : items;
                })
            .toList());
  }

  /**
   * Returns whether the expression is true, which it is not if it depends on an unreachable source.
   */
  static Optional<Boolean> test(
      Expression expression,
      EvaluationContext evaluation,
      ReaderOptions options,
      QueryContext query) {
    try {
      return Optional.of(Interpreter.isTrue(expression, evaluation));
    } catch (DocfedException e) {
      if (e.code() != ErrorCode.SOURCE_UNREACHABLE || !options.allowPartial()) {
        throw e;
      }
      query.recordUnreachable(e.unreachableSources());
      return Optional.empty();
    }
  }

  @Override
  public IdList filter(IdList candidateIds) {
    IdList ids = prefilter == null ? candidateIds : prefilter.filter(candidateIds);
    IdList.Builder matches = new IdList.Builder(64);
    int start = 0;
    while (start < ids.size()) {
      int batchSize = assembler == null ? PushedAggregate.BATCH_SIZE : assembler.getMaxBatchSize();
      filterBatch(ids.slice(start, Math.min(ids.size(), start + batchSize)), matches);
      start += batchSize;
    }
    if (assembler != null) {
      assembler.release();
    }
    passRate.record(candidateIds.size(), matches.size());
    return matches.build();
  }

  private void filterBatch(IdList ids, IdList.Builder matches) {
    List<BindJoin.Answer<FindResult>> answers =
        context
            .bindJoin()
            .execute(aggregates.stream().map(aggregate -> aggregate.createRequest(ids)).toList());
    List<@Nullable Object[]> columns = new ArrayList<>();
    IdList unknownIds = IdList.EMPTY;
    for (int i = 0; i < aggregates.size(); i++) {
      columns.add(aggregates.get(i).collectValues(ids, answers.get(i)));
      unknownIds = unknownIds.union(answers.get(i).getUnknownIds());
    }
    if (assembler == null) {
      for (int index = 0; index < ids.size(); index++) {
        if ((unknownIds.isEmpty() || !unknownIds.contains(ids.get(index)))
            && isTrue(columns, index)) {
          matches.add(ids, index);
        }
      }
      return;
    }
    for (FetchedDocument document :
        assembler.assemble(
            ids.subtract(unknownIds).toList().stream()
                .map(id -> new Scan.Position(null, id))
                .toList())) {
      evaluation.setDocument(document);
      if (isTrue(columns, ids.indexOf(document.id()))) {
        matches.add(document.id());
      }
    }
  }

  private boolean isTrue(List<@Nullable Object[]> columns, int index) {
    for (int i = 0; i < columns.size(); i++) {
      parameters[parameters.length - columns.size() + i] = columns.get(i)[index];
    }
    return test(expression, evaluation, context.runner().options(), context.runner().context())
        .orElse(false);
  }

  private String format(Expression node) {
    return ExpressionFormatter.format(node, context.views().federation().schema(), parameters);
  }

  @Override
  public double getSelectivity() {
    return passRate.get();
  }

  @Override
  public double getFilterCost() {
    return filterCost;
  }

  @Override
  public PlanStep describe() {
    List<PlanStep> steps =
        aggregates.stream()
            .map(
                aggregate ->
                    new PlanStep(
                        "aggregate",
                        format(aggregate.aggregate()),
                        aggregate.sources().stream().map(Source::name).toList(),
                        0,
                        List.of()))
            .toList();
    return new PlanStep(
        "residual",
        format(original),
        assembler == null ? List.of() : assembler.getSources().stream().map(Source::name).toList(),
        0,
        steps);
  }
}
