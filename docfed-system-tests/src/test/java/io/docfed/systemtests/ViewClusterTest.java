package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Views on real processes, through the commands. The cases run in order on one cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ViewClusterTest {
  private static final int DOSSIER_COUNT = 3000;
  private static final String COUNT_BY_CARRIER =
      "SELECT carrier, count(*) AS n FROM dossiers WHERE status = 'HELD' GROUP BY carrier ORDER BY carrier";

  private static ObjectNode federation;
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    federation = new CustomsConfig(3).toTree();
    federation.withObject("/materialized_views/failed_inspection").remove("placement");
    cluster = new ProcessCluster(federation);
    Path file =
        Files.write(
            cluster.resolvePath("dossiers.jsonl"),
            LongStream.rangeClosed(1, DOSSIER_COUNT)
                .mapToObj(
                    id ->
                        new DossierBuilder(id)
                            .set("status", id % 3 == 0 ? "HELD" : "RELEASED")
                            .set("carrier", "C" + id % 7)
                            .addInspection("XRAY", id % 50 == 0 ? "FAILED" : "PASSED")
                            .build()
                            .toString())
                .toList());
    cluster.runUp("--import", file.toString(), "--view-nodes", "2").requireSuccess();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Order(1)
  void upReturnsWithAllViewsBuiltOnTheViewNodes() throws Exception {
    assertThat(cluster.fetchStatus().get("view-2").get("role").asText()).isEqualTo("view");
    List<JsonNode> replicas = listReplicas();
    assertThat(replicas).hasSize(2 * federation.get("materialized_views").size());
    assertThat(replicas).allMatch(replica -> replica.get("state").asText().equals("ready"));
    assertThat(countDocuments("all_dossiers")).isEqualTo(DOSSIER_COUNT);
    assertThat(countDocuments("failed_inspection")).isEqualTo(DOSSIER_COUNT / 50);
    ApiClient client = cluster.createClient(0);
    assertThat(client.sendGet("/v1/views").requireSuccess().findValuesAsText("state"))
        .hasSameSizeAs(replicas)
        .containsOnly("ready");
    assertThat(
            client
                .createAnalyst("restricted", "status = 'HELD'")
                .sendGet("/v1/views")
                .requireSuccess()
                .findValues("document_count"))
        .isEmpty();
    try (InputStream metrics =
        client.openStream(client.createRequest("/v1/metrics").build()).body()) {
      assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
          .contains("docfed_view_coverage{node=\"view-1\",view=\"all_dossiers\"} 1.0");
    }
    assertCountIsAnsweredByViews();
  }

  @Test
  @Order(2)
  void restartWithTheKeysOfTheFormerCacheServesFromTheStoredSlices() throws Exception {
    cluster.runCommand("cluster", "down").requireSuccess();
    List<Path> slices = listSlices("all_dossiers");
    Files.writeString(
        cluster.getDataDirectory().resolve("cluster.yaml"),
        "mediator: {cache_mib: 64, cache_min_query_count: 3, warm_up_ms: 1000}\n",
        StandardOpenOption.APPEND);

    cluster.runUp("--no-warm-up").requireSuccess();

    Polling.waitUntil(
        "the mediator has seen the view nodes",
        () ->
            !cluster
                .createClient(0)
                .sendGet("/v1/views")
                .body()
                .findValuesAsText("state")
                .contains("down"));
    cluster.runCommand("view", "list", "--wait").requireSuccess();
    assertCountIsAnsweredByViews();
    assertThat(listSlices("all_dossiers")).isNotEmpty().isEqualTo(slices);
  }

  @Test
  @Order(3)
  void editAddsChangesAndRemovesViewsWithoutRestartingSourcesOrRebuildingOthers() throws Exception {
    long sourcePid = cluster.getPid("lab");
    List<Path> slices = listSlices("all_dossiers");
    ObjectNode views = federation.withObjectProperty("materialized_views");
    views.retain("all_dossiers", "failed_inspection");
    views.withObjectProperty("failed_inspection").put("where", "inspections.result = 'PASSED'");
    views
        .putObject("held")
        .put("where", "status = 'HELD'")
        .put("placement", "mediators")
        .putArray("fields")
        .add("carrier");
    ClusterFile.writeYaml(cluster.resolvePath("federation.yaml"), federation);

    cluster.runUp().requireSuccess();

    assertThat(countDocuments("held")).isEqualTo(DOSSIER_COUNT / 3);
    assertThat(countDocuments("failed_inspection")).isEqualTo(DOSSIER_COUNT - DOSSIER_COUNT / 50);
    assertThat(listSlices("unpaid_payment")).isEmpty();
    assertThat(listSlices("all_dossiers")).isEqualTo(slices);
    assertThat(cluster.getPid("lab")).isEqualTo(sourcePid);
    assertCountIsAnsweredByViews();
  }

  @Test
  @Order(4)
  void addedFieldAndCollectionKeepTheSlices() throws Exception {
    List<Path> slices = listSlices("all_dossiers");
    List<Path> heldSlices = listSlices("held");
    federation.withObject("/fields").put("risk", "INTEGER?");
    federation.withObject("/collections/notes").put("number", "INTEGER");
    for (JsonNode owner : federation.findParents("view")) {
      String view = owner.get("view").asText();
      ((ObjectNode) owner)
          .put("view", view.replace("container_number,", "container_number, risk, notes,"));
    }
    ClusterFile.writeYaml(cluster.resolvePath("federation.yaml"), federation);

    cluster.runUp().requireSuccess();

    ApiClient client = cluster.createClient(0);
    client
        .sendAmendment(
            "dossiers",
            3,
            Json.parse("{\"set\": {\"risk\": 7}, \"upsert\": {\"notes\": [{\"number\": 1}]}}"))
        .requireSuccess();
    ApiResponse answer = client.sendQuery("SELECT dossier_id FROM dossiers WHERE risk > 5");
    assertThat(answer.getColumn("dossier_id")).containsExactly("3");
    assertThat(answer.body().at("/stats/sources_contacted").toString()).doesNotContain("port-");
    assertCountIsAnsweredByViews();
    assertThat(listSlices("all_dossiers")).isEqualTo(slices);
    assertThat(listSlices("held")).isEqualTo(heldSlices);
  }

  private static void assertCountIsAnsweredByViews() throws IOException {
    ApiClient client = cluster.createClient(0);
    JsonNode answer = client.sendQuery(COUNT_BY_CARRIER).requireSuccess();
    assertThat(answer.at("/stats/sources_contacted").toString()).doesNotContain("port-");
    assertThat(answer.get("rows"))
        .isNotEmpty()
        .isEqualTo(
            client
                .sendQuery(ApiClient.createQuery(COUNT_BY_CARRIER).put("use_views", false))
                .requireSuccess()
                .get("rows"));
  }

  private static List<JsonNode> listReplicas() throws IOException, InterruptedException {
    return Json.parse(cluster.runCommand("view", "list", "--json").requireSuccess())
        .get("views")
        .valueStream()
        .toList();
  }

  private static long countDocuments(String viewName) throws IOException, InterruptedException {
    return listReplicas().stream()
        .filter(replica -> replica.get("name").asText().equals(viewName))
        .mapToLong(replica -> replica.get("document_count").asLong())
        .sum();
  }

  private static List<Path> listSlices(String viewName) throws IOException {
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory().resolve("nodes"))) {
      return paths
          .filter(path -> path.endsWith("slice") && path.getParent().getParent().endsWith(viewName))
          .sorted()
          .toList();
    }
  }
}
