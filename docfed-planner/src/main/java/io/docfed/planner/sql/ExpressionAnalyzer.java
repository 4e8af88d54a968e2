package io.docfed.planner.sql;

import io.docfed.model.DocfedException;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.ArrayContext;
import io.docfed.planner.sql.grammar.SqlParser.AtTimeZoneContext;
import io.docfed.planner.sql.grammar.SqlParser.BinaryContext;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.CaseContext;
import io.docfed.planner.sql.grammar.SqlParser.CastContext;
import io.docfed.planner.sql.grammar.SqlParser.CollateContext;
import io.docfed.planner.sql.grammar.SqlParser.ColumnContext;
import io.docfed.planner.sql.grammar.SqlParser.ComparisonContext;
import io.docfed.planner.sql.grammar.SqlParser.ConjunctionContext;
import io.docfed.planner.sql.grammar.SqlParser.ExistsContext;
import io.docfed.planner.sql.grammar.SqlParser.ExpressionContext;
import io.docfed.planner.sql.grammar.SqlParser.LiteralContext;
import io.docfed.planner.sql.grammar.SqlParser.NegationContext;
import io.docfed.planner.sql.grammar.SqlParser.ParameterContext;
import io.docfed.planner.sql.grammar.SqlParser.ParenthesizedContext;
import io.docfed.planner.sql.grammar.SqlParser.PositionContext;
import io.docfed.planner.sql.grammar.SqlParser.PostfixCastContext;
import io.docfed.planner.sql.grammar.SqlParser.PredicateContext;
import io.docfed.planner.sql.grammar.SqlParser.QuantifiedMatchContext;
import io.docfed.planner.sql.grammar.SqlParser.ScalarSubqueryContext;
import io.docfed.planner.sql.grammar.SqlParser.SignContext;
import io.docfed.planner.sql.grammar.SqlParser.SubscriptContext;
import io.docfed.planner.sql.grammar.SqlParser.TestContext;
import io.docfed.planner.sql.grammar.SqlParser.TypedLiteralContext;
import io.docfed.planner.sql.grammar.SqlParser.WhenContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Turns the parse tree of an expression into a typed {@link Expression}. */
final class ExpressionAnalyzer {
  private final Scope scope;
  private final AnalysisContext context;
  private final TypeRules types;
  private final @Nullable AggregateHandler aggregates;

  /** Without a handler, aggregates are not allowed. */
  ExpressionAnalyzer(Scope scope, @Nullable AggregateHandler aggregates) {
    this.scope = scope;
    this.context = scope.getContext();
    this.types = new TypeRules(context);
    this.aggregates = aggregates;
  }

  Scope getScope() {
    return scope;
  }

  TypeRules getTypes() {
    return types;
  }

  @Nullable AggregateHandler getAggregates() {
    return aggregates;
  }

  Expression analyzeCondition(ParserRuleContext node) {
    return types.convert(analyze(node), DataType.BOOLEAN, "a condition", node);
  }

  /** Analyzes an expression whose use implies no type, so that an untyped one is VARCHAR. */
  Expression analyzeTyped(ParserRuleContext node) {
    return types.resolve(analyze(node), DataType.VARCHAR, node);
  }

  /** The result may be untyped. */
  Expression analyze(ParserRuleContext node) {
    return analyzeUnwrapped(Syntax.unwrap(node));
  }

  private Expression testEquality(Expression left, Expression right, ParserRuleContext node) {
    return new PredicateAnalyzer(this).compare("=", left, right, node);
  }

  private Expression analyzeUnwrapped(ParserRuleContext node) {
    return switch (node) {
      case ExpressionContext or ->
          Expressions.or(or.conjunction().stream().map(this::analyzeCondition).toList());
      case ConjunctionContext and ->
          Expressions.and(and.negation().stream().map(this::analyzeCondition).toList());
      case NegationContext not when not.NOT() != null ->
          Expressions.not(analyzeCondition(not.negation()));
      case NegationContext tested -> {
        Expression test = analyzeTest(tested.comparison(), tested.test());
        yield tested.test().NOT() == null ? test : Expressions.not(test);
      }
      case ComparisonContext comparison ->
          new PredicateAnalyzer(this).analyzeComparison(comparison);
      case PredicateContext predicate ->
          new PredicateAnalyzer(this)
              .analyzeCondition(predicate.value(), predicate.NOT() != null, predicate.condition());
      case QuantifiedMatchContext match ->
          new PredicateAnalyzer(this)
              .analyzeQuantified(match.operator.getText(), match.value(), match.quantified());
      case AtTimeZoneContext zoned ->
          TimeFunctionAnalyzer.convertZone(
              types, analyze(zoned.value(0)), analyze(zoned.value(1)), zoned);
      case PositionContext position ->
          new Call(
              ScalarFunction.STRPOS,
              position.value().reversed().stream()
                  .map(
                      text ->
                          types.convert(
                              analyze(text), DataType.VARCHAR, "each argument of position", text))
                  .toList(),
              DataType.INTEGER);
      case ArrayContext array -> new ArrayAnalyzer(this, array).analyzeConstructor(array);
      case SubscriptContext subscript ->
          new ArrayAnalyzer(this, subscript).analyzeSubscript(subscript);
      case ParenthesizedContext row ->
          throw SqlException.createUnsupported(
              row, "row constructors, except in comparisons and IN");
      case SignContext sign -> new OperatorAnalyzer(this).analyzeSign(sign);
      case BinaryContext binary -> new OperatorAnalyzer(this).analyzeBinary(binary);
      case CollateContext collate -> analyzeCollate(collate);
      case PostfixCastContext cast -> analyzeCast(cast.value(), cast.type());
      case CastContext cast -> analyzeCast(cast.expression(), cast.type());
      case TypedLiteralContext literal -> analyzeTypedLiteral(literal);
      case LiteralContext literal -> analyzeLiteral(literal);
      case ParameterContext parameter -> context.resolveParameter(parameter);
      case ColumnContext column -> analyzeColumn(column);
      case CaseContext choice -> analyzeCase(choice);
      case CallContext call -> FunctionAnalyzer.analyze(this, call);
      case ExistsContext exists ->
          scope.memoizeSubquery(
              exists, () -> new SubqueryAnalyzer(scope, exists.subquery()).analyzeExists());
      case ScalarSubqueryContext scalar ->
          scope.memoizeSubquery(
              scalar, () -> new SubqueryAnalyzer(scope, scalar.subquery()).analyzeScalar());
      default -> throw new IllegalArgumentException("not an expression: " + node.getClass());
    };
  }

