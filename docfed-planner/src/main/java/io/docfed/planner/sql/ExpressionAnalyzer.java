package io.docfed.planner.sql;

import io.docfed.model.DocfedException;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.InList;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.Like;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.BetweenContext;
import io.docfed.planner.sql.grammar.SqlParser.BinaryContext;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.CaseContext;
import io.docfed.planner.sql.grammar.SqlParser.CastContext;
import io.docfed.planner.sql.grammar.SqlParser.CollateContext;
import io.docfed.planner.sql.grammar.SqlParser.ColumnContext;
import io.docfed.planner.sql.grammar.SqlParser.ComparisonContext;
import io.docfed.planner.sql.grammar.SqlParser.ConditionContext;
import io.docfed.planner.sql.grammar.SqlParser.ConjunctionContext;
import io.docfed.planner.sql.grammar.SqlParser.ExistsContext;
import io.docfed.planner.sql.grammar.SqlParser.ExpressionContext;
import io.docfed.planner.sql.grammar.SqlParser.InListContext;
import io.docfed.planner.sql.grammar.SqlParser.InSubqueryContext;
import io.docfed.planner.sql.grammar.SqlParser.LikeContext;
import io.docfed.planner.sql.grammar.SqlParser.LiteralContext;
import io.docfed.planner.sql.grammar.SqlParser.NegationContext;
import io.docfed.planner.sql.grammar.SqlParser.ParameterContext;
import io.docfed.planner.sql.grammar.SqlParser.PostfixCastContext;
import io.docfed.planner.sql.grammar.SqlParser.PredicateContext;
import io.docfed.planner.sql.grammar.SqlParser.SignContext;
import io.docfed.planner.sql.grammar.SqlParser.SubqueryContext;
import io.docfed.planner.sql.grammar.SqlParser.TestContext;
import io.docfed.planner.sql.grammar.SqlParser.TypedLiteralContext;
import io.docfed.planner.sql.grammar.SqlParser.ValueContext;
import io.docfed.planner.sql.grammar.SqlParser.WhenContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Turns the parse tree of an expression into a typed {@link Expression}. */
final class ExpressionAnalyzer {
  private static final Map<String, ComparisonOperator> COMPARISONS =
      Arrays.stream(ComparisonOperator.values())
          .collect(Collectors.toUnmodifiableMap(ComparisonOperator::symbol, operator -> operator));

  private final Scope scope;
  private final AnalysisContext context;
  private final TypeRules types;
  private final @Nullable AggregateHandler aggregates;

  /** Without a handler, aggregates are not allowed. */
  ExpressionAnalyzer(Scope scope, @Nullable AggregateHandler aggregates) {
    this.scope = scope;
    this.context = scope.context();
    this.types = new TypeRules(context);
    this.aggregates = aggregates;
  }

  Scope scope() {
    return scope;
  }

  TypeRules types() {
    return types;
  }

