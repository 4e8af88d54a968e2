package io.docfed.source.capture;

import io.docfed.model.change.RowKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Counts the invalid values of each field, and keeps the first as examples. */
final class InvalidValueReport {
  private static final int MAX_EXAMPLES_PER_FIELD = 20;

  private record FieldKey(int fragmentIndex, int fieldIndex) {}

  private static final class FieldProblems {
    final List<String> examples = new ArrayList<>();
    long rowCount;
  }

  private final Map<FieldKey, FieldProblems> problemsByField = new LinkedHashMap<>();

  /** A problem of the whole row is repeated for each field, and counts only for the first. */
  void addRow(RowKey key, CapturedRow row) {
    if (row.problemsByField().isEmpty()) {
      return;
    }
    Set<String> seenProblems = new HashSet<>();
    for (Map.Entry<Integer, String> entry : new TreeMap<>(row.problemsByField()).entrySet()) {
      if (!seenProblems.add(entry.getValue())) {
        continue;
      }
      FieldProblems problems =
          problemsByField.computeIfAbsent(
              new FieldKey(key.fragmentIndex(), entry.getKey()), _ -> new FieldProblems());
      if (++problems.rowCount <= MAX_EXAMPLES_PER_FIELD) {
        problems.examples.add(
            "%s (in document %s)"
                .formatted(
                    entry.getValue(), Objects.requireNonNullElse(key.id(), key.unmappedText())));
      }
    }
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    for (FieldProblems problems : problemsByField.values()) {
      lines.addAll(problems.examples);
      if (problems.rowCount > MAX_EXAMPLES_PER_FIELD) {
        lines.add(
            "%d rows have an invalid value in that field, of which the first %d are listed. A query fails if its answer could depend on one of them"
                .formatted(problems.rowCount, MAX_EXAMPLES_PER_FIELD));
      }
    }
    return lines;
  }
}
