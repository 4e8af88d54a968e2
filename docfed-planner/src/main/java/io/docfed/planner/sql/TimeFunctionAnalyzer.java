package io.docfed.planner.sql;

import static io.docfed.model.schema.DataType.DATE;
import static io.docfed.model.schema.DataType.NUMERIC;
import static io.docfed.model.schema.DataType.TIMESTAMP;
import static io.docfed.model.schema.DataType.TIMESTAMPTZ;
import static io.docfed.model.schema.DataType.VARCHAR;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.ColumnContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Types the functions of times. A TIMESTAMPTZ is read in the session's time zone. */
final class TimeFunctionAnalyzer {
  static final ImmutableMap<String, Function<CallArguments, Expression>> FUNCTIONS =
      ImmutableMap.<String, Function<CallArguments, Expression>>builder()
          .put("now", TimeFunctionAnalyzer::analyzeNow)
          .put("transaction_timestamp", TimeFunctionAnalyzer::analyzeNow)
          .put("age", TimeFunctionAnalyzer::analyzeAge)
          .put("date", TimeFunctionAnalyzer::analyzeDate)
          .put("date_trunc", TimeFunctionAnalyzer::analyzeTruncation)
          .put("date_part", TimeFunctionAnalyzer::analyzeDatePart)
          .put("extract", TimeFunctionAnalyzer::analyzeExtract)
          .put("timezone", TimeFunctionAnalyzer::analyzeTimeZone)
          .put("to_char", TimeFunctionAnalyzer::analyzeToChar)
          .put("to_date", arguments -> parseTime(arguments, DATE))
          .put("to_timestamp", TimeFunctionAnalyzer::analyzeToTimestamp)
          .buildOrThrow();

  private TimeFunctionAnalyzer() {}

  /** Returns the value of a name such as current_date, or null if the column is not one. */
  static @Nullable Expression findSessionValue(ExpressionAnalyzer analyzer, ColumnContext node) {
    String name = node.qualifier() == null ? Ascii.toLowerCase(node.name.getText()) : "";
    DataType type =
        switch (name) {
          case "current_timestamp" -> TIMESTAMPTZ;
          case "localtimestamp" -> TIMESTAMP;
          case "current_date" -> DATE;
          case "current_time", "localtime", "current_user" ->
              throw SqlException.createUnsupported(node, Ascii.toUpperCase(name));
          default -> null;
        };
    return type == null
        ? null
        : analyzer.getTypes().cast(analyzer.getScope().getContext().getCurrentTime(), type, node);
  }

  /** AT TIME ZONE gives the local time of a TIMESTAMPTZ, and the instant of a local TIMESTAMP. */
  static Expression convertZone(
      TypeRules types, Expression time, Expression zone, ParserRuleContext node) {
    Expression value =
        time.type().equals(TIMESTAMP)
            ? time
            : types.convert(time, TIMESTAMPTZ, "the value before AT TIME ZONE", node);
    DataType type = value.type().equals(TIMESTAMP) ? TIMESTAMPTZ : TIMESTAMP;
    Expression name = types.convert(zone, VARCHAR, "the time zone", node);
    return name instanceof Literal(String text, DataType _) && text.equalsIgnoreCase("UTC")
        ? new Call(ScalarFunction.CAST, List.of(value), type)
        : new Call(ScalarFunction.CAST_IN_ZONE, List.of(value, resolveZone(name)), type);
  }

  private static Expression resolveZone(Expression name) {
    return new Call(ScalarFunction.RESOLVE_ZONE, List.of(name), VARCHAR);
  }

  private static Expression analyzeNow(CallArguments arguments) {
    arguments.checkCount(0, 0);
    return arguments.analyzer().getScope().getContext().getCurrentTime();
  }

  /** A single argument is subtracted from the current date. */
  private static Expression analyzeAge(CallArguments arguments) {
    arguments.checkCount(1, 2);
    List<Expression> times = new ArrayList<>();
    if (arguments.size() == 1) {
      times.add(
          cast(
              arguments,
              cast(arguments, arguments.analyzer().getScope().getContext().getCurrentTime(), DATE),
              TIMESTAMP));
    }
    for (int i = 0; i < arguments.size(); i++) {
      times.add(toLocalTime(arguments, i, arguments.resolve(i, TIMESTAMP)));
    }
    return new Call(ScalarFunction.AGE, List.copyOf(times), DataType.INTERVAL);
  }

  private static Expression analyzeDate(CallArguments arguments) {
    arguments.checkCount(1, 1);
    return cast(arguments, arguments.analyze(0), DATE);
  }

