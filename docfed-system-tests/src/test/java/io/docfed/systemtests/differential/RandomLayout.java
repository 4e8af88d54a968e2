package io.docfed.systemtests.differential;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A random division of a schema between sources with random capabilities. */
final class RandomLayout {
  /** A view's condition as SQL, empty if it has none, and as a test of a header or item. */
  private record Selection(String sql, Predicate<Map<String, Object>> test) {
    static final Selection ALL = new Selection("", _ -> true);
  }

  private record SourceView(
      List<Column> fields, List<String> collections, Selection documents, Selection items) {}

  private final RandomSchema schema;
  private final RandomChoices draws;
  private final List<Column> rootFields;
  private final Map<String, SourceView> views = new TreeMap<>();

  RandomLayout(RandomSchema schema, RandomChoices draws) {
    this.schema = schema;
    this.draws = draws;
    List<Column> header = schema.header();
    int rootSize = draws.drawBernoulli(50) ? header.size() : draws.drawInt(1, header.size() - 1);
    rootFields = header.subList(0, rootSize);
    List<String> withRoot = new ArrayList<>();
    List<String> withRemainder = new ArrayList<>();
    List<String> shared = new ArrayList<>();
    for (String collection : schema.collections().keySet()) {
      switch (draws.drawInt(0, 5)) {
        case 0 -> withRoot.add(collection);
        case 1 -> withRemainder.add(collection);
        case 2 -> shared.add(collection);
        default -> {
          Column column = schema.collections().get(collection).get(draws.drawOneOf(0, 1, 1));
          for (Selection items :
              drawPartition(collection + ".", column, draws.drawOneOf(1, 2, 3))) {
            addView(
                collection, new SourceView(List.of(), List.of(collection), Selection.ALL, items));
          }
        }
      }
    }
    for (Selection documents : drawPartition("", header.getFirst(), draws.drawOneOf(1, 2, 3, 4))) {
      addView("root", new SourceView(rootFields, withRoot, documents, Selection.ALL));
    }
    List<Column> remainder = header.subList(rootSize, header.size());
    boolean canPartitionRemainder =
        !remainder.isEmpty()
            && !remainder.getFirst().nullable()
            && remainder.getFirst().type() != ValueType.BOOLEAN;
    for (Selection documents :
        canPartitionRemainder
            ? drawPartition("", remainder.getFirst(), draws.drawOneOf(1, 2))
            : List.of(Selection.ALL)) {
      addView("rest", new SourceView(remainder, withRemainder, documents, Selection.ALL));
    }
    addView("shared", new SourceView(List.of(), shared, Selection.ALL, Selection.ALL));
  }

  /** Returns the header fields that are stored with the first. */
  List<Column> getRootFields() {
    return rootFields;
  }

  List<String> getSourceNames() {
    return List.copyOf(views.keySet());
  }

  /**
   * Returns what the other sources hold of a document while {@code source} is stopped, or nothing
   * if that source holds part of its header.
   */
  Optional<Bindings> removeSource(Map<String, Object> document, String source) {
    SourceView view = views.get(source);
    if (!view.fields.isEmpty()) {
      return view.documents.test.test(document)
          ? Optional.empty()
          : Optional.of(Bindings.of(document));
    }
    Map<String, Object> remainder = new HashMap<>(document);
    for (String collection : view.collections) {
      remainder.put(
          collection,
          RandomSchema.getItems(document, collection).stream()
              .filter(view.items.test.negate())
              .toList());
    }
    return Optional.of(new Bindings(Map.of("d", remainder), Set.copyOf(view.collections)));
  }

  /** Draws the capabilities, shards and indexes, and returns the federation file. */
  ObjectNode drawFederation() {
    ObjectNode federation = Json.createObject().put("document", "docs");
    putColumns(federation.putObject("identity"), List.of(schema.identity()));
    putColumns(federation.putObject("fields"), schema.header());
    schema
        .collections()
        .forEach(
            (name, columns) ->
                putColumns(federation.withObjectProperty("collections").putObject(name), columns));
    int typicalPercent = draws.drawOneOf(0, 50, 50, 80, 100);
    views.forEach(
        (name, view) ->
            federation
                .withObjectProperty("sources")
                .set(
                    name,
                    drawSource(
                        name,
                        view,
                        draws.drawBernoulli(75) ? typicalPercent : draws.drawInt(0, 100))));
    return federation;
  }

