package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.source.node.baseline.ValueChecksum;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.SourceViews;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.Rebaselines;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The other replicas and the older dumps of a shard whose rows a baseline has replaced. */
class RebaselineReplicaTest {
  private static final String FIRST = "north-s0-r0";
  private static final String SECOND = "north-s0-r1";
  private static final String OWNER_SQL =
      "DROP SCHEMA docfed CASCADE; UPDATE orders SET reference = 'own' WHERE id < 3";

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  private final ObjectNode config = RegionDatabases.createDatabases(server);
  private LocalFederation federation;

  RebaselineReplicaTest() throws Exception {}

  /** Leaves both replicas ready. The database "initial" has the adopted rows, and "south" none. */
  @BeforeEach
  void startReplicas() throws Exception {
    config.withObject("/sources").remove("south");
    config.withObject("/sources/north").put("replicas", 2);
    for (String database : List.of("north", "south")) {
      server.execute(database, "ALTER TABLE orders DROP CONSTRAINT orders_reference_key");
    }
    copyDatabase("north", "initial");
    copyDatabase("north", "second");
    federation = LocalFederation.startWithoutSources(config);
    federation.restartNodes(config, FIRST);
    federation.restartNodes(useDatabase("second"), SECOND);
    amendReference(1, "new");
  }

  @AfterEach
  void stopFederation() throws Exception {
    if (federation != null) {
      federation.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaNeedsTheAcceptedRowsOrACopy(boolean wasForcedByEarlierRelease) throws Exception {
    federation.eraseNode(FIRST);
    server.execute("north", OWNER_SQL);
    copyDatabase("north", "equal");
    if (wasForcedByEarlierRelease) {
      commitForcedChecksum(commitForcedFence());
      federation.restartNodes(config, FIRST);
    } else {
      new Rebaselines(federation, config).acceptAndRestart(FIRST);
    }
    waitForRefusal(SECOND, "lacks the rows");
    List<String> expected = queryOrders();
    assertThat(expected).map(row -> row.split(" ", -1)[0]).containsExactly("own", "own", "3", "4");

    // No amendment is replayed into the database that the log began with.
    startOnDatabase("initial");
    waitForRefusal(SECOND, "lacks the rows");
    assertThatThrownBy(
            () ->
                server.execute(
                    "initial", "SELECT 1 / count(*) FROM orders WHERE reference = 'new'"))
        .hasMessageContaining("division by zero");

    for (String database : List.of("equal", "south")) {
      federation.restartNodes(config, FIRST);
      startOnDatabase(database);
      federation
          .getClusterFile()
          .waitUntilReady(federation.getClusterFile().getNodes("source"), () -> {});
      federation.stopNode(FIRST);
      assertThat(queryOrders()).as(database).isEqualTo(expected);
    }

    // After an amendment, the same rows without side tables may be their owner's.
    amendReference(3, "last");
    server.execute("equal", "DROP SCHEMA docfed CASCADE");
    startOnDatabase("equal");
    waitForRefusal(SECOND, "no record of their adoption");
  }

  @Test
  void replaysNothingIntoADatabaseThatWasReleasedBeforeTheUpgrade() throws Exception {
    federation.stopSource("north");
    // Earlier releases did not record which nodes had accepted a database.
    var _ =
        callLog(
            (log, _) -> {
              Deadline deadline = Deadline.createUnlimited();
              log.readMetadata(deadline).keySet().stream()
                  .filter(key -> key.startsWith("accepted-"))
                  .forEach(key -> log.putMetadata(key, null, deadline));
              return 0L;
            });
    federation.restartNodes(config, FIRST);

    startOnDatabase("initial");

    waitForRefusal(SECOND, "no record of their adoption");
  }

  @Test
  void runningReplicaWithTheSameRowsTakesTheNewVersions() throws Exception {
    List<String> before = queryOrders();
    new Rebaselines(federation, config).acceptAndRestart(FIRST);
    List<String> expected = queryOrders();
    federation.stopNode(FIRST);

    assertThat(queryOrders()).isEqualTo(expected).doesNotContainAnyElementsOf(before);
  }

  @Test
  void amendmentThatAnotherReplicaAcceptsMeanwhileFailsTheRebaseline() throws Exception {
    assertThatThrownBy(
            () -> new Rebaselines(federation, config).accept(FIRST, _ -> amendReference(2, "late")))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.VERSION_CONFLICT));

    assertThat(queryOrders().get(1)).startsWith("late");
  }

