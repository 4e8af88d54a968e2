package io.docfed.planner.sql;

import com.google.common.collect.ImmutableMap;
import io.docfed.model.SqlState;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Identity;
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
          .buildOrThrow();

  private final ExpressionAnalyzer enclosing;
  private final CallContext call;
  private final CallArguments arguments;
  private final AggregateFunction function;

  /** The call's name must be one of {@link #FUNCTIONS}. */
  AggregateAnalyzer(ExpressionAnalyzer enclosing, CallContext call) {
    this.enclosing = enclosing;
    this.call = call;
    this.arguments = new CallArguments(new ExpressionAnalyzer(enclosing.getScope(), null), call);
    this.function = Objects.requireNonNull(FUNCTIONS.get(arguments.getName()));
  }

  /** Returns whether the tree calls an aggregate outside its subqueries. */
  static boolean containsAggregate(ParserRuleContext node) {
    return (node instanceof CallContext call
            && FUNCTIONS.containsKey(Syntax.getName(call.functionName())))
        || (!(node instanceof SubqueryContext)
            && node.getRuleContexts(ParserRuleContext.class).stream()
                .anyMatch(AggregateAnalyzer::containsAggregate));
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
    boolean distinct = arguments.hasToken(SqlParser.DISTINCT);
    Expression argument = analyzeArgument(distinct);
    if (call.filter != null) {
      argument =
          Expressions.createConditional(
              arguments.analyzer().analyzeCondition(call.filter), argument);
    }
    // In PostgreSQL, such a call aggregates the rows of the enclosing query.
    if (scope.getLocalReferenceCount() == localReferenceCount
        && scope.getOuterReferenceCount() > outerReferenceCount) {
      throw SqlException.createUnsupported(
          call, "an aggregate that reads only the enclosing query's columns");
    }
    DataType type = getResultType(TypeRules.unconstrain(argument.type()));
    if (function == AggregateFunction.COUNT && !distinct && isConstantOrIdentity(argument)) {
      argument = Expression.TRUE;
    }
    return handler.handleAggregate(
        new AggregateHandler.AggregateCall(function, distinct, argument, type), call);
  }

  private Expression analyzeArgument(boolean distinct) {
    if (function == AggregateFunction.COUNT && call.star != null) {
      return Expression.TRUE;
    }
    int count = function == AggregateFunction.STRING_AGG ? 2 : 1;
    arguments.checkCount(count, count);
    List<SortKey> order =
        call.arguments().sortItem().stream()
            .map(
                item ->
                    Syntax.createSortKey(
                        arguments.analyzer().analyzeTyped(item.expression()), item))
            .toList();
    return switch (function) {
      case STRING_AGG -> analyzeStringAggregate(order, distinct);
      case BOOL_OR, BOOL_AND -> arguments.convert(0, DataType.BOOLEAN);
      case SUM, AVG -> {
        Expression value = arguments.resolve(0, DataType.NUMERIC);
        yield value.type().equals(DataType.INTERVAL) ? value : arguments.checkNumber(value);
      }
      case STDDEV_SAMP, STDDEV_POP, VAR_SAMP, VAR_POP -> arguments.analyzeNumber(0);
      default -> arguments.resolve(0, DataType.VARCHAR);
    };
  }

  private Expression analyzeStringAggregate(List<SortKey> order, boolean distinct) {
    List<Expression> values =
        List.of(arguments.convert(0, DataType.VARCHAR), arguments.convert(1, DataType.VARCHAR));
    if (!distinct) {
      return createOrderedRow(
          order.isEmpty() ? enclosing.getScope().getInputOrder() : order, values, call);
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

  private DataType getResultType(DataType argument) {
    return switch (function) {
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
