package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Variable;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.ItemJoin;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.Simplifier;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.sql.grammar.SqlParser.ComparisonContext;
import io.docfed.planner.sql.grammar.SqlParser.ConjunctionContext;
import io.docfed.planner.sql.grammar.SqlParser.JoinContext;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * The FROM and WHERE clauses of one SELECT.
 *
 * <p>Stored tables, and derived tables whose rows lie within one document, are joined within each
 * document. If any other derived table is the only table, the SELECT continues its pipeline. All
 * other clauses are the work of {@link JoinTreeAnalyzer}.
 */
final class FromClause {
  private final Scope scope;
  private final AnalysisContext context;
  private final ParserRuleContext node;
  private final TableLinks links;
  private final List<ItemJoin> joins = new ArrayList<>();
  private final List<Expression> conditions = new ArrayList<>();
  private final Map<Relation, FromTable> valuesTables = new LinkedHashMap<>();
  private final List<Expression> outerConditions = new ArrayList<>();
  private @Nullable QueryBlock pipeline;
  private boolean isJoinTree;
  private List<SortKey> order = List.of();
  private List<AnalysisContext.ParameterUse> whereParameterUses = List.of();

  /** With isProjection, the SELECT returns one row for each row of its only table, in order. */
  FromClause(Scope scope, SelectContext select, boolean isProjection) {
    this(scope, select);
    isJoinTree = JoinTreeAnalyzer.isRequired(context, select);
    if (isJoinTree) {
      pipeline = new JoinTreeAnalyzer(scope).analyze(select);
    } else {
      addTables(select, isProjection);
    }
    if (select.where != null) {
      int useCount = context.getParameterUseCount();
      conditions.add(new ExpressionAnalyzer(scope, null).analyzeCondition(select.where));
      whereParameterUses = context.removeParameterUses(useCount);
      findEqualities(select.where).forEach(pair -> links.link(pair.getFirst(), pair.getLast()));
    }
    valuesTables.forEach(this::resolveValues);
    countOuterJoinCopies();
    if (!isJoinTree) {
      scope.setInputOrder(pipeline != null ? pipeline.output().sortKeys() : order);
    }
  }

  /** Reads the rows of an analyzed query. */
  FromClause(Scope scope, QueryBlock block, boolean isProjection, ParserRuleContext node) {
    this(scope, node);
    addTable(new FromTable.Resolver(scope).resolveOnlyBlock("", block, isProjection, node), null);
    valuesTables.forEach(this::resolveValues);
  }

  private FromClause(Scope scope, ParserRuleContext node) {
    this.scope = scope;
    this.context = scope.getContext();
    this.node = node;
    this.links = new TableLinks(context);
  }

  /** Returns the uses in WHERE, which PostgreSQL analyzes after the select list. */
  List<AnalysisContext.ParameterUse> getWhereParameterUses() {
    return whereParameterUses;
  }

  TableLinks getLinks() {
    return links;
  }

  List<ItemJoin> getJoins() {
    return joins;
  }

  /** Returns whether the rows come from another query's grouping, limit or list. */
  boolean continuesPipeline() {
    return pipeline != null;
  }

  boolean isJoinTree() {
    return isJoinTree;
  }

  Expression getCondition() {
    return Expressions.and(conditions);
  }

  /** Returns the rows in the order that a derived table gives them. Its columns are arbitrary. */
  QueryBlock toBlock() {
    if (pipeline != null || links.isEmpty()) {
      return (pipeline != null ? pipeline : new DerivedTables(context, node).createOneRow())
          .filter(getCondition());
    }
    return new QueryBlock(
        new QueryBlock.Source(null, List.copyOf(joins), getCondition()),
        List.of(),
        new Identity(context.getSchema().identityType()),
        new QueryBlock.Output(
            List.of(), false, order, QueryBlock.NO_ROW_COUNT, QueryBlock.NO_ROW_COUNT));
  }

  private void addTables(SelectContext select, boolean isProjection) {
    FromTable.Resolver resolver = new FromTable.Resolver(scope);
    if (select.table() != null) {
      addTable(
          select.join().isEmpty()
              ? resolver.resolveOnlyTable(select.table(), isProjection)
              : resolver.resolve(select.table()),
          null);
    }
    for (JoinContext join : select.join()) {
      if (join.JOIN() == null) {
        scope.startJoinTree();
      }
      addTable(resolver.resolve(join.table()), join);
    }
  }

