package io.docfed.planner.sql;

import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.sql.grammar.SqlParser.ColumnNamesContext;
import io.docfed.planner.sql.grammar.SqlParser.QueryContext;
import io.docfed.planner.sql.grammar.SqlParser.RowContext;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import io.docfed.planner.sql.grammar.SqlParser.ValuesContext;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes a query that is not evaluated within an enclosing query's document: WITH, its terms, and
 * their order.
 */
final class QueryAnalyzer {
  private QueryAnalyzer() {}

  /** With isOutermost, whole documents are not split into columns for a grouping. */
  static QueryBlock analyzeUncorrelated(Scope enclosing, QuerySyntax query, boolean isOutermost) {
    Scope boundary = enclosing.createChild();
    CommonTables tables = new CommonTables(boundary, query.with());
    Scope scope = tables.getScope();
    SelectContext select = query.findOnlySelect();
    SelectAnalyzer analyzer;
    if (select != null) {
      analyzer = SelectAnalyzer.create(scope, select, query.tail());
    } else {
      QueryBlock terms =
          SetOperationAnalyzer.analyze(scope, query.first(), query.tail().setOperation());
      if (query.enclosesLimit() && !SelectAnalyzer.keepsOrder(query.tail())) {
        // PostgreSQL would apply the clause before the limit.
        throw SqlException.createUnsupported(
            query.tail(), "ORDER BY or OFFSET after parentheses that contain LIMIT or OFFSET");
      }
      analyzer = SelectAnalyzer.wrap(scope, terms, query.tail(), query.first());
    }
    tables.checkUnusedTables();
    if (boundary.getUncapturedReferenceCount() > 0) {
      throw boundary.getContext().requireSubplan(query.first());
    }
    return analyzer.toBlock(isOutermost);
  }

  /** Gives the leading columns the listed names. */
  static QueryBlock renameColumns(QueryBlock block, @Nullable ColumnNamesContext names) {
    if (names == null) {
      return block;
    }
    List<OutputColumn> columns = new ArrayList<>(block.getColumns());
    if (names.identifier().size() > columns.size()) {
      throw SqlException.createInvalid(
          SqlState.INVALID_COLUMN_REFERENCE,
          names,
          "the table has " + columns.size() + " column(s), but more names are given");
    }
    for (int i = 0; i < names.identifier().size(); i++) {
      String name = Syntax.getName(names.identifier(i));
      columns.set(
          i,
          switch (columns.get(i)) {
            case OutputColumn.Scalar scalar -> new OutputColumn.Scalar(name, scalar.value());
            case OutputColumn.Items items -> new OutputColumn.Items(name, items.collection());
          });
    }
    return block.withColumns(List.copyOf(columns), false);
  }

  /** Returns the rows of VALUES, whose values may be untyped. */
  static List<List<Expression>> analyzeRows(ExpressionAnalyzer analyzer, ValuesContext values) {
    List<List<Expression>> rows = new ArrayList<>();
    for (RowContext row : values.row()) {
      rows.add(row.expression().stream().map(analyzer::analyze).toList());
      if (rows.getLast().size() != rows.getFirst().size()) {
        throw SqlException.createInvalid(
            row,
            "the rows of VALUES must all have the same length, but have lengths %d and %d"
                .formatted(rows.getFirst().size(), rows.getLast().size()));
      }
    }
    return rows;
  }

  static QueryBlock analyzeTerm(Scope scope, ParserRuleContext term) {
    scope.getContext().countTable(term);
    return switch (term) {
      case QueryContext query -> analyzeUncorrelated(scope, QuerySyntax.of(query), false);
      case ValuesContext values ->
          new DerivedTables(scope.getContext(), values)
              .createValues(analyzeRows(new ExpressionAnalyzer(scope.createChild(), null), values));
      default -> SelectAnalyzer.create(scope, (SelectContext) term, null).toBlock(false);
    };
  }
}
