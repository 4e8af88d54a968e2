package io.docfed.planner.sql;

import com.google.common.collect.ImmutableMap;
import io.docfed.model.SqlState;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.RowValue;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.SubqueryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.antlr.v4.runtime.ParserRuleContext;

/** Types one call of an aggregate function. */
final class AggregateAnalyzer {
  static final ImmutableMap<String, AggregateFunction> FUNCTIONS =
      ImmutableMap.<String, AggregateFunction>builder()
          .put("count", AggregateFunction.COUNT)
          .put("sum", AggregateFunction.SUM)
          .put("min", AggregateFunction.MIN)
          .put("max", AggregateFunction.MAX)
          .put("avg", AggregateFunction.AVG)
          .put("bool_or", AggregateFunction.BOOL_OR)
          .put("bool_and", AggregateFunction.BOOL_AND)
          .put("every", AggregateFunction.BOOL_AND)
          .put("stddev", AggregateFunction.STDDEV_SAMP)
          .put("stddev_samp", AggregateFunction.STDDEV_SAMP)
          .put("stddev_pop", AggregateFunction.STDDEV_POP)
          .put("variance", AggregateFunction.VAR_SAMP)
          .put("var_samp", AggregateFunction.VAR_SAMP)
          .put("var_pop", AggregateFunction.VAR_POP)
          .put("string_agg", AggregateFunction.STRING_AGG)
          .put("array_agg", AggregateFunction.ARRAY_AGG)
          .put("corr", AggregateFunction.CORR)
          .put("percentile_cont", AggregateFunction.PERCENTILE_CONT)
          .put("percentile_disc", AggregateFunction.PERCENTILE_DISC)
          .put("mode", AggregateFunction.MODE)
          .buildOrThrow();

  private final ExpressionAnalyzer enclosing;
  private final CallContext call;
  private final CallArguments arguments;
  private final AggregateFunction function;

  /** The call's name must be one of {@link #FUNCTIONS}. */
  AggregateAnalyzer(ExpressionAnalyzer enclosing, CallContext call) {
    this.enclosing = enclosing;
    this.call = call;
    this.arguments =
        new CallArguments(
            call.OVER() != null ? enclosing : new ExpressionAnalyzer(enclosing.getScope(), null),
            call);
    this.function = Objects.requireNonNull(FUNCTIONS.get(arguments.getName()));
  }

  /** Returns whether the tree has an aggregate, window or set-returning call outside subqueries. */
  static boolean combinesRows(ParserRuleContext node) {
    return (node instanceof CallContext call
            && (call.OVER() != null
                || FUNCTIONS.containsKey(Syntax.getName(call.functionName()))
                || TableFunctionAnalyzer.NAMES.contains(Syntax.getName(call.functionName()))))
        || (!(node instanceof SubqueryContext)
            && node.getRuleContexts(ParserRuleContext.class).stream()
                .anyMatch(AggregateAnalyzer::combinesRows));
  }

  /** Returns the argument of an ordered aggregate: a row of the sort keys and then the values. */
  static Expression createOrderedRow(
      List<SortKey> order, List<Expression> values, ParserRuleContext node) {
    AnalysisContext.checkLimit(
        order.size(), RowValue.MAX_SORT_KEY_COUNT, "keys in the order of an aggregate", node);
    List<Expression> row = new ArrayList<>();
    long directions = 0;
    for (SortKey key : order) {
      directions |= RowValue.encodeDirection(row.size(), key.descending(), key.nullsFirst());
      row.add(key.expression());
    }
    row.addAll(values);
    return Predicates.createRow(directions, row);
  }

  Expression analyze() {
    AggregateHandler handler = enclosing.getAggregates();
    if (handler == null) {
      throw SqlException.createInvalid(
          SqlState.GROUPING_ERROR,
          call,
          "the aggregate "
              + arguments.getName()
              + " is allowed only in the select list, HAVING and ORDER BY, and not within another aggregate");
    }
    Scope scope = enclosing.getScope();
    int localReferenceCount = scope.getLocalReferenceCount();
    int outerReferenceCount = scope.getOuterReferenceCount();
    AggregateHandler.AggregateCall analyzed = analyzeCall();
    // In PostgreSQL, such a call aggregates the rows of the enclosing query.
    if (scope.getLocalReferenceCount() == localReferenceCount
        && scope.getOuterReferenceCount() > outerReferenceCount) {
      throw SqlException.createUnsupported(
          call, "an aggregate that reads only the enclosing query's columns");
    }
    return handler.handleAggregate(analyzed, call);
  }

  AggregateHandler.AggregateCall analyzeCall() {
    boolean distinct = arguments.hasToken(SqlParser.DISTINCT);
    if (function.isOrderedSet() != (call.WITHIN() != null)
        || (function.isOrderedSet() && (distinct || arguments.hasToken(SqlParser.ORDER)))) {
      throw SqlException.createInvalid(
          SqlState.WRONG_OBJECT_TYPE,
          call,
          arguments.getName()
              + (function.isOrderedSet()
                  ? " needs WITHIN GROUP, and takes no DISTINCT or other ORDER BY"
                  : " takes no WITHIN GROUP"));
    }
    Expression argument = function.isOrderedSet() ? analyzeOrderedSet() : analyzeArgument(distinct);
    DataType type = getResultType(argument);
    if (function.isOrderedSet()) {
      Expression value = argument.children().get(1);
      enclosing.getScope().getContext().countCopies(value, 1, call);
      argument = Expressions.createConditional(Expressions.not(new IsNull(value)), argument);
    }
    if (call.filter != null) {
      argument =
          Expressions.createConditional(
              arguments.analyzer().analyzeCondition(call.filter), argument);
    }
    if (function == AggregateFunction.COUNT && !distinct && isConstantOrIdentity(argument)) {
      argument = Expression.TRUE;
    }
    return new AggregateHandler.AggregateCall(function, distinct, argument, type);
  }

