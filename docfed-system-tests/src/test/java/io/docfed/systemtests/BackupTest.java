package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.storage.DirectoryStorage;
import io.docfed.storage.FileDamage;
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
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code docfed backup} and {@code docfed restore} on real processes. */
class BackupTest {
  private static final String ALL_DOSSIERS = "SELECT * FROM dossiers ORDER BY dossier_id";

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
      long backupSnapshot = setDuty(1, "2.00");
      JsonNode atBackup = readAllDossiers();
      cluster
          .runCommand("user", "set", "alice", "--role", "analyst", "--hide", "payments")
          .requireSuccess();
      String revokedTokenFile = issueToken("revoked.token");
      String backup = cluster.resolvePath("backup").toString();
      cluster.runCommand("backup", "--output", backup).requireSuccess();
      long lostNumber = setDuty(2, "3.00");
      JsonNode latest = readAllDossiers();
      ApiResponse firstPage =
          client.sendQuery(ApiClient.createQuery("SELECT * FROM dossiers").put("page_size", 10));
      client.fetchNextPage(firstPage).requireSuccess();
      countDossiers(revokedTokenFile).requireSuccess();
      cluster.runCommand("user", "delete", "alice").requireSuccess();

      cluster.killNodes(List.of("tariff"));
      discardDirectory("nodes/tariff");
      cluster.startNode("tariff");
      client.waitUntilSourcesAreReachable();
      assertThat(readAllDossiers()).isEqualTo(latest);
      assertThat(cluster.runCommand("restore", "--from", backup, "tariff").standardError())
          .contains("in use");
      cluster.killNodes(List.of("tariff"));
      cluster.runCommand("restore", "--from", backup, "tariff").requireSuccess();
      assertThat(cluster.getDataDirectory().resolve("nodes/tariff/data/store.previous")).exists();
      cluster.startNode("tariff");
      assertThat(readAllDossiers()).isEqualTo(latest);
      cluster.killNodes(List.of("tariff"));
      MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes/tariff"));
      cluster.runCommand("restore", "--from", backup, "tariff").requireSuccess();
      // The node could also rebuild the rows from the log, so the restore's own result is checked.
      assertThat(cluster.getDataDirectory().resolve("nodes/tariff/data/store/segments"))
          .isNotEmptyDirectory();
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
      failRestoreAndStart(backup);
      cluster.runCommand("restore", "--from", backup, "--all").requireSuccess();
      cluster.runUp().requireSuccess();
      assertThat(readAllDossiers()).isEqualTo(atBackup).isNotEqualTo(latest);
      client.fetchNextPage(firstPage).requireError(410, "SNAPSHOT_EXPIRED");
      assertNumberIsRefused(lostNumber);
      long secondLostNumber = setDuty(2, "3.00");
      ((ObjectNode) latest.get(1)).put("_version", secondLostNumber);
      assertThat(readAllDossiers()).hasToString(latest.toString());
      client.fetchNextPage(firstPage).requireError(410, "SNAPSHOT_EXPIRED");
      assertNumberIsRefused(lostNumber);
      assertThat(queryAtSnapshot(backupSnapshot).requireSuccess().get("rows")).isEqualTo(atBackup);
      checkRestoredAccounts(revokedTokenFile);
      String secondBackup = cluster.resolvePath("second-backup").toString();
      cluster.runCommand("backup", "--output", secondBackup).requireSuccess();

      restoreCluster(backup);
      long thirdLostNumber = setDuty(2, "4.00");
      assertNumberIsRefused(lostNumber);
      assertNumberIsRefused(secondLostNumber);

