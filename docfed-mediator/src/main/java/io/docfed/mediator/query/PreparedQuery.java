package io.docfed.mediator.query;

import com.google.common.base.Suppliers;
import io.docfed.mediator.read.Projection;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.Expression.ItemField;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.Fragment;
import io.docfed.planner.logical.DerivedInput;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.ItemJoin;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.sql.DocumentAccess;
import io.docfed.planner.sql.SecurityBarrier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Everything about a plan's execution that does not depend on the request. Immutable.
 *
 * <p>Rows pass between the last operators as tuples: the sort keys, the scalar columns (none for
 * whole documents), and last the document, if the row shows one.
 */
final class PreparedQuery {
  private final SelectPlan plan;
  private final @Nullable PlanNode<PreparedQuery> inputRoot;
  private final List<PreparedQuery> branches;
  private final List<ItemAggregate> rowAggregates;
  private final DocumentAccess access;
  private final List<Expression> tupleExpressions;
  private final List<ResultColumn> columns;
  private final Projection rowProjection;
  private final Projection outputProjection;
  private final ScanOrder scanOrder;
  private final RowFormat rowFormat;
  private final List<Expression> fallibleConstants;

  private final Predicate<Expression.Parameter> isConstantSlot;
  private final Supplier<RowKeys> rowKeys = Suppliers.memoize(() -> new RowKeys(plan()));

  /** Requests mostly repeat maxItems, and caches then find the projection by its identity. */
  private volatile @Nullable LimitedProjection lastProjection;

  private record LimitedProjection(int maxItems, Projection output, Projection withRowFields) {}

  /** Only a slot that passes isConstantSlot has a value by which a fetch can filter. */
  PreparedQuery(
      SelectPlan plan, DocumentAccess access, Predicate<Expression.Parameter> isConstantSlot) {
    this.isConstantSlot = isConstantSlot;
    this.plan = plan;
    this.access = access;
    DerivedInput input = plan.input();
    inputRoot =
        input == null
            ? null
            : input
                .root()
                .transform(
                    leaf -> new PreparedQuery(leaf, access, isConstantSlot),
                    UnaryOperator.identity());
    branches = inputRoot == null ? List.of() : inputRoot.listQueries();
    List<Expression> expressions = new ArrayList<>();
    plan.sortKeys().forEach(key -> expressions.add(key.expression()));
    for (OutputColumn column : plan.columns()) {
      if (column instanceof OutputColumn.Scalar scalar && !plan.wholeDocuments()) {
        expressions.add(scalar.value());
      }
    }
    if (plan.documentId() != null) {
      expressions.add(plan.documentId());
    }
    tupleExpressions = List.copyOf(expressions);
    columns =
        plan.columns().stream()
            .map(
                column ->
                    switch (column) {
                      case OutputColumn.Scalar(String name, Expression value) ->
                          new ResultColumn(name, value.type());
                      case OutputColumn.Items(String name, Fragment items) ->
                          new ResultColumn(name, null, access.getVisibleFields(items));
                    })
            .toList();
    rowProjection = createRowProjection();
    outputProjection =
        plan.wholeDocuments() ? projectWholeDocument(access) : projectColumns(plan, access);
    scanOrder = ScanOrder.choose(plan);
    rowFormat = new RowFormat(plan, access.getSchema().getHeader());
    rowAggregates =
        listRowNodes().stream()
            .filter(ItemAggregate.class::isInstance)
            .map(ItemAggregate.class::cast)
            .distinct()
            .toList();
    fallibleConstants =
        access.restrictsRows() && plan.filter() != null
            ? SecurityBarrier.listFallibleConstants(plan.filter())
            : List.of();
  }

  static Projection projectWholeDocument(DocumentAccess access) {
    return new Projection(
        access.getVisibleFields(access.getSchema().getHeader()),
        projectItems(access.getVisibleCollections(), access));
  }

  /** Returns the query of a rewritten plan, whose slots from firstRowSlot on vary by row. */
  PreparedQuery withPlan(SelectPlan rewritten, int firstRowSlot) {
    return new PreparedQuery(
        rewritten, access, slot -> slot.index() < firstRowSlot && isConstantSlot.test(slot));
  }

  SelectPlan plan() {
    return plan;
  }

  /** Returns the operators of the derived input, which the plan must have. */
  PlanNode<PreparedQuery> getInput() {
    return Objects.requireNonNull(inputRoot);
  }

  /** Returns the queries at the leaves of the derived input. */
  List<PreparedQuery> getBranches() {
    return branches;
  }

  /** Returns the aggregates over a document's items that are evaluated on joined rows. */
  List<ItemAggregate> getRowAggregates() {
    return rowAggregates;
  }

  DocumentAccess getAccess() {
    return access;
  }

  List<Expression> getTupleExpressions() {
    return tupleExpressions;
  }

  List<ResultColumn> getColumns() {
    return columns;
  }

  ScanOrder scanOrder() {
    return scanOrder;
  }

  /** Returns whether a row's sort key may depend on other rows, as an ordinal or aggregate does. */
  boolean hasDependentSortKey() {
    if (plan.input() != null || plan.groupings().size() > 1) {
      return true;
    }
    List<Expression> aggregateSlots =
        plan.groupings().stream()
            .flatMap(grouping -> grouping.aggregates().stream())
            .<Expression>map(Grouping.Aggregate::slot)
            .toList();
    return plan.sortKeys().stream()
        .anyMatch(key -> Expressions.contains(key.expression(), aggregateSlots::contains));
  }

