package io.docfed.planner.sql;

import com.google.common.primitives.Ints;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.Variable;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.PlanOptimizer;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.sql.AnalyzedStatement.Origin;
import io.docfed.planner.sql.AnalyzedStatement.Slot;
import io.docfed.planner.sql.grammar.SqlParser.ParameterContext;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import io.docfed.planner.sql.grammar.SqlParser.SubqueryContext;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The state that the clauses and subqueries of one statement share, including its limits. */
final class AnalysisContext {
  private static final int MAX_PARAMETER_COUNT = 32_767;
  private static final int MAX_RELATION_COUNT = 128;

  /** Each outer join can double the size of the document filter. */
  private static final int MAX_OUTER_JOIN_COUNT = 8;

  private static final int MAX_COPIED_NODE_COUNT = 100_000;

  /** PostgreSQL's limit on a select list, also applied to GROUP BY and ORDER BY. */
  private static final int MAX_LIST_SIZE = 1664;

  /** Bounds the recursion over expressions that derived tables substitute into each other. */
  private static final int MAX_COLUMN_DEPTH = 400;

  /** Each operator opens its input within its own call. */
  private static final int MAX_OPERATOR_DEPTH = 100;

  private final DocumentAccess access;
  private final @Nullable OperatorRequirements requirements;
  private final OperatorCalls operatorCalls = new OperatorCalls(this);
  private final Deque<Correlation> openCorrelations = new ArrayDeque<>();
  private final Map<Expression, List<Expression>> primaryKeysBySlot = new HashMap<>();
  private final List<UncorrelatedSubquery> subqueries = new ArrayList<>();
  private final List<@Nullable DataType> declaredTypes;
  private final List<Slot> slots = new ArrayList<>();
  private final Map<Slot, Parameter> parametersBySlot = new HashMap<>();
  private final Map<Integer, DataType> firstUsedTypes = new HashMap<>();
  private final List<ParameterUse> parameterUses = new ArrayList<>();
  private final List<Fragment> namedTables = new ArrayList<>();
  private int parameterCount;
  private int relationCount;
  private int variableCount;
  private int outerJoinCount;
  private long copiedNodeCount;

  /** One occurrence of a parameter, and the type that its position needs. */
  record ParameterUse(int parameterIndex, DataType type) {}

  /** Without requirements, the text is a row filter, which is always read in UTC. */
  AnalysisContext(
      DocumentAccess access,
      List<@Nullable DataType> declaredTypes,
      @Nullable OperatorRequirements requirements) {
    this.requirements = requirements;
    this.access = access;
    this.declaredTypes = declaredTypes;
  }

  DocumentAccess getAccess() {
    return access;
  }

  Schema getSchema() {
    return access.getSchema();
  }

  /** An untyped result holds the parameter's index until {@link #bindParameter} gives it a slot. */
  Expression resolveParameter(ParameterContext node) {
    int index = countParameter(node);
    DataType declared = index < declaredTypes.size() ? declaredTypes.get(index) : null;
    return declared == null || declared.isText() || declared.kind() == DataType.Kind.ARRAY
        ? new Parameter(index, TypeRules.UNTYPED)
        : bindParameter(index, declared);
  }

  Parameter bindParameter(int parameterIndex, DataType type) {
    return bindSlot(new Slot(Origin.PARAMETER, parameterIndex, type), type);
  }

  /** Returns the element type that the client has declared for an array parameter. */
  @Nullable DataType findDeclaredElementType(ParameterContext node) {
    int index = countParameter(node);
    DataType declared = index < declaredTypes.size() ? declaredTypes.get(index) : null;
    return declared != null && declared.kind() == DataType.Kind.ARRAY
        ? declared.elementType()
        : null;
  }

  /** Each element is read as the first of elementTypes, and then cast to each of the others. */
  Parameter bindArray(ParameterContext node, List<DataType> elementTypes) {
    return bindSlot(
        new Slot(
            Origin.PARAMETER,
            countParameter(node),
            DataType.arrayOf(elementTypes.getLast()),
            elementTypes),
        DataType.arrayOf(elementTypes.getFirst()));
  }

  private Parameter bindSlot(Slot slot, DataType inputType) {
    firstUsedTypes.putIfAbsent(slot.parameterIndex(), inputType);
    parameterUses.add(new ParameterUse(slot.parameterIndex(), inputType));
    return parametersBySlot.computeIfAbsent(slot, this::addSlot);
  }

  int getParameterUseCount() {
    return parameterUses.size();
  }

