package io.docfed.planner.rewrite;

import io.docfed.model.DocfedException;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.TextPattern;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.planner.logical.Expressions;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Translates LIKE, ILIKE, {@code @@} and a least similarity of one field into exact filters.
 *
 * @param fieldResolver gives the field that an operand is, or null
 */
record TextFilterExtractor(
    FilterExtractor constants, Function<Expression, @Nullable Field> fieldResolver) {

  /**
   * Returns filters whose conjunction is exactly where the predicate is true, or null if there are
   * none. A LIKE pattern's literal prefix is a filter of its own, which more sources accept.
   */
  @Nullable List<FieldFilter> extract(Expression predicate) {
    FieldFilter.Text filter = findFilter(predicate);
    if (filter == null || !constants.allowsTextFilter(predicate, filter.field())) {
      return null;
    }
    TextPattern pattern = filter.pattern();
    String prefix =
        pattern.getKind() == TextPattern.Kind.LIKE
            ? FilterExtractor.getLiteralPrefix(pattern.getSource())
            : "";
    return prefix.isEmpty()
        ? List.of(filter)
        : List.of(new FieldFilter.Prefix(filter.field(), prefix), filter);
  }

  private FieldFilter.@Nullable Text findFilter(Expression predicate) {
    return switch (predicate) {
      case Expression.Like like -> findLikeFilter(like);
      case Expression.Call(ScalarFunction function, List<Expression> arguments, _)
          when function == ScalarFunction.MATCH_WORDS ->
          createFilter(
              arguments.getFirst(),
              TextPattern.Kind.valueOf(
                  String.valueOf(constants.evaluate(arguments.getLast())).toUpperCase(Locale.ROOT)),
              arguments.get(1),
              0);
      case Expression.Comparison(var operator, Expression left, Expression right) ->
          findSimilarityFilter(
              Expressions.isConstant(left)
                  ? new Expression.Comparison(operator.commute(), right, left)
                  : new Expression.Comparison(operator, left, right));
      default -> null;
    };
  }

  private FieldFilter.@Nullable Text findLikeFilter(Expression.Like like) {
    if (like.operand() instanceof Expression.Call call
        && call.function() == ScalarFunction.LOWER
        && Expressions.isConstant(like.pattern())
        && (like.ignoreCase() || isLowerCase(like.pattern()))) {
      return createFilter(call.children().getFirst(), TextPattern.Kind.ILIKE, like.pattern(), 0);
    }
    return createFilter(
        like.operand(),
        like.ignoreCase() ? TextPattern.Kind.ILIKE : TextPattern.Kind.LIKE,
        like.pattern(),
        0);
  }

  private boolean isLowerCase(Expression constant) {
    return constants.evaluate(constant) instanceof String text
        && text.codePoints().allMatch(symbol -> Character.toLowerCase(symbol) == symbol);
  }

  /** Finds the least REAL that passes, so that the comparison keeps the rules of its types. */
  private FieldFilter.@Nullable Text findSimilarityFilter(Expression.Comparison comparison) {
    if (!(comparison.left() instanceof Expression.Call call)
        || call.function() != ScalarFunction.SIMILARITY
        || !Expressions.isConstant(comparison.right())
        || comparison.operator().test(-1)
        || !comparison.operator().test(1)
        || holdsFor(comparison, 0)
        || !holdsFor(comparison, 1)) {
      return null;
    }
    int failingBits = 0;
    int passingBits = Float.floatToIntBits(1);
    while (passingBits - failingBits > 1) {
      int middle = (failingBits + passingBits) >>> 1;
      if (holdsFor(comparison, Float.intBitsToFloat(middle))) {
        passingBits = middle;
      } else {
        failingBits = middle;
      }
    }
    List<Expression> texts =
        Expressions.isConstant(call.children().getFirst())
            ? call.children().reversed()
            : call.children();
    return createFilter(
        texts.getFirst(),
        TextPattern.Kind.SIMILARITY,
        texts.getLast(),
        Float.intBitsToFloat(passingBits));
  }

  private boolean holdsFor(Expression.Comparison comparison, float similarity) {
    return Objects.equals(
        true,
        constants.evaluate(
            new Expression.Comparison(
                comparison.operator(),
                new Expression.Literal(similarity, DataType.REAL),
                comparison.right())));
  }

  private FieldFilter.@Nullable Text createFilter(
      Expression operand, TextPattern.Kind kind, Expression pattern, float minSimilarity) {
    Field field = fieldResolver.apply(operand);
    if (field == null
        || !Expressions.isConstant(pattern)
        || !(constants.evaluate(pattern) instanceof String source)
        || source.length() > TextPattern.MAX_SOURCE_LENGTH
        || source.equals("%")) {
      return null;
    }
    try {
      return new FieldFilter.Text(field, new TextPattern(kind, source, minSimilarity));
    } catch (DocfedException _) {
      // An invalid pattern is an error only once a row reaches it.
      return null;
    }
  }
}
