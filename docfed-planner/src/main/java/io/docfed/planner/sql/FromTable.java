package io.docfed.planner.sql;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.docfed.model.SqlState;
import io.docfed.model.Suggestions;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.planner.logical.DocumentGrouping;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.ItemJoin;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.sql.grammar.SqlParser.IdentifierContext;
import io.docfed.planner.sql.grammar.SqlParser.TableContext;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * A resolved table of a FROM clause.
 *
 * @param block yields the table's rows
 * @param pathParent the document that a path such as {@code d.items} starts from
 */
record FromTable(
    Kind kind,
    Relation relation,
    QueryBlock block,
    @Nullable Relation pathParent,
    ParserRuleContext node) {
  /** How a table's rows combine with those of the other tables. */
  enum Kind {
    /** Each row lies within one document. */
    PER_DOCUMENT,
    /** One row, whose values are the same throughout the statement. */
    CONSTANT,
    VALUES,
    /** The rows are the output of another query's pipeline, which only an operator can join. */
    PIPELINE
  }

  /**
   * Returns the condition that the table's identity is that of the document where its path starts.
   */
  Expression comparePathParent(Scope scope, Expression identity) {
    Relation parent = Objects.requireNonNull(pathParent);
    Expression parentIdentity = Objects.requireNonNull(parent.findIdentity());
    OutputColumn.Scalar column =
        Streams.stream(Iterables.filter(parent.getColumns(), OutputColumn.Scalar.class))
            .filter(scalar -> scalar.value().equals(parentIdentity))
            .findFirst()
            .orElseGet(() -> new OutputColumn.Scalar("", parentIdentity));
    return Predicates.create("=", identity, scope.readValue(parent, column));
  }

  /** Resolves the tables of one scope. */
  record Resolver(Scope scope) {
    /** Resolves a table that is joined with others. */
    FromTable resolve(TableContext table) {
      QueryBlock derived = analyzeDerived(table, scope.getParent());
      if (derived == null) {
        return resolveStored(table);
      }
      FromTable result = tryJoinable(getAlias(table), DocumentGrouping.inline(derived), table);
      if (result != null) {
        return result;
      }
      if (!derived.isOneAggregatedRow() || scope.getContext().readsEnclosingRow(derived)) {
        throw scope.getContext().requireJoinOperators(table);
      }
      Iterator<Parameter> slots =
          scope.getContext().addSubquery(UncorrelatedSubquery.Kind.ROW, derived).iterator();
      List<OutputColumn> columns = OutputColumn.mapValues(derived.getColumns(), _ -> slots.next());
      return create(Kind.CONSTANT, getAlias(table), derived.withColumns(columns, false), table);
    }

    /**
     * Resolves an input of a join operator. A derived table sees the names of the enclosing scope.
     */
    FromTable resolveOperand(TableContext table, Scope enclosing) {
      QueryBlock derived = analyzeDerived(table, enclosing);
      return derived == null
          ? resolveStored(table)
          : create(
              Kind.PIPELINE, getAlias(table), DocumentGrouping.inlineIfCheaper(derived), table);
    }

    /** See {@link FromClause} for isProjection. */
    FromTable resolveOnlyTable(TableContext table, boolean isProjection) {
      QueryBlock derived = analyzeDerived(table, scope.getParent());
      return derived == null
          ? resolveStored(table)
          : resolveOnlyBlock(getAlias(table), derived, isProjection, table);
    }

    FromTable resolveOnlyBlock(
        String alias, QueryBlock block, boolean isProjection, ParserRuleContext node) {
      FromTable result = tryJoinable(alias, DocumentGrouping.inlineIfCheaper(block), node);
      if (result != null) {
        return result;
      }
      // A filter, order or grouping applies after the limit, and so needs a stage of its own.
      QueryBlock rows =
          block.hasLimit() && !isProjection
              ? new DerivedTables(scope.getContext(), node).concatenate(List.of(block))
              : block;
      return create(Kind.PIPELINE, alias, rows, node);
    }

    private @Nullable FromTable tryJoinable(
        String alias, QueryBlock block, ParserRuleContext node) {
      if (block.isPerDocument()) {
        return create(Kind.PER_DOCUMENT, alias, block, node);
      }
      QueryBlock.Input input = block.source().input();
      if (input == null
          || !(input.root() instanceof PlanNode.Values<QueryBlock> list)
          || !block.groupings().isEmpty()
          || block.hasLimit()
          || !block.source().condition().equals(Expression.TRUE)) {
        return null;
      }
      if (list.rows().size() > 1) {
        return create(Kind.VALUES, alias, block, node);
      }
      Map<Expression, Expression> values = new HashMap<>();
      for (int i = 0; i < list.slots().size(); i++) {
        values.put(list.slots().get(i), list.rows().getFirst().get(i));
      }
      List<OutputColumn> columns =
          OutputColumn.mapValues(block.getColumns(), value -> Expressions.replace(value, values));
      return create(Kind.CONSTANT, alias, block.withColumns(columns, false), node);
    }

    private static FromTable create(
        Kind kind, String alias, QueryBlock block, ParserRuleContext node) {
      block.listValues().forEach(value -> AnalysisContext.checkDepth(value, node));
      Relation relation =
          new Relation(
              alias, block.getColumns(), Set.of(), block.output().isDocument(), block.identity());
      if (node instanceof TableContext table && table.functionName() != null) {
        relation.markFunction();
      }
      return new FromTable(kind, relation, block, null, node);
    }

    /** Returns null for a stored table. */
    private @Nullable QueryBlock analyzeDerived(TableContext table, Scope enclosing) {
      scope.getContext().countTable(table);
      if (table.functionName() != null) {
        Syntax.checkCatalogSchema(table.qualifier());
        QueryBlock rows =
            TableFunctionAnalyzer.analyze(
                enclosing, Syntax.getName(table.functionName()), table.row().expression(), table);
        return QueryAnalyzer.renameColumns(
            rows.withColumns(
                List.of(
                    new OutputColumn.Scalar(
                        Syntax.getName(table.functionName()).startsWith("jsonb_")
                            ? "value"
                            : getAlias(table),
                        rows.listValues().getFirst())),
                false),
            table.columnNames());
      }
      QueryBlock block =
          table.query() != null
              ? QueryAnalyzer.analyzeUncorrelated(enclosing, QuerySyntax.of(table.query()), false)
              : table.qualifier() == null
                  ? scope.findCommonTable(Syntax.getName(table.name))
                  : null;
      if (block == null && table.columnNames() != null) {
        throw SqlException.createUnsupported(
            table.columnNames(), "column names for a stored table");
      }
      return block == null ? null : QueryAnalyzer.renameColumns(block, table.columnNames());
    }

    private FromTable resolveStored(TableContext table) {
      AnalysisContext context = scope.getContext();
      Relation parent = findPathParent(table);
      Fragment fragment =
          parent == null ? findFragment(table.name) : findCollection(parent, table.name);
      if (parent == null) {
        context.recordNamedTable(fragment);
      }
      Variable variable = fragment.isHeader() ? null : context.createVariable(fragment);
      List<ItemJoin> joins =
          variable == null
              ? List.of()
              : List.of(new ItemJoin(variable, false, Expression.TRUE, Expression.TRUE));
      Relation relation = Relation.createStored(getAlias(table), variable, context.getAccess());
      QueryBlock block =
          new QueryBlock(
              new QueryBlock.Source(null, joins, Expression.TRUE),
              List.of(),
              new Identity(context.getSchema().identityType()),
              QueryBlock.Output.of(relation.getColumns(), relation.isDocument()));
      return new FromTable(Kind.PER_DOCUMENT, relation, block, parent, table);
    }

    private static String getAlias(TableContext table) {
      ParserRuleContext name =
          table.alias != null
              ? table.alias
              : table.name != null ? table.name : table.functionName();
      return name == null
          ? "subquery at " + table.getStart().getStartIndex()
          : Syntax.getName(name);
    }

    private @Nullable Relation findPathParent(TableContext table) {
      if (table.qualifier() == null) {
        return null;
      }
      List<IdentifierContext> names = table.qualifier().identifier();
      String last = Syntax.getName(names.getLast());
      if (last.equals(Syntax.SCHEMA_NAME)
          && (names.size() > 1 || scope.findRelation(last) == null)) {
        Syntax.checkSchema(names);
        return null;
      }
      return scope.getRelation(table.qualifier());
    }

    private Fragment findCollection(Relation parent, IdentifierContext node) {
      String name = Syntax.getName(node);
      if (parent.isHidden(name)) {
        throw Scope.createForbiddenError(node, name);
      }
      if (parent.findIdentity() == null) {
        throw SqlException.createUnsupported(
            node, "a path from a derived table whose rows are not plain documents");
      }
      List<OutputColumn> collections =
          parent.getColumns().stream().filter(OutputColumn.Items.class::isInstance).toList();
      for (OutputColumn column : collections) {
        if (column.name().equals(name)) {
          return ((OutputColumn.Items) column).collection();
        }
      }
      throw collections.isEmpty()
          ? SqlException.createInvalid(
              SqlState.UNDEFINED_TABLE, node, parent.getAlias() + " holds no collections")
          : createNameError(
              "collection", node, collections.stream().map(OutputColumn::name).toList());
    }

    private Fragment findFragment(IdentifierContext node) {
      String name = Syntax.getName(node);
      DocumentAccess access = scope.getContext().getAccess();
      Schema schema = access.getSchema();
      for (Fragment fragment : schema.fragments()) {
        if (fragment.name().equals(name)) {
          if (!access.isVisible(fragment)) {
            throw Scope.createForbiddenError(node, name);
          }
          return fragment;
        }
      }
      throw createNameError(
          "table",
          node,
          schema.fragments().stream().filter(access::isVisible).map(Fragment::name).toList());
    }

    private static SqlException createNameError(
        String subject, IdentifierContext node, List<String> candidates) {
      String name = Syntax.getName(node);
      return SqlException.createInvalid(
          SqlState.UNDEFINED_TABLE,
          node,
          "the %s %s does not exist%s"
              .formatted(
                  subject, SqlValues.quote(name), Suggestions.suggestName(name, candidates)));
    }
  }
}
