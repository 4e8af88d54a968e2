package io.docfed.model.expression;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.Expression.And;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.Exists;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.InList;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.ItemField;
import io.docfed.model.expression.Expression.Like;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Not;
import io.docfed.model.expression.Expression.Or;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.Field;
import io.docfed.model.value.JsonbValue;
import io.docfed.model.value.Row;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The definition of expression semantics.
 *
 * <p>Data at an unreachable source is unknown, which differs from NULL: reading it throws
 * SOURCE_UNREACHABLE. AND, OR and EXISTS rethrow that only if their known operands do not decide
 * the result. Data errors, such as division by zero, throw INVALID_QUERY.
 *
 * <p>All work, and every large value that is held, is reported to the context's {@link WorkMeter}.
 */
public final class Interpreter {
  private static final int MIN_LITERAL_SET_SIZE = 16;
  private static final int MIN_CACHED_ITEM_COUNT = 64;
  private static final int WORK_PER_NODE = 16;
  private static final int WORK_PER_DIGIT = 16;
  private static final int SET_ENTRY_BYTES = 48;

  private Interpreter() {}

  /** Returns whether a condition is true, as opposed to false or NULL. */
  public static boolean isTrue(Expression condition, EvaluationContext context) {
    return evaluate(condition, context) instanceof Boolean result && result;
  }

  /** Returns the expression's SQL value. */
  public static @Nullable Object evaluate(Expression expression, EvaluationContext context) {
    context.getMeter().addWork(WORK_PER_NODE);
    return switch (expression) {
      case Literal literal -> literal.value();
      case Parameter parameter -> context.getParameter(parameter.index());
      case Identity _ -> context.getDocument().id().getStoredValue();
      case HeaderField(Field field) ->
          field.type().toSqlValue(context.getDocument().getHeaderValue(field));
      case ItemField(Variable variable, Field field) -> {
        Row item = context.getItem(variable);
        yield item == null ? null : field.type().toSqlValue(item.get(field));
      }
      case And and -> evaluateConnective(and.children(), false, context);
      case Or or -> evaluateConnective(or.children(), true, context);
      case Not not -> evaluate(not.operand(), context) instanceof Boolean value ? !value : null;
      case Comparison comparison -> evaluateComparison(comparison, context);
      case InList list -> evaluateInList(list, context);
      case Like like -> evaluateLike(like, context);
      case IsNull test -> evaluate(test.operand(), context) == null;
      case Exists _, ItemAggregate _ -> evaluateOverItems(expression, context);
      case Call call -> evaluateCall(call, context);
    };
  }

  private static @Nullable Boolean evaluateConnective(
      List<Expression> operands, boolean decidingValue, EvaluationContext context) {
    boolean hasNull = false;
    DocfedException unknown = null;
    for (Expression operand : operands) {
      try {
        if (!(evaluate(operand, context) instanceof Boolean value)) {
          hasNull = true;
        } else if (value == decidingValue) {
          return decidingValue;
        }
      } catch (DocfedException e) {
        unknown = deferUnknown(e);
      }
    }
    if (unknown != null) {
      throw unknown;
    }
    return hasNull ? null : !decidingValue;
  }

  private static DocfedException deferUnknown(DocfedException failure) {
    if (failure.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
      throw failure;
    }
    return failure;
  }

  private static @Nullable Boolean evaluateComparison(
      Comparison comparison, EvaluationContext context) {
    Object left = evaluate(comparison.left(), context);
    Object right = left == null ? null : evaluateAfter(left, comparison.right(), context);
    return right == null ? null : comparison.operator().test(SqlValues.compare(left, right));
  }

  private static @Nullable Boolean evaluateLike(Like like, EvaluationContext context) {
    return (evaluate(like.operand(), context) instanceof String text
            && evaluateAfter(text, like.pattern(), context) instanceof String pattern)
        ? context
            .compile(like, pattern, source -> new LikePattern(source, like.ignoreCase()))
            .matches(text, context.getMeter())
        : null;
  }

