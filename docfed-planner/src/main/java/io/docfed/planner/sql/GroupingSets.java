package io.docfed.planner.sql;

import com.google.common.collect.Sets;
import io.docfed.model.SqlState;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.Simplifier;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.ExpressionContext;
import io.docfed.planner.sql.grammar.SqlParser.GroupItemContext;
import io.docfed.planner.sql.grammar.SqlParser.ParenthesizedContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * The sets of keys of one GROUP BY. Several sets become the UNION ALL of one grouping each, so that
 * the sources can compute every one.
 */
final class GroupingSets {
  private static final int MAX_SET_COUNT = 64;
  private static final int MAX_TESTED_KEY_COUNT = 31;

  private final AnalysisContext context;
  private final Function<ExpressionContext, Parameter> keyAnalyzer;
  private final List<Set<Parameter>> sets;

  /** Holds the index of the current row's set, if there are several. */
  private final @Nullable Parameter setIndex;

  /** The function adds a key to the grouping, and returns its slot. */
  GroupingSets(
      AnalysisContext context,
      List<GroupItemContext> items,
      Function<ExpressionContext, Parameter> keyAnalyzer) {
    this.context = context;
    this.keyAnalyzer = keyAnalyzer;
    List<Set<Parameter>> product = List.of(Set.of());
    for (GroupItemContext item : items) {
      product = multiply(product, analyzeItem(item), item);
    }
    sets = product;
    setIndex = sets.size() > 1 ? context.allocateSlot(DataType.INTEGER) : null;
  }

  /** Returns whether the item is ROLLUP, CUBE or GROUPING SETS. */
  static boolean isSetList(GroupItemContext item) {
    return item.SETS() != null || findShorthand(item) != null;
  }

  /**
   * Hides a column's definition from the analysis, because a set may omit the column. It may then
   * be NULL, and differ from a column with the same definition. Constant folding restores the
   * value.
   *
   * @param columnNumber distinguishes the columns of one SELECT
   */
  static Expression hideDefinition(Expression value, int columnNumber) {
    Expression number = createInteger(columnNumber);
    return new Call(
        ScalarFunction.CASE,
        List.of(
            new Comparison(ComparisonOperator.EQUAL, number, number),
            value,
            Expressions.createNull(value.type())),
        value.type());
  }

  static Expression analyzeTest(CallArguments arguments) {
    arguments.checkCount(1, MAX_TESTED_KEY_COUNT);
    if (arguments.analyzer().getAggregates() == null) {
      throw createArgumentError(arguments.call());
    }
    return arguments
        .analyzer()
        .getScope()
        .getContext()
        .getOperatorCalls()
        .createCall(
            new OperatorCalls.GroupingTest(),
            arguments.getNodes().stream().map(arguments.analyzer()::analyzeTyped).toList(),
            DataType.INTEGER,
            arguments.call());
  }

  static SqlException createArgumentError(ParserRuleContext node) {
    return SqlException.createInvalid(
        SqlState.GROUPING_ERROR,
        node,
        "GROUPING takes keys of GROUP BY, and is allowed only in the select list, HAVING and ORDER BY");
  }

  boolean hasSeveralSets() {
    return setIndex != null;
  }

  /** Replaces the calls of GROUPING in an expression over the grouping's slots. */
  Expression resolveTests(Expression expression) {
    OperatorCalls calls = context.getOperatorCalls();
    return calls.contains(expression, OperatorCalls.GroupingTest.class)
        ? Expressions.transform(
            expression,
            node ->
                calls.findOperation(node) instanceof OperatorCalls.GroupingTest
                    ? resolveTest(node)
                    : node)
        : expression;
  }

  /**
   * Returns the groups of several sets, in the slots of the grouping.
   *
   * @param rows the input of the grouping
   * @param grouping has the keys of all sets
   */
  QueryBlock.Source createSource(QueryBlock rows, Grouping grouping, ParserRuleContext node) {
    Grouping folded = grouping.mapExpressions(Simplifier::foldConstants);
    long nodeCount =
        Stream.concat(rows.listExpressions().stream(), folded.getInputs().stream())
            .mapToLong(Expressions::countNodes)
            .sum();
    context.countCopiedNodes(nodeCount * sets.size(), node);
    List<PlanNode<QueryBlock>> branches = new ArrayList<>();
    for (Set<Parameter> set : sets) {
      List<Grouping> groupings = new ArrayList<>(rows.groupings());
      groupings.add(
          new Grouping(
              folded.keys().stream().filter(key -> set.contains(key.slot())).toList(),
              listAggregates(folded, set),
              Expression.TRUE));
      List<Expression> values = new ArrayList<>();
      folded
          .keys()
          .forEach(
              key ->
                  values.add(
                      set.contains(key.slot())
                          ? key.slot()
                          : Expressions.createNull(key.slot().type())));
      folded.aggregates().forEach(aggregate -> values.add(aggregate.slot()));
      values.add(createInteger(branches.size()));
      QueryBlock branch =
          new QueryBlock(
                  rows.source(),
                  List.copyOf(groupings),
                  null,
                  QueryBlock.Output.of(List.of(), false))
              .withValues(values);
      branches.add(
          new DerivedTables(context, node)
              .createLeaf(new OperatorPlacer(context).placeAll(branch)));
    }
    List<Parameter> slots =
        Stream.concat(grouping.getSlots().stream(), Stream.ofNullable(setIndex)).toList();
    return new QueryBlock.Source(
        new QueryBlock.Input(
            new PlanNode.Append<>(branches, slots), context.allocateSlot(DataType.BIGINT)),
        List.of(),
        grouping.having());
  }

