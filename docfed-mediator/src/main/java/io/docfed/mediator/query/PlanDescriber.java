package io.docfed.mediator.query;

import com.google.common.base.Ascii;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.Scan;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.ItemAggregate;
import io.docfed.model.expression.ExpressionFormatter;
import io.docfed.planner.logical.DerivedInput;
import io.docfed.planner.logical.Grouping;
import io.docfed.planner.logical.ItemJoin;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.sql.UncorrelatedSubquery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes a pipeline's operators, above the reader's description of its search. */
final class PlanDescriber {
  private static final long UNKNOWN_ROW_COUNT = -1;

  private final PreparedQuery query;
  private final Pipeline pipeline;
  private final ExpressionFormatter formatter;
  private final Map<Integer, String> computedSlots;

  /**
   * Whether the pipeline reads values of an enclosing row, so that its search cannot be planned.
   */
  private final boolean isSubplan;

  PlanDescriber(Pipeline pipeline) {
    this(pipeline, Map.of(), false);
  }

  /** The names are those of the enclosing operators' slots. */
  PlanDescriber(Pipeline pipeline, Map<Integer, String> slotNames, boolean isSubplan) {
    this.computedSlots = new HashMap<>(slotNames);
    this.isSubplan = isSubplan;
    this.query = pipeline.query();
    this.pipeline = pipeline;
    @Nullable Object[] slots = pipeline.getEnvironment().slots();
    this.formatter =
        new ExpressionFormatter(
            query.getAccess().getSchema(),
            index ->
                computedSlots.containsKey(index)
                    ? computedSlots.get(index)
                    : ExpressionFormatter.formatValue(slots[index]));
    int slot = slots.length;
    for (ItemAggregate aggregate : pipeline.getPushedAggregates()) {
      computedSlots.put(slot++, formatter.format(aggregate));
    }
  }

  /** The steps are those of the uncorrelated subqueries. */
  PlanStep describeStatement(List<PlanStep> subqueries) {
    List<PlanStep> steps = new ArrayList<>(subqueries);
    steps.add(describe());
    return subqueries.isEmpty() ? steps.getFirst() : createStep("sequence", "", steps);
  }

  PlanStep describeSubquery(UncorrelatedSubquery.Kind kind) {
    return createParentStep(describe(), "run first", Ascii.toLowerCase(kind.name()));
  }

  /** Returns the text of each scalar column. Must follow {@link #describe}. */
  List<String> describeColumns() {
    return OutputColumn.listValues(query.plan().columns()).stream().map(formatter::format).toList();
  }

  PlanStep describe() {
    SelectPlan plan = query.plan();
    DerivedInput input = plan.input();
    PlanStep step =
        input == null ? describeScan(pipeline.getEnvironment().reader()) : describeInput(input);
    if (!pipeline.getPushedAggregates().isEmpty()) {
      step =
          createParentStep(
              step, "aggregate at sources", formatter.formatList(pipeline.getPushedAggregates()));
    }
    for (ItemJoin join : plan.joins()) {
      step =
          createParentStep(
              step,
              join.outer() ? "left join" : "join",
              join.variable().collection()
                  + formatClause(" on ", join.condition())
                  + formatClause(", then ", join.postFilter()));
    }
    for (Grouping grouping : plan.groupings()) {
      step = createParentStep(step, "group", describeGrouping(grouping));
    }
    if (pipeline.needsSort()) {
      step =
          createParentStep(
              step,
              pipeline.getSortedKeyCount() == 0 ? "sort" : "incremental sort",
              describeOrder(plan.sortKeys(), formatter));
    }
    long limit = pipeline.getRemainingCount();
    if (limit < Long.MAX_VALUE || pipeline.getOffset() > 0) {
      step =
          createParentStep(
              step,
              "limit",
              (limit == Long.MAX_VALUE ? "all" : Long.toString(limit))
                  + (pipeline.getOffset() > 0 ? ", offset " + pipeline.getOffset() : ""));
    }
    if (pipeline.loadsDocumentsLast()) {
      step =
          createParentStep(
              step,
              "fetch",
              describeProjection(query.getOutputProjection(Integer.MAX_VALUE, false)));
    }
    return step;
  }

  private PlanStep describeInput(DerivedInput input) {
    computedSlots.put(input.ordinal().index(), "row number");
    return new OperatorDescriber(pipeline.createOperators(), formatter, computedSlots, isSubplan)
        .describe(pipeline.createInput(), pipeline.getInputDemand());
  }

  private PlanStep describeScan(DocumentReader reader) {
    Scan scan = pipeline.createScan();
    String filter = formatClause(" where ", scan.filter());
    // Estimates and the order of steps come from statistics over documents that the policy hides.
    List<PlanStep> search =
        query.getAccess().restrictsRows() || isSubplan ? List.of() : List.of(reader.explain(scan));
    String name = query.getAccess().getSchema().name();
    SourceGrouping sourceGrouping = pipeline.findSourceGrouping();
    return sourceGrouping != null
        ? createStep(sourceGrouping.getOperationName(), name + filter, search)
        : createStep(
            "scan",
            name
                + filter
                + "; order "
                + scan.order()
                + "; read "
                + describeProjection(scan.projection()),
            search);
  }

  private String describeProjection(Projection projection) {
    List<String> parts = new ArrayList<>(List.of(query.getAccess().getSchema().identityName()));
    projection.headerFields().forEach(field -> parts.add(field.name()));
    projection
        .collections()
        .forEach(
            items ->
                parts.add(
                    items.collection().name()
                        + items.fields()
                        + formatClause(" where ", items.filterHint())));
    return String.join(", ", parts);
  }

  private String describeGrouping(Grouping grouping) {
    grouping
        .keys()
        .forEach(key -> computedSlots.put(key.slot().index(), formatter.format(key.expression())));
    for (Grouping.Aggregate aggregate : grouping.aggregates()) {
      computedSlots.put(
          aggregate.slot().index(),
          formatter.formatAggregate(
              aggregate.function(), aggregate.distinct(), aggregate.argument()));
    }
    String keys = formatter.formatList(grouping.keys().stream().map(Grouping.Key::slot).toList());
    String aggregates =
        formatter.formatList(grouping.aggregates().stream().map(Grouping.Aggregate::slot).toList());
    return (aggregates
            + (keys.isEmpty() ? "" : " by " + keys)
            + formatClause(" having ", grouping.having()))
        .strip();
  }

  static String describeOrder(List<SortKey> keys, ExpressionFormatter formatter) {
    return keys.stream()
        .map(
            key ->
                formatter.format(key.expression())
                    + (key.descending() ? " DESC" : "")
                    + (key.nullsFirst() == key.descending()
                        ? ""
                        : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
        .collect(Collectors.joining(", "));
  }

  private String formatClause(String prefix, Expression condition) {
    return condition.equals(Expression.TRUE) ? "" : prefix + formatter.format(condition);
  }

  private static PlanStep createParentStep(PlanStep input, String operation, String detail) {
    return createStep(operation, detail, List.of(input));
  }

  static PlanStep createStep(String operation, String detail, List<PlanStep> children) {
    return new PlanStep(operation, detail, List.of(), UNKNOWN_ROW_COUNT, children);
  }
}
