package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Indexes;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.cli.node.RunningNode;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.source.backup.ShardBackup;
import io.docfed.source.client.ShardExport;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.FileDamage;
import io.docfed.storage.StoredObject;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose directories are damaged. LogIntegrityTest covers those of the commit log. */
class DirectoryIntegrityTest {
  private static final String SOURCE = "shop-s0-r0";
  private static final String SUM = "SELECT sum(total) AS total FROM orders WHERE total > 0";

  private final ObjectNode config =
      (ObjectNode)
          new YAMLMapper()
              .readTree(
                  """
                  document: orders
                  identity: {id: BIGINT}
                  fields: {total: INTEGER}
                  sources:
                    shop: {view: "SELECT id, total FROM orders"}
                  """);
  private final List<ObjectNode> orders =
      IntStream.range(0, 100)
          .mapToObj(id -> Json.createObject().put("id", id).put("total", 1))
          .toList();

  DirectoryIntegrityTest() throws IOException {}

  /** Each start is refused, or ends with the right answer. Only its identity stops a view node. */
  @ParameterizedTest
  @ValueSource(strings = {"source", "view", "mediator"})
  void noDamagedFileChangesAnAnswer(String role) throws Exception {
    ObjectNode settings = Json.createObject();
    if (role.equals("view")) {
      settings.putArray(ClusterFile.VIEW_SHARDS_KEY).add(0);
      config.withObject("/materialized_views/totals").putArray("fields").add("*");
    }
    try (LocalFederation federation = LocalFederation.start(config, orders, 1, settings)) {
      ClusterFile cluster = federation.getClusterFile();
      String name = cluster.getNodes(role).getFirst().name();
      setTotal(federation, 1, 101);
      federation.getClient(0).waitUntilViewsAreBuilt();
      // A start moves the write-ahead log into a table file.
      federation.restartNode(name);
      waitForSum(federation, "200");
      setTotal(federation, 2, 101);
      waitForSum(federation, "300");
      federation.stopNode(name);
      Path directory = cluster.path().resolveSibling(name);
      Path intact = Files.move(directory, cluster.path().resolveSibling("intact"));

      for (Path file : FileDamage.listFiles(intact)) {
        for (FileDamage damage : FileDamage.values()) {
          FileUtils.copyDirectory(intact.toFile(), directory.toFile());
          damage.applyTo(directory.resolve(file));
          boolean hasServed = false;
          for (int startCount = 0; startCount < 2 && !hasServed; startCount++) {
            hasServed = tryServe(federation, name);
          }
          assertThat(hasServed || role.equals("source") || file.endsWith("identity"))
              .as("%s %s", damage, file)
              .isTrue();
          DurableFiles.deleteDirectory(directory);
        }
      }
      Files.move(intact, directory);
      assertThat(tryServe(federation, name)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".segment"})
  void damagedReplicaStopsAndTheEmptyOneCopiesTheThird(String suffix) throws Exception {
    config.withObject("/sources/shop").put("replicas", 3);
    try (LocalFederation federation = LocalFederation.start(config, orders, 1)) {
      ClusterFile cluster = federation.getClusterFile();
      List<ClusterFile.Node> replicas = cluster.getNodes("source");
      setTotal(federation, 1, 101);
      federation.restartNode(SOURCE);
      cluster.waitUntilReady(replicas, () -> {});
      Path directory = cluster.path().resolveSibling(SOURCE);
      for (Path file : FileDamage.listFiles(directory)) {
        if (file.toString().endsWith(suffix)) {
          FileDamage.FLIP_BIT.applyTo(directory.resolve(file));
        }
      }

      federation.eraseNode(replicas.getLast().name());
      federation.restartNode(replicas.getLast().name());
      cluster.waitUntilReady(List.of(replicas.getLast()), () -> {});
      Polling.waitUntil(
          "the damaged replica stops",
          () -> federation.getClient(0).listUnreadySourceNodes().toString().contains("is corrupt"));
      federation.stopNode(replicas.get(1).name());
      waitForSum(federation, "200");
    }
  }

  @Test
  void nodeFinishesARestoreThatEndedWhileItsRowsWereMoved(@TempDir Path root) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "MongoDB is not installed");
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(root, "127.0.0.1", ports.firstPort())) {
      mongo.attachSource(config, "shop");
      try (MongoClient client =
          MongoClients.create(config.at("/sources/shop/store/options/url").asText())) {
        MongoCollection<Document> collection = client.getDatabase("shop").getCollection("orders");
        collection.insertMany(
            orders.stream().map(order -> Document.parse(order.toString())).toList());
        try (LocalFederation federation = LocalFederation.start(config, List.of(), 1)) {
          Path file = root.resolve("shop.shard.gz");
          Federation parsed = ClusterConfig.load(federation.getClusterFile().path()).federation();
          Shard shard = parsed.getShards().getFirst();
          backUpShard(federation.getClusterFile(), shard, file);
          federation.stopNode(SOURCE);
          client.getDatabase("shop").drop();
          // The index fails the move halfway, because a total is not a location.
          String index =
              collection.createIndex(
                  Indexes.geo2dsphere("total"),
                  new IndexOptions().partialFilterExpression(new Document("id", 50)));
          Path directory = federation.getClusterFile().path().resolveSibling(SOURCE + "/data");
          assertThatThrownBy(
                  () ->
                      ShardBackup.restore(
                          StoredObject.ofFile(file), parsed.getSchema(), shard, directory))
              .isInstanceOf(DocfedException.class);
          assertThat(collection.countDocuments()).isBetween(1L, 99L);
          collection.dropIndex(index);

          federation.restartNode(SOURCE);
          waitForSum(federation, "100");
          federation.stopNode(SOURCE);
          ShardBackup.restore(StoredObject.ofFile(file), parsed.getSchema(), shard, directory);
          federation.restartNode(SOURCE);
          waitForSum(federation, "100");
        }
      }
    }
  }

  private static void backUpShard(ClusterFile cluster, Shard shard, Path file) throws IOException {
    ClusterConfig config = ClusterConfig.load(cluster.path());
    try (ClusterConnection connection = new ClusterConnection(config);
        CommitLog log =
            CommitLogs.connect(
                config.federation(), config.getTopology(), connection.getTransport())) {
      LogHead head = log.readHead(Deadline.createUnlimited());
      try (ShardExport export =
          ShardExport.open(connection.getPeer(config.getNode(SOURCE)), shard, head.snapshot())) {
        ShardBackup.write(StoredObject.ofFile(file), shard, head.position(), export);
      }
    }
  }

  /** Starts and stops a node. Returns false if it refused its directory. */
  private static boolean tryServe(LocalFederation federation, String name) throws IOException {
    Path clusterPath = federation.getClusterFile().path();
    ClusterConfig config = ClusterConfig.load(clusterPath);
    RunningNode node;
    try {
      node = RunningNode.start(config, name, clusterPath.resolveSibling(name));
    } catch (IOException | UncheckedIOException | CommandException | DocfedException _) {
      return false;
    }
    try (node;
        ClusterConnection connection = new ClusterConnection(config)) {
      Polling.waitUntil(
          name + " is ready or refuses",
          () ->
              node.isReady()
                  || node.getFailure().isDone()
                  || String.valueOf(connection.probeNode(config.getNode(name)))
                      .contains("from a backup"));
      if (!node.isReady()) {
        return false;
      }
      federation.getClient(0).waitUntilViewsAreBuilt();
      waitForSum(federation, "300");
      return true;
    }
  }

  /** Fails on the first answer that is not the expected one. */
  private static void waitForSum(LocalFederation federation, String expected) {
    ApiClient client = federation.getClient(0);
    Polling.waitUntil(
        "a query succeeds",
        () -> {
          ApiResponse response = client.sendQuery(SUM);
          if (response.status() == 200) {
            assertThat(response.getColumn("total")).containsExactly(expected);
          }
          return response.status() == 200;
        });
  }

  private static void setTotal(LocalFederation federation, long id, int total) {
    federation
        .getClient(0)
        .sendAmendment("orders", id, Json.parse("{\"set\": {\"total\": " + total + "}}"))
        .requireSuccess();
  }
}