  private Expression analyzeArgument(boolean distinct) {
    if (function == AggregateFunction.COUNT && call.star != null) {
      return Expression.TRUE;
    }
    int count =
        function == AggregateFunction.STRING_AGG || function == AggregateFunction.CORR ? 2 : 1;
    arguments.checkCount(count, count);
    List<SortKey> order =
        call.arguments().sortItem().stream()
            .map(
                item ->
                    Syntax.createSortKey(
                        arguments.analyzer().analyzeTyped(item.expression()), item))
            .toList();
    return switch (function) {
      case STRING_AGG ->
          createCollectedRow(
              List.of(
                  arguments.convert(0, DataType.VARCHAR), arguments.convert(1, DataType.VARCHAR)),
              order,
              distinct);
      case ARRAY_AGG ->
          createCollectedRow(List.of(arguments.resolve(0, DataType.VARCHAR)), order, distinct);
      case CORR ->
          Predicates.createRow(
              0,
              List.of(
                  arguments.convert(0, DataType.DOUBLE), arguments.convert(1, DataType.DOUBLE)));
      case BOOL_OR, BOOL_AND -> arguments.convert(0, DataType.BOOLEAN);
      case SUM, AVG -> {
        Expression value = arguments.resolve(0, DataType.NUMERIC);
        yield value.type().equals(DataType.INTERVAL) ? value : arguments.checkNumber(value);
      }
      case STDDEV_SAMP, STDDEV_POP, VAR_SAMP, VAR_POP -> arguments.analyzeNumber(0);
      default -> arguments.resolve(0, DataType.VARCHAR);
    };
  }

  /** Returns a row of the sorted value and, for a percentile, its fraction or fractions. */
  private Expression analyzeOrderedSet() {
    int count = function == AggregateFunction.MODE ? 0 : 1;
    arguments.checkCount(count, count);
    Expression value = arguments.analyzer().analyzeTyped(call.sortItem().expression());
    if (function == AggregateFunction.PERCENTILE_CONT && !value.type().equals(DataType.INTERVAL)) {
      value =
          arguments
              .analyzer()
              .getTypes()
              .convert(value, DataType.DOUBLE, "the sort key of percentile_cont", call);
    }
    return createOrderedRow(
        List.of(Syntax.createSortKey(value, call.sortItem())),
        count == 0 ? List.of() : List.of(analyzeFraction()),
        call);
  }

  private Expression analyzeFraction() {
    Expression fraction = arguments.analyze(0);
    if (!Expressions.isConstant(fraction)
        || Expressions.hasOperatorResult(fraction)
        || Expressions.contains(fraction, enclosing.getScope().getContext()::isRowSlot)) {
      throw SqlException.createUnsupported(call, "a percentile whose fraction is not a constant");
    }
    return ArrayAnalyzer.isArray(fraction) && fraction.type().elementType().isNumeric()
        ? fraction
        : arguments.convert(0, fraction, DataType.DOUBLE);
  }

  private Expression createCollectedRow(
      List<Expression> values, List<SortKey> order, boolean distinct) {
    if (!distinct) {
      return createOrderedRow(
          order.isEmpty() && call.OVER() == null ? enclosing.getScope().getInputOrder() : order,
          values,
          call);
    }
    if (!order.stream().allMatch(key -> values.contains(key.expression()))) {
      throw SqlException.createInvalid(
          SqlState.INVALID_COLUMN_REFERENCE,
          call,
          "with DISTINCT, an aggregate's ORDER BY must be an argument");
    }
    List<SortKey> completeOrder = new ArrayList<>(order);
    for (Expression value : values) {
      enclosing.getScope().getContext().countCopies(value, 1, call);
      completeOrder.add(SortKey.of(value, false));
    }
    return createOrderedRow(completeOrder, values, call);
  }

  private DataType getResultType(Expression value) {
    DataType argument = TypeRules.unconstrain(value.type());
    return switch (function) {
      case CORR -> DataType.DOUBLE;
      case ARRAY_AGG -> ArrayAnalyzer.getArrayType(value.children().getLast().type(), call);
      case PERCENTILE_CONT, PERCENTILE_DISC, MODE -> {
        DataType sorted = TypeRules.unconstrain(value.children().get(1).type());
        yield function != AggregateFunction.MODE
                && ArrayAnalyzer.isArray(value.children().getLast())
            ? ArrayAnalyzer.getArrayType(sorted, call)
            : sorted;
      }
      case COUNT -> DataType.BIGINT;
      case STRING_AGG -> DataType.VARCHAR;
      case SUM ->
          argument.equals(DataType.INTEGER)
              ? DataType.BIGINT
              : argument.equals(DataType.BIGINT) ? DataType.NUMERIC : argument;
      case AVG, STDDEV_SAMP, STDDEV_POP, VAR_SAMP, VAR_POP ->
          argument.isFloatingPoint()
              ? DataType.DOUBLE
              : argument.isNumeric() ? DataType.NUMERIC : argument;
      default -> argument;
    };
  }

  private static boolean isConstantOrIdentity(Expression argument) {
    return argument instanceof Identity
        || (argument instanceof Literal literal && literal.value() != null);
  }
}
