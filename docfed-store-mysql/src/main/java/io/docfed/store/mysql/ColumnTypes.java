package io.docfed.store.mysql;

import com.google.common.collect.Lists;
import io.docfed.model.schema.DataType;
import io.docfed.source.inspect.TypeProposal;
import io.docfed.store.mysql.catalog.Column;
import io.docfed.store.mysql.catalog.ColumnType;
import io.docfed.store.mysql.catalog.Table;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.ResultRow;
import io.docfed.store.mysql.protocol.ServerException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the types of columns. One scan finds the values that the obvious type would not hold.
 */
final class ColumnTypes {
  /** The statement timeouts of MySQL and MariaDB. */
  private static final Set<Integer> TIMEOUT_ERRORS = Set.of(3024, 1969);

  private static final String HAS_ZERO_DATE = "1";
  private static final String HAS_IMPOSSIBLE_DATE = "2";

  private ColumnTypes() {}

  static Map<String, TypeProposal> proposeTypes(
      MysqlConnection connection, Table table, List<Column> columns) throws IOException {
    List<String> summaries = Lists.transform(columns, ColumnTypes::formatSummary);
    ResultRow row = null;
    try {
      String timeout =
          connection.isMariaDb() ? "SET max_statement_time = %d" : "SET max_execution_time = %d000";
      connection.execute(timeout.formatted(TypeProposal.SCAN_TIMEOUT_SECONDS));
      row =
          connection
              .queryRows(
                  "SELECT %s, max(0) FROM %s".formatted(String.join(", ", summaries), table.name()))
              .getFirst();
    } catch (ServerException e) {
      if (!TIMEOUT_ERRORS.contains(e.getNumber())) {
        throw e;
      }
    }
    Map<String, TypeProposal> proposals = new HashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      proposals.put(
          columns.get(index).name(),
          proposeType(columns.get(index), row == null ? null : row.getText(index)));
    }
    return proposals;
  }

  private static boolean isWideDecimal(Column column) {
    return column.type() == ColumnType.DECIMAL
        && column.getArgument(0) > DataType.MAX_STORED_PRECISION;
  }

  private static boolean isFlag(Column column) {
    return column.sqlType().matches("(tinyint|bit)\\(1\\).*");
  }

  private static boolean exceedsBigint(Column column) {
    return column.type() == ColumnType.BIGINT
        ? column.isUnsigned()
        : column.sqlType().equals("bit(64)");
  }

  /** Returns an aggregate for {@link #proposeType}, which is NULL if the column has no values. */
  private static String formatSummary(Column column) {
    String expression = "NULL";
    if (column.type().hasDate()) {
      expression =
          "max(IF(%%1$s + 0 = 0, %s, IF(month(%%1$s) = 0 OR day(%%1$s) = 0 OR day(%%1$s) > day(last_day(concat(left(%%1$s, 8), '01'))), %s, 0)))"
              .formatted(HAS_ZERO_DATE, HAS_IMPOSSIBLE_DATE);
    } else if (isWideDecimal(column)) {
      expression =
          "concat(truncate(max(abs(%1$s)), 0), '.', repeat('1', max(length(trim(TRAILING '0' FROM substr(abs(%1$s %% 1), 3))))))";
    } else if (isFlag(column)) {
      expression = "max(%1$s + 0 NOT IN (0, 1))";
    } else if (exceedsBigint(column)) {
      expression = "max(CAST(%1$s AS UNSIGNED) > " + Long.MAX_VALUE + ")";
    }
    return expression.formatted(column.getSqlName());
  }

  /** The summary is null if the scan has failed. */
  private static TypeProposal proposeType(Column column, @Nullable String summary) {
    if (isWideDecimal(column)) {
      BigDecimal widest = summary == null ? null : new BigDecimal("0" + summary);
      return TypeProposal.proposeWideDecimal(
          column.getArgument(1),
          widest == null
              ? null
              : new TypeProposal.Extent(
                  false, Math.max(widest.precision() - widest.scale(), 0), widest.scale()));
    }
    if (column.type().hasDate()) {
      return proposeDateType(column, summary);
    }
    boolean hasOutlier = "1".equals(summary);
    if (exceedsBigint(column) && hasOutlier) {
      return TypeProposal.createFallback("has a value above the largest BIGINT");
    }
    boolean isBoolean = isFlag(column) && !hasOutlier && summary != null;
    return new TypeProposal(isBoolean ? DataType.BOOLEAN : getDeclaredType(column), null, false);
  }

  private static TypeProposal proposeDateType(Column column, @Nullable String summary) {
    if (HAS_IMPOSSIBLE_DATE.equals(summary)) {
      return new TypeProposal(
          DataType.VARCHAR, "has a date that no calendar has, so its field is text", true, true);
    }
    boolean hasZeroDate = HAS_ZERO_DATE.equals(summary);
    String note = summary == null ? "was not scanned for zero dates" : null;
    return new TypeProposal(
        getDeclaredType(column),
        hasZeroDate ? "has the zero date, which reads as NULL" : note,
        false,
        hasZeroDate);
  }

  private static DataType getDeclaredType(Column column) {
    return switch (column.type()) {
      case TINYINT, SMALLINT, MEDIUMINT, YEAR -> DataType.INTEGER;
      case INT -> column.isUnsigned() ? DataType.BIGINT : DataType.INTEGER;
      case BIGINT, BIT -> DataType.BIGINT;
      case DECIMAL -> DataType.decimal(column.getArgument(0), column.getArgument(1));
      case FLOAT, DOUBLE -> DataType.DOUBLE;
      case DATE -> DataType.DATE;
      case DATETIME, TIMESTAMP -> DataType.TIMESTAMP;
      case JSON -> DataType.JSON;
      case TIME, CHAR, VARCHAR, TEXT, ENUM, SET, OTHER -> DataType.VARCHAR;
    };
  }
}
