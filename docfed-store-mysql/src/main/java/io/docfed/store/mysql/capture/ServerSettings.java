package io.docfed.store.mysql.capture;

import io.docfed.store.mysql.protocol.MysqlConnection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The global variables that decide whether the binary log has every change. */
final class ServerSettings {
  private static final String FOREIGN_KEY_VARIABLE = "innodb_native_foreign_keys";
  private static final String LETTER_CASE_VARIABLE = "lower_case_table_names";

  /**
   * A server that lacks the variable meets the requirement. The fix is empty if SET GLOBAL does it.
   */
  private record Requirement(String variable, String value, String problem, String fix) {}

  private static final List<Requirement> REQUIREMENTS =
      List.of(
          new Requirement(
              "log_bin",
              "ON",
              "the binary log is off",
              "put log_bin in the server's option file, and restart it"),
          new Requirement(
              "binlog_format", "ROW", "the binary log has statements instead of rows", ""),
          new Requirement("binlog_row_image", "FULL", "the binary log omits columns", ""),
          new Requirement(
              "binlog_row_value_options", "", "the binary log omits parts of JSON values", ""),
          new Requirement("binlog_checksum", "CRC32", "the binary log has no checksums", ""),
          new Requirement(
              "show_gipk_in_create_table_and_information_schema",
              "ON",
              "the catalog hides generated primary keys",
              ""),
          new Requirement(
              "gtid_mode",
              "ON",
              "without GTIDs the server does not say when a logged transaction is visible",
              "SET PERSIST enforce_gtid_consistency = ON; SET PERSIST gtid_mode = OFF_PERMISSIVE; SET PERSIST gtid_mode = ON_PERMISSIVE; SET PERSIST gtid_mode = ON;"),
          new Requirement(
              "wsrep_on",
              "OFF",
              "the server is a node of a Galera cluster, whose other nodes commit before it",
              "such a cluster is not supported"),
          new Requirement(
              "group_replication_enforce_update_everywhere_checks",
              "OFF",
              "the server is one of several primaries of a group",
              "only a single primary is supported"));

  private final Map<String, String> valuesByName = new HashMap<>();
  private final MysqlConnection connection;

  ServerSettings(MysqlConnection connection) throws IOException {
    this.connection = connection;
    connection.execute(
        Stream.concat(
                REQUIREMENTS.stream().map(Requirement::variable),
                Stream.of(FOREIGN_KEY_VARIABLE, LETTER_CASE_VARIABLE))
            .collect(
                Collectors.joining(
                    "', '", "SHOW GLOBAL VARIABLES WHERE Variable_name IN ('", "')")),
        row -> valuesByName.put(row.getText(0), row.getText(1)));
  }

  /**
   * MySQL 9.6 and later run the actions of foreign keys above the engine, unless told otherwise.
   */
  boolean logsCascades() {
    return "OFF".equals(valuesByName.get(FOREIGN_KEY_VARIABLE));
  }

  boolean ignoresNameCase() {
    return !"0".equals(valuesByName.get(LETTER_CASE_VARIABLE));
  }

  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    for (Requirement required : REQUIREMENTS) {
      if (!valuesByName
          .getOrDefault(required.variable(), required.value())
          .equals(required.value())) {
        String statement =
            connection.isMariaDb()
                ? "SET GLOBAL %s = '%s'; also in the server's option file"
                : "SET PERSIST %s = '%s';";
        problems.add(
            required.problem()
                + ": "
                + (required.fix().isEmpty()
                    ? statement.formatted(required.variable(), required.value())
                    : required.fix()));
      }
    }
    return problems;
  }
}
