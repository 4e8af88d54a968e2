package io.docfed.mediator.query;

import io.docfed.mediator.read.Projection;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.ItemField;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.Fragment;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.ItemJoin;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.sql.AnalyzedStatement;
import io.docfed.planner.sql.DocumentAccess;
import io.docfed.planner.sql.SecurityBarrier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything about a statement's execution that does not depend on the request. Immutable.
 *
 * <p>Rows pass between the last operators as tuples: the sort keys, the scalar columns (none for
 * whole documents), and last the document, if the row shows one.
 */
final class PreparedQuery {
  private static final int BYTES_PER_PLAN = 3000;
  private static final int BYTES_PER_COLUMN = 200;
  private static final int BYTES_PER_NODE = 64;

  private final AnalyzedStatement statement;
  private final long estimatedBytes;
  private final DocumentAccess access;
  private final List<Expression> tupleExpressions;
  private final List<ResultColumn> columns;
  private final Projection rowProjection;
  private final Projection outputProjection;
  private final ScanOrder scanOrder;
  private final RowFormat rowFormat;
  private final List<Expression> fallibleConstants;

  PreparedQuery(AnalyzedStatement statement, DocumentAccess access) {
    this.statement = statement;
    this.access = access;
    SelectPlan plan = statement.plan();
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
                    new ResultColumn(
                        column.name(),
                        column instanceof OutputColumn.Scalar scalar
                            ? scalar.value().type()
                            : null))
            .toList();
    rowProjection = createRowProjection();
    outputProjection =
        plan.wholeDocuments() ? projectWholeDocument(access) : projectColumns(plan, access);
    scanOrder = ScanOrder.choose(plan);
    rowFormat = new RowFormat(plan);
    long nodeCount =
        Stream.of(
                listRowExpressions().stream(),
                tupleExpressions.stream(),
                Stream.ofNullable(plan.filter()))
            .flatMap(part -> part)
            .mapToLong(Expressions::countNodes)
            .sum();
    estimatedBytes =
        BYTES_PER_PLAN + (long) BYTES_PER_COLUMN * columns.size() + BYTES_PER_NODE * nodeCount;
    fallibleConstants =
        access.restrictsRows() && plan.filter() != null
            ? SecurityBarrier.listFallibleConstants(plan.filter())
            : List.of();
  }

  static Projection projectWholeDocument(DocumentAccess access) {
    return new Projection(
        access.getVisibleFields(access.schema().header()),
        projectItems(access.getVisibleCollections(), access));
  }

  AnalyzedStatement statement() {
    return statement;
  }

  long estimatedBytes() {
    return estimatedBytes;
  }

  SelectPlan plan() {
    return statement.plan();
  }

  DocumentAccess access() {
    return access;
  }

  List<Expression> tupleExpressions() {
    return tupleExpressions;
  }

  List<ResultColumn> columns() {
    return columns;
  }

  ScanOrder scanOrder() {
    return scanOrder;
  }

  RowFormat rowFormat() {
    return rowFormat;
  }

  /** Returns the expressions to evaluate before any document is read. */
  List<Expression> fallibleConstants() {
    return fallibleConstants;
  }

  /** Returns everything that the statement may read. */
  List<Projection> listProjections() {
    Expression filter = plan().filter();
    return List.of(
        Projection.readBy(access.schema(), filter == null ? List.of() : List.of(filter)),
        rowProjection,
        outputProjection);
  }

  /** Returns what the joins, keys and scalar columns read. */
  Projection rowProjection() {
    return rowProjection;
  }

  /**
   * Returns what the output shows of a row's document.
   *
   * @param includesRowFields whether the same fetch also serves the header fields of {@link
   *     #rowProjection}
   */
  Projection getOutputProjection(int maxItems, boolean includesRowFields) {
    List<Projection.Items> collections = new ArrayList<>();
    for (Projection.Items items : outputProjection.collections()) {
      collections.add(
          new Projection.Items(items.collection(), items.fields(), Expression.TRUE, maxItems));
    }
    Projection header =
        includesRowFields && !plan().wholeDocuments() ? rowProjection : outputProjection;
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
  private List<Expression> listRowExpressions() {
    SelectPlan plan = plan();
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

  private Projection createRowProjection() {
    Projection projection = Projection.readBy(access.schema(), listRowExpressions());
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

  /** Returns the part of a join's condition that the fetch of the collection can apply. */
  private Expression findItemFilter(Fragment collection) {
    for (ItemJoin join : plan().joins()) {
      Variable variable = join.variable();
      if (variable.collection().equals(collection) && isOnlyReader(variable)) {
        Predicate<Expression> readsOtherData =
            node -> Expressions.readsDocument(node) && !variable.equals(findVariable(node));
        return Expressions.and(
            Expressions.getConjuncts(join.condition()).stream()
                .filter(conjunct -> Expressions.readsVariable(conjunct, variable))
                .filter(conjunct -> !Expressions.contains(conjunct, readsOtherData))
                .toList());
      }
    }
    return Expression.TRUE;
  }

  private static @Nullable Variable findVariable(Expression node) {
    return node instanceof ItemField field ? field.variable() : Expressions.getBoundVariable(node);
  }
}
