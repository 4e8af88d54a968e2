package io.docfed.planner.logical;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.ItemField;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a grouping that has one group for each document by aggregates over that document's
 * items. The sources can then compute them, and HAVING becomes part of the document filter.
 */
public final class DocumentGrouping {
  private DocumentGrouping() {}

  /** Removes the leading groupings whose replacements cost no more. */
  public static QueryBlock inlineIfCheaper(QueryBlock block) {
    return inlineAll(block, true);
  }

  /** Removes all leading groupings that can be replaced. */
  public static QueryBlock inline(QueryBlock block) {
    return inlineAll(block, false);
  }

  private static QueryBlock inlineAll(QueryBlock block, boolean mustBeCheaper) {
    QueryBlock inlined = inlineFirst(block, mustBeCheaper);
    return inlined == null ? block : inlineAll(inlined, mustBeCheaper);
  }

  private static @Nullable QueryBlock inlineFirst(QueryBlock block, boolean mustBeCheaper) {
    if (block.source().input() != null || block.groupings().isEmpty()) {
      return null;
    }
    Grouping grouping = block.groupings().getFirst();
    if (grouping.keys().isEmpty()
        || !(grouping.keys().getFirst().expression() instanceof Identity)
        || (mustBeCheaper && !isCheaperInline(grouping))) {
      return null;
    }
    JoinNormalizer normalizer =
        new JoinNormalizer(block.source().joins(), block.source().condition());
    List<ItemJoin> joins = normalizer.getJoins();
    Map<Expression, Expression> definitions = new HashMap<>();
    for (Grouping.Key key : grouping.keys()) {
      if (joins.stream()
          .anyMatch(join -> Expressions.readsVariable(key.expression(), join.variable()))) {
        return null;
      }
    }
    for (Grouping.Aggregate aggregate : grouping.aggregates()) {
      // A padded row contributes nothing only if the argument is NULL in it.
      if (joins.size() != 1
          || (joins.getFirst().outer() && !(aggregate.argument() instanceof ItemField))) {
        return null;
      }
      ItemJoin join = joins.getFirst();
      definitions.put(
          aggregate.slot(),
          new ItemAggregate(
              aggregate.function(),
              aggregate.distinct(),
              join.variable(),
              aggregate.argument(),
              Expressions.and(join.condition(), join.postFilter()),
              aggregate.slot().type()));
    }
    // A key that follows from the identity may contain aggregates.
    for (Grouping.Key key : grouping.keys()) {
      definitions.put(key.slot(), Expressions.replace(key.expression(), definitions));
    }
    return replaceGrouping(block, normalizer.buildFilter(), definitions, !mustBeCheaper);
  }

  /** Each aggregate is a pass over the items, unless the sources compute it. */
  private static boolean isCheaperInline(Grouping grouping) {
    return !Expressions.hasUndefinedInputs(grouping.having())
        && grouping.aggregates().stream()
            .allMatch(
                aggregate ->
                    aggregate.isRowCount()
                        || (!aggregate.distinct()
                            && aggregate.argument() instanceof ItemField
                            && (aggregate.function() == AggregateFunction.COUNT
                                || aggregate.function() == AggregateFunction.SUM)));
  }

  /**
   * A filter's conjuncts may be evaluated on documents that have no group, where one such as {@code
   * 1 / count(*) > 0} must not fail. The same holds for columns that an enclosing query filters by.
   */
  private static QueryBlock replaceGrouping(
      QueryBlock block,
      Expression filter,
      Map<Expression, Expression> definitions,
      boolean guardsColumns) {
    UnaryOperator<Expression> inline = expression -> Expressions.replace(expression, definitions);
    UnaryOperator<Expression> guard =
        expression ->
            Expressions.hasUndefinedInputs(expression)
                ? Expressions.createConditional(filter, expression)
                : expression;
    List<Grouping> remaining = block.groupings().subList(1, block.groupings().size());
    Expression having = guard.apply(inline.apply(block.groupings().getFirst().having()));
    QueryBlock.Output output = block.output();
    return new QueryBlock(
        new QueryBlock.Source(null, List.of(), Expressions.and(filter, having)),
        remaining.stream().map(grouping -> grouping.mapExpressions(inline)).toList(),
        block.identity() == null ? null : inline.apply(block.identity()),
        new QueryBlock.Output(
            OutputColumn.mapValues(
                output.columns(),
                guardsColumns && remaining.isEmpty()
                    ? value -> guard.apply(inline.apply(value))
                    : inline),
            output.isDocument(),
            output.sortKeys().stream().map(key -> key.mapExpression(inline)).toList(),
            output.limit(),
            output.offset()));
  }
}
