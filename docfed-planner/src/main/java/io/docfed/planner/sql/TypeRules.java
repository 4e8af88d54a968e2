package io.docfed.planner.sql;

import com.google.common.primitives.Ints;
import io.docfed.model.DocfedException;
import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.value.ValueParser;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.sql.grammar.SqlParser.TypeContext;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;

/** PostgreSQL's implicit conversions and casts. */
final class TypeRules {
  /** The type of a string literal, NULL or a parameter until its use decides one. */
  static final DataType UNTYPED = new DataType(DataType.Kind.VARCHAR, 0, -1);

  private static final int MAX_DECIMAL_PRECISION = 1000;
  private static final int MAX_REAL_BITS = 24;

  /** Decimals of at most this many digits are distinct as doubles. */
  private static final int MAX_DOUBLE_DIGITS = 15;

  private final AnalysisContext context;

  TypeRules(AnalysisContext context) {
    this.context = context;
  }

  static boolean isUntyped(Expression expression) {
    return expression.type().equals(UNTYPED);
  }

  static boolean isTemporal(DataType type) {
    return type.equals(DataType.DATE) || type.isTimestamp();
  }

  /** Drops the precision and scale, so that a converted value is not rounded to them. */
  static DataType unconstrain(DataType type) {
    if (type.isArray()) {
      return DataType.arrayOf(type.elementType());
    }
    return type.kind() == DataType.Kind.DECIMAL ? DataType.NUMERIC : type;
  }

  /** Returns the common type, with the operands' precision and scale if all have the same. */
  static DataType constrainType(DataType common, List<Expression> operands) {
    DataType first = operands.getFirst().type();
    return first.kind() == DataType.Kind.DECIMAL
            && operands.stream().allMatch(operand -> operand.type().equals(first))
        ? first
        : common;
  }

  /** Returns the widest type of the operands, which is VARCHAR if all are untyped. */
  static DataType getCommonType(
      List<Expression> operands, String construct, ParserRuleContext node) {
    return getCommonType(operands, construct, SqlState.DATATYPE_MISMATCH, node);
  }

  private static DataType getCommonType(
      List<Expression> operands, String construct, SqlState mismatchState, ParserRuleContext node) {
    DataType common = null;
    for (Expression operand : operands) {
      DataType type = unconstrain(operand.type());
      if (isUntyped(operand)) {
        continue;
      }
      if (common != null && !isComparable(common, type)) {
        throw SqlException.createInvalid(
            mismatchState,
            node,
            construct + " cannot combine the types " + common + " and " + type + "; add a CAST");
      }
      // Kinds are declared from narrow to wide.
      common = common == null || type.kind().compareTo(common.kind()) > 0 ? type : common;
    }
    return common == null ? DataType.VARCHAR : common;
  }

  /** Gives an untyped expression the type, and returns any other unchanged. */
  Expression resolve(Expression expression, DataType type, ParserRuleContext node) {
    if (!isUntyped(expression)) {
      return expression;
    }
    if (!(expression instanceof Literal literal && literal.value() == null)) {
      ArrayAnalyzer.checkNoZone(type, node);
    }

    return expression instanceof Parameter parameter
        ? context.bindParameter(parameter.index(), unconstrain(type))
        : castLiteral((Literal) expression, unconstrain(type), node);
  }

  /**
   * Makes operands comparable, and gives the untyped ones the common type. Fields stay bare
   * wherever that is exact, for the view rewriter.
   */
  List<Expression> resolveAll(List<Expression> operands, String construct, ParserRuleContext node) {
    DataType type = getCommonType(operands, construct, SqlState.UNDEFINED_FUNCTION, node);
    // The first operand is compared with each of the others.
    boolean hasVariableDate =
        operands.stream()
            .limit(operands.size() == 2 ? 2 : 1)
            .anyMatch(
                operand ->
                    operand.type().equals(DataType.DATE) && !Expressions.isConstant(operand));
    return operands.stream()
        .map(operand -> resolve(operand, type, node))
        .map(
            operand ->
                type.isFloatingPoint()
                    ? prepareFloatComparison(operand, node)
                    : type.equals(DataType.TIMESTAMPTZ)
                        ? prepareZonedComparison(operand, hasVariableDate, node)
                        : operand)
        .map(TypeRules::removeUtcCasts)
        .toList();
  }

