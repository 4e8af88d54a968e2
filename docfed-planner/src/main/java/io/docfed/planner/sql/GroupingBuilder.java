package io.docfed.planner.sql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.And;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Not;
import io.docfed.model.expression.Expression.Or;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.ItemJoin;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Collects the keys and aggregates of a grouping, and rewrites later clauses to read its slots. */
final class GroupingBuilder {
  private final AnalysisContext context;
  private final Map<Expression, Parameter> keys = new LinkedHashMap<>();
  private final Map<AggregateHandler.AggregateCall, Parameter> aggregates = new LinkedHashMap<>();

  private boolean infersKeys = true;

  GroupingBuilder(AnalysisContext context) {
    this.context = context;
  }

  @CanIgnoreReturnValue
  Parameter addKey(Expression key) {
    return keys.computeIfAbsent(key, _ -> context.allocateSlot(key.type()));
  }

  Parameter addAggregate(AggregateHandler.AggregateCall call) {
    return aggregates.computeIfAbsent(call, _ -> context.allocateSlot(call.type()));
  }

  /** With grouping sets, a key of one set determines nothing in the others. */
  void stopInferringKeys() {
    infersKeys = false;
  }

  boolean isEmpty() {
    return keys.isEmpty() && aggregates.isEmpty();
  }

  boolean isAggregateSlot(Expression node) {
    return node instanceof Parameter && aggregates.containsValue(node);
  }

  /** Returns whether {@link #rewrite} has made a key of a subquery that contains an aggregate. */
  boolean hasKeyThatReadsAggregate() {
    return keys.keySet().stream().anyMatch(key -> Expressions.contains(key, this::isAggregateSlot));
  }

  @Nullable Parameter findKey(Expression key) {
    return keys.get(key);
  }

  /**
   * Replaces the grouped subexpressions by their slots. As in PostgreSQL, a column whose table's
   * primary key is grouped counts as grouped.
   */
  Expression rewrite(Expression expression, List<ItemJoin> joins, ParserRuleContext node) {
    // Some functions require a literal argument, even if an equal literal is a key.
    if (expression instanceof Expression.Literal) {
      return expression;
    }
    Parameter slot = keys.get(expression);
    if (slot != null) {
      return slot;
    }
    if (context.isRowSlot(expression) && !isAggregateSlot(expression)) {
      List<Expression> primaryKey = context.findPrimaryKey(expression);
      if (!infersKeys || primaryKey == null || !keys.keySet().containsAll(primaryKey)) {
        throw SelectAnalyzer.createUngroupedError(node);
      }
      return addKey(expression);
    }
    if (infersKeys && isInverseOfKey(expression)) {
      return addKey(expression);
    }
    Parameter negation = infersKeys ? null : keys.get(new Not(expression));
    if (negation != null) {
      return new Not(negation);
    }
    if (!Expressions.readsDocument(expression)) {
      return restoreFlattenedKeys(expression).mapChildren(child -> rewrite(child, joins, node));
    }
    Expression ungrouped = Expressions.replace(expression, keys);
    boolean isDetermined =
        infersKeys
            && keys.containsKey(new Identity(context.getSchema().identityType()))
            && joins.stream()
                .map(ItemJoin::variable)
                .filter(variable -> Expressions.readsVariable(ungrouped, variable))
                .allMatch(variable -> keys.containsKey(Expressions.getKey(variable)));
    if (!isDetermined) {
      throw SelectAnalyzer.createUngroupedError(node);
    }
    return addKey(expression);
  }

  /** The analysis cancels a key's NOT against another, and its cast in UTC in a comparison. */
  private boolean isInverseOfKey(Expression expression) {
    return keys.containsKey(new Not(expression))
        || (expression.type().isTimestamp()
            && keys.keySet().stream().map(TypeRules::removeUtcCasts).anyMatch(expression::equals));
  }

  /**
   * The analysis merges a key that is an AND or an OR into an enclosing one. This nests it again.
   */
  private Expression restoreFlattenedKeys(Expression expression) {
    if (!(expression instanceof And || expression instanceof Or)) {
      return expression;
    }
    Set<Expression> operands = Set.copyOf(expression.children());
    Map<Expression, Expression> keysByOperand = new HashMap<>();
    for (Expression key : keys.keySet()) {
      Expression connective = key instanceof Not(Expression negated) ? negated : key;
      if (connective.getClass() == expression.getClass()
          && operands.containsAll(connective.children())) {
        connective.children().forEach(operand -> keysByOperand.put(operand, connective));
      }
    }
    return expression.mapChildren(operand -> keysByOperand.getOrDefault(operand, operand));
  }

  /** The identity is how the grouping's input provides it, if it does. */
  Grouping build(Expression having, @Nullable Expression identity) {
    return new Grouping(
        keys.entrySet().stream()
            .sorted(Comparator.comparing(entry -> !entry.getKey().equals(identity)))
            .map(entry -> new Grouping.Key(entry.getKey(), entry.getValue()))
            .toList(),
        aggregates.entrySet().stream()
            .map(
                entry ->
                    new Grouping.Aggregate(
                        entry.getKey().function(),
                        entry.getKey().distinct(),
                        entry.getKey().argument(),
                        entry.getValue()))
            .toList(),
        having);
  }
}
