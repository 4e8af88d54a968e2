package io.docfed.mediator.search;

import com.google.common.collect.Iterables;
import io.docfed.mediator.fetch.FetchedDocument;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.cost.Estimate;
import io.docfed.planner.rewrite.Condition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Evaluates a whole condition again on one fetch of each document. The subqueries that found it may
 * each have seen another state of a read-only source.
 */
final class RecheckOperator implements SearchOperator {
  private final Condition condition;
  private final SearchContext context;
  private final DocumentFilter documents;
  private final EvaluationContext evaluation;

  RecheckOperator(Condition condition, List<FieldFilter> headerFilters, SearchContext context) {
    this.condition = condition;
    this.context = context;
    documents =
        new DocumentFilter(
            createProjection(condition, context.getFederation().getSchema()),
            headerFilters,
            context);
    evaluation = new EvaluationContext(context.getRunner().getOptions().parameters());
  }

  static Projection createProjection(Condition condition, Schema schema) {
    Set<Field> fields = new HashSet<>();
    collectFields(condition, fields);
    return Projection.of(schema, fields);
  }

  private static void collectFields(Condition condition, Set<Field> fields) {
    switch (condition) {
      case Condition.All(List<Condition> operands) ->
          operands.forEach(operand -> collectFields(operand, fields));
      case Condition.Any(List<Condition> operands) ->
          operands.forEach(operand -> collectFields(operand, fields));
      case Condition.Match(Atom atom) -> collectFields(atom, fields);
      case Condition.NoMatch(Atom atom) -> collectFields(atom, fields);
      case Condition.Residual(Expression expression) ->
          Projection.collectFields(expression, fields);
      case Condition.IdIn _, Condition.IdWithin _ -> {}
    }
  }

  private static void collectFields(Atom atom, Set<Field> fields) {
    atom.filters().forEach(filter -> fields.add(filter.field()));
    if (!atom.fragment().isHeader()) {
      fields.add(atom.fragment().getKeyField());
    }
  }

  @Override
  public IdList filter(IdList ids) {
    return documents.filter(
        ids,
        document -> {
          evaluation.setDocument(document);
          return isTrue(condition, document);
        });
  }

  /** The condition is in negation normal form, so an unknown operand counts as false. */
  private boolean isTrue(Condition node, FetchedDocument document) {
    return switch (node) {
      case Condition.All(List<Condition> operands) ->
          operands.stream().allMatch(operand -> isTrue(operand, document));
      case Condition.Any(List<Condition> operands) ->
          operands.stream().anyMatch(operand -> isTrue(operand, document));
      case Condition.Match(Atom atom) -> isCertain(() -> hasRow(atom, document));
      case Condition.NoMatch(Atom atom) -> isCertain(() -> !hasRow(atom, document));
      case Condition.Residual(Expression expression) ->
          isCertain(() -> Interpreter.isTrue(expression, evaluation));
      case Condition.IdIn(IdList ids) -> ids.contains(document.id());
      case Condition.IdWithin(IdRange range) -> range.contains(document.id());
    };
  }

  private boolean isCertain(BooleanSupplier predicate) {
    return context.getRunner().tryEvaluate(predicate).orElse(false);
  }

  private static boolean hasRow(Atom atom, FetchedDocument document) {
    return atom.fragment().isHeader()
        ? atom.filters().stream()
            .allMatch(filter -> filter.matches(document.getHeaderValue(filter.field())))
        : Iterables.any(document.getItems(atom.fragment()), atom::matches);
  }

  @Override
  public Estimate estimate() {
    return new Estimate.Evaluation(1, documents.estimateDocumentCost(), documents.describeInputs());
  }

  @Override
  public PlanStep describe() {
    return new PlanStep(
        "recheck",
        "the filter, on one read of each source",
        documents.listSourceNames(),
        0,
        List.of());
  }
}
