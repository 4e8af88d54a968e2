package io.docfed.planner.sql;

import com.google.common.collect.Iterables;
import io.docfed.model.SqlState;
import io.docfed.model.Suggestions;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.sql.grammar.SqlParser.ExpressionContext;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Types the calls of set-returning functions. */
final class TableFunctionAnalyzer {
  static final Set<String> NAMES =
      Set.of("generate_series", "unnest", "jsonb_array_elements", "jsonb_array_elements_text");

  private TableFunctionAnalyzer() {}

  /** Returns the function's values, as a block with one column. */
  static QueryBlock analyze(
      Scope enclosing, String name, List<ExpressionContext> argumentNodes, ParserRuleContext node) {
    if (!NAMES.contains(name)) {
      throw SqlException.createUnsupported(
          node,
          "the function "
              + SqlValues.quote(name)
              + " in FROM"
              + Suggestions.suggestName(name, NAMES));
    }
    ExpressionAnalyzer analyzer = new ExpressionAnalyzer(enclosing.createChild(), null);
    List<Expression> arguments = argumentNodes.stream().map(analyzer::analyze).toList();
    PlanNode<QueryBlock> function =
        switch (name) {
          case "unnest" -> analyzeUnnest(enclosing.getContext(), arguments, node);
          case "generate_series" -> analyzeSeries(analyzer, arguments, node);
          default ->
              analyzeUnnest(
                  enclosing.getContext(),
                  List.of(analyzeJsonElements(analyzer, name, arguments, node)),
                  node);
        };
    return new DerivedTables(enclosing.getContext(), node).createBlock(function, List.of(name));
  }

  /** Analyzes a call in a select list, which repeats its row for each value. */
  static Expression analyzeCall(CallArguments arguments) {
    Scope scope = arguments.analyzer().getScope();
    if (arguments.analyzer().getAggregates() == null) {
      throw SqlException.createUnsupported(
          arguments.call(), arguments.getName() + " outside FROM and the select list");
    }
    Correlation correlation = Correlation.create(scope.getContext());
    QueryBlock block =
        correlation.analyze(
            scope,
            inner -> analyze(inner, arguments.getName(), arguments.getNodes(), arguments.call()));
    return scope
        .getContext()
        .getOperatorCalls()
        .createCall(
            new OperatorCalls.RowExpansion(block, correlation),
            correlation.listArguments(),
            block.listValues().getFirst().type(),
            arguments.call());
  }

  private static Expression analyzeJsonElements(
      ExpressionAnalyzer analyzer,
      String name,
      List<Expression> arguments,
      ParserRuleContext node) {
    if (arguments.size() != 1) {
      throw SqlException.createInvalid(
          SqlState.UNDEFINED_FUNCTION, node, name + " takes one JSON array");
    }
    return JsonAnalyzer.toArray(
        analyzer
            .getTypes()
            .convert(arguments.getFirst(), DataType.JSON, "the argument of " + name, node),
        name.endsWith("_text"));
  }

  private static PlanNode<QueryBlock> analyzeUnnest(
      AnalysisContext context, List<Expression> arguments, ParserRuleContext node) {
    if (arguments.size() != 1 || arguments.getFirst().type().kind() != DataType.Kind.ARRAY) {
      throw SqlException.createInvalid(SqlState.UNDEFINED_FUNCTION, node, "unnest takes one array");
    }
    return new PlanNode.TableFunction<>(
        PlanNode.TableFunction.Kind.UNNEST,
        arguments,
        context.allocateSlot(arguments.getFirst().type().elementType()));
  }

  private static PlanNode<QueryBlock> analyzeSeries(
      ExpressionAnalyzer analyzer, List<Expression> arguments, ParserRuleContext node) {
    boolean isTemporal =
        arguments.stream()
            .anyMatch(
                argument ->
                    TypeRules.isTemporal(argument.type())
                        || argument.type().equals(DataType.INTERVAL));
    DataType type =
        arguments.size() < (isTemporal ? 3 : 2) || arguments.size() > 3
            ? null
            : findSeriesType(arguments, isTemporal, node);
    if (type == null) {
      throw SqlException.createInvalid(
          SqlState.UNDEFINED_FUNCTION,
          node,
          "generate_series takes two or three exact numbers, or two times and an INTERVAL");
    }
    TypeRules types = analyzer.getTypes();
    String usage = "each argument of generate_series";
    Expression step =
        types.convert(
            Iterables.get(arguments, 2, ExpressionAnalyzer.createLiteral(1L)),
            isTemporal ? DataType.INTERVAL : type,
            usage,
            node);
    Parameter slot = analyzer.getScope().getContext().allocateSlot(type);
    return new PlanNode.TableFunction<>(
        PlanNode.TableFunction.Kind.GENERATE_SERIES,
        List.of(
            types.convert(arguments.get(0), type, usage, node),
            types.convert(arguments.get(1), type, usage, node),
            step,
            new OperatorAnalyzer(analyzer).createArithmetic("+", slot, step, node)),
        slot);
  }

  /** As in PostgreSQL, a series between dates has the type TIMESTAMPTZ. */
  private static @Nullable DataType findSeriesType(
      List<Expression> arguments, boolean isTemporal, ParserRuleContext node) {
    DataType common =
        TypeRules.getCommonType(
            isTemporal ? arguments.subList(0, 2) : arguments, "generate_series", node);
    if (isTemporal) {
      return common.equals(DataType.TIMESTAMP) ? common : DataType.TIMESTAMPTZ;
    }
    if (arguments.stream().allMatch(TypeRules::isUntyped)) {
      return DataType.BIGINT;
    }
    return common.isNumeric() && !common.isFloatingPoint() ? common : null;
  }
}
