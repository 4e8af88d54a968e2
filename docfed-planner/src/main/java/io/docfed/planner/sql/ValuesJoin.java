package io.docfed.planner.sql;

import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.ItemField;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.RowValue;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.logical.QueryBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * A join with a VALUES list on its unique key, such as a watch list with a note for each entry. The
 * join's equalities become a membership test, and the list's columns become look-ups.
 */
final class ValuesJoin {
  private final List<List<Expression>> rows;
  private final List<Parameter> slots;
  private final ParserRuleContext node;
  private final boolean matchesNoRow;
  private final List<Expression> equalities = new ArrayList<>();
  private final List<Expression> operands = new ArrayList<>();
  private final List<Integer> keyIndexes = new ArrayList<>();

  /** The key is every column that a conjunct of condition equates with a value from elsewhere. */
  ValuesJoin(PlanNode.Values<QueryBlock> values, Expression condition, ParserRuleContext node) {
    this.rows = values.rows();
    this.slots = values.slots();
    this.node = node;
    this.matchesNoRow = condition.equals(Expressions.FALSE);
    for (Expression conjunct : Expressions.getConjuncts(condition)) {
      if (conjunct instanceof Comparison(ComparisonOperator operator, var left, var right)
          && operator == ComparisonOperator.EQUAL) {
        addKey(conjunct, left, right);
        addKey(conjunct, right, left);
      }
    }
  }

  boolean isReadBy(Expression expression) {
    return Expressions.contains(
        expression, part -> part instanceof Parameter && slots.contains(part));
  }

  boolean isKeyedByItem() {
    return operands.stream()
        .anyMatch(operand -> Expressions.contains(operand, ItemField.class::isInstance));
  }

  /** Returns what replaces the equalities and the slots of the list. */
  Map<Expression, Expression> getReplacements(AnalysisContext context) {
    Map<Expression, Expression> replacements = new HashMap<>();
    // A condition that is folded to FALSE has lost its equalities, and needs no key.
    if (matchesNoRow) {
      slots.forEach(slot -> replacements.put(slot, Expressions.createNull(slot.type())));
      return replacements;
    }
    List<List<Expression>> keys =
        rows.stream().map(row -> keyIndexes.stream().map(row::get).toList()).toList();
    if (!areUniqueLiterals(keys)) {
      throw context.requireJoinOperators(node);
    }
    Expression membership = Predicates.createAny("=", operands, keys);
    equalities.forEach(equality -> replacements.put(equality, membership));
    for (int column = 0; column < slots.size(); column++) {
      Parameter slot = slots.get(column);
      int keyNumber = keyIndexes.indexOf(column);
      // Equal numbers or intervals may differ in form, so only other keys represent the column.
      if (keyNumber >= 0
          && !slot.type().isNumeric()
          && !slot.type().equals(DataType.INTERVAL)
          && operands.get(keyNumber).type().equals(slot.type())) {
        replacements.put(slot, operands.get(keyNumber));
        continue;
      }
      operands.forEach(operand -> context.countCopies(operand, rows.size(), node));
      List<Expression> branches = new ArrayList<>();
      for (int i = 0; i < rows.size(); i++) {
        branches.addAll(
            List.of(Predicates.create("=", operands, keys.get(i)), rows.get(i).get(column)));
      }
      branches.add(Expressions.createNull(slot.type()));
      replacements.put(slot, new Call(ScalarFunction.CASE, List.copyOf(branches), slot.type()));
    }
    return replacements;
  }

  private void addKey(Expression equality, Expression column, Expression operand) {
    int index = column instanceof Parameter ? slots.indexOf(column) : -1;
    if (index >= 0 && !keyIndexes.contains(index) && !isReadBy(operand)) {
      equalities.add(equality);
      operands.add(operand);
      keyIndexes.add(index);
    }
  }

  private static boolean areUniqueLiterals(List<List<Expression>> keys) {
    Set<RowValue> seen = new TreeSet<>();
    for (List<Expression> key : keys) {
      if (key.isEmpty()
          || !key.stream().allMatch(Literal.class::isInstance)
          || !seen.add(
              new RowValue(
                  key.stream().<@Nullable Object>map(value -> ((Literal) value).value()).toList(),
                  0))) {
        return false;
      }
    }
    return true;
  }
}
