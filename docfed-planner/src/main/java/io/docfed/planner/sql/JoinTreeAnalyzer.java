package io.docfed.planner.sql;

import com.google.common.collect.Iterables;
import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.sql.grammar.SqlParser.JoinContext;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import io.docfed.planner.sql.grammar.SqlParser.TableContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a FROM clause into join operators. Each table is a leaf, whose columns are slots. */
final class JoinTreeAnalyzer {
  private final Scope scope;
  private final AnalysisContext context;
  private final OperatorPlacer placer;

  /** The tables before a comma, while a RIGHT or FULL join after it is analyzed without them. */
  private @Nullable PlanNode<QueryBlock> detachedTree;

  private int detachedRelationCount;

  JoinTreeAnalyzer(Scope scope) {
    this.scope = scope;
    this.context = scope.getContext();
    this.placer = new OperatorPlacer(context);
  }

  static boolean isRequired(AnalysisContext context, SelectContext select) {
    return select.table() != null
        && (context.needsOperators(select)
            || isLateral(select.table())
            || select.join().stream().anyMatch(join -> padsLeft(join) || isLateral(join.table())));
  }

  /** Returns the joined rows, in a block without columns. */
  QueryBlock analyze(SelectContext select) {
    PlanNode<QueryBlock> tree = addTable(null, select.table(), null);
    List<JoinContext> joins = select.join();
    for (int i = 0; i < joins.size(); i++) {
      PlanNode<QueryBlock> left = tree;
      if (joins.get(i).JOIN() == null) {
        scope.startJoinTree();
        left = attachDetachedTree(tree);
        if (joins.stream()
            .skip(i + 1)
            .takeWhile(join -> join.JOIN() != null)
            .anyMatch(JoinTreeAnalyzer::padsLeft)) {
          detachedTree = left;
          detachedRelationCount = scope.getRelations().size();
          left = null;
        }
      }
      tree = addTable(left, joins.get(i).table(), joins.get(i));
    }
    QueryBlock.Input input =
        new QueryBlock.Input(attachDetachedTree(tree), context.allocateSlot(DataType.BIGINT));
    scope.setInputOrder(List.of(SortKey.of(input.ordinal(), false)));
    return new QueryBlock(
        new QueryBlock.Source(input, List.of(), Expression.TRUE),
        List.of(),
        null,
        QueryBlock.Output.of(List.of(), false));
  }

  private static boolean isLateral(TableContext table) {
    return table.LATERAL() != null || table.functionName() != null;
  }

  private static boolean padsLeft(JoinContext join) {
    return join.RIGHT() != null || join.FULL() != null;
  }

  private PlanNode<QueryBlock> attachDetachedTree(PlanNode<QueryBlock> tree) {
    PlanNode<QueryBlock> earlier = detachedTree;
    detachedTree = null;
    detachedRelationCount = 0;
    return earlier == null ? tree : createInnerJoin(earlier, tree, Expression.TRUE);
  }

  private PlanNode<QueryBlock> addTable(
      @Nullable PlanNode<QueryBlock> left, TableContext node, @Nullable JoinContext join) {
    Correlation correlation = Correlation.create(context);
    FromTable.Resolver resolver = new FromTable.Resolver(scope);
    FromTable table =
        isLateral(node)
            ? correlation.analyze(scope, lateral -> resolver.resolveOperand(node, lateral))
            : resolver.resolveOperand(node, scope.getParent());
    PlanNode.Query<QueryBlock> leaf = createLeaf(table);
    int identityIndex = leaf.query().listValues().indexOf(table.block().identity());
    Relation relation =
        table
            .relation()
            .withSlots(leaf.slots(), identityIndex < 0 ? null : leaf.slots().get(identityIndex));
    Expression path =
        table.pathParent() == null
            ? Expression.TRUE
            : table.comparePathParent(scope, leaf.slots().get(identityIndex));
    Expression condition = analyzeCondition(relation, node, join);
    List<Expression> lateralReads =
        Stream.concat(correlation.listArguments().stream(), Stream.of(path)).toList();
    checkReferences(List.of(condition), detachedTree, node);
    checkReferences(lateralReads, detachedTree, node);
    if (join != null && padsLeft(join)) {
      checkReferences(lateralReads, left, node);
    }
    if (left == null || join == null) {
      return supplyArguments(leaf, correlation, node).filter(path);
    }
    if (lateralReads.stream().noneMatch(read -> Expressions.readsSlot(read, left.slots()))) {
      return createJoin(
          left, supplyArguments(leaf, correlation, node).filter(path), condition, join);
    }
    if (!correlation.hasArguments()) {
      return createJoin(left, leaf, Expressions.and(path, condition), join);
    }
    SubplanBuilder subplan = new SubplanBuilder(context, leaf.query(), correlation, node);
    if (join.LEFT() == null) {
      return placer.filter(
          subplan.createApply(
              PlanNode.Apply.Kind.INNER,
              left,
              correlation.listArguments(),
              leaf.slots(),
              Expression.TRUE),
          condition);
    }
    Expression captured =
        Expressions.transform(
            condition,
            part ->
                part instanceof Parameter && left.slots().contains(part)
                    ? correlation.capture(part)
                    : part);
    return subplan.createApply(
        PlanNode.Apply.Kind.LEFT, left, correlation.listArguments(), leaf.slots(), captured);
  }

