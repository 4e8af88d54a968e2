package io.docfed.systemtests.differential;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * A random document type named {@code docs} with the identity {@code id}. A document is a map from
 * field name to value, in which a collection is a list of maps sorted by key.
 *
 * @param header the first column is required, and may partition the documents
 * @param collections the first column of each is its key, and the second is required
 */
record RandomSchema(Column identity, List<Column> header, Map<String, List<Column>> collections) {
  static RandomSchema draw(RandomChoices draws, int idCount) {
    Map<String, List<Column>> collections = new TreeMap<>();
    for (int index = draws.drawInt(1, 3); index > 0; index--) {
      ValueType keyType =
          draws.drawOneOf(ValueType.SMALL_INTEGER, ValueType.BIGINT, ValueType.VARCHAR);
      List<Column> columns = new ArrayList<>();
      columns.add(new Column("k", keyType, false, keyType.getStorableValues()));
      columns.addAll(drawColumns(draws, "f", draws.drawInt(2, 4)));
      collections.put("items" + index, columns);
    }
    return new RandomSchema(
        drawIdentity(draws, idCount), drawColumns(draws, "h", draws.drawInt(3, 7)), collections);
  }

  private static List<Column> drawColumns(RandomChoices draws, String prefix, int count) {
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      ValueType type =
          index == 0
              ? draws.drawOneOf(ValueType.VARCHAR, ValueType.SMALL_INTEGER, ValueType.DATE)
              : draws.drawBernoulli(25) ? ValueType.VARCHAR : draws.drawOneOf(ValueType.values());
      columns.add(
          new Column(
              prefix + index,
              type,
              index > 0 && draws.drawBernoulli(40),
              draws.shuffleCopy(type.getStorableValues())));
    }
    return columns;
  }

  /** Draws text ids, dense numbers, clusters of numbers, or numbers spread over the whole range. */
  private static Column drawIdentity(RandomChoices draws, int idCount) {
    Set<Object> ids = new TreeSet<>(ValueType.ORDER);
    if (draws.drawBernoulli(25)) {
      List<Object> parts = ValueType.VARCHAR.getStorableValues().stream().skip(1).toList();
      while (ids.size() < idCount) {
        ids.add(
            draws.drawFrom(parts)
                + ""
                + (draws.drawBernoulli(10) ? "" : draws.drawInt(0, idCount)));
      }
      return new Column("id", ValueType.VARCHAR, false, draws.shuffleCopy(ids));
    }
    int jumpPercent = draws.drawOneOf(0, 2, 100);
    if (jumpPercent > 0) {
      LongStream.of(0, (1L << 53) + 1, Long.MAX_VALUE)
          .forEach(id -> ids.add(BigDecimal.valueOf(id)));
    }
    long id = 0;
    while (ids.size() < idCount) {
      id =
          draws.drawBernoulli(jumpPercent)
              ? draws.drawNonNegativeLong() >>> draws.drawOneOf(0, 0, 20, 31, 45)
              : id + draws.drawInt(1, 3);
      ids.add(BigDecimal.valueOf(id));
    }
    return new Column("id", ValueType.BIGINT, false, draws.shuffleCopy(ids));
  }

  Map<String, Object> drawDocument(RandomChoices draws, Object id) {
    Map<String, Object> document = drawRow(draws, header);
    document.put("id", id);
    collections.forEach(
        (name, columns) -> {
          Map<Object, Map<String, Object>> items = new TreeMap<>(ValueType.ORDER);
          for (int count = draws.drawOneOf(0, 0, 1, 1, 2, 3, 12); count > 0; count--) {
            Map<String, Object> item = drawRow(draws, columns);
            items.put(item.get("k"), item);
          }
          document.put(name, List.copyOf(items.values()));
        });
    return document;
  }

  static Map<String, Object> drawRow(RandomChoices draws, List<Column> columns) {
    Map<String, Object> row = new LinkedHashMap<>();
    columns.forEach(column -> row.put(column.name(), column.drawValue(draws)));
    return row;
  }

  String drawCollection(RandomChoices draws) {
    return draws.drawFrom(List.copyOf(collections.keySet()));
  }

  @SuppressWarnings("unchecked") // A collection's value is always a list of rows.
  static List<Map<String, Object>> getItems(Map<String, Object> document, String collection) {
    return (List<Map<String, Object>>) document.get(collection);
  }
}
