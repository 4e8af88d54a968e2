package io.docfed.mediator.query;

import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.value.Row;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.ItemJoin;
import io.docfed.planner.rewrite.ItemCondition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A grouping, divided between the stores and the mediator. The stores group by the fields that the
 * keys and the DISTINCT arguments read. Those expressions are then evaluated once for each partial
 * group instead of each row. For one thread.
 */
final class PushedGrouping {
  /** The units of date_trunc and extract that ignore the time of day. */
  private static final Set<String> DATE_UNITS =
      Set.of("day", "dow", "isodow", "doy", "week", "month", "quarter", "year", "isoyear");

  private static final Pattern DATE_TEMPLATE = Pattern.compile("(?i)YYYY([-/.]?MM([-/.]?DD)?)?");

  private final int slotCount;
  private final List<Field> keyFields = new ArrayList<>();
  private final Set<Field> exactFields = new HashSet<>();
  private final List<RowGrouping.Measure> measures = new ArrayList<>();

  /**
   * The keys, then each aggregate's input. They read a slot for each measure, then for each field.
   */
  private final List<Expression> outputs = new ArrayList<>();

  private final int firstFieldSlot;
  private final Atom rows;

  private PushedGrouping(Atom rows, int slotCount, int maxMeasureCount) {
    firstFieldSlot = slotCount + maxMeasureCount;
    this.rows = rows;
    this.slotCount = slotCount;
  }

  /**
   * Returns null unless stores can compute the partial groups.
   *
   * @param partials the aggregates, without averages
   * @param join null to group the headers
   */
  static @Nullable PushedGrouping tryCreate(
      List<Grouping.Key> keys,
      List<Grouping.Aggregate> partials,
      Fragment header,
      @Nullable ItemJoin join,
      @Nullable Object[] slots) {
    Atom rows = Atom.of(header);
    if (join != null) {
      // No store groups a read-only source's rows, so the filters need not expose invalid values.
      ItemCondition items =
          ItemCondition.analyze(
              join.condition(),
              join.variable()::equals,
              join.variable().collection(),
              slots,
              _ -> false);
      if (!items.exact() || items.atoms().size() != 1) {
        return null;
      }
      rows = items.atoms().getFirst();
    }
    PushedGrouping pushed = new PushedGrouping(rows, slots.length, partials.size());
    return keys.stream().allMatch(key -> pushed.tryAddExpression(key.expression()))
            && partials.stream().allMatch(pushed::tryAddAggregate)
        ? pushed
        : null;
  }

  private boolean tryAddAggregate(Grouping.Aggregate aggregate) {
    Expression argument = aggregate.argument();
    if (aggregate.distinct() || (aggregate.ignoresDuplicates() && findField(argument) == null)) {
      return tryAddExpression(argument);
    }
    // The condition of a FILTER clause is the same for all rows of a partial group.
    Expression condition = Expression.TRUE;
    if (argument instanceof Expression.Call(ScalarFunction function, List<Expression> operands, _)
        && function == ScalarFunction.CASE
        && operands.size() == 3
        && operands.getLast() instanceof Expression.Literal otherwise
        && otherwise.value() == null) {
      condition = operands.getFirst();
      argument = operands.get(1);
    }
    Field field = findField(argument);
    boolean countsRows =
        aggregate.function() == AggregateFunction.COUNT
            && (field == null ? argument.equals(Expression.TRUE) : field.isNeverNull());
    if (!(countsRows
            || (field != null
                && SourceGrouping.acceptsStoredValues(aggregate.function(), field.type())))
        || !tryAddFields(condition, false)) {
      return false;
    }
    Expression partial =
        new Expression.Parameter(slotCount + measures.size(), aggregate.slot().type());
    measures.add(new RowGrouping.Measure(aggregate.function(), countsRows ? null : field));
    outputs.add(Expressions.createConditional(replaceFields(condition), partial));
    return true;
  }

  private boolean tryAddExpression(Expression expression) {
    if (!tryAddFields(expression, findField(expression) != null)) {
      return false;
    }
    outputs.add(replaceFields(expression));
    return true;
  }

  private Expression replaceFields(Expression expression) {
    return Expressions.transform(
        expression,
        node -> {
          Field field = findField(node);
          return field == null
              ? node
              : new Expression.Parameter(firstFieldSlot + keyFields.indexOf(field), field.type());
        });
  }

  /** An amount or a time within an expression would make nearly every row a partial group. */
  private boolean tryAddFields(Expression node, boolean isWholeExpression) {
    Field dayField = node instanceof Expression.Call call ? findDayField(call) : null;
    Field field = dayField != null ? dayField : findField(node);
    if (field == null) {
      return !Expressions.readsDocument(node)
          && !Expressions.isOperatorResult(node)
          && node.children().stream().allMatch(child -> tryAddFields(child, false));
    }
    if (!keyFields.contains(field)) {
      keyFields.add(field);
    }
    if (dayField != null) {
      return true;
    }
    exactFields.add(field);
    return switch (field.type().kind()) {
      case VARCHAR, INTEGER, DATE, BOOLEAN -> true;
      case BIGINT, DECIMAL, TIMESTAMP -> isWholeExpression;
      default -> false;
    };
  }

  /** Returns the TIMESTAMP field of which the call reads only the date, or null. */
  private static @Nullable Field findDayField(Expression.Call call) {
    List<Expression> arguments = call.children();
    Field field =
        switch (call.function()) {
          case CAST -> call.type().equals(DataType.DATE) ? findField(arguments.getFirst()) : null;
          case DATE_TRUNC, EXTRACT ->
              arguments.size() == 2 && isTextLiteral(arguments.getFirst(), DATE_UNITS::contains)
                  ? findField(arguments.getLast())
                  : null;
          case TO_CHAR ->
              arguments.size() == 2
                      && isTextLiteral(arguments.getLast(), DATE_TEMPLATE.asMatchPredicate())
                  ? findField(arguments.getFirst())
                  : null;
          default -> null;
        };
    return field != null && field.type().equals(DataType.TIMESTAMP) ? field : null;
  }

  private static boolean isTextLiteral(Expression node, Predicate<String> test) {
    return node instanceof Expression.Literal(String text, _) && test.test(text);
  }

  private static @Nullable Field findField(Expression node) {
    return switch (node) {
      case Expression.HeaderField header -> header.field();
      case Expression.ItemField item -> item.field();
      default -> null;
    };
  }

  RowGrouping getRowGrouping() {
    return new RowGrouping(
        rows,
        List.copyOf(keyFields),
        List.copyOf(measures),
        keyFields.stream().filter(field -> !exactFields.contains(field)).toList());
  }

  /** Returns the function from a partial group to the keys and the aggregates' inputs. */
  Function<Row, @Nullable Object[]> createConverter(@Nullable Object[] slots) {
    @Nullable Object[] values = Arrays.copyOf(slots, firstFieldSlot + keyFields.size());
    EvaluationContext evaluation = new EvaluationContext(values);
    return group -> {
      for (int i = 0; i < keyFields.size(); i++) {
        values[firstFieldSlot + i] = keyFields.get(i).type().toSqlValue(group.get(i));
      }
      for (int i = 0; i < measures.size(); i++) {
        values[slotCount + i] = measures.get(i).toSqlValue(group.get(keyFields.size() + i));
      }
      @Nullable Object[] tuple = new Object[outputs.size()];
      for (int i = 0; i < tuple.length; i++) {
        tuple[i] = Interpreter.evaluate(outputs.get(i), evaluation);
      }
      return tuple;
    };
  }
}
