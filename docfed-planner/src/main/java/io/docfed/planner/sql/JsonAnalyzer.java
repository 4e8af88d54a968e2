package io.docfed.planner.sql;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;

/** Types the operators and functions of JSON. Errors are reported at the node. */
record JsonAnalyzer(ExpressionAnalyzer analyzer, ParserRuleContext node) {
  static final ImmutableSet<String> OPERATORS =
      ImmutableSet.of("->", "->>", "#>", "#>>", "@>", "<@", "?", "?|", "?&");
  static final ImmutableMap<String, Function<CallArguments, Expression>> FUNCTIONS =
      ImmutableMap.of(
          "jsonb_typeof",
          arguments ->
              new Call(
                  ScalarFunction.JSON_TYPEOF,
                  List.of(analyzeOnlyArgument(arguments)),
                  DataType.VARCHAR),
          "jsonb_array_length",
          arguments ->
              new Call(
                  ScalarFunction.CARDINALITY,
                  List.of(toArray(analyzeOnlyArgument(arguments), false)),
                  DataType.INTEGER));

  private static final DataType TEXT_ARRAY = DataType.arrayOf(DataType.VARCHAR);

  /** The operator is one of {@link #OPERATORS}. */
  Expression analyzeOperator(String operator, Expression left, Expression right) {
    String usage = "an operand of " + operator;
    TypeRules types = analyzer.getTypes();
    Expression json = types.convert(left, DataType.JSON, usage, node);
    Expression other = types.convert(right, getOperandType(operator, right), usage, node);
    return switch (operator) {
      case "->", "#>" -> new Call(ScalarFunction.JSON_MEMBER, List.of(json, other), DataType.JSON);
      case "->>", "#>>" ->
          new Call(
              ScalarFunction.JSON_TEXT,
              List.of(new Call(ScalarFunction.JSON_MEMBER, List.of(json, other), DataType.JSON)),
              DataType.VARCHAR);
      case "@>" -> createTest(ScalarFunction.JSON_CONTAINS, json, other);
      case "<@" -> createTest(ScalarFunction.JSON_CONTAINS, other, json);
      case "?|" -> createTest(ScalarFunction.JSON_HAS_ANY_KEY, json, other);
      case "?&" -> createTest(ScalarFunction.JSON_HAS_ALL_KEYS, json, other);
      default -> createTest(ScalarFunction.JSON_HAS_KEY, json, other);
    };
  }

  private static DataType getOperandType(String operator, Expression operand) {
    return switch (operator) {
      case "->", "->>" -> operand.type().isNumeric() ? DataType.INTEGER : DataType.VARCHAR;
      case "@>", "<@" -> DataType.JSON;
      case "?" -> DataType.VARCHAR;
      default -> TEXT_ARRAY;
    };
  }

  private static Expression createTest(ScalarFunction function, Expression left, Expression right) {
    return new Call(function, List.of(left, right), DataType.BOOLEAN);
  }

  /** Returns the elements of a JSON array, as JSON or as text. */
  static Expression toArray(Expression json, boolean asText) {
    return new Call(
        ScalarFunction.JSON_ELEMENTS,
        List.of(json, ExpressionAnalyzer.createLiteral(asText)),
        asText ? TEXT_ARRAY : DataType.arrayOf(DataType.JSON));
  }

  private static Expression analyzeOnlyArgument(CallArguments arguments) {
    arguments.checkCount(1, 1);
    return arguments.convert(0, DataType.JSON);
  }
}
