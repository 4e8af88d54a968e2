package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test an administrator's connection through pgJDBC. */
abstract class JdbcTestBase extends ClusterTestBase {
  Connection connection;

  @BeforeEach
  void openConnection() throws SQLException {
    connection = cluster.connectJdbc(TestCluster.ADMIN_TOKEN, "prepareThreshold=2");
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  static List<String> readColumn(Connection connection, String sql, int column)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readColumn(statement.executeQuery(sql), column);
    }
  }

  static List<String> readColumn(ResultSet rows, int column) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(column));
    }
    return values;
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  void assertFails(String sql, String sqlState, String messagePart) {
    assertThatThrownBy(() -> execute(sql))
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(sqlState));
  }

  List<String> readColumn(String sql) throws SQLException {
    return readColumn(connection, sql, 1);
  }
}
