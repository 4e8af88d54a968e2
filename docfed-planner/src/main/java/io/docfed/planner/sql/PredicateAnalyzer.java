package io.docfed.planner.sql;

import io.docfed.model.DocfedException;
import io.docfed.model.SqlState;
import io.docfed.model.expression.ArrayText;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.InList;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.sql.grammar.SqlParser.ArrayContext;
import io.docfed.planner.sql.grammar.SqlParser.BetweenContext;
import io.docfed.planner.sql.grammar.SqlParser.CastContext;
import io.docfed.planner.sql.grammar.SqlParser.ComparisonContext;
import io.docfed.planner.sql.grammar.SqlParser.ConditionContext;
import io.docfed.planner.sql.grammar.SqlParser.InListContext;
import io.docfed.planner.sql.grammar.SqlParser.InSubqueryContext;
import io.docfed.planner.sql.grammar.SqlParser.LikeContext;
import io.docfed.planner.sql.grammar.SqlParser.LiteralContext;
import io.docfed.planner.sql.grammar.SqlParser.ParameterContext;
import io.docfed.planner.sql.grammar.SqlParser.PostfixCastContext;
import io.docfed.planner.sql.grammar.SqlParser.QuantifiedContext;
import io.docfed.planner.sql.grammar.SqlParser.ScalarSubqueryContext;
import io.docfed.planner.sql.grammar.SqlParser.SubqueryContext;
import io.docfed.planner.sql.grammar.SqlParser.TypeContext;
import io.docfed.planner.sql.grammar.SqlParser.ValueContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Types comparisons and pattern matches: of values, of rows, and with lists and subqueries. */
final class PredicateAnalyzer {
  private static final int MAX_ROW_LENGTH = 32;

  private final ExpressionAnalyzer analyzer;
  private final AnalysisContext context;
  private final TypeRules types;

  PredicateAnalyzer(ExpressionAnalyzer analyzer) {
    this.analyzer = analyzer;
    this.context = analyzer.getScope().getContext();
    this.types = analyzer.getTypes();
  }

  /** Converts operands to types to which an operator of {@link Predicates} applies. */
  List<Expression> unify(String operator, List<Expression> operands, ParserRuleContext node) {
    return Predicates.isComparison(operator)
        ? types.resolveAll(operands, "the operator " + operator, node)
        : operands.stream()
            .map(
                operand ->
                    types.convert(
                        operand, DataType.VARCHAR, "each operand of a pattern match", node))
            .toList();
  }

  Expression compare(String operator, Expression left, Expression right, ParserRuleContext node) {
    List<Expression> operands = unify(operator, List.of(left, right), node);
    return Predicates.create(operator, operands.getFirst(), operands.getLast());
  }

  Expression analyzeComparison(ComparisonContext node) {
    String operator = node.operator.getText().replace("!=", "<>");
    if (node.quantified() != null) {
      return analyzeQuantified(operator, node.predicate(0), node.quantified());
    }
    List<List<Expression>> rows =
        unifyRows(
            operator, List.of(analyzeRow(node.predicate(0)), analyzeRow(node.predicate(1))), node);
    if (rows.getFirst().size() > 1) {
      rows.forEach(row -> row.forEach(value -> context.countCopies(value, 1, node)));
    }
    return Predicates.create(operator, rows.getFirst(), rows.getLast());
  }

  /** With isNegated, the condition follows NOT. */
  Expression analyzeCondition(ValueContext operandNode, boolean isNegated, ConditionContext node) {
    if (node instanceof LikeContext like) {
      String operator = (isNegated ? "!~~" : "~~") + (like.ILIKE() == null ? "" : "*");
      return like.quantified() != null
          ? analyzeQuantified(operator, operandNode, like.quantified())
          : compare(operator, analyzer.analyze(operandNode), analyzePattern(like), operandNode);
    }
    Expression test =
        switch (node) {
          case InSubqueryContext in ->
              analyzeSubquery("=", operandNode, in.subquery(), in.getParent());
          case InListContext in
              when in.expression().size() == 1
                  && Syntax.unwrap(in.expression(0)) instanceof ScalarSubqueryContext scalar ->
              analyzeSubquery("=", operandNode, scalar.subquery(), in.getParent());
          case InListContext in -> analyzeInList(analyzeRow(operandNode), in);
          case BetweenContext between -> {
            Expression operand = analyzer.analyze(operandNode);
            context.countCopies(operand, 1, between);
            yield Expressions.and(
                compare(">=", operand, analyzer.analyze(between.lower), between.lower),
                compare("<=", operand, analyzer.analyze(between.upper), between.upper));
          }
          default -> throw new IllegalArgumentException("not a condition: " + node.getClass());
        };
    return isNegated ? Expressions.not(test) : test;
  }

