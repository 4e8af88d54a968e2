package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.cli.Main;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Follows docs/tutorial.md on real processes, and then edits its federation file. */
class TutorialTest {
  private final String page =
      Files.readString(CustomsConfig.REPOSITORY.resolve("docs/tutorial.md"));
  private final ObjectNode config =
      (ObjectNode) new YAMLMapper().readTree(readBlocks("yaml").getFirst());

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  private final LocalPostgres server = fixture.getServer();
  @AutoClose private final ProcessCluster cluster = new ProcessCluster(config);

  TutorialTest() throws Exception {
    Matcher database =
        Pattern.compile("(?s)CREATE DATABASE (\\w+);\n\\\\connect \\w+\n(.*?\n)(\n|$)")
            .matcher(readBlocks("sql").getFirst());
    while (database.find()) {
      String name = database.group(1);
      server.execute("postgres", "CREATE DATABASE " + name);
      server.execute(name, database.group(2));
      ObjectNode options = config.withObject("/sources/" + name + "/store/options");
      options.remove("password_env");
      options.setAll((ObjectNode) Json.MAPPER.valueToTree(server.getStoreOptions(name)));
    }
  }

  private String readSearch() {
    return readBlocks("sh").get(1).replaceFirst("(?s)^[^\"]*\"(.*)\"\n$", "$1");
  }

  private void makeSourcesReadOnly() {
    config
        .path("sources")
        .forEach(
            source ->
                ((ObjectNode) source).put("read_only", true).remove(List.of("mode", "amendments")));
  }

  @Test
  void searchesAndAmendsThreeLiveDatabases() throws Exception {
    for (String statement : readBlocks("sql").getLast().lines().toList()) {
      server.execute("postgres", statement);
    }
    server.close();
    server.start();
    assertThat(runCheck().requireSuccess())
        .contains(readBlocks("text").getFirst().lines().limit(3).toList());
    runUp().requireSuccess();
    ApiClient client = cluster.createClient(0);
    assertThat(client.sendQuery(readSearch()).getColumn("order_id"))
        .containsExactly("2", "1000001", "1000003");

    String writes = readBlocks("sh").get(2);
    server.execute("billing", writes.replaceFirst("(?s)^[^\"]*\"([^\"]*)\".*", "$1"));
    client
        .sendPost("/v1/amendments", writes.replaceFirst("(?s).*-d '([^']*)'.*", "$1"))
        .requireSuccess();
    assertThat(client.sendQuery(readSearch()).getColumn("order_id"))
        .containsExactly("1000001", "1000003");
    client
        .sendAmendment("orders", 1000001, Json.parse("{\"set\": {\"total\": 1}}"))
        .requireError(400, "INVALID_REQUEST");
  }

  @Test
  void searchesReadOnlyDatabasesAndAppliesEdits() throws Exception {
    makeSourcesReadOnly();
    assertThat(runCheck().requireSuccess().lines().filter(line -> line.contains("warning")))
        .containsExactly(
            "  warning: the filters on \"sales\" lack indexes that begin with (client), (day), (client, day)");
    runUp().requireSuccess();
    assertThat(cluster.createClient(0).sendQuery(readSearch()).getColumn("order_id"))
        .containsExactly("2", "1000001", "1000003");
    assertThat(
            cluster
                .createClient(0)
                .sendQuery("SELECT order_id FROM orders WHERE state = 'OPEN' AND note IS NULL")
                .getColumn("order_id"))
        .containsExactly("1000002", "1000001");

    config.withObject("/fields").put("total", "DECIMAL(14,2)");
    config.withObject("/sources/north").put("read_only", false);
    server.execute("north", "ALTER TABLE orders ALTER total TYPE numeric(14, 2)");
    runUp().requireSuccess();
    cluster.createClient(0).waitUntilSourcesAreReachable();
    cluster
        .createClient(0)
        .sendAmendment("orders", 2, Json.parse("{\"set\": {\"total\": 123456789012.25}}"))
        .requireSuccess();

    config.withObject("/sources").remove("south");
    cluster.runCommand("cluster", "down").requireSuccess();
    assertThat(runUp().standardError())
        .contains("remove the read-only source south", "only `docfed cluster apply`");
    config.putArray("removed_sources").add("south");
    runUp().requireSuccess();
    ApiClient client = cluster.createClient(0);
    assertThat(
            client
                .sendQuery("SELECT CAST(total AS VARCHAR) AS total FROM orders ORDER BY order_id")
                .getColumn("total"))
        .containsExactly("120.00", "123456789012.25");
    assertThat(client.sendQuery("SELECT count(*) FROM payments").getColumn("count"))
        .containsExactly("2");
  }

  @Test
  void reportsSharedIdsBeforeAndAtTheStart() throws Exception {
    makeSourcesReadOnly();
    config.withObject("/sources/south/store/options/mapping/orders/identity").remove("offset");
    config
        .withObject("/sources/south/store/options/mapping/orders/fields/state/codes")
        .put("P", "PENDING");
    for (boolean isReadOnly : List.of(true, false)) {
      List.of("north", "south")
          .forEach(name -> config.withObject("/sources/" + name).put("read_only", isReadOnly));
      Commands.Result check = runCheck();
      assertThat(check.exitCode()).isNotZero();
      assertThat(check.standardError()).contains("north", "south", "share 2 ids", "order_id 1");
    }
    assertThat(runUp().standardError()).contains("cannot become ready", "order_id 1");
  }

  @Test
  void readOnlySourcesWithSharedIdsStayReadyAndNameThem() throws Exception {
    config.withObject("/sources/south/store/options/mapping/orders/identity").remove("offset");
    makeSourcesReadOnly();
    runUp().requireSuccess();
    Polling.waitUntil(
        "a node has found the shared id",
        () ->
            cluster
                .createClient(0)
                .sendGet("/v1/cluster")
                .body()
                .toString()
                .contains("order_id 1"));

    Commands.Result repeated = runUp();

    repeated.requireSuccess();
    assertThat(repeated.standardError()).contains("order_id 1");
    assertThat(cluster.runCommand("cluster", "status").requireSuccess())
        .contains("ready (it has rows with order_id 1");
  }

  private Path writeConfig() throws IOException {
    return ClusterFile.writeYaml(cluster.resolvePath("federation.yaml"), config);
  }

  private Commands.Result runUp() throws Exception {
    var _ = writeConfig();
    return cluster.runUp("--no-wait-for-views");
  }

  private Commands.Result runCheck() throws Exception {
    List<String> arguments =
        List.of("config", "check", "--values", "--config", writeConfig().toString());
    return Commands.runCommand(
        new ProcessBuilder(
            Commands.createJavaCommand(List.of("-XX:TieredStopAtLevel=1"), Main.class, arguments)));
  }

  private List<String> readBlocks(String language) {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(page)
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
