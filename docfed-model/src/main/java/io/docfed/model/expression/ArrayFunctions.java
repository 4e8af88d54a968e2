package io.docfed.model.expression;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Functions of one-dimensional arrays, whose SQL value is a List. */
final class ArrayFunctions {
  private static final int MAX_LENGTH = 1 << 20;

  private ArrayFunctions() {}

  /** Compares element by element. NULL equals NULL, and is the largest. */
  static int compare(List<?> left, List<?> right) {
    for (int i = 0; i < Math.min(left.size(), right.size()); i++) {
      int comparison = SqlValues.compare(left.get(i), right.get(i));
      if (comparison != 0) {
        return comparison;
      }
    }
    return Integer.compare(left.size(), right.size());
  }

  static List<@Nullable Object> cast(List<?> elements, DataType arrayType) {
    DataType type = arrayType.elementType();
    return elements.stream()
        .<@Nullable Object>map(element -> element == null ? null : SqlValues.cast(element, type))
        .toList();
  }

  /** NULL equals no element. */
  static boolean containsAll(List<?> elements, List<?> expected) {
    return expected.stream().allMatch(createMembershipTest(elements));
  }

  static boolean containsAny(List<?> elements, List<?> candidates) {
    return candidates.stream().anyMatch(createMembershipTest(elements));
  }

  private static Predicate<@Nullable Object> createMembershipTest(List<?> elements) {
    Set<@Nullable Object> members = new TreeSet<>(SqlValues::compare);
    members.addAll(elements);
    return element -> element != null && members.contains(element);
  }

  static String formatElement(Object element) {
    return element instanceof Boolean flag ? (flag ? "t" : "f") : SqlValues.format(element);
  }

  /** Evaluates a function of arrays. Any of the values may be NULL. */
  static @Nullable Object apply(
      ScalarFunction function, @Nullable Object[] values, WorkMeter meter) {
    meter.addWork(SqlValues.estimateTupleBytes(values));
    if (function == ScalarFunction.ARRAY) {
      return Arrays.asList(values);
    }
    if (!(values[0] instanceof List<?> elements)) {
      return function == ScalarFunction.ARRAY_CAT ? values[1] : null;
    }
    return switch (function) {
      case ARRAY_CAT -> values[1] instanceof List<?> more ? concatenate(elements, more) : elements;
      case ARRAY_ELEMENT ->
          values[1] instanceof Long index && index >= 1 && index <= elements.size()
              ? elements.get(index.intValue() - 1)
              : null;
      case CARDINALITY -> (long) elements.size();
      case ARRAY_TO_STRING ->
          values[1] instanceof String separator
              ? TextFunctions.join(
                  separator,
                  elements.stream()
                      .<@Nullable Object>map(
                          element ->
                              element != null
                                  ? formatElement(element)
                                  : values.length > 2 ? values[2] : null)
                      .toList())
              : null;
      case ANY_ELEMENT ->
          testAny(
              elements,
              ComparisonOperator.fromSymbol((String) Objects.requireNonNull(values[1])),
              values[2]);
      default -> throw new IllegalArgumentException(function + " is not a function of arrays");
    };
  }

  private static List<@Nullable Object> concatenate(List<?> first, List<?> second) {
    if (first.size() + second.size() > MAX_LENGTH) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED, "a concatenated array exceeds " + MAX_LENGTH + " elements");
    }
    List<@Nullable Object> elements = new ArrayList<>(first);
    elements.addAll(second);
    return elements;
  }

  private static @Nullable Boolean testAny(
      List<?> elements, ComparisonOperator operator, @Nullable Object operand) {
    boolean hasNull = false;
    for (Object element : elements) {
      if (operand == null || element == null) {
        hasNull = true;
      } else if (operator.test(SqlValues.compare(operand, element))) {
        return true;
      }
    }
    return hasNull ? null : false;
  }
}
