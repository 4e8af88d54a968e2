package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.BOOL;
import static io.docfed.server.postgres.PostgresType.INT4;
import static io.docfed.server.postgres.PostgresType.INT8;
import static io.docfed.server.postgres.PostgresType.OID;
import static io.docfed.server.postgres.PostgresType.TEXT;
import static io.docfed.server.postgres.PostgresType.UNKNOWN;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.sql.GrammarTokens;
import io.docfed.server.postgres.PostgresException;
import io.docfed.server.postgres.PostgresType;
import io.docfed.server.postgres.catalog.grammar.CatalogParser;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ArgumentsContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ArrayContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.BetweenContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.BinaryContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CallContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CaseContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CastCallContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CastContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CollateContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ColumnContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ComparisonContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ExpressionContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ExpressionsContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.InContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.LikeContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.LiteralContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.LogicalContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.NotContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.OperatorContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ParameterContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ParenthesizedContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.PredicateContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.QuantifiedContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.QuantifiedValueContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.QueryContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SignContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SubqueryContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SubscriptContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.TestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Compiles an expression of a catalog query to a typed {@link Operand}, in three-valued logic. */
final class ExpressionCompiler {
  private final Compilation compilation;
  private final Scope scope;
  private final @Nullable Aggregation aggregation;
  private final Casts casts;
  private final Operators operators;

  /** Without an aggregation, aggregates and window functions are not allowed. */
  ExpressionCompiler(Compilation compilation, Scope scope, @Nullable Aggregation aggregation) {
    this.compilation = compilation;
    this.scope = scope;
    this.aggregation = aggregation;
    casts = compilation.casts;
    operators = new Operators(compilation);
  }

  Operand compileCondition(ParserRuleContext node) {
    return casts.coerce(compile(node), BOOL);
  }

  /** Compiles a column of a result, where an untyped string or parameter is text. */
  Operand compileOutput(ExpressionContext node) {
    Operand output = compile(node);
    boolean isString =
        Identifiers.unwrap(node) instanceof LiteralContext literal && literal.STRING() != null;
    return output.type() == UNKNOWN && (isString || output.parameterIndex() >= 0)
        ? casts.cast(output, TEXT)
        : output;
  }

  List<Operand> compileAll(@Nullable ExpressionsContext list) {
    return list == null ? List.of() : list.expression().stream().map(this::compile).toList();
  }

  Operand compile(ParserRuleContext expression) {
    return switch (Identifiers.unwrap(expression)) {
      case LiteralContext literal -> compileLiteral(literal.getStart());
      case ParameterContext parameter -> compilation.compileParameter(parameter.getText());
      case ColumnContext column -> compileColumn(Identifiers.parsePath(column.path()));
      case CallContext call -> compileCall(call);
      case CaseContext choice -> compileCase(choice);
      case CastContext cast -> casts.cast(compile(cast.value()), cast.type());
      case CastCallContext cast -> casts.cast(compile(cast.expression()), cast.type());
      case CollateContext collate ->
          Set.of("default", "C", "POSIX").contains(Identifiers.parseObjectName(collate.path()))
              ? compile(collate.value())
              : compilation.createRefusal("a collation other than \"C\"");
      case SubqueryContext subquery -> compileSubquery(subquery);
      case ArrayContext array -> compileArray(compileAll(array.expressions()));
      case SubscriptContext subscript -> compileSubscript(subscript);
      case ParenthesizedContext _ -> compilation.createRefusal("a composite value");
      case SignContext sign ->
          operators.compileBinary(
              sign.symbol.getText(), compilation.createConstant(INT4, 0L), compile(sign.value()));
      case BinaryContext binary ->
          operators.compileBinary(
              binary.symbol != null ? binary.symbol.getText() : getSymbol(binary.operator()),
              compile(binary.value(0)),
              compile(binary.value(1)));
      case QuantifiedValueContext node ->
          compileQuantified(getSymbol(node.operator()), compile(node.value()), node.quantified());
      case ComparisonContext node when node.quantified() != null ->
          compileQuantified(
              node.comparator().getText(), compile(node.predicate(0)), node.quantified());
      case ComparisonContext node ->
          operators.compileBinary(
              node.comparator().getText(), compile(node.predicate(0)), compile(node.predicate(1)));
      case PredicateContext predicate -> compilePredicate(predicate);
      case TestContext test -> test.NOT() == null ? compileTest(test) : negate(compileTest(test));
      case NotContext not -> negate(compileCondition(not.expression()));
      case LogicalContext logical ->
          combineConditions(
              logical.expression().stream().map(this::compileCondition).toList(),
              logical.OR() != null);
      default -> throw new IllegalArgumentException("not an expression: " + expression.getText());
    };
  }

  Operand compileSlot(Scope.Slot slot) {
    compilation.referencedBindings.add(slot.binding());
    return compilation.createOperand(
        slot.getColumn().type(), () -> slot.binding().getValue(slot.index()));
  }

