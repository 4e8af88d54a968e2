package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.planner.logical.DocumentGrouping;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import io.docfed.planner.sql.grammar.SqlParser.SubqueryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes a subquery in an expression. A correlated one is evaluated within the current document,
 * and any other runs before its statement.
 */
final class SubqueryAnalyzer {
  private final AnalysisContext context;
  private final SubqueryContext node;
  private final @Nullable CorrelatedSubquery correlated;
  private final @Nullable QueryBlock block;

  SubqueryAnalyzer(Scope enclosing, SubqueryContext node) {
    this.context = enclosing.getContext();
    this.node = node;
    QuerySyntax query = QuerySyntax.of(node);
    SelectContext select = query.findOnlySelect();
    if (select == null) {
      correlated = null;
      block = QueryAnalyzer.analyzeUncorrelated(enclosing, query, false);
      return;
    }
    CommonTables tables = new CommonTables(enclosing, query.with());
    SelectAnalyzer analyzer = SelectAnalyzer.create(tables.getScope(), select, query.tail());
    tables.checkUnusedTables();
    SelectAnalyzer.Clauses clauses = analyzer.getClauses();
    boolean isExpression =
        select.table() == null && clauses.grouping() == null && query.tail().getChildCount() == 0;
    if (isExpression || clauses.scope().getOuterReferenceCount() > 0) {
      correlated = new CorrelatedSubquery(clauses, select);
      block = null;
    } else {
      correlated = null;
      block = analyzer.toBlock(false);
    }
  }

  Expression analyzeExists() {
    return correlated != null
        ? correlated.testExistence()
        : addSubquery(UncorrelatedSubquery.Kind.EXISTS, List.of());
  }

  Expression analyzeScalar() {
    List<Expression> values = getValues(1);
    return correlated != null
        ? correlated.selectValue(values.getFirst())
        : addSubquery(UncorrelatedSubquery.Kind.ROW, values);
  }

  /** Returns {@code operands operator ANY (subquery)}. The operands may be untyped. */
  Expression analyzeAny(PredicateAnalyzer predicates, String operator, List<Expression> operands) {
    List<Expression> values = getValues(operands.size());
    List<Expression> left = new ArrayList<>();
    List<Expression> right = new ArrayList<>();
    for (int i = 0; i < operands.size(); i++) {
      List<Expression> pair =
          predicates.unify(operator, List.of(operands.get(i), values.get(i)), node);
      left.add(pair.getFirst());
      right.add(pair.getLast());
    }
    // A NULL identity on either side would make the result depend on other documents.
    boolean isSameDocument =
        operator.equals("=") && left.size() == 1 && left.getFirst() instanceof Identity;
    if (correlated != null) {
      return isSameDocument && right.getFirst() instanceof Identity
          ? correlated.testMembership()
          : correlated.testAny(Predicates.create(operator, left, right));
    }
    QueryBlock inlined = DocumentGrouping.inline(Objects.requireNonNull(block));
    if (isSameDocument
        && inlined.isPerDocument()
        && inlined.listValues().getFirst() instanceof Identity) {
      return Expressions.isTrue(inlined.buildFilter());
    }
    return Predicates.createPlaceholder(
        operator, left, addSubquery(UncorrelatedSubquery.Kind.SET, right));
  }

  private List<Expression> getValues(int expectedCount) {
    List<OutputColumn> columns =
        correlated != null ? correlated.getColumns() : Objects.requireNonNull(block).getColumns();
    if (columns.size() != expectedCount) {
      throw SqlException.createInvalid(
          node,
          "the subquery must return exactly "
              + (expectedCount == 1 ? "one column" : expectedCount + " columns"));
    }
    List<Expression> values = OutputColumn.listValues(columns);
    if (values.size() < expectedCount) {
      throw SqlException.createUnsupported(node, "a collection as the value of a subquery");
    }
    return values;
  }

  private Parameter addSubquery(UncorrelatedSubquery.Kind kind, List<Expression> values) {
    List<OutputColumn> columns =
        values.stream().<OutputColumn>map(value -> new OutputColumn.Scalar("", value)).toList();
    QueryBlock rows = Objects.requireNonNull(block).withColumns(columns, false);
    // The reader groups header fields without assembling documents.
    if (kind == UncorrelatedSubquery.Kind.SET
        && rows.isPerDocument()
        && values.stream().allMatch(HeaderField.class::isInstance)) {
      rows = SelectAnalyzer.wrap(new Scope(context), rows, null, node).toDistinctBlock();
    }
    return context.addSubquery(kind, rows).getFirst();
  }
}
