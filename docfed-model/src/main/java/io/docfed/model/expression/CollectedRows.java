package io.docfed.model.expression;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The running state of an aggregate that keeps all its arguments, each a row with its sort keys.
 */
final class CollectedRows {
  private final AggregateFunction function;
  private final List<RowValue> rows = new ArrayList<>();
  private long textLength;
  private long byteCount;

  CollectedRows(AggregateFunction function) {
    this.function = function;
  }

  void add(RowValue row) {
    if (function == AggregateFunction.STRING_AGG) {
      String text = getText(row);
      if (text == null) {
        return;
      }
      textLength += text.length() + (rows.isEmpty() ? 0L : getSeparator(row).length());
      TextFunctions.checkLength(textLength);
    }
    rows.add(row);
    byteCount += SqlValues.estimateBytes(row);
  }

  long estimateBytes() {
    return byteCount;
  }

  /** Rows with equal sort keys stay in the order of their arrival. */
  @Nullable Object getResult() {
    if (rows.isEmpty()) {
      return null;
    }
    int keyCount =
        function.isOrderedSet()
            ? 1
            : rows.getFirst().values().size() - (function == AggregateFunction.STRING_AGG ? 2 : 1);
    rows.sort((left, right) -> left.compareLeading(right, keyCount));
    return switch (function) {
      case STRING_AGG -> joinTexts();
      case ARRAY_AGG -> rows.stream().<@Nullable Object>map(row -> row.values().getLast()).toList();
      default -> OrderedSets.compute(function, rows);
    };
  }

  private String joinTexts() {
    StringBuilder result = new StringBuilder();
    for (int i = 0; i < rows.size(); i++) {
      RowValue row = rows.get(i);
      TextFunctions.append(result, (i == 0 ? "" : getSeparator(row)) + getText(row));
    }
    return result.toString();
  }

  private static @Nullable String getText(RowValue row) {
    return (String) row.values().get(row.values().size() - 2);
  }

  private static String getSeparator(RowValue row) {
    return Strings.nullToEmpty((String) row.values().getLast());
  }
}