  private Expression analyzeCast(ParserRuleContext operand, SqlParser.TypeContext type) {
    return type.array == null
        ? types.cast(analyze(operand), type)
        : new ArrayAnalyzer(this, type).analyzeCast(operand, TypeRules.parseElementType(type));
  }

  private static Expression analyzeLiteral(LiteralContext node) {
    Object value;
    try {
      value =
          switch (node.getStart().getType()) {
            case SqlParser.NUMBER -> Syntax.parseNumber(node.getText());
            case SqlParser.STRING -> Syntax.unquote(node.getText());
            case SqlParser.TRUE -> true;
            case SqlParser.FALSE -> false;
            default -> null;
          };
    } catch (DocfedException e) {
      throw SqlException.locate(node, e);
    }
    return createLiteral(value);
  }

  static Expression createLiteral(@Nullable Object value) {
    DataType type = AnalyzedStatement.findLiteralType(value);
    return new Literal(value, type == null ? TypeRules.UNTYPED : type);
  }

  private Expression analyzeTest(ComparisonContext operand, TestContext test) {
    if (test.comparison() != null) {
      Expression equality = testEquality(analyze(operand), analyze(test.comparison()), test);
      context.countCopies(equality, 1, test);
      Expression bothNull =
          Expressions.and(equality.children().stream().<Expression>map(IsNull::new).toList());
      return Expressions.not(Expressions.or(Expressions.isTrue(equality), bothNull));
    }
    return switch (test.getStop().getType()) {
      case SqlParser.NULL -> new IsNull(analyzeTyped(operand));
      case SqlParser.TRUE -> Expressions.isTrue(analyzeCondition(operand));
      case SqlParser.FALSE -> Expressions.isTrue(Expressions.not(analyzeCondition(operand)));
      default -> new IsNull(analyzeCondition(operand));
    };
  }

  private Expression analyzeColumn(ColumnContext node) {
    Scope.Reference reference = scope.findColumn(node);
    Expression value =
        reference != null
            ? scope.toExpression(reference, node)
            : TimeFunctionAnalyzer.findSessionValue(this, node);
    if (value == null) {
      throw scope.createColumnError(node);
    }
    return value;
  }

  private Expression analyzeTypedLiteral(TypedLiteralContext node) {
    String text = Syntax.unquote(node.STRING().getText());
    if (node.unit != null) {
      if (!Syntax.getName(node.type().name).equals("interval")) {
        throw SqlException.createInvalid(
            node.unit, "only an INTERVAL literal takes a unit; write AS before a column alias");
      }
      // PostgreSQL truncates any other text to the unit.
      if (!text.strip().matches("[+-]?\\d+")) {
        throw SqlException.createUnsupported(
            node, "a unit after an INTERVAL that is not a whole number");
      }
      text += " " + node.unit.getText();
    }
    return types.cast(createLiteral(text), node.type());
  }

  private Expression analyzeCollate(CollateContext node) {
    if (!Set.of("C", "POSIX").contains(Syntax.getName(node.identifier()))) {
      throw SqlException.createUnsupported(node.identifier(), "a collation other than \"C\"");
    }
    return types.convert(analyze(node.value()), DataType.VARCHAR, "the operand of COLLATE", node);
  }

  private Expression analyzeCase(CaseContext node) {
    Expression operand = node.operand == null ? null : analyzeTyped(node.operand);
    List<WhenContext> branches = node.when();
    List<Expression> results = new ArrayList<>();
    branches.forEach(branch -> results.add(analyze(branch.expression(1))));
    results.add(node.otherwise == null ? createLiteral(null) : analyze(node.otherwise));
    DataType type = TypeRules.getCommonType(results, "CASE", node);
    if (operand != null) {
      context.countCopies(operand, branches.size(), node);
    }
    List<Expression> arguments = new ArrayList<>();
    for (int i = 0; i < branches.size(); i++) {
      ExpressionContext test = branches.get(i).expression(0);
      arguments.add(
          operand == null ? analyzeCondition(test) : testEquality(operand, analyze(test), test));
      arguments.add(types.convert(results.get(i), type, "a result of CASE", branches.get(i)));
    }
    arguments.add(types.convert(results.getLast(), type, "a result of CASE", node));
    return new Call(
        ScalarFunction.CASE, List.copyOf(arguments), TypeRules.constrainType(type, results));
  }
}