  RowKeys getRowKeys() {
    return rowKeys.get();
  }

  RowFormat getRowFormat() {
    return rowFormat;
  }

  /** Returns the expressions to evaluate before any document is read. */
  List<Expression> getFallibleConstants() {
    return fallibleConstants;
  }

  /** Returns everything that the statement may read. */
  List<Projection> listProjections() {
    List<Projection> projections = new ArrayList<>();
    branches.forEach(branch -> projections.addAll(branch.listProjections()));
    Expression filter = plan.filter();
    if (filter != null) {
      projections.addAll(
          List.of(Projection.readBy(access.getSchema(), List.of(filter)), rowProjection));
    }
    if (plan.documentId() != null) {
      projections.add(outputProjection);
    }
    return projections;
  }

  /** Returns what the joins, keys and scalar columns read. */
  Projection getRowProjection() {
    return rowProjection;
  }

  /**
   * Returns what the output shows of a row's document.
   *
   * @param includesRowFields whether the same fetch also serves the header fields of {@link
   *     #rowProjection}
   */
  Projection getOutputProjection(int maxItems, boolean includesRowFields) {
    LimitedProjection last = lastProjection;
    if (last == null || last.maxItems() != maxItems) {
      last =
          new LimitedProjection(
              maxItems,
              limitProjection(outputProjection, maxItems),
              limitProjection(rowProjection, maxItems));
      lastProjection = last;
    }
    return includesRowFields && !plan().wholeDocuments() ? last.withRowFields() : last.output();
  }

  private Projection limitProjection(Projection header, int maxItems) {
    List<Projection.Items> collections = new ArrayList<>();
    for (Projection.Items items : outputProjection.collections()) {
      collections.add(
          new Projection.Items(items.collection(), items.fields(), Expression.TRUE, maxItems));
    }
    return new Projection(header.headerFields(), collections);
  }

  private static Projection projectColumns(SelectPlan plan, DocumentAccess access) {
    Set<Fragment> shown = new HashSet<>();
    for (OutputColumn column : plan.columns()) {
      if (column instanceof OutputColumn.Items items) {
        shown.add(items.collection());
      }
    }
    return new Projection(
        List.of(),
        projectItems(
            access.getVisibleCollections().stream().filter(shown::contains).toList(), access));
  }

  private static List<Projection.Items> projectItems(
      List<Fragment> collections, DocumentAccess access) {
    return collections.stream()
        .map(
            items ->
                new Projection.Items(
                    items, access.getVisibleFields(items), Expression.TRUE, Integer.MAX_VALUE))
        .toList();
  }

  /**
   * Returns whether no other variable reads the variable's collection, so its fetch may be
   * filtered.
   */
  boolean isOnlyReader(Variable variable) {
    Predicate<Expression> isOtherReader =
        node -> {
          Variable other = findVariable(node);
          return other != null
              && other.collection().equals(variable.collection())
              && !other.equals(variable);
        };
    return listRowExpressions().stream()
        .noneMatch(expression -> Expressions.contains(expression, isOtherReader));
  }

  /** Returns the expressions that are evaluated on joined rows. */
  List<Expression> listRowExpressions() {
    List<Expression> expressions =
        new ArrayList<>(
            plan.groupings().isEmpty()
                ? tupleExpressions
                : plan.groupings().getFirst().getInputs());
    for (ItemJoin join : plan.joins()) {
      expressions.addAll(
          List.of(Expressions.getKey(join.variable()), join.condition(), join.postFilter()));
    }
    return expressions;
  }

  private List<Expression> listRowNodes() {
    return listRowExpressions().stream()
        .flatMap(expression -> Expressions.flatten(expression).stream())
        .toList();
  }

  private Projection createRowProjection() {
    Projection projection = Projection.readBy(access.getSchema(), listRowExpressions());
    return new Projection(
        projection.headerFields(),
        projection.collections().stream()
            .map(
                items ->
                    new Projection.Items(
                        items.collection(),
                        items.fields(),
                        findItemFilter(items.collection()),
                        items.maxItems()))
            .toList());
  }

  /** Returns the part of its only reader's condition that the fetch of a collection can apply. */
  private Expression findItemFilter(Fragment collection) {
    Set<Map.Entry<Variable, Expression>> readers = new HashSet<>();
    plan.joins().forEach(join -> readers.add(Map.entry(join.variable(), join.condition())));
    for (Expression node : listRowNodes()) {
      Variable variable = Expressions.getBoundVariable(node);
      if (variable != null) {
        readers.add(Map.entry(variable, node.children().getLast()));
      }
    }
    readers.removeIf(reader -> !reader.getKey().collection().equals(collection));
    if (readers.size() != 1) {
      return Expression.TRUE;
    }
    Map.Entry<Variable, Expression> reader = readers.iterator().next();
    Variable variable = reader.getKey();
    Predicate<Expression> readsOtherData =
        node ->
            (Expressions.readsDocument(node) && !variable.equals(findVariable(node)))
                || (node instanceof Expression.Parameter slot && !isConstantSlot.test(slot));
    return Expressions.and(
        Expressions.getConjuncts(reader.getValue()).stream()
            .filter(conjunct -> Expressions.readsVariable(conjunct, variable))
            .filter(conjunct -> !Expressions.contains(conjunct, readsOtherData))
            .toList());
  }

  private static @Nullable Variable findVariable(Expression node) {
    return node instanceof ItemField field ? field.variable() : Expressions.getBoundVariable(node);
  }
}
