package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.mongodb.MongoException;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.MongoReplicaSet;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Separate processes follow two databases of a replica set, while nodes and members fail. */
class LiveMongoTest {
  private static final String ALL_ORDERS =
      "SELECT id, region, amount, o.items FROM orders o ORDER BY id";
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, amount: BIGINT}
      collections:
        items: {number: INTEGER, quantity: BIGINT}
      materialized_views:
        all_orders: {fields: ["*", items]}
      sources:
        north:
          view: SELECT *, items FROM orders WHERE region = 'north'
          mode: live
          replicas: 2
          store: {type: mongodb, options: {url: "%s", mapping: {orders: {identity: _id}}}}
        south:
          view: SELECT *, items FROM orders WHERE region = 'south'
          mode: live
          store:
            type: mongodb
            options: {url: "%s", collection: orders, mapping: {orders: {identity: _id}, items: {identity: _id}}}
      """;

  private final AtomicLong answerCount = new AtomicLong();
  private final AtomicLong transactionCount = new AtomicLong();
  private final List<Future<?>> tasks = new ArrayList<>();
  private volatile boolean isStopped;
  private MongoReplicaSet members;
  private List<MongoOwner> owners;
  private ApiClient client;

  @Test
  void mirrorsWholeMajorityCommittedTransactionsThroughFailures(@TempDir Path directory)
      throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    try (MongoReplicaSet replicaSet = new MongoReplicaSet(directory);
        MongoClient mongo = MongoClients.create(replicaSet.formatUrl("admin"));
        ProcessCluster cluster =
            new ProcessCluster(
                (ObjectNode)
                    new YAMLMapper()
                        .readTree(
                            FEDERATION.formatted(
                                replicaSet.formatUrl("north"), replicaSet.formatUrl("south"))));
        ExecutorService executor = Executors.newCachedThreadPool()) {
      members = replicaSet;
      owners =
          List.of(
              new MongoOwner(mongo, "north", 0, false), new MongoOwner(mongo, "south", 100, true));
      owners.forEach(MongoOwner::createCollections);
      try {
        owners.forEach(owner -> tasks.add(executor.submit(() -> writeOrders(owner))));
        cluster.runUp("--no-warm-up").requireSuccess();
        client = cluster.createClient(0);
        client.waitUntilViewsAreBuilt();
        tasks.add(executor.submit(this::checkAnswers));
        injectFaults(cluster);
      } finally {
        isStopped = true;
      }
      for (Future<?> task : tasks) {
        task.get();
      }
      assertMirrorsEqualDatabases();
      checkDuplicatesAndAmendments();
    }
  }

  private void injectFaults(ProcessCluster cluster) throws Exception {
    waitUntilProgress();
    List<String> captureNodes =
        LiveCluster.listStatuses(client).stream()
            .map(status -> status.path("node").asText())
            .toList();
    cluster.killNodes(captureNodes);
    for (String node : captureNodes) {
      cluster.runCommand("cluster", "start", node).requireSuccess();
    }
    waitUntilProgress();

    members.runCommand(
        members.waitForPrimary(), "{replSetStepDown: 60, secondaryCatchUpPeriodSecs: 50}");
    waitUntilProgress();
    rollBackWrite();
    waitUntilProgress();
    owners.forEach(owner -> assertThat(readHistory(owner)).doesNotContain("resynchronized"));

    for (MongoOwner owner : owners) {
      owner.getDatabase().runCommand(Document.parse("{collMod: 'orders', validationLevel: 'off'}"));
      Polling.waitUntil(
          "a history shows the resynchronization",
          () ->
              IntStream.range(0, MongoOwner.ORDER_COUNT)
                  .mapToObj(
                      index ->
                          client.sendGet(
                              "/v1/documents/orders/" + (owner.firstId() + index) + "/history"))
                  .anyMatch(response -> response.body().toString().contains("resynchronized")));
    }
    waitUntilProgress();
  }

  /** Only the primary gets an order that breaks the sums, and is then killed. */
  private void rollBackWrite() throws Exception {
    int primaryIndex = members.waitForPrimary();
    setReplication(primaryIndex, "alwaysOn");
    members
        .getDirectClient(primaryIndex)
        .getDatabase("north")
        .getCollection("orders")
        .withWriteConcern(WriteConcern.W1.withJournal(true))
        .insertOne(Document.parse("{_id: 99, region: 'north', amount: 1}"));
    assertThat(client.sendQuery(LiveCluster.createCurrentQuery(ALL_ORDERS)).body().toString())
        .contains("SOURCE_STALE");
    members.killMember(primaryIndex);
    setReplication(primaryIndex, "off");
    var _ = members.waitForPrimary();
    members.startMember(primaryIndex);
  }

  private void setReplication(int primaryIndex, String stopMode) {
    IntStream.range(0, MongoReplicaSet.MEMBER_COUNT)
        .filter(index -> index != primaryIndex)
        .forEach(
            index ->
                members.runCommand(
                    index,
                    "{configureFailPoint: 'stopReplProducer', mode: '%s'}".formatted(stopMode)));
  }

  private String readHistory(MongoOwner owner) {
    return client
        .sendGet("/v1/documents/orders/" + owner.firstId() + "/history")
        .requireSuccess()
        .toString();
  }

  private void waitUntilProgress() {
    long expectedAnswerCount = answerCount.get() + 20;
    long expectedTransactionCount = transactionCount.get() + 200;
    Polling.waitUntil(
        "the clients progress",
        () ->
            tasks.stream().anyMatch(Future::isDone)
                || (answerCount.get() >= expectedAnswerCount
                    && transactionCount.get() >= expectedTransactionCount));
    var _ = queryCurrent(ALL_ORDERS, true).requireSuccess();
  }

  private ApiResponse queryCurrent(String sql, boolean usesViews) {
    ApiResponse[] response = new ApiResponse[1];
    Polling.waitUntilNoFailure(
        "the sources answer",
        () -> {
          response[0] =
              client.sendQuery(LiveCluster.createCurrentQuery(sql).put("use_views", usesViews));
          return response[0].status() == 503 ? response[0].body().toString() : null;
        });
    return response[0];
  }

  private Void writeOrders(MongoOwner owner) throws InterruptedException {
    Random random = new Random(owner.firstId());
    while (!isStopped) {
      try {
        owner.commitRandomTransaction(random);
        transactionCount.incrementAndGet();
      } catch (MongoException _) {
        Thread.sleep(100);
      }
    }
    return null;
  }

  private Void checkAnswers() throws InterruptedException {
    for (boolean usesViews = true; !isStopped; usesViews = !usesViews) {
      ApiResponse response =
          client.sendQuery(ApiClient.createQuery(ALL_ORDERS).put("use_views", usesViews));
      if (response.status() < 503) {
        Map<String, Long> totalsByRegion = new HashMap<>();
        for (JsonNode order : response.requireSuccess().path("rows")) {
          long amount = order.path("amount").asLong();
          assertThat(readQuantities(order).values().stream().mapToLong(Long::longValue).sum())
              .as("%s", order)
              .isEqualTo(amount);
          totalsByRegion.merge(order.path("region").asText(), amount, Long::sum);
        }
        assertThat(totalsByRegion).isEqualTo(Map.of("north", 0L, "south", 0L));
        answerCount.incrementAndGet();
      }
      Thread.sleep(20);
    }
    return null;
  }

  private static Map<Integer, Long> readQuantities(JsonNode order) {
    Map<Integer, Long> quantities = new TreeMap<>();
    order
        .path("items")
        .forEach(
            item -> quantities.put(item.path("number").asInt(), item.path("quantity").asLong()));
    return quantities;
  }

  private void assertMirrorsEqualDatabases() {
    List<String> expected = owners.stream().flatMap(owner -> owner.readOrders().stream()).toList();
    for (boolean usesViews : List.of(true, false)) {
      assertThat(queryCurrent(ALL_ORDERS, usesViews).requireSuccess().path("rows"))
          .map(
              order ->
                  "%s %s %s"
                      .formatted(order.path("id"), order.path("amount"), readQuantities(order)))
          .isEqualTo(expected);
    }
  }

  private void checkDuplicatesAndAmendments() {
    MongoOwner south = owners.getLast();
    south
        .getOrders()
        .updateOne(
            Filters.eq(south.firstId()),
            Updates.push("items", Document.parse("{number: 0, quantity: 0}")));
    assertThat(queryCurrent(ALL_ORDERS, true).body().toString())
        .contains("SOURCE_ERROR", "several elements with one key");
    var _ = queryCurrent("SELECT sum(amount) FROM orders", true).requireSuccess();
    south.getOrders().updateOne(Filters.eq(south.firstId()), Updates.popLast("items"));
    south.getOrders().updateMany(Filters.empty(), Updates.set("region", "south"));
    assertMirrorsEqualDatabases();

    assertThat(
            client
                .sendAmendment("orders", 0, Json.parse("{\"set\": {\"amount\": 12345}}"))
                .body()
                .toString())
        .contains("INVALID_REQUEST", "MongoDB offers its clients no prepared transactions");
  }
}
