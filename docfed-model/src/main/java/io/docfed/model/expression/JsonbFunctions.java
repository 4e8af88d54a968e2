package io.docfed.model.expression;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.docfed.model.SqlState;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.JsonbValue;
import io.docfed.model.value.StoredArrays;
import io.docfed.model.value.Values;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operators, functions, order and casts of PostgreSQL's {@code jsonb}. */
final class JsonbFunctions {
  /** In ascending order of their values. */
  private static final ImmutableList<String> TYPE_NAMES =
      ImmutableList.of("null", "string", "number", "boolean", "array", "object");

  private JsonbFunctions() {}

  /** The first value is JSON, and none is NULL. */
  static @Nullable Object apply(ScalarFunction function, Object[] values, WorkMeter meter) {
    Object root = ((JsonbValue) values[0]).getRoot();
    Object last = values[values.length - 1];
    return switch (function) {
      case JSON_MEMBER -> {
        Object member = findMember(root, last);
        yield member == null ? null : JsonbValue.fromNode(member);
      }
      case JSON_TEXT -> formatNode(root);
      case JSON_CONTAINS -> {
        Object part = ((JsonbValue) last).getRoot();
        // Only at the top level does an array contain a scalar.
        yield containsNode(
            root, root instanceof List && !isContainer(part) ? List.of(part) : part, meter);
      }
      case JSON_HAS_KEY -> hasKey(root, last, meter);
      case JSON_HAS_ANY_KEY ->
          ((List<?>) last).stream().anyMatch(key -> key != null && hasKey(root, key, meter));
      case JSON_HAS_ALL_KEYS ->
          ((List<?>) last).stream().allMatch(key -> key == null || hasKey(root, key, meter));
      case JSON_TYPEOF -> TYPE_NAMES.get(getTypeIndex(root));
      case JSON_ELEMENTS -> {
        if (!(root instanceof List<?> elements)) {
          throw createTypeError("expected a JSON array, not " + describeNode(root));
        }
        yield StoredArrays.<Object>convertAll(
            elements, node -> (Boolean) last ? formatNode(node) : JsonbValue.fromNode(node));
      }
      default -> throw new IllegalArgumentException(function + " is not a function of JSON");
    };
  }

  /** The selector is a key, an index, or a path of keys and indexes as text. */
  private static @Nullable Object findMember(Object node, Object selector) {
    return switch (selector) {
      case String key -> node instanceof Map<?, ?> members ? members.get(key) : null;
      // PostgreSQL stores a scalar as an array of one element.
      case Long index ->
          node instanceof Map
              ? null
              : findElement(node instanceof List<?> elements ? elements : List.of(node), index);
      default -> {
        Object current = node;
        for (Object step : (List<?>) selector) {
          if (current == null || !(step instanceof String text)) {
            yield null;
          }
          current =
              current instanceof List<?> elements
                  ? findElement(elements, text)
                  : findMember(current, text);
        }
        yield current;
      }
    };
  }

  private static @Nullable Object findElement(List<?> elements, String indexText) {
    Integer index =
        Ints.tryParse(
            CharMatcher.is(' ').trimLeadingFrom(indexText).replaceFirst("^\\+(?=\\d)", ""));
    return index == null ? null : findElement(elements, index);
  }

  /** A negative index counts from the end. */
  private static @Nullable Object findElement(List<?> elements, long index) {
    long offset = index < 0 ? elements.size() + index : index;
    return offset >= 0 && offset < elements.size() ? elements.get((int) offset) : null;
  }

  private static @Nullable String formatNode(Object node) {
    return switch (node) {
      case JsonbValue.Null _ -> null;
      case String text -> text;
      default -> JsonbValue.fromNode(node).toString();
    };
  }

  private static boolean containsNode(Object node, Object part, WorkMeter meter) {
    meter.addWork(Long.BYTES);
    return switch (part) {
      case Map<?, ?> expected ->
          node instanceof Map<?, ?> members
              && expected.entrySet().stream()
                  .allMatch(
                      entry ->
                          members.containsKey(entry.getKey())
                              && containsNode(
                                  Objects.requireNonNull(members.get(entry.getKey())),
                                  entry.getValue(),
                                  meter));
      case List<?> expected ->
          node instanceof List<?> elements
              && expected.stream()
                  .allMatch(
                      item ->
                          elements.stream()
                              .anyMatch(element -> containsNode(element, item, meter)));
      default -> compareNodes(node, part) == 0;
    };
  }

