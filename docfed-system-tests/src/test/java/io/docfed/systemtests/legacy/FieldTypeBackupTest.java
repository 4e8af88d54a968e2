package io.docfed.systemtests.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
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
      {"id":101,"weight":-0.0,"levels":["NaN",-0.0,null],"tags":["a b",null,"NULL"],"parts":[{"number":1,"_json_nulls":{"detail":true}}],"_json_nulls":{"attributes":true,"notes":true}}
      {"id":102,"weight":"NaN","attributes":null,"parts":[{"number":1,"detail":null}]}
      {"id":103,"weight":5e-324,"attributes":"123","levels":[],"notes":"null","tags":[],"parts":[{"number":1,"detail":[null]}]}
      {"id":104,"weight":"-Infinity","attributes":{"a":12345678901234567890.10,"b":null},"levels":["Infinity"],"notes":-1.50,"tags":["😀"]}
      """;

  private static final List<String> EXPECTED_ROWS =
      List.of(
          "-0|null|{NaN,-0,NULL}|null|{\"a b\",NULL,\"NULL\"}|null",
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
      createEmptyDatabase(server);
      try (ProcessCluster started = new ProcessCluster(createFederation(server))) {
        cluster = started;
        Path file = Files.writeString(cluster.resolvePath("samples.jsonl"), SAMPLES);
        cluster.runUp("--import", file.toString()).requireSuccess();
        assertThat(readRows(1)).isEqualTo(EXPECTED_ROWS);
        String backup = cluster.resolvePath("backup").toString();
        cluster.runCommand("backup", "--output", backup).requireSuccess();

        String header = "id, weight, attributes, levels, notes, tags";
        copyByExport("*", 2, "jsonl");
        copyByExport(header + ", s.parts", 3, "jsonl");
        copyByExport(header, 4, "csv");
        assertThat(readRows(2)).isEqualTo(EXPECTED_ROWS);
        assertThat(readRows(3)).isEqualTo(EXPECTED_ROWS);
        assertThat(readRows(4))
            .isEqualTo(Lists.transform(EXPECTED_ROWS, row -> row.replaceAll("[^|]+$", "SQL NULL")));

        cluster.runCommand("backup", "--incremental", "--output", backup).requireSuccess();
        cluster.runCommand("cluster", "down").requireSuccess();
        MoreFiles.deleteRecursively(cluster.getDataDirectory().resolve("nodes"));

        createEmptyDatabase(server);
        cluster.runCommand("restore", "--from", backup, "--all").requireSuccess();
        cluster.runUp().requireSuccess();
        assertThat(readRows(1)).isEqualTo(EXPECTED_ROWS);
        assertThat(readRows(3)).isEqualTo(EXPECTED_ROWS);
      }
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private static ObjectNode createFederation(LocalPostgres server) throws Exception {
    ObjectNode federation = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    ObjectNode options = federation.withObject("/sources/office/store/options");
    server.getStoreOptions("office").forEach((key, value) -> options.put(key, value.toString()));
    return federation;
  }

  private static void createEmptyDatabase(LocalPostgres server) throws Exception {
    try (Connection connection = server.connect("postgres");
        Statement statement = connection.createStatement()) {
      statement.execute("DROP DATABASE IF EXISTS office WITH (FORCE)");
      statement.execute("CREATE DATABASE office");
    }
    try (Connection connection = server.connect("office");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE samples (id bigint PRIMARY KEY, notes jsonb, tags text[])");
    }
  }

  /** Imports an export, after replacing the first digit of its ids. */
  private void copyByExport(String columns, int hundreds, String extension) throws Exception {
    Path file = cluster.resolvePath(hundreds + "." + extension);
    cluster
        .runCommand(
            "sql",
            "--output",
            file.toString(),
            "SELECT %s FROM samples s WHERE id < 200".formatted(columns))
        .requireSuccess();
    Files.writeString(
        file, Files.readString(file).replaceAll("(?m)^(\\{\"id\":)?10", "$1\\" + hundreds + "0"));
    cluster.runCommand("import", "--dialect", "csv", file.toString()).requireSuccess();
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