  /** The leaf has the table's scalar columns, and then its identity if they lack it. */
  private PlanNode.Query<QueryBlock> createLeaf(FromTable table) {
    QueryBlock block = table.block();
    String prefix = table.relation().getAlias() + ".";
    List<OutputColumn> columns = new ArrayList<>();
    for (OutputColumn column : block.getColumns()) {
      if (column instanceof OutputColumn.Scalar(String name, Expression value)) {
        columns.add(new OutputColumn.Scalar(prefix + name, value));
      }
    }
    if (block.identity() != null && !block.listValues().contains(block.identity())) {
      columns.add(
          new OutputColumn.Scalar(prefix + context.getSchema().identityName(), block.identity()));
    }
    List<Expression> values = OutputColumn.listValues(columns);
    List<Parameter> slots = context.allocateSlots(values);
    if (table.kind() == FromTable.Kind.PER_DOCUMENT) {
      List<Expression> primaryKey =
          new ArrayList<>(List.of(slots.get(values.indexOf(block.identity()))));
      block
          .source()
          .joins()
          .forEach(
              join ->
                  primaryKey.add(slots.get(values.indexOf(Expressions.getKey(join.variable())))));
      slots.forEach(slot -> context.setPrimaryKey(slot, primaryKey));
    }
    return new PlanNode.Query<>(block.withColumns(List.copyOf(columns), false), slots);
  }

  /** Adds the relation to the scope, and returns the condition of USING or ON. */
  private Expression analyzeCondition(
      Relation relation, TableContext node, @Nullable JoinContext join) {
    UsingClause using = new UsingClause(scope, join);
    if (join != null && padsLeft(join)) {
      scope.getRelations().stream()
          .skip(detachedRelationCount)
          .forEach(Relation::markPaddedByOperator);
    }
    if (join != null && (join.LEFT() != null || join.FULL() != null)) {
      relation.markPaddedByOperator();
    }
    scope.add(relation, node);
    Expression equalities = Expressions.and(using.mergeColumns(relation, _ -> {}));
    return join == null || join.expression() == null
        ? equalities
        : scope.analyzeJoinCondition(
            () -> new ExpressionAnalyzer(scope, null).analyzeCondition(join.expression()));
  }

  private static void checkReferences(
      List<Expression> reads, @Nullable PlanNode<QueryBlock> excluded, TableContext node) {
    if (excluded != null
        && reads.stream().anyMatch(read -> Expressions.readsSlot(read, excluded.slots()))) {
      throw SqlException.createInvalid(
          SqlState.INVALID_COLUMN_REFERENCE,
          node,
          "a table in a RIGHT or FULL join cannot depend on the other side, nor on a table before a comma");
    }
  }

  /** Returns the rows of a table that reads no earlier table, but perhaps an enclosing query. */
  private PlanNode<QueryBlock> supplyArguments(
      PlanNode.Query<QueryBlock> leaf, Correlation correlation, TableContext node) {
    if (!correlation.hasArguments()) {
      return leaf;
    }
    PlanNode<QueryBlock> oneRow = new PlanNode.Values<>(List.of(List.of()), List.of());
    return new SubplanBuilder(context, leaf.query(), correlation, node)
        .createApply(
            PlanNode.Apply.Kind.INNER,
            oneRow,
            correlation.listArguments(),
            leaf.slots(),
            Expression.TRUE);
  }

  private PlanNode<QueryBlock> createJoin(
      PlanNode<QueryBlock> left,
      PlanNode<QueryBlock> right,
      Expression condition,
      JoinContext join) {
    if (join.RIGHT() != null) {
      return createOuterJoin(PlanNode.Join.Kind.LEFT, right, left, condition);
    }
    return join.LEFT() == null && join.FULL() == null
        ? createInnerJoin(left, right, condition)
        : createOuterJoin(
            join.FULL() == null ? PlanNode.Join.Kind.LEFT : PlanNode.Join.Kind.FULL,
            left,
            right,
            condition);
  }

  private PlanNode<QueryBlock> createInnerJoin(
      PlanNode<QueryBlock> left, PlanNode<QueryBlock> right, Expression condition) {
    Map<Boolean, List<Expression>> byCalls =
        Expressions.getConjuncts(condition).stream()
            .collect(Collectors.partitioningBy(Expressions::hasOperatorResult));
    return placer.filter(
        new PlanNode.Join<>(
            PlanNode.Join.Kind.INNER,
            left,
            right,
            List.of(),
            Expressions.and(byCalls.getOrDefault(false, List.of()))),
        Expressions.and(byCalls.getOrDefault(true, List.of())));
  }

  /** A call in the condition becomes a column of the one side that it reads. */
  private PlanNode<QueryBlock> createOuterJoin(
      PlanNode.Join.Kind kind,
      PlanNode<QueryBlock> left,
      PlanNode<QueryBlock> right,
      Expression condition) {
    Expression call =
        Iterables.getFirst(OperatorPlacer.listInnermostCalls(List.of(condition)), null);
    if (call == null) {
      return new PlanNode.Join<>(kind, left, right, List.of(), condition);
    }
    boolean readsLeft = Expressions.readsSlot(call, left.slots());
    if (readsLeft == Expressions.readsSlot(call, right.slots())
        && (readsLeft
            || context.getOperatorCalls().findOperation(call)
                instanceof OperatorCalls.RandomNumber)) {
      throw SqlException.createUnsupported(
          context.getOperatorCalls().getNode(call),
          "random(), or a subquery that reads both sides, in the condition of an outer join; use LATERAL");
    }
    BlockStage.Rows side =
        placer.attach(new BlockStage.Rows(readsLeft ? left : right, Map.of()), List.of(call));
    return createOuterJoin(
        kind,
        readsLeft ? side.root() : left,
        readsLeft ? right : side.root(),
        side.rewrite(condition));
  }
}
