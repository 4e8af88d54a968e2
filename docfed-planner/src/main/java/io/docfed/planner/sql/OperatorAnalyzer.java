package io.docfed.planner.sql;

import com.google.common.base.Ascii;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Simplifier;
import io.docfed.planner.sql.grammar.SqlParser.BinaryContext;
import io.docfed.planner.sql.grammar.SqlParser.LiteralContext;
import io.docfed.planner.sql.grammar.SqlParser.SignContext;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Types the arithmetic and concatenation operators. */
final class OperatorAnalyzer {
  private final ExpressionAnalyzer analyzer;
  private final TypeRules types;

  OperatorAnalyzer(ExpressionAnalyzer analyzer) {
    this.analyzer = analyzer;
    this.types = analyzer.getTypes();
  }

  Expression analyzeSign(SignContext node) {
    boolean isPlus = node.operator.getText().equals("+");
    Expression operand =
        types.resolve(
            analyzer.analyze(node.value()), isPlus ? DataType.DOUBLE : DataType.NUMERIC, node);
    if (!operand.type().isNumeric() && !operand.type().equals(DataType.INTERVAL)) {
      throw SqlException.createInvalid(
          SqlState.UNDEFINED_FUNCTION, node, "a sign needs a number, not " + operand.type());
    }
    if (isPlus) {
      return types.cast(operand, TypeRules.unconstrain(operand.type()), node);
    }
    // The sign is part of a number, so that -2147483648 is an INTEGER.
    if (Syntax.unwrap(node.value()) instanceof LiteralContext literal && literal.NUMBER() != null) {
      return ExpressionAnalyzer.createLiteral(Syntax.parseNumber("-" + literal.getText()));
    }
    return negate(operand);
  }

  Expression analyzeBinary(BinaryContext node) {
    String operator = node.operator.getText();
    if (operator.equals("@@")) {
      return TextSearchAnalyzer.analyzeMatch(analyzer, node);
    }
    Expression left = analyzer.analyze(node.value(0));
    Expression right = analyzer.analyze(node.value(1));
    boolean hasArray = ArrayAnalyzer.isArray(left) || ArrayAnalyzer.isArray(right);
    if (operator.equals("&&") || (hasArray && operator.contains("@"))) {
      return new ArrayAnalyzer(analyzer, node).testElements(operator, left, right);
    }
    if (JsonAnalyzer.OPERATORS.contains(operator)) {
      return new JsonAnalyzer(analyzer, node).analyzeOperator(operator, left, right);
    }
    if (operator.contains("~")) {
      return new PredicateAnalyzer(analyzer).compare(operator, left, right, node);
    }
    if (operator.equals("%")
        && (left.type().equals(DataType.VARCHAR) || right.type().equals(DataType.VARCHAR))) {
      return TextSearchAnalyzer.analyzeSimilarityTest(types, left, right, node);
    }
    if (operator.equals("^")) {
      return createInexactCall(ScalarFunction.POWER, List.of(left, right), node);
    }
    if (!operator.equals("||")) {
      return createArithmetic(operator, left, right, node);
    }
    if (hasArray) {
      return new ArrayAnalyzer(analyzer, node).concatenate(left, right);
    }
    if (Stream.of(left, right).anyMatch(operand -> operand.type().equals(DataType.JSON))
        && Stream.of(left, right).noneMatch(operand -> operand.type().equals(DataType.VARCHAR))) {
      throw SqlException.createUnsupported(node, "the concatenation of JSON values");
    }
    if (!left.type().isText() && !right.type().isText()) {
      throw createOperatorError(operator, left, right, node);
    }
    return new Call(
        ScalarFunction.CONCATENATE,
        List.of(
            types.cast(left, DataType.VARCHAR, node), types.cast(right, DataType.VARCHAR, node)),
        DataType.VARCHAR);
  }

  /**
   * Roots, powers and the like are DECIMAL if that is their operands' common type, and otherwise
   * DOUBLE.
   */
  Expression createInexactCall(
      ScalarFunction function, List<Expression> operands, ParserRuleContext node) {
    boolean isDecimal =
        TypeRules.getCommonType(operands, Ascii.toLowerCase(function.name()), node)
            .equals(DataType.NUMERIC);
    DataType type = isDecimal ? DataType.NUMERIC : DataType.DOUBLE;
    return new Call(
        function,
        operands.stream()
            .map(
                operand ->
                    types.convert(
                        operand,
                        type,
                        "each operand of " + Ascii.toLowerCase(function.name()),
                        node))
            .toList(),
        type);
  }

