package io.docfed.store.postgresql;

import static java.util.Objects.requireNonNullElse;

import io.docfed.model.schema.DataType;
import io.docfed.source.inspect.TypeProposal;
import io.docfed.source.inspect.TypeProposal.Extent;
import io.docfed.store.postgresql.table.CatalogColumn;
import io.docfed.store.postgresql.table.CatalogTable;
import io.docfed.store.postgresql.table.MappedColumn;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the types of columns. A number or a time that no type holds is text, as a read-only
 * source can read it.
 */
final class ColumnTypes {
  private static final int MAX_PRECISION = DataType.MAX_STORED_PRECISION;
  private static final int DEFAULT_SCALE = 6;

  private ColumnTypes() {}

  /** Returns whether the column gets a proposal. */
  static boolean supportsColumn(CatalogColumn column) {
    return isNumber(column)
        || isTime(column)
        || findExactType(column) != null
        || findArrayType(column) != null;
  }

  /** Returns whether the column's proposal can be the key of a collection. */
  static boolean supportsKey(CatalogColumn column) {
    DataType type = findExactType(column);
    return type == null ? isNumber(column) || isTime(column) : type.hasStoredEquality();
  }

  /** Returns null if the column cannot hold a document's identity. */
  static @Nullable DataType findIdentityType(CatalogColumn column) {
    if (column.hasType("text", "varchar", "bpchar", "uuid")) {
      return DataType.VARCHAR;
    }
    boolean isWholeNumeric =
        column.hasType("numeric") && column.modifier() >= 0 && column.getScale() == 0;
    return column.isInteger() || isWholeNumeric ? DataType.BIGINT : null;
  }

  /** Returns null unless the column is an array whose elements' definition gives them a type. */
  private static @Nullable DataType findArrayType(CatalogColumn column) {
    CatalogColumn element = column.element();
    if (element == null) {
      return null;
    }
    DataType type =
        element.hasType("numeric") || isTime(element)
            ? findDeclaredType(element)
            : findExactType(element);
    return type == null || type.isStructured() ? null : DataType.storedArrayOf(type);
  }

  /** Returns the proposals by column name. Scans the table if it has numbers, times or arrays. */
  static Map<String, TypeProposal> proposeTypes(Connection connection, CatalogTable table)
      throws SQLException {
    Map<String, TypeProposal> proposals = new HashMap<>();
    List<CatalogColumn> scanned = new ArrayList<>();
    for (CatalogColumn column : table.columns().values()) {
      DataType type = findExactType(column);
      if (type != null) {
        proposals.put(column.name(), new TypeProposal(type, null, false));
      } else if (supportsColumn(column)) {
        scanned.add(column);
      }
    }
    List<Extent> extents = scanned.isEmpty() ? List.of() : scanExtents(connection, table, scanned);
    for (int i = 0; i < scanned.size(); i++) {
      CatalogColumn column = scanned.get(i);
      proposals.put(column.name(), proposeType(column, extents == null ? null : extents.get(i)));
    }
    return proposals;
  }

  private static @Nullable DataType findExactType(CatalogColumn column) {
    return switch (column.typeName()) {
      case "bool" -> DataType.BOOLEAN;
      case "int2", "int4" -> DataType.INTEGER;
      case "int8" -> DataType.BIGINT;
      case "float4", "float8" -> DataType.DOUBLE;
      case "json", "jsonb" -> DataType.JSON;
      case "text", "varchar", "bpchar", "citext", "uuid" -> DataType.VARCHAR;
      default -> column.enumLabels().isEmpty() ? null : DataType.VARCHAR;
    };
  }

  private static boolean isNumber(CatalogColumn column) {
    return column.hasType("numeric", "money");
  }

  private static boolean isTime(CatalogColumn column) {
    return column.hasType("date", "timestamp", "timestamptz");
  }

  /** Returns the type of all ordinary values that the column's definition allows, if one has. */
  private static @Nullable DataType findDeclaredType(CatalogColumn column) {
    if (column.element() != null) {
      return findArrayType(column);
    }
    if (isTime(column)) {
      return column.hasType("date") ? DataType.DATE : DataType.TIMESTAMP;
    }
    if (column.modifier() < 0) {
      return null;
    }
    // The scale may be negative, or above the precision.
    int scale = Math.max(column.getScale(), 0);
    int precision = Math.max(column.getPrecision() - column.getScale(), 0) + scale;
    return precision > MAX_PRECISION ? null : DataType.decimal(precision, scale);
  }