  /**
   * Rounds the values to REAL if that is their common type, and otherwise returns them unchanged.
   */
  List<Expression> roundIfReal(List<Expression> values, ParserRuleContext node) {
    Set<DataType> types =
        values.stream()
            .filter(value -> !isUntyped(value))
            .map(Expression::type)
            .collect(Collectors.toSet());
    return types.contains(DataType.REAL)
            && !types.contains(DataType.DOUBLE)
            && types.stream().allMatch(DataType::isNumeric)
        ? values.stream().map(value -> cast(value, DataType.REAL, node)).toList()
        : values;
  }

  /** A number is compared with a REAL or a DOUBLE as a DOUBLE. */
  private Expression prepareFloatComparison(Expression operand, ParserRuleContext node) {
    DataType type = operand.type();
    boolean isExactAsDouble =
        type.equals(DataType.INTEGER)
            || (type.precision() > 0 && type.precision() <= MAX_DOUBLE_DIGITS);
    return isExactAsDouble && !(operand instanceof Literal)
        ? operand
        : cast(operand, DataType.DOUBLE, node);
  }

  /** A DATE starts at local midnight. Either side can be converted, so the constant one is. */
  private Expression prepareZonedComparison(
      Expression operand, boolean hasVariableDate, ParserRuleContext node) {
    if (hasVariableDate) {
      return operand.type().equals(DataType.TIMESTAMPTZ)
          ? new Call(
              ScalarFunction.TO_DATE_ORDER,
              List.of(operand, context.getTimeZone()),
              DataType.TIMESTAMP)
          : operand;
    }
    return operand.type().equals(DataType.DATE)
        ? cast(operand, DataType.TIMESTAMPTZ, node)
        : operand;
  }

  /** Casts between TIMESTAMP and TIMESTAMPTZ in UTC leave the value as it is. */
  static Expression removeUtcCasts(Expression operand) {
    return operand instanceof Call(ScalarFunction function, List<Expression> values, DataType type)
            && function == ScalarFunction.CAST
            && type.isTimestamp()
            && values.getFirst().type().isTimestamp()
        ? removeUtcCasts(values.getFirst())
        : operand;
  }

  /** Converts implicitly, so that the SQL value has the Java class of the type. */
  Expression convert(Expression expression, DataType type, String usage, ParserRuleContext node) {
    Expression resolved = resolve(expression, type, node);
    DataType actual = unconstrain(resolved.type());
    if (!isComparable(actual, type) || actual.kind().compareTo(type.kind()) > 0) {
      throw SqlException.createInvalid(
          type.equals(DataType.BOOLEAN) ? SqlState.DATATYPE_MISMATCH : SqlState.UNDEFINED_FUNCTION,
          node,
          usage + " must be of type " + type + ", not " + actual);
    }
    return actual.equals(type) || type.equals(DataType.BIGINT)
        ? resolved
        : cast(resolved, type, node);
  }

  Expression cast(Expression expression, TypeContext typeNode) {
    if (typeNode.array != null) {
      throw SqlException.createUnsupported(typeNode, "an array type before a string");
    }
    DataType type = parseType(typeNode);
    Expression result = cast(expression, type, typeNode);
    if (!type.isText() || typeNode.NUMBER().isEmpty()) {
      return result;
    }
    Expression length = new Literal((long) getModifier(typeNode, 0), DataType.INTEGER);
    return new Call(
        ScalarFunction.SUBSTRING, List.of(result, new Literal(1L, DataType.INTEGER), length), type);
  }

  Expression cast(Expression expression, DataType type, ParserRuleContext node) {
    Expression resolved = resolve(expression, type, node);
    DataType actual = resolved.type();

    if (!canCast(actual, type)) {
      throw SqlException.createInvalid(
          SqlState.CANNOT_COERCE, node, "cannot cast type " + actual + " to " + type);
    }
    if (actual.equals(type)) {
      return resolved;
    }
    ArrayAnalyzer.checkNoZone(actual, node);
    ArrayAnalyzer.checkNoZone(type, node);
    if (needsZone(actual, type)) {
      return castInZone(resolved, type);
    }
    return resolved instanceof Literal literal
        ? castLiteral(literal, type, node)
        : new Call(ScalarFunction.CAST, List.of(resolved), type);
  }

