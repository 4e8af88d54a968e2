package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.ValueParser;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** One source on a new database, described by the SQL that fills it and a federation's YAML. */
final class TestSource {
  static final ReadOptions LATEST = ReadOptions.createLatest(Deadline.createUnlimited());

  final String database;
  final Schema schema;
  private final TestServer server;
  private final Source source;

  /** The federation's document is {@code orders}, and its only source has the given view. */
  TestSource(TestServer server, String sql, String schemaYaml, String view) {
    this(server.createDatabase(sql), server, schemaYaml, view);
  }

  private TestSource(String database, TestServer server, String schemaYaml, String view) {
    this.server = server;
    this.database = database;
    Federation federation =
        FederationLoader.parse(
            "{document: orders, %s, sources: {shop: {view: \"%s\"}}}".formatted(schemaYaml, view));
    schema = federation.getSchema();
    source = federation.getSources().getFirst();
  }

  /** Returns the source on the same database, after an edit of the federation. */
  TestSource withSchema(String schemaYaml, String view) {
    return new TestSource(database, server, schemaYaml, view);
  }

  Store openReadOnly(String options) {
    return new PostgresStoreProvider()
        .open(schema, configureShard(true, options), server.getNodeDirectory(database), true);
  }

  Store openManaged(String options, Path directory) {
    return new PostgresStoreProvider()
        .open(schema, configureShard(false, options), directory, true);
  }

  Shard configureShard(boolean readOnly, String options) {
    return server.configureShard(source, database, readOnly, "{" + options + "}");
  }

  void execute(String sql) {
    server.execute(database, sql);
  }

  Field getField(String name) {
    return schema.getHeader().getField(name);
  }

  Object parseValue(String fieldName, String text) {
    return ValueParser.parse(fieldName, getField(fieldName).type(), text);
  }

  FieldFilter createRange(String fieldName, String min, String max) {
    return new FieldFilter.Range(
        getField(fieldName), (Long) parseValue(fieldName, min), (Long) parseValue(fieldName, max));
  }

  List<String> findIds(Store store, FieldFilter... filters) {
    return findIds(store, Selection.of(Atom.of(schema.getHeader(), filters)));
  }

  List<String> findIds(Store store, Selection selection) {
    return store
        .find(new Subquery.Find(selection, Order.IDENTITY_ASCENDING, 1000, List.of()), LATEST)
        .ids()
        .toList()
        .stream()
        .map(DocumentId::toString)
        .toList();
  }

  /** Returns a header field's SQL values as text, in identity order. */
  List<String> readValues(Store store, String fieldName) {
    Field field = getField(fieldName);
    Column column =
        store
            .find(
                new Subquery.Find(
                    Selection.of(),
                    Order.IDENTITY_ASCENDING,
                    1000,
                    List.of(new Output.HeaderValue(field))),
                LATEST)
            .columns()
            .getFirst();
    return IntStream.range(0, column.size())
        .mapToObj(i -> String.valueOf(field.type().toSqlValue(column.get(i))))
        .toList();
  }

  static void assertFails(Runnable action, ErrorCode code, String... messageParts) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            DocfedException.class, e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo(code))
        .hasMessageContainingAll(messageParts);
  }
}
