package io.docfed.planner.logical;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One call of a window function. Rows that tie in its order keep the order of its input.
 *
 * @param aggregate null unless the kind is AGGREGATE
 */
public record WindowCall(
    Kind kind,
    @Nullable AggregateFunction aggregate,
    List<Expression> arguments,
    List<Expression> partitionKeys,
    List<SortKey> order,
    Frame frame) {
  /** The function. */
  public enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    /** Arguments are a value, an offset and a default. Likewise LEAD. */
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    AGGREGATE
  }

  /** What the offsets of a frame count. */
  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  /** The direction of a frame's bound, in the order of the rows. */
  public enum Direction {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /**
   * The first or last row of a frame.
   *
   * @param operands none without an offset. Otherwise the offset and, in a RANGE, the sort key
   *     moved by it
   */
  public record Bound(Direction direction, List<Expression> operands) {
    Bound mapExpressions(UnaryOperator<Expression> mapper) {
      return new Bound(direction, operands.stream().map(mapper).toList());
    }
  }

  /** The rows of the partition that a function reads for the current row. */
  public record Frame(Unit unit, Bound start, Bound end) {
    public static final Frame DEFAULT =
        new Frame(
            Unit.RANGE,
            new Bound(Direction.UNBOUNDED_PRECEDING, List.of()),
            new Bound(Direction.CURRENT_ROW, List.of()));
  }

  public WindowCall mapExpressions(UnaryOperator<Expression> mapper) {
    return new WindowCall(
        kind,
        aggregate,
        arguments.stream().map(mapper).toList(),
        partitionKeys.stream().map(mapper).toList(),
        order.stream().map(key -> key.mapExpression(mapper)).toList(),
        new Frame(
            frame.unit(),
            frame.start().mapExpressions(mapper),
            frame.end().mapExpressions(mapper)));
  }
}