  /** Removes the uses from startIndex on, so that they can be added in PostgreSQL's order. */
  List<ParameterUse> removeParameterUses(int startIndex) {
    List<ParameterUse> tail = parameterUses.subList(startIndex, parameterUses.size());
    List<ParameterUse> removed = List.copyOf(tail);
    tail.clear();
    return removed;
  }

  void addParameterUses(List<ParameterUse> uses) {
    parameterUses.addAll(uses);
  }

  Expression getCurrentTime() {
    return parametersBySlot.computeIfAbsent(
        new Slot(Origin.CURRENT_TIME, -1, DataType.TIMESTAMPTZ), this::addSlot);
  }

  /** Returns the id of the session's time zone. */
  Expression getTimeZone() {
    return requirements == null
        ? new Literal(ZoneOffset.UTC.getId(), DataType.VARCHAR)
        : parametersBySlot.computeIfAbsent(
            new Slot(Origin.TIME_ZONE, -1, DataType.VARCHAR), this::addSlot);
  }

  /** Returns a slot for a value of a grouping's or a derived input's current row. */
  Parameter allocateSlot(DataType type) {
    return addSlot(new Slot(Origin.ROW, -1, type));
  }

  List<Parameter> allocateSlots(List<Expression> values) {
    return values.stream().map(value -> allocateSlot(value.type())).toList();
  }

  /** Returns a slot that an operator sets for its subplan. */
  Parameter allocateOperatorSlot(DataType type) {
    return addSlot(new Slot(Origin.OPERATOR, -1, type));
  }

  OperatorCalls getOperatorCalls() {
    return operatorCalls;
  }

  /** Returns the correlations of the subplans whose analysis is in progress. */
  Deque<Correlation> getOpenCorrelations() {
    return openCorrelations;
  }

  /** Returns whether the block depends on an enclosing row, so that it cannot run first. */
  boolean readsEnclosingRow(QueryBlock block) {
    List<Parameter> openSlots =
        openCorrelations.stream()
            .flatMap(correlation -> correlation.listAllSlots().stream())
            .toList();
    return !openSlots.isEmpty()
        && block.listExpressions().stream()
            .anyMatch(expression -> Expressions.readsSlot(expression, openSlots));
  }

  /** Returns whether an earlier analysis has found that a SELECT or subquery needs operators. */
  boolean needsOperators(ParserRuleContext node) {
    return requirements != null && requirements.contains(node);
  }

  /** Returns the exception that restarts the analysis with join operators in the part's SELECT. */
  RuntimeException requireJoinOperators(ParserRuleContext part) {
    return require(SelectContext.class, part);
  }

  /** Likewise, so that an operator runs the subquery that contains the part. */
  RuntimeException requireSubplan(ParserRuleContext part) {
    return require(SubqueryContext.class, part);
  }

  private RuntimeException require(
      Class<? extends ParserRuleContext> nodeClass, ParserRuleContext part) {
    return requirements == null
        ? DocumentAccess.createRowFilterError(part)
        : requirements.add(nodeClass, part);
  }

  /** Records the slots of a stored table's primary key for the slot of one of its columns. */
  void setPrimaryKey(Parameter slot, List<Expression> key) {
    primaryKeysBySlot.put(slot, key);
  }

  boolean isIdentitySlot(Expression value) {
    List<Expression> primaryKey = findPrimaryKey(value);
    return primaryKey != null && primaryKey.getFirst().equals(value);
  }

  @Nullable List<Expression> findPrimaryKey(Expression slot) {
    return primaryKeysBySlot.get(slot);
  }

  boolean isRowSlot(Expression node) {
    return node instanceof Parameter slot
        && !TypeRules.isUntyped(slot)
        && slots.get(slot.index()).origin() == Origin.ROW;
  }