  /** A set-returning key multiplies the rows of every set, so one that omits it still reads it. */
  private List<Grouping.Aggregate> listAggregates(Grouping grouping, Set<Parameter> set) {
    List<Grouping.Aggregate> aggregates = new ArrayList<>(grouping.aggregates());
    for (Grouping.Key key : grouping.keys()) {
      if (!set.contains(key.slot())
          && context
              .getOperatorCalls()
              .contains(key.expression(), OperatorCalls.RowExpansion.class)) {
        aggregates.add(
            new Grouping.Aggregate(
                AggregateFunction.COUNT,
                false,
                key.expression(),
                context.allocateSlot(DataType.BIGINT)));
      }
    }
    return aggregates;
  }

  /** The result has one bit for each argument, which is set if the row's set omits that key. */
  private Expression resolveTest(Expression call) {
    List<Expression> keys = OperatorCalls.getArguments(call);
    if (!keys.stream().allMatch(key -> sets.stream().anyMatch(set -> set.contains(key)))) {
      throw createArgumentError(context.getOperatorCalls().getNode(call));
    }
    if (setIndex == null) {
      return createInteger(0);
    }
    List<Expression> branches = new ArrayList<>();
    for (int i = 0; i < sets.size(); i++) {
      int bits = 0;
      for (Expression key : keys) {
        bits = 2 * bits + (sets.get(i).contains(key) ? 0 : 1);
      }
      branches.addAll(
          List.of(Predicates.create("=", setIndex, createInteger(i)), createInteger(bits)));
    }
    branches.add(Expressions.createNull(DataType.INTEGER));
    return new Call(ScalarFunction.CASE, List.copyOf(branches), DataType.INTEGER);
  }

  private static Expression createInteger(long value) {
    return new Literal(value, DataType.INTEGER);
  }

  private static @Nullable CallContext findShorthand(GroupItemContext item) {
    return item.expression() != null
            && Syntax.unwrap(item.expression()) instanceof CallContext call
            && call.arguments() != null
            && Set.of("rollup", "cube").contains(Syntax.getName(call.functionName()))
        ? call
        : null;
  }

  private List<Set<Parameter>> analyzeItem(GroupItemContext item) {
    if (item.SETS() != null) {
      return item.groupItem().stream().flatMap(member -> analyzeItem(member).stream()).toList();
    }
    CallContext shorthand = findShorthand(item);
    if (shorthand == null) {
      return List.of(item.expression() == null ? Set.of() : analyzeKeys(item.expression()));
    }
    boolean isCube = Syntax.getName(shorthand.functionName()).equals("cube");
    List<Set<Parameter>> result = new ArrayList<>(List.of(Set.of()));
    for (ExpressionContext element : shorthand.arguments().expression()) {
      Set<Parameter> keys = analyzeKeys(element);
      if (isCube) {
        result = multiply(result, List.of(keys, Set.of()), item);
      } else {
        result.addFirst(Sets.union(result.getFirst(), keys).immutableCopy());
      }
    }
    return result;
  }

  /** A list in parentheses counts as one element. */
  private Set<Parameter> analyzeKeys(ExpressionContext element) {
    List<ExpressionContext> keys =
        Syntax.unwrap(element) instanceof ParenthesizedContext list
            ? list.expression()
            : List.of(element);
    AnalysisContext.checkKeyCount(keys.size(), element);
    return Set.copyOf(keys.stream().map(keyAnalyzer).toList());
  }

  private static List<Set<Parameter>> multiply(
      List<Set<Parameter>> first, List<Set<Parameter>> second, ParserRuleContext node) {
    AnalysisContext.checkLimit(
        (long) first.size() * second.size(), MAX_SET_COUNT, "grouping sets in a clause", node);
    List<Set<Parameter>> product = new ArrayList<>();
    first.forEach(
        left -> second.forEach(right -> product.add(Sets.union(left, right).immutableCopy())));
    return product;
  }
}
