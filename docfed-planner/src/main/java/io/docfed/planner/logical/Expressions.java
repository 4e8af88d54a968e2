package io.docfed.planner.logical;

import com.google.common.collect.Iterables;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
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
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Constructors that fold constants, and structural queries over expressions. */
public final class Expressions {
  public static final Expression FALSE = new Literal(false, DataType.BOOLEAN);

  private Expressions() {}

  public static Expression createNull(DataType type) {
    return new Literal(null, type);
  }

  public static Expression and(Expression... operands) {
    return and(List.of(operands));
  }

  public static Expression and(List<Expression> operands) {
    Set<Expression> conjuncts = new LinkedHashSet<>();
    operands.forEach(operand -> conjuncts.addAll(getConjuncts(operand)));
    return conjuncts.contains(FALSE) ? FALSE : combine(conjuncts, Expression.TRUE, And::new);
  }

  public static Expression or(Expression... operands) {
    return or(List.of(operands));
  }

  public static Expression or(List<Expression> operands) {
    Set<Expression> disjuncts = new LinkedHashSet<>();
    operands.forEach(
        operand -> disjuncts.addAll(operand instanceof Or ? operand.children() : List.of(operand)));
    disjuncts.remove(FALSE);
    return disjuncts.contains(Expression.TRUE)
        ? Expression.TRUE
        : combine(disjuncts, FALSE, Or::new);
  }

  public static Expression not(Expression operand) {
    return switch (operand) {
      case Not(Expression negated) -> negated;
      case Literal literal ->
          literal.value() instanceof Boolean value
              ? new Literal(!value, DataType.BOOLEAN)
              : literal;
      default -> new Not(operand);
    };
  }

  /** Returns {@code condition IS TRUE}. */
  public static Expression isTrue(Expression condition) {
    return isNeverNull(condition)
        ? condition
        : new Call(ScalarFunction.COALESCE, List.of(condition, FALSE), DataType.BOOLEAN);
  }

  /** Returns {@code CASE WHEN condition THEN value END}. */
  public static Expression createConditional(Expression condition, Expression value) {
    return condition.equals(Expression.TRUE)
        ? value
        : new Call(
            ScalarFunction.CASE, List.of(condition, value, createNull(value.type())), value.type());
  }

  public static Expression getKey(Variable variable) {
    return new ItemField(variable, variable.collection().getKeyField());
  }

  public static List<Expression> getConjuncts(Expression condition) {
    return condition instanceof And
        ? condition.children()
        : condition.equals(Expression.TRUE) ? List.of() : List.of(condition);
  }

  /** Returns whether the predicate holds for the expression or any subexpression. */
  public static boolean contains(Expression expression, Predicate<Expression> predicate) {
    if (predicate.test(expression)) {
      return true;
    }
    for (Expression child : expression.children()) {
      if (contains(child, predicate)) {
        return true;
      }
    }
    return false;
  }

  public static boolean readsVariable(Expression expression, Variable variable) {
    return contains(
        expression, node -> node instanceof ItemField field && field.variable().equals(variable));
  }

  public static boolean readsSlot(Expression expression, Collection<? extends Expression> slots) {
    return contains(expression, node -> node instanceof Parameter && slots.contains(node));
  }

  public static boolean isOperatorResult(Expression node) {
    return node instanceof Call call && call.function() == ScalarFunction.OPERATOR_RESULT;
  }

  public static boolean hasOperatorResult(Expression expression) {
    return contains(expression, Expressions::isOperatorResult);
  }

  /** Returns a value whose data errors are raised only when it is read from its slot. */
  public static Expression deferErrors(Expression value) {
    return value instanceof Expression.Leaf && !(value instanceof Parameter)
        ? value
        : new Call(ScalarFunction.DEFER_ERROR, List.of(value), value.type());
  }

  /** Undoes {@link #deferErrors}. */
  static Expression removeDeferral(Expression value) {
    return value instanceof Call call && call.function() == ScalarFunction.DEFER_ERROR
        ? call.children().getFirst()
        : value;
  }

