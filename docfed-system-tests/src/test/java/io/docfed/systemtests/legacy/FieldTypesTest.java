package io.docfed.systemtests.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Resources;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares DOUBLE, JSON and array fields in every kind of source with PostgreSQL. */
class FieldTypesTest {
  private static final String ALL_FIELDS =
      "SELECT id, weight, ratio, price, attributes, tags, counts, rates, levels, flags, days, times FROM samples";

  @AutoClose private static SampleFederation samples;
  @AutoClose private static Connection reference;
  @AutoClose private static Connection mediator;

  @BeforeAll
  static void startFederation() throws Exception {
    samples = new SampleFederation();
    reference = samples.connectTo("reference");
    mediator = samples.connectToMediator("binaryTransfer=false");
  }

  static List<String> listQueries() throws IOException {
    return Resources.readLines(Resources.getResource("legacy/field-type-queries.sql"), UTF_8);
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void answersAsPostgresDoes(String sql) throws SQLException {
    assertSameRows(sql);
    // No view holds the read-only source, so only this variant can be answered by one alone.
    assertSameRows(
        sql.replace("FROM samples", "FROM (SELECT * FROM samples WHERE site <> 'readonly') samples")
            .replaceAll("\\) samples ([abs])\\b", ") $1"));

    ObjectNode request = ApiClient.createQuery(sql).put("page_size", 1000);
    JsonNode expected = samples.getClient().sendQuery(request).requireSuccess().get("rows");
    List<JsonNode> pagedRows = new ArrayList<>();
    samples
        .getClient()
        .fetchAllPages(request.put("use_views", false).put("page_size", 23))
        .forEach(page -> page.requireSuccess().get("rows").forEach(pagedRows::add));
    assertThat(pagedRows).containsExactlyElementsOf(expected);
  }

  @Test
  void acceptsParametersAndSendsBinaryValues() throws SQLException {
    String sql =
        ALL_FIELDS
            + " WHERE tags && ?::text[] AND attributes @> ?::jsonb AND weight >= ? AND NOT counts @> ? ORDER BY id";
    Object[] parameters = {new String[] {"red", "x y"}, "{}", -0.0, new long[] {2}};
    try (Connection binary = samples.connectToMediator("prepareThreshold=-1")) {
      assertThat(readObjects(binary, sql, parameters))
          .isNotEmpty()
          .isEqualTo(readObjects(reference, sql, parameters));
    }
    assertThat(
            samples
                .getClient()
                .sendQuery(
                    "SELECT id FROM samples WHERE site = 'mongo' AND tags @> $1 AND attributes @> $2 AND weight = $3",
                    List.of("blue"),
                    Json.parse("{\"size\": 1.5}"),
                    0)
                .getColumn("id"))
        .containsExactly("213", "200");
  }

  @Test
  void writesJsonOfEveryType() {
    String sql = "SELECT * FROM samples WHERE id = 2";
    JsonNode document = samples.getClient().sendQuery(sql).requireSuccess().at("/rows/0");
    assertThat(document.get("weight").asText()).isEqualTo("NaN");
    assertThat(document.get("levels")).isEqualTo(Json.parse("[\"Infinity\", null]"));
    assertThat(document.get("times")).isEqualTo(Json.parse("[\"1900-01-01T00:00:00Z\"]"));
    assertThat(document.at("/parts/0/detail"))
        .isEqualTo(Json.parse("{\"kind\": \"nut\", \"n\": 2}"));

    JsonNode quoted =
        samples
            .getClient()
            .sendQuery(ApiClient.createQuery(sql).put("numbers_as_strings", true))
            .requireSuccess()
            .at("/rows/0");
    assertThat(quoted.get("rates")).isEqualTo(Json.parse("[\"0.00\", null]"));
    assertThat(quoted.at("/parts/0/detail")).isEqualTo(document.at("/parts/0/detail"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"embedded", "created", "mongo", "managed"})
  void amendsEveryType(String site) throws SQLException, IOException {
    int id = SampleFederation.getFirstId(site) + 28;
    sendAmendment(
            id,
            """
            "set": {"weight": -0.0, "ratio": 0.7, "price": -12.5, "attributes": {"z": [1e2, 0.10, 1e-30], "a.b": {"": null}},
              "tags": ["", null, "NULL", "a\\"\\\\,"], "counts": ["-1"], "rates": [2], "levels": ["-Infinity", 1e-7],
              "flags": [], "days": null, "times": ["2026-10-25T02:30:00.5+02:00"]},
            "upsert": {"parts": [{"number": 1, "mass": "NaN", "detail": "text", "codes": [null, 7]}, {"number": 9, "detail": [{}]}]}""")
        .requireSuccess();
    // The unchanged values are compared with those of the old row.
    sendAmendment(id, "\"set\": {\"ratio\": 1e-40}").requireSuccess();
    samples.execute(
        "reference",
        """
        UPDATE samples SET weight = '-0', ratio = 1e-40, price = -12.5, attributes = '{"z": [1e2, 0.10, 1e-30], "a.b": {"": null}}',
          tags = ARRAY['', NULL, 'NULL', 'a"\\,'], counts = '{-1}', rates = '{2}', levels = '{-Infinity,1e-7}', flags = '{}',
          days = NULL, times = '{2026-10-25 00:30:00.5}' WHERE id = %1$d;
        UPDATE parts SET mass = 'NaN', detail = '"text"', codes = '{NULL,7}' WHERE id = %1$d AND number = 1;
        INSERT INTO parts (id, number, detail) VALUES (%1$d, 9, '[{}]')"""
            .formatted(id));
    assertSameRows(ALL_FIELDS + " ORDER BY id");
    assertSameRows("SELECT id, number, mass, detail, codes FROM parts ORDER BY id, number");

    JsonNode history =
        samples.getClient().sendGet("/v1/documents/samples/" + id + "/history").requireSuccess();
    assertThat(history.at("/amendments/1/changes/0/after/counts")).isEqualTo(Json.parse("[-1]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0   | "weight": 1e999                  | is not a DOUBLE
          0   | "weight": true                   | expected DOUBLE
          0   | "tags": "{a}"                    | must be a JSON array
          0   | "tags": ["a", 1]                 | index 1 that is not of type VARCHAR
          0   | "counts": [[1]]                  | index 0 that is not of type BIGINT
          0   | "rates": [1.005]                 | more decimal digits than DECIMAL(6,2)
          0   | "attributes": {"a": "\\u0000"}   | U+0000
          0   | "attributes": [1e999999999]      | more than 400 digits
          200 | "attributes": {"$ref": 1}        | cannot hold
          300 | "ratio": 0.123456789012          | has no such value
          300 | "tags": ["longer than the forty characters of a label"] | has no such value
          """)
  void refusesAValueThatDoesNotFit(int id, String assignment, String expectedMessage) {
    assertThat(
            sendAmendment(id, "\"set\": {" + assignment + "}").requireError(400, "INVALID_REQUEST"))
        .contains(expectedMessage);
  }

  @Test
  void capturesTheOwnersChanges() throws SQLException, IOException {
    String update =
        """
        SET LOCAL TimeZone = 'UTC';
        UPDATE samples s SET (weight, ratio, price, attributes, tags, counts, rates, levels, flags, days, times) =
          (SELECT weight, ratio, price, attributes, tags, counts, rates, levels, flags, days, times FROM samples WHERE id = 829 - s.id)
        WHERE site = 'live';
        UPDATE samples SET attributes = 'null' WHERE id = 401""";
    samples.execute("live", update);
    samples.execute("reference", update);
    samples.waitUntilCurrent();
    assertSameRows(ALL_FIELDS + " ORDER BY id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "counts = '{{1},{2}}'",
        "counts = '[0:0]={1}'",
        "levels = '[2:2]={1}'",
        "days = '{infinity}'",
        "rates = '{NaN}'"
      })
  void reportsAnArrayThatTheFieldCannotHold(String assignment) throws SQLException, IOException {
    samples.execute(
        "readonly",
        "INSERT INTO samples (id, site, weight) VALUES (599, 'readonly', 0); UPDATE samples SET "
            + assignment
            + " WHERE id = 599");
    try {
      assertThat(
              samples
                  .getClient()
                  .sendQuery("SELECT * FROM samples WHERE id = 599")
                  .requireError(502, "SOURCE_ERROR"))
          .contains("field " + assignment.substring(0, assignment.indexOf(' ')));
    } finally {
      samples.execute("readonly", "DELETE FROM samples WHERE id = 599");
    }
  }

  @Test
  void worksInTheConsole() throws Exception {
    Path directory = Path.of("src/test/console");
    Assumptions.assumeTrue(
        Files.exists(directory.resolve("node_modules")), "run npm ci in " + directory);
    ProcessBuilder command =
        new ProcessBuilder("node", "--test-reporter=tap", "field-types.js")
            .directory(directory.toFile());
    String address = samples.getClient().address().toString();
    command
        .environment()
        .putAll(
            Map.of(
                "DOCFED_URL",
                address,
                "DOCFED_SECOND_URL",
                address,
                "OIDC_PORT",
                "0",
                "DOCFED_TOKEN",
                samples.getFederation().getClusterFile().token()));
    assertThat(Commands.runCommand(command).requireSuccess()).containsPattern("# pass [1-9]");
    samples.execute(
        "reference",
        """
        UPDATE samples SET weight = 1.5e-7, attributes = '{"a": 12345678901234567890.10, "b": "x"}', counts = '{9223372036854775807,NULL}' WHERE id = 8""");
    assertSameRows(ALL_FIELDS + " ORDER BY id");
  }

  private static ApiResponse sendAmendment(int id, String changes) {
    return samples
        .getClient()
        .sendPost(
            "/v1/amendments",
            "{\"amendment_id\": \"%s\", \"type\": \"samples\", \"id\": %d, %s}"
                .formatted(UUID.randomUUID(), id, changes));
  }

  private static void assertSameRows(String sql) throws SQLException {
    assertThat(readTexts(mediator, sql))
        .as(sql)
        .containsExactlyElementsOf(readTexts(reference, sql));
  }

  private static List<List<String>> readTexts(Connection connection, String sql)
      throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      while (row.next()) {
        List<String> texts = new ArrayList<>();
        for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
          texts.add(row.getString(i));
        }
        rows.add(texts);
      }
    }
    return rows;
  }

  private static List<Object> readObjects(Connection connection, String sql, Object[] parameters)
      throws SQLException {
    List<Object> values = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      try (ResultSet row = statement.executeQuery()) {
        while (row.next()) {
          for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
            values.add(
                row.getObject(i) instanceof Array array
                    ? Arrays.asList((Object[]) array.getArray())
                    : row.getObject(i));
          }
        }
      }
    }
    return values;
  }
}
