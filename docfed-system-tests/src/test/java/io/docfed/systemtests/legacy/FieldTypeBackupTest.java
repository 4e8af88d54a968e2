package io.docfed.systemtests.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** DOUBLE, JSON and array values through a backup, an increment, and exports with their imports. */
class FieldTypeBackupTest {
  private static final String FEDERATION =
      """
      document: samples
      identity: {id: BIGINT}
      fields: {weight: "DOUBLE?", attributes: "JSON?", levels: "DOUBLE[]?", notes: "JSON?", tags: "VARCHAR[]?"}
      collections:
        parts: {number: INTEGER, detail: "JSON?"}
      sources:
        plant:
          view: SELECT id, weight, attributes, levels, parts FROM samples
        office:
          view: SELECT id, notes, tags FROM samples
          store: {type: postgresql, options: {}}
      """;

  private static final String SAMPLES =
      """
      id,weight,attributes,levels,notes,tags,parts
      101,-0,null,"{NaN,-0,NULL}",null,"{""a b"",NULL,""NULL""}","[{""number"":1,""detail"":null}]"
      102,NaN,,,,,[]
      103,5e-324,\"""123\""",{},\"""null\""",{},"[{""number"":1,""detail"":[null]}]"
      104,-Infinity,"{""a"":12345678901234567890.10,""b"":null}",{Infinity},-1.50,{😀},[]
      """;

  private static final List<String> EXPECTED_ROWS =
      List.of(
          "-0|null|{NaN,-0,NULL}|null|{\"a b\",NULL,\"NULL\"}|SQL NULL",
          "NaN|SQL NULL|SQL NULL|SQL NULL|SQL NULL|SQL NULL",
          "5e-324|\"123\"|{}|\"null\"|{}|[null]",
          "-Infinity|{\"a\": 12345678901234567890.10, \"b\": null}|{Infinity}|-1.50|{😀}|SQL NULL");

  private ProcessCluster cluster;

  @Test
  void valuesSurviveBackupsAndExports() throws Exception {
    Assumptions.assumeTrue(LocalPostgres.findPrograms().isPresent(), "initdb is not installed");
    Path directory = Files.createTempDirectory("docfed-types");
    try (PortRange ports = PortRange.reserve();
        LocalPostgres server = new LocalPostgres(directory, ports.firstPort(), "fsync=off")) {
      server.start();
      execute(server, "CREATE DATABASE office");
      try (ProcessCluster started = new ProcessCluster(createFederation(server))) {
        cluster = started;
        Path file = Files.writeString(cluster.resolvePath("samples.csv"), SAMPLES);
        cluster.runUp("--import", file.toString()).requireSuccess();
        assertThat(readRows(1)).isEqualTo(EXPECTED_ROWS);
        String backup = cluster.resolvePath("backup").toString();
        cluster.runCommand("backup", "--output", backup).requireSuccess();

        Map<Integer, String> copies =
            Map.of(2, "*", 3, "id, weight, attributes, levels, notes, tags, s.parts");
        for (int hundreds : copies.keySet()) {
          copyByExport(copies.get(hundreds), 1, hundreds, "jsonl");
          copyByExport(copies.get(hundreds), 1, hundreds + 2, "csv");
        }
        for (int hundreds = 2; hundreds <= 5; hundreds++) {
          assertThat(readRows(hundreds)).as("the copy %d", hundreds).isEqualTo(EXPECTED_ROWS);
        }
        checkNullOfAnItem();

        cluster.runCommand("backup", "--incremental", "--output", backup).requireSuccess();
        cluster.runCommand("cluster", "down").requireSuccess();
        MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));
        execute(server, "DROP DATABASE office WITH (FORCE)");
        execute(server, "CREATE DATABASE office");
        cluster.runCommand("restore", "--from", backup, "--all").requireSuccess();
        cluster.runUp().requireSuccess();
        assertThat(readRows(1)).isEqualTo(EXPECTED_ROWS);
        assertThat(readRows(5)).isEqualTo(EXPECTED_ROWS);
        assertThat(readRows(7)).singleElement().asString().endsWith("|null");
      }
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private void checkNullOfAnItem() throws Exception {
    cluster
        .createClient(0)
        .sendAmendment(
            "samples",
            601,
            Json.parse(
                "{\"create\": {\"parts\": [{\"number\": 1, \"_json_nulls\": {\"detail\": true}}]}}"))
        .requireSuccess();
    copyByExport("*", 6, 7, "csv");
  }

  private static ObjectNode createFederation(LocalPostgres server) throws Exception {
    ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    ObjectNode options = federation.withObject("/sources/office/store/options");
    server.getStoreOptions("office").forEach((key, value) -> options.put(key, value.toString()));
    return federation;
  }

  private static void execute(LocalPostgres server, String sql) throws Exception {
    try (Connection connection = server.connect("postgres");
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Imports an export, after replacing the first digit of its ids. */
  private void copyByExport(String columns, int from, int to, String extension) throws Exception {
    Path file = cluster.resolvePath(to + "." + extension);
    cluster
        .runCommand(
            "sql",
            "--output",
            file.toString(),
            "SELECT %s FROM samples s WHERE id BETWEEN %d00 AND %2$d99".formatted(columns, from))
        .requireSuccess();
    Files.writeString(
        file,
        Files.readString(file).replaceAll("(?m)^(\\{\"id\":)?" + from + "0", "$1\\" + to + "0"));
    cluster.runCommand("import", file.toString()).requireSuccess();
  }

  /** Reads by the PostgreSQL protocol, which tells the two nulls apart. */
  private List<String> readRows(int hundreds) throws Exception {
    List<String> lines = new ArrayList<>();
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT weight, attributes, levels, notes, tags, p.detail FROM samples s LEFT JOIN parts p ON p.id = s.id WHERE s.id BETWEEN %d00 AND %1$d99 ORDER BY s.id"
                    .formatted(hundreds))) {
      while (rows.next()) {
        List<String> cells = new ArrayList<>();
        for (int index = 1; index <= 6; index++) {
          cells.add(rows.getString(index) == null ? "SQL NULL" : rows.getString(index));
        }
        lines.add(String.join("|", cells));
      }
    }
    return lines;
  }
}
