package io.docfed.systemtests.differential;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A valid amendment, and the document that it leaves.
 *
 * @param changes the request's {@code create}, {@code drop}, {@code set}, {@code upsert} and {@code
 *     delete}
 * @param result null after a drop
 */
record RandomAmendment(Map<String, Object> changes, Map<String, Object> result) {
  /** Draws an amendment of {@code current}, which is null if the document does not exist. */
  static RandomAmendment draw(
      RandomSchema schema, RandomChoices draws, Object id, Map<String, Object> current) {
    if (current == null) {
      Map<String, Object> document = schema.drawDocument(draws, id);
      return new RandomAmendment(Map.of("create", document), new HashMap<>(document));
    }
    if (draws.drawBernoulli(10)) {
      return new RandomAmendment(Map.of("drop", true), null);
    }
    Map<String, Object> result = new HashMap<>(current);
    Map<String, Object> upserts = new TreeMap<>();
    Map<String, Object> deletes = new TreeMap<>();
    for (String name : draws.drawSubset(List.copyOf(schema.collections().keySet()), 60)) {
      List<Column> columns = schema.collections().get(name);
      Map<Object, Map<String, Object>> items = new TreeMap<>(ValueType.ORDER);
      RandomSchema.getItems(current, name).forEach(item -> items.put(item.get("k"), item));
      List<Object> upserted = new ArrayList<>();
      List<Object> deleted = new ArrayList<>();
      for (Object key : draws.drawSubset(columns.getFirst().values(), 30)) {
        Map<String, Object> existing = items.get(key);
        if (existing != null && draws.drawBernoulli(40)) {
          items.remove(key);
          deleted.add(key);
        } else if (existing != null || draws.drawBernoulli(30)) {
          Map<String, Object> fields =
              RandomSchema.drawRow(
                  draws, existing == null ? columns : draws.drawSubset(columns, 50));
          fields.put("k", key);
          upserted.add(fields);
          Map<String, Object> merged = new HashMap<>(existing == null ? Map.of() : existing);
          merged.putAll(fields);
          items.put(key, merged);
        }
      }
      upserts.put(name, upserted);
      deletes.put(name, deleted);
      result.put(name, List.copyOf(items.values()));
    }
    upserts.values().removeIf(List.of()::equals);
    deletes.values().removeIf(List.of()::equals);
    List<Column> setColumns = draws.drawSubset(schema.header(), 30);
    boolean isEmpty = setColumns.isEmpty() && upserts.isEmpty() && deletes.isEmpty();
    Map<String, Object> set = RandomSchema.drawRow(draws, isEmpty ? schema.header() : setColumns);
    result.putAll(set);
    Map<String, Object> changes =
        new TreeMap<>(Map.of("set", set, "upsert", upserts, "delete", deletes));
    changes.values().removeIf(Map.of()::equals);
    return new RandomAmendment(changes, result);
  }
}