  /** Evaluates an expression while the caller holds the value of an earlier operand. */
  private static @Nullable Object evaluateAfter(
      @Nullable Object heldValue, Expression expression, EvaluationContext context) {
    long heldBytes = context.retain(heldValue);
    try {
      return evaluate(expression, context);
    } finally {
      context.release(heldBytes);
    }
  }

  private static @Nullable Boolean evaluateInList(InList list, EvaluationContext context) {
    Object operand = evaluate(list.operand(), context);
    if (operand == null) {
      return null;
    }
    Set<Object> literals =
        list.values().size() < MIN_LITERAL_SET_SIZE ? null : context.findLiteralSet(list);
    if (literals != null) {
      context.getMeter().addWork(4 * SqlValues.estimateBytes(operand));
      return literals.contains(operand);
    }
    boolean hasNull = false;
    for (Expression element : list.values()) {
      Object value = evaluateAfter(operand, element, context);
      if (value == null) {
        hasNull = true;
      } else if (SqlValues.compare(operand, value) == 0) {
        return true;
      }
    }
    return hasNull ? null : false;
  }

  /** Each row of a join with the items would otherwise read all of them again. */
  private static @Nullable Object evaluateOverItems(Expression node, EvaluationContext context) {
    EvaluationContext.CachedValue cached = context.findCachedValue(node);
    if (cached != null) {
      return cached.value();
    }
    long firstBindingCount = context.getBindingCount();
    Object value =
        node instanceof Exists exists
            ? (Object) evaluateExists(exists, context)
            : evaluateAggregate((ItemAggregate) node, context);
    if (context.getBindingCount() - firstBindingCount >= MIN_CACHED_ITEM_COUNT) {
      context.cacheValue(node, value);
    }
    return value;
  }

  private static boolean evaluateExists(Exists exists, EvaluationContext context) {
    DocfedException unknown = null;
    for (Row item : context.findCandidates(exists.variable(), exists.condition(), false)) {
      context.setItem(exists.variable(), item);
      try {
        if (isTrue(exists.condition(), context)) {
          return true;
        }
      } catch (DocfedException e) {
        unknown = deferUnknown(e);
      }
    }
    if (unknown != null) {
      throw unknown;
    }
    return false;
  }

  private static @Nullable Object evaluateAggregate(
      ItemAggregate aggregate, EvaluationContext context) {
    Accumulator accumulator = new Accumulator(aggregate.function(), aggregate.type());
    Set<Object> seenValues = aggregate.distinct() ? new TreeSet<>(SqlValues::compare) : null;
    long heldBytes = 0;
    try {
      for (Row item : context.findCandidates(aggregate.variable(), aggregate.condition(), true)) {
        context.setItem(aggregate.variable(), item);
        Object value =
            isTrue(aggregate.condition(), context) ? evaluate(aggregate.argument(), context) : null;
        if (value != null && (seenValues == null || seenValues.add(value))) {
          long valueBytes = SqlValues.estimateBytes(value);
          long previousBytes = accumulator.estimateVariableBytes();
          accumulator.add(value);
          long growth =
              accumulator.estimateVariableBytes()
                  - previousBytes
                  + (seenValues == null ? 0 : SET_ENTRY_BYTES + valueBytes);
          heldBytes += growth;
          context.getMeter().changeMemory(growth);
          context.getMeter().addWork(valueBytes);
        }
      }
      return accumulator.getResult();
    } finally {
      context.release(heldBytes);
    }
  }

