package io.docfed.benchmark.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds where two JSON trees differ. Field order and the scale of numbers do not count. */
public final class JsonDifference {
  private JsonDifference() {}

  /**
   * Returns a description of the first difference, or null. A {@code _version} is compared only if
   * {@code expected} has one.
   */
  public static @Nullable String findDifference(String path, JsonNode expected, JsonNode actual) {
    return findDifference(path, expected, actual, false);
  }

  /** Like {@link #findDifference}, but ignores further fields without a value, as an edit adds. */
  static @Nullable String findDifferenceInKnownFields(
      String path, JsonNode expected, JsonNode actual) {
    return findDifference(path, expected, actual, true);
  }

  private static @Nullable String findDifference(
      String path, JsonNode expected, JsonNode actual, boolean allowsAddedFields) {
    if (expected.isObject() && actual.isObject()) {
      Set<String> names = new LinkedHashSet<>();
      actual.fieldNames().forEachRemaining(names::add);
      names.remove("_version");
      names.removeIf(name -> allowsAddedFields && isWithoutValue(actual.get(name)));
      expected.fieldNames().forEachRemaining(names::add);
      return names.stream()
          .map(
              name ->
                  findDifference(
                      path + "." + name, expected.path(name), actual.path(name), allowsAddedFields))
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    }
    if (expected.isArray() && actual.isArray()) {
      return IntStream.range(0, Math.max(expected.size(), actual.size()))
          .mapToObj(
              index ->
                  findDifference(
                      path + "[" + index + "]",
                      expected.path(index),
                      actual.path(index),
                      allowsAddedFields))
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    }
    boolean isEqual =
        (expected.isNumber() && actual.isNumber())
            ? expected.decimalValue().compareTo(actual.decimalValue()) == 0
            : expected.equals(actual);
    return isEqual
        ? null
        : path + ": expected " + describeNode(expected) + ", but got " + describeNode(actual);
  }

  private static boolean isWithoutValue(JsonNode node) {
    return node.isNull() || (node.isArray() && node.isEmpty());
  }

  private static String describeNode(JsonNode node) {
    return node.isMissingNode() ? "nothing" : Ascii.truncate(node.toString(), 80, "...");
  }
}
