package io.docfed.planner.sql;

import static io.docfed.model.schema.DataType.BOOLEAN;
import static io.docfed.model.schema.DataType.INTEGER;
import static io.docfed.model.schema.DataType.NUMERIC;
import static io.docfed.model.schema.DataType.VARCHAR;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.docfed.model.SqlState;
import io.docfed.model.Suggestions;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.LiteralContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Types the calls of scalar functions. */
final class FunctionAnalyzer {
  private static final ImmutableMap<String, Function<CallArguments, Expression>> FUNCTIONS =
      ImmutableMap.<String, Function<CallArguments, Expression>>builder()
          .put("lower", declare(ScalarFunction.LOWER, VARCHAR, 1, VARCHAR))
          .put("upper", declare(ScalarFunction.UPPER, VARCHAR, 1, VARCHAR))
          .put("btrim", declare(ScalarFunction.TRIM, VARCHAR, 1, VARCHAR, VARCHAR))
          .put("ltrim", declare(ScalarFunction.LTRIM, VARCHAR, 1, VARCHAR, VARCHAR))
          .put("rtrim", declare(ScalarFunction.RTRIM, VARCHAR, 1, VARCHAR, VARCHAR))
          .put("trim", FunctionAnalyzer::analyzeTrim)
          .put("length", declare(ScalarFunction.LENGTH, INTEGER, 1, VARCHAR))
          .put("char_length", declare(ScalarFunction.LENGTH, INTEGER, 1, VARCHAR))
          .put("left", declare(ScalarFunction.LEFT, VARCHAR, 2, VARCHAR, INTEGER))
          .put("right", declare(ScalarFunction.RIGHT, VARCHAR, 2, VARCHAR, INTEGER))
          .put("replace", declare(ScalarFunction.REPLACE, VARCHAR, 3, VARCHAR, VARCHAR, VARCHAR))
          .put("strpos", declare(ScalarFunction.STRPOS, INTEGER, 2, VARCHAR, VARCHAR))
          .put(
              "split_part",
              declare(ScalarFunction.SPLIT_PART, VARCHAR, 3, VARCHAR, VARCHAR, INTEGER))
          .put("substr", FunctionAnalyzer::analyzeSubstring)
          .put("substring", FunctionAnalyzer::analyzeSubstring)
          .put("concat", arguments -> analyzeConcatenation(arguments, false))
          .put("concat_ws", arguments -> analyzeConcatenation(arguments, true))
          .put("regexp_like", FunctionAnalyzer::analyzeRegexMatch)
          .put("regexp_replace", FunctionAnalyzer::analyzeRegexReplacement)
          .put("lpad", declare(ScalarFunction.LPAD, VARCHAR, 2, VARCHAR, INTEGER, VARCHAR))
          .put("rpad", declare(ScalarFunction.RPAD, VARCHAR, 2, VARCHAR, INTEGER, VARCHAR))
          .put("initcap", declare(ScalarFunction.INITCAP, VARCHAR, 1, VARCHAR))
          .put(
              "translate", declare(ScalarFunction.TRANSLATE, VARCHAR, 3, VARCHAR, VARCHAR, VARCHAR))
          .put("md5", declare(ScalarFunction.MD5, VARCHAR, 1, VARCHAR))
          .put("similarity", declare(ScalarFunction.SIMILARITY, DataType.REAL, 2, VARCHAR, VARCHAR))
          .put("levenshtein", declare(ScalarFunction.LEVENSHTEIN, INTEGER, 2, VARCHAR, VARCHAR))
          .put("starts_with", FunctionAnalyzer::analyzePrefixTest)
          .put(
              "make_date",
              declare(ScalarFunction.MAKE_DATE, DataType.DATE, 3, INTEGER, INTEGER, INTEGER))
          .put("ln", arguments -> analyzeInexact(arguments, ScalarFunction.LN, 1))
          .put("sign", arguments -> analyzeInexact(arguments, ScalarFunction.SIGN, 1))
          .put("width_bucket", FunctionAnalyzer::analyzeWidthBucket)
          .putAll(ArrayAnalyzer.FUNCTIONS)
          .putAll(JsonAnalyzer.FUNCTIONS)
          .put("abs", FunctionAnalyzer::analyzeAbsoluteValue)
          .put("floor", arguments -> analyzeRounding(arguments, ScalarFunction.FLOOR, 1))
          .put("ceil", arguments -> analyzeRounding(arguments, ScalarFunction.CEIL, 1))
          .put("ceiling", arguments -> analyzeRounding(arguments, ScalarFunction.CEIL, 1))
          .put("round", arguments -> analyzeRounding(arguments, ScalarFunction.ROUND, 2))
          .put("trunc", arguments -> analyzeRounding(arguments, ScalarFunction.TRUNC, 2))
          .put("sqrt", arguments -> analyzeInexact(arguments, ScalarFunction.SQRT, 1))
          .put("power", arguments -> analyzeInexact(arguments, ScalarFunction.POWER, 2))
          .put("pow", arguments -> analyzeInexact(arguments, ScalarFunction.POWER, 2))
          .put("mod", FunctionAnalyzer::analyzeModulo)
          .put("coalesce", arguments -> analyzeVariadic(arguments, ScalarFunction.COALESCE))
          .put("greatest", arguments -> analyzeVariadic(arguments, ScalarFunction.GREATEST))
          .put("least", arguments -> analyzeVariadic(arguments, ScalarFunction.LEAST))
          .put("nullif", FunctionAnalyzer::analyzeNullIf)
          .put("random", FunctionAnalyzer::analyzeRandom)
          .put("grouping", GroupingSets::analyzeTest)
          .putAll(Maps.asMap(TableFunctionAnalyzer.NAMES, _ -> TableFunctionAnalyzer::analyzeCall))
          .putAll(TimeFunctionAnalyzer.FUNCTIONS)
          .buildOrThrow();

