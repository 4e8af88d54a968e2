package io.docfed.systemtests.live;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Assumptions;

/**
 * One server with the databases of three owners. {@code north} has legacy tables: a trigger, a
 * default, generated and unmapped columns, TOAST values, a cascade, a surrogate key and a local
 * time zone. {@code south} has plain ones, and {@code stock} a partitioned one.
 */
final class OrderDatabases implements AutoCloseable {
  static final List<String> NAMES = List.of("north", "south", "stock");

  /** An expression whose value is too long and too random to stay in its row. */
  static final String TOAST_TEXT =
      "(SELECT string_agg(md5(i || '/' || random()), '') FROM generate_series(1, 200) i)";

  private static final String FEDERATION =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields:
        region: VARCHAR
        status: VARCHAR
        total: DECIMAL(12,2)
        placed_at: TIMESTAMP
        remark: VARCHAR?
      collections:
        tags: {tag: VARCHAR, weight: INTEGER}
        lines: {number: INTEGER, product: VARCHAR, quantity: INTEGER, label: "VARCHAR?"}
        notes: {number: INTEGER, text: VARCHAR}
      sources:
        north:
          view: SELECT order_id, region, status, total, placed_at, remark, tags FROM orders WHERE region = 'N'
          mode: live
          replicas: 2
          store:
            type: postgresql
            options:
              time_zone: Europe/Paris
              mapping:
                orders:
                  name: legacy.Orders
                  identity: ref
                  fields:
                    status: {name: state, codes: {O: OPEN, C: CLOSED, X: CLOSED}}
                    total: {name: cents, unit: 0.01}
                tags: {name: legacy.tags, identity: ref}
        south:
          view: SELECT order_id, region, status, total, placed_at, remark, tags FROM orders WHERE region = 'S'
          mode: live
          store: {type: postgresql, options: {}}
        stock:
          view: SELECT order_id, lines FROM orders
          mode: live
          shards: 2
          capabilities: {equality: [lines.product], required_binding: [order_id, lines.product]}
          store: {type: postgresql, options: {}}
        office:
          view: SELECT order_id, notes FROM orders
      materialized_views:
        all_orders:
          placement: mediators
          fields: ["*", tags, lines, notes]
          expressions: {item_count: sum(lines.quantity)}
      """;

  private static final Map<String, String> TABLES =
      Map.of(
          "north",
          """
          ALTER DATABASE north SET TimeZone = 'Asia/Tokyo';
          CREATE SCHEMA legacy;
          CREATE TABLE legacy."Orders" (ref bigint PRIMARY KEY, region char(3) NOT NULL DEFAULT 'N',
            state char(1) NOT NULL DEFAULT 'O', cents bigint DEFAULT 100, placed_at timestamp NOT NULL DEFAULT '2026-07-01 12:00',
            remark text, clerk text DEFAULT current_user, doubled bigint GENERATED ALWAYS AS (cents * 2) STORED);
          CREATE TABLE legacy.tags (id serial PRIMARY KEY, ref bigint NOT NULL REFERENCES legacy."Orders" ON DELETE CASCADE ON UPDATE CASCADE,
            tag text NOT NULL, weight int NOT NULL DEFAULT 1, UNIQUE (ref, tag));
          ALTER TABLE legacy.tags REPLICA IDENTITY FULL;
          CREATE FUNCTION legacy.add_tag() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN INSERT INTO legacy.tags (ref, tag) VALUES (NEW.ref, 'new'); RETURN NEW; END$$;
          CREATE TRIGGER add_tag AFTER INSERT ON legacy."Orders" FOR EACH ROW EXECUTE FUNCTION legacy.add_tag();
          INSERT INTO legacy."Orders" (ref) SELECT generate_series(1, 20);""",
          "south",
          """
          CREATE TABLE orders (order_id bigint PRIMARY KEY, region text NOT NULL DEFAULT 'S', status text NOT NULL DEFAULT 'OPEN',
            total numeric NOT NULL DEFAULT 2.5, placed_at timestamptz NOT NULL DEFAULT '2026-01-01 00:00:00.250001+03', remark text);
          CREATE TABLE tags (order_id bigint, tag text, weight int NOT NULL DEFAULT 1, PRIMARY KEY (order_id, tag));
          INSERT INTO orders (order_id, remark) SELECT i, E'tab\\t slash\\\\N \\n é' FROM generate_series(1001, 1020) i;""",
          "stock",
          """
          CREATE TABLE lines (order_id bigint, number int, product text NOT NULL DEFAULT 'nail', quantity bigint NOT NULL DEFAULT 10,
            label text, PRIMARY KEY (order_id, number)) PARTITION BY RANGE (order_id);
          CREATE TABLE low_lines PARTITION OF lines FOR VALUES FROM (MINVALUE) TO (1000);
          CREATE TABLE high_lines PARTITION OF lines FOR VALUES FROM (1000) TO (100000);
          INSERT INTO lines SELECT i + shift, n FROM generate_series(1, 20) i, generate_series(1, 3) n, unnest('{0,1000}'::int[]) shift;""");

  private static final String HEADER_QUERY =
      """
      SELECT json_build_object('order_id', order_id, 'region', region, 'status', status, 'total', total,
        'placed_at', to_json(placed_at AT TIME ZONE 'UTC') #>> '{}', 'remark', remark,
        'tags', (SELECT coalesce(json_agg(json_build_object('tag', tag, 'weight', weight) ORDER BY tag), '[]') FROM %s = order_id_copy))
      FROM (%s) o""";

  private final Path directory = Files.createTempDirectory("docfed-live");
  private final PortRange ports = PortRange.reserve();
  private final LocalPostgres server =
      new LocalPostgres(
          directory,
          ports.firstPort(),
          "fsync=off",
          "wal_level=logical",
          "max_prepared_transactions=100",
          "max_connections=200");

  private OrderDatabases() throws IOException {}

  /** Skips the calling test if PostgreSQL is not installed. */
  static OrderDatabases start() throws Exception {
    Assumptions.assumeTrue(
        LocalPostgres.findPrograms().isPresent(), "PostgreSQL's initdb is not installed");
    OrderDatabases databases = new OrderDatabases();
    databases.server.start();
    databases.setServerOption("max_slot_wal_keep_size", "2GB");
    for (String name : NAMES) {
      databases.execute("postgres", "CREATE DATABASE " + name);
      databases.execute(name, TABLES.get(name));
    }
    return databases;
  }

  LocalPostgres getServer() {
    return server;
  }

  Path getDirectory() {
    return directory;
  }

  void setServerOption(String name, String value) throws SQLException, IOException {
    execute("postgres", "ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    execute("postgres", "SELECT pg_reload_conf()");
  }

  ObjectNode createFederation() throws IOException {
    ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    for (String name : NAMES) {
      ObjectNode options = federation.withObject("/sources/" + name + "/store/options");
      server.getStoreOptions(name).forEach((key, value) -> options.put(key, value.toString()));
    }
    return federation;
  }

  /** Runs the statements in one transaction. */
  void execute(String database, String sql) throws SQLException, IOException {
    server.execute(database, sql);
  }

  List<String> queryStrings(String database, String sql) throws SQLException, IOException {
    try (Connection connection = server.connect(database)) {
      return Sql.of("{}", sql).queryStrings(connection);
    }
  }

  /** Commits transactions that each move a quantity between two lines of the product "bolt". */
  void transferQuantities(int transactionCount) {
    String update =
        "UPDATE lines SET quantity = quantity + %d WHERE (order_id, number) ="
            + " (SELECT order_id, number FROM lines WHERE product = 'bolt' ORDER BY random() LIMIT 1);";
    try (Connection connection = server.connect("stock");
        Statement statement = connection.createStatement()) {
      for (int i = 0; i < transactionCount; i++) {
        statement.execute(update.formatted(1) + update.formatted(-1));
      }
    } catch (SQLException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns what the databases hold, as the answer to {@link LiveCluster#ALL_ORDERS}. */
  List<JsonNode> readOrders() throws SQLException, IOException {
    List<String> headers =
        new ArrayList<>(
            queryStrings(
                "north",
                HEADER_QUERY.formatted(
                    "legacy.tags WHERE ref",
                    """
                    SELECT ref AS order_id, ref AS order_id_copy, region::text, CASE state WHEN 'O' THEN 'OPEN' ELSE 'CLOSED' END AS status,
                      cents * 0.01 AS total, placed_at AT TIME ZONE 'Europe/Paris' AS placed_at, remark FROM legacy."Orders" WHERE region = 'N'""")));
    headers.addAll(
        queryStrings(
            "south",
            HEADER_QUERY.formatted(
                "tags t WHERE t.order_id",
                "SELECT *, order_id AS order_id_copy FROM orders WHERE region = 'S'")));
    SortedMap<Long, JsonNode> orders = new TreeMap<>();
    for (String header : headers) {
      ObjectNode order = Json.parseObject(header);
      order
          .put("placed_at", Instant.parse(order.path("placed_at").asText() + "Z").toString())
          .putArray("lines");
      orders.put(order.path("order_id").asLong(), order);
    }
    for (String text :
        queryStrings(
            "stock",
            "SELECT to_json(l) FROM (SELECT order_id, number, product, quantity, label FROM lines ORDER BY 1, 2) l")) {
      ObjectNode line = Json.parseObject(text);
      if (orders.get(line.remove("order_id").asLong()) instanceof ObjectNode order) {
        order.withArrayProperty("lines").add(line);
      }
    }
    return List.copyOf(orders.values());
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      server.close();
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
