package io.docfed.planner.sql;

import com.google.common.collect.ImmutableMap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.sql.grammar.SqlParser.ArrayContext;
import io.docfed.planner.sql.grammar.SqlParser.SubscriptContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Types the expressions of one-dimensional arrays. Errors are reported at the node. */
record ArrayAnalyzer(ExpressionAnalyzer analyzer, ParserRuleContext node) {
  static final ImmutableMap<String, Function<CallArguments, Expression>> FUNCTIONS =
      ImmutableMap.of(
          "cardinality", ArrayAnalyzer::analyzeCardinality,
          "array_length", ArrayAnalyzer::analyzeLength,
          "array_append", ArrayAnalyzer::analyzeAppend,
          "array_to_string", ArrayAnalyzer::analyzeToString);

  static boolean isArray(Expression value) {
    return value.type().kind() == DataType.Kind.ARRAY;
  }

  static DataType getArrayType(DataType elementType, ParserRuleContext node) {
    if (elementType.kind() == DataType.Kind.ARRAY) {
      throw SqlException.createUnsupported(node, "arrays of arrays");
    }
    return DataType.arrayOf(elementType);
  }

  /** Refuses a conversion of elements that would need the session's time zone. */
  static void checkNoZone(DataType type, ParserRuleContext node) {
    if (type.equals(DataType.arrayOf(DataType.TIMESTAMPTZ))) {
      throw SqlException.createUnsupported(node, "a conversion from or to an array of TIMESTAMPTZ");
    }
  }

  Expression analyzeConstructor(ArrayContext array) {
    if (array.expression().isEmpty()) {
      throw SqlException.createUnsupported(
          node, "ARRAY[] without a cast, or ARRAY(subquery) outside ANY and ALL; use array_agg");
    }
    return createArray(array.expression().stream().map(analyzer::analyze).toList());
  }

  Expression analyzeSubscript(SubscriptContext subscript) {
    Expression array = checkArray(analyzer.analyze(subscript.value()), SqlState.DATATYPE_MISMATCH);
    Expression index =
        analyzer
            .getTypes()
            .convert(
                analyzer.analyze(subscript.expression()), DataType.BIGINT, "a subscript", node);
    return new Call(
        ScalarFunction.ARRAY_ELEMENT, List.of(array, index), array.type().elementType());
  }

  /** One operand is an array. The other is an array, an element, or the text of an array. */
  Expression concatenate(Expression left, Expression right) {
    DataType known = (isArray(left) ? left : right).type();
    return concatenateArrays(
        Stream.of(left, right)
            .map(operand -> analyzer.getTypes().resolve(operand, known, node))
            .map(operand -> isArray(operand) ? operand : createArray(List.of(operand)))
            .toList());
  }

  /** The operator is {@code @>}, {@code <@} or {@code &&}. */
  Expression testElements(String operator, Expression left, Expression right) {
    List<Expression> arrays =
        analyzer.getTypes().resolveAll(List.of(left, right), "the operator " + operator, node);
    arrays.forEach(array -> checkArray(array, SqlState.UNDEFINED_FUNCTION));
    return new Call(
        operator.equals("&&") ? ScalarFunction.ARRAY_OVERLAPS : ScalarFunction.ARRAY_CONTAINS,
        operator.equals("<@") ? List.copyOf(arrays.reversed()) : arrays,
        DataType.BOOLEAN);
  }

  /** Analyzes a cast to an array type, which gives the elements of a constructor their type. */
  Expression analyzeCast(ParserRuleContext operand, DataType elementType) {
    TypeRules types = analyzer.getTypes();
    DataType type = getArrayType(elementType, node);
    return Syntax.unwrap(operand) instanceof ArrayContext array && array.subquery() == null
        ? new Call(
            ScalarFunction.ARRAY,
            array.expression().stream()
                .map(element -> types.cast(analyzer.analyze(element), elementType, element))
                .toList(),
            type)
        : types.cast(analyzer.analyze(operand), type, node);
  }