  /** Plans a block under the user's policy. */
  SelectPlan optimize(QueryBlock block, boolean wholeDocuments) {
    SelectPlan plan =
        new PlanOptimizer(getSchema(), access::restrictFilter).optimize(block, wholeDocuments);
    operatorCalls.checkAllPlaced(plan);
    if (plan.getOperatorDepth() > MAX_OPERATOR_DEPTH) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement's joins, subqueries and windows nest more than "
              + MAX_OPERATOR_DEPTH
              + " deep");
    }
    return plan;
  }

  /** Plans a block that has only scalar columns, and returns the slots of its result. */
  List<Parameter> addSubquery(UncorrelatedSubquery.Kind kind, QueryBlock block) {
    List<DataType> types =
        switch (kind) {
          case ROW -> block.listValues().stream().map(Expression::type).toList();
          case EXISTS -> List.of(DataType.BOOLEAN);
          case SET -> List.of(DataType.arrayOf(DataType.ROW));
        };
    List<Parameter> results =
        types.stream().map(type -> addSlot(new Slot(Origin.SUBQUERY, -1, type))).toList();

    subqueries.add(new UncorrelatedSubquery(kind, optimize(block, false), results));
    return results;
  }

  /** Returns the subqueries that the plan needs, each after those that it needs itself. */
  List<UncorrelatedSubquery> listSubqueries(SelectPlan plan) {
    List<UncorrelatedSubquery> needed = new ArrayList<>();
    Set<Expression> readSlots = new HashSet<>(subqueries.isEmpty() ? List.of() : listSlots(plan));
    for (UncorrelatedSubquery subquery : subqueries.reversed()) {
      if (!Collections.disjoint(readSlots, subquery.slots())) {
        needed.addFirst(subquery);
        readSlots.addAll(listSlots(subquery.plan()));
      }
    }
    return List.copyOf(needed);
  }

  void countTable(ParserRuleContext node) {
    checkLimit(++relationCount, MAX_RELATION_COUNT, "tables", node);
  }

  /** Records a stored table that is reached by its name, not by a path such as d.items. */
  void recordNamedTable(Fragment fragment) {
    namedTables.add(fragment);
  }

  List<Fragment> getNamedTables() {
    return List.copyOf(namedTables);
  }

  Variable createVariable(Fragment collection) {
    return new Variable(variableCount++, collection);
  }

  void countOuterJoin(ParserRuleContext node) {
    checkLimit(++outerJoinCount, MAX_OUTER_JOIN_COUNT, "outer joins", node);
  }

  /**
   * Bounds the growth from constructs that repeat an operand, which is exponential if they nest.
   */
  void countCopies(Expression operand, int copyCount, ParserRuleContext node) {
    countCopiedNodes(Expressions.countNodes(operand) * copyCount, node);
  }

  void countCopiedNodes(long nodeCount, ParserRuleContext node) {
    copiedNodeCount += nodeCount;
    checkLimit(copiedNodeCount, MAX_COPIED_NODE_COUNT, "repeated subexpressions", node);
  }

  List<Slot> getSlots() {
    return List.copyOf(slots);
  }

  /**
   * A parameter has the type of its first use in PostgreSQL's order, or VARCHAR if it has none. A
   * VARCHAR converts to each of its uses.
   */
  List<DataType> getParameterTypes() {
    DataType[] types = new DataType[parameterCount];
    Arrays.setAll(types, index -> firstUsedTypes.getOrDefault(index, DataType.VARCHAR));
    for (ParameterUse use : parameterUses.reversed()) {
      types[use.parameterIndex()] = use.type();
    }
    return List.of(types);
  }

  private static List<Expression> listSlots(SelectPlan plan) {
    return plan.listExpressions().stream()
        .flatMap(expression -> Expressions.flatten(expression).stream())
        .filter(Parameter.class::isInstance)
        .toList();
  }

  /** Returns the parameter's index. */
  private int countParameter(ParameterContext node) {
    Integer number = Ints.tryParse(node.getText().substring(1));
    if (number == null || number < 1 || number > MAX_PARAMETER_COUNT) {
      throw SqlException.createInvalid(
          SqlState.UNDEFINED_PARAMETER,
          node,
          "a parameter's number must be in 1.." + MAX_PARAMETER_COUNT);
    }
    parameterCount = Math.max(parameterCount, number);
    return number - 1;
  }

  private Parameter addSlot(Slot slot) {
    slots.add(slot);
    return new Parameter(slots.size() - 1, slot.type());
  }

  static void checkColumnCount(int count, ParserRuleContext node) {
    checkLimit(count, MAX_LIST_SIZE, "columns", node);
  }

  static void checkKeyCount(int count, ParserRuleContext node) {
    checkLimit(count, MAX_LIST_SIZE, "keys in a clause", node);
  }

  static void checkDepth(Expression column, ParserRuleContext node) {
    checkLimit(getDepth(column), MAX_COLUMN_DEPTH, "nested operators in a derived column", node);
  }

  private static int getDepth(Expression expression) {
    int childDepth = 0;
    for (Expression child : expression.children()) {
      childDepth = Math.max(childDepth, getDepth(child));
    }
    return childDepth + 1;
  }

  static void checkLimit(long count, int limit, String subject, ParserRuleContext node) {
    if (count > limit) {
      throw new SqlException(
          ErrorCode.LIMIT_EXCEEDED,
          node.getStart(),
          "the statement has more than " + limit + " " + subject);
    }
  }
}
