package io.docfed.store.postgresql.table;

import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.source.mapping.FieldMapping;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A field that a column holds. Subclasses know one family of column types. */
public abstract class MappedColumn implements SqlField {
  final FieldMapping mapping;
  final CatalogColumn column;
  private final String sqlName;

  MappedColumn(FieldMapping mapping, CatalogColumn column) {
    this.mapping = mapping;
    this.column = column;
    sqlName = Sql.quoteName(column.name());
  }

  /** Throws SOURCE_ERROR if the column's type cannot hold the field. */
  static MappedColumn create(FieldMapping mapping, CatalogColumn column) {
    DataType type = mapping.getField().type();
    if (mapping.hasCodes()) {
      return new CodedColumn(mapping, column);
    } else if (mapping.getDateFormat() != null) {
      return new FormattedDateColumn(mapping, column);
    } else if (type.isText()) {
      return column.hasType("uuid")
          ? new UuidColumn(mapping, column)
          : new TextColumn(mapping, column);
    } else if (type.isFloatingPoint() && column.hasType("float4", "float8")) {
      return new DoubleColumn(mapping, column);
    } else if (type.equals(DataType.JSON) && column.hasType("json", "jsonb")) {
      return new JsonColumn(mapping, column);
    } else if (type.isArray()
        && column.element() != null
        && ArrayColumn.supportsElement(column.element())) {
      return new ArrayColumn(mapping, column, column.element());
    } else if (type.isExactNumeric() && column.hasType("money")) {
      return new MoneyColumn(mapping, column);
    } else if (type.isExactNumeric()
        && (column.isInteger() || column.hasType("numeric", "float4", "float8"))) {
      return new NumberColumn(mapping, column);
    } else if (type.equals(DataType.BOOLEAN) && column.hasType("bool")) {
      return new BooleanColumn(mapping, column);
    } else if (type.equals(DataType.DATE)
        ? column.hasType("date")
        : type.equals(DataType.TIMESTAMP) && column.hasType("timestamp", "timestamptz")) {
      return new TemporalColumn(mapping, column);
    }
    throw mapping.createError(
        "column %s has the type %s, which does not hold %s%s"
            .formatted(
                column.name(),
                column.sqlType(),
                type,
                type.equals(DataType.DATE)
                    ? "; map text or a number with a format such as YYYYMMDD"
                    : ""));
  }

  /** Returns the literal of a stored value, or null if the column cannot hold exactly that. */
  abstract @Nullable String findLiteral(Object storedValue);

  /** Returns the external value of {@link #getValue}. */
  abstract @Nullable Object readExternalValue(ResultSet row, int index) throws SQLException;

  /** Returns a condition that holds for a non-null value that does not fit the field. */
  Sql matchInvalidValue(String alias) {
    return Sql.or(List.of(matchOutOfRange(alias), matchInexactValue(alias)));
  }

  /** Matches a value below or above all those of the field. An index serves the condition. */
  public Sql matchOutOfRange(String alias) {
    return Sql.FALSE;
  }

  /** Matches a value that equals none of the field's, and is neither below nor above them. */
  public Sql matchUnorderedValue(String alias) {
    return Sql.FALSE;
  }

  /** Matches a value that lies between two of the field's, such as one with too many digits. */
  public Sql matchInexactValue(String alias) {
    return Sql.FALSE;
  }

  /**
   * Matches the values for which a filter is undecidable: a NULL in a required field, or an unknown
   * code. Returns {@link Sql#FALSE} if the column's definition excludes them. A value out of range
   * is not among them, because it compares correctly with every value of the field.
   */
  public Sql matchUndecidableValue(Connection connection, String alias) throws SQLException {
    return mayOmitValue() ? matchNull(alias) : Sql.FALSE;
  }

  /** The planner refutes IS NULL by a NOT NULL constraint, even by one that is not enforced. */
  Sql matchNull(String alias) {
    return Sql.of(
        column.isDeclaredNotNull() ? "num_nulls({}) = 1" : "{} IS NULL", getReference(alias));
  }

  /**
   * Returns an expression whose text is the same for equal values in any type of the family, under
   * any session settings.
   *
   * @param timeZone the source's time_zone
   * @param isLocal whether a time is that of timeZone, instead of UTC
   */
  public Sql getCanonicalValue(String alias, @Nullable ZoneId timeZone, boolean isLocal) {
    return Sql.of("{}", getValue(alias));
  }

