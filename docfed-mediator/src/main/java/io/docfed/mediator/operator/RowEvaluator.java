package io.docfed.mediator.operator;

import com.google.common.collect.AbstractIterator;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.RowValue;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.UnknownValue;
import io.docfed.model.value.JsonbValue;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Converts between tuples and the rows that expressions read. A source of rows is a supplier that
 * binds the evaluation context or the slots to its next row, and returns false at its end.
 */
public record RowEvaluator(
    @Nullable Object[] slots, EvaluationContext values, OperatorContext context) {
  private static final int MAX_ROW_BYTES = 32 << 20;

  /** Returns an evaluator over its own copy of the slots. */
  static RowEvaluator create(@Nullable Object[] slots, OperatorContext context) {
    @Nullable Object[] copy = slots.clone();
    return new RowEvaluator(copy, new EvaluationContext(copy), context);
  }

  /** Writes the tuple's leading values into the target slots. */
  void setRow(@Nullable Object[] tuple, List<Parameter> targets) {
    for (int i = 0; i < targets.size(); i++) {
      slots[targets.get(i).index()] = tuple[i];
    }
  }

  boolean isTrue(Expression condition) {
    return evaluate(condition) instanceof Boolean value && value;
  }

  /** Returns a source of rows that writes each tuple for which condition holds into the slots. */
  public BooleanSupplier bind(
      Iterator<@Nullable Object[]> tuples, List<Parameter> targets, Expression condition) {
    return () -> {
      while (tuples.hasNext()) {
        setRow(tuples.next(), targets);
        if (isTrue(condition)) {
          return true;
        }
      }
      return false;
    };
  }

  /**
   * Evaluates the expressions for each row. In a partial answer a value may be unknown, and a row
   * is omitted if one of its first keyCount values is.
   */
  public Iterator<@Nullable Object[]> project(
      BooleanSupplier rows, List<Expression> expressions, int keyCount) {
    return new AbstractIterator<>() {
      private long textBytes;

      @Override
      protected @Nullable Object @Nullable [] computeNext() {
        while (rows.getAsBoolean()) {
          context.changeMemory(-textBytes);
          textBytes = 0;
          @Nullable Object[] tuple = new Object[expressions.size()];
          boolean hasKeys = true;
          for (int i = 0; i < tuple.length && hasKeys; i++) {
            Object value = evaluate(expressions.get(i));
            if (value instanceof String
                || value instanceof RowValue
                || value instanceof List
                || value instanceof JsonbValue) {
              reserveTextBytes(SqlValues.estimateBytes(value));
            }
            tuple[i] = value;
            hasKeys = i >= keyCount || !(value instanceof UnknownValue);
          }
          if (hasKeys) {
            return tuple;
          }
        }
        return endOfData();
      }

      private void reserveTextBytes(long byteCount) {
        textBytes += byteCount;
        checkRowSize(textBytes);
        context.changeMemory(byteCount);
        context.getMeter().addWork(byteCount);
      }
    };
  }

  /** Returns the values of expressions over the slots. */
  List<@Nullable Object> evaluateAll(List<Expression> constants) {
    List<@Nullable Object> row = new ArrayList<>(constants.size());
    long byteCount = 0;
    for (Expression constant : constants) {
      row.add(evaluate(constant));
      byteCount += SqlValues.estimateBytes(row.getLast());
      checkRowSize(byteCount);
    }
    return row;
  }

  private static void checkRowSize(long byteCount) {
    if (byteCount > MAX_ROW_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the columns and keys of one row exceed " + MAX_ROW_BYTES / 2 + " characters");
    }
  }

  /** Returns an UnknownValue if a partial answer lacks the data. */
  @Nullable Object evaluate(Expression expression) {
    try {
      return Interpreter.evaluate(expression, values);
    } catch (DocfedException e) {
      return context.markPartialOrRethrow(e);
    }
  }
}
