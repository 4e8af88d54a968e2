package io.docfed.planner.logical;

/** Decides which plans may run while some of their sources are unreachable. */
public final class PartialInput {
  private PartialInput() {}

  /**
   * Returns whether missing rows can only remove rows of the plan's input. They could instead
   * satisfy an outer join or EXCEPT, or change a rank, a limit or an aggregate that a join reads.
   */
  public static boolean isSafe(SelectPlan plan) {
    return plan.listOperators().stream()
        .allMatch(
            node ->
                switch (node) {
                  case PlanNode.Query<SelectPlan> _,
                      PlanNode.Values<SelectPlan> _,
                      PlanNode.TableFunction<SelectPlan> _,
                      PlanNode.Filter<SelectPlan> _,
                      PlanNode.Append<SelectPlan> _ ->
                      true;
                  case PlanNode.Join<SelectPlan> join ->
                      join.kind() == PlanNode.Join.Kind.INNER
                          && join.listQueries().stream().allMatch(PartialInput::isMonotonic);
                  default -> false;
                });
  }

  /** Returns whether the plan's rows over partial input are some of those over all input. */
  private static boolean isMonotonic(SelectPlan plan) {
    DerivedInput input = plan.input();
    return !plan.hasLimit()
        && plan.groupings().stream().allMatch(grouping -> grouping.aggregates().isEmpty())
        && (input == null
            || input.root().listQueries().stream().allMatch(PartialInput::isMonotonic));
  }
}
