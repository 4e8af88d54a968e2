package io.docfed.mediator.operator;

import com.google.common.collect.Iterators;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.Accumulator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.FailedValue;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.logical.PlanNode;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs one {@link PlanNode.Apply}. For one use. */
final class ApplyOperator {
  private static final int MAX_CACHED_ROW_COUNT = 64;
  private static final int BYTES_PER_CACHE_ENTRY = 120;

  private final Operators operators;
  private final OperatorContext context;
  private final PlanNode.Apply<LeafQuery> apply;
  private final List<Parameter> inputSlots;
  private final int resultWidth;
  private final RowEvaluator evaluator;
  private final @Nullable MatchFinder finder;
  private final List<Parameter> lookupSlots;

  /** Small results by their arguments. 1.0 and 1.00 differ, as their results may. */
  private final Map<List<@Nullable Object>, List<@Nullable Object[]>> cache = new HashMap<>();

  private long cachedBytes;
  private long rowNumber;
  private long batchNumber;

  /** How often the subplan may still run in the current batch, instead of the batch's look-up. */
  private long remainingRunCount;

  ApplyOperator(Operators operators, PlanNode.Apply<LeafQuery> apply) {
    this.operators = operators;
    this.context = operators.context();
    this.apply = apply;
    inputSlots = apply.input().slots();
    resultWidth = apply.subplan().slots().size();
    evaluator = operators.createEvaluator();
    PlanNode.Apply.Lookup<LeafQuery> lookup = apply.lookup();
    finder =
        lookup == null
            ? null
            : new MatchFinder(
                operators, apply.input(), lookup.rows(), lookup.keys(), Expression.TRUE, List.of());
    lookupSlots = lookup == null ? List.of() : lookup.rows().slots();
  }

  Iterator<@Nullable Object[]> open(Demand demand) {
    Demand inputDemand = demand.forInput(apply, apply.input());
    Iterator<@Nullable Object[]> rows =
        finder == null
            ? operators.open(apply.input(), inputDemand)
            : finder.openLeft(
                inputDemand,
                apply.kind() == PlanNode.Apply.Kind.INNER
                    && Objects.requireNonNull(apply.lookup()).needsMatch());
    return Tuples.runAtEnd(
        Tuples.flatMap(rows, this::joinRow),
        () -> {
          clearCache();
          if (finder != null) {
            finder.clear();
          }
        });
  }

  private Iterator<@Nullable Object[]> joinRow(@Nullable Object[] row) {
    context.countRow();
    Iterator<@Nullable Object[]> results;
    try {
      results = findResults(row);
    } catch (DocfedException e) {
      if (apply.kind() != PlanNode.Apply.Kind.SCALAR) {
        throw e;
      }
      results = Collections.<@Nullable Object[]>singleton(createFailedRow(e)).iterator();
    }
    if (apply.kind() != PlanNode.Apply.Kind.INNER && !results.hasNext()) {
      results = Collections.<@Nullable Object[]>singleton(new Object[resultWidth]).iterator();
    }
    return Iterators.transform(results, result -> Tuples.concatenate(row, result, resultWidth));
  }

  private @Nullable Object[] createFailedRow(DocfedException failure) {
    @Nullable Object[] row = new Object[resultWidth];
    Arrays.fill(row, FailedValue.capture(failure));
    return row;
  }

  private Iterator<@Nullable Object[]> findResults(@Nullable Object[] row) {
    evaluator.setRow(row, inputSlots);
    List<@Nullable Object> arguments = evaluator.evaluateAll(apply.arguments());
    List<@Nullable Object[]> cached = cache.get(arguments);
    if (cached != null) {
      return cached.iterator();
    }
    evaluator.setRow(arguments.toArray(), apply.outerSlots());
    if (apply.rowNumber() != null) {
      evaluator.slots()[apply.rowNumber().index()] = rowNumber++;
    }
    PlanNode<LeafQuery> subplan = apply.subplan();
    if (finder != null && !prefersSubplan(finder)) {
      PlanNode.Apply.Lookup<LeafQuery> lookup = Objects.requireNonNull(apply.lookup());
      if (!finder.findMatches(row).hasNext() && lookup.needsMatch()) {
        return Collections.emptyIterator();
      }
      evaluator.slots()[lookup.matches().index()] =
          new BoundRowSet(lookupSlots, () -> finder.findMatches(row), 0);
      subplan = lookup.remainder();
    }
    RowBuffer results = run(subplan);
    if (apply.rowNumber() == null
        && results.size() <= MAX_CACHED_ROW_COUNT
        && !results.hasSpilled()) {
      addToCache(arguments, List.copyOf(results));
    }
    return results.drain();
  }

  /**
   * If a few keys have many rows each, the sources count or rank them faster than they send them.
   */
  private boolean prefersSubplan(MatchFinder matches) {
    if (!matches.hasUnreadBatch()) {
      return false;
    }
    if (batchNumber != matches.getBatchNumber()) {
      batchNumber = matches.getBatchNumber();
      remainingRunCount = matches.estimateEquivalentQueryCount();
    }
    return remainingRunCount-- > 0;
  }

  private RowBuffer run(PlanNode<LeafQuery> subplan) {
    RowBuffer results = new RowBuffer(context);
    boolean isScalar = apply.kind() == PlanNode.Apply.Kind.SCALAR;
    try {
      operators
          .withSlots(evaluator.slots())
          .consume(
              subplan,
              isScalar ? new Demand(List.of(), 2, true) : Demand.ALL,
              result -> {
                if (isScalar && !results.isEmpty()) {
                  throw Accumulator.createCardinalityError();
                }
                results.append(result);
              });
    } catch (DocfedException e) {
      results.clear();
      if (!isScalar) {
        throw e;
      }
      results.append(createFailedRow(e));
    }
    return results;
  }

  private void addToCache(List<@Nullable Object> arguments, List<@Nullable Object[]> results) {
    if (cachedBytes > context.getOperatorMemoryBytes()) {
      clearCache();
    }
    long entryBytes =
        BYTES_PER_CACHE_ENTRY
            + SqlValues.estimateBytes(arguments)
            + results.stream().mapToLong(SqlValues::estimateTupleBytes).sum();
    cachedBytes += entryBytes;
    context.changeMemory(entryBytes);
    cache.put(arguments, results);
  }

  private void clearCache() {
    cache.clear();
    context.changeMemory(-cachedBytes);
    cachedBytes = 0;
  }
}