  /** ALL is true where ANY is false for the negated operator. */
  Expression analyzeQuantified(
      String operator, ParserRuleContext operandNode, QuantifiedContext node) {
    String anyOperator = node.ALL() == null ? operator : Predicates.negate(operator);
    ParserRuleContext set =
        node.subquery() != null ? node.subquery() : Syntax.unwrap(node.expression());
    if (set instanceof ArrayContext array && array.subquery() != null) {
      set = array.subquery();
    } else if (set instanceof ScalarSubqueryContext scalar) {
      set = scalar.subquery();
    }
    Expression any =
        set instanceof SubqueryContext subquery
            ? analyzeSubquery(anyOperator, operandNode, subquery, Syntax.getEnclosingTest(node))
            : analyzeArray(anyOperator, analyzer.analyze(operandNode), set);
    return node.ALL() == null ? any : Expressions.not(any);
  }

  /** In PostgreSQL, only the constants of a list of single values take a common type. */
  private Expression analyzeInList(List<Expression> operands, InListContext node) {
    List<List<Expression>> rows = node.expression().stream().map(this::analyzeRow).toList();
    if (operands.stream().anyMatch(TypeRules::isUntyped)
        || rows.stream().anyMatch(row -> row.size() != operands.size())) {
      return testList("=", operands, rows, node);
    }
    if (operands.size() > 1) {
      return testList(
          "=", operands, rows.stream().map(row -> resolveRow(row, operands, node)).toList(), node);
    }
    List<Expression> constants = new ArrayList<>();
    List<List<Expression>> variables = new ArrayList<>();
    for (List<Expression> row : rows) {
      if (Expressions.isConstant(row.getFirst())
          && !Expressions.contains(row.getFirst(), context::isRowSlot)) {
        constants.add(row.getFirst());
      } else {
        variables.add(row);
      }
    }
    if (!constants.isEmpty() && !variables.isEmpty()) {
      context.countCopies(operands.getFirst(), 1, node);
    }
    if (constants.size() > 1) {
      constants.addFirst(Expressions.createNull(operands.getFirst().type()));
      constants = types.roundIfReal(constants, node).subList(1, constants.size());
    }
    return Expressions.or(
        testList("=", operands, constants.stream().map(List::of).toList(), node),
        testList("=", operands, variables, node));
  }

  private List<Expression> resolveRow(
      List<Expression> row, List<Expression> operands, ParserRuleContext node) {
    return IntStream.range(0, row.size())
        .mapToObj(i -> types.resolve(row.get(i), operands.get(i).type(), node))
        .toList();
  }

  private Expression analyzeSubquery(
      String operator,
      ParserRuleContext operandNode,
      SubqueryContext node,
      ParserRuleContext test) {
    if (node.values() != null && node.queryTail().getChildCount() == 0) {
      return testList(
          operator,
          analyzeRow(operandNode),
          mapColumns(
              QueryAnalyzer.analyzeRows(analyzer, node.values()),
              column -> unifyElements(column, node)),
          node);
    }
    Scope scope = analyzer.getScope();
    return scope.memoizeSubquery(
        test,
        () ->
            new SubqueryAnalyzer(scope, node).analyzeAny(this, operator, analyzeRow(operandNode)));
  }

  /** Accepts ARRAY[...], the text of an array or a parameter, each with an optional cast. */
  private Expression analyzeArray(String operator, Expression operand, ParserRuleContext node) {
    TypeContext typeNode =
        node instanceof CastContext cast
            ? cast.type()
            : node instanceof PostfixCastContext cast ? cast.type() : null;
    if (typeNode != null && typeNode.array == null) {
      throw SqlException.createInvalid(
          SqlState.WRONG_OBJECT_TYPE, node, "ANY and ALL need an array or a subquery");
    }
    ParserRuleContext array =
        typeNode == null ? node : Syntax.unwrap(node.getRuleContext(ParserRuleContext.class, 0));
    DataType elementType = typeNode == null ? null : TypeRules.parseElementType(typeNode);
    if (array instanceof ParameterContext parameter) {
      return testParameter(operator, operand, parameter, elementType);
    }
    if (array instanceof LiteralContext literal && literal.NULL() != null) {
      return Expressions.createNull(DataType.BOOLEAN);
    }
    if (!(array instanceof ArrayContext || array instanceof LiteralContext)) {
      return new ArrayAnalyzer(analyzer, node)
          .testAnyElement(operator, operand, analyzer.analyze(node));
    }
    List<Expression> elements = analyzeElements(array);
    List<List<Expression>> rows =
        (elementType == null ? unifyElements(elements, node) : elements)
            .stream()
                .map(
                    value ->
                        List.of(elementType == null ? value : types.cast(value, elementType, node)))
                .toList();
    return testList(operator, List.of(operand), rows, node);
  }

  /** An array or a column of VALUES takes its type from its elements, unless all are untyped. */
  private List<Expression> unifyElements(List<Expression> elements, ParserRuleContext node) {
    if (elements.stream().allMatch(TypeRules::isUntyped)) {
      return elements;
    }
    DataType type = TypeRules.getCommonType(elements, "a list", node);
    return types.roundIfReal(
        elements.stream().map(element -> types.resolve(element, type, node)).toList(), node);
  }

