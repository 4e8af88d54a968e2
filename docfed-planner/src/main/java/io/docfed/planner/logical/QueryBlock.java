package io.docfed.planner.logical;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An analyzed query, in a form on which an enclosing query can still build. {@link PlanOptimizer}
 * turns it into a {@link SelectPlan}.
 *
 * @param identity how the last stage provides the identity of a row's document, if it does
 */
public record QueryBlock(
    Source source, List<Grouping> groupings, @Nullable Expression identity, Output output) {
  public static final Expression NO_ROW_COUNT = Expressions.createNull(DataType.BIGINT);

  /** A larger expression is not copied to move a condition. */
  private static final int MAX_SUBSTITUTED_NODE_COUNT = 20;

  /** Without this bound, a condition could double at each nested table that it moves into. */
  private static final int MAX_ADDED_NODE_COUNT = 200;

  /**
   * The rows before any grouping that satisfy condition.
   *
   * @param input null for documents, joined with their items
   */
  public record Source(@Nullable Input input, List<ItemJoin> joins, Expression condition) {}

  /**
   * The rows of a tree of operators.
   *
   * @param ordinal holds the number of the current row
   */
  public record Input(PlanNode<QueryBlock> root, Parameter ordinal) {}

  /**
   * The select list, ORDER BY, LIMIT and OFFSET.
   *
   * @param isDocument whether the columns are those of {@code *} over the document type
   */
  public record Output(
      List<OutputColumn> columns,
      boolean isDocument,
      List<SortKey> sortKeys,
      Expression limit,
      Expression offset) {
    public static Output of(List<OutputColumn> columns, boolean isDocument) {
      return new Output(columns, isDocument, List.of(), NO_ROW_COUNT, NO_ROW_COUNT);
    }
  }

  public List<OutputColumn> getColumns() {
    return output.columns();
  }

  /** Returns the values of the columns that are not collections. */
  public List<Expression> listValues() {
    return OutputColumn.listValues(getColumns());
  }

  /** Returns the expressions of the block and of all operators and blocks below it. */
  public List<Expression> listExpressions() {
    List<Expression> expressions = new ArrayList<>(listValues());
    expressions.addAll(List.of(source.condition(), output.limit(), output.offset()));
    output.sortKeys().forEach(key -> expressions.add(key.expression()));
    source
        .joins()
        .forEach(join -> expressions.addAll(List.of(join.condition(), join.postFilter())));
    for (Grouping grouping : groupings) {
      expressions.addAll(grouping.getInputs());
      expressions.add(grouping.having());
    }
    if (source.input() != null) {
      expressions.addAll(listExpressions(source.input().root()));
    }
    return expressions;
  }

  /** Returns the expressions of all operators and blocks of a tree. */
  public static List<Expression> listExpressions(PlanNode<QueryBlock> root) {
    List<Expression> expressions = new ArrayList<>();
    root.flatten().forEach(node -> expressions.addAll(node.listExpressions()));
    root.listQueries().forEach(block -> expressions.addAll(block.listExpressions()));
    return expressions;
  }

  /** Returns the block with the values as its columns. */
  public QueryBlock withValues(List<? extends Expression> values) {
    return withColumns(
        values.stream().<OutputColumn>map(value -> new OutputColumn.Scalar("", value)).toList(),
        false);
  }

  public QueryBlock withOutput(Output replacement) {
    return new QueryBlock(source, groupings, identity, replacement);
  }

  public boolean hasLimit() {
    return !output.limit().equals(NO_ROW_COUNT) || !output.offset().equals(NO_ROW_COUNT);
  }

  /**
   * Returns whether each row is a document or a row of its items, and none is removed by a limit.
   */
  public boolean isPerDocument() {
    return source.input() == null && groupings.isEmpty() && !hasLimit();
  }

  /** Returns whether the block is a plain aggregation, which yields one row from any input. */
  public boolean isOneAggregatedRow() {
    return !groupings.isEmpty()
        && groupings.getLast().keys().isEmpty()
        && groupings.getLast().having().equals(Expression.TRUE)
        && !hasLimit();
  }

  /** Returns a condition that is true for the documents that yield a row. Only if per document. */
  public Expression buildFilter() {
    return new JoinNormalizer(source.joins(), source.condition()).buildFilter();
  }

  public QueryBlock withColumns(List<OutputColumn> columns, boolean isDocument) {
    return new QueryBlock(
        source,
        groupings,
        identity,
        new Output(columns, isDocument, output.sortKeys(), output.limit(), output.offset()));
  }

  /**
   * Returns the block with only the rows that satisfy a condition over its last stage. A conjunct
   * that reads only keys of the groupings moves before them. The block must have no limit.
   */
  public QueryBlock filter(Expression condition) {
    List<Expression> beforeGrouping = new ArrayList<>(List.of(source.condition()));
    List<Expression> afterGrouping = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(condition)) {
      Expression moved = moveBeforeGroupings(conjunct);
      (moved == null ? afterGrouping : beforeGrouping).add(moved == null ? conjunct : moved);
    }
    List<Grouping> filtered = new ArrayList<>(groupings);
    if (!afterGrouping.isEmpty()) {
      Grouping last = filtered.removeLast();
      afterGrouping.addFirst(last.having());
      filtered.add(new Grouping(last.keys(), last.aggregates(), Expressions.and(afterGrouping)));
    }
    return new QueryBlock(
        new Source(source.input(), source.joins(), Expressions.and(beforeGrouping)),
        List.copyOf(filtered),
        identity,
        output);
  }

  /** Returns whether the column is the identity of each row's document. */
  public boolean isIdentity(OutputColumn column) {
    return column instanceof OutputColumn.Scalar scalar
        && (scalar.value() instanceof Identity || scalar.value().equals(identity));
  }

  /**
   * Returns a condition over an earlier stage, given the definitions of some slots of a later one.
   * Returns null if it reads another of the slots, or may fail on rows that would not reach it.
   */
  static @Nullable Expression substitute(
      Expression conjunct, List<Parameter> slots, List<Expression> definitions) {
    Map<Expression, Expression> replacements = new HashMap<>();
    for (int i = 0; i < definitions.size(); i++) {
      if (Expressions.countNodes(definitions.get(i)) <= MAX_SUBSTITUTED_NODE_COUNT) {
        replacements.put(slots.get(i), definitions.get(i));
      }
    }
    boolean isMovable =
        !Expressions.hasUndefinedInputs(conjunct)
            && !Expressions.hasOperatorResult(conjunct)
            && !Expressions.contains(
                conjunct,
                node ->
                    node instanceof Parameter
                        && !replacements.containsKey(node)
                        && slots.contains(node));
    Expression moved = isMovable ? Expressions.replace(conjunct, replacements) : null;
    return moved != null
            && Expressions.countNodes(moved)
                <= Expressions.countNodes(conjunct) + MAX_ADDED_NODE_COUNT
        ? moved
        : null;
  }

  private @Nullable Expression moveBeforeGroupings(Expression conjunct) {
    Expression moved = conjunct;
    for (Grouping grouping : groupings.reversed()) {
      List<Expression> keys = grouping.getInputs().subList(0, grouping.keys().size());
      moved = keys.isEmpty() ? null : substitute(moved, grouping.getSlots(), keys);
      if (moved == null) {
        return null;
      }
    }
    return moved;
  }
}