  private ObjectNode drawSource(String name, SourceView view, int capabilityPercent) {
    String selectList =
        Stream.concat(view.fields.stream().map(Column::name), view.collections.stream())
            .collect(Collectors.joining(", "));
    String condition = view.documents.sql + view.items.sql;
    ObjectNode source =
        Json.createObject()
            .put(
                "view",
                "SELECT id, "
                    + selectList
                    + " FROM docs"
                    + (condition.isEmpty() ? "" : " WHERE " + condition))
            .put("shards", draws.drawOneOf(1, 1, 1, 2, 3));
    ObjectNode capabilities =
        source
            .putObject("capabilities")
            .put("count", draws.drawBernoulli(capabilityPercent))
            .put("aggregates", draws.drawBernoulli(capabilityPercent));
    if (draws.drawBernoulli(30)) {
      capabilities.put("max_bound_ids", draws.drawOneOf(7, 50, 1000));
    }
    ObjectNode store = source.putObject("store");
    List<String> filterable = new ArrayList<>();
    Map<String, List<Column>> fragments = new TreeMap<>(Map.of("", view.fields));
    view.collections.forEach(
        collection -> fragments.put(collection + ".", schema.collections().get(collection)));
    fragments.forEach(
        (prefix, columns) -> {
          for (Column column : columns) {
            String field = prefix + column.name();
            for (String filter :
                draws.drawSubset(
                    List.of("equality", column.type() == ValueType.VARCHAR ? "prefix" : "range"),
                    capabilityPercent)) {
              capabilities.withArrayProperty(filter).add(field);
              filterable.add(field);
              if (filter.equals("range")
                  && prefix.isEmpty()
                  && !column.nullable()
                  && draws.drawBernoulli(80)) {
                capabilities.withArrayProperty("top_k").add(field);
              }
            }
            if (!prefix.isEmpty() && column.type().isNumeric() && draws.drawBernoulli(40)) {
              store.withArrayProperty("stored_sums").add(field);
            }
          }
          if (columns.size() > 1 && draws.drawBernoulli(40)) {
            ArrayNode index = store.withArrayProperty("composite_indexes").addArray();
            draws
                .shuffleCopy(columns)
                .subList(0, 2)
                .forEach(column -> index.add(prefix + column.name()));
          }
        });
    if (!name.startsWith("root") && draws.drawBernoulli(40)) {
      ArrayNode bindings = capabilities.putArray("required_binding").add("id");
      draws.drawSubset(filterable.stream().distinct().toList(), 30).forEach(bindings::add);
    }
    return source;
  }

  private void addView(String namePrefix, SourceView view) {
    if (!view.fields.isEmpty() || !view.collections.isEmpty()) {
      views.put(namePrefix + "-" + views.size(), view);
    }
  }

  /** Splits a column's values into {@code count} lists or ranges. */
  private List<Selection> drawPartition(String prefix, Column column, int count) {
    if (count == 1) {
      return List.of(Selection.ALL);
    }
    boolean byRange = column.type() != ValueType.VARCHAR && draws.drawBernoulli(50);
    List<Object> values =
        byRange ? column.type().getStorableValues() : draws.shuffleCopy(column.values());
    String field = prefix + column.name();
    List<Selection> selections = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int end = (index + 1) * values.size() / count;
      List<Object> members = values.subList(index * values.size() / count, end);
      List<String> conditions = new ArrayList<>();
      if (!byRange) {
        conditions.add(
            members.stream()
                .map(ValueType::formatLiteral)
                .collect(Collectors.joining(", ", field + " IN (", ")")));
      }
      if (byRange && index > 0) {
        conditions.add(field + " >= " + ValueType.formatLiteral(members.getFirst()));
      }
      if (byRange && end < values.size()) {
        conditions.add(field + " < " + ValueType.formatLiteral(values.get(end)));
      }
      selections.add(
          new Selection(
              String.join(" AND ", conditions), row -> members.contains(row.get(column.name()))));
    }
    return selections;
  }

  private static void putColumns(ObjectNode fields, List<Column> columns) {
    columns.forEach(
        column ->
            fields.put(column.name(), column.type().sqlName + (column.nullable() ? "?" : "")));
  }
}
