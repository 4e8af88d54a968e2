package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.JoinKey;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.Simplifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Builds the operator that runs a correlated block for each row.
 *
 * @param block has only scalar columns
 */
record SubplanBuilder(
    AnalysisContext context, QueryBlock block, Correlation correlation, ParserRuleContext node) {
  /**
   * Returns whether a per-document block has a row, as a condition on the outer row's document.
   * Returns null unless the block is restricted to that document.
   *
   * @param values of the outer slots, over that document
   */
  static @Nullable Expression tryTestSameDocument(
      QueryBlock block, List<Parameter> outerSlots, List<Expression> values) {
    boolean isLinked =
        Expressions.getConjuncts(block.source().condition()).stream()
            .map(
                conjunct ->
                    JoinKey.tryCreate(conjunct, outerSlots::contains, Identity.class::isInstance))
            .anyMatch(
                key ->
                    key != null && values.get(outerSlots.indexOf(key.left())) instanceof Identity);
    if (!isLinked || !values.stream().allMatch(Expression.Leaf.class::isInstance)) {
      return null;
    }
    Expression filter =
        Simplifier.simplifyFilter(Expressions.replace(block.buildFilter(), outerSlots, values));
    return Expressions.hasUndefinedInputs(filter) ? null : Expressions.isTrue(filter);
  }

  /**
   * Returns the operator.
   *
   * @param arguments the correlation's arguments, over the input
   * @param slots receive the block's columns
   * @param condition filters the block's rows, and reads the slots and those of the correlation
   */
  PlanNode<QueryBlock> createApply(
      PlanNode.Apply.Kind kind,
      PlanNode<QueryBlock> input,
      List<Expression> arguments,
      List<Parameter> slots,
      Expression condition) {
    List<Parameter> outerSlots = correlation.listArgumentSlots().subList(0, arguments.size());
    PlanNode<QueryBlock> subplan =
        new OperatorPlacer(context).filter(new PlanNode.Query<>(block, slots), condition);
    PlanNode.Apply.Lookup<QueryBlock> lookup =
        Expressions.hasOperatorResult(condition)
            ? null
            : tryCreateLookup(
                value -> Expressions.replace(value, outerSlots, arguments), slots, condition);
    return new PlanNode.Apply<>(
        kind, input, arguments, outerSlots, subplan, lookup, correlation.findRunSlot());
  }

  /** Returns null unless only WHERE correlates the block's rows, with at least one equality. */
  private PlanNode.Apply.@Nullable Lookup<QueryBlock> tryCreateLookup(
      UnaryOperator<Expression> toInput, List<Parameter> slots, Expression condition) {
    BlockStage stage = new BlockStage(context, block, 0);
    List<JoinKey> keys = new ArrayList<>();
    List<Expression> independent = new ArrayList<>();
    List<Expression> correlated = new ArrayList<>();
    for (Expression conjunct :
        Expressions.getConjuncts(Simplifier.simplifyFilter(stage.getCondition()))) {
      boolean canFail = Expressions.hasUndefinedInputs(conjunct);
      JoinKey key =
          canFail
              ? null
              : JoinKey.tryCreate(
                  conjunct,
                  value -> isCorrelated(value) && stage.listRowValues(List.of(value)).isEmpty(),
                  value -> !isCorrelated(value) && !stage.listRowValues(List.of(value)).isEmpty());
      if (key != null) {
        keys.add(key);
      } else {
        (canFail || isCorrelated(conjunct) ? correlated : independent).add(conjunct);
      }
    }
    if (keys.isEmpty()) {
      return null;
    }
    List<Expression> reads = new ArrayList<>(correlated);
    keys.forEach(key -> reads.add(key.right()));
    BlockStage.Rows rows =
        stage.createRows(
            Expressions.and(independent), reads, QueryBlock.Output.of(List.of(), false));
    List<Expression> rowExpressions = QueryBlock.listExpressions(rows.root());
    if (rowExpressions.stream().anyMatch(this::isCorrelated)) {
      return null;
    }
    // The plan holds the block twice, which is exponential if such subqueries nest.
    context.countCopiedNodes(
        block.listExpressions().stream().mapToLong(Expressions::countNodes).sum(), node);
    List<Expression> remainderReads =
        Stream.concat(stage.listReads().stream(), correlated.stream()).map(rows::rewrite).toList();
    List<Parameter> matchSlots =
        rows.root().slots().stream()
            .filter(Set.copyOf(stage.listRowValues(remainderReads))::contains)
            .toList();
    Parameter matches = context.allocateOperatorSlot(DataType.BIGINT);
    QueryBlock remainder =
        stage.continueFrom(
            new BlockStage.Rows(new PlanNode.BoundRows<>(matches, matchSlots), rows.replacements()),
            Expressions.and(correlated),
            block.output());
    return new PlanNode.Apply.Lookup<>(
        rows.root(),
        keys.stream()
            .map(key -> new JoinKey(toInput.apply(key.left()), rows.rewrite(key.right())))
            .toList(),
        matches,
        matchSlots,
        new PlanNode.Query<>(remainder, slots).filter(condition),
        block.groupings().stream().noneMatch(grouping -> grouping.keys().isEmpty()));
  }

  private boolean isCorrelated(Expression expression) {
    return Expressions.readsSlot(expression, correlation.listAllSlots());
  }
}
