package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forced adoption skips the amendments of a deleted document whose id was generated again. */
class RegeneratedIdsTest {
  private static final String SOURCE = "shop";

  @Test
  void secondAdoptionKeepsAGeneratedDocumentWithTheIdOfADeletedOne() throws Exception {
    try (PostgresServer fixture = PostgresServer.start();
        ProcessCluster cluster = new ProcessCluster(createFederation(fixture.getServer()))) {
      cluster.runUp("--no-warm-up").requireSuccess();
      cluster.runCommand("import", "--generate", "2").requireSuccess();
      String generatedCarrier = queryCarriers(cluster).getFirst();
      for (long id = 1; id <= 2; id++) {
        cluster
            .createClient(0)
            .sendAmendment("dossiers", id, Json.parse("{\"set\": {\"carrier\": \"amended\"}}"))
            .requireSuccess();
      }
      forceAdoption(
          cluster,
          fixture.getServer(),
          """
          TRUNCATE parties, line_items, inspections, payments;
          DELETE FROM dossiers WHERE dossier_id = 1
          """);
      cluster.runCommand("import", "--generate", "1").requireSuccess();
      assertThat(queryCarriers(cluster)).containsExactly(generatedCarrier, "amended");

      forceAdoption(
          cluster, fixture.getServer(), "UPDATE dossiers SET carrier = 'own' WHERE dossier_id = 2");

      assertThat(queryCarriers(cluster)).containsExactly(generatedCarrier, "amended");
    }
  }

  private static ObjectNode createFederation(LocalPostgres server) throws Exception {
    server.execute("postgres", "CREATE DATABASE " + SOURCE);
    ObjectNode options = Json.MAPPER.valueToTree(server.getStoreOptions(SOURCE));
    ObjectNode federation = new CustomsConfig(0).removeViews().toTree();
    federation
        .putObject("sources")
        .putObject(SOURCE)
        .put("view", "SELECT *, parties, line_items, inspections, payments FROM dossiers")
        .putObject("store")
        .put("type", "postgresql")
        .set("options", options.put("create_tables", true));
    return federation;
  }

  private static void forceAdoption(ProcessCluster cluster, LocalPostgres server, String ownerSql)
      throws Exception {
    cluster.runCommand("cluster", "stop", "mediator-1", SOURCE).requireSuccess();
    server.execute(SOURCE, "DROP SCHEMA docfed CASCADE; " + ownerSql);
    Path directory = cluster.getDataDirectory().resolve("nodes", SOURCE, "data");
    MoreFiles.deleteDirectoryContents(directory);
    Path overrideFile = Files.createFile(directory.resolve("force-adoption"));
    cluster.runUp("--no-warm-up").requireSuccess();
    Polling.waitUntil("the adoption ends", () -> !Files.exists(overrideFile));
    cluster.createClient(0).waitUntilSourcesAreReachable();
  }

  private static List<String> queryCarriers(ProcessCluster cluster) throws Exception {
    return cluster
        .createClient(0)
        .sendQuery("SELECT carrier FROM dossiers ORDER BY dossier_id")
        .getColumn("carrier");
  }
}
