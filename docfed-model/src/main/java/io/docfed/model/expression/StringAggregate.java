package io.docfed.model.expression;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The running state of string_agg. Each row holds the sort keys, the text and the separator. */
final class StringAggregate {
  private final List<RowValue> rows = new ArrayList<>();
  private long length;
  private long byteCount;

  void add(RowValue row) {
    String text = getText(row);
    if (text != null) {
      length += text.length() + (rows.isEmpty() ? 0L : getSeparator(row).length());
      TextFunctions.checkLength(length);
      rows.add(row);
      byteCount += SqlValues.estimateBytes(row);
    }
  }

  long estimateBytes() {
    return byteCount;
  }

  /** Rows with equal sort keys stay in the order of their arrival. */
  @Nullable String getResult() {
    rows.sort((left, right) -> left.compareLeading(right, left.values().size() - 2));
    StringBuilder result = new StringBuilder();
    for (int i = 0; i < rows.size(); i++) {
      RowValue row = rows.get(i);
      TextFunctions.append(result, (i == 0 ? "" : getSeparator(row)) + getText(row));
    }
    return rows.isEmpty() ? null : result.toString();
  }

  private static @Nullable String getText(RowValue row) {
    return (String) row.values().get(row.values().size() - 2);
  }

  private static String getSeparator(RowValue row) {
    return Strings.nullToEmpty((String) row.values().getLast());
  }
}
