package io.docfed.mediator.operator;

import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.StatementException;
import io.docfed.model.expression.Interval;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.logical.WindowCall;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Finds one bound of the frame of each row of a partition. The rows must be visited in order. */
final class FrameCursor {
  private static final Interval EMPTY_INTERVAL = new Interval(0, 0, 0);

  private final WindowCall call;
  private final WindowCall.Unit unit;
  private final WindowCall.Direction direction;
  private final boolean isEnd;
  private final List<@Nullable Object[]> entries;
  private final int operandIndex;
  private int position;

  /**
   * @param entries see {@link WindowOperator}
   * @param operandIndex of the bound's first operand within an entry
   */
  FrameCursor(
      WindowCall call,
      WindowCall.Frame frame,
      boolean isEnd,
      List<@Nullable Object[]> entries,
      int operandIndex) {
    this.call = call;
    this.unit = frame.unit();
    this.direction = (isEnd ? frame.end() : frame.start()).direction();
    this.isEnd = isEnd;
    this.entries = entries;
    this.operandIndex = operandIndex;
  }

  static long getGroupNumber(@Nullable Object[] entry) {
    return Tuples.getLong(entry, entry.length - 1);
  }

  /** Returns the index of the frame's first row or, for the end, of the row after its last. */
  int locate(int index) {
    if (direction == WindowCall.Direction.UNBOUNDED_PRECEDING) {
      return 0;
    }
    if (direction == WindowCall.Direction.UNBOUNDED_FOLLOWING) {
      return entries.size();
    }
    @Nullable Object[] current = entries.get(index);
    Object offset =
        direction == WindowCall.Direction.CURRENT_ROW
            ? (Object) 0L
            : checkOffset(current[operandIndex]);
    if (unit == WindowCall.Unit.RANGE && direction != WindowCall.Direction.CURRENT_ROW) {
      SortKey key = call.order().getFirst();
      return advance(
          entry -> key.compare(entry[call.partitionKeys().size()], current[operandIndex + 1]));
    }
    long distance =
        Math.min((Long) offset, entries.size())
            * (direction == WindowCall.Direction.PRECEDING ? -1 : 1);
    return unit == WindowCall.Unit.ROWS
        ? Math.clamp(index + distance + (isEnd ? 1 : 0), 0, entries.size())
        : advance(entry -> Long.compare(getGroupNumber(entry), getGroupNumber(current) + distance));
  }

  /** The function compares an entry with the bound. */
  private int advance(ToIntFunction<@Nullable Object[]> comparison) {
    while (position < entries.size()
        && comparison.applyAsInt(entries.get(position)) < (isEnd ? 1 : 0)) {
      position++;
    }
    return position;
  }

  private static Object checkOffset(@Nullable Object offset) {
    if (offset == null
        || SqlValues.compare(offset, offset instanceof Interval ? EMPTY_INTERVAL : (Object) 0L)
            < 0) {
      throw new StatementException(
          ErrorCode.INVALID_QUERY,
          offset == null ? SqlState.NULL_VALUE_NOT_ALLOWED : SqlState.INVALID_FRAME_OFFSET,
          "the offset of a frame must not be NULL or negative, but is "
              + SqlValues.formatLiteral(offset));
    }
    return offset;
  }
}