  private static String getSymbol(OperatorContext operator) {
    return operator.comparator() != null
        ? operator.comparator().getText()
        : operator.OTHER_OPERATOR().getText();
  }

  private Operand compileLiteral(Token token) {
    return switch (token.getType()) {
      case CatalogParser.NULL -> compilation.createConstant(UNKNOWN, null);
      case CatalogParser.STRING ->
          compilation.createConstant(UNKNOWN, GrammarTokens.getContent(token));
      case CatalogParser.NUMBER -> {
        Long number = Longs.tryParse(token.getText());
        yield number == null
            ? compilation.createRefusal("a number that is not a bigint")
            : compilation.createConstant(number <= Integer.MAX_VALUE ? INT4 : INT8, number);
      }
      default -> compilation.createConstant(BOOL, token.getType() == CatalogParser.TRUE);
    };
  }

  private Operand compileColumn(List<String> path) {
    Scope.Slot slot = scope.findSlot(Identifiers.findQualifier(path), path.getLast(), compilation);
    if (slot != null) {
      return compileSlot(slot);
    } else if (path.size() == 1 && CatalogFunctions.hasNoParentheses(path.getLast())) {
      return new CatalogFunctions(compilation).compileCall(path.getLast(), List.of());
    }
    throw new PostgresException(
        PostgresException.UNDEFINED_COLUMN,
        "the column " + SqlValues.quote(String.join(".", path)) + " does not exist");
  }

  private Operand compileCall(CallContext call) {
    String name = Identifiers.parseObjectName(call.path());
    ArgumentsContext list = call.arguments();
    if (call.window() != null || Aggregation.isAggregate(name)) {
      if (aggregation == null) {
        throw Compilation.createInvalid(
            "the function " + SqlValues.quote(name) + " is not allowed here");
      }
      return aggregation.compileCall(name, call);
    } else if (call.star != null
        || call.filter != null
        || (list != null && (list.DISTINCT() != null || list.orderBy() != null))) {
      throw Compilation.createUnsupported("the aggregate " + SqlValues.quote(name));
    }
    List<Operand> arguments =
        list == null ? List.of() : list.expression().stream().map(this::compile).toList();
    return new CatalogFunctions(compilation).compileCall(name, arguments);
  }

  private Operand compileCase(CaseContext node) {
    Operand operand = node.operand == null ? null : compile(node.operand);
    List<Operand> conditions =
        node.conditions.stream()
            .map(
                condition ->
                    operand == null
                        ? compileCondition(condition)
                        : operators.compileBinary("=", operand, compile(condition)))
            .toList();
    List<Operand> branches = new ArrayList<>(node.results.stream().map(this::compile).toList());
    branches.add(
        node.otherwise == null
            ? compilation.createConstant(UNKNOWN, null)
            : compile(node.otherwise));
    List<Operand> results = casts.unify(branches);
    return compilation.createOperand(
        results.getFirst().type(),
        () -> {
          int index = Iterables.indexOf(conditions, Operand::isTrue);
          return (index < 0 ? results.getLast() : results.get(index)).evaluate();
        });
  }

  private Operand compileSubquery(SubqueryContext node) {
    Relation query = new QueryCompiler(compilation, scope).compileQuery(node.query());
    if (node.EXISTS() != null) {
      return compilation.createOperand(BOOL, () -> !query.rows().get().isEmpty());
    }
    Operand values = readOnlyColumn(query);
    PostgresType type = query.columns().getFirst().type();
    if (node.ARRAY() != null) {
      return new Operand(Casts.getArrayType(type), values.supplier(), -1);
    }
    return compilation.mapOperand(
        type,
        values,
        column -> {
          List<?> elements = Casts.getElements(column);
          if (elements.size() > 1) {
            throw new PostgresException(
                "21000", "a subquery used as an expression returned more than one row");
          }
          return elements.isEmpty() ? null : elements.getFirst();
        });
  }

  /** Returns an operand whose value is the List of the query's values. */
  private Operand readOnlyColumn(Relation query) {
    if (query.columns().size() != 1) {
      throw Compilation.createInvalid(
          "a subquery in an expression must return one column, not " + query.columns().size());
    }
    return compilation.createOperand(
        UNKNOWN, () -> query.rows().get().stream().map(List::getFirst).toList());
  }

  private Operand compileArray(List<Operand> operands) {
    List<Operand> elements = casts.unify(operands);
    return compilation.createOperand(
        Casts.getArrayType(elements.isEmpty() ? TEXT : elements.getFirst().type()),
        () -> Operand.evaluateAll(elements));
  }

  private Operand compileSubscript(SubscriptContext node) {
    Operand array = compile(node.value());
    Operand index = casts.coerce(compile(node.expression()), INT4);
    return compilation.mapOperand(
        array.type().getScalarType(),
        array,
        value -> {
          List<?> elements = Casts.getElements(value);
          return index.evaluate() instanceof Long number && number >= 1 && number <= elements.size()
              ? elements.get(number.intValue() - 1)
              : null;
        });
  }

