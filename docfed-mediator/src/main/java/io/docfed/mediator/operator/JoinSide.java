package io.docfed.mediator.operator;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.And;
import io.docfed.model.expression.Expression.InList;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Or;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.UnknownValue;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.FilterPushdown;
import io.docfed.planner.logical.JoinKey;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.logical.Simplifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One input of a join: how its keys are read, and how the other input's values filter it. */
final class JoinSide {
  private final PlanNode<LeafQuery> node;
  private final List<Parameter> slots;
  private final List<JoinKey> keys;
  private final List<Expression> keyValues;
  private final List<@Nullable DataType> conversions;
  private final RowEvaluator evaluator;

  /** The indexes of the keys by which a scan of this input can be filtered. */
  private final List<Integer> filterableKeys;

  /** The function selects this input's side of a key. */
  JoinSide(
      Operators operators,
      PlanNode<LeafQuery> node,
      List<JoinKey> keys,
      Function<JoinKey, Expression> side) {
    this.node = node;
    this.slots = node.slots();
    this.keys = keys;
    keyValues = keys.stream().map(side).toList();
    conversions = keys.stream().<@Nullable DataType>map(JoinKey::findConversion).toList();
    evaluator = operators.createEvaluator();
    filterableKeys =
        IntStream.range(0, keys.size())
            .filter(
                i ->
                    keyValues.get(i) instanceof Parameter slot
                        && Operators.acceptsFilter(
                            node, new InList(slot, List.of(Expressions.createNull(slot.type())))))
            .boxed()
            .toList();
  }

  PlanNode<LeafQuery> getNode() {
    return node;
  }

  boolean isFilterable() {
    return !filterableKeys.isEmpty();
  }

  /** Returns null if a value of the key is NULL or unknown, so that the row matches none. */
  @Nullable Object @Nullable [] readKey(@Nullable Object[] row) {
    evaluator.setRow(row, slots);
    @Nullable Object[] key = new Object[keys.size()];
    for (int i = 0; i < key.length; i++) {
      Object value = evaluator.evaluate(keyValues.get(i));
      if (value == null || value instanceof UnknownValue) {
        return null;
      }
      DataType conversion = conversions.get(i);
      key[i] = conversion == null ? value : SqlValues.cast(value, conversion);
    }
    return key;
  }

  /** Returns dynamic filters that each row of this input passes whose key is one of the given. */
  List<Expression> createKeyFilters(Collection<@Nullable Object[]> otherKeys) {
    List<Expression> filters = new ArrayList<>();
    for (int index : filterableKeys) {
      DataType type =
          Objects.requireNonNullElse(conversions.get(index), keyValues.get(index).type());
      filters.add(
          Predicates.createAny(
              "=",
              List.of(keyValues.get(index)),
              otherKeys.stream()
                  .map(key -> key[index])
                  .distinct()
                  .map(value -> List.<Expression>of(new Literal(value, type)))
                  .toList()));
    }
    return filters;
  }

  /**
   * Returns dynamic filters that each row of the other input passes that satisfies the condition
   * together with one of the given rows of this input.
   */
  List<Expression> deriveFilters(
      Expression condition, List<@Nullable Object[]> rows, JoinSide other) {
    List<Expression> alternatives = new ArrayList<>();
    for (@Nullable Object[] row : rows) {
      evaluator.setRow(row, slots);
      alternatives.add(specialize(condition, other.slots));
    }
    return Expressions.getConjuncts(Simplifier.simplifyFilter(Expressions.or(alternatives)));
  }

  /** Puts the current row's values into the condition, and drops the parts that are not simple. */
  private Expression specialize(Expression condition, List<Parameter> otherSlots) {
    if (condition instanceof And || condition instanceof Or) {
      return condition.mapChildren(operand -> specialize(operand, otherSlots));
    }
    try {
      Expression bound =
          condition.mapChildren(
              operand ->
                  Expressions.readsSlot(operand, otherSlots)
                      ? operand
                      : new Literal(
                          Interpreter.evaluate(operand, evaluator.values()), operand.type()));
      return FilterPushdown.isSimple(bound) ? bound : Expression.TRUE;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.INVALID_QUERY && e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
        throw e;
      }
      // The join raises the error if a pair of rows reaches this part.
      return Expression.TRUE;
    }
  }
}
