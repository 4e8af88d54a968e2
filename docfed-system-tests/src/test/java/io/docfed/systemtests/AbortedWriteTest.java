package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.ClusterConnection;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.client.ShardImport;
import io.docfed.source.store.BulkLoad;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** What a write that never commits leaves at a PostgreSQL source with constraints. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AbortedWriteTest {
  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  @AutoClose private final LocalFederation federation;
  private final ApiClient client;

  AbortedWriteTest() throws Exception {
    ObjectNode config = RegionDatabases.createDatabases(fixture.getServer());
    fixture.getServer().execute("north", "ALTER TABLE lines ADD EXCLUDE (n WITH =)");
    federation = LocalFederation.start(config, List.of(), 1);
    client = federation.getClient(0);
  }

  @Test
  void exclusionConstraintRefusesOnlyRealConflicts() {
    insertLines(1, 0, 60_000).requireSuccess();

    List<CompletableFuture<Integer>> statuses =
        IntStream.rangeClosed(2, 4)
            .mapToObj(
                id ->
                    CompletableFuture.supplyAsync(
                        () -> insertLines(id, -id, 1).status(), Thread::startVirtualThread))
            .toList();

    assertThat(statuses).extracting(CompletableFuture::join).containsOnly(200);
    insertLines(2, 7, 1).requireError(400, "INVALID_REQUEST");
  }

  @Test
  void importWithoutAnImporterIsAbandonedForAWriteThatNeedsItsValue() throws Exception {
    ClusterConfig config = ClusterConfig.load(federation.getClusterFile().path());
    Shard north = config.federation().getShards().getFirst();
    ObjectNode create =
        Json.parseObject("{\"create\": {\"region\": \"N\", \"reference\": \"staged\"}}");
    Deadline deadline = Deadline.createUnlimited();
    try (ClusterConnection connection = new ClusterConnection(config);
        RemoteSources sources =
            new RemoteSources(
                config.federation(), config.getTopology(), connection.getTransport());
        CommitLog log =
            CommitLogs.connect(
                config.federation(), config.getTopology(), connection.getTransport())) {
      ShardImport staged = sources.beginImport(north, "interrupted", deadline);
      try (BulkLoad load = staged.beginLoad()) {
        load.add(
            new Document(
                DocumentId.of(100), List.of(List.of(Row.of(null, "N", "staged")), List.of())));
        load.finish();
      }
      Map<String, byte[]> manifests = Map.of(north.getName(), staged.finish());

      Polling.waitUntil(
          "the import's value is free",
          () -> client.sendAmendment("orders", 101, create).status() == 200);

      assertThatThrownBy(
              () ->
                  log.commitImport(
                      "interrupted",
                      log.readSnapshot(deadline).number(),
                      manifests,
                      _ -> false,
                      deadline))
          .hasMessageContaining("abandoned");
    }
  }

  private ApiResponse insertLines(int id, int firstKey, int count) {
    ObjectNode changes = Json.createObject();
    ArrayNode lines = changes.withObject("/insert").putArray("lines");
    IntStream.range(firstKey, firstKey + count).forEach(key -> lines.addObject().put("n", key));
    return client.sendAmendment("orders", id, changes);
  }
}
