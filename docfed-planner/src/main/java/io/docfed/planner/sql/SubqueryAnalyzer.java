package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.HeaderField;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.DocumentGrouping;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.Simplifier;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import io.docfed.planner.sql.grammar.SqlParser.SubqueryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes a subquery in an expression. A correlated one is evaluated within the current document
 * if it can be, and otherwise as a subplan of an operator. Any other runs before its statement.
 */
final class SubqueryAnalyzer {
  private final AnalysisContext context;
  private final SubqueryContext node;
  private final @Nullable CorrelatedSubquery correlated;
  private final @Nullable QueryBlock block;
  private final Correlation correlation;

  SubqueryAnalyzer(Scope enclosing, SubqueryContext node) {
    this.context = enclosing.getContext();
    this.node = node;
    QuerySyntax query = QuerySyntax.of(node);
    SelectContext select = query.findOnlySelect();
    correlation = Correlation.create(context);
    if (select == null || context.needsOperators(node)) {
      correlated = null;
      block =
          correlation.analyze(
              enclosing, scope -> QueryAnalyzer.analyzeUncorrelated(scope, query, false));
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
    if (correlated != null) {
      return correlated.testExistence();
    }
    return needsSubplan()
        ? testExistence(Objects.requireNonNull(block))
        : addSubquery(UncorrelatedSubquery.Kind.EXISTS, List.of());
  }

  Expression analyzeScalar() {
    List<Expression> values = getValues(1);
    if (correlated != null) {
      return correlated.selectValue(values.getFirst());
    }
    return needsSubplan()
        ? createCall(
            new OperatorCalls.ScalarSubquery(Objects.requireNonNull(block), correlation),
            values.getFirst().type())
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
        && !correlation.hasArguments()
        && inlined.isPerDocument()
        && inlined.listValues().getFirst() instanceof Identity) {
      return Expressions.isTrue(inlined.buildFilter());
    }
    // The identities of a join's table are tested within its scan, however many the subquery has.
    boolean testsJoinedDocument =
        operator.equals("=")
            && left.size() == 1
            && context.isIdentitySlot(left.getFirst())
            && inlined.isPerDocument()
            && inlined.listValues().getFirst() instanceof Identity;
    return needsSubplan() || testsJoinedDocument
        ? testAny(operator, left, right)
        : Predicates.createPlaceholder(
            operator, left, addSubquery(UncorrelatedSubquery.Kind.SET, right));
  }

  private boolean needsSubplan() {
    return correlation.hasArguments() || context.readsEnclosingRow(Objects.requireNonNull(block));
  }

  /** The result is true if a comparison is true, and otherwise NULL if one is NULL. */
  private Expression testAny(String operator, List<Expression> operands, List<Expression> values) {
    QueryBlock selected = Objects.requireNonNull(block).withValues(values);
    QueryBlock rows =
        selected.hasLimit()
            ? new DerivedTables(context, node).concatenate(List.of(selected))
            : selected;
    context.countCopiedNodes(
        rows.listExpressions().stream().mapToLong(Expressions::countNodes).sum(), node);
    Expression isUnknown = operands.size() == 1 ? testNullOperand(rows, operands.getFirst()) : null;
    Expression comparison =
        Predicates.create(
            operator, operands.stream().map(correlation::capture).toList(), rows.listValues());
    return Expressions.or(
        testExistence(DocumentGrouping.inlineIfCheaper(rows.filter(comparison))),
        Expressions.and(
            Expressions.createNull(DataType.BOOLEAN),
            isUnknown != null ? isUnknown : testExistence(rows.filter(new IsNull(comparison)))));
  }

  /** Neither test reads the operand, so the rows with equal arguments share their results. */
  private Expression testNullOperand(QueryBlock rows, Expression operand) {
    context.countCopies(operand, 1, node);
    Expression isNull = Simplifier.simplifyFilter(new IsNull(rows.listValues().getFirst()));
    return Expressions.or(
        isNull.equals(Expressions.FALSE) ? isNull : testExistence(rows.filter(isNull)),
        Expressions.and(new IsNull(operand), testExistence(rows)));
  }

  private Expression testExistence(QueryBlock rows) {
    return createCall(new OperatorCalls.ExistenceTest(rows, correlation), DataType.BOOLEAN);
  }

  private Expression createCall(OperatorCalls.Operation operation, DataType type) {
    return context
        .getOperatorCalls()
        .createCall(operation, correlation.listArguments(), type, node);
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
    QueryBlock rows = Objects.requireNonNull(block).withValues(values);
    // The reader groups header fields without assembling documents.
    if (kind == UncorrelatedSubquery.Kind.SET
        && rows.isPerDocument()
        && values.stream().allMatch(HeaderField.class::isInstance)) {
      rows = SelectAnalyzer.wrap(new Scope(context), rows, null, node).toDistinctBlock();
    }
    return context.addSubquery(kind, rows).getFirst();
  }
}
