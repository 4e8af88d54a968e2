package io.docfed.planner.sql;

import com.google.common.base.Ascii;
import io.docfed.model.Suggestions;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.ColumnContext;
import io.docfed.planner.sql.grammar.SqlParser.ExpressionContext;
import io.docfed.planner.sql.grammar.SqlParser.LiteralContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Types one call of a scalar or aggregate function. */
final class FunctionAnalyzer {
  private static final Map<String, AggregateFunction> AGGREGATES =
      Arrays.stream(AggregateFunction.values())
          .limit(5)
          .collect(
              Collectors.toUnmodifiableMap(
                  function -> Ascii.toLowerCase(function.name()), function -> function));
  private static final List<String> SCALAR_NAMES =
      List.of(
          "abs",
          "ceil",
          "ceiling",
          "char_length",
          "coalesce",
          "date_trunc",
          "extract",
          "floor",
          "greatest",
          "least",
          "length",
          "lower",
          "nullif",
          "round",
          "substr",
          "substring",
          "trim",
          "upper");

  private final ExpressionAnalyzer analyzer;
  private final TypeRules types;
  private final CallContext call;
  private final String name;
  private final List<ExpressionContext> arguments;

  FunctionAnalyzer(ExpressionAnalyzer analyzer, CallContext call) {
    this.analyzer = analyzer;
    this.types = analyzer.types();
    this.call = call;
    this.name = Syntax.getName(call.identifier());
    this.arguments = call.arguments() == null ? List.of() : call.arguments().expression();
  }

  static List<String> listNames() {
    return Stream.concat(SCALAR_NAMES.stream(), AGGREGATES.keySet().stream()).toList();
  }

  Expression analyze() {
    AggregateFunction aggregate = AGGREGATES.get(name);
    if (aggregate == null && !SCALAR_NAMES.contains(name)) {
      throw SqlException.unsupported(
          call, "the function " + SqlValues.quote(name) + Suggestions.forName(name, listNames()));
    }
    if (hasToken(SqlParser.FROM) || hasToken(SqlParser.FOR)) {
      if (!name.equals("substring") && !(name.equals("extract") && !hasToken(SqlParser.FOR))) {
        throw SqlException.unsupported(call, "FROM or FOR among the arguments of " + name);
      }
    }
    if (aggregate != null) {
      return analyzeAggregate(aggregate);
    }
    if (hasToken(SqlParser.DISTINCT) || call.filter != null) {
      throw SqlException.invalid(
          call, "DISTINCT and FILTER need an aggregate, which " + name + " is not");
    }
    return analyzeScalar();
  }

  private Expression analyzeScalar() {
    DataType text = DataType.VARCHAR;
    DataType number = DataType.NUMERIC;
    return switch (name) {
      case "lower" -> createCall(ScalarFunction.LOWER, text, 1, text);
      case "upper" -> createCall(ScalarFunction.UPPER, text, 1, text);
      case "trim" -> createCall(ScalarFunction.TRIM, text, 1, text);
      case "length", "char_length" -> createCall(ScalarFunction.LENGTH, DataType.INTEGER, 1, text);
      case "floor" -> createCall(ScalarFunction.FLOOR, number, 1, number);
      case "ceil", "ceiling" -> createCall(ScalarFunction.CEIL, number, 1, number);
      case "round" -> createCall(ScalarFunction.ROUND, number, 1, number, DataType.INTEGER);
      case "date_trunc" ->
          createCall(ScalarFunction.DATE_TRUNC, DataType.TIMESTAMP, 2, text, DataType.TIMESTAMP);
      case "coalesce" -> createVariadicCall(ScalarFunction.COALESCE);
      case "greatest" -> createVariadicCall(ScalarFunction.GREATEST);
      case "least" -> createVariadicCall(ScalarFunction.LEAST);
      case "abs" -> {
        checkArgumentCount(1, 1);
        Expression operand = analyzeNumber(analyzer);
        yield new Call(ScalarFunction.ABS, List.of(operand), TypeRules.unconstrain(operand.type()));
      }
      case "nullif" -> analyzeNullIf();
      case "extract" -> analyzeExtract();
      default -> analyzeSubstring();
    };
  }

  private Expression createCall(
      ScalarFunction function, DataType resultType, int requiredCount, DataType... parameterTypes) {
    checkArgumentCount(requiredCount, parameterTypes.length);
    return new Call(
        function,
        IntStream.range(0, arguments.size())
            .mapToObj(i -> convertArgument(i, parameterTypes[i]))
            .toList(),
        resultType);
  }

  private Expression createVariadicCall(ScalarFunction function) {
    checkArgumentCount(1, Integer.MAX_VALUE);
    List<Expression> operands = arguments.stream().map(analyzer::analyze).toList();
    DataType type = TypeRules.getCommonType(operands, name, call);
    return new Call(
        function,
        operands.stream().map(operand -> types.convert(operand, type, name, call)).toList(),
        type);
  }

