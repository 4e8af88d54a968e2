package io.docfed.planner.sql;

import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.sql.grammar.SqlParser.CommonTableContext;
import io.docfed.planner.sql.grammar.SqlParser.SetOperationContext;
import io.docfed.planner.sql.grammar.SqlParser.TableContext;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Analyzes one reference to a table of WITH RECURSIVE that reads itself. For one use. */
final class RecursiveTable {
  private final Scope boundary;
  private final AnalysisContext context;
  private final CommonTableContext node;
  private final String name;
  private final DerivedTables derived;

  /** The previous iteration's rows. Null outside the recursive term, and once it has read them. */
  private @Nullable QueryBlock workTable;

  RecursiveTable(Scope enclosing, CommonTableContext node) {
    this.boundary = enclosing.createChild();
    this.context = enclosing.getContext();
    this.node = node;
    this.name = Syntax.getName(node.identifier());
    this.derived = new DerivedTables(context, node);
  }

  /** Returns whether a FROM clause in the tree has an unqualified table of that name. */
  static boolean namesTable(ParserRuleContext tree, String name) {
    return (tree instanceof TableContext table
            && table.name != null
            && table.qualifier() == null
            && Syntax.getName(table.name).equals(name))
        || tree.getRuleContexts(ParserRuleContext.class).stream()
            .anyMatch(child -> namesTable(child, name));
  }

  QueryBlock analyze() {
    QuerySyntax query = QuerySyntax.of(node.query());
    List<SetOperationContext> operations = query.tail().setOperation();
    if (operations.isEmpty() || operations.getLast().UNION() == null) {
      throw createFormError();
    }
    if (query.tail().getChildCount() > operations.size()) {
      throw SqlException.createUnsupported(
          query.tail(), "ORDER BY, LIMIT or OFFSET of a recursive query");
    }
    CommonTables tables =
        new CommonTables(boundary.defineTable(name, this::readWorkTable), query.with());
    QueryBlock seed =
        QueryAnalyzer.renameColumns(
            SetOperationAnalyzer.analyze(
                tables.getScope(), query.first(), operations.subList(0, operations.size() - 1)),
            node.columnNames());
    List<Parameter> slots =
        listValues(seed).stream()
            .map(value -> context.allocateSlot(TypeRules.unconstrain(value.type())))
            .toList();
    List<String> names = seed.getColumns().stream().map(OutputColumn::name).toList();
    Correlation iteration = Correlation.createForRecursion(context);
    workTable =
        derived.createBlock(new PlanNode.BoundRows<>(iteration.getOrCreateRunSlot(), slots), names);
    SetOperationContext union = operations.getLast();
    QueryBlock step =
        iteration.analyze(
            tables.getScope(),
            scope -> QueryAnalyzer.analyzeTerm(scope, QuerySyntax.getContent(union.term())));
    if (workTable != null) {
      throw SqlException.createUnsupported(
          union, "a table in a recursive query that hides its name");
    }
    tables.checkUnusedTables();
    if (boundary.getUncapturedReferenceCount() > 0) {
      throw context.requireSubplan(node);
    }
    return derived.createBlock(
        new PlanNode.RecursiveUnion<>(
            derived.createLeaf(seed),
            derived.createLeaf(convertColumns(step, slots, union)),
            union.ALL() != null,
            iteration.getOrCreateRunSlot(),
            slots),
        names);
  }

  private QueryBlock readWorkTable() {
    QueryBlock rows = workTable;
    if (rows == null) {
      throw createFormError();
    }
    workTable = null;
    return rows;
  }

  private List<Expression> listValues(QueryBlock term) {
    if (term.listValues().size() < term.getColumns().size()) {
      throw SqlException.createUnsupported(node, "a collection as a column of a recursive query");
    }
    return term.listValues();
  }

  /** The first term decides the types, because the recursive one is analyzed with them. */
  private QueryBlock convertColumns(
      QueryBlock step, List<Parameter> slots, SetOperationContext union) {
    List<Expression> values = new ArrayList<>(listValues(step));
    if (values.size() != slots.size()) {
      throw SqlException.createInvalid(
          union,
          "the terms of %s have %d and %d columns"
              .formatted(SqlValues.quote(name), slots.size(), values.size()));
    }
    for (int i = 0; i < values.size(); i++) {
      Expression value = DerivedTables.untypeText(values.get(i));
      DataType type = slots.get(i).type();
      DataType common = TypeRules.getCommonType(List.of(slots.get(i), value), "UNION", union);
      if (!common.equals(type)) {
        throw SqlException.createInvalid(
            SqlState.DATATYPE_MISMATCH,
            union,
            "column %d of %s has the type %s in its first term, but %s overall; add a CAST there"
                .formatted(i + 1, SqlValues.quote(name), type, common));
      }
      values.set(i, new TypeRules(context).convert(value, type, "UNION", union));
    }
    return step.withValues(values);
  }

  private SqlException createFormError() {
    return SqlException.createInvalid(
        SqlState.INVALID_RECURSION,
        node,
        "the recursive query "
            + SqlValues.quote(name)
            + " must be a UNION that reads it exactly once, in its last term");
  }
}
