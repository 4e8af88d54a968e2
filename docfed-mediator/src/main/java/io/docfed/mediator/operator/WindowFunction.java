package io.docfed.mediator.operator;

import com.google.common.base.Ascii;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.StatementException;
import io.docfed.model.expression.Accumulator;
import io.docfed.model.expression.Expression;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.WindowCall;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes one call for the rows of one partition, which must be visited in order. */
final class WindowFunction {
  private final WindowCall call;
  private final DataType type;
  private final List<@Nullable Object[]> entries;
  private final int operandIndex;
  private final OperatorContext context;
  private final FrameCursor frameStart;
  private final FrameCursor frameEnd;

  /** Holds the rows from aggregatedStart to before aggregatedEnd. */
  private @Nullable Accumulator accumulator;

  private int aggregatedStart;
  private int aggregatedEnd;
  private @Nullable Object aggregate;
  private long accumulatorBytes;

  /**
   * @param entries see {@link WindowOperator}
   * @param operandIndex of the first of {@link #listOperands} within an entry
   */
  WindowFunction(
      WindowCall call,
      DataType type,
      List<@Nullable Object[]> entries,
      int operandIndex,
      OperatorContext context) {
    this.call = call;
    this.type = type;
    this.entries = entries;
    this.operandIndex = operandIndex;
    this.context = context;
    // A ranking function ignores its frame, and reads the bounds of the row's peers.
    WindowCall.Bound currentRow = WindowCall.Frame.DEFAULT.end();
    WindowCall.Frame frame =
        switch (call.kind()) {
          case RANK, PERCENT_RANK, CUME_DIST ->
              new WindowCall.Frame(WindowCall.Unit.GROUPS, currentRow, currentRow);
          default -> call.frame();
        };
    int startIndex = operandIndex + call.arguments().size();
    frameStart = new FrameCursor(call, frame, false, entries, startIndex);
    frameEnd =
        new FrameCursor(call, frame, true, entries, startIndex + frame.start().operands().size());
  }

  static List<Expression> listOperands(WindowCall call) {
    return Stream.of(
            call.arguments(), call.frame().start().operands(), call.frame().end().operands())
        .flatMap(List::stream)
        .toList();
  }

  @Nullable Object compute(int index) {
    context.countRow();
    return switch (call.kind()) {
      case ROW_NUMBER -> index + 1L;
      case RANK -> frameStart.locate(index) + 1L;
      case DENSE_RANK -> FrameCursor.getGroupNumber(entries.get(index)) + 1;
      case PERCENT_RANK -> frameStart.locate(index) / (double) Math.max(1, entries.size() - 1);
      case CUME_DIST -> frameEnd.locate(index) / (double) entries.size();
      case NTILE ->
          getArgument(0, 0) instanceof Long bucketCount
              ? findBucket(index, checkPositive(bucketCount, SqlState.INVALID_ARGUMENT_FOR_NTILE))
              : null;
      case LAG, LEAD ->
          getArgument(index, 1) instanceof Long offset
              ? readNeighbor(
                  index, call.kind() == WindowCall.Kind.LAG ? index - offset : index + offset)
              : null;
      case FIRST_VALUE -> readFrameRow(index, frameStart.locate(index));
      case LAST_VALUE -> readFrameRow(index, frameEnd.locate(index) - 1L);
      case NTH_VALUE ->
          getArgument(index, 1) instanceof Long number
              ? readFrameRow(
                  index,
                  frameStart.locate(index)
                      + checkPositive(number, SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE)
                      - 1)
              : null;
      case AGGREGATE ->
          aggregate(
              frameStart.locate(index), Math.max(frameStart.locate(index), frameEnd.locate(index)));
    };
  }

  void releaseMemory() {
    context.changeMemory(-accumulatorBytes);
  }

  private @Nullable Object getArgument(int index, int argumentIndex) {
    return entries.get(index)[operandIndex + argumentIndex];
  }

  /** The first buckets have one row more than the others. */
  private Long findBucket(int index, long bucketCount) {
    long size = entries.size() / bucketCount;
    long largeRowCount = entries.size() % bucketCount * (size + 1);
    return 1
        + (index < largeRowCount
            ? index / (size + 1)
            : largeRowCount / (size + 1) + (index - largeRowCount) / size);
  }

  private @Nullable Object readNeighbor(int index, long neighborIndex) {
    return neighborIndex < 0 || neighborIndex >= entries.size()
        ? getArgument(index, 2)
        : getArgument((int) neighborIndex, 0);
  }

  private @Nullable Object readFrameRow(int index, long rowIndex) {
    return rowIndex < frameStart.locate(index) || rowIndex >= frameEnd.locate(index)
        ? null
        : getArgument((int) rowIndex, 0);
  }

  /** Moves the accumulator to the frame, and starts again if it cannot remove a row exactly. */
  private @Nullable Object aggregate(int start, int end) {
    if (accumulator != null && start == aggregatedStart && end == aggregatedEnd) {
      return aggregate;
    }
    while (accumulator != null
        && aggregatedStart < Math.min(start, aggregatedEnd)
        && accumulator.tryRemove(getArgument(aggregatedStart, 0))) {
      aggregatedStart++;
    }
    if (accumulator == null || aggregatedStart != start) {
      accumulator = new Accumulator(Objects.requireNonNull(call.aggregate()), type);
      aggregatedStart = start;
      aggregatedEnd = start;
    }
    while (aggregatedEnd < end) {
      context.countRow();
      accumulator.add(getArgument(aggregatedEnd++, 0));
      long byteCount = accumulator.estimateVariableBytes();
      context.changeMemory(byteCount - accumulatorBytes);
      accumulatorBytes = byteCount;
    }
    context.getMeter().addWork(accumulatorBytes);
    aggregate = accumulator.getResult();
    return aggregate;
  }

  private long checkPositive(long argument, SqlState state) {
    if (argument <= 0) {
      throw new StatementException(
          ErrorCode.INVALID_QUERY,
          state,
          "the argument of "
              + Ascii.toLowerCase(call.kind().name())
              + " must be positive, but is "
              + argument);
    }
    return argument;
  }
}
