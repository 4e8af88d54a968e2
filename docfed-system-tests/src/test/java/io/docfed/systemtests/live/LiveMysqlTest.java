package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.store.mysql.TestServer;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Separate processes follow a MySQL and a MariaDB database while nodes and servers are killed. Each
 * of the owners' transactions keeps an order's amount equal to the sum of its items, and each
 * amendment keeps its revision equal to that of its note in a managed source.
 */
class LiveMysqlTest {
  private static final int ORDERS_PER_SOURCE = 60;
  private static final String ALL_ORDERS =
      "SELECT id, amount, revision, o.items, o.notes FROM orders o ORDER BY id";

  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, amount: BIGINT, revision: BIGINT}
      collections:
        items: {number: INTEGER, quantity: BIGINT}
        notes: {number: INTEGER, revision: BIGINT}
      sources:
        office:
          view: SELECT id, notes FROM orders
        north:
          view: SELECT id, region, amount, revision, items FROM orders WHERE region = 'N'
          mode: live
          amendments: true
          replicas: 2
          store: {type: mysql, options: {url: "%s", user: root}}
        south:
          view: SELECT id, region, amount, revision, items FROM orders WHERE region = 'S'
          mode: live
          amendments: true
          store: {type: mysql, options: {url: "%s", user: root}}
      """;

  private static final String TABLES =
      """
      CREATE TABLE orders (id bigint unsigned PRIMARY KEY, region enum('N', 'S') NOT NULL DEFAULT '%s', amount bigint NOT NULL DEFAULT 0,
        revision bigint NOT NULL DEFAULT 0, changed_at timestamp DEFAULT now() ON UPDATE now());
      CREATE TABLE items (surrogate serial PRIMARY KEY, id bigint unsigned NOT NULL, number int NOT NULL, quantity bigint NOT NULL,
        UNIQUE (id, number), FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE);
      INSERT INTO orders (id) VALUES (%d)""";

  private record Owner(TestServer server, String databaseName, int firstId) {
    static Owner create(TestServer server, String region, int firstId) {
      return new Owner(server, server.createDatabase(TABLES.formatted(region, firstId)), firstId);
    }

    List<String> readOrders() {
      return server.queryLines(
          databaseName,
          "SELECT id, amount, revision, (SELECT coalesce(group_concat(number, ':', quantity ORDER BY number), '') FROM items WHERE id = o.id) FROM orders o ORDER BY id");
    }
  }

  private final AtomicLong answerCount = new AtomicLong();
  private final Map<Integer, Long> acknowledgedRevisions = new ConcurrentHashMap<>();
  private final AtomicLong transactionCount = new AtomicLong();
  private final List<Future<?>> clients = new ArrayList<>();
  private volatile boolean isStopped;

  @Test
  void mirrorsWholeTransactionsWhileNodesAndServersAreKilled() throws Exception {
    try (TestServer mysql =
            TestServer.create(TestServer.Product.MYSQL, "--loose-innodb-native-foreign-keys=ON");
        TestServer mariaDb = TestServer.create(TestServer.Product.MARIADB)) {
      List<Owner> owners =
          List.of(Owner.create(mysql, "N", 0), Owner.create(mariaDb, "S", ORDERS_PER_SOURCE));
      String federation =
          FEDERATION.formatted(
              mysql.getUrl(owners.getFirst().databaseName()),
              mariaDb.getUrl(owners.getLast().databaseName()));
      try (ProcessCluster cluster =
              new ProcessCluster((ObjectNode) new YAMLMapper().readTree(federation));
          ExecutorService executor = Executors.newCachedThreadPool()) {
        try {
          owners.forEach(owner -> clients.add(executor.submit(() -> writeOrders(owner))));
          cluster.runUp().requireSuccess();
          ApiClient client = cluster.createClient(0);
          clients.add(executor.submit((Callable<?>) () -> checkAnswers(client)));
          owners.forEach(
              owner -> clients.add(executor.submit(() -> amendOrder(client, owner.firstId()))));
          injectFaults(cluster, client, owners);
        } finally {
          isStopped = true;
        }
        for (Future<?> future : clients) {
          future.get();
        }
        for (Owner owner : owners) {
          Polling.waitUntil(
              "no transaction is prepared",
              () -> owner.server().queryLines("mysql", "XA RECOVER").isEmpty());
          String revision =
              owner
                  .server()
                  .queryLines(
                      owner.databaseName(),
                      "SELECT revision FROM orders WHERE id = " + owner.firstId())
                  .getFirst();
          assertThat(Long.parseLong(revision))
              .isGreaterThanOrEqualTo(acknowledgedRevisions.get(owner.firstId()));
        }
        assertThat(readCurrentOrders(cluster.createClient(0)))
            .isEqualTo(owners.stream().flatMap(owner -> owner.readOrders().stream()).toList());
      }
    }
  }

  private void injectFaults(ProcessCluster cluster, ApiClient client, List<Owner> owners)
      throws Exception {
    waitUntilProgress(client);
    List<String> captureNodes =
        LiveCluster.listStatuses(client).stream()
            .map(status -> status.path("node").asText())
            .toList();
    cluster.killNodes(captureNodes);
    owners.forEach(owner -> owner.server().execute("mysql", "FLUSH BINARY LOGS"));
    for (String node : captureNodes) {
      cluster.runCommand("cluster", "start", node).requireSuccess();
    }
    waitUntilProgress(client);
    for (Owner owner : owners) {
      assertThat(
              client
                  .sendGet("/v1/documents/orders/" + owner.firstId() + "/history")
                  .requireSuccess()
                  .toString())
          .doesNotContain("resynchronized");
    }
    for (Owner owner : owners) {
      owner.server().stop("KILL");
      owner.server().start("--loose-innodb-native-foreign-keys=ON");
    }
    // The servers do not flush each commit, so they may have lost amendments.
    Map<Integer, Long> revisions = Map.copyOf(acknowledgedRevisions);
    Polling.waitUntil(
        "each source has committed another amendment",
        () -> {
          for (JsonNode status : LiveCluster.listStatuses(client)) {
            if (status.path("state").asText().equals("diverged")) {
              var _ =
                  cluster.runCommand(
                      "source", "reconcile", status.path("source").asText(), "--reapply");
            }
          }
          return clients.stream().anyMatch(Future::isDone)
              || revisions.entrySet().stream()
                  .allMatch(
                      entry -> acknowledgedRevisions.get(entry.getKey()) > entry.getValue() + 1);
        });
    waitUntilProgress(client);
  }

  private void waitUntilProgress(ApiClient client) {
    Polling.waitUntil(
        "the sources stream",
        () ->
            LiveCluster.listStatuses(client).stream()
                .allMatch(status -> status.path("state").asText().equals("streaming")));
    Map<Integer, Long> revisions = Map.copyOf(acknowledgedRevisions);
    long answers = answerCount.get() + 30;
    long transactions = transactionCount.get() + 500;
    Polling.waitUntil(
        "the clients progress",
        () ->
            clients.stream().anyMatch(Future::isDone)
                || (answerCount.get() >= answers
                    && transactionCount.get() >= transactions
                    && Stream.of(0, ORDERS_PER_SOURCE)
                        .allMatch(
                            id ->
                                acknowledgedRevisions.getOrDefault(id, 0L)
                                    > revisions.getOrDefault(id, 0L))));
  }

  /** A prepared transaction that a lost connection has left is rolled back. */
  private Void writeOrders(Owner owner) throws InterruptedException {
    Random random = new Random(owner.firstId());
    while (!isStopped) {
      try (MysqlConnection connection = owner.server().connect(owner.databaseName())) {
        if (connection.queryRows("XA RECOVER").stream()
            .anyMatch(row -> row.getText(3).equals("owner"))) {
          connection.execute("XA ROLLBACK 'owner'");
        }
        while (!isStopped) {
          String statements = drawStatements(random, owner.firstId());
          connection.execute(
              switch (random.nextInt(10)) {
                case 0 ->
                    "XA START 'owner'; %s; XA END 'owner'; XA PREPARE 'owner'; DO sleep(0.01); XA COMMIT 'owner'"
                        .formatted(statements);
                case 1 ->
                    "XA START 'owner'; %s; UPDATE orders SET amount = -1 WHERE id = %d; XA END 'owner'; XA PREPARE 'owner'; XA ROLLBACK 'owner'"
                        .formatted(statements, owner.firstId());
                default -> "BEGIN; %s; COMMIT".formatted(statements);
              });
          transactionCount.incrementAndGet();
          Thread.sleep(2);
        }
      } catch (IOException _) {
        Thread.sleep(Duration.ofMillis(100));
      }
    }
    return null;
  }

  /** The first order is never deleted. */
  private static String drawStatements(Random random, int firstId) {
    int id = firstId + random.nextInt(ORDERS_PER_SOURCE);
    int quantity = random.nextInt(1, 10);
    String addition =
        "INSERT INTO orders (id, amount) VALUES (%1$d, %2$d) ON DUPLICATE KEY UPDATE amount = amount + %2$d; INSERT INTO items (id, number, quantity) VALUES (%1$d, %3$d, %2$d) ON DUPLICATE KEY UPDATE quantity = quantity + %2$d"
            .formatted(id, quantity, random.nextInt(8));
    return switch (id == firstId ? -1 : random.nextInt(10)) {
      case 0 -> "DELETE FROM orders WHERE id = " + id;
      case 1 -> "DELETE FROM orders WHERE id = %d; %s".formatted(id, addition);
      default -> addition;
    };
  }

  private Void amendOrder(ApiClient client, int id) throws InterruptedException {
    for (long revision = 1; !isStopped; revision++) {
      ApiResponse response =
          client.sendAmendment(
              "orders",
              id,
              Json.parse(
                  "{'set': {'revision': %1$d}, 'upsert': {'notes': [{'number': 1, 'revision': %1$d}]}}"
                      .formatted(revision)
                      .replace('\'', '"')));
      if (response.status() < 503 && response.status() != 429) {
        var _ = response.requireSuccess();
        acknowledgedRevisions.put(id, revision);
      }
      Thread.sleep(20);
    }
    return null;
  }

  private Void checkAnswers(ApiClient client) throws InterruptedException {
    while (!isStopped) {
      ApiResponse response = client.sendQuery(ALL_ORDERS);
      if (response.status() < 503) {
        for (JsonNode order : response.requireSuccess().path("rows")) {
          assertThat(
                  order
                      .path("items")
                      .valueStream()
                      .mapToLong(item -> item.path("quantity").asLong())
                      .sum())
              .as("%s", order)
              .isEqualTo(order.path("amount").asLong());
          assertThat(order.path("notes").path(0).path("revision").asLong())
              .as("%s", order)
              .isEqualTo(order.path("revision").asLong());
        }
        answerCount.incrementAndGet();
      }
      Thread.sleep(20);
    }
    return null;
  }

  private static List<String> readCurrentOrders(ApiClient client) {
    return client
        .sendQuery(LiveCluster.createCurrentQuery(ALL_ORDERS))
        .requireSuccess()
        .path("rows")
        .valueStream()
        .map(
            order ->
                "%s|%s|%s|%s"
                    .formatted(
                        order.path("id"),
                        order.path("amount"),
                        order.path("revision"),
                        order
                            .path("items")
                            .valueStream()
                            .map(item -> item.path("number") + ":" + item.path("quantity"))
                            .collect(Collectors.joining(","))))
        .toList();
  }
}
