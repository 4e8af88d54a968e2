package io.docfed.source.store.conformance;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Draws documents and changes for a source of {@link TestCatalog}. Values are skewed, and include
 * those that collations and number conversions get wrong.
 */
public final class RandomDocuments {
  private static final List<String> EDGE_CASE_STRINGS =
      List.of(
          "",
          "a",
          "a ",
          "A",
          "b",
          "B",
          "ACME",
          "acme",
          "a%",
          "a_",
          "a\\",
          "it's",
          "\"q\"",
          "\u00e9",
          "e\u0301",
          "\uFFFD",
          "\uD83D\uDE00",
          "$x.y");
  private static final List<Long> EXTREME_NUMBERS =
      List.of(Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE - 1, (1L << 53) + 1, -1L, 0L);
  private static final long FIRST_TIMESTAMP = 1_700_000_000_000_000L;
  private static final long MICROS_PER_HOUR = 3_600_000_000L;
  private static final int LARGE_DOCUMENT_INVERSE_PROBABILITY = 150;

  private final Schema schema;
  private final Source source;
  private final Random random;
  private final int idCount;
  private final long idSpacing;
  private final int largeRowCount;

  /**
   * Creates a generator.
   *
   * @param idCount ids are numbered 0..idCount-1
   * @param largeRowCount the most items in one collection
   */
  public RandomDocuments(
      Schema schema, Source source, Random random, int idCount, int largeRowCount) {
    this.schema = schema;
    this.source = source;
    this.random = random;
    this.idCount = idCount;
    this.largeRowCount = largeRowCount;
    idSpacing = random.nextBoolean() ? 1 : 1L << random.nextInt(1, 48);
  }

  public Source getSource() {
    return source;
  }

  public Random getRandom() {
    return random;
  }

  public int getIdCount() {
    return idCount;
  }

  public DocumentId getId(int number) {
    if (schema.identityType().isText()) {
      return DocumentId.of(EDGE_CASE_STRINGS.get(number % EDGE_CASE_STRINGS.size()) + number);
    }
    return DocumentId.of(number == idCount - 1 ? Long.MAX_VALUE : number * idSpacing);
  }

  public DocumentId nextId() {
    return getId(random.nextInt(idCount));
  }

  /** Returns a non-empty document, with a header if the source holds headers. */
  public Document nextDocument(int number) {
    List<List<Row>> rows =
        new ArrayList<>(Collections.nCopies(schema.fragments().size(), List.of()));
    for (FragmentView view : source.views()) {
      int rowCount =
          view.fragment().isHeader()
              ? 1
              : random.nextInt(LARGE_DOCUMENT_INVERSE_PROBABILITY) == 0
                  ? random.nextInt(largeRowCount)
                  : nextSkewed(8);
      TreeMap<Object, Row> byKey = new TreeMap<>(Values::compare);
      for (int i = 0; i < rowCount; i++) {
        Row row = nextRow(view, number, rowCount * 2);
        byKey.put(row.getKey(), row);
      }
      rows.set(view.fragment().index(), List.copyOf(byKey.values()));
    }
    Document document = new Document(getId(number), rows);
    return document.isEmpty() ? nextDocument(number) : document;
  }

  /** Creates the document if current is null, and otherwise drops or amends it. */
  public DocumentChange nextChange(int number, @Nullable Document current) {
    List<RowChange> changes = new ArrayList<>();
    Document created = current == null ? nextDocument(number) : null;
    boolean drops = random.nextInt(12) == 0;
    for (FragmentView view : source.views()) {
      int fragmentIndex = view.fragment().index();
      if (current == null) {
        created
            .getRows(view.fragment())
            .forEach(row -> changes.add(new RowChange(fragmentIndex, null, row)));
      } else if (drops) {
        current
            .getRows(view.fragment())
            .forEach(row -> changes.add(new RowChange(fragmentIndex, row, null)));
      } else if (view.fragment().isHeader()) {
        changes.add(new RowChange(fragmentIndex, current.getHeader(), nextRow(view, number, 1)));
      } else {
        changes.addAll(nextItemChanges(view, number, current.getRows(view.fragment())));
      }
    }
    Collections.shuffle(changes, random);
    return new DocumentChange(getId(number), changes);
  }

  /** Returns a non-null value, as the document with the number could hold it. */
  public Object nextValue(Field field, int number) {
    return switch (field.type().kind()) {
      case BOOLEAN -> (long) random.nextInt(2);
      case INTEGER ->
          random.nextInt(200) == 0 ? (long) Integer.MIN_VALUE : (long) nextSkewed(40) - 3;
      case BIGINT ->
          field.equals(Schema.VERSION_FIELD)
              ? 1 + random.nextLong(1000)
              : random.nextInt(60) == 0 ? pick(EXTREME_NUMBERS) : random.nextLong(1000);
      case DECIMAL -> (long) nextSkewed(1_000_000) - 20;
      case DATE -> 19_000L + number / 50 + random.nextInt(3);
      case TIMESTAMP ->
          FIRST_TIMESTAMP + (number + random.nextInt(20)) * MICROS_PER_HOUR + random.nextInt(2);
      case VARCHAR -> nextString(field);
      default -> throw field.type().createNotStoredError();
    };
  }

  public <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns a log-uniform number in 0..bound-1. */
  public int nextSkewed(int bound) {
    return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
  }

  private String nextString(Field field) {
    if (random.nextInt(15) == 0) {
      return pick(EDGE_CASE_STRINGS);
    }
    return switch (field.name()) {
      case "reference" -> Long.toString(random.nextLong(1L << 50), 36);
      case "description" ->
          "part of kind " + nextSkewed(30) + " " + Integer.toString(random.nextInt(1 << 24), 36);
      case "note" -> random.nextInt(1 << 20) + " " + "x".repeat(nextSkewed(300));
      case "product" -> "P" + (100_000 + nextSkewed(500) * 137);
      default -> "value-" + nextSkewed(12);
    };
  }

  private List<RowChange> nextItemChanges(FragmentView view, int number, List<Row> rows) {
    Map<Object, RowChange> byKey = new HashMap<>();
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      Row drawn = nextRow(view, number, rows.size() * 2 + 3);
      Row before =
          rows.stream().filter(row -> row.getKey().equals(drawn.getKey())).findAny().orElse(null);
      byKey.put(
          drawn.getKey(),
          new RowChange(
              view.fragment().index(),
              before,
              before != null && random.nextBoolean() ? null : drawn));
    }
    return List.copyOf(byKey.values());
  }

  private Row nextRow(FragmentView view, int number, int keyCount) {
    Object[] values = new Object[view.fragment().fields().size()];
    for (Field field : view.fields()) {
      values[field.index()] =
          field.nullable() && random.nextInt(4) == 0 ? null : nextValue(field, number);
    }
    if (!view.fragment().isHeader()) {
      int key = random.nextInt(keyCount);
      values[0] =
          !view.fragment().getKeyField().type().isText()
              ? (Object) (key - 2L)
              : EDGE_CASE_STRINGS.get(key % EDGE_CASE_STRINGS.size())
                  + (key < EDGE_CASE_STRINGS.size() ? "" : key);
    }
    return new Row(values);
  }
}