  /** The operator is one of + - * / %, and the operands may be untyped. */
  Expression createArithmetic(
      String operator, Expression first, Expression second, ParserRuleContext node) {
    ScalarFunction function =
        switch (operator) {
          case "+" -> ScalarFunction.ADD;
          case "-" -> ScalarFunction.SUBTRACT;
          case "*" -> ScalarFunction.MULTIPLY;
          case "/" -> ScalarFunction.DIVIDE;
          default -> ScalarFunction.MODULO;
        };
    Expression left = types.resolve(first, inferOperandType(second, function), node);
    Expression right = types.resolve(second, inferOperandType(first, function), node);
    Expression result = applyToNumbers(function, left, right, node);
    if (result == null) {
      result = applyToTimes(function, left, right, node);
    }
    if (result == null && (function == ScalarFunction.ADD || function == ScalarFunction.MULTIPLY)) {
      result = applyToTimes(function, right, left, node);
    }
    if (result == null) {
      throw createOperatorError(operator, left, right, node);
    }
    return result;
  }

  /** Returns the type of an untyped operand, given the other one. */
  private static DataType inferOperandType(Expression other, ScalarFunction function) {
    DataType type = other.type();
    if (TypeRules.isUntyped(other)) {
      return DataType.NUMERIC;
    }
    if (function == ScalarFunction.ADD && TypeRules.isTemporal(type)) {
      return type.isTimestamp() ? DataType.INTERVAL : DataType.INTEGER;
    }
    boolean isScaling = function == ScalarFunction.MULTIPLY || function == ScalarFunction.DIVIDE;
    return isScaling && type.equals(DataType.INTERVAL) ? DataType.DOUBLE : type;
  }

  private static @Nullable Expression applyToNumbers(
      ScalarFunction function, Expression left, Expression right, ParserRuleContext node) {
    if (!left.type().isNumeric() || !right.type().isNumeric()) {
      return null;
    }
    List<Expression> operands = List.of(left, right);
    DataType type = TypeRules.getCommonType(operands, "arithmetic", node);
    if (!type.isFloatingPoint()) {
      return new Call(function, operands, type);
    }
    return function == ScalarFunction.MODULO
        ? null
        : new Call(function, operands, left.type().equals(right.type()) ? type : DataType.DOUBLE);
  }

  private @Nullable Expression applyToTimes(
      ScalarFunction function, Expression left, Expression right, ParserRuleContext node) {
    List<Expression> operands = List.of(left, right);
    boolean isSubtraction = function == ScalarFunction.SUBTRACT;
    boolean isAdditive = isSubtraction || function == ScalarFunction.ADD;
    if (left.type().equals(DataType.INTERVAL)) {
      boolean exists =
          isAdditive
              ? right.type().equals(DataType.INTERVAL)
              : function != ScalarFunction.MODULO && right.type().isNumeric();
      return exists ? new Call(function, operands, DataType.INTERVAL) : null;
    }
    if (!isAdditive || !TypeRules.isTemporal(left.type())) {
      return null;
    }
    boolean isDate = left.type().equals(DataType.DATE);
    if (right.type().equals(DataType.INTERVAL)) {
      Expression interval = isSubtraction ? Simplifier.foldConstants(negate(right)) : right;
      return left.type().equals(DataType.TIMESTAMPTZ)
          ? new Call(
              ScalarFunction.ADD_INTERVAL,
              List.of(left, interval, analyzer.getScope().getContext().getTimeZone()),
              DataType.TIMESTAMPTZ)
          : new Call(
              ScalarFunction.ADD_INTERVAL,
              List.of(types.cast(left, DataType.TIMESTAMP, node), interval),
              DataType.TIMESTAMP);
    }
    if (isDate && right.type().equals(DataType.INTEGER)) {
      return new Call(function, operands, DataType.DATE);
    }
    if (!isSubtraction || !TypeRules.isTemporal(right.type())) {
      return null;
    }
    DataType common = TypeRules.getCommonType(operands, "-", node);
    return new Call(
        function,
        operands.stream().map(operand -> types.cast(operand, common, node)).toList(),
        common.equals(DataType.DATE) ? DataType.INTEGER : DataType.INTERVAL);
  }

  private static Expression negate(Expression operand) {
    return new Call(ScalarFunction.NEGATE, List.of(operand), TypeRules.unconstrain(operand.type()));
  }

  private static SqlException createOperatorError(
      String operator, Expression left, Expression right, ParserRuleContext node) {
    return new SqlException(
        ErrorCode.INVALID_QUERY,
        SqlState.UNDEFINED_FUNCTION,
        node instanceof BinaryContext binary ? binary.operator : node.getStart(),
        "the operator does not exist: " + left.type() + " " + operator + " " + right.type());
  }
}