  private FunctionAnalyzer() {}

  static List<String> listNames() {
    return Stream.of(
            FUNCTIONS.keySet(),
            AggregateAnalyzer.FUNCTIONS.keySet(),
            WindowAnalyzer.FUNCTIONS.keySet())
        .flatMap(Set::stream)
        .toList();
  }

  static Expression analyze(ExpressionAnalyzer analyzer, CallContext call) {
    CallArguments arguments = new CallArguments(analyzer, call);
    String name = arguments.getName();
    Syntax.checkCatalogSchema(call.qualifier());
    Function<CallArguments, Expression> function = FUNCTIONS.get(name);
    if (TextSearchAnalyzer.FUNCTION_NAMES.contains(name)) {
      throw TextSearchAnalyzer.createFormError(call);
    }
    boolean isWindowFunction = WindowAnalyzer.FUNCTIONS.containsKey(name);
    if (function == null && !isWindowFunction && !AggregateAnalyzer.FUNCTIONS.containsKey(name)) {
      throw SqlException.createUnsupported(
          call,
          name.equals("row")
              ? "row constructors, except in comparisons and IN"
              : "the function "
                  + SqlValues.quote(name)
                  + Suggestions.suggestName(name, listNames()));
    }
    if ((arguments.hasToken(SqlParser.FROM)
            && !Set.of("substring", "extract", "trim").contains(name))
        || (arguments.hasToken(SqlParser.FOR) && !name.equals("substring"))
        || (call.arguments() != null && call.arguments().side != null && !name.equals("trim"))) {
      throw SqlException.createUnsupported(call, "FROM or FOR among the arguments of " + name);
    }
    if (function == null && !isWindowFunction) {
      return call.OVER() == null
          ? new AggregateAnalyzer(analyzer, call).analyze()
          : new WindowAnalyzer(arguments).analyze();
    }
    if (arguments.hasToken(SqlParser.DISTINCT)
        || arguments.hasToken(SqlParser.ORDER)
        || call.filter != null
        || call.star != null
        || call.WITHIN() != null) {
      throw SqlException.createInvalid(
          SqlState.WRONG_OBJECT_TYPE,
          call,
          "*, DISTINCT, ORDER BY and FILTER need an aggregate, which " + name + " is not");
    }
    if (isWindowFunction != (call.OVER() != null)) {
      throw SqlException.createInvalid(
          SqlState.WRONG_OBJECT_TYPE,
          call,
          name
              + (isWindowFunction
                  ? " needs OVER"
                  : " is not a window function, and takes no OVER"));
    }
    return function == null ? new WindowAnalyzer(arguments).analyze() : function.apply(arguments);
  }