  private static boolean canCast(DataType source, DataType target) {
    if (source.isArray() && target.isArray()) {
      return canCast(source.elementType(), target.elementType());
    }
    return source.isText()
        || target.isText()
        || isComparable(source, target)
        || Set.of(DataType.BOOLEAN, DataType.INTEGER).containsAll(List.of(source, target))
        || (source.equals(DataType.JSON)
            && (target.isNumeric() || target.equals(DataType.BOOLEAN)));
  }

  /** Returns whether a cast reads the session's zone. A TIMESTAMP is in UTC, whatever that is. */
  static boolean needsZone(DataType source, DataType target) {
    return source.equals(DataType.TIMESTAMPTZ)
        ? !target.equals(DataType.TIMESTAMPTZ)
        : target.equals(DataType.TIMESTAMPTZ) && !source.isTimestamp();
  }

  private static boolean isComparable(DataType left, DataType right) {
    return (left.kind() == right.kind()
            && (left.kind() != DataType.Kind.ARRAY || unconstrain(left).equals(unconstrain(right))))
        || (left.isNumeric() && right.isNumeric())
        || (isTemporal(left) && isTemporal(right));
  }

  private Expression castInZone(Expression value, DataType type) {
    return new Call(ScalarFunction.CAST_IN_ZONE, List.of(value, context.getTimeZone()), type);
  }

  private Expression castLiteral(Literal literal, DataType type, ParserRuleContext node) {
    Object value = literal.value();
    try {
      Expression result = new Literal(value == null ? null : SqlValues.cast(value, type), type);
      return value instanceof String text
              && type.equals(DataType.TIMESTAMPTZ)
              && !ValueParser.hasUtcOffset(text)
          ? castInZone(result, type)
          : result;
    } catch (DocfedException e) {
      throw SqlException.locate(node, e);
    }
  }

  /** Returns the type of the elements of an array type. */
  static DataType parseElementType(TypeContext node) {
    if (!node.NUMBER().isEmpty()) {
      throw SqlException.createUnsupported(node, "a modifier of an array's element type");
    }
    return parseType(node);
  }

  static DataType parseType(TypeContext node) {
    Syntax.checkCatalogSchema(node.qualifier());
    String name =
        Syntax.getName(node.name)
            + (node.VARYING() == null ? "" : " varying")
            + (node.PRECISION() == null ? "" : " precision")
            + (node.WITH() == null ? "" : " with time zone");
    DataType type =
        switch (name) {
          case "boolean", "bool" -> DataType.BOOLEAN;
          case "integer", "int", "int4" -> DataType.INTEGER;
          case "bigint", "int8" -> DataType.BIGINT;
          case "decimal", "numeric" -> DataType.NUMERIC;
          case "varchar", "text", "character varying" -> DataType.VARCHAR;
          case "date" -> DataType.DATE;
          case "timestamp" -> DataType.TIMESTAMP;
          case "timestamptz", "timestamp with time zone" -> DataType.TIMESTAMPTZ;
          case "jsonb" -> DataType.JSON;
          case "interval" -> DataType.INTERVAL;
          case "real", "float4" -> DataType.REAL;
          case "float", "float8", "double precision" -> DataType.DOUBLE;
          default ->
              throw SqlException.createUnsupported(node, "the type " + SqlValues.quote(name));
        };
    if (node.NUMBER().isEmpty() || type.isText()) {
      return type;
    }
    if (name.equals("float")) {
      return getModifier(node, 0) <= MAX_REAL_BITS ? DataType.REAL : DataType.DOUBLE;
    }
    if (!type.equals(DataType.NUMERIC)) {
      throw SqlException.createUnsupported(node, "a modifier of the type " + type);
    }
    int precision = getModifier(node, 0);
    int scale = node.NUMBER().size() > 1 ? getModifier(node, 1) : 0;
    if (precision < 1 || precision > MAX_DECIMAL_PRECISION || scale > precision) {
      throw SqlException.createInvalid(
          SqlState.INVALID_PARAMETER_VALUE,
          node,
          "DECIMAL needs a precision in 1.." + MAX_DECIMAL_PRECISION + " and a scale up to it");
    }
    return DataType.decimal(precision, scale);
  }

  private static int getModifier(TypeContext node, int index) {
    Integer modifier = Ints.tryParse(node.NUMBER(index).getText());
    if (modifier == null) {
      throw SqlException.createInvalid(node, "a type modifier must be an integer");
    }
    return modifier;
  }
}