  @Test
  void forcedAdoptionThatAnEarlierReleaseDidNotFinishNeedsARebaseline() throws Exception {
    federation.stopSource("north");
    var _ = commitForcedFence();
    federation.startNode(FIRST, config);
    waitForRefusal(FIRST, "docfed source rebaseline north");

    new Rebaselines(federation, config).acceptAndRestart(FIRST);

    assertThat(queryOrders().getFirst()).startsWith("new");
  }

  /** Begins a forced adoption as format 2 did, and returns its fence. */
  private long commitForcedFence() throws Exception {
    return callLog(
        (log, _) -> {
          long fence = log.commitFence(Deadline.createUnlimited());
          log.putMetadata(
              "forced-adoption/north", Longs.toByteArray(fence), Deadline.createUnlimited());
          return fence;
        });
  }

  /** Ends it with the rows of the database north. */
  private void commitForcedChecksum(long fence) throws Exception {
    var _ =
        callLog(
            (log, catalog) -> {
              Deadline deadline = Deadline.createUnlimited();
              Shard shard = catalog.getShards().getFirst();
              List<Field> fields =
                  shard.source().views().stream()
                      .flatMap(view -> view.fields().stream())
                      .filter(field -> !field.equals(Schema.VERSION_FIELD))
                      .toList();
              ByteWriter manifest = new ByteWriter();
              Codecs.writeList(
                  manifest,
                  fields,
                  (field, output) -> {
                    output.writeVarLong(field.fragmentIndex());
                    output.writeVarLong(field.index());
                  });
              try (Store store =
                  StoreProvider.forSource(shard.source())
                      .openReadOnly(catalog.getSchema(), shard)) {
                manifest.writeSignedVarLong(
                    ValueChecksum.compute(
                        store,
                        shard.source(),
                        fields,
                        new ValueChecksum.Scope(List.of(), false),
                        (_, _) -> true,
                        deadline));
              }
              manifest.writeByteArray(SourceViews.of(shard.source()).encode());
              return log.commitBaseline(
                  "adopt-north-forced-" + fence,
                  Long.MAX_VALUE,
                  shard.getName(),
                  manifest.toByteArray(),
                  IdRange.empty(catalog.getSchema().identityType()),
                  _ -> false,
                  deadline);
            });
  }

  private long callLog(BiFunction<CommitLog, Federation, Long> action) throws Exception {
    ClusterConfig cluster = ClusterConfig.load(federation.getClusterFile().path());
    try (ClusterConnection connection = new ClusterConnection(cluster);
        CommitLog log =
            CommitLogs.connect(
                cluster.federation(), cluster.getTopology(), connection.getTransport())) {
      return action.apply(log, cluster.federation());
    }
  }

  private void startOnDatabase(String database) throws Exception {
    federation.eraseNode(SECOND);
    federation.startNode(SECOND, useDatabase(database));
  }

  private ObjectNode useDatabase(String database) {
    ObjectNode copy = config.deepCopy();
    copy.withObject("/sources/north/store")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions(database)));
    return copy;
  }

  private void copyDatabase(String sourceName, String targetName) throws Exception {
    server.execute("postgres", "CREATE DATABASE " + targetName + " TEMPLATE " + sourceName);
  }

  private void amendReference(long id, String reference) {
    ObjectNode body = Json.createObject().put("amendment_id", reference);
    body.putObject("set").put("reference", reference);
    Polling.waitUntil(
        "order " + id + " is amended",
        () -> federation.getClient(0).sendAmendment("orders", id, body).status() == 200);
  }

  /** Returns each order's reference and version, once the mediator reaches a ready replica. */
  private List<String> queryOrders() {
    AtomicReference<ApiResponse> answer = new AtomicReference<>();
    Polling.waitUntil(
        "a replica answers",
        () -> {
          answer.set(
              federation
                  .getClient(0)
                  .sendQuery("SELECT reference, _version FROM orders ORDER BY id"));
          return answer.get().status() == 200;
        });
    return answer
        .get()
        .body()
        .get("rows")
        .valueStream()
        .map(row -> row.get("reference").asText() + " " + row.get("_version"))
        .toList();
  }

  private void waitForRefusal(String nodeName, String reason) throws Exception {
    ClusterConfig cluster = ClusterConfig.load(federation.getClusterFile().path());
    try (ClusterConnection connection = new ClusterConnection(cluster)) {
      Polling.waitUntil(
          nodeName + " reports " + reason,
          () -> String.valueOf(connection.probeNode(cluster.getNode(nodeName))).contains(reason));
    }
  }
}