  private static Expression analyzeRandom(CallArguments arguments) {
    arguments.checkCount(0, 0);
    Scope scope = arguments.analyzer().getScope();
    return scope
        .getContext()
        .getOperatorCalls()
        .createCall(
            new OperatorCalls.RandomNumber(arguments.call().getStart().getTokenIndex()),
            scope.listRunSlots(),
            DataType.DOUBLE,
            arguments.call());
  }

  /** Declares a function whose first requiredCount parameters are required. */
  private static Function<CallArguments, Expression> declare(
      ScalarFunction function, DataType resultType, int requiredCount, DataType... parameterTypes) {
    return arguments -> {
      arguments.checkCount(requiredCount, parameterTypes.length);
      return new Call(
          function,
          IntStream.range(0, arguments.size())
              .mapToObj(i -> arguments.convert(i, parameterTypes[i]))
              .toList(),
          resultType);
    };
  }

  /** With FROM, the characters to remove precede the text. */
  private static Expression analyzeTrim(CallArguments arguments) {
    ScalarFunction function =
        arguments.hasToken(SqlParser.LEADING)
            ? ScalarFunction.LTRIM
            : arguments.hasToken(SqlParser.TRAILING) ? ScalarFunction.RTRIM : ScalarFunction.TRIM;
    Expression call = declare(function, VARCHAR, 1, VARCHAR, VARCHAR).apply(arguments);
    return arguments.hasToken(SqlParser.FROM)
        ? new Call(function, call.children().reversed(), VARCHAR)
        : call;
  }

  private static Expression analyzeSubstring(CallArguments arguments) {
    arguments.checkCount(2, 3);
    if (arguments.getName().equals("substring")
        && Syntax.unwrap(arguments.getNodes().get(1)) instanceof LiteralContext literal
        && literal.STRING() != null) {
      throw SqlException.createUnsupported(literal, "substring with a regular expression");
    }
    List<Expression> operands = new ArrayList<>(List.of(arguments.convert(0, VARCHAR)));
    if (arguments.hasToken(SqlParser.FOR) && !arguments.hasToken(SqlParser.FROM)) {
      operands.add(new Literal(1L, INTEGER));
    }
    for (int i = 1; i < arguments.size(); i++) {
      operands.add(arguments.convert(i, INTEGER));
    }
    return new Call(ScalarFunction.SUBSTRING, List.copyOf(operands), VARCHAR);
  }

  private static Expression analyzeConcatenation(CallArguments arguments, boolean hasSeparator) {
    arguments.checkCount(hasSeparator ? 2 : 1, Integer.MAX_VALUE);
    List<Expression> operands =
        new ArrayList<>(
            List.of(hasSeparator ? arguments.convert(0, VARCHAR) : new Literal("", VARCHAR)));
    for (int i = hasSeparator ? 1 : 0; i < arguments.size(); i++) {
      Expression value = arguments.analyze(i);
      operands.add(
          value.type().equals(BOOLEAN)
              ? value
              : arguments.analyzer().getTypes().cast(value, VARCHAR, arguments.call()));
    }
    return new Call(ScalarFunction.CONCAT_WS, List.copyOf(operands), VARCHAR);
  }

  private static Expression analyzeRegexMatch(CallArguments arguments) {
    arguments.checkCount(2, 3);
    if (arguments.size() == 3 && !arguments.convert(2, VARCHAR).equals(new Literal("i", VARCHAR))) {
      throw SqlException.createUnsupported(arguments.call(), "flags of regexp_like other than 'i'");
    }
    return new PredicateAnalyzer(arguments.analyzer())
        .compare(
            arguments.size() == 3 ? "~*" : "~",
            arguments.analyze(0),
            arguments.analyze(1),
            arguments.call());
  }

  private static Expression analyzeRegexReplacement(CallArguments arguments) {
    arguments.checkCount(3, 4);
    List<Expression> operands =
        IntStream.range(0, 4)
            .mapToObj(
                i ->
                    i < arguments.size() ? arguments.convert(i, VARCHAR) : new Literal("", VARCHAR))
            .toList();
    return new Call(ScalarFunction.REGEXP_REPLACE, operands, VARCHAR);
  }

