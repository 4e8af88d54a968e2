package io.docfed.server.postgres.catalog;

import com.google.common.primitives.Ints;
import io.docfed.model.expression.SqlValues;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ColumnContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ExpressionContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.LiteralContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.OrderByContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SortKeyContext;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The order of catalog values and rows. */
final class Ordering {
  private Ordering() {}

  /** Compares two values of one type. Null is the largest. */
  static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (!(left instanceof List<?> leftList && right instanceof List<?> rightList)) {
      return SqlValues.compare(left, right);
    }
    for (int i = 0; i < Math.min(leftList.size(), rightList.size()); i++) {
      int order = SqlValues.compare(leftList.get(i), rightList.get(i));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(leftList.size(), rightList.size());
  }

  /**
   * {@code columnResolver} is called once for each key, in order, and returns its index in a row.
   */
  static Comparator<List<@Nullable Object>> createComparator(
      @Nullable OrderByContext orderBy, ToIntFunction<ExpressionContext> columnResolver) {
    Comparator<List<@Nullable Object>> comparator = (_, _) -> 0;
    for (SortKeyContext key : orderBy == null ? List.<SortKeyContext>of() : orderBy.sortKey()) {
      int index = columnResolver.applyAsInt(key.expression());
      int direction = key.DESC() == null ? 1 : -1;
      int nullDirection = key.NULLS() == null ? direction : key.FIRST() == null ? 1 : -1;
      comparator =
          comparator.thenComparing(
              (left, right) ->
                  compareValues(left.get(index), right.get(index))
                      * (left.get(index) == null || right.get(index) == null
                          ? nullDirection
                          : direction));
    }
    return comparator;
  }

  /** Compiles the keys, and appends them to the operands whose values form a row. */
  static Comparator<List<@Nullable Object>> appendKeys(
      @Nullable OrderByContext orderBy, ExpressionCompiler compiler, List<Operand> operands) {
    return createComparator(
        orderBy,
        key -> {
          operands.add(compiler.compile(key));
          return operands.size() - 1;
        });
  }

  /** Returns the index of the output column that a key denotes by position or name, or -1. */
  static int findOutputColumn(ExpressionContext key, List<String> columnNames) {
    ParserRuleContext node = Identifiers.unwrap(key);
    if (node instanceof LiteralContext literal && literal.NUMBER() != null) {
      Integer position = Ints.tryParse(literal.getText());
      if (position == null || position < 1 || position > columnNames.size()) {
        throw Compilation.createInvalid(
            "the position " + SqlValues.quote(literal.getText()) + " is not in the select list");
      }
      return position - 1;
    }
    return node instanceof ColumnContext column && column.path().label().isEmpty()
        ? columnNames.indexOf(Identifiers.parseName(column.path()))
        : -1;
  }
}
