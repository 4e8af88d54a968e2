package io.docfed.mediator.query;

import com.google.common.base.Ascii;
import io.docfed.mediator.operator.Demand;
import io.docfed.mediator.operator.LeafQuery;
import io.docfed.mediator.operator.Operators;
import io.docfed.mediator.read.PlanStep;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.ExpressionFormatter;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.JoinKey;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Describes a tree of operators, and names its slots.
 *
 * @param slotNames by index. The formatter reads them
 * @param isSubplan whether the tree runs for each row of an enclosing operator
 */
record OperatorDescriber(
    Operators operators,
    ExpressionFormatter formatter,
    Map<Integer, String> slotNames,
    boolean isSubplan) {
  /** A name can contain earlier ones, so that its length could grow exponentially. */
  private static final int MAX_NAME_LENGTH = 200;

  PlanStep describe(PlanNode<LeafQuery> node, Demand demand) {
    return switch (node) {
      case PlanNode.Query<LeafQuery> leaf ->
          describeLeaf((PipelineLeaf) leaf.query(), leaf.slots(), demand);
      case PlanNode.Values<LeafQuery> values ->
          describePositional(node, values.rows().size() == 1 ? "one row" : "values", "", demand);
      case PlanNode.TableFunction<LeafQuery> function -> {
        String name = Ascii.toLowerCase(function.kind().name());
        setName(function.slot(), name);
        yield PlanDescriber.createStep(
            name, formatter.formatList(function.arguments().stream().limit(3).toList()), List.of());
      }
      case PlanNode.BoundRows<LeafQuery> rows ->
          PlanDescriber.createStep(
              slotNames.getOrDefault(rows.source().index(), ""), "", List.of());
      case PlanNode.Append<LeafQuery> _ -> describePositional(node, "append", "", demand);
      case PlanNode.SetOperation<LeafQuery> operation ->
          describePositional(
              node,
              operation.isIntersection() ? "set intersection" : "set difference",
              operation.keepsDuplicates() ? "all" : "distinct",
              Demand.ALL);
      case PlanNode.RecursiveUnion<LeafQuery> union -> {
        setName(union.workTable(), "previous iteration");
        nameByPosition(union.slots());
        yield PlanDescriber.createStep(
            "recursive union",
            union.keepsDuplicates() ? "all" : "distinct",
            List.of(describe(union.seed(), Demand.ALL), describeSubplan(union.step())));
      }
      case PlanNode.Filter<LeafQuery> filter -> {
        List<PlanStep> inputs = describeInputs(node, Demand.ALL);
        yield PlanDescriber.createStep("filter", formatter.format(filter.condition()), inputs);
      }
      case PlanNode.Join<LeafQuery> join -> {
        List<PlanStep> inputs = describeInputs(node, Demand.ALL);
        String method =
            join.keys().isEmpty()
                ? "nested loop "
                : join.kind() == PlanNode.Join.Kind.FULL ? "hash " : "hash or bind ";
        yield PlanDescriber.createStep(
            method + Ascii.toLowerCase(join.kind().name()) + " join",
            formatCondition(join.keys(), join.condition()),
            inputs);
      }
      case PlanNode.Apply<LeafQuery> apply -> describeApply(apply);
      case PlanNode.Window<LeafQuery> window -> describeWindow(window);
      case PlanNode.RandomColumn<LeafQuery> column -> {
        setName(column.result(), "random()");
        yield PlanDescriber.createStep("random", "", describeInputs(node, Demand.ALL));
      }
    };
  }

  private PlanStep describeLeaf(PipelineLeaf leaf, List<Parameter> slots, Demand demand) {
    PlanDescriber describer =
        new PlanDescriber(leaf.createPipeline(demand, operators), slotNames, isSubplan);
    PlanStep step = describer.describe();
    List<String> values = describer.describeColumns();
    for (int i = 0; i < slots.size(); i++) {
      String name = leaf.query().getColumns().get(i).name();
      setName(slots.get(i), name.isEmpty() ? values.get(i) : name);
    }
    return step;
  }

  private PlanStep describePositional(
      PlanNode<LeafQuery> node, String operation, String detail, Demand demand) {
    List<PlanStep> inputs = describeInputs(node, demand);
    nameByPosition(node.slots());
    return PlanDescriber.createStep(operation, detail, inputs);
  }

  private PlanStep describeApply(PlanNode.Apply<LeafQuery> apply) {
    List<PlanStep> inputs = new ArrayList<>(List.of(describe(apply.input(), Demand.ALL)));
    for (int i = 0; i < apply.arguments().size(); i++) {
      setName(apply.outerSlots().get(i), "outer " + formatter.format(apply.arguments().get(i)));
    }
    PlanNode.Apply.Lookup<LeafQuery> lookup = apply.lookup();
    if (lookup != null) {
      setName(lookup.matches(), "matching rows");
      inputs.add(describe(lookup.rows(), Demand.ALL));
    }
    inputs.add(describeSubplan(lookup == null ? apply.subplan() : lookup.remainder()));
    if (apply.kind() == PlanNode.Apply.Kind.SCALAR) {
      apply.subplan().slots().forEach(slot -> setName(slot, "subquery"));
    }
    return PlanDescriber.createStep(
        Ascii.toLowerCase(apply.kind().name()) + " apply",
        lookup == null
            ? "for each (" + formatter.formatList(apply.arguments()) + ")"
            : "hash or bind " + formatCondition(lookup.keys(), Expression.TRUE),
        inputs);
  }

  private PlanStep describeWindow(PlanNode.Window<LeafQuery> window) {
    List<PlanStep> inputs = describeInputs(window, Demand.ALL);
    for (int i = 0; i < window.calls().size(); i++) {
      WindowCall call = window.calls().get(i);
      setName(
          window.results().get(i),
          call.aggregate() != null
              ? formatter.formatAggregate(call.aggregate(), false, call.arguments().getFirst())
              : Ascii.toLowerCase(call.kind().name())
                  + "("
                  + formatter.formatList(call.arguments())
                  + ")");
    }
    WindowCall first = window.calls().getFirst();
    return PlanDescriber.createStep(
        "window",
        formatter.formatList(window.results())
            + (first.partitionKeys().isEmpty()
                ? ""
                : " partition by " + formatter.formatList(first.partitionKeys()))
            + (first.order().isEmpty()
                ? ""
                : " order by " + PlanDescriber.describeOrder(first.order(), formatter)),
        inputs);
  }

  private PlanStep describeSubplan(PlanNode<LeafQuery> subplan) {
    return new OperatorDescriber(operators, formatter, slotNames, true)
        .describe(subplan, Demand.ALL);
  }

  private List<PlanStep> describeInputs(PlanNode<LeafQuery> node, Demand demand) {
    return node.listInputs().stream().map(input -> describe(input, demand)).toList();
  }

  private String formatCondition(List<JoinKey> keys, Expression remainder) {
    Expression condition =
        Expressions.and(
            Stream.concat(keys.stream().map(JoinKey::toCondition), Stream.of(remainder)).toList());
    return condition.equals(Expression.TRUE) ? "" : "on " + formatter.format(condition);
  }

  private void nameByPosition(List<Parameter> slots) {
    for (int i = 0; i < slots.size(); i++) {
      setName(slots.get(i), "column" + (i + 1));
    }
  }

  private void setName(Parameter slot, String name) {
    slotNames.put(
        slot.index(),
        name.codePointCount(0, name.length()) > MAX_NAME_LENGTH
            ? name.substring(0, name.offsetByCodePoints(0, MAX_NAME_LENGTH)) + "..."
            : name);
  }
}
