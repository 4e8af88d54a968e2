package io.docfed.store.postgresql;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.BulkLoad;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.MappedTable;
import io.docfed.store.postgresql.table.Sql;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stages documents with COPY. It holds a pooled connection only while it sends a buffer. */
final class CopyLoad implements BulkLoad {
  private static final Logger LOG = LoggerFactory.getLogger(CopyLoad.class);
  private static final int BUFFER_LENGTH = 1 << 20;

  private final PostgresSettings settings;
  private final Database database;
  private final StagedLoads loads;
  private final List<MappedTable> tables;
  private final String importId;
  private final Set<Field> emptyFields;
  private final String name = "load_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
  private final StringBuilder idBuffer = new StringBuilder();
  private final Map<RowTarget, StringBuilder> rowBuffers = new LinkedHashMap<>();

  /** The staged codes of the columns that {@link MappedColumn#mayRespell}. */
  private final SetMultimap<MappedColumn, String> codesByColumn = HashMultimap.create();

  private boolean isCreated;
  private boolean isFinished;

  /** The leading columns of a table that a buffer's rows have values for. */
  private record RowTarget(int tableIndex, int columnCount) {}

  private interface Step {
    void run(Connection connection) throws SQLException, IOException;
  }

  CopyLoad(
      PostgresSettings settings,
      Database database,
      List<MappedTable> tables,
      String importId,
      Set<Field> emptyFields) {
    this.emptyFields = emptyFields;
    this.settings = settings;
    this.database = database;
    this.tables = tables;
    this.importId = importId;
    loads = new StagedLoads(settings);
  }

  @Override
  public void add(Document document) {
    Object version = null;
    for (int i = 0; i < tables.size(); i++) {
      MappedTable table = tables.get(i);
      List<MappedColumn> columns = table.listColumns();
      for (Row row : document.getRows(table.getMapping().getFragment())) {
        version = table.isHeader() ? row.get(Schema.VERSION_FIELD) : version;
        List<@Nullable String> literals = table.formatRow(document.id(), row);
        for (int index = 0; index < columns.size(); index++) {
          String literal = literals.get(index);
          if (literal != null && columns.get(index).mayRespell()) {
            codesByColumn.put(columns.get(index), literal);
          }
        }
        int columnCount = countWrittenColumns(table, row);
        appendLine(
            rowBuffers.computeIfAbsent(new RowTarget(i, columnCount), _ -> new StringBuilder()),
            literals.subList(0, columnCount));
      }
    }
    appendLine(
        idBuffer,
        Arrays.asList(
            tables.getFirst().getMapping().toExternalId(document.id()).toString(),
            Objects.toString(version, "0")));
  }

  /** A copy has final values, so it takes no default. */
  private int countWrittenColumns(MappedTable table, Row row) {
    return StagedLoads.isCopy(importId)
        ? table.listColumns().size()
        : table.countWrittenColumns(row, emptyFields);
  }

  /** Appends CSV, in which only an empty value without quotes is NULL. */
  private void appendLine(StringBuilder buffer, List<@Nullable String> literals) {
    for (String literal : literals) {
      if (literal != null) {
        buffer.append('"').append(literal.replace("\"", "\"\"")).append('"');
      }
      buffer.append(',');
    }
    buffer.setCharAt(buffer.length() - 1, '\n');
    if (buffer.length() >= BUFFER_LENGTH) {
      runTransaction(this::copyBuffers);
    }
  }

  private void copyBuffers(Connection connection) throws SQLException, IOException {
    if (!isCreated) {
      if (!StagedLoads.isCopy(importId)) {
        // Staging evaluates the owner's defaults and checks.
        ExternalCalls.checkAbsent(connection, settings, tables);
      }
      isCreated = true;
      loads.create(connection, name, importId, tables);
    }
    copyBuffer(connection, loads.getIdTable(name), idBuffer);
    for (Map.Entry<RowTarget, StringBuilder> entry : rowBuffers.entrySet()) {
      MappedTable table = tables.get(entry.getKey().tableIndex());
      String target =
          loads.getRowTable(name, table.getMapping())
              + " ("
              + MappedTable.joinNames(table.listColumns().subList(0, entry.getKey().columnCount()))
              + ")";
      copyBuffer(connection, target, entry.getValue());
    }
  }

  private static void copyBuffer(Connection connection, String target, StringBuilder buffer)
      throws SQLException, IOException {
    byte[] bytes = buffer.toString().getBytes(StandardCharsets.UTF_8);
    buffer.setLength(0);
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + target + " FROM STDIN (FORMAT csv)", new ByteArrayInputStream(bytes));
  }

  @Override
  public void finish() {
    runTransaction(this::copyBuffers);
    runTransaction(
        connection -> {
          checkCodes(connection);
          loads.finish(connection, name, importId);
        });
    isFinished = true;
  }

  /** Throws INVALID_REQUEST if a code has been stored as other text, which could not be read. */
  private void checkCodes(Connection connection) throws SQLException {
    for (MappedTable table : tables) {
      for (MappedColumn column : table.listColumns()) {
        List<String> respelled =
            !codesByColumn.containsKey(column)
                ? List.of()
                : Sql.of(
                        "SELECT unnest({}) EXCEPT SELECT {} FROM {} t",
                        Sql.bindArray(List.copyOf(codesByColumn.get(column)), "text"),
                        column.getValue("t"),
                        loads.getRowTable(name, table.getMapping()))
                    .queryStrings(connection);
        if (!respelled.isEmpty()) {
          throw new DocfedException(
              ErrorCode.INVALID_REQUEST,
              "source %s refuses the data: the type %s of field %s respells the code %s; map the text that PostgreSQL prints instead"
                  .formatted(
                      settings.getSource(),
                      column.getColumnType(),
                      column.getMapping().getQualifiedName(),
                      respelled.getFirst()));
        }
      }
    }
  }

  private void runTransaction(Step step) {
    database.call(
        Deadline.createUnlimited(),
        connection -> {
          connection.setAutoCommit(false);
          try {
            Sql.of("SET LOCAL synchronous_commit = off").execute(connection);
            step.run(connection);
          } catch (SQLException e) {
            throw Database.translateWriteError(settings, e);
          } catch (IOException e) {
            throw Database.createUnreachable(settings, e.toString());
          }
          connection.commit();
          return true;
        });
  }

  @Override
  public void close() {
    if (isCreated && !isFinished) {
      isCreated = false;
      try {
        runTransaction(connection -> loads.dropLoad(connection, name));
      } catch (DocfedException e) {
        LOG.info("Load {} stays until the store is opened again: {}", name, e.getMessage());
      }
    }
  }
}
