package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.ProcessCluster;
import io.docfed.systemtests.fixture.Tasks;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The command line, and durability and outages on the real processes that it starts. */
class ClusterCommandsTest {
  private static final List<String> SOURCES =
      List.of("port-01", "port-02", "port-03", "tariff", "lab", "treasury");

  /** Times around the start of daylight saving in New York and in Europe. */
  private static final List<String> TIMES =
      List.of(
          "2026-03-08T02:30:00Z",
          "2026-03-08T06:59:59.999999Z",
          "2026-03-08T07:00:00Z",
          "2026-03-29T01:00:00Z",
          "2026-03-29T02:30:00Z");

  private static ProcessCluster cluster;
  private static ApiClient client;
  private static Path importFile;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new ProcessCluster(new CustomsConfig(3).toTree());
    importFile =
        writeDossiers(
            "first.jsonl",
            IntStream.range(0, TIMES.size())
                .mapToObj(index -> createDossier(index).set("lodged_at", TIMES.get(index))));
    cluster.setEnvironment("DOCFED_SOURCE_JAVA_OPTIONS", "-Duser.timezone=America/New_York");
    cluster.setEnvironment(
        "DOCFED_MEDIATOR_JAVA_OPTIONS", "-Duser.timezone=Europe/Oslo -Duser.language=tr");
    cluster.setEnvironment("TZ", "Asia/Kolkata");
    cluster.runUp("--mediators", "2", "--import", importFile.toString()).requireSuccess();
    client = cluster.createClient(0);
  }

  @AfterAll
  static void stopCluster() throws IOException, InterruptedException {
    try {
      cluster.runCommand("cluster", "down").requireSuccess();
      assertThat(cluster.fetchStatus().values())
          .extracting(node -> node.get("state").asText())
          .containsOnly("down");
      assertThat(client.isHealthy()).isFalse();
    } finally {
      cluster.close();
    }
  }

  @Test
  void statusListsEveryNodeAsItsOwnProcess() throws Exception {
    Collection<JsonNode> nodes = cluster.fetchStatus().values();
    assertThat(
            nodes.stream()
                .collect(
                    Collectors.groupingBy(
                        node -> node.get("role").asText(), Collectors.counting())))
        .isEqualTo(Map.of("mediator", 2L, "commit-log", 3L, "source", 6L));
    assertThat(nodes).extracting(node -> node.get("pid").longValue()).doesNotHaveDuplicates();
    assertThat(nodes).extracting(node -> node.get("source").textValue()).containsAll(SOURCES);
    for (JsonNode node : nodes) {
      assertThat(node.get("state").asText()).isEqualTo("ready");
      assertThat(Path.of(node.get("data_dir").asText()))
          .isDirectory()
          .startsWith(cluster.getDataDirectory());
      assertThat(Files.getPosixFilePermissions(Path.of(node.get("data_dir").asText())))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      assertThat(URI.create("tcp://" + node.get("address").asText()).getPort())
          .isBetween(cluster.getFirstPort(), cluster.getFirstPort() + 499);
    }
    assertThat(cluster.createClient(1).isHealthy()).isTrue();
  }

  @Test
  void timestampsDoNotDependOnTheTimeZoneOfAnyProcess() throws Exception {
    String sql =
        "SELECT lodged_at FROM dossiers WHERE dossier_id < 100 AND lodged_at >= '%s' AND lodged_at < '%s' ORDER BY lodged_at";
    for (int index = 1; index < TIMES.size(); index++) {
      assertThat(
              client
                  .sendQuery(sql.formatted(TIMES.get(index - 1), TIMES.get(index)))
                  .getColumn("lodged_at"))
          .containsExactly(TIMES.get(index - 1));
    }
    assertThat(
            cluster
                .runCommand("sql", sql.formatted("2026-03-29 02:30:00", "2026-03-30"))
                .requireSuccess())
        .contains("2026-03-29", "02:30:00");
  }

  @Test
  void acknowledgedAmendmentsSurviveTheKillOfEveryProcess() throws Exception {
    Map<Integer, JsonNode> versions = new ConcurrentHashMap<>();
    Tasks.runForEach(
        IntStream.range(1000, 1060).boxed().toList(),
        id -> {
          client
              .sendAmendment(
                  "dossiers", id, Json.createObject().set("create", createDossier(id).build()))
              .requireSuccess();
          String changes =
              "{\"set\": {\"port\": \"P01\"}, \"upsert\": {\"line_items\": [{\"line_number\": 1, \"quantity\": %d}]}, \"delete\": {\"payments\": [1]}}";
          versions.put(
              id,
              client
                  .sendAmendment("dossiers", id, Json.parse(changes.formatted(id)))
                  .requireSuccess()
                  .get("version"));
        });
    cluster.killNodes(cluster.fetchStatus().keySet());
    assertThat(cluster.runUp("--mediators", "2", "--import", importFile.toString()).exitCode())
        .isNotZero();
    cluster.runUp("--mediators", "2").requireSuccess();
    versions.forEach(
        (id, version) -> {
          JsonNode dossier = client.getDocument("dossiers", id).requireSuccess();
          assertThat(dossier.get("_version")).isEqualTo(version);
          assertThat(dossier.get("port").asText()).isEqualTo("P01");
          assertThat(dossier.at("/line_items/0/quantity").intValue()).isEqualTo(id);
          assertThat(dossier.get("payments")).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"port-02", "tariff", "lab", "treasury"})
  void killedSourceIsNamedInARefusalOrAPartialAnswer(String source) throws Exception {
    ObjectNode query = ApiClient.createQuery("SELECT * FROM dossiers WHERE dossier_id < 100");
    JsonNode expected = client.sendQuery(query).requireSuccess().get("rows");
    cluster.killNodes(List.of(source));
    ApiResponse withViews = client.sendQuery(query);
    query.put("use_views", false);
    ApiResponse refusal = client.sendQuery(query);
    ApiResponse partial = client.sendQuery(query.deepCopy().put("allow_partial", true));
    cluster.startNode(source);
    // A view holds the rows of every source except the tariff office.
    if (!source.equals("tariff")) {
      assertThat(withViews.requireSuccess().get("rows")).isEqualTo(expected);
    } else {
      withViews.requireError(503, "SOURCE_UNREACHABLE");
    }
    refusal.requireError(503, "SOURCE_UNREACHABLE");
    assertThat(refusal.getStrings("/error/unreachable_sources")).containsExactly(source);
    assertThat(partial.requireSuccess().get("complete").booleanValue()).isFalse();
    assertThat(partial.getStrings("/unreachable_sources")).containsExactly(source);
    assertThat(client.sendQuery(query).requireSuccess().get("rows")).isEqualTo(expected);
  }

  @Test
  void amendPrintsTheOutcomeAndFailsOnARefusal() throws Exception {
    String amendment = "{\"type\": \"dossiers\", \"id\": 2, \"set\": {\"%s\": \"HELD\"}}";
    assertThat(cluster.runCommand("amend", amendment.formatted("status")).requireSuccess())
        .contains("committed");
    assertThat(client.getDocument("dossiers", 2).requireSuccess().get("status").asText())
        .isEqualTo("HELD");
    Commands.Result refusal = cluster.runCommand("amend", amendment.formatted("state"));
    assertThat(refusal.exitCode()).isEqualTo(1);
    assertThat(refusal.standardError()).contains("state");
  }

  @Test
  void importWithAnInvalidLineNamesItAndImportsNothing() throws Exception {
    for (DossierBuilder invalid :
        List.of(createDossier(5001).set("port", "P99"), createDossier(5000), createDossier(3))) {
      Commands.Result result =
          cluster.runCommand(
              "import",
              writeDossiers("bad.jsonl", Stream.of(createDossier(5000), invalid)).toString());
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.standardError()).contains("line 2");
      client.getDocument("dossiers", 5000).requireError(404, "NOT_FOUND");
    }
  }

  @Test
  void importAcceptsGzipAByteOrderMarkAndBlankLines() throws Exception {
    Path file = cluster.resolvePath("saved.jsonl.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(
          ("\ufeff" + createDossier(6001).build() + "\r\n\r\n" + createDossier(6000).build())
              .getBytes(StandardCharsets.UTF_8));
    }
    cluster.runCommand("import", file.toString()).requireSuccess();
    assertThat(
            cluster
                .createClient(1)
                .sendQuery("SELECT * FROM dossiers WHERE dossier_id >= 6000")
                .getColumn("dossier_id"))
        .containsExactly("6001", "6000");
  }

  private static DossierBuilder createDossier(long id) {
    return new DossierBuilder(id)
        .addParty("IMPORTER", "T1")
        .addLineItem("0101210000", "1.00")
        .addInspection("VISUAL", "FAILED")
        .addPayment("UNPAID", "1.00");
  }

  private static Path writeDossiers(String name, Stream<DossierBuilder> dossiers)
      throws IOException {
    return Files.write(
        cluster.resolvePath(name), dossiers.map(dossier -> dossier.build().toString()).toList());
  }
}
