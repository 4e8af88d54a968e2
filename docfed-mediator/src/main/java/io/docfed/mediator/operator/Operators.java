package io.docfed.mediator.operator;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.docfed.mediator.io.ExternalSorter;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.FilterPushdown;
import io.docfed.planner.logical.PlanNode;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the operators of a tree. Each evaluates expressions over its own copy of the slots.
 *
 * @param slots the statement's constants, and the values that enclosing operators have set
 * @param randomSeed the same for all pages of a query
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Operators(OperatorContext context, @Nullable Object[] slots, long randomSeed) {
  /** The estimate for rows that no statistics cover. */
  private static final double DEFAULT_ROW_COUNT = 100;

  /** Returns the node's rows, as tuples of its slots. The caller must not change them. */
  public Iterator<@Nullable Object[]> open(PlanNode<LeafQuery> node, Demand demand) {
    return switch (node) {
      case PlanNode.Query<LeafQuery> leaf -> leaf.query().open(leaf.slots(), demand, this);
      case PlanNode.Values<LeafQuery> values -> {
        RowEvaluator evaluator = createEvaluator();
        yield Iterators.transform(
            values.rows().iterator(), row -> evaluator.evaluateAll(row).toArray());
      }
      case PlanNode.TableFunction<LeafQuery> function ->
          TableFunctions.open(function, createEvaluator());
      case PlanNode.BoundRows<LeafQuery> rows ->
          ((BoundRowSet) Objects.requireNonNull(slots[rows.source().index()])).open(rows.slots());
      case PlanNode.Filter<LeafQuery> filter -> openFilter(filter, demand);
      case PlanNode.Append<LeafQuery> append ->
          Tuples.flatMap(
              append.inputs().iterator(), input -> open(input, demand.forInput(append, input)));
      case PlanNode.SetOperation<LeafQuery> operation -> openSetOperation(operation, demand);
      case PlanNode.RecursiveUnion<LeafQuery> union -> new RecursionOperator(this, union);
      case PlanNode.Join<LeafQuery> join -> new JoinOperator(this, join).open(demand);
      case PlanNode.Apply<LeafQuery> apply -> new ApplyOperator(this, apply).open(demand);
      case PlanNode.Window<LeafQuery> window -> new WindowOperator(this, window).open(demand);
      case PlanNode.RandomColumn<LeafQuery> random -> openRandomColumn(random, demand);
    };
  }

  /** Returns roughly how many of the node's rows pass the dynamic filters. */
  public double estimateRowCount(PlanNode<LeafQuery> node, List<Expression> filters) {
    ToDoubleFunction<PlanNode<LeafQuery>> estimator =
        input -> estimateRowCount(input, listInputFilters(node, input, filters));
    return switch (node) {
      case PlanNode.Query<LeafQuery> leaf ->
          leaf.query().estimateRowCount(leaf.slots(), filters, this);
      case PlanNode.Values<LeafQuery> values -> values.rows().size();
      case PlanNode.TableFunction<LeafQuery> _,
          PlanNode.BoundRows<LeafQuery> _,
          PlanNode.RecursiveUnion<LeafQuery> _ ->
          DEFAULT_ROW_COUNT;
      case PlanNode.Append<LeafQuery> append ->
          append.inputs().stream().mapToDouble(estimator).sum();
      // The smaller input is taken to refer to a key of the larger.
      case PlanNode.Join<LeafQuery> join when join.kind() == PlanNode.Join.Kind.INNER ->
          join.keys().isEmpty()
              ? estimator.applyAsDouble(join.left()) * estimator.applyAsDouble(join.right())
              : Math.min(
                  estimator.applyAsDouble(join.left()), estimator.applyAsDouble(join.right()));
      default -> estimator.applyAsDouble(node.listInputs().getFirst());
    };
  }

  /** Returns whether a dynamic filter of the node reaches a scan of documents. */
  public static boolean acceptsFilter(PlanNode<LeafQuery> node, Expression filter) {
    return node instanceof PlanNode.Query<LeafQuery> leaf
        ? leaf.query().acceptsFilter(leaf.slots(), filter)
        : node.listInputs().stream()
            .anyMatch(
                input ->
                    FilterPushdown.moveToInput(node, input, List.of(filter)).stream()
                        .anyMatch(moved -> acceptsFilter(input, moved)));
  }

  RowEvaluator createEvaluator() {
    return RowEvaluator.create(slots, context);
  }

  Operators withSlots(@Nullable Object[] values) {
    return new Operators(context, values, randomSeed);
  }

  /** Runs a task whose operators end with it, even if it does not read all their rows. */
  <T> T runNested(Function<Operators, T> task) {
    return context.runInChild(child -> task.apply(new Operators(child, slots, randomSeed)));
  }

  /** Passes each of the node's rows to the consumer, and then frees its operators. */
  void consume(PlanNode<LeafQuery> node, Demand demand, Consumer<@Nullable Object[]> consumer) {
    var _ =
        runNested(
            nested -> {
              nested.open(node, demand).forEachRemaining(consumer);
              return true;
            });
  }

  /** A filter's own simple conjuncts become dynamic filters, since they may come from a join. */
  private static List<Expression> listInputFilters(
      PlanNode<LeafQuery> node, PlanNode<LeafQuery> input, List<Expression> filters) {
    List<Expression> moved = FilterPushdown.moveToInput(node, input, filters);
    return node instanceof PlanNode.Filter<LeafQuery> filter
        ? Stream.concat(
                moved.stream(),
                Expressions.getConjuncts(filter.condition()).stream()
                    .filter(FilterPushdown::isSimple))
            .toList()
        : moved;
  }

  private Iterator<@Nullable Object[]> openFilter(
      PlanNode.Filter<LeafQuery> filter, Demand demand) {
    RowEvaluator evaluator = createEvaluator();
    List<Parameter> columns = filter.slots();
    return Iterators.filter(
        open(
            filter.input(),
            new Demand(
                listInputFilters(filter, filter.input(), demand.filters()),
                demand.expectedCount(),
                false)),
        row -> {
          evaluator.setRow(row, columns);
          return evaluator.isTrue(filter.condition());
        });
  }

  /** Sorts the rows of both inputs, each followed by whether it is a right one, and counts them. */
  private Iterator<@Nullable Object[]> openSetOperation(
      PlanNode.SetOperation<LeafQuery> operation, Demand demand) {
    int width = operation.slots().size();
    ExternalSorter<@Nullable Object[]> sorter =
        context.createSorter(TupleOrder.createAscending(width + 1), Long.MAX_VALUE);
    for (boolean isRight : List.of(false, true)) {
      PlanNode<LeafQuery> input = isRight ? operation.right() : operation.left();
      consume(
          input,
          Demand.forAll(demand.forInput(operation, input).filters()),
          row -> sorter.add(Tuples.append(row, isRight)));
    }
    return TupleOrder.createAscending(width)
        .mapRuns(
            sorter.finish(),
            run -> {
              PeekingIterator<@Nullable Object[]> equalRows = Iterators.peekingIterator(run);
              @Nullable Object[] row = Arrays.copyOf(equalRows.peek(), width);
              long[] counts = new long[2];
              equalRows.forEachRemaining(
                  tagged -> counts[Objects.equals(tagged[width], true) ? 1 : 0]++);
              long leftCount = operation.keepsDuplicates() ? counts[0] : Math.min(counts[0], 1);
              long copyCount =
                  operation.isIntersection()
                      ? Math.min(leftCount, counts[1])
                      : Math.max(0, leftCount - counts[1]);
              return Collections.nCopies(Math.toIntExact(copyCount), row).iterator();
            });
  }

  private Iterator<@Nullable Object[]> openRandomColumn(
      PlanNode.RandomColumn<LeafQuery> column, Demand demand) {
    Hasher seed =
        Hashing.murmur3_128().newHasher().putLong(randomSeed).putInt(column.callPosition());
    for (Object run : createEvaluator().evaluateAll(column.seeds())) {
      seed.putLong(
          run instanceof BoundRowSet iteration
              ? iteration.runNumber()
              : run instanceof Long number ? number : 0);
    }
    SplittableRandom random = new SplittableRandom(seed.hash().asLong());
    return Iterators.transform(
        open(column.input(), demand.forInput(column, column.input())),
        row -> Tuples.append(row, random.nextDouble()));
  }
}
