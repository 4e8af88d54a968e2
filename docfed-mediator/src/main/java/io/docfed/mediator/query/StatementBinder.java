package io.docfed.mediator.query;

import com.google.common.collect.Iterators;
import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.read.PlanStep;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.Accumulator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.expression.UnknownValue;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.logical.Simplifier;
import io.docfed.planner.sql.AnalyzedStatement;
import io.docfed.planner.sql.UncorrelatedSubquery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a statement's uncorrelated subqueries, and puts their results and the request's arrays into
 * its plan as constants, so that the sources can filter by them. For one page of one query.
 */
final class StatementBinder {
  private static final int MAX_SET_SIZE = 250_000;

  /** Counts a set once for each node of the plans that tests against it. */
  private static final int MAX_EXPANDED_ROW_COUNT = 1_000_000;

  /** All sets together must fit one message to a source, at three bytes for each character. */
  private static final int MAX_SET_BYTES = 16 << 20;

  /** The size of a set's row, of its literals and of their look-up entries, without the values. */
  private static final int BYTES_PER_ROW = 160;

  private final CompiledStatement statement;
  private final QueryRequest request;
  private final QueryReaders readers;
  private final OperatorContext context;
  private final @Nullable Object[] slots;
  private final Map<Integer, List<List<@Nullable Object>>> setsBySlot = new HashMap<>();

  private final List<PlanStep> steps = new ArrayList<>();
  private long valueBytes;
  private long expandedRowCount;

  /** The binder writes the results into the slots. */
  StatementBinder(
      CompiledStatement statement,
      QueryRequest request,
      QueryReaders readers,
      OperatorContext context,
      @Nullable Object[] slots) {
    this.statement = statement;
    this.request = request;
    this.readers = readers;
    this.context = context;
    this.slots = slots;
  }

  /** Returns the query, whose plan holds no placeholder. */
  PreparedQuery bind() {
    if (!statement.needsBinding()) {
      return statement.query();
    }
    for (int i = 0; i < slots.length; i++) {
      if (slots[i] instanceof List<?> elements
          && !statement.analysis().slots().get(i).elementTypes().isEmpty()) {
        slots[i] = null;
        collectSet(
            i, elements.stream().map(Collections::<@Nullable Object>singletonList).iterator());
      }
    }
    for (UncorrelatedSubquery subquery : statement.analysis().subqueries()) {
      try {
        run(subquery);
      } catch (DocfedException e) {
        UnknownValue unknown = context.markPartialOrRethrow(e);
        subquery.slots().forEach(slot -> slots[slot.index()] = unknown);
      }
    }
    return prepare(statement.analysis().plan(), true);
  }

  /** Returns the plans of the subqueries that have run, if the statement is EXPLAIN. */
  List<PlanStep> getSteps() {
    return steps;
  }

  /** A subquery's result is whole or unknown, because a part of it would prove nothing. */
  private void run(UncorrelatedSubquery subquery) {
    boolean isSet = subquery.kind() == UncorrelatedSubquery.Kind.SET;
    PreparedQuery query = prepare(subquery.plan(), false);
    try (OperatorContext strictContext = context.createStrictChild()) {
      Pipeline pipeline =
          new Pipeline(
              query,
              request.withAllowPartial(false).withPageSize(isSet ? QueryRequest.UNPAGED : 1),
              null,
              new Pipeline.Environment(
                  readers.open(query, slots, false, strictContext), readers, strictContext, slots));
      if (statement.analysis().mode() != AnalyzedStatement.Mode.EXECUTE) {
        steps.add(new PlanDescriber(pipeline).describeSubquery(subquery.kind()));
      }
      Iterator<List<@Nullable Object>> rows =
          Iterators.transform(pipeline.openColumns(), Arrays::asList);
      int firstSlot = subquery.slots().getFirst().index();
      switch (subquery.kind()) {
        case SET -> collectSet(firstSlot, rows);
        case EXISTS -> slots[firstSlot] = rows.hasNext();
        case ROW -> storeOnlyRow(subquery.slots(), rows);
      }
    }
  }

