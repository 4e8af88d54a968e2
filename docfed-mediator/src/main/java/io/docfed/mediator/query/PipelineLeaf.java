package io.docfed.mediator.query;

import io.docfed.mediator.operator.Demand;
import io.docfed.mediator.operator.LeafQuery;
import io.docfed.mediator.operator.Operators;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.And;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.Exists;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.InList;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Or;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.DerivedInput;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.FilterPushdown;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.PlanOptimizer;
import io.docfed.planner.logical.SelectPlan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query at a leaf of an operator tree, as a pipeline with a reader of its own.
 *
 * @param enclosing the environment of the pipeline that reads the tree
 * @param retainedDocuments keeps the documents that the statement shows, if it must
 */
record PipelineLeaf(
    PreparedQuery query,
    QueryRequest request,
    Pipeline.Environment enclosing,
    @Nullable RetainedDocuments retainedDocuments)
    implements LeafQuery {
  private static final double ITEMS_PER_DOCUMENT = 4;

  /** The estimates of {@link #guessDocumentCount}. */
  private static final double UNFILTERED_COUNT = 1e6;

  private static final double DOCUMENTS_PER_VALUE = 100;

  @Override
  public Iterator<@Nullable Object[]> open(
      List<Parameter> columnSlots, Demand demand, Operators operators) {
    return createPipeline(restrict(columnSlots, demand.filters()), demand, operators).openColumns();
  }

  Pipeline createPipeline(Demand demand, Operators operators) {
    return createPipeline(query, demand, operators);
  }

  @Override
  public double estimateRowCount(
      List<Parameter> columnSlots, List<Expression> filters, Operators operators) {
    PreparedQuery restricted = restrict(columnSlots, filters);
    SelectPlan plan = restricted.plan();
    Expression filter = plan.filter();
    double rowCount;
    if (plan.groupings().stream().anyMatch(grouping -> grouping.keys().isEmpty())) {
      rowCount = 1;
    } else if (filter == null) {
      rowCount = operators.estimateRowCount(createInput(restricted), List.of());
    } else {
      // The statistics cover documents that a row filter hides, and the row filter is in every
      // scan.
      List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(filter));
      conjuncts.removeAll(Expressions.getConjuncts(query.getAccess().getRowFilter()));
      rowCount =
          (query.getAccess().restrictsRows()
                  ? guessDocumentCount(Expressions.and(conjuncts))
                  : enclosing.readers().estimateDocumentCount(filter, operators.slots()))
              * (plan.joins().isEmpty() ? 1 : ITEMS_PER_DOCUMENT);
    }
    return plan.limit() instanceof Literal(Long limit, DataType _)
        ? Math.min(rowCount, (double) limit)
        : rowCount;
  }

  @Override
  public boolean acceptsFilter(List<Parameter> columnSlots, Expression filter) {
    SelectPlan plan = FilterPushdown.restrict(query.plan(), columnSlots, List.of(filter));
    if (plan.equals(query.plan())) {
      return false;
    }
    DerivedInput input = plan.input();
    return input == null
        || (input.root() instanceof PlanNode.Filter<SelectPlan> added
            && Operators.acceptsFilter(createInput(query), added.condition()));
  }

  /** Returns the operators below a query, with leaves like this one. */
  PlanNode<LeafQuery> createInput(PreparedQuery parent) {
    Expression documentId = parent.plan().documentId();
    return createLeaves(
        parent.getInput(),
        documentId == null
            ? null
            : PlanOptimizer.resolveSlot(documentId, parent.plan().groupings()),
        retainedDocuments);
  }

  /** Of the inputs of a join, only the one with the shown identity, if that is known, retains. */
  private PlanNode<LeafQuery> createLeaves(
      PlanNode<PreparedQuery> node,
      @Nullable Expression shownId,
      @Nullable RetainedDocuments retained) {
    Function<PlanNode<PreparedQuery>, PlanNode<LeafQuery>> inputs =
        input -> {
          if (retained == null || shownId == null || FilterPushdown.isPositional(node)) {
            return createLeaves(input, null, retained);
          }
          if (node instanceof PlanNode.Apply<PreparedQuery> apply && !input.equals(apply.input())) {
            return createLeaves(
                input, null, apply.subplan().slots().contains(shownId) ? retained : null);
          }
          return createLeaves(input, shownId, input.slots().contains(shownId) ? retained : null);
        };
    return node.map(
        new PlanNode.Mapper<>(
            inputs,
            leaf -> new PipelineLeaf(leaf, request, enclosing, retained),
            UnaryOperator.identity()));
  }

  private PreparedQuery restrict(List<Parameter> columnSlots, List<Expression> filters) {
    return filters.isEmpty()
        ? query
        : query.withPlan(
            FilterPushdown.restrict(query.plan(), columnSlots, filters), Integer.MAX_VALUE);
  }

  /** A reader keeps the values that the slots have when it is opened. */
  private Pipeline createPipeline(PreparedQuery restricted, Demand demand, Operators operators) {
    QueryReaders readers = enclosing.readers();
    DocumentReader reader =
        restricted.plan().filter() == null
            ? enclosing.reader()
            : readers.open(
                restricted, operators.slots(), request.allowPartial(), operators.context());
    return new Pipeline(
        restricted,
        request.withPageSize(demand.isLimit() ? demand.expectedCount() : QueryRequest.UNPAGED),
        null,
        new Pipeline.Environment(reader, readers, operators.context(), operators.slots()),
        retainedDocuments,
        demand.expectedCount());
  }

  /** Estimates from the filter's form alone. */
  private static double guessDocumentCount(Expression filter) {
    return switch (filter) {
      case And _, Exists _ ->
          filter.children().stream()
              .mapToDouble(PipelineLeaf::guessDocumentCount)
              .min()
              .orElse(UNFILTERED_COUNT);
      case Or _ -> filter.children().stream().mapToDouble(PipelineLeaf::guessDocumentCount).sum();
      case InList list ->
          list.values().size() * (list.operand() instanceof Identity ? 1 : DOCUMENTS_PER_VALUE);
      case Comparison comparison when comparison.operator() == ComparisonOperator.EQUAL ->
          comparison.children().stream().anyMatch(Identity.class::isInstance)
              ? 1
              : DOCUMENTS_PER_VALUE;
      default -> UNFILTERED_COUNT;
    };
  }
}
