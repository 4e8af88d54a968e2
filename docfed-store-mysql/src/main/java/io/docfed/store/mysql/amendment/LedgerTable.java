package io.docfed.store.mysql.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.docfed.model.id.DocumentId;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.store.mysql.MysqlDatabase;
import io.docfed.store.mysql.catalog.TableName;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ServerException;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The table of a source's {@link LedgerEntry}s. Its index also holds the locks of documents. */
public record LedgerTable(TableName name) {
  private static final int DUPLICATE_KEY_ERROR = 1062;

  public static LedgerTable forDatabase(MysqlDatabase database) {
    return new LedgerTable(
        new TableName(database.endpoint().databaseName(), database.getObjectName() + "_ledger"));
  }

  private String formatCreate() {
    return "CREATE TABLE IF NOT EXISTS %s (name varbinary(255) PRIMARY KEY, detail blob NOT NULL) ENGINE = InnoDB"
        .formatted(name);
  }

  /** Returns statements that need the same privileges as the ledger does now. */
  public List<String> listProbes(MysqlConnection connection) throws IOException {
    return exists(connection)
        ? List.of(
            "INSERT INTO %s VALUES ('', '')".formatted(name),
            "DELETE FROM %s WHERE name = ''".formatted(name))
        : List.of(
            formatCreate(),
            "INSERT INTO %s VALUES ('', '')".formatted(name),
            "DELETE FROM " + name);
  }

  private boolean exists(MysqlConnection connection) throws IOException {
    try {
      connection.execute("SELECT name FROM %s LIMIT 0".formatted(name));
      return true;
    } catch (ServerException e) {
      if (e.isAbsence()) {
        return false;
      }
      throw e;
    }
  }

  public List<LedgerEntry> readEntries(MysqlConnection connection, LedgerEntry.Range range)
      throws IOException {
    return selectEntries(
        connection,
        "name > %s AND name < %s ORDER BY name LIMIT %d"
            .formatted(
                quoteText(range.afterName()), quoteText(range.beforeName()), range.maxCount()));
  }

  /** Takes at least one name. */
  public List<LedgerEntry> readEntries(MysqlConnection connection, List<String> names)
      throws IOException {
    return selectEntries(
        connection,
        names.stream()
            .map(LedgerTable::quoteText)
            .collect(Collectors.joining(", ", "name IN (", ")")));
  }

  private List<LedgerEntry> selectEntries(MysqlConnection connection, String condition)
      throws IOException {
    String query = "SELECT name, detail FROM %s WHERE %s".formatted(name, condition);
    return exists(connection)
        ? connection.queryRows(query).stream()
            .map(row -> new LedgerEntry(row.getText(0), row.getText(1)))
            .toList()
        : List.of();
  }

  /**
   * Returns statements that take the document's lock, or fail at once. A row that is inserted and
   * deleted stays locked, also after a prepare, and makes the server log the transaction.
   */
  String formatDocumentLock(DocumentId id) {
    return "SELECT name FROM %1$s WHERE name = '%2$s' FOR UPDATE NOWAIT; INSERT INTO %1$s VALUES ('%2$s', ''); DELETE FROM %1$s WHERE name = '%2$s'"
        .formatted(
            name, "lock:" + Hashing.farmHashFingerprint64().hashString(id.toString(), UTF_8));
  }

  /** Creates the table if it is absent, and runs {@link #tryUpdate} in a transaction of its own. */
  boolean tryCommitUpdate(
      MysqlConnection connection, List<LedgerEntry> removed, List<LedgerEntry> added)
      throws IOException {
    if (!exists(connection)) {
      connection.execute(formatCreate());
    }
    connection.execute(MysqlOwnerWriter.TRANSACTION_SETTINGS + "; BEGIN");
    boolean isUpdated = tryUpdate(connection, removed, added);
    connection.execute((isUpdated ? "COMMIT; " : "ROLLBACK; ") + MysqlOwnerWriter.IDLE_SETTINGS);
    return isUpdated;
  }

  /** The connection is in a transaction, which the caller rolls back if the result is false. */
  boolean tryUpdate(MysqlConnection connection, List<LedgerEntry> removed, List<LedgerEntry> added)
      throws IOException {
    if (!removed.isEmpty()) {
      // A comparison of pairs would scan, and wait for the rows of prepared transactions.
      String deletes =
          removed.stream()
              .map(
                  entry ->
                      "DELETE FROM %s WHERE name = %s AND detail = %s"
                          .formatted(name, quoteText(entry.name()), quoteText(entry.detail())))
              .collect(Collectors.joining("; "));
      if (connection.execute(deletes).contains(0L)) {
        return false;
      }
    }
    try {
      if (!added.isEmpty()) {
        connection.execute(
            added.stream()
                .map(
                    entry ->
                        "(%s, %s)".formatted(quoteText(entry.name()), quoteText(entry.detail())))
                .collect(Collectors.joining(", ", "INSERT INTO " + name + " VALUES ", "")));
      }
      return true;
    } catch (ServerException e) {
      if (e.getNumber() == DUPLICATE_KEY_ERROR) {
        return false;
      }
      throw e;
    }
  }

  private static String quoteText(String text) {
    return SqlText.quoteBytes(text.getBytes(UTF_8));
  }

  /** Describes what was done, or what is left to the owner. */
  public Optional<String> drop(MysqlConnection connection) throws IOException {
    boolean isPresent = false;
    try {
      isPresent = exists(connection);
      if (isPresent) {
        connection.execute("DROP TABLE " + name);
      }
      return isPresent ? Optional.of("dropped the table " + name) : Optional.empty();
    } catch (ServerException e) {
      if (!e.isDenial()) {
        throw e;
      }
      return isPresent
          ? Optional.of(
              "the account may not remove the ledger, so its owner must: DROP TABLE " + name + ";")
          : Optional.empty();
    }
  }
}
