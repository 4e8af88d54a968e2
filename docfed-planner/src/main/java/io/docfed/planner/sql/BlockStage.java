package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.QueryBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A point of a block at which it can be cut in two: its rows after the given number of groupings.
 */
record BlockStage(AnalysisContext context, QueryBlock block, int groupingCount) {
  /**
   * The rows of the stage, as the input of its later part.
   *
   * @param replacements the slot for each value that read a document
   */
  record Rows(PlanNode<QueryBlock> root, Map<Expression, Expression> replacements) {
    Expression rewrite(Expression expression) {
      return Expressions.replace(expression, replacements);
    }
  }

  boolean isLast() {
    return groupingCount == block.groupings().size();
  }

  /** Returns whether the stage's rows are already those of operators. */
  boolean hasOperatorInput() {
    return groupingCount == 0 && block.source().input() != null;
  }

  /** Returns the stage's WHERE or HAVING. */
  Expression getCondition() {
    return groupingCount == 0
        ? block.source().condition()
        : block.groupings().get(groupingCount - 1).having();
  }

  /** Returns what the next grouping, or else the output, reads of a row. */
  List<Expression> listReads() {
    if (!isLast()) {
      return block.groupings().get(groupingCount).getInputs();
    }
    List<Expression> reads = new ArrayList<>(block.listValues());
    block.output().sortKeys().forEach(key -> reads.add(key.expression()));
    reads.add(Objects.requireNonNullElse(block.identity(), Expression.TRUE));
    return reads;
  }

  /** Returns the outermost subexpressions that are values of the stage's row. */
  List<Expression> listRowValues(List<Expression> expressions) {
    Set<Expression> values = new LinkedHashSet<>();
    expressions.forEach(expression -> collectRowValues(expression, values));
    return List.copyOf(values);
  }

  private void collectRowValues(Expression node, Set<Expression> values) {
    if (Expressions.readsDocument(node) || context.isRowSlot(node)) {
      values.add(node);
    } else {
      node.children().forEach(child -> collectRowValues(child, values));
    }
  }

  /**
   * Returns the earlier part of the block.
   *
   * @param condition replaces that of the stage
   * @param laterReads what the later part reads besides {@link #listReads}
   * @param order gives the order and limit of the rows, unless they are those of operators
   */
  Rows createRows(Expression condition, List<Expression> laterReads, QueryBlock.Output order) {
    QueryBlock.Source source = block.source();
    if (groupingCount == 0 && source.input() != null) {
      return new Rows(source.input().root().filter(condition), Map.of());
    }
    List<Grouping> groupings = new ArrayList<>(block.groupings().subList(0, groupingCount));
    if (groupings.isEmpty()) {
      source = new QueryBlock.Source(null, source.joins(), condition);
    } else {
      Grouping last = groupings.removeLast();
      groupings.add(new Grouping(last.keys(), last.aggregates(), condition));
    }
    List<Expression> values =
        listRowValues(Stream.concat(listReads().stream(), laterReads.stream()).toList());
    List<Parameter> slots = context.allocateSlots(values);
    Map<Expression, Expression> replacements = new HashMap<>();
    List<OutputColumn> columns = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      replacements.put(values.get(i), slots.get(i));
      columns.add(new OutputColumn.Scalar("", values.get(i)));
    }
    QueryBlock rows =
        new QueryBlock(source, List.copyOf(groupings), isLast() ? block.identity() : null, order)
            .withColumns(List.copyOf(columns), false);
    return new Rows(new PlanNode.Query<>(rows, slots), replacements);
  }

  /**
   * Returns the later part of the block over another input, with the given condition and output.
   */
  QueryBlock continueFrom(Rows rows, Expression condition, QueryBlock.Output output) {
    QueryBlock.Input earlier = block.source().input();
    Parameter ordinal =
        groupingCount == 0 && earlier != null
            ? earlier.ordinal()
            : context.allocateSlot(DataType.BIGINT);
    return new QueryBlock(
        new QueryBlock.Source(
            new QueryBlock.Input(rows.root(), ordinal), List.of(), rows.rewrite(condition)),
        block.groupings().stream()
            .skip(groupingCount)
            .map(grouping -> grouping.mapExpressions(rows::rewrite))
            .toList(),
        block.identity() == null ? null : rows.rewrite(block.identity()),
        new QueryBlock.Output(
            OutputColumn.mapValues(output.columns(), rows::rewrite),
            output.isDocument(),
            output.sortKeys().stream().map(key -> key.mapExpression(rows::rewrite)).toList(),
            output.limit(),
            output.offset()));
  }
}