  /** Returns whether the column holds local times, whose instants follow the tz database. */
  public boolean dependsOnZoneRules() {
    return false;
  }

  /**
   * Like {@link #getCanonicalValue}, for a column that no field is bound to.
   *
   * @param column null for a dropped column, which gives NULL
   */
  public static Sql formatCanonicalValue(
      @Nullable CatalogColumn column, String alias, @Nullable ZoneId timeZone, boolean isLocal) {
    if (column == null) {
      return Sql.of("NULL");
    }
    String reference = alias + "." + Sql.quoteName(column.name());
    if (column.element() != null) {
      return Sql.of("{}", ArrayColumn.formatText(column.element(), reference));
    }
    if (column.hasType("json", "jsonb")) {
      return Sql.of("{}", JsonColumn.formatText(reference));
    }
    if (column.hasType("numeric", "float4", "float8", "money")) {
      return NumberColumn.formatCanonicalNumber(column, reference);
    }
    return column.hasType("date", "timestamp", "timestamptz")
        ? TemporalColumn.formatCanonicalTime(column, reference, timeZone, isLocal)
        : Sql.of("{}", reference);
  }

  /** Returns whether a written literal is read back unchanged. */
  boolean isWritable() {
    return true;
  }

  /** Returns whether the field holds the text of another type, which settings can affect. */
  public boolean isConvertedToText() {
    return !isWritable() || mayRespell();
  }

  /** Throws INVALID_REQUEST unless the column's type prints each literal as it was written. */
  public void checkExactLiterals(Connection connection, List<String> literals) throws SQLException {
    String type =
        Sql.of(
                "SELECT format_type({}, {})",
                Sql.bind(column.sqlType(), "regtype"),
                column.hasType("money") ? -1 : column.modifier())
            .queryStrings(connection)
            .getFirst();
    List<String> storedLiterals =
        Sql.of(
                "SELECT {} FROM unnest({}) WITH ORDINALITY l(literal, n), LATERAL (SELECT l.literal::{} AS {}) t ORDER BY l.n",
                getCapturedValue("t"),
                Sql.bindArray(literals, "text"),
                type,
                sqlName)
            .queryRows(connection, this::readLiteral);
    for (int index = 0; index < literals.size(); index++) {
      if (!literals.get(index).equals(storedLiterals.get(index))) {
        throw mapping.createWriteError(
            literals.get(index),
            "column %s (%s) would store it as %s"
                .formatted(column.name(), type, storedLiterals.get(index)));
      }
    }
  }

  /** Returns the literal of the row's first column, which is a text from {@link #getValue}. */
  String readLiteral(ResultSet row) throws SQLException {
    return row.getString(1);
  }

  /** Like {@link #getValue}. Capture reads the output of xml, which omits a declaration. */
  String getCapturedValue(String alias) {
    return column.hasType("xml")
        ? "CASE WHEN %1$s IS NOT NULL THEN concat(%1$s) END".formatted(getReference(alias))
        : getValue(alias);
  }

  /** Returns whether the column's type may store a literal as other text, such as t as true. */
  public boolean mayRespell() {
    return false;
  }

  /** Returns whether the column's own equality distinguishes all values of the field. */
  public boolean hasExactEquality() {
    return column.isDeterministic() && !column.hasType("citext");
  }

  public boolean isGenerated() {
    return column.isGenerated();
  }

  public FieldMapping getMapping() {
    return mapping;
  }

  public String getSqlName() {
    return sqlName;
  }

  /** Returns the type to which a literal is cast when it is written. */
  public String getColumnType() {
    return column.sqlType();
  }

  String getReference(String alias) {
    return alias + "." + sqlName;
  }

  @Override
  public String getValue(String alias) {
    return getReference(alias);
  }

  @Override
  public String getValueType() {
    return column.sqlType();
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int index) throws SQLException {
    return mapping.toStoredValue(readExternalValue(row, index));
  }

  /** Returns the literal to write. Throws INVALID_REQUEST if the column would change the value. */
  public @Nullable String formatValue(@Nullable Object storedValue) {
    if (storedValue == null) {
      return null;
    }
    String literal = findLiteral(storedValue);
    if (literal == null) {
      throw mapping.createWriteError(
          storedValue,
          "column %s (%s) has no such value".formatted(column.name(), column.sqlType()));
    }
    return literal;
  }