  @Nullable AggregateHandler aggregates() {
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

  Expression compare(
      ComparisonOperator operator, Expression left, Expression right, ParserRuleContext node) {
    List<Expression> operands =
        types.resolveAll(List.of(left, right), "the operator " + operator.symbol(), node);
    return new Comparison(operator, operands.getFirst(), operands.getLast());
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
          compare(
              COMPARISONS.getOrDefault(comparison.operator.getText(), ComparisonOperator.NOT_EQUAL),
              analyze(comparison.predicate(0)),
              analyze(comparison.predicate(1)),
              comparison);
      case PredicateContext predicate -> {
        Expression test = analyzePredicate(predicate.value(), predicate.condition());
        yield predicate.NOT() == null ? test : Expressions.not(test);
      }
      case SignContext sign -> new OperatorAnalyzer(this).analyzeSign(sign);
      case BinaryContext binary -> new OperatorAnalyzer(this).analyzeBinary(binary);
      case CollateContext collate -> analyzeCollate(collate);
      case PostfixCastContext cast -> types.cast(analyze(cast.value()), cast.type());
      case CastContext cast -> types.cast(analyze(cast.expression()), cast.type());
      case TypedLiteralContext literal
          when literal.unit != null && !Syntax.getName(literal.type().name).equals("interval") ->
          throw SqlException.invalid(
              literal.unit,
              "only an INTERVAL literal takes a unit; write AS before a column alias");
      case TypedLiteralContext literal ->
          types.cast(
              new Literal(Syntax.unquote(literal.STRING().getText()), TypeRules.UNTYPED),
              literal.type());
      case LiteralContext literal -> analyzeLiteral(literal);
      case ParameterContext parameter -> context.resolveParameter(parameter);
      case ColumnContext column -> scope.toExpression(scope.resolve(column), column);
      case CaseContext choice -> analyzeCase(choice);
      case CallContext call -> new FunctionAnalyzer(this, call).analyze();
      case ExistsContext exists ->
          scope.memoizeSubquery(
              exists, () -> new SubqueryAnalyzer(scope, exists.select()).analyzeExists());
      case SubqueryContext scalar ->
          scope.memoizeSubquery(
              scalar, () -> new SubqueryAnalyzer(scope, scalar.select()).analyzeScalar());
      default -> throw new IllegalArgumentException("not an expression: " + node.getClass());
    };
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
      throw SqlException.invalid(node, e.getMessage());
    }
    return createLiteral(value);
  }

  static Expression createLiteral(@Nullable Object value) {
    DataType type = AnalyzedStatement.findLiteralType(value);
    return new Literal(value, type == null ? TypeRules.UNTYPED : type);
  }

  private Expression analyzeTest(ComparisonContext operand, TestContext test) {
    if (test.comparison() != null) {
      Expression equality =
          compare(ComparisonOperator.EQUAL, analyze(operand), analyze(test.comparison()), test);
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

  private Expression analyzePredicate(ValueContext operandNode, ConditionContext condition) {
    if (condition instanceof InSubqueryContext in) {
      return scope.memoizeSubquery(
          in.getParent(),
          () -> new SubqueryAnalyzer(scope, in.select()).analyzeIn(this, operandNode));
    }
    Expression operand = analyze(operandNode);
    return switch (condition) {
      case BetweenContext between -> {
        context.countCopies(operand, 1, between);
        yield Expressions.and(
            compare(
                ComparisonOperator.GREATER_OR_EQUAL,
                operand,
                analyze(between.lower),
                between.lower),
            compare(
                ComparisonOperator.LESS_OR_EQUAL, operand, analyze(between.upper), between.upper));
      }
      case InListContext in -> {
        List<Expression> operands = new ArrayList<>(List.of(operand));
        in.expression().forEach(element -> operands.add(analyze(element)));
        List<Expression> resolved = types.resolveAll(operands, "IN", in);
        yield new InList(resolved.getFirst(), resolved.subList(1, resolved.size()));
      }
      case LikeContext like ->
          new Like(
              types.convert(operand, DataType.VARCHAR, "the operand of LIKE", operandNode),
              analyzePattern(like),
              like.ILIKE() != null);
      default -> throw new IllegalArgumentException("not a condition: " + condition.getClass());
    };
  }

  /** Returns the pattern with the backslash as its escape character. */
  private Expression analyzePattern(LikeContext like) {
    Expression pattern =
        types.convert(analyze(like.pattern), DataType.VARCHAR, "the pattern of LIKE", like.pattern);
    String escape = like.escape == null ? "\\" : Syntax.unquote(like.escape.getText());
    if (escape.equals("\\")) {
      return pattern;
    }
    if (escape.length() > 1 || !(pattern instanceof Literal(String text, DataType _))) {
      throw SqlException.unsupported(like, "ESCAPE, except of one character in a literal pattern");
    }
    StringBuilder translated = new StringBuilder();
    boolean isEscaped = false;
    for (int i = 0; i < text.length(); i++) {
      char symbol = text.charAt(i);
      boolean isEscape = !isEscaped && escape.indexOf(symbol) == 0;
      translated.append(isEscape ? "\\" : symbol == '\\' && !isEscaped ? "\\\\" : symbol);
      isEscaped = isEscape;
    }
    return new Literal(translated.toString(), DataType.VARCHAR);
  }

  private Expression analyzeCollate(CollateContext node) {
    if (!Set.of("C", "POSIX").contains(Syntax.getName(node.identifier()))) {
      throw SqlException.unsupported(node.identifier(), "a collation other than \"C\"");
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
          operand == null
              ? analyzeCondition(test)
              : compare(ComparisonOperator.EQUAL, operand, analyze(test), test));
      arguments.add(types.convert(results.get(i), type, "a result of CASE", branches.get(i)));
    }
    arguments.add(types.convert(results.getLast(), type, "a result of CASE", node));
    return new Call(ScalarFunction.CASE, List.copyOf(arguments), type);
  }
}