  private void addTable(FromTable table, @Nullable JoinContext join) {
    Relation relation = table.relation();
    QueryBlock block = table.block();
    boolean isOuter = join != null && join.LEFT() != null;
    if (isOuter && links.isEmpty()) {
      throw context.requireJoinOperators(table.node());
    }
    List<Relation> linked = new ArrayList<>();
    List<Expression> joinConditions = new ArrayList<>();
    Relation parent = table.pathParent();
    if (parent != null
        && !(parent.findIdentity() instanceof Identity && scope.sharesDocument(parent))) {
      joinConditions.add(
          table.comparePathParent(scope, Objects.requireNonNull(relation.findIdentity())));
    } else if (parent != null) {
      linked.add(parent);
      Expression presence = scope.substitute(parent.getPresence());
      joinConditions.add(presence);
      context.countCopies(presence, 1, table.node());
    }
    UsingClause using = new UsingClause(scope, join);
    if (table.kind() != FromTable.Kind.CONSTANT) {
      // Only a join with single rows keeps a table's order.
      boolean isFirst = links.isEmpty() && valuesTables.isEmpty();
      order =
          isFirst && table.kind() == FromTable.Kind.PER_DOCUMENT
              ? block.output().sortKeys()
              : List.of();
    }
    scope.add(relation, table.node());
    switch (table.kind()) {
      case PER_DOCUMENT -> links.add(relation, table.node());
      case VALUES -> valuesTables.put(relation, table);
      case PIPELINE -> pipeline = block;
      case CONSTANT -> {}
    }
    joinConditions.addAll(using.mergeColumns(relation, linked::add));
    if (join != null && join.expression() != null) {
      joinConditions.add(
          scope.analyzeJoinCondition(
              () -> new ExpressionAnalyzer(scope, null).analyzeCondition(join.expression())));
      for (List<Relation> pair :
          scope.analyzeJoinCondition(() -> findEqualities(join.expression()))) {
        if (!isOuter) {
          links.link(pair.getFirst(), pair.getLast());
        } else if (pair.contains(relation)) {
          pair.stream().filter(other -> !other.equals(relation)).forEach(linked::add);
        }
      }
    }
    // An outer join keeps every row to its left, so it cannot link two of those tables.
    linked.stream()
        .limit(isOuter ? 1 : linked.size())
        .forEach(other -> links.link(relation, other));
    List<ItemJoin> tableJoins = List.of();
    if (table.kind() == FromTable.Kind.PER_DOCUMENT) {
      tableJoins = block.source().joins();
      // The table's own filter guards the columns that the join's condition reads.
      joinConditions.addFirst(block.source().condition());
    }
    if (isOuter && linked.isEmpty() && table.kind() == FromTable.Kind.PER_DOCUMENT) {
      throw context.requireJoinOperators(table.node());
    }
    if (isOuter) {
      addOuterJoin(table, tableJoins, Expressions.and(joinConditions));
    } else {
      joins.addAll(tableJoins);
      conditions.addAll(joinConditions);
    }
  }

  private void addOuterJoin(FromTable table, List<ItemJoin> tableJoins, Expression condition) {
    if (tableJoins.size() > 1
        || tableJoins.stream().anyMatch(ItemJoin::outer)
        || Expressions.hasOperatorResult(condition)) {
      throw context.requireJoinOperators(table.node());
    }
    Variable variable = tableJoins.isEmpty() ? null : tableJoins.getFirst().variable();
    context.countOuterJoin(table.node());
    table.relation().markOuterJoined(Simplifier.simplifyFilter(condition), variable);
    scope.clearSubqueries();
    if (table.kind() != FromTable.Kind.VALUES) {
      outerConditions.add(condition);
    }
    if (variable != null) {
      joins.add(new ItemJoin(variable, true, condition, Expression.TRUE));
    }
  }

  /** A list is a pipeline if it is all that the SELECT reads, and otherwise a look-up. */
  private void resolveValues(Relation relation, FromTable table) {
    if (scope.getRelations().size() == 1 && scope.getOuterReferenceCount() == 0) {
      pipeline = table.block();
      return;
    }
    ValuesJoin join =
        new ValuesJoin(
            (PlanNode.Values<QueryBlock>)
                Objects.requireNonNull(table.block().source().input()).root(),
            relation.isPadded() ? relation.getPresence() : getCondition(),
            table.node());
    if (valuesTables.size() > 1
        || (join.isKeyedByItem() && outerConditions.stream().anyMatch(join::isReadBy))) {
      throw context.requireJoinOperators(table.node());
    }
    scope.addReplacements(join.getReplacements(context));
    conditions.replaceAll(scope::substitute);
    joins.replaceAll(
        item ->
            new ItemJoin(
                item.variable(),
                item.outer(),
                scope.substitute(item.condition()),
                item.postFilter()));
  }

  /** Each outer join can repeat, in the document filter, the conditions that read padded items. */
  private void countOuterJoinCopies() {
    List<ItemJoin> outerJoins = joins.stream().filter(ItemJoin::outer).toList();
    Stream.concat(
            Expressions.getConjuncts(getCondition()).stream(),
            outerJoins.stream().map(ItemJoin::condition))
        .filter(
            condition ->
                outerJoins.stream()
                    .anyMatch(join -> Expressions.readsVariable(condition, join.variable())))
        .forEach(condition -> context.countCopies(condition, (1 << outerJoins.size()) - 1, node));
  }

  /** Returns the pairs of relations whose identities the conjuncts of a condition equate. */
  private List<List<Relation>> findEqualities(ParserRuleContext condition) {
    return switch (Syntax.unwrap(condition)) {
      case ConjunctionContext conjunction ->
          conjunction.negation().stream().flatMap(part -> findEqualities(part).stream()).toList();
      case ComparisonContext comparison
          when comparison.operator.getText().equals("=") && comparison.quantified() == null -> {
        Relation left = scope.findIdentityRelation(comparison.predicate(0));
        Relation right = scope.findIdentityRelation(comparison.predicate(1));
        yield left == null || right == null ? List.of() : List.of(List.of(left, right));
      }
      default -> List.of();
    };
  }
}