  /** Compares the column with the operand, which the function casts to a given type. */
  Sql matchOperand(String alias, Function<String, Sql> operand) {
    return Sql.of("{} = {}", getValue(alias), operand.apply(getValueType()));
  }

  /**
   * Compares the column with a value of other. Two integers need no cast, which would keep the
   * planner from looking up other's rows by its index.
   */
  public Sql matchValue(String alias, MappedColumn other, String expression) {
    return getValueType().equals("bigint") && other.getValueType().equals("bigint")
        ? Sql.of("{} = {}", getValue(alias), expression)
        : matchExpression(alias, expression);
  }

  /** Compares the column with an expression of its own family of types. */
  public Sql matchExpression(String alias, String expression) {
    return matchOperand(alias, type -> Sql.of("({})::{}", expression, type));
  }

  @Override
  public Sql matchAny(String alias, List<Object> storedValues) {
    List<String> literals = listLiterals(storedValues);
    // Only a single value lets an index on (column, identity) return rows in identity order.
    return literals.isEmpty()
        ? Sql.FALSE
        : matchOperand(
            alias,
            type ->
                literals.size() == 1
                    ? Sql.bind(literals.getFirst(), type)
                    : Sql.of("ANY({})", Sql.bindArray(literals, type)));
  }

  /** Returns the literals of all column values that convert to one of the stored values. */
  List<String> listLiterals(List<Object> storedValues) {
    List<String> literals = new ArrayList<>(storedValues.size());
    for (Object value : storedValues) {
      String literal = findLiteral(value);
      if (literal != null) {
        literals.add(literal);
      }
    }
    return literals;
  }

  /**
   * Returns an array of this identity column's value type, aligned with the ids. An id that the
   * column cannot hold is null.
   */
  public Sql bindIds(IdList ids) {
    if (column.isInteger() && !ids.isText() && !mapping.getField().type().isText()) {
      long[] numbers = new long[ids.size()];
      Arrays.setAll(numbers, ids::getLong);
      return Sql.bind(numbers, "bigint[]");
    }
    return Sql.bindArray(
        ids.toList().stream().map(id -> findLiteral(id.getStoredValue())).toList(), getValueType());
  }

  /** Like {@link #bindIds}, but the planner cannot see the length, so one plan serves all ids. */
  public Sql bindHiddenIds(IdList ids) {
    return Sql.of("(SELECT {})::{}[]", bindIds(ids), getValueType());
  }

  public Sql matchIds(String alias, IdList ids) {
    Sql array = bindIds(ids);
    return matchOperand(alias, type -> Sql.of("ANY({}::{}[])", array, type));
  }

  /** Like {@link #matchIds}, but hides any number of ids, so that the plan looks each one up. */
  public Sql probeIds(String alias, IdList ids) {
    Sql array = bindHiddenIds(ids);
    return matchOperand(alias, type -> Sql.of("ANY({}::{}[])", array, type));
  }

  /** Converts a value of this identity column to the type of the ids in side tables. */
  public String toSideTableId(String expression) {
    return "("
        + expression
        + (mapping.getField().type().isText() ? ")::text COLLATE \"C\"" : ")::bigint");
  }

  /** Wraps the sum of an expression, so that a required value that is null makes it NaN. */
  Sql requireAllValues(String alias, Sql condition, Sql sum) {
    return mayOmitValue()
        ? Sql.of(
            "CASE WHEN {} THEN 'NaN'::numeric ELSE {} END",
            Sql.of("bool_or({})", matchNull(alias)).filterRows(condition),
            sum)
        : sum;
  }

  /** Returns whether the column allows null although the field does not. */
  public boolean mayOmitValue() {
    return column.nullable() && !mapping.getField().nullable();
  }

  static Sql compareBounds(
      String expression,
      String lowerOperator,
      @Nullable Sql lower,
      String upperOperator,
      @Nullable Sql upper) {
    if (lower == null && upper == null) {
      return Sql.of("{} IS NOT NULL", expression);
    }
    return Sql.and(
        lower == null ? Sql.TRUE : Sql.of("{} {} {}", expression, lowerOperator, lower),
        upper == null ? Sql.TRUE : Sql.of("{} {} {}", expression, upperOperator, upper));
  }
}