  /** Returns {@code operand operator ANY (array)}. */
  Expression testAnyElement(String operator, Expression operand, Expression array) {
    Expression element =
        Expressions.createNull(checkArray(array, SqlState.WRONG_OBJECT_TYPE).type().elementType());
    List<Expression> pair =
        new PredicateAnalyzer(analyzer).unify(operator, List.of(operand, element), node);
    if (!Predicates.isComparison(operator) || !(pair.getLast() instanceof Literal)) {
      throw SqlException.createUnsupported(
          node, "a pattern match, or a comparison of DATE with TIMESTAMPTZ, over a computed array");
    }
    return new Call(
        ScalarFunction.ANY_ELEMENT,
        List.of(array, new Literal(operator, DataType.VARCHAR), pair.getFirst()),
        DataType.BOOLEAN);
  }

  private Expression createArray(List<Expression> elements) {
    DataType type = TypeRules.getCommonType(elements, "ARRAY", node);
    return new Call(
        ScalarFunction.ARRAY,
        elements.stream()
            .map(
                element ->
                    analyzer.getTypes().convert(element, type, "each element of ARRAY", node))
            .toList(),
        getArrayType(type, node));
  }

  private Expression concatenateArrays(List<Expression> arrays) {
    DataType type =
        DataType.arrayOf(
            TypeRules.getCommonType(
                arrays.stream()
                    .map(array -> Expressions.createNull(array.type().elementType()))
                    .toList(),
                "||",
                node));
    if (!arrays.stream().allMatch(array -> array.type().equals(type))) {
      checkNoZone(type, node);
    }
    return new Call(
        ScalarFunction.ARRAY_CAT,
        arrays.stream()
            .map(
                array ->
                    array.type().equals(type)
                        ? array
                        : new Call(ScalarFunction.CAST, List.of(array), type))
            .toList(),
        type);
  }

  @CanIgnoreReturnValue
  private Expression checkArray(Expression value, SqlState state) {
    if (!isArray(value)) {
      throw SqlException.createInvalid(state, node, "expected an array, not " + value.type());
    }
    return value;
  }

  private static Expression analyzeFirstArgument(
      CallArguments arguments, int minimumCount, int maximumCount) {
    arguments.checkCount(minimumCount, maximumCount);
    return new ArrayAnalyzer(arguments.analyzer(), arguments.call())
        .checkArray(arguments.analyze(0), SqlState.UNDEFINED_FUNCTION);
  }

  private static Expression analyzeCardinality(CallArguments arguments) {
    return new Call(
        ScalarFunction.CARDINALITY,
        List.of(analyzeFirstArgument(arguments, 1, 1)),
        DataType.INTEGER);
  }

  /** The length of an empty array, or of another dimension than the first, is NULL. */
  private static Expression analyzeLength(CallArguments arguments) {
    Expression length =
        new Call(
            ScalarFunction.CARDINALITY,
            List.of(analyzeFirstArgument(arguments, 2, 2)),
            DataType.INTEGER);
    arguments.analyzer().getScope().getContext().countCopies(length, 1, arguments.call());
    Expression one = ExpressionAnalyzer.createLiteral(1L);
    return Expressions.createConditional(
        Expressions.and(
            Predicates.create("=", arguments.convert(1, DataType.INTEGER), one),
            Predicates.create(">=", length, one)),
        length);
  }

  private static Expression analyzeAppend(CallArguments arguments) {
    Expression array = analyzeFirstArgument(arguments, 2, 2);
    ArrayAnalyzer arrays = new ArrayAnalyzer(arguments.analyzer(), arguments.call());
    return arrays.concatenateArrays(
        List.of(
            array, arrays.createArray(List.of(arguments.resolve(1, array.type().elementType())))));
  }

  private static Expression analyzeToString(CallArguments arguments) {
    List<Expression> operands = new ArrayList<>(List.of(analyzeFirstArgument(arguments, 2, 3)));
    checkNoZone(operands.getFirst().type(), arguments.call());
    for (int i = 1; i < arguments.size(); i++) {
      operands.add(arguments.convert(i, DataType.VARCHAR));
    }
    return new Call(ScalarFunction.ARRAY_TO_STRING, List.copyOf(operands), DataType.VARCHAR);
  }
}
