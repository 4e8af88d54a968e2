package io.docfed.store.mysql;

import com.google.common.collect.Lists;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import io.docfed.source.inspect.FederationDrafter;
import io.docfed.source.inspect.InspectedColumn;
import io.docfed.source.inspect.InspectedDatabase;
import io.docfed.source.inspect.InspectedTable;
import io.docfed.source.inspect.TypeProposal;
import io.docfed.store.mysql.catalog.CharacterSets;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.ColumnDecoder;
import io.docfed.store.mysql.catalog.ColumnType;
import io.docfed.store.mysql.catalog.ForeignKey;
import io.docfed.store.mysql.catalog.Table;
import io.docfed.store.mysql.catalog.TableName;
import io.docfed.store.mysql.protocol.Endpoint;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ResultRow;
import io.docfed.store.mysql.protocol.ServerException;
import io.docfed.store.mysql.protocol.SqlText;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the catalog for a {@link FederationDrafter}. */
public final class MysqlInspector implements InspectedDatabase {
  private final Endpoint endpoint;
  private final MysqlConnection connection;
  private final CharacterSets characterSets;
  private final Map<String, Table> tablesByName = new HashMap<>();
  private boolean hasZeroDates;

  private MysqlInspector(Endpoint endpoint, MysqlConnection connection) {
    this.endpoint = endpoint;
    this.connection = connection;
    characterSets = new CharacterSets(connection);
  }

  public static boolean acceptsUrl(String url) {
    return Endpoint.hasScheme(url);
  }

