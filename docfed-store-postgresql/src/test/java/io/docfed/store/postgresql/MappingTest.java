package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.LATEST;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.RandomStoreWorkload;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Id offsets and prefixes, shared codes, formatted dates, null constants, and advice on indexes.
 */
class MappingTest extends ReadOnlyFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BIGINT  | offset: 1000 | 1001 1002 1010 | 1003 | 1020 | 0 999 1000 1002 1003 2000
          VARCHAR | prefix: S-   | S-1 S-10 S-2   | S-3  | S-20 | N-5 S S- S-1 S-10 S-11 S-x S. T
          """)
  void translatesIds(
      String type,
      String mapping,
      String storedIds,
      String createdId,
      String importedId,
      String bounds,
      @TempDir Path directory) {
    TestSource source =
        new TestSource(
            SERVER,
            "CREATE TABLE orders (id integer PRIMARY KEY, v integer NOT NULL); INSERT INTO orders VALUES (1, 1), (2, 2), (10, 10)",
            "identity: {id: %s}, fields: {v: INTEGER}".formatted(type),
            "SELECT id, v FROM orders");
    Function<String, DocumentId> parseId =
        text -> type.equals("BIGINT") ? DocumentId.of(Long.parseLong(text)) : DocumentId.of(text);
    Function<String, IdList> parseIds =
        text -> IdList.copyOf(Splitter.on(' ').splitToStream(text).map(parseId).toList());
    IdList ids = parseIds.apply(storedIds);
    IdList probedIds = parseIds.apply(bounds);
    String options = "mapping: {orders: {identity: {%s}}}".formatted(mapping);
    for (boolean isReadOnly : List.of(true, false)) {
      try (Store store =
          isReadOnly ? source.openReadOnly(options) : source.openManaged(options, directory)) {
        for (DocumentId bound : probedIds) {
          for (IdRange range : List.of(IdRange.atLeast(bound), IdRange.below(bound))) {
            assertThat(findIds(store, Selection.of().withRange(range)))
                .as("%s", range)
                .isEqualTo(ids.within(range));
          }
        }
        assertThat(findIds(store, Selection.of().withIds(probedIds)))
            .isEqualTo(ids.intersect(probedIds));
        RowProjection projection =
            RowProjection.of(source.schema.getHeader(), List.of(source.getField("v")));
        assertThat(
                store
                    .fetch(
                        new Subquery.Fetch(probedIds.union(ids), List.of(projection), null, 1000),
                        LATEST)
                    .getIdsWithRows())
            .isEqualTo(ids);
        assertThat(store.getStatistics(10, LATEST).idRange()).isEqualTo(ids.getRange());
      }
    }
    try (Store store = source.openManaged(options, directory)) {
      Function<DocumentId, DocumentChange> create =
          id -> new DocumentChange(id, List.of(new RowChange(0, null, Row.of(5L, 7L))));
      assertFails(
          () -> store.checkChanges(List.of(create.apply(probedIds.getFirst()))),
          ErrorCode.INVALID_REQUEST,
          "its ids");
      store.write(createWrite(5, create.apply(parseId.apply(createdId))));
      RandomStoreWorkload.stage(
          store,
          "import",
          List.of(new Document(parseId.apply(importedId), List.of(List.of(Row.of(null, 7L))))));
      store.write(createAttach(6, "import"));
      assertThat(source.findIds(store, new FieldFilter.Range(Schema.VERSION_FIELD, 5, 6)))
          .containsExactlyInAnyOrder(createdId, importedId);
    }
    assertThat(SERVER.queryStrings(source.database, "SELECT id FROM orders WHERE v = 7 ORDER BY 1"))
        .containsExactly("3", "20");
  }

  private static IdList findIds(Store store, Selection selection) {
    return store
        .find(new Subquery.Find(selection, Order.IDENTITY_ASCENDING, 100, List.of()), LATEST)
        .ids();
  }

  @Test
  void readsTwoCodesAsOneValue(@TempDir Path directory) {
    TestSource source = createSource("text", "INTEGER", "'a', 'c', 'b', 'a'");
    String options = "mapping: {orders: {fields: {v: {codes: {a: 7, b: 7, c: 8}}}}}";
    try (Store store = source.openReadOnly(options)) {
      assertThat(source.findIds(store, FieldFilter.In.of(source.getField("v"), 7L)))
          .containsExactly("1", "3", "4");
      assertThat(
              store
                  .find(
                      new Subquery.Find(
                          Selection.of(), new Order(source.getField("v"), false), 2, List.of()),
                      LATEST)
                  .ids())
          .containsExactly(DocumentId.of(3), DocumentId.of(4));
    }
    assertFails(
        () -> source.openManaged(options, directory),
        ErrorCode.SOURCE_ERROR,
        "has the same value as a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          char(8) | YYYYMMDD   | '20260301', '20251231', '20260228'       | '20260230'
          integer | yyyymmdd   | 20260301, 20251231, 20260228             | 20260230
          text    | DD.MM.YYYY | '01.03.2026', '31.12.2025', '28.02.2026' | '29.02.2026'
          """)
  void readsAndWritesFormattedDates(
      String columnType,
      String format,
      String values,
      String invalidValue,
      @TempDir Path directory) {
    TestSource source = createSource(columnType, "DATE", values);
    String options = "mapping: {orders: {fields: {v: {format: %s}}}}".formatted(format);
    FieldFilter thisYear = source.createRange("v", "2026-01-01", "9999-12-31");
    try (Store store = source.openReadOnly(options)) {
      assertThat(source.readValues(store, "v"))
          .containsExactly("2026-03-01", "2025-12-31", "2026-02-28");
      assertThat(source.findIds(store, thisYear)).containsExactly("1", "3");
      assertThat(
              store
                  .find(
                      new Subquery.Find(
                          Selection.of(), new Order(source.getField("v"), false), 1, List.of()),
                      LATEST)
                  .ids())
          .containsExactly(DocumentId.of(2));
      source.execute("INSERT INTO orders VALUES (9, %s)".formatted(invalidValue));
      assertFails(
          () -> source.findIds(store, thisYear),
          ErrorCode.SOURCE_ERROR,
          "is not a date in the format");
    }
    assertFails(() -> source.openManaged(options, directory), ErrorCode.SOURCE_ERROR, "document 9");
    source.execute("DELETE FROM orders WHERE id = 9");
    Object date = source.parseValue("v", "2027-01-02");
    try (Store store = source.openManaged(options, directory)) {
      store.write(
          createWrite(
              5,
              new DocumentChange(
                  DocumentId.of(4), List.of(new RowChange(0, null, Row.of(5L, date))))));
      assertThat(source.findIds(store, FieldFilter.In.of(source.getField("v"), date)))
          .containsExactly("4");
    }
  }

  @Test
  void readsNullConstantInsteadOfTheColumn() {
    String options = "mapping: {orders: {fields: {v: {constant: null}}}}";
    TestSource source = createSource("integer", "INTEGER?", "7");
    try (Store store = source.openReadOnly(options)) {
      assertThat(source.readValues(store, "v")).containsExactly("null");
      assertThat(source.findIds(store, source.createRange("v", "0", "9"))).isEmpty();
    }
    assertFails(
        () -> createSource("integer", "INTEGER", "7").openReadOnly(options),
        ErrorCode.SOURCE_ERROR,
        "is null, but the field is required");
  }

  @Test
  void namesMissingIndexesOfTablesAndViews() {
    Federation federation =
        FederationLoader.parse(
            "{document: orders, identity: {id: BIGINT}, fields: {kind: 'INTEGER?', total: 'INTEGER?'}, sources: {shop:"
                + " {view: 'SELECT * FROM orders', capabilities: {equality: [kind], range: [total]}}}}");
    String database =
        SERVER.createDatabase(
            "CREATE TABLE orders (id bigint NOT NULL, kind integer, total integer); CREATE INDEX ON orders (kind, id);"
                + " CREATE VIEW recent AS SELECT * FROM orders WHERE kind > 0");
    Function<String, List<String>> check =
        table ->
            new PostgresStoreProvider()
                .checkSource(
                    federation.getSchema(),
                    SERVER.configureShard(
                        federation.getSources().getFirst(),
                        database,
                        true,
                        "{mapping: {orders: {name: %s}}}".formatted(table)),
                    false);
    assertThat(check.apply("orders"))
        .containsExactly(
            "no index of \"orders\" starts with id, so every fetch scans it",
            "the filters on \"orders\" lack indexes that begin with (total), (kind, total)");
    assertThat(check.apply("recent"))
        .anyMatch(warning -> warning.startsWith("no index of \"recent\" starts with id"));
    SERVER.execute(
        database,
        "CREATE INDEX ON orders (id); CREATE INDEX ON orders (total); CREATE INDEX ON orders (kind, total, id)");
    assertThat(check.apply("orders")).isEmpty();
    assertThat(check.apply("recent")).isEmpty();
  }
}