  private Operand compileQuantified(String symbol, Operand left, QuantifiedContext node) {
    boolean isAny = node.ALL() == null;
    if (node.query() != null) {
      return compareWithQuery(symbol, left, node.query(), isAny);
    }
    Operand array = compile(node.expression());
    if (array.type() == UNKNOWN) {
      PostgresType elementType =
          Casts.isText(left.type()) ? TEXT : left.type().isObjectReference() ? OID : left.type();
      array = casts.cast(array, Casts.getArrayType(elementType));
    }
    return operators.compileQuantified(symbol, left, array.type().getScalarType(), array, isAny);
  }

  private Operand compareWithQuery(String symbol, Operand left, QueryContext node, boolean isAny) {
    Relation query = new QueryCompiler(compilation, scope).compileQuery(node);
    return operators.compileQuantified(
        symbol, left, query.columns().getFirst().type(), readOnlyColumn(query), isAny);
  }

  private Operand compilePredicate(PredicateContext node) {
    Operand left = compile(node.value());
    boolean isNegated = node.NOT() != null;
    if (node.condition() instanceof LikeContext like) {
      return compileLike(
          (isNegated ? "!~~" : "~~") + (like.ILIKE() == null ? "" : "*"), left, like);
    }
    Operand test =
        switch (node.condition()) {
          case BetweenContext between ->
              combineConditions(
                  List.of(
                      operators.compileBinary(">=", left, compile(between.value(0))),
                      operators.compileBinary("<=", left, compile(between.value(1)))),
                  false);
          case InContext in when in.query() != null ->
              compareWithQuery("=", left, in.query(), true);
          case InContext in -> compileList(left, in.expressions());
          default -> throw new IllegalArgumentException("not a condition: " + node.getText());
        };
    return isNegated ? negate(test) : test;
  }

  /** As in PostgreSQL, several elements without columns take one type with the left operand. */
  private Operand compileList(Operand left, ExpressionsContext list) {
    List<ExpressionContext> nodes = list.expression();
    if (nodes.size() == 1
        && Identifiers.unwrap(nodes.getFirst()) instanceof SubqueryContext subquery
        && subquery.kind == null) {
      return compareWithQuery("=", left, subquery.query(), true);
    }
    List<Operand> constants = new ArrayList<>(List.of(left));
    List<Operand> tests = new ArrayList<>();
    for (ExpressionContext node : nodes) {
      if (Trees.getDescendants(node).stream().anyMatch(ColumnContext.class::isInstance)) {
        tests.add(operators.compileBinary("=", left, compile(node)));
      } else {
        constants.add(compile(node));
      }
    }
    List<Operand> operands = constants.size() > 2 ? casts.unify(constants) : constants;
    for (Operand element : operands.subList(1, operands.size())) {
      tests.add(operators.compileBinary("=", operands.getFirst(), element));
    }
    return combineConditions(tests, true);
  }

  private Operand compileLike(String symbol, Operand text, LikeContext node) {
    if (node.quantified() != null) {
      return compileQuantified(symbol, text, node.quantified());
    }
    Operand pattern = casts.coerce(compile(node.pattern), TEXT);
    if (node.STRING() != null) {
      String escape = GrammarTokens.getContent(node.STRING().getSymbol());
      pattern =
          compilation.mapOperand(
              TEXT, pattern, value -> Operators.replaceEscapeCharacter((String) value, escape));
    }
    return operators.compileBinary(symbol, text, pattern);
  }

  private Operand compileTest(TestContext node) {
    if (node.truth == null) {
      List<Operand> pair =
          casts.unify(List.of(compile(node.expression()), compile(node.comparison())));
      return compilation.createOperand(
          BOOL, () -> !Objects.equals(pair.getFirst().evaluate(), pair.getLast().evaluate()));
    }
    Operand operand =
        node.NULL() != null ? compile(node.expression()) : compileCondition(node.expression());
    Object expected = compileLiteral(node.truth).evaluate();
    return compilation.createOperand(BOOL, () -> Objects.equals(operand.evaluate(), expected));
  }

  private Operand negate(Operand condition) {
    return compilation.mapOperand(BOOL, condition, value -> !(Boolean) value);
  }

  /** Combines with OR if {@code decisiveValue} is true, and with AND if it is false. */
  private Operand combineConditions(List<Operand> conditions, boolean shortCircuitValue) {
    return compilation.createOperand(
        BOOL,
        () -> {
          boolean hasUnknown = false;
          for (Operand condition : conditions) {
            Object value = condition.evaluate();
            if (value != null && value.equals(shortCircuitValue)) {
              return shortCircuitValue;
            }
            hasUnknown |= value == null;
          }
          return hasUnknown ? null : !shortCircuitValue;
        });
  }
}
