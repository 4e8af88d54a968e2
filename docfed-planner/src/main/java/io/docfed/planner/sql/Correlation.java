package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a subplan reads of the row for which it runs. It reads each such value from a slot. */
final class Correlation {
  private final AnalysisContext context;
  private final boolean capturesColumns;
  private final Map<Expression, Parameter> slotsByArgument = new LinkedHashMap<>();
  private @Nullable Parameter runSlot;

  private Correlation(AnalysisContext context, boolean capturesColumns) {
    this.context = context;
    this.capturesColumns = capturesColumns;
  }

  /** Creates the correlation of a subquery or a LATERAL table. */
  static Correlation create(AnalysisContext context) {
    return new Correlation(context, true);
  }

  /** Creates the correlation of a recursive term, whose run slot holds the work table. */
  static Correlation createForRecursion(AnalysisContext context) {
    return new Correlation(context, false);
  }

  /** Analyzes the subplan in a child of the enclosing scope. */
  <T> T analyze(Scope enclosing, Function<Scope, T> analysis) {
    context.getOpenCorrelations().push(this);
    T result = analysis.apply(enclosing.createChild(this));
    context.getOpenCorrelations().pop();
    return result;
  }

  boolean capturesColumns() {
    return capturesColumns;
  }

  /** Returns how the subplan reads a value of the enclosing row. */
  Expression capture(Expression value) {
    return value instanceof Literal
        ? value
        : slotsByArgument.computeIfAbsent(value, _ -> context.allocateOperatorSlot(value.type()));
  }

  boolean hasArguments() {
    return !slotsByArgument.isEmpty();
  }

  List<Expression> listArguments() {
    return List.copyOf(slotsByArgument.keySet());
  }

  List<Parameter> listArgumentSlots() {
    return List.copyOf(slotsByArgument.values());
  }

  /** Returns a slot whose value differs in each run of the subplan. */
  Parameter getOrCreateRunSlot() {
    if (runSlot == null) {
      runSlot = context.allocateOperatorSlot(DataType.BIGINT);
    }
    return runSlot;
  }

  @Nullable Parameter findRunSlot() {
    return runSlot;
  }

  List<Parameter> listAllSlots() {
    return Stream.concat(slotsByArgument.values().stream(), Stream.ofNullable(runSlot)).toList();
  }
}