  /** Compares a prefix, which the sources can filter by. */
  private static Expression analyzePrefixTest(CallArguments arguments) {
    arguments.checkCount(2, 2);
    Expression text = arguments.convert(0, VARCHAR);
    Expression prefix = arguments.convert(1, VARCHAR);
    arguments.analyzer().getScope().getContext().countCopies(prefix, 1, arguments.call());
    return Predicates.create(
        "=",
        new Call(
            ScalarFunction.LEFT,
            List.of(text, new Call(ScalarFunction.LENGTH, List.of(prefix), INTEGER)),
            VARCHAR),
        prefix);
  }

  private static Expression analyzeWidthBucket(CallArguments arguments) {
    arguments.checkCount(4, 4);
    List<Expression> operands =
        new ArrayList<>(
            new OperatorAnalyzer(arguments.analyzer())
                .createInexactCall(
                    ScalarFunction.WIDTH_BUCKET,
                    IntStream.range(0, 3).mapToObj(arguments::analyze).toList(),
                    arguments.call())
                .children());
    operands.add(arguments.convert(3, INTEGER));
    return new Call(ScalarFunction.WIDTH_BUCKET, List.copyOf(operands), INTEGER);
  }

  private static Expression analyzeAbsoluteValue(CallArguments arguments) {
    arguments.checkCount(1, 1);
    Expression operand = arguments.analyzeNumber(0);
    return new Call(ScalarFunction.ABS, List.of(operand), TypeRules.unconstrain(operand.type()));
  }

  private static Expression analyzeRounding(
      CallArguments arguments, ScalarFunction function, int maxCount) {
    arguments.checkCount(1, maxCount);
    // With a scale there is no DOUBLE overload, and for trunc PostgreSQL does not prefer it.
    Expression number =
        arguments.size() == 2 || function == ScalarFunction.TRUNC
            ? arguments.checkNumber(arguments.resolve(0, NUMERIC))
            : arguments.analyzeNumber(0);
    DataType type =
        arguments.size() == 1 && number.type().isFloatingPoint() ? DataType.DOUBLE : NUMERIC;
    Expression converted = arguments.convert(0, number, type);
    return new Call(
        function,
        arguments.size() == 1
            ? List.of(converted)
            : List.of(converted, arguments.convert(1, INTEGER)),
        type);
  }

  private static Expression analyzeInexact(
      CallArguments arguments, ScalarFunction function, int count) {
    arguments.checkCount(count, count);
    return new OperatorAnalyzer(arguments.analyzer())
        .createInexactCall(
            function,
            IntStream.range(0, count).mapToObj(arguments::analyze).toList(),
            arguments.call());
  }

  private static Expression analyzeModulo(CallArguments arguments) {
    arguments.checkCount(2, 2);
    return new OperatorAnalyzer(arguments.analyzer())
        .createArithmetic("%", arguments.analyze(0), arguments.analyze(1), arguments.call());
  }

  private static Expression analyzeVariadic(CallArguments arguments, ScalarFunction function) {
    arguments.checkCount(1, Integer.MAX_VALUE);
    List<Expression> operands =
        arguments.getNodes().stream().map(arguments.analyzer()::analyze).toList();
    String name = arguments.getName();
    DataType type = TypeRules.getCommonType(operands, name, arguments.call());
    TypeRules types = arguments.analyzer().getTypes();
    return new Call(
        function,
        operands.stream()
            .map(operand -> types.convert(operand, type, name, arguments.call()))
            .toList(),
        TypeRules.constrainType(type, operands));
  }

  private static Expression analyzeNullIf(CallArguments arguments) {
    arguments.checkCount(2, 2);
    TypeRules types = arguments.analyzer().getTypes();
    List<Expression> operands = List.of(arguments.analyze(0), arguments.analyze(1));
    DataType common = TypeRules.getCommonType(operands, "nullif", arguments.call());
    Expression value = types.resolve(operands.getFirst(), common, arguments.call());
    Expression equality =
        new PredicateAnalyzer(arguments.analyzer())
            .compare("=", value, operands.getLast(), arguments.call());
    // The result has the type that the comparison's operator takes.
    if (common.equals(NUMERIC) || (common.isFloatingPoint() && !value.type().isFloatingPoint())) {
      value = arguments.convert(0, value, common.equals(NUMERIC) ? NUMERIC : DataType.DOUBLE);
    }
    arguments.analyzer().getScope().getContext().countCopies(value, 1, arguments.call());
    return new Call(
        ScalarFunction.CASE,
        List.of(equality, Expressions.createNull(value.type()), value),
        value.type());
  }
}
