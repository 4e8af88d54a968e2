package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code docfed backup} and {@code docfed restore} on real processes. */
class BackupTest {
  private ProcessCluster cluster;
  private ApiClient client;

  @Test
  void lostSourceReplaysTheLogAndLostClusterReturnsToTheBackup() throws Exception {
    try (ProcessCluster started = new ProcessCluster(new CustomsConfig(1).toTree())) {
      cluster = started;
      List<String> lines =
          LongStream.rangeClosed(1, 50)
              .mapToObj(
                  id ->
                      new DossierBuilder(id, "P01")
                          .addLineItem("0101210000", "1.00")
                          .build()
                          .toString())
              .toList();
      cluster
          .runUp("--import", Files.write(cluster.resolvePath("import.jsonl"), lines).toString())
          .requireSuccess();
      client = cluster.createClient(0);
      setDuty(1, "2.00");
      JsonNode atBackup = readAllDossiers();
      cluster
          .runCommand("user", "set", "alice", "--role", "analyst", "--hide", "payments")
          .requireSuccess();
      String revokedTokenFile = issueToken("revoked.token");
      String backup = cluster.resolvePath("backup").toString();
      cluster.runCommand("backup", "--output", backup).requireSuccess();
      setDuty(2, "3.00");
      JsonNode latest = readAllDossiers();
      ApiResponse firstPage =
          client.sendQuery(ApiClient.createQuery("SELECT * FROM dossiers").put("page_size", 10));
      client.fetchNextPage(firstPage).requireSuccess();
      countDossiers(revokedTokenFile).requireSuccess();
      cluster.runCommand("user", "delete", "alice").requireSuccess();

      cluster.killNodes(List.of("tariff"));
      discardDirectory("nodes/tariff");
      cluster.runCommand("cluster", "start", "tariff").requireSuccess();
      Polling.waitUntil(
          "tariff asks for a backup",
          () ->
              cluster.fetchStatus().get("tariff").toString().contains("restore it from a backup"));
      client.sendQuery("SELECT * FROM dossiers").requireError(503, "SOURCE_UNREACHABLE");
      assertThat(cluster.runCommand("restore", "--from", backup, "tariff").standardError())
          .contains("in use");
      cluster.killNodes(List.of("tariff"));
      cluster.runCommand("restore", "--from", backup, "tariff").requireSuccess();
      cluster.startNode("tariff");
      assertThat(readAllDossiers()).isEqualTo(latest);

      cluster.killNodes(
          cluster.fetchStatus().keySet().stream()
              .filter(name -> !name.startsWith("mediator"))
              .toList());
      assertThat(cluster.runCommand("restore", "--from", backup, "--all").standardError())
          .contains("mediator", "is running");
      cluster.runCommand("cluster", "down").requireSuccess();
      assertThat(cluster.runCommand("restore", "--from", backup, "--all").standardError())
          .contains("holds a commit log");
      discardDirectory("nodes");
      cluster
          .runCommand("restore", "--from", backup, "--all", "--except", "tariff")
          .requireSuccess();
      assertThat(cluster.getDataDirectory().resolve("nodes/tariff")).doesNotExist();
      MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
      cluster.runCommand("restore", "--from", backup, "--all").requireSuccess();
      cluster.runUp().requireSuccess();
      assertThat(readAllDossiers()).isEqualTo(atBackup).isNotEqualTo(latest);
      client.fetchNextPage(firstPage).requireError(410, "SNAPSHOT_EXPIRED");
      setDuty(2, "3.00");
      assertThat(readAllDossiers()).isEqualTo(latest);
      // The cursor's snapshot number exists again, with another commit.
      client.fetchNextPage(firstPage).requireError(410, "SNAPSHOT_EXPIRED");
      checkRestoredAccounts(revokedTokenFile);
    }
  }

  private void checkRestoredAccounts(String revokedTokenFile) throws Exception {
    assertThat(countDossiers(revokedTokenFile).standardError()).contains("expired or revoked");
    assertThat(cluster.runCommand("user", "list").requireSuccess())
        .contains("alice", "\"confirmed\":false");
    assertThat(cluster.runCommand("user", "set", "alice", "--role", "officer").requireSuccess())
        .contains("payments");
    assertThat(
            cluster
                .runCommand("user", "set", "alice", "--role", "officer", "--replace-policy")
                .requireSuccess())
        .doesNotContain("payments");
    assertThat(cluster.runCommand("token", "issue", "alice").standardError())
        .contains("docfed user confirm");

    cluster.runCommand("user", "confirm", "--role-claims").requireSuccess();
    cluster.runCommand("user", "confirm", "alice").requireSuccess();
    assertThat(countDossiers(issueToken("new.token")).requireSuccess()).contains("50");
    assertThat(countDossiers(revokedTokenFile).standardError()).contains("expired or revoked");
  }

  private String issueToken(String fileName) throws Exception {
    String token = cluster.runCommand("token", "issue", "alice").requireSuccess();
    return Files.writeString(cluster.resolvePath(fileName), token).toString();
  }

  private Commands.Result countDossiers(String tokenFile) throws Exception {
    return cluster.runCommand("sql", "--token-file", tokenFile, "SELECT count(*) FROM dossiers");
  }

  private void discardDirectory(String name) throws IOException {
    Path path = cluster.getDataDirectory().resolve(name);
    Files.move(path, cluster.resolvePath("lost-" + path.getFileName()));
  }

  private void setDuty(long id, String duty) {
    JsonNode changes =
        Json.parse(
            "{\"upsert\": {\"line_items\": [{\"line_number\": 1, \"duty\": " + duty + "}]}}");
    client.sendAmendment("dossiers", id, changes).requireSuccess();
  }

  private JsonNode readAllDossiers() {
    return client.sendQuery("SELECT * FROM dossiers").requireSuccess().get("rows");
  }
}
