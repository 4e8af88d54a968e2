package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.ErrorCode;
import io.docfed.server.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class ColumnarExportTest extends ClusterTestBase {
  private static final String PYTHON =
      System.getenv().getOrDefault("DOCFED_COLUMNAR_PYTHON", "/usr/bin/python3");

  /** Fails after megabytes of rows. */
  private static final String LATE_FAILURE =
      "SELECT md5(n::text), 1 / (100000 - n) FROM generate_series(1, 100000) n";

  private static ObjectNode createRequest(String format, String sql) {
    return Json.createObject().put("format", format).put("sql", sql);
  }

  private static ApiClient.Answer sendExport(ObjectNode request) {
    return admin.post("/v1/exports", request.toString());
  }

  @Test
  void pyarrowPandasAndDuckDbReadEveryType(@TempDir Path outputDirectory) throws Exception {
    ExternalProgram.assumeAvailable(PYTHON, "-c", "import duckdb, pandas, pyarrow");
    String restrictedToken =
        cluster.createUser(
            "restricted",
            """
            {"role": "analyst", "row_filter": "region = 'S'", "hidden_fields": ["total", "lines.price"]}""");

    assertThat(
            ExternalProgram.run(
                cluster.server,
                PYTHON,
                "columnar_client.py",
                "http://127.0.0.1:" + cluster.server.getHttpPort(),
                TestCluster.ADMIN_TOKEN,
                restrictedToken,
                outputDirectory.toString()))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "arrow", "arrow-stream"})
  void failureOfALateRowIsAnErrorResponse(String format) {
    assertThat(
            sendExport(createRequest(format, LATE_FAILURE)).parse().at("/error/message").asText())
        .contains("division by zero");
  }

  @Test
  void answerIsNeverPartialTruncatedOrRounded() {
    String sql = "SELECT * FROM orders WHERE order_id < 9";
    sendExport(createRequest("arrow", sql).put("allow_partial", true))
        .assertError(ErrorCode.INVALID_REQUEST, "allow_partial");
    sendExport(createRequest("arrow", sql).put("max_collection_size", 1))
        .assertError(ErrorCode.INVALID_REQUEST, "max_collection_size");
    sendExport(createRequest("parquet", "SELECT v FROM (VALUES (1e30), (1e-9)) t (v)"))
        .assertError(ErrorCode.LIMIT_EXCEEDED, "31 digits before the point and 9 after it");
    sendExport(createRequest("orc", sql))
        .assertError(ErrorCode.INVALID_REQUEST, "[parquet, arrow, arrow-stream]");
    cluster.faults.fail("quality");
    sendExport(createRequest("parquet", sql)).assertError(ErrorCode.SOURCE_UNREACHABLE, "quality");
  }

  @Test
  void exportIsAuditedWithItsRowCount() {
    ApiClient.Answer answer =
        sendExport(createRequest("parquet", "SELECT total AS exported FROM orders LIMIT 7"));

    JsonNode summary =
        Json.parse(answer.headers().firstValue("docfed-summary").orElseThrow().getBytes(UTF_8));
    assertThat(summary.path("row_count").asLong()).isEqualTo(7);
    String queryId = answer.headers().firstValue("docfed-query-id").orElseThrow();
    Path audit = cluster.getMediatorDirectory(0).resolve("audit/audit.jsonl");
    await()
        .untilAsserted(
            () ->
                assertThat(Files.readAllLines(audit))
                    .filteredOn(line -> line.contains(queryId))
                    .anyMatch(line -> line.contains("AS exported"))
                    .anyMatch(line -> line.contains("\"row_count\":7")));
  }

  @Test
  void onlyTheLargestRowMustFitTheMemoryLimit() throws IOException {
    ApiClient client =
        new ApiClient(cluster.startServer("{memory_budget_mib: 96}"), TestCluster.ADMIN_TOKEN);

    String manyRows = "SELECT lpad(n::text, 1000, 'x') FROM generate_series(1, 100000) n";
    assertThat(client.post("/v1/exports", createRequest("parquet", manyRows).toString()).status())
        .isEqualTo(200);
    client
        .post("/v1/exports", createRequest("parquet", "SELECT * FROM orders").toString())
        .assertError(ErrorCode.LIMIT_EXCEEDED, "memory limit");
  }

  @Test
  void copyWritesTheFileOrNothing() throws IOException, SQLException {
    try (Connection connection = cluster.connectJdbc(TestCluster.ADMIN_TOKEN, "")) {
      CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
      ByteArrayOutputStream file = new ByteArrayOutputStream();

      assertThatThrownBy(
              () -> copy.copyOut("COPY (" + LATE_FAILURE + ") TO STDOUT (FORMAT arrow)", file))
          .hasMessageContaining("division by zero");
      assertThat(file.size()).isZero();

      assertThat(copy.copyOut("COPY lines TO STDOUT (FORMAT 'arrow-stream')", file))
          .isEqualTo(150_402);
      assertThat(file.toString(UTF_8))
          .isEqualTo(sendExport(createRequest("arrow-stream", "SELECT * FROM lines")).text());
    }
  }
}
