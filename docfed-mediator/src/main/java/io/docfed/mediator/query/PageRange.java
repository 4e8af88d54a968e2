package io.docfed.mediator.query;

import com.google.common.math.LongMath;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.StatementException;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.planner.logical.SelectPlan;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query that one page covers.
 *
 * @param offset the rows to skip. It is 0 if the page resumes after a sort key
 * @param remainingCount the rows that the limit still allows
 */
record PageRange(long offset, long remainingCount, long pageSize) {
  /** The position is null for the first page. */
  static PageRange create(
      SelectPlan plan,
      Cursor.@Nullable Position position,
      long pageSize,
      EvaluationContext values) {
    long limit = evaluateRowCount("LIMIT", plan.limit(), Long.MAX_VALUE, values);
    long returnedCount = position == null ? 0 : position.rowCount();
    long offset =
        position != null && position.lastSortKey() != null
            ? 0
            : LongMath.saturatedAdd(
                evaluateRowCount("OFFSET", plan.offset(), 0, values), returnedCount);
    return new PageRange(offset, limit - returnedCount, pageSize);
  }

  /** Returns whether the limit allows rows beyond this page. */
  boolean isPaged() {
    return remainingCount > pageSize;
  }

  /** Returns the rows to compute: the offset, the page, and one more that proves another page. */
  long getNeededCount() {
    return LongMath.saturatedAdd(offset, isPaged() ? pageSize + 1 : remainingCount);
  }

  private static long evaluateRowCount(
      String clause, Expression expression, long defaultCount, EvaluationContext values) {
    long count =
        Interpreter.evaluate(expression, values) instanceof Long value ? value : defaultCount;
    if (count < 0) {
      throw new StatementException(
          ErrorCode.INVALID_QUERY,
          clause.equals("LIMIT") ? SqlState.INVALID_LIMIT : SqlState.INVALID_OFFSET,
          clause + " must not be negative, but is " + count);
    }
    return count;
  }
}
