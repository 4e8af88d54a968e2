package io.docfed.planner.sql;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.ArrayText;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Interval;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.TimeZones;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.JsonbValue;
import io.docfed.model.value.ValueParser;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.StatementContext;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement's plan and the mapping from its parameters to the slots that the plan reads.
 * Immutable, and valid for all parameter values of the types with which it was analyzed.
 *
 * @param subqueries in the order in which they must run, all before the plan
 * @param parameterTypes by parameter index, up to the highest that is used or declared
 * @param namedTables the stored table of each reference that is not a path such as d.items
 */
public record AnalyzedStatement(
    Mode mode,
    SelectPlan plan,
    List<UncorrelatedSubquery> subqueries,
    List<DataType> parameterTypes,
    List<Slot> slots,
    List<Fragment> namedTables) {
  /** What the client asks for. */
  public enum Mode {
    EXECUTE,
    EXPLAIN,
    EXPLAIN_ANALYZE
  }

  /** Where the value of a slot comes from. */
  public enum Origin {
    PARAMETER,
    CURRENT_TIME,
    TIME_ZONE,
    SUBQUERY,
    /** A key or aggregate of a grouping, or a column of an operator's rows. */
    ROW,
    /** An operator sets it for each run of a subplan, within which it is a constant. */
    OPERATOR
  }

  /**
   * The source of an {@link Expression.Parameter}. An untyped parameter has one slot for each type
   * that it is used as.
   *
   * @param parameterIndex -1 unless the origin is a parameter
   * @param elementTypes of an array parameter in ANY or ALL: the type of its elements, then those
   *     of their casts
   */
  public record Slot(
      Origin origin, int parameterIndex, DataType type, List<DataType> elementTypes) {
    Slot(Origin origin, int parameterIndex, DataType type) {
      this(origin, parameterIndex, type, List.of());
    }
  }

  /**
   * Parses and analyzes a statement under an access policy.
   *
   * @param declaredTypes by parameter index. A null, VARCHAR or absent entry is inferred
   */
  public static AnalyzedStatement analyze(
      String sql, List<@Nullable DataType> declaredTypes, DocumentAccess access) {
    StatementContext statement = StatementParser.parse(sql, SqlParser::statement);
    return OperatorRequirements.analyze(
        requirements ->
            analyze(statement, new AnalysisContext(access, declaredTypes, requirements)));
  }

  private static AnalyzedStatement analyze(StatementContext statement, AnalysisContext context) {
    QueryBlock block =
        QueryAnalyzer.analyzeUncorrelated(
            new Scope(context), QuerySyntax.of(statement.query()), true);
    SelectPlan plan = context.optimize(block, block.output().isDocument());
    Mode mode =
        statement.explain() == null
            ? Mode.EXECUTE
            : statement.explain().ANALYZE() == null ? Mode.EXPLAIN : Mode.EXPLAIN_ANALYZE;
    return new AnalyzedStatement(
        mode,
        plan,
        context.listSubqueries(plan),
        context.getParameterTypes(),
        context.getSlots(),
        context.getNamedTables());
  }

  /** Returns whether a result row can depend on more than one header and that document's items. */
  public boolean combinesHeadersOrDocuments() {
    return namedTables.stream().filter(Fragment::isHeader).count() > 1
        || (namedTables.size() > 1 && (!subqueries.isEmpty() || plan.input() != null));
  }

  /** Returns the type of a literal with the SQL value, or null if its use decides the type. */
  public static @Nullable DataType findLiteralType(@Nullable Object value) {
    return switch (value) {
      case Long integer -> integer == integer.intValue() ? DataType.INTEGER : DataType.BIGINT;
      case String _ -> null;
      case BigDecimal _ -> DataType.NUMERIC;
      case Boolean _ -> DataType.BOOLEAN;
      case LocalDate _ -> DataType.DATE;
      case LocalDateTime _ -> DataType.TIMESTAMP;
      case Interval _ -> DataType.INTERVAL;
      case Float _ -> DataType.REAL;
      case JsonbValue _ -> DataType.JSON;
      case Double _ -> DataType.DOUBLE;
      case null, default -> null;
    };
  }

  /**
   * Returns the SQL values of the slots, but for those of subqueries and rows. Throws
   * INVALID_REQUEST naming the faulty parameter.
   */
  public @Nullable Object[] bind(List<@Nullable Object> parameters, ZoneId zone, Instant now) {
    if (parameters.size() != parameterTypes.size()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "parameters has "
              + parameters.size()
              + " values, but the statement needs "
              + parameterTypes.size());
    }
    @Nullable Object[] values = new Object[slots.size()];
    for (int i = 0; i < values.length; i++) {
      Slot slot = slots.get(i);
      try {
        values[i] =
            switch (slot.origin()) {
              case PARAMETER -> convertParameter(parameters.get(slot.parameterIndex()), slot, zone);
              case CURRENT_TIME ->
                  LocalDateTime.ofInstant(now.truncatedTo(ChronoUnit.MICROS), ZoneOffset.UTC);
              case TIME_ZONE -> zone.getId();
              case SUBQUERY, ROW, OPERATOR -> null;
            };
      } catch (DocfedException e) {
        throw new DocfedException(
            ErrorCode.INVALID_REQUEST,
            "parameter $" + (slot.parameterIndex() + 1) + ": " + e.getMessage(),
            e);
      }
    }
    return values;
  }

  private static @Nullable Object convertParameter(@Nullable Object value, Slot slot, ZoneId zone) {
    List<DataType> types = slot.elementTypes();
    if (value == null || types.isEmpty()) {
      return convert(value, slot.type(), zone);
    }
    List<@Nullable Object> elements = convertArray(value, types.getFirst(), zone);
    for (int i = 1; i < types.size(); i++) {
      DataType type = types.get(i);
      boolean needsZone = TypeRules.needsZone(types.get(i - 1), type);
      elements.replaceAll(
          element ->
              element == null
                  ? null
                  : needsZone
                      ? TimeZones.cast(element, type, zone)
                      : SqlValues.cast(element, type));
    }
    return elements;
  }

  private static @Nullable Object convert(@Nullable Object value, DataType type, ZoneId zone) {
    if (value == null) {
      return null;
    }
    if (type.isArray()) {
      return convertArray(value, type.elementType(), zone);
    }
    if (value instanceof List) {
      throw createValueError("expected " + type + ", not an array");
    }
    if (value instanceof String text) {
      ValueParser.parse("the value", DataType.VARCHAR, text);
      if (type.equals(DataType.TIMESTAMPTZ)) {
        return TimeZones.cast(text, type, zone);
      }
    }
    return SqlValues.cast(value, type);
  }

  /** An element is never rounded, which would make it match a value that it does not equal. */
  private static List<@Nullable Object> convertArray(Object value, DataType type, ZoneId zone) {
    if (!(value instanceof String || value instanceof List)) {
      throw createValueError("expected an array, not " + SqlValues.formatLiteral(value));
    }
    List<@Nullable Object> elements = new ArrayList<>();
    for (Object element : value instanceof String text ? ArrayText.parse(text) : (List<?>) value) {
      Object converted = convert(element, type, zone);
      boolean mayRound =
          (element instanceof Number && type.isNumeric() && !type.isFloatingPoint())
              || (element instanceof LocalDateTime && type.equals(DataType.DATE));
      if (mayRound && SqlValues.compare(element, converted) != 0) {
        throw createValueError(
            SqlValues.formatLiteral(element) + " is not a value of type " + type);
      }
      elements.add(converted);
    }
    return elements;
  }

  private static DocfedException createValueError(String message) {
    return new DocfedException(ErrorCode.INVALID_REQUEST, message);
  }
}