  private static Expression analyzeTimeZone(CallArguments arguments) {
    arguments.checkCount(2, 2);
    return convertZone(
        arguments.analyzer().getTypes(),
        arguments.analyze(1),
        arguments.analyze(0),
        arguments.call());
  }

  private static Expression analyzeTruncation(CallArguments arguments) {
    arguments.checkCount(2, 3);
    Expression unit = arguments.convert(0, VARCHAR);
    Expression time = arguments.resolve(1, TIMESTAMP);
    if (arguments.size() == 2 && !time.type().equals(TIMESTAMPTZ)) {
      return new Call(
          ScalarFunction.DATE_TRUNC,
          List.of(unit, arguments.convert(1, time, TIMESTAMP)),
          TIMESTAMP);
    }
    Expression zone =
        arguments.size() == 3
            ? resolveZone(arguments.convert(2, VARCHAR))
            : arguments.analyzer().getScope().getContext().getTimeZone();
    return new Call(
        ScalarFunction.DATE_TRUNC,
        List.of(unit, arguments.convert(1, time, TIMESTAMPTZ), zone),
        TIMESTAMPTZ);
  }

  private static Expression analyzeExtract(CallArguments arguments) {
    if (!arguments.hasToken(SqlParser.FROM) || arguments.size() != 2) {
      throw SqlException.createInvalid(arguments.call(), "expected extract(unit FROM time)");
    }
    return extract(
        arguments,
        Syntax.unwrap(arguments.getNodes().getFirst()) instanceof ColumnContext unit
            ? new Literal(Syntax.getName(unit.name), VARCHAR)
            : arguments.convert(0, VARCHAR));
  }

  private static Expression analyzeDatePart(CallArguments arguments) {
    arguments.checkCount(2, 2);
    return cast(arguments, extract(arguments, arguments.convert(0, VARCHAR)), DataType.DOUBLE);
  }

  private static Expression extract(CallArguments arguments, Expression unit) {
    Expression time = arguments.resolve(1, TIMESTAMP);
    if (time.type().equals(TIMESTAMPTZ) && !(unit instanceof Literal)) {
      throw SqlException.createUnsupported(arguments.call(), "a computed unit of a TIMESTAMPTZ");
    }
    boolean isEpoch =
        unit instanceof Literal(String name, DataType _) && name.equalsIgnoreCase("epoch");
    Expression operand =
        time.type().equals(DataType.INTERVAL) || (isEpoch && time.type().isTimestamp())
            ? time
            : toLocalTime(arguments, 1, time);
    Expression result = new Call(ScalarFunction.EXTRACT, List.of(unit, operand), NUMERIC);
    // The epoch of a DATE has no fractional digits.
    return isEpoch && time.type().equals(DATE)
        ? new Call(ScalarFunction.ROUND, List.of(result), NUMERIC)
        : result;
  }

  private static Expression analyzeToChar(CallArguments arguments) {
    arguments.checkCount(2, 2);
    Expression value = arguments.resolve(0, TIMESTAMP);
    if (value.type().equals(DataType.INTERVAL) || value.type().isFloatingPoint()) {
      throw SqlException.createUnsupported(
          arguments.call(), "to_char of a value of type " + value.type());
    }
    return new Call(
        ScalarFunction.TO_CHAR,
        List.of(
            value.type().isNumeric() ? value : toLocalTime(arguments, 0, value),
            arguments.convert(1, VARCHAR)),
        VARCHAR);
  }

  private static Expression analyzeToTimestamp(CallArguments arguments) {
    arguments.checkCount(1, 2);
    if (arguments.size() == 1) {
      return new Call(
          ScalarFunction.TO_TIMESTAMP, List.of(arguments.convert(0, DataType.DOUBLE)), TIMESTAMPTZ);
    }
    Expression zone = arguments.analyzer().getScope().getContext().getTimeZone();
    return new Call(
        ScalarFunction.CAST_IN_ZONE, List.of(parseTime(arguments, TIMESTAMP), zone), TIMESTAMPTZ);
  }

  private static Expression parseTime(CallArguments arguments, DataType type) {
    arguments.checkCount(2, 2);
    List<Expression> operands =
        List.of(arguments.convert(0, VARCHAR), arguments.convert(1, VARCHAR));
    return cast(arguments, new Call(ScalarFunction.TO_TIMESTAMP, operands, TIMESTAMP), type);
  }

  private static Expression toLocalTime(CallArguments arguments, int index, Expression time) {
    return time.type().equals(TIMESTAMPTZ)
        ? cast(arguments, time, TIMESTAMP)
        : arguments.convert(index, time, TIMESTAMP);
  }

  private static Expression cast(CallArguments arguments, Expression value, DataType type) {
    return arguments.analyzer().getTypes().cast(value, type, arguments.call());
  }
}