  /** Replaces each of the slots by the value at the same index. */
  public static Expression replace(
      Expression expression, List<Parameter> slots, List<? extends Expression> values) {
    return transform(
        expression,
        node -> {
          int index = node instanceof Parameter ? slots.indexOf(node) : -1;
          return index < 0 ? node : values.get(index);
        });
  }

  /** Returns whether the node itself, without its children, reads the document. */
  public static boolean readsDocument(Expression node) {
    return node instanceof Identity
        || node instanceof HeaderField
        || node instanceof ItemField
        || node instanceof Exists
        || node instanceof ItemAggregate;
  }

  /** Returns the expression and all its subexpressions, parents first. */
  public static List<Expression> flatten(Expression expression) {
    List<Expression> nodes = new ArrayList<>(List.of(expression));
    for (int i = 0; i < nodes.size(); i++) {
      nodes.addAll(nodes.get(i).children());
    }
    return nodes;
  }

  /** Returns whether the expression has the same value for every document. */
  public static boolean isConstant(Expression expression) {
    return !contains(expression, Expressions::readsDocument);
  }

  /** Returns the variable that an EXISTS or an aggregate binds, or null for other nodes. */
  public static @Nullable Variable getBoundVariable(Expression node) {
    return switch (node) {
      case Exists exists -> exists.variable();
      case ItemAggregate aggregate -> aggregate.variable();
      default -> null;
    };
  }

  /**
   * Returns the expression with each outermost subexpression that is a key replaced by its value.
   */
  public static Expression replace(
      Expression expression, Map<? extends Expression, ? extends Expression> replacements) {
    Expression replacement = replacements.get(expression);
    return replacement != null
        ? replacement
        : expression.mapChildren(child -> replace(child, replacements));
  }

  public static long countNodes(Expression expression) {
    long nodeCount = 1;
    for (Expression child : expression.children()) {
      nodeCount += countNodes(child);
    }
    return nodeCount;
  }

  /** Applies the function to every node, children first. */
  public static Expression transform(Expression expression, UnaryOperator<Expression> function) {
    return function.apply(expression.mapChildren(child -> transform(child, function)));
  }

  /**
   * Returns whether ordinary values can make the expression fail, as zero does a division. Such an
   * expression must not move to where it sees rows that the query excludes first.
   */
  public static boolean hasUndefinedInputs(Expression expression) {
    return contains(
        expression,
        node ->
            switch (node) {
              case Call call ->
                  switch (call.function()) {
                    case DIVIDE, MODULO -> !(call.children().getLast() instanceof Literal);
                    case CAST, CAST_IN_ZONE ->
                        call.children().getFirst().type().isStoredAsText()
                            && !(call.children().getFirst() instanceof Literal);
                    case JSON_ELEMENTS,
                        SQRT,
                        POWER,
                        LN,
                        WIDTH_BUCKET,
                        TO_TIMESTAMP,
                        MAKE_DATE,
                        LEVENSHTEIN ->
                        true;
                    default -> false;
                  };
              case ItemAggregate aggregate -> aggregate.function() == AggregateFunction.ONLY_VALUE;
              default -> false;
            });
  }

  static boolean isNull(Expression expression) {
    return expression instanceof Literal literal && literal.value() == null;
  }

  /** Is false for every item field, since an outer join may pad it. */
  static boolean isNeverNull(Expression expression) {
    return switch (expression) {
      case Literal literal -> literal.value() != null;
      case Identity _, Exists _, IsNull _ -> true;
      case HeaderField(Field field) -> field.isNeverNull();
      case And _, Or _, Not _, Comparison _, InList _, Like _ ->
          expression.children().stream().allMatch(Expressions::isNeverNull);
      case Call call ->
          call.function() == ScalarFunction.COALESCE && isNeverNull(call.children().getLast());
      case ItemAggregate aggregate -> aggregate.function() == AggregateFunction.COUNT;
      case Parameter _, ItemField _ -> false;
    };
  }

  private static Expression combine(
      Set<Expression> operands,
      Expression neutral,
      Function<List<Expression>, Expression> constructor) {
    return operands.size() > 1
        ? constructor.apply(List.copyOf(operands))
        : Iterables.getFirst(operands, neutral);
  }
}
