package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.HeapMirror;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A live source on a new database, and a mirror on the heap that follows it. The document is {@code
 * orders}. A collection {@code accounts} belongs to another live source.
 */
final class TestSource extends HeapMirror {
  static final String ORDER_SCHEMA =
      "identity: {id: BIGINT}, fields: {amount: 'BIGINT?'}, collections: {items: {number: INTEGER, quantity: 'BIGINT?'}}";
  static final String ORDER_TABLES =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint, clerk varchar(20) DEFAULT 'unmapped');
      CREATE TABLE items (id bigint, number int, quantity bigint, PRIMARY KEY (id, number));
      INSERT INTO orders (id, amount) VALUES (1, 10), (2, 20); INSERT INTO items VALUES (1, 1, 5), (1, 2, 6), (2, 1, 7);""";

  final TestServer server;
  final String databaseName;
  private final String schemaYaml;
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private String viewCondition = "";
  private String otherSources = "";

  TestSource(TestServer server, String statements, String schemaYaml, String options) {
    this.server = server;
    this.schemaYaml = schemaYaml;
    databaseName = server.createDatabase(statements);
    if (schemaYaml.contains("accounts")) {
      otherSources =
          "treasury: {view: 'SELECT id, accounts FROM orders', mode: live, store: {type: mysql, options: {url: '%s', user: root}}},"
              .formatted(server.getUrl(databaseName));
    }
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
    setSource(
        "{document: orders, %s, sources: {%s %s: {view: 'SELECT *%s FROM orders %s', mode: live, %s store: {type: mysql, options: {%s}}}}}"
            .formatted(
                schemaYaml,
                otherSources,
                databaseName,
                collections,
                viewCondition,
                sourceOptions,
                storeOptions),
        databaseName);
  }

  /** Makes later configurations give the items from a number on to another source. */
  void limitItems(int endNumber) {
    viewCondition = "WHERE items.number < " + endNumber;
    otherSources =
        "archive: {view: 'SELECT id, items FROM orders WHERE items.number >= %d'},"
            .formatted(endNumber);
  }

  void execute(String statements) {
    server.execute(databaseName, statements);
  }

  @Override
  public void load() {
    checkpoints.clear();
    super.load();
  }

  @Override
  public ChangeEvent applyNextEvent() {
    ChangeEvent event = super.applyNextEvent();
    if (event instanceof ChangeEvent.Commit) {
      checkpoints.add(createCheckpoint());
    }
    return event;
  }

  /** Continues as if up to so many of the last commits had been lost. */
  void resumeEarlier(int lostCount) {
    checkpoints.subList(Math.max(1, checkpoints.size() - lostCount), checkpoints.size()).clear();
    resumeAt(checkpoints.getLast());
  }

  void assertMirrorEqualsOrders() {
    assertThat(readMirror())
        .containsExactlyInAnyOrderElementsOf(
            server.queryLines(
                databaseName,
                "SELECT id, amount FROM orders; SELECT id, number, quantity FROM items"));
  }
}