  private static @Nullable Object evaluateCall(Call call, EvaluationContext context) {
    List<Expression> arguments = call.children();
    return switch (call.function()) {
      case CASE -> {
        for (int i = 0; i + 1 < arguments.size(); i += 2) {
          if (isTrue(arguments.get(i), context)) {
            yield evaluate(arguments.get(i + 1), context);
          }
        }
        yield evaluate(arguments.getLast(), context);
      }
      case COALESCE -> {
        for (Expression argument : arguments) {
          Object value = evaluate(argument, context);
          if (value != null) {
            yield value;
          }
        }
        yield null;
      }
      case GREATEST, LEAST -> {
        Accumulator extreme =
            new Accumulator(
                call.function() == ScalarFunction.LEAST
                    ? AggregateFunction.MIN
                    : AggregateFunction.MAX,
                call.type());
        arguments.forEach(
            argument -> extreme.add(evaluateAfter(extreme.getResult(), argument, context)));
        yield extreme.getResult();
      }
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO -> evaluateArithmetic(call, context);
      case ARRAY, ARRAY_CAT, ARRAY_ELEMENT, CARDINALITY, ARRAY_TO_STRING, ANY_ELEMENT ->
          evaluateArrayFunction(call, context);
      case DEFER_ERROR -> {
        try {
          yield evaluate(arguments.getFirst(), context);
        } catch (DocfedException e) {
          yield FailedValue.capture(e);
        }
      }
      default -> evaluateFunction(call, context);
    };
  }

  private static @Nullable Object evaluateArrayFunction(Call call, EvaluationContext context) {
    @Nullable Object[] values = new Object[call.children().size()];
    long heldBytes = 0;
    try {
      for (int i = 0; i < values.length; i++) {
        values[i] = evaluate(call.children().get(i), context);
        heldBytes += context.retain(values[i]);
      }
      return ArrayFunctions.apply(call.function(), values, context.getMeter());
    } finally {
      context.release(heldBytes);
    }
  }

  /** Strict, but needs no array of arguments, because aggregates evaluate it for every row. */
  private static @Nullable Object evaluateArithmetic(Call call, EvaluationContext context) {
    Object left = evaluate(call.children().get(0), context);
    Object right = left == null ? null : evaluate(call.children().get(1), context);
    if (left == null || right == null) {
      return null;
    }
    return left instanceof LocalDate || right instanceof LocalDate
        ? TimeFunctions.applyToDate(call.function(), left, right)
        : countResult(Arithmetic.apply(call.function(), left, right, call.type()), context);
  }

  /** Evaluates the arguments from left to right. A strict function stops at the first NULL. */
  private static @Nullable Object evaluateFunction(Call call, EvaluationContext context) {
    ScalarFunction function = call.function();
    boolean isStrict = function != ScalarFunction.ROW && function != ScalarFunction.CONCAT_WS;
    Object[] values = new Object[call.children().size()];
    long heldBytes = 0;
    try {
      for (int i = 0; i < values.length; i++) {
        Object value = evaluate(call.children().get(i), context);
        if (value != null) {
          values[i] = value;
          heldBytes += context.retain(value);
        } else if (isStrict || i == 0) {
          return null;
        }
      }
      return countResult(
          switch (function) {
            case ROW ->
                new RowValue(
                    Arrays.<@Nullable Object>asList(values).subList(1, values.length),
                    (Long) values[0]);
            case CONCAT_WS ->
                TextFunctions.join(
                    (String) values[0], Arrays.asList(values).subList(1, values.length));
            default -> StrictFunctions.apply(call, values, context);
          },
          context);
    } finally {
      context.release(heldBytes);
    }
  }

  /** Counts the work that depends on the size of a computed value, and returns the value. */
  private static @Nullable Object countResult(@Nullable Object result, EvaluationContext context) {
    if (result instanceof String text) {
      context.getMeter().addWork(4L * text.length());
    } else if (result instanceof JsonbValue || result instanceof List) {
      context.getMeter().addWork(SqlValues.estimateBytes(result));
    } else if (result instanceof BigDecimal number) {
      context.getMeter().addWork((long) WORK_PER_DIGIT * number.precision());
    }
    return result;
  }
}
