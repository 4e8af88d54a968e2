package io.docfed.view.query;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.rewrite.Condition;
import io.docfed.source.store.HeaderPrefilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A residual conjunct that reads only one text field of the header, such as {@code status <> 'X'}.
 * A slice's store turns it into a list of the values that pass, so a document that such a row
 * filter hides takes no more of a search's time than under an {@code IN} list. Thread-safe.
 */
final class TextResidual {
  /** Bounds the memory of one condition, and the time of one that a user wrote. */
  private static final int MAX_EVALUATION_COUNT = 2048;

  private static final int MAX_VALUE_LENGTH = 128;

  private final Expression predicate;
  private final int maxValueCount;

  /** If false, the values that are too many or too long to remember pass. */
  private final boolean isExact;

  private final @Nullable Object[] arguments = new Object[1];
  private final Deadline deadline;
  private final Map<@Nullable Object, Boolean> resultsByValue = new HashMap<>();
  private @Nullable EvaluationContext evaluation;
  private @Nullable WorkMeter evaluationMeter;

  private TextResidual(
      Expression predicate, int maxValueCount, boolean isExact, Deadline deadline) {
    this.predicate = predicate;
    this.maxValueCount = maxValueCount;
    this.isExact = isExact;
    this.deadline = deadline;
  }

  /** Returns null if the condition, which has no parameters, has no such conjunct. */
  static @Nullable HeaderPrefilter createPrefilter(
      Condition condition, Fragment header, Deadline deadline) {
    Map<Field, Predicate<@Nullable Object>> predicates =
        createPredicates(condition, false, deadline);
    return predicates.isEmpty() ? null : new HeaderPrefilter(header, predicates, null);
  }

  /** Returns tests that evaluate every value, for a row filter. */
  static Map<Field, Predicate<@Nullable Object>> createExactPredicates(
      Condition condition, Deadline deadline) {
    return createPredicates(condition, true, deadline);
  }

  /** Returns the field that the conjunct reads, or null if it is not a text residual. */
  static Expression.@Nullable HeaderField findInput(Condition conjunct) {
    if (!(conjunct instanceof Condition.Residual(Expression expression))) {
      return null;
    }
    List<Expression> inputs =
        Expressions.flatten(expression).stream()
            .filter(Expressions::readsDocument)
            .distinct()
            .toList();
    return inputs.size() == 1
            && inputs.getFirst() instanceof Expression.HeaderField input
            && input.type().isText()
        ? input
        : null;
  }

  private static Map<Field, Predicate<@Nullable Object>> createPredicates(
      Condition condition, boolean isExact, Deadline deadline) {
    Map<Expression.HeaderField, List<Expression>> conjunctsByInput = new HashMap<>();
    for (Condition conjunct : condition.getConjuncts()) {
      Expression.HeaderField input = findInput(conjunct);
      if (input != null && conjunct instanceof Condition.Residual(Expression expression)) {
        conjunctsByInput.computeIfAbsent(input, _ -> new ArrayList<>()).add(expression);
      }
    }
    Map<Field, Predicate<@Nullable Object>> predicatesByField = new HashMap<>();
    conjunctsByInput.forEach(
        (input, conjuncts) -> {
          Expression predicate =
              Expressions.replace(
                  Expressions.and(conjuncts),
                  Map.of(input, new Expression.Parameter(0, input.type())));
          int maxValueCount = MAX_EVALUATION_COUNT / conjunctsByInput.size();
          predicatesByField.put(
              input.field(),
              new TextResidual(predicate, maxValueCount, isExact, deadline)::mayHold);
        });
    return predicatesByField;
  }

  private synchronized boolean mayHold(@Nullable Object value) {
    if (resultsByValue.size() == maxValueCount
        || (value instanceof String text && text.length() > MAX_VALUE_LENGTH)) {
      Boolean result = resultsByValue.get(value);
      return result != null ? result : (!isExact || evaluatePredicate(value));
    }
    return resultsByValue.computeIfAbsent(value, this::evaluatePredicate);
  }

  private boolean evaluatePredicate(@Nullable Object value) {
    // Each thread that visits a slice has its own meter.
    WorkMeter meter = WorkMeter.getCurrent(deadline);
    if (evaluation == null || !meter.equals(evaluationMeter)) {
      evaluation = new EvaluationContext(arguments, deadline);
      evaluationMeter = meter;
    }
    arguments[0] = value;
    try {
      return Interpreter.isTrue(predicate, evaluation);
    } catch (DocfedException _) {
      deadline.check();
      // The exact evaluation raises the error if a candidate has this value.
      return true;
    }
  }
}