      restoreCluster(secondBackup);
      assertThat(readAllDossiers()).hasToString(latest.toString());
      amendAtVersion(secondLostNumber).requireSuccess();
      assertNumberIsRefused(lostNumber);
      assertNumberIsRefused(thirdLostNumber);
    }
  }

  @Test
  void seriesRestoresFromThePredecessorThatReachesFurther() throws Exception {
    try (ProcessCluster started = new ProcessCluster(new CustomsConfig(1).toTree())) {
      cluster = started;
      cluster.runUp("--import", writeDossier(1)).requireSuccess();
      client = cluster.createClient(0);
      Path series = cluster.resolvePath("series");
      String older = series.resolve("2027-01-01T000000.000Z").toString();
      cluster.runCommand("backup", "--output", older).requireSuccess();
      setDuty(1, "2.00");
      cluster
          .runCommand("backup", "--output", series.resolve("2027-01-02T000000.000Z").toString())
          .requireSuccess();
      setDuty(1, "3.00");
      JsonNode expected = readAllDossiers();
      cluster.runCommand("backup", "--incremental", "--output", older).requireSuccess();

      restoreCluster(series.toString());
      assertThat(readAllDossiers()).isEqualTo(expected);
    }
  }

  @Test
  void storageThatHasLostItsLastIncrementsIsFilledAgainOrRefused() throws Exception {
    try (ProcessCluster started = new ProcessCluster(new CustomsConfig(1).toTree())) {
      cluster = started;
      cluster.runUp("--import", writeDossier(1)).requireSuccess();
      client = cluster.createClient(0);
      Path backup = cluster.resolvePath("backup");
      Path commits = backup.resolve("commits");
      cluster.runCommand("backup", "--output", backup.toString()).requireSuccess();
      Process command =
          cluster.startCommand(
              "backup", "--incremental", "--every", "1", "--output", backup.toString());
      try {
        waitUntilCovered(commits, setDuty(1, "2.00"));
        // The command then checks the storage before it writes the next file.
        Polling.waitUntil(
            "the command has noticed the loss",
            () -> {
              Files.move(commits, cluster.resolvePath("lost-" + UUID.randomUUID()));
              waitUntilCovered(commits, setDuty(1, "3.00"));
              return Files.readString(cluster.resolvePath("background.log"))
                  .contains("has lost increments");
            });
        waitUntilCovered(commits, setDuty(1, "4.00"));
      } finally {
        command.destroyForcibly().waitFor();
      }
      JsonNode expected = readAllDossiers();
      restoreCluster(backup.toString());
      assertThat(readAllDossiers()).isEqualTo(expected);

      cluster.runCommand("cluster", "down").requireSuccess();
      MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
      MoreFiles.deleteRecursively(commits);
      assertThat(cluster.runFailingCommand("restore", "--from", backup.toString(), "--all"))
          .contains("so it has lost files");
    }
  }

  private static void waitUntilCovered(Path commits, long number) {
    Path file = commits.resolve("covered-until");
    Polling.waitUntil(
        "the backup reaches " + number,
        () -> Files.exists(file) && Files.readString(file).endsWith(" " + number + "\n"));
  }

  @Test
  void restoreOfANodeNamesAnImportThatOnlyTheLostReplicasHeld() throws Exception {
    try (ProcessCluster started = new ProcessCluster(new CustomsConfig(1).toTree())) {
      cluster = started;
      cluster.runUp("--replicas", "2", "--no-warm-up").requireSuccess();
      String backup = cluster.resolvePath("backup").toString();
      cluster.runCommand("backup", "--output", backup).requireSuccess();
      cluster.runCommand("import", writeDossier(1)).requireSuccess();
      List<String> replicas =
          cluster.fetchStatus().keySet().stream()
              .filter(name -> name.startsWith("tariff"))
              .toList();
      cluster.killNodes(replicas);
      for (String name : replicas) {
        discardDirectory("nodes/" + name);
      }

      assertThat(cluster.runFailingCommand("restore", "--from", backup, replicas.getFirst()))
          .contains("is an import whose documents only the replicas of tariff hold");
    }
  }

  @Test
  void incrementalBackupRestoresToASnapshotATimeOrItsEnd() throws Exception {
    try (ProcessCluster started = new ProcessCluster(new CustomsConfig(1).toTree())) {
      cluster = started;
      cluster.runUp("--import", writeDossier(1)).requireSuccess();
      client = cluster.createClient(0);
      long beforeBackup = setDuty(1, "2.00");
      setDuty(1, "3.00");
      String backup = cluster.resolvePath("backup").toString();
      cluster.runCommand("backup", "--output", backup).requireSuccess();
      cluster.runCommand("import", writeDossier(2)).requireSuccess();
      setDuty(2, "4.00");
      cluster.runCommand("backup", "--incremental", "--output", backup).requireSuccess();
      long middle = setDuty(1, "5.00");
      JsonNode atMiddle = readAllDossiers();
      String middleTime =
          client
              .sendGet("/v1/documents/dossiers/1/history")
              .requireSuccess()
              .at("/amendments/0/time")
              .asText();
      long last = setDuty(2, "6.00");
      JsonNode atEnd = readAllDossiers();
      cluster.runCommand("backup", "--incremental", "--output", backup).requireSuccess();
      setDuty(2, "7.00");

      cluster.runCommand("cluster", "down").requireSuccess();
      MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
      assertThat(restoreUntil(backup, "" + beforeBackup)).contains("precedes the backup");
      assertThat(restoreUntil(backup, "" + (last + 1))).contains("ends at snapshot " + last);
      assertThat(restoreUntil(backup, "2999-01-01T00:00:00Z")).contains("does not reach");
      assertThat(restoreUntil(backup, middleTime)).contains("at snapshot " + middle + ";");
      cluster.runUp().requireSuccess();
      assertThat(readAllDossiers()).isEqualTo(atMiddle).hasSize(2);
      assertThat(cluster.runCommand("backup", "--incremental", "--output", backup).standardError())
          .contains("before a restore");
      restoreCluster(backup);
      assertThat(readAllDossiers()).isEqualTo(atEnd);
      setDuty(1, "8.00");
      JsonNode afterRestore = readAllDossiers();
      cluster.runCommand("backup", "--incremental", "--output", backup).requireSuccess();
      restoreCluster(backup);
      assertThat(readAllDossiers()).isEqualTo(afterRestore);

      cluster.runCommand("cluster", "down").requireSuccess();
      MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
      DirectoryStorage commits = new DirectoryStorage(Path.of(backup, "commits"));
      commits.deleteObject(new CommitSegments(commits).listFiles().getFirst().name());
      assertThat(restoreUntil(backup, "" + middle)).contains("an earlier file is missing");
      assertThat(cluster.runUp().standardError()).contains("did not finish");
    }
  }

  private String writeDossier(long id) throws IOException {
    String line =
        new DossierBuilder(id, "P01").addLineItem("0101210000", "1.00").build().toString();
    return Files.writeString(cluster.resolvePath(id + ".jsonl"), line).toString();
  }

  private String restoreUntil(String backup, String point) throws Exception {
    return cluster.runCommand("restore", "--from", backup, "--until", point).standardError();
  }

  /** The directories of a failed restore must not start as a new cluster. */
  private void failRestoreAndStart(String backup) throws Exception {
    Path logFile = Path.of(backup, "commit-log.zip");
    byte[] intact = Files.readAllBytes(logFile);
    FileDamage.TRUNCATE.applyTo(logFile);
    assertThat(cluster.runCommand("restore", "--from", backup, "--all").standardError())
        .contains("cannot restore");
    Files.write(logFile, intact);

    assertThat(cluster.runUp().standardError()).contains("did not finish");
    cluster.runCommand("cluster", "down").requireSuccess();
  }

  private void restoreCluster(String backup) throws Exception {
    cluster.runCommand("cluster", "down").requireSuccess();
    MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
    cluster.runCommand("restore", "--from", backup, "--all").requireSuccess();
    cluster.runUp().requireSuccess();
  }

  private void assertNumberIsRefused(long lostNumber) {
    queryAtSnapshot(lostNumber).requireError(410, "SNAPSHOT_EXPIRED");
    amendAtVersion(lostNumber).requireError(409, "VERSION_CONFLICT");
  }

  private ApiResponse queryAtSnapshot(long snapshot) {
    return client.sendQuery(ApiClient.createQuery(ALL_DOSSIERS).put("snapshot", snapshot));
  }

  private ApiResponse amendAtVersion(long version) {
    return client.sendAmendment(
        "dossiers",
        2,
        Json.parse("{\"expected_version\": " + version + ", \"set\": {\"status\": \"HELD\"}}"));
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

  /** Returns the commit number. */
  private long setDuty(long id, String duty) {
    JsonNode changes =
        Json.parse(
            "{\"upsert\": {\"line_items\": [{\"line_number\": 1, \"duty\": " + duty + "}]}}");
    return client.sendAmendment("dossiers", id, changes).requireSuccess().get("version").asLong();
  }

  private JsonNode readAllDossiers() {
    return client.sendQuery(ALL_DOSSIERS).requireSuccess().get("rows");
  }
}