  private List<Expression> analyzeElements(ParserRuleContext array) {
    if (array instanceof ArrayContext list && list.subquery() == null) {
      return list.expression().stream().map(analyzer::analyze).toList();
    }
    if (!(array instanceof LiteralContext literal) || literal.STRING() == null) {
      throw SqlException.createUnsupported(
          array, "an array other than ARRAY[...], a string literal or a parameter");
    }
    try {
      List<Expression> elements = new ArrayList<>();
      ArrayText.parse(Syntax.unquote(literal.getText()))
          .forEach(text -> elements.add(ExpressionAnalyzer.createLiteral(text)));
      return elements;
    } catch (DocfedException e) {
      throw SqlException.locate(array, e);
    }
  }

  private Expression testParameter(
      String operator, Expression operand, ParameterContext node, @Nullable DataType castType) {
    List<DataType> elementTypes = listElementTypes(operand, node, castType);
    Expression element =
        elementTypes.isEmpty()
            ? ExpressionAnalyzer.createLiteral(null)
            : Expressions.createNull(elementTypes.getLast());
    // Only the operand's conversion remains in the plan, so a DATE on either side is converted.
    boolean isZoned = element.type().equals(DataType.TIMESTAMPTZ);
    Expression left =
        isZoned && operand.type().equals(DataType.DATE)
            ? types.cast(operand, DataType.TIMESTAMPTZ, node)
            : operand;
    List<Expression> pair = unify(operator, List.of(left, element), node);
    DataType comparedType = pair.getLast().type();
    if (elementTypes.isEmpty()
        || comparedType.equals(DataType.TIMESTAMPTZ)
        || comparedType.isFloatingPoint()) {
      elementTypes.add(comparedType);
    }
    return Predicates.createPlaceholder(
        operator, List.of(pair.getFirst()), context.bindArray(node, List.copyOf(elementTypes)));
  }

  /** Returns the types of an array parameter's elements before their comparison, if known. */
  private List<DataType> listElementTypes(
      Expression operand, ParameterContext node, @Nullable DataType castType) {
    List<DataType> elementTypes = new ArrayList<>();
    Stream.of(context.findDeclaredElementType(node), castType)
        .filter(Objects::nonNull)
        .forEach(elementTypes::add);
    if (elementTypes.isEmpty() && operand.type().equals(DataType.REAL)) {
      // The comparison widens both sides to DOUBLE, but only after the elements are read.
      elementTypes.add(DataType.REAL);
    } else if (castType == null && !operand.type().isNumeric() && !TypeRules.isUntyped(operand)) {
      // As in a JSON array, numbers adapt to an operand such as a text code.
      elementTypes.removeIf(DataType::isNumeric);
    }
    return elementTypes;
  }

  private Expression testList(
      String operator,
      List<Expression> operands,
      List<List<Expression>> rows,
      ParserRuleContext node) {
    List<List<Expression>> all = new ArrayList<>(List.of(operands));
    all.addAll(rows);
    List<List<Expression>> unified = unifyRows(operator, all, node);
    List<List<Expression>> values = unified.subList(1, unified.size());
    Expression test = Predicates.createAny(operator, unified.getFirst(), values);
    if (!(test instanceof InList)) {
      long expectedCount =
          unified.stream().flatMap(List::stream).mapToLong(Expressions::countNodes).sum();
      context.countCopiedNodes(Math.max(0, Expressions.countNodes(test) - 3 * expectedCount), node);
    }
    return test;
  }

  /** Unifies the values of each position. */
  private List<List<Expression>> unifyRows(
      String operator, List<List<Expression>> rows, ParserRuleContext node) {
    int length = rows.getFirst().size();
    if (rows.stream().anyMatch(row -> row.size() != length)) {
      throw SqlException.createInvalid(
          node,
          "the compared rows must have the same length, but have lengths "
              + rows.stream().map(List::size).distinct().toList());
    }
    return mapColumns(rows, column -> unify(operator, column, node));
  }

  private static List<List<Expression>> mapColumns(
      List<List<Expression>> rows, UnaryOperator<List<Expression>> function) {
    List<List<Expression>> columns =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(i -> function.apply(rows.stream().map(row -> row.get(i)).toList()))
            .toList();
    return IntStream.range(0, rows.size())
        .mapToObj(i -> columns.stream().map(column -> column.get(i)).toList())
        .toList();
  }

  /** Returns the values of a row constructor, or else the one value. */
  private List<Expression> analyzeRow(ParserRuleContext node) {
    List<? extends ParserRuleContext> values = Syntax.listRowValues(node);
    AnalysisContext.checkLimit(values.size(), MAX_ROW_LENGTH, "values in a row", node);
    return values.stream().map(analyzer::analyze).toList();
  }

  /** Returns the pattern with the backslash as its escape character. */
  private Expression analyzePattern(LikeContext like) {
    Expression pattern =
        types.convert(
            analyzer.analyze(like.pattern), DataType.VARCHAR, "the pattern of LIKE", like.pattern);
    String escape = like.escape == null ? "\\" : Syntax.unquote(like.escape.getText());
    if (escape.equals("\\")) {
      return pattern;
    }
    if (escape.length() > 1 || !(pattern instanceof Literal(String text, DataType _))) {
      throw SqlException.createUnsupported(
          like, "ESCAPE, except of one character in a literal pattern");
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
}