  private void storeOnlyRow(List<Parameter> targets, Iterator<List<@Nullable Object>> rows) {
    if (!rows.hasNext()) {
      return;
    }
    List<@Nullable Object> row = rows.next();
    if (rows.hasNext()) {
      throw Accumulator.createCardinalityError();
    }
    context.changeMemory(SqlValues.estimateTupleBytes(row.toArray()));
    for (int i = 0; i < targets.size(); i++) {
      slots[targets.get(i).index()] = row.get(i);
    }
  }

  private void collectSet(int slot, Iterator<List<@Nullable Object>> rows) {
    Set<List<@Nullable Object>> set = new LinkedHashSet<>();

    while (rows.hasNext()) {
      @Nullable Object[] row = rows.next().toArray();
      long rowBytes = context.countTuple(row);
      if (set.add(Arrays.asList(row))) {
        valueBytes += rowBytes - SqlValues.estimateTupleBytes(new Object[0]);
        if (set.size() > MAX_SET_SIZE || valueBytes > MAX_SET_BYTES) {
          throw new DocfedException(
              ErrorCode.LIMIT_EXCEEDED,
              "an array or a subquery in IN or ANY has more than %d distinct rows, or all have more than %d bytes"
                  .formatted(MAX_SET_SIZE, MAX_SET_BYTES));
        }
        context.changeMemory(BYTES_PER_ROW + rowBytes);
      }
    }
    setsBySlot.put(slot, List.copyOf(set));
  }

  /** Without allowsUnknown, a filter that reads an unknown result fails. */
  private PreparedQuery prepare(SelectPlan plan, boolean allowsUnknown) {
    SelectPlan bound =
        plan.mapExpressions(
            this::expandSets,
            filter -> {
              Expression expanded = expandSets(filter);
              return Simplifier.simplifyFilter(
                  allowsUnknown ? assumeUnknown(expanded, false) : expanded);
            });
    return new PreparedQuery(bound, statement.query().getAccess(), slot -> !isUnknown(slot));
  }

  private Expression expandSets(Expression expression) {
    return Expressions.transform(
        expression,
        node ->
            node instanceof Call call && call.function() == ScalarFunction.ANY
                ? expand(call)
                : node);
  }

  private Expression expand(Call placeholder) {
    int slot = ((Parameter) placeholder.children().getFirst()).index();
    List<List<@Nullable Object>> rows = setsBySlot.get(slot);
    if (rows == null) {
      // The slot holds NULL for a NULL array, or else an unknown value.
      return new Parameter(slot, DataType.BOOLEAN);
    }
    expandedRowCount += rows.size();
    if (expandedRowCount > MAX_EXPANDED_ROW_COUNT) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement tests against more than %d rows of arrays and subqueries in total"
              .formatted(MAX_EXPANDED_ROW_COUNT));
    }
    context.getMeter().addWork((long) BYTES_PER_ROW * rows.size());
    context.changeMemory((long) BYTES_PER_ROW * rows.size());
    return Predicates.expandPlaceholder(placeholder, rows);
  }

  /** Gives each predicate that reads an unknown result the value that admits the fewest rows. */
  private Expression assumeUnknown(Expression condition, boolean assumedValue) {
    return switch (condition) {
      case Expression.Not _ -> condition.mapChildren(child -> assumeUnknown(child, !assumedValue));
      case Expression.And _, Expression.Or _, Expression.Exists _ ->
          condition.mapChildren(child -> assumeUnknown(child, assumedValue));
      default ->
          Expressions.contains(condition, this::isUnknown)
              ? new Literal(assumedValue, DataType.BOOLEAN)
              : condition;
    };
  }

  private boolean isUnknown(Expression node) {
    return node instanceof Parameter slot && slots[slot.index()] instanceof UnknownValue;
  }
}
