package io.docfed.benchmark.owner;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * One statement that adds a number to a column in some rows of one dossier. The numbers of several
 * rows sum to zero, so a reader that sees only some of them finds a wrong sum.
 *
 * @param keys the item keys of the rows, in ascending order
 * @param increments one for each key
 */
public record OwnerTransaction(Column column, long dossierId, String[] keys, long[] increments) {
  /** The columns that owners change. No amendment of the benchmark writes these values. */
  public enum Column {
    /** Cents, in the line items besides the amendable one. */
    DUTY("line_items", "line_number", "integer", "duty = duty + %s / 100.0"),
    /** In a dossier with too few line items to exchange duty. */
    QUANTITY("line_items", "line_number", "integer", "quantity = quantity + %s"),
    /** Days. */
    DUE_DATE("payments", "payment_number", "integer", "due_date = due_date + (%s)::integer"),
    PARTY_NAME("parties", "role", "text", Balances.formatAssignment("name")),
    FINDINGS("inspections", "inspection_number", "integer", Balances.formatAssignment("findings"));

    private final String statement;

    Column(String table, String keyName, String keyType, String assignment) {
      statement =
          "UPDATE %s SET %s WHERE dossier_id = ? AND %s = ANY(?::%s[])"
              .formatted(
                  table,
                  assignment.formatted(
                      "(?::bigint[])[array_position(?::%s[], %s::%1$s)]"
                          .formatted(keyType, keyName)),
                  keyName,
                  keyType);
    }

    /** Returns the source that has the column, for a dossier whose port has the code portCode. */
    public String getSource(String portCode) {
      return switch (this) {
        case DUTY, QUANTITY -> "tariff";
        case DUE_DATE -> "treasury";
        case FINDINGS -> "lab";
        case PARTY_NAME -> OwnerDatabases.formatPortSource(portCode);
      };
    }
  }

  /** Returns the number of changed rows, which is 0 if the database lacks the dossier. */
  public int commit(Connection connection) throws SQLException {
    return OwnerSession.executeUpdate(
        connection, column.statement, increments, keys, dossierId, keys);
  }
}