  private static boolean hasKey(Object node, Object key, WorkMeter meter) {
    if (node instanceof List<?> elements) {
      meter.addWork(elements.size());
      return elements.contains(key);
    }
    return node instanceof Map<?, ?> members ? members.containsKey(key) : node.equals(key);
  }

  /** As in PostgreSQL, an empty array at the top level is the smallest value. */
  static int compare(JsonbValue left, JsonbValue right) {
    boolean isLeftEmpty = left.getRoot().equals(List.of());
    boolean isRightEmpty = right.getRoot().equals(List.of());
    return isLeftEmpty || isRightEmpty
        ? Boolean.compare(isRightEmpty, isLeftEmpty)
        : compareNodes(left.getRoot(), right.getRoot());
  }

  private static int compareNodes(Object left, Object right) {
    int comparison = Integer.compare(getTypeIndex(left), getTypeIndex(right));
    return comparison != 0
        ? comparison
        : switch (left) {
          case String text -> Values.compareStrings(text, (String) right);
          case BigDecimal number -> number.compareTo((BigDecimal) right);
          case Boolean flag -> flag.compareTo((Boolean) right);
          case List<?> elements -> compareSequences(elements, (List<?>) right);
          case Map<?, ?> members ->
              compareSequences(listKeysAndValues(members), listKeysAndValues((Map<?, ?>) right));
          default -> 0;
        };
  }

  /** The longer sequence is the larger. */
  private static int compareSequences(List<?> left, List<?> right) {
    int comparison = Integer.compare(left.size(), right.size());
    Iterator<?> others = right.iterator();
    for (Iterator<?> nodes = left.iterator(); comparison == 0 && nodes.hasNext(); ) {
      comparison = compareNodes(nodes.next(), others.next());
    }
    return comparison;
  }

  private static List<Object> listKeysAndValues(Map<?, ?> members) {
    ImmutableList.Builder<Object> sequence = ImmutableList.builder();
    members.forEach((key, value) -> sequence.add(key).add(value));
    return sequence.build();
  }

  /** Implements {@link SqlValues#toHashKey} for a node. */
  static Object toHashKey(Object node) {
    return switch (node) {
      case BigDecimal number -> number.stripTrailingZeros();
      case List<?> elements -> List.copyOf(Lists.transform(elements, JsonbFunctions::toHashKey));
      case Map<?, ?> members ->
          new HashMap<Object, Object>(
              Maps.transformValues(members, member -> toHashKey(Objects.requireNonNull(member))));
      default -> node;
    };
  }

  /** Converts a JSON number to a numeric type, or a JSON boolean to BOOLEAN. */
  static Object cast(JsonbValue value, DataType type) {
    return switch (value.getRoot()) {
      case Object _ when type.equals(DataType.JSON) -> value;
      case BigDecimal number when type.isNumeric() -> Arithmetic.convert(number, type);
      case Boolean flag when type.equals(DataType.BOOLEAN) -> flag;
      case Object node ->
          throw createTypeError("cannot cast " + describeNode(node) + " to type " + type);
    };
  }

  static JsonbValue parse(String text) {
    try {
      return JsonbValue.parse(text);
    } catch (IllegalArgumentException e) {
      throw SqlValues.createDataError(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input for type JSON: " + SqlValues.quote(text) + " " + e.getMessage());
    }
  }

  private static boolean isContainer(Object node) {
    return node instanceof List || node instanceof Map;
  }

  private static int getTypeIndex(Object node) {
    return switch (node) {
      case String _ -> 1;
      case BigDecimal _ -> 2;
      case Boolean _ -> 3;
      case List<?> _ -> 4;
      case Map<?, ?> _ -> 5;
      default -> 0;
    };
  }

  private static String describeNode(Object node) {
    return "a JSON " + TYPE_NAMES.get(getTypeIndex(node));
  }

  private static RuntimeException createTypeError(String message) {
    return SqlValues.createDataError(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
