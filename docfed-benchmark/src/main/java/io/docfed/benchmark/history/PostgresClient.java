package io.docfed.benchmark.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Runs searches through the PostgreSQL protocol, whose answers state no snapshot. Thread-safe. */
final class PostgresClient implements AutoCloseable {
  /** The SQLSTATE of each error that a fault may cause, with the same error's code in HTTP. */
  private static final Map<String, String> ERROR_CODES =
      Map.of(
          "08001",
          RecordingClient.NO_RESPONSE,
          "08004",
          RecordingClient.NO_RESPONSE,
          "08006",
          RecordingClient.NO_RESPONSE,
          "57P01",
          RecordingClient.NO_RESPONSE,
          "53000",
          "OVERLOADED",
          "HV00N",
          "SOURCE_UNREACHABLE",
          "58000",
          "COMMIT_LOG_UNAVAILABLE",
          "58030",
          "AUDIT_LOG_UNAVAILABLE",
          "57014",
          "TIMEOUT");

  private final Map<String, Queue<Connection>> idleConnections = new ConcurrentHashMap<>();
  private final Properties properties = new Properties();
  private final HistoryFile history;

  PostgresClient(String token, HistoryFile history) {
    this.history = history;
    properties.setProperty("user", "admin");
    properties.setProperty("password", token);
    properties.setProperty("connectTimeout", "1");
    properties.setProperty("socketTimeout", Long.toString(RecordingClient.TIMEOUT.toSeconds()));
  }

  /** Runs a search; a {@code fetchSize} other than 0 reads it in several fetches from a portal. */
  Event.Read runQuery(String url, Search search, int fetchSize) {
    Queue<Connection> pool =
        idleConnections.computeIfAbsent(url, _ -> new ConcurrentLinkedQueue<>());
    long start = history.getTimeMicros();
    List<Event.Page> pages = List.of();
    String errorCode = null;
    Connection connection = pool.poll();
    try {
      if (connection == null) {
        connection = DriverManager.getConnection(url, properties);
      }
      pages = List.of(RecordingClient.parsePage(search, fetchRows(connection, search, fetchSize)));
      pool.add(connection);
    } catch (SQLException e) {
      String state = Objects.requireNonNullElse(e.getSQLState(), "none");
      errorCode = ERROR_CODES.getOrDefault(state, state + " " + e.getMessage());
      closeConnection(connection);
    } catch (JsonProcessingException e) {
      errorCode = "MALFORMED_JSON";
      closeConnection(connection);
    }
    return new Event.Read(
        new Event.Call(start, history.getTimeMicros(), url),
        search,
        false,
        Event.ABSENT,
        pages,
        errorCode,
        false);
  }

  /** Returns the rows in the form of an HTTP response body. */
  private static JsonNode fetchRows(Connection connection, Search search, int fetchSize)
      throws SQLException, JsonProcessingException {
    ObjectNode body = HistoryFile.JSON.createObjectNode();
    connection.setAutoCommit(fetchSize == 0);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(fetchSize);
      ResultSet rows = statement.executeQuery(search.toSql());
      ResultSetMetaData columns = rows.getMetaData();
      while (rows.next()) {
        ObjectNode row = body.withArrayProperty("rows").addObject();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
          String name = columns.getColumnLabel(column);
          String text = rows.getString(column);
          switch (text == null ? "null" : columns.getColumnTypeName(column)) {
            case "int4", "int8", "numeric", "json", "jsonb" ->
                row.set(name, HistoryFile.JSON.readTree(text));
            case "timestamp" ->
                row.put(
                    name,
                    rows.getObject(column, LocalDateTime.class)
                        .toInstant(ZoneOffset.UTC)
                        .toString());
            default -> row.put(name, text);
          }
        }
      }
    }
    connection.setAutoCommit(true);
    return body;
  }

  private static void closeConnection(@Nullable Connection connection) {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException alreadyBroken) {
      // A connection that cannot be closed cleanly is unusable all the same.
    }
  }

  @Override
  public void close() {
    idleConnections.values().forEach(pool -> pool.forEach(PostgresClient::closeConnection));
  }
}
