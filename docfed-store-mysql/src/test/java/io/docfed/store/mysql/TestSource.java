package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.change.RowKey;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.capture.CapturedRow;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ChangeStream;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.OwnerDatabase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A live source on a new database, and a mirror on the heap that follows it. The document is {@code
 * orders}.
 */
final class TestSource implements AutoCloseable {
  static final String ORDER_SCHEMA =
      "identity: {id: BIGINT}, fields: {amount: 'BIGINT?'}, collections: {items: {number: INTEGER, quantity: 'BIGINT?'}}";
  static final String ORDER_TABLES =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint, clerk varchar(20) DEFAULT 'unmapped');
      CREATE TABLE items (id bigint, number int, quantity bigint, PRIMARY KEY (id, number));
      INSERT INTO orders (id, amount) VALUES (1, 10), (2, 20); INSERT INTO items VALUES (1, 1, 5), (1, 2, 6), (2, 1, 7);""";

  private record Checkpoint(byte[] position, NavigableMap<RowKey, CapturedRow> rows) {}

  final TestServer server;
  final String databaseName;
  final List<String> tokens = new ArrayList<>();
  private final long clusterId = ThreadLocalRandom.current().nextLong();
  private final NavigableMap<RowKey, CapturedRow> rows = new TreeMap<>();
  private final String schemaYaml;
  private Schema schema;
  private OwnerDatabase database;
  private ChangeStream stream;
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private String viewCondition = "";
  private String otherSources = "";

  TestSource(TestServer server, String statements, String schemaYaml, String options) {
    this.server = server;
    this.schemaYaml = schemaYaml;
    databaseName = server.createDatabase(statements);
    configure("", "url: '%s', user: root, %s".formatted(server.getUrl(databaseName), options));
  }

  /** Returns a source that has loaded {@link #ORDER_TABLES} after the further statements. */
  static TestSource loadOrders(TestServer server, String statements) {
    TestSource source = new TestSource(server, ORDER_TABLES + statements, ORDER_SCHEMA, "");
    source.load();
    return source;
  }

  void configure(String sourceOptions, String storeOptions) {
    String collections =
        Stream.of("items", "notes", "tags")
            .filter(schemaYaml::contains)
            .map(name -> ", " + name)
            .collect(Collectors.joining());
    Federation federation =
        FederationLoader.parse(
            "{document: orders, %s, sources: {%s %s: {view: 'SELECT *%s FROM orders %s', mode: live, %s store: {type: mysql, options: {%s}}}}}"
                .formatted(
                    schemaYaml,
                    otherSources,
                    databaseName,
                    collections,
                    viewCondition,
                    sourceOptions,
                    storeOptions));
    schema = federation.getSchema();
    database = CaptureProvider.forSource(schema, federation.findSource(databaseName));
  }

  /** Makes later configurations give the items from a number on to another source. */
  void limitItems(int endNumber) {
    viewCondition = "WHERE items.number < " + endNumber;
    otherSources =
        "archive: {view: 'SELECT id, items FROM orders WHERE items.number >= %d'},"
            .formatted(endNumber);
  }

  Schema getSchema() {
    return schema;
  }

  OwnerDatabase getDatabase() {
    return database;
  }

  ChangeStream getStream() {
    return stream;
  }

  void execute(String statements) {
    server.execute(databaseName, statements);
  }

  void load() {
    close();
    rows.clear();
    checkpoints.clear();
    stream = database.createStream(clusterId, Deadline.createUnlimited());
    for (boolean hasNext = true; hasNext; ) {
      hasNext = stream.scanNextRange(rows::put);
    }
    passBarrier();
  }

  /** Continues at the last position with a new stream. */
  void resume() {
    resumeEarlier(0);
  }

  /** Continues as if up to so many of the last commits had been lost. */
  void resumeEarlier(int lostCount) {
    close();
    checkpoints.subList(Math.max(1, checkpoints.size() - lostCount), checkpoints.size()).clear();
    rows.clear();
    rows.putAll(checkpoints.getLast().rows());
    stream = database.resumeStream(clusterId, checkpoints.getLast().position(), Deadline.createUnlimited());
  }

  void passBarrier() {
    String token = UUID.randomUUID().toString();
    stream.emitBarrier(token);
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    for (ChangeEvent event = null;
        !(event instanceof ChangeEvent.Commit && tokens.remove(token)); ) {
      deadline.check();
      event = stream.pollEvent(Duration.ofMillis(50));
      applyEvent(event);
    }
    stream.verifyContinuity();
  }

  private void applyEvent(ChangeEvent event) {
    switch (event) {
      case null -> {}
      case ChangeEvent.Upsert upsert -> rows.put(upsert.key(), upsert.row());
      case ChangeEvent.Delete delete -> rows.remove(delete.key());
      case ChangeEvent.DeleteItems delete ->
          rows.keySet()
              .removeIf(
                  key ->
                      key.fragmentIndex() == delete.fragmentIndex()
                          && delete.id().equals(key.id()));
      case ChangeEvent.Truncate truncate ->
          rows.keySet().removeIf(key -> key.fragmentIndex() == truncate.fragmentIndex());
      case ChangeEvent.Barrier barrier -> tokens.add(barrier.token());
      case ChangeEvent.Commit commit -> checkpoints.add(new Checkpoint(commit.position(), new TreeMap<>(rows)));
    }
  }

  /** Passes a barrier, and returns each row as its id and values, separated by a vertical bar. */
  List<String> readMirror() {
    passBarrier();
    return rows.entrySet().stream()
        .map(entry -> formatRow(entry.getKey(), entry.getValue()))
        .toList();
  }

  private String formatRow(RowKey key, CapturedRow row) {
    StringJoiner line =
        new StringJoiner("|").add(key.id() == null ? "invalid" : key.id().toString());
    for (Field field : schema.getFragment(key.fragmentIndex()).fields()) {
      if (!field.equals(Schema.VERSION_FIELD)) {
        line.add(
            row.isKnown(field)
                ? String.valueOf(field.type().toSqlValue(row.values().get(field)))
                : "invalid");
      }
    }
    return line.toString();
  }

  void assertMirrorEqualsOrders() {
    assertThat(readMirror())
        .containsExactlyInAnyOrderElementsOf(
            server.queryLines(
                databaseName,
                "SELECT id, amount FROM orders; SELECT id, number, quantity FROM items"));
  }

  /** Asserts that the stream, and a resumed one, demand a resynchronization, and runs it. */
  void assertDiscontinuity(String reason) {
    assertThatThrownBy(this::passBarrier)
        .isInstanceOf(ContinuityException.class)
        .hasMessageContaining(reason);
    assertResumptionFails("");
  }

  void assertResumptionFails(String reason) {
    assertThatThrownBy(
            () -> {
              resume();
              passBarrier();
            })
        .isInstanceOf(ContinuityException.class)
        .hasMessageContaining(reason);
    load();
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