  /** The extent is null if the scan has failed. */
  private static TypeProposal proposeType(CatalogColumn column, @Nullable Extent extent) {
    DataType declared = findDeclaredType(column);
    if (extent != null && extent.hasOutlier()) {
      String problem =
          column.element() == null
              ? "has an infinite, undefined or out-of-range value"
              : "has an array with several dimensions, another first index than 1, or such an element as NaN or infinity";
      return TypeProposal.createFallback(
          requireNonNullElse(column.element(), column).hasType("timestamp")
              ? problem + ", or a local time that time_zone skips, which suggests another zone"
              : problem);
    }
    if (declared != null) {
      return new TypeProposal(
          declared, extent == null ? "was not scanned for NaN or infinite values" : null, false);
    }
    if (column.hasType("money")
        && (extent == null || extent.integerDigitCount() + column.getScale() <= MAX_PRECISION)) {
      return new TypeProposal(DataType.decimal(MAX_PRECISION, column.getScale()), null, false);
    }
    return TypeProposal.proposeWideDecimal(
        column.modifier() < 0 ? DEFAULT_SCALE : column.getScale(), extent);
  }

  private static @Nullable List<Extent> scanExtents(
      Connection connection, CatalogTable table, List<CatalogColumn> columns) throws SQLException {
    List<List<Extent>> rows =
        tryScan(
            connection,
            Sql.of(
                "SELECT {} FROM {} t",
                Sql.join(", ", columns.stream().map(ColumnTypes::selectExtent).toList()),
                table.sqlName()),
            row -> readExtents(row, columns.size()));
    return rows == null ? null : rows.getFirst();
  }

  /** Returns null if the query exceeds its timeout, or the role may not read the columns. */
  static <T> @Nullable List<T> tryScan(Connection connection, Sql query, Sql.RowReader<T> reader)
      throws SQLException {
    Sql.of("SET statement_timeout = '{}s'", TypeProposal.SCAN_TIMEOUT_SECONDS).execute(connection);
    try {
      return query.queryRows(connection, reader);
    } catch (SQLException e) {
      if (List.of("57014", "42501").contains(String.valueOf(e.getSQLState()))) {
        return null;
      }
      throw e;
    }
  }

  private static Sql selectExtent(CatalogColumn column) {
    String reference = "t." + Sql.quoteName(column.name());
    CatalogColumn element = column.element();
    if (element != null) {
      String outlier =
          isTime(element)
              ? "'0001-01-01 00:00Z' > ANY(%1$s) OR '10000-01-01 00:00Z' <= ANY(%1$s) OR "
                  + (element.hasType("timestamp")
                      ? "%1$s::timestamptz[]::timestamp[] <> %1$s::timestamp[]"
                      : "false")
              : element.hasType("numeric") ? "'NaN' = ANY(%1$s)" : "false";
      return Sql.of(
          "{}",
          ("ARRAY[bool_or(array_ndims(%1$s) > 1 OR array_lower(%1$s, 1) <> 1 OR "
                  + outlier
                  + ")::int, 0, 0]")
              .formatted(reference));
    }
    if (isTime(column)) {
      return Sql.of(
          "ARRAY[(min({}) < '0001-01-01 00:00Z' OR max({}) >= '10000-01-01 00:00Z' OR {})::int, 0, 0]",
          reference,
          reference,
          // The session has the drafted time_zone.
          column.hasType("timestamp")
              ? "bool_or(%1$s::timestamptz::timestamp <> %1$s)".formatted(reference)
              : "false");
    }
    // NaN is above all numbers, and an infinity has no scale.
    Sql value = MappedColumn.formatCanonicalValue(column, "t", null, false);
    return findDeclaredType(column) != null
        ? Sql.of("ARRAY[(max({}) = 'NaN')::int, 0, 0]", reference)
        : Sql.of(
            "ARRAY[(scale(max(abs({}))) IS NULL AND count({}) > 0)::int, length(ltrim(trunc(max(abs({})))::text, '0')), max(scale({}))]",
            value,
            reference,
            value,
            value);
  }

  private static List<Extent> readExtents(ResultSet row, int columnCount) throws SQLException {
    List<Extent> extents = new ArrayList<>();
    for (int i = 1; i <= columnCount; i++) {
      @Nullable Integer[] numbers = (Integer[]) row.getArray(i).getArray();
      extents.add(
          new Extent(
              requireNonNullElse(numbers[0], 0) > 0,
              requireNonNullElse(numbers[1], 0),
              requireNonNullElse(numbers[2], 0)));
    }
    return extents;
  }
}
