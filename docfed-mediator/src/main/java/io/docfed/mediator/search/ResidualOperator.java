package io.docfed.mediator.search;

import com.google.common.collect.Maps;
import io.docfed.mediator.fetch.BindJoin;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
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
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.ReadOnlyReads;
import io.docfed.planner.rewrite.SearchPlan;
import io.docfed.planner.rewrite.ViewSelector;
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
  private final @Nullable DocumentFilter documents;
  private final @Nullable DifferencePrefilter prefilter;
  private final double documentCost;
  private final List<Estimate.Shards> inputs = new ArrayList<>();
  private final PassRate passRate = new PassRate(Costs.DEFAULT_SELECTIVITY);

  ResidualOperator(SearchPlan.Residual residual, SearchContext context) {
    this.context = context;
    original = residual.expression();
    @Nullable Object[] statementParameters = context.getRunner().getOptions().parameters();
    Map<Expression, Expression> replacements = new HashMap<>();
    for (Expression node : Expressions.flatten(original)) {
      PushedAggregate pushed =
          node instanceof Expression.ItemAggregate aggregate
                  && !replacements.containsKey(node)
                  && !ReadOnlyReads.sharesSource(aggregate, original, context.getFederation())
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
    evaluation = new EvaluationContext(parameters, context.getRunner().getContext().getDeadline());
    DifferenceBound bound = DifferenceBound.tryDerive(original, evaluation);
    prefilter =
        bound == null
            ? null
            : DifferencePrefilter.tryCreate(
                bound, Maps.uniqueIndex(aggregates, PushedAggregate::aggregate), context);
    Projection projection =
        createProjection(
            context.views().getFederation().getSchema(), expression, statementParameters.length);
    documents =
        Expressions.isConstant(expression)
            ? null
            : new DocumentFilter(projection, residual.headerFilters(), context);
    for (PushedAggregate aggregate : aggregates) {
      inputs.add(
          context.describeShards(
              aggregate.sources(),
              ViewSelector.isExclusive(aggregate.sources(), aggregate.atom().fragment())));
    }
    if (documents != null) {
      inputs.addAll(documents.describeInputs());
    }
    documentCost = documents == null ? Costs.ROW : documents.estimateDocumentCost();
  }

  /** A collection that one variable ranges over needs only the items that satisfy its condition. */
  static Projection createProjection(Schema schema, Expression expression, int parameterCount) {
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

  @Override
  public IdList filter(IdList candidateIds) {
    IdList ids = prefilter == null ? candidateIds : prefilter.filter(candidateIds);
    IdList.Builder matches = new IdList.Builder(64);
    for (IdList batch : ids.partition(PushedAggregate.BATCH_SIZE)) {
      filterBatch(batch, matches);
    }
    passRate.record(candidateIds.size(), matches.size());
    IdList matchingIds = matches.build();
    context.verifyExcludedIds(
        candidateIds.subtract(matchingIds),
        () ->
            Projection.readBy(context.getFederation().getSchema(), List.of(original))
                .findSources(context.views(), List.of()));
    return matchingIds;
  }

  private void filterBatch(IdList ids, IdList.Builder matches) {
    List<BindJoin.Answer<FindResult>> answers =
        context
            .bindJoin()
            .execute(aggregates.stream().map(aggregate -> aggregate.createRequest(ids)).toList());
    List<@Nullable Object[]> columns = new ArrayList<>();
    IdList unknownIds = IdList.EMPTY;
    for (int i = 0; i < aggregates.size(); i++) {
      columns.add(aggregates.get(i).collectValues(ids, answers.get(i), context));
      unknownIds = unknownIds.union(answers.get(i).getUnknownIds());
    }
    if (documents == null) {
      for (int index = 0; index < ids.size(); index++) {
        if ((unknownIds.isEmpty() || !unknownIds.contains(ids.get(index)))
            && isTrue(columns, index)) {
          matches.add(ids, index);
        }
      }
      return;
    }
    documents
        .filter(
            ids.subtract(unknownIds),
            document -> {
              evaluation.setDocument(document);
              return isTrue(columns, ids.indexOf(document.id()));
            })
        .forEach(matches::add);
  }

  private boolean isTrue(List<@Nullable Object[]> columns, int index) {
    for (int i = 0; i < columns.size(); i++) {
      parameters[parameters.length - columns.size() + i] = columns.get(i)[index];
    }
    return context
        .getRunner()
        .tryEvaluate(() -> Interpreter.isTrue(expression, evaluation))
        .orElse(false);
  }

  private String format(Expression node) {
    return ExpressionFormatter.format(
        node, context.views().getFederation().getSchema(), parameters);
  }

  @Override
  public Estimate estimate() {
    return new Estimate.Evaluation(passRate.get(), documentCost, inputs);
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
        documents == null ? List.of() : documents.listSourceNames(),
        0,
        steps);
  }
}
