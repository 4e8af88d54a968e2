package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresClientsTest extends ClusterTestBase {
  private static final String EXPECTED_ROWS =
      "[[183,\"183.50\",2],[153,\"153.50\",2],[123,\"123.50\",2]]";
  private static final String PYTHON =
      System.getenv().getOrDefault("DOCFED_PYTHON", "/usr/bin/python3");

  /** A Python with SQLAlchemy 2, which Debian 12 lacks. */
  private static final String RECENT_PYTHON =
      System.getenv().getOrDefault("DOCFED_RECENT_PYTHON", PYTHON);

  private static String runPsql(String command) throws IOException, InterruptedException {
    ExternalProgram.assumeAvailable("psql", "--version");
    return ExternalProgram.run(
        cluster.server, "psql", "-X", "-A", "-v", "ON_ERROR_STOP=1", "-c", command);
  }

  @Test
  void psqlRunsTheSearchAndScripts() throws IOException, InterruptedException {
    assertThat(runPsql(TestCluster.SEARCH.replace("$1", "'c3'").replace("$2", "100")))
        .contains("183|S|c3|183.50|2026-07-03 08:30:00|2026-12-24|t|[{", "(3 rows)");
    assertThat(runPsql("SET application_name = 'a;b'; /* ; */ SHOW application_name; -- done"))
        .contains("a;b");
  }

  @Test
  void psqlListsAndDescribesTables() throws IOException, InterruptedException {
    assertThat(runPsql("\\dt"))
        .containsSubsequence("public|lines|table", "public|orders|table", "public|reviews|table");
    assertThat(runPsql("\\d")).contains("public|orders|table");
    assertThat(runPsql("\\d orders"))
        .containsSubsequence(
            "order_id|bigint||not null", "total|numeric(15,2)", "due_date|date|||", "lines|jsonb");
    assertThat(runPsql("\\d+ public.lines"))
        .contains("line_number|integer")
        .doesNotContain("customer");
    assertThat(runPsql("\\dt+")).contains("orders");
    assertThat(runPsql("\\l")).contains("docfed|docfed|UTF8");
    assertThat(runPsql("\\dn")).contains("public");
    for (String command :
        List.of("\\l+", "\\dn+", "\\df", "\\du", "\\dv", "\\di", "\\dp", "\\dT", "\\dx")) {
      assertThat(runPsql(command)).as(command).doesNotContain("ERROR");
    }
  }

  @Test
  void psqlCopiesAQuery() throws IOException, InterruptedException {
    assertThat(
            runPsql(
                "\\copy (SELECT order_id, due_date, reviews FROM orders WHERE order_id = 2) TO pstdout csv header"))
        .startsWith(
            "order_id,due_date,reviews\n2,,\"[{\"\"review_number\"\":1,\"\"verdict\"\":\"\"GOOD\"\"}]\"\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"psycopg", "psycopg2"})
  void sqlAlchemyReflectsAndReadsTables(String driver) throws IOException, InterruptedException {
    ExternalProgram.assumeAvailable(
        RECENT_PYTHON, "-c", "from sqlalchemy import Engine; import pandas, " + driver);
    assertThat(ExternalProgram.run(cluster.server, RECENT_PYTHON, "sqlalchemy_client.py", driver))
        .isEmpty();
  }

  @Test
  void asyncpgQueriesThroughItsPool() throws IOException, InterruptedException {
    ExternalProgram.assumeAvailable(RECENT_PYTHON, "-c", "import asyncpg");
    assertThat(ExternalProgram.run(cluster.server, RECENT_PYTHON, "asyncpg_client.py")).isEmpty();
  }

  @Test
  void psqlOdbcListsColumnsAndBindsParameters() throws IOException, InterruptedException {
    ExternalProgram.assumeAvailable(
        PYTHON, "-c", "import pyodbc; assert 'PostgreSQL Unicode' in pyodbc.drivers()");
    assertThat(ExternalProgram.run(cluster.server, PYTHON, "odbc_client.py")).isEmpty();
  }

  @Test
  void nodePostgresRunsTheSearch() throws IOException, InterruptedException {
    ExternalProgram.assumeAvailable("node", "-e", "require('pg')");
    assertThat(
            ExternalProgram.run(
                cluster.server, "node", "search.mjs", TestCluster.SEARCH, "c3", "100"))
        .isEqualToIgnoringWhitespace(EXPECTED_ROWS);
  }

  @Test
  void psycopgWithPandasRunsTheSearch() throws IOException, InterruptedException {
    ExternalProgram.assumeAvailable(PYTHON, "-c", "import pandas, psycopg");
    assertThat(
            ExternalProgram.run(
                cluster.server, PYTHON, "search.py", TestCluster.SEARCH, "c3", "100"))
        .isEqualToIgnoringWhitespace(EXPECTED_ROWS);
  }
}
