package io.docfed.planner.sql;

import com.google.common.base.Ascii;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Interval;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.sql.grammar.SqlParser.BinaryContext;
import io.docfed.planner.sql.grammar.SqlParser.LiteralContext;
import io.docfed.planner.sql.grammar.SqlParser.SignContext;
import io.docfed.planner.sql.grammar.SqlParser.TypedLiteralContext;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Types the arithmetic and concatenation operators. */
final class OperatorAnalyzer {
  private static final Pattern INTERVAL_PART =
      Pattern.compile(
          "\\G\\s*([+-]?\\d{1,7})\\s*(year|month|week|day|hour|minute|second)s?\\s*",
          Pattern.CASE_INSENSITIVE);
  private static final int MAX_INTERVAL_LENGTH = 100;

  private final ExpressionAnalyzer analyzer;
  private final TypeRules types;

  OperatorAnalyzer(ExpressionAnalyzer analyzer) {
    this.analyzer = analyzer;
    this.types = analyzer.types();
  }

  Expression analyzeSign(SignContext node) {
    Expression operand = types.resolve(analyzer.analyze(node.value()), DataType.NUMERIC, node);
    if (!operand.type().isNumeric()) {
      throw SqlException.invalid(node, "a sign needs a number, not " + operand.type());
    }
    if (node.operator.getText().equals("+")) {
      return operand;
    }
    // The sign is part of a number, so that -2147483648 is an INTEGER.
    if (Syntax.unwrap(node.value()) instanceof LiteralContext literal && literal.NUMBER() != null) {
      return ExpressionAnalyzer.createLiteral(Syntax.parseNumber("-" + literal.getText()));
    }
    return new Call(ScalarFunction.NEGATE, List.of(operand), TypeRules.unconstrain(operand.type()));
  }

  Expression analyzeBinary(BinaryContext node) {
    ScalarFunction function =
        switch (node.operator.getText()) {
          case "+" -> ScalarFunction.ADD;
          case "-" -> ScalarFunction.SUBTRACT;
          case "*" -> ScalarFunction.MULTIPLY;
          case "/" -> ScalarFunction.DIVIDE;
          case "%" -> ScalarFunction.MODULO;
          default -> ScalarFunction.CONCATENATE;
        };
    boolean isAdditive = function == ScalarFunction.ADD || function == ScalarFunction.SUBTRACT;
    Expression left = analyzer.analyze(node.value(0));
    if (isAdditive
        && Syntax.unwrap(node.value(1)) instanceof TypedLiteralContext literal
        && Syntax.getName(literal.type().name).equals("interval")) {
      return addInterval(left, literal, function == ScalarFunction.ADD ? 1 : -1);
    }
    Expression right = analyzer.analyze(node.value(1));
    if (function == ScalarFunction.CONCATENATE && (left.type().isText() || right.type().isText())) {
      return new Call(
          function,
          List.of(
              types.cast(left, DataType.VARCHAR, node), types.cast(right, DataType.VARCHAR, node)),
          DataType.VARCHAR);
    }
    DataType leftType = inferOperandType(left, right, function);
    DataType rightType = inferOperandType(right, left, function);
    List<Expression> operands =
        List.of(types.resolve(left, leftType, node), types.resolve(right, rightType, node));
    if (leftType.isNumeric() && rightType.isNumeric() && function != ScalarFunction.CONCATENATE) {
      return new Call(function, operands, TypeRules.getCommonType(operands, "arithmetic", node));
    }
    List<DataType> signature = List.of(leftType, rightType);
    if ((isAdditive && signature.equals(List.of(DataType.DATE, DataType.INTEGER)))
        || (function == ScalarFunction.ADD
            && signature.equals(List.of(DataType.INTEGER, DataType.DATE)))) {
      return new Call(function, operands, DataType.DATE);
    }
    if (function == ScalarFunction.SUBTRACT
        && signature.equals(List.of(DataType.DATE, DataType.DATE))) {
      return new Call(function, operands, DataType.INTEGER);
    }
    if (isAdditive && TypeRules.isTemporal(leftType) && TypeRules.isTemporal(rightType)) {
      throw SqlException.unsupported(
          node.operator, "INTERVAL values; subtract two DATE values instead");
    }
    throw new SqlException(
        ErrorCode.INVALID_QUERY,
        node.operator,
        "the operator does not exist: "
            + leftType
            + " "
            + node.operator.getText()
            + " "
            + rightType);
  }

  private static DataType inferOperandType(
      Expression operand, Expression other, ScalarFunction function) {
    if (!TypeRules.isUntyped(operand)) {
      return operand.type();
    }
    if (TypeRules.isUntyped(other)) {
      return DataType.NUMERIC;
    }
    return function == ScalarFunction.ADD && other.type().equals(DataType.DATE)
        ? DataType.INTEGER
        : other.type();
  }

  private Expression addInterval(Expression time, TypedLiteralContext interval, int sign) {
    String amounts = Syntax.unquote(interval.STRING().getText());
    // PostgreSQL truncates INTERVAL '1 day 1 hour' DAY to the unit. Only a bare number parses here.
    String text = interval.unit == null ? amounts : amounts + " " + interval.unit.getText();
    long monthCount = 0;
    Duration duration = Duration.ZERO;
    int end = 0;
    Matcher part = INTERVAL_PART.matcher(text);
    while (text.length() <= MAX_INTERVAL_LENGTH && part.find()) {
      long amount = sign * Long.parseLong(part.group(1));
      ChronoUnit unit = ChronoUnit.valueOf(Ascii.toUpperCase(part.group(2)) + "S");
      if (unit == ChronoUnit.YEARS || unit == ChronoUnit.MONTHS) {
        monthCount += unit == ChronoUnit.YEARS ? amount * 12 : amount;
      } else {
        duration = duration.plus(unit.getDuration().multipliedBy(amount));
      }
      end = part.end();
    }

    if (end == 0
        || end < text.length()
        || interval.type().getChildCount() > 1
        || (interval.unit != null && amounts.chars().anyMatch(Character::isLetter))) {
      throw SqlException.unsupported(
          interval,
          "an INTERVAL that is not whole years, months, weeks, days, hours, minutes and seconds");
    }
    return new Call(
        ScalarFunction.ADD_INTERVAL,
        List.of(
            types.convert(time, DataType.TIMESTAMP, "the value before an INTERVAL", interval),
            new Literal(
                new Interval((int) monthCount, 0, TimeUnit.MICROSECONDS.convert(duration)),
                DataType.INTERVAL)),
        DataType.TIMESTAMP);
  }
}
