package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** A federation of embedded sources and a managed PostgreSQL one, with JDBC connections to it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class WritableFederationTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, total: "DECIMAL(12,2)", code: "VARCHAR?", placed_at: "TIMESTAMP?", extra: "JSON?", ratios: "DOUBLE[]?", times: "TIMESTAMP[]?"}
      collections:
        lines: {number: INTEGER, quantity: INTEGER}
      sources:
        north: {view: "SELECT id, region, total, code, placed_at, extra, ratios, times FROM orders WHERE region = 'N'", shards: 2}
        south: {view: "SELECT id, region, total, code, placed_at, extra, ratios, times FROM orders WHERE region = 'S'"}
        stock: {view: "SELECT id, lines FROM orders"}
      materialized_views:
        headers: {fields: ["*"]}
      """;

  @AutoClose PostgresServer postgres;
  @AutoClose LocalFederation federation;
  ApiClient client;

  @BeforeAll
  void startFederation() throws Exception {
    postgres = PostgresServer.start();
    try (Connection owner = postgres.getServer().connect("postgres")) {
      execute(
          owner,
          "CREATE TABLE orders (id bigint PRIMARY KEY, region text NOT NULL, total numeric(12,2) NOT NULL CHECK (total >= 0), code text UNIQUE, placed_at timestamptz, extra jsonb, ratios float8[], times timestamptz[])");
    }
    ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    definition
        .withObject("/sources/south/store")
        .put("type", "postgresql")
        .set("options", Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("postgres")));
    federation = LocalFederation.start(definition, List.of(), 2);
    client = federation.getClient(0);
  }

  Connection connect(int mediatorIndex, String token) throws SQLException {
    String address =
        federation.getClusterFile().getNodes("mediator").get(mediatorIndex).formatAddress(2);
    return DriverManager.getConnection("jdbc:postgresql://" + address + "/docfed", "any", token);
  }

  Connection connect() throws SQLException {
    return connect(0, client.token());
  }

  @CanIgnoreReturnValue
  static int execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  static List<String> query(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<String> values = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          values.add(rows.getString(1));
        }
      }
      return values;
    }
  }

  /** Odd ids are in the embedded source, and even ones in PostgreSQL. */
  static void insertOrders(Connection connection, int firstId, int count) throws SQLException {
    assertThat(
            execute(
                connection,
                "INSERT INTO orders (id, region, total) SELECT i, CASE WHEN i %% 2 = 1 THEN 'N' ELSE 'S' END, 100 FROM generate_series(%d, %d) i"
                    .formatted(firstId, firstId + count - 1)))
        .isEqualTo(count);
  }

  static void assertRefused(Connection connection, String sql, String sqlState, String text) {
    assertThatThrownBy(() -> execute(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).as("%s", e).isEqualTo(sqlState))
        .hasMessageContaining(text);
  }
}