  private Expression analyzeSubstring() {
    checkArgumentCount(2, 3);
    if (name.equals("substring")
        && Syntax.unwrap(arguments.get(1)) instanceof LiteralContext literal
        && literal.STRING() != null) {
      throw SqlException.unsupported(literal, "substring with a regular expression");
    }
    List<Expression> operands = new ArrayList<>(List.of(convertArgument(0, DataType.VARCHAR)));
    if (hasToken(SqlParser.FOR) && !hasToken(SqlParser.FROM)) {
      operands.add(new Literal(1L, DataType.INTEGER));
    }
    for (int i = 1; i < arguments.size(); i++) {
      operands.add(convertArgument(i, DataType.INTEGER));
    }
    return new Call(ScalarFunction.SUBSTRING, List.copyOf(operands), DataType.VARCHAR);
  }

  private Expression analyzeExtract() {
    if (!hasToken(SqlParser.FROM)
        || !(Syntax.unwrap(arguments.getFirst()) instanceof ColumnContext unit)) {
      throw SqlException.invalid(call, "expected extract(unit FROM time)");
    }
    Expression time = types.resolve(analyzer.analyze(arguments.get(1)), DataType.TIMESTAMP, call);
    String unitName = Syntax.getName(unit);
    Expression result =
        new Call(
            ScalarFunction.EXTRACT,
            List.of(
                new Literal(unitName, DataType.VARCHAR),
                types.convert(time, DataType.TIMESTAMP, "the argument of extract", call)),
            DataType.NUMERIC);
    // The epoch of a DATE has no fractional digits.
    return time.type().equals(DataType.DATE) && unitName.equals("epoch")
        ? new Call(ScalarFunction.ROUND, List.of(result), DataType.NUMERIC)
        : result;
  }

  private Expression analyzeNullIf() {
    checkArgumentCount(2, 2);
    Expression equality =
        analyzer.compare(
            ComparisonOperator.EQUAL,
            analyzer.analyze(arguments.get(0)),
            analyzer.analyze(arguments.get(1)),
            call);
    Expression value = equality.children().getFirst();
    if (equality.children().getLast().type().kind() == DataType.Kind.DECIMAL) {
      value = types.convert(value, DataType.NUMERIC, name, call);
    }
    analyzer.scope().context().countCopies(value, 1, call);
    return new Call(
        ScalarFunction.CASE,
        List.of(equality, Expressions.createNull(value.type()), value),
        value.type());
  }

  private Expression analyzeAggregate(AggregateFunction function) {
    AggregateHandler handler = analyzer.aggregates();
    if (handler == null) {
      throw SqlException.invalid(
          call,
          "the aggregate "
              + name
              + " is allowed only in the select list, HAVING and ORDER BY, and not within another aggregate");
    }
    Scope scope = analyzer.scope();
    int localReferenceCount = scope.localReferenceCount();
    int outerReferenceCount = scope.outerReferenceCount();
    ExpressionAnalyzer inner = new ExpressionAnalyzer(scope, null);
    Expression argument = Expression.TRUE;
    if (function != AggregateFunction.COUNT || call.star == null) {
      checkArgumentCount(1, 1);
      argument =
          function == AggregateFunction.SUM || function == AggregateFunction.AVG
              ? analyzeNumber(inner)
              : inner.analyzeTyped(arguments.getFirst());
    }
    if (call.filter != null) {
      argument = Expressions.when(inner.analyzeCondition(call.filter), argument);
    }
    // In PostgreSQL, such a call aggregates the rows of the enclosing query.
    if (scope.localReferenceCount() == localReferenceCount
        && scope.outerReferenceCount() > outerReferenceCount) {
      throw SqlException.unsupported(
          call, "an aggregate that reads only the enclosing query's columns");
    }
    DataType type =
        switch (function) {
          case COUNT -> DataType.BIGINT;
          case SUM -> argument.type().equals(DataType.INTEGER) ? DataType.BIGINT : DataType.NUMERIC;
          case AVG -> DataType.NUMERIC;
          default -> TypeRules.unconstrain(argument.type());
        };
    boolean distinct = hasToken(SqlParser.DISTINCT);
    if (function == AggregateFunction.COUNT && !distinct && isConstantOrIdentity(argument)) {
      argument = Expression.TRUE;
    }
    return handler.handleAggregate(
        new AggregateHandler.AggregateCall(function, distinct, argument, type), call);
  }

  private static boolean isConstantOrIdentity(Expression argument) {
    return argument instanceof Identity
        || (argument instanceof Literal literal && literal.value() != null);
  }

  private Expression analyzeNumber(ExpressionAnalyzer argumentAnalyzer) {
    Expression operand =
        types.resolve(argumentAnalyzer.analyze(arguments.getFirst()), DataType.NUMERIC, call);
    if (!operand.type().isNumeric()) {
      throw SqlException.invalid(call, name + " needs a number, not " + operand.type());
    }
    return operand;
  }

  private Expression convertArgument(int index, DataType type) {
    ExpressionContext node = arguments.get(index);
    return types.convert(
        analyzer.analyze(node), type, "argument " + (index + 1) + " of " + name, node);
  }

  private void checkArgumentCount(int minimum, int maximum) {
    if (arguments.size() < minimum || arguments.size() > maximum) {
      String expected =
          minimum == maximum
              ? "" + minimum
              : maximum == Integer.MAX_VALUE ? "at least " + minimum : minimum + " or " + maximum;
      throw SqlException.invalid(
          call, name + " takes " + expected + " argument(s), not " + arguments.size());
    }
  }

  private boolean hasToken(int tokenType) {
    return call.arguments() != null && call.arguments().getToken(tokenType, 0) != null;
  }
}
