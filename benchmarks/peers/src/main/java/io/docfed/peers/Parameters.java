package io.docfed.peers;

import com.google.common.primitives.Longs;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.Search;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.Map;

/** The named values of one search, with those that its plan derives and its stages add. */
final class Parameters {
  private final Search search;
  private final Map<String, Object> derivedValues = new HashMap<>();

  Parameters(CustomsGenerator data, Search search) {
    this.search = search;
    Search.Window window = search.window();
    // The id range of a date window substitutes for a zone map.
    setValue("low", window == null ? 1 : data.computeMinId(window.start()));
    setValue(
        "high",
        Math.min(
            data.getDossierCount(),
            window == null ? Long.MAX_VALUE : data.computeMaxId(window.end())));
    setValue("commodity", search.commodity().origin() + search.commodity().codePrefix());
    setValue("prefix", search.commodity().codePrefix());
    setValue("prefix_end", search.commodity().codePrefix() + "A");
  }

  /** An array of ids is a {@code long[]}. */
  void setValue(String name, Object value) {
    derivedValues.put(name, value);
  }

  /** Generated text has no quotes, so it needs no escaping. */
  String formatLiteral(String name, boolean isTrino) {
    return switch (derivedValues.containsKey(name)
        ? derivedValues.get(name)
        : search.getParameter(name)) {
      case long[] ids ->
          isTrino ? "(" + Longs.join(",", ids) + ")" : "'{" + Longs.join(",", ids) + "}'";
      case LocalDateTime time -> "TIMESTAMP '" + time.toString().replace('T', ' ') + "'";
      case String text -> "'" + text + "'";
      case Object number -> number.toString();
    };
  }
}