  /** The reason never quotes a secret. */
  public static Optional<String> findUrlProblem(String url) {
    try {
      var _ = Endpoint.parse(url, "", () -> "");
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Returns a draft with one live source. See {@link FederationDrafter#createDraft}. */
  public static FederationDrafter.Draft inspect(
      String url,
      String user,
      @Nullable String password,
      FederationDrafter.Choice choice,
      Map<String, Object> storeOptions) {
    Endpoint endpoint = Endpoint.parse(url, user, () -> Objects.requireNonNullElse(password, ""));
    String settings =
        Sessions.READ_SETTINGS + "; USE " + SqlText.quoteName(endpoint.databaseName());
    try (MysqlConnection connection =
        Sessions.openPrimary(endpoint, new HashSet<>(), settings, Deadline.createUnlimited())) {
      return FederationDrafter.createDraft(
          new MysqlInspector(endpoint, connection), choice, storeOptions);
    } catch (IOException e) {
      throw translateError(endpoint, e);
    }
  }

  private static DocfedException translateError(Endpoint endpoint, IOException error) {
    return new DocfedException(
        ErrorCode.SOURCE_ERROR, "cannot inspect " + endpoint + ": " + error.getMessage(), error);
  }

  private <T> T call(ControlConnection.Work<T> work) {
    try {
      return work.run(connection);
    } catch (IOException e) {
      throw translateError(endpoint, e);
    }
  }

  @Override
  public String getName() {
    return endpoint.databaseName();
  }

  @Override
  public String getStoreType() {
    return MysqlDatabase.TYPE;
  }

  @Override
  public Map.Entry<String, Object> getMode() {
    return Map.entry("mode", "live");
  }

  @Override
  public Map<String, Object> getStoreOptions() {
    return hasZeroDates ? Map.of("zero_dates_as_null", true) : Map.of();
  }

  @Override
  public Optional<String> readTimeZone() {
    // The system's zone has only an abbreviation, such as CET.
    return Optional.of(
            call(
                session ->
                    session.queryText(
                        "SELECT IF(@@global.time_zone = 'SYSTEM', @@system_time_zone, @@global.time_zone)")))
        .filter(zone -> zone.matches("[+-][0-9:]+") || ZoneId.getAvailableZoneIds().contains(zone));
  }

  @Override
  public List<InspectedTable> listTables() {
    return call(
        session -> {
          // Only an account with the TRIGGER privilege sees these.
          String triggerBodies =
              String.join(
                  "\n",
                  Lists.transform(
                      session.queryRows("SHOW TRIGGERS"), row -> row.getText("Statement")));
          List<InspectedTable> tables = new ArrayList<>();
          for (ResultRow row :
              session.queryRows(
                  "SELECT table_name, coalesce(table_rows, 0) FROM information_schema.tables WHERE table_schema = database() AND table_type = 'BASE TABLE' AND table_name NOT REGEXP '^docfed_' ORDER BY 1")) {
            try {
              tables.add(
                  describeTable(
                      Table.read(session, new TableName(getName(), row.getText(0))),
                      row.getLong(1),
                      triggerBodies));
            } catch (ServerException e) {
              if (!e.isDenial()) {
                throw e;
              }
            }
          }
          return tables;
        });
  }

  private String formatName(TableName name) {
    return name.databaseName().equals(getName()) && !name.name().contains(".")
        ? name.name()
        : name.databaseName() + "." + name.name();
  }

  private InspectedTable describeTable(Table table, long rowCount, String triggerBodies)
      throws IOException {
    tablesByName.put(formatName(table.name()), table);
    Map<String, InspectedColumn> columns = new LinkedHashMap<>();
    for (Column column : table.columns()) {
      columns.put(column.name(), describeColumn(table, column));
    }
    return new InspectedTable(
        formatName(table.name()),
        table.name().toString(),
        columns,
        table.indexes().stream()
            .filter(
                index -> index.isUnique() && index.isOrdered() && !index.columnNames().contains(""))
            .map(index -> new InspectedTable.UniqueKey(index.columnNames(), true))
            .toList(),
        table.foreignKeys().stream()
            .map(
                key ->
                    new InspectedTable.ForeignKey(
                        formatName(key.parentName()),
                        key.deleteAction() == ForeignKey.Action.CASCADE,
                        key.columnNames(),
                        key.parentColumnNames()))
            .toList(),
        (double) rowCount,
        Pattern.compile(
                "(?i)insert\\s+into\\s+(\\S+\\.)?`?" + Pattern.quote(table.name().name()) + "\\b")
            .matcher(triggerBodies)
            .find());
  }

  private InspectedColumn describeColumn(Table table, Column column) throws IOException {
    ColumnType type = column.type();
    boolean isSupported = ColumnDecoder.findProblem(column, characterSets) == null;
    InspectedColumn.Usage usage =
        type.canBeItemKey() ? InspectedColumn.Usage.ITEM_KEY : InspectedColumn.Usage.VALUE;
    InspectedColumn.TimeKind timeKind =
        type.hasDate() ? InspectedColumn.TimeKind.ABSOLUTE : InspectedColumn.TimeKind.NONE;
    boolean isWholeNumber =
        type.isInteger() || (type == ColumnType.DECIMAL && column.getArgument(1) == 0);
    return new InspectedColumn(
        column.name(),
        column.sqlType() + (column.isVirtual() ? " (virtual)" : ""),
        column.isNullable(),
        !column.isNullable(),
        column.isGenerated(),
        table.isIndexed(column),
        isSupported ? usage : InspectedColumn.Usage.NONE,
        type == ColumnType.DATETIME ? InspectedColumn.TimeKind.LOCAL : timeKind,
        isSupported && (type.isText() || isWholeNumber)
            ? (isWholeNumber ? DataType.BIGINT : DataType.VARCHAR)
            : null);
  }

  private Table getDefinition(InspectedTable table) {
    return Objects.requireNonNull(tablesByName.get(table.name()));
  }

  /** Capture needs an index, so values that merely happen to be unique are no key. */
  @Override
  public Boolean scanIsUnique(InspectedTable table, List<String> columnNames) {
    return false;
  }

  @Override
  public Map<String, TypeProposal> proposeTypes(InspectedTable table) {
    List<Column> columns =
        getDefinition(table).columns().stream()
            .filter(
                column ->
                    Objects.requireNonNull(table.columns().get(column.name())).usage()
                        != InspectedColumn.Usage.NONE)
            .toList();
    Map<String, TypeProposal> proposals =
        call(session -> ColumnTypes.proposeTypes(session, getDefinition(table), columns));
    hasZeroDates |= proposals.values().stream().anyMatch(TypeProposal::addsNulls);
    return proposals;
  }

  @Override
  public List<Assignment> listAssignments(InspectedTable table, boolean isHeader) {
    return getDefinition(table).columns().stream()
        .filter(Column::isSetOnUpdate)
        .map(column -> new Assignment(column.name(), true, ""))
        .toList();
  }
}
