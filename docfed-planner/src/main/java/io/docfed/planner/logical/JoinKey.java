package io.docfed.planner.logical;

import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.schema.DataType;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An equality between a value of a join's left input and one of its right input. */
public record JoinKey(Expression left, Expression right) {
  /** Returns the conjunct as a key, or null unless its sides pass the two tests in either order. */
  public static @Nullable JoinKey tryCreate(
      Expression conjunct, Predicate<Expression> isLeft, Predicate<Expression> isRight) {
    if (!(conjunct
            instanceof Comparison(ComparisonOperator operator, Expression first, Expression second))
        || operator != ComparisonOperator.EQUAL) {
      return null;
    }
    if (isLeft.test(first) && isRight.test(second)) {
      return new JoinKey(first, second);
    }
    return isLeft.test(second) && isRight.test(first) ? new JoinKey(second, first) : null;
  }

  /**
   * Returns the type to which both sides must be cast to hash alike, or null if they already do.
   */
  public @Nullable DataType findConversion() {
    DataType first = getRepresentation(left.type());
    DataType second = getRepresentation(right.type());
    if (first.equals(second)) {
      return null;
    }
    return first.isFloatingPoint() || second.isFloatingPoint()
        ? DataType.DOUBLE
        : first.isNumeric() ? DataType.NUMERIC : DataType.TIMESTAMP;
  }

  public Expression toCondition() {
    return new Comparison(ComparisonOperator.EQUAL, left, right);
  }

  static List<JoinKey> mapAll(List<JoinKey> keys, UnaryOperator<Expression> mapper) {
    return keys.stream()
        .map(key -> new JoinKey(mapper.apply(key.left()), mapper.apply(key.right())))
        .toList();
  }

  private static DataType getRepresentation(DataType type) {
    return switch (type.kind()) {
      case INTEGER -> DataType.BIGINT;
      case DECIMAL -> DataType.NUMERIC;
      case TIMESTAMPTZ -> DataType.TIMESTAMP;
      case ARRAY -> DataType.arrayOf(type.elementType());
      default -> type;
    };
  }
}
