package io.docfed.systemtests.differential;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows that a query's aliases represent; {@code d} is the document.
 *
 * @param incompleteCollections collections that may have more items than the document shows
 */
record Bindings(Map<String, Map<String, Object>> rows, Set<String> incompleteCollections) {
  static Bindings of(Map<String, Object> document) {
    return new Bindings(Map.of("d", document), Set.of());
  }

  Bindings bindRow(String alias, Map<String, Object> row) {
    Map<String, Map<String, Object>> extended = new HashMap<>(rows);
    extended.put(alias, row);
    return new Bindings(extended, incompleteCollections);
  }

  /** Returns one binding of {@code alias} for each of the document's items. */
  List<Bindings> bindItems(String alias, String collection) {
    return RandomSchema.getItems(rows.get("d"), collection).stream()
        .map(item -> bindRow(alias, item))
        .toList();
  }
}
