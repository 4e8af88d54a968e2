package io.docfed.planner.logical;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Parameter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator. Its rows are tuples of its slots, which are all that the expressions above
 * it read.
 *
 * <p>The order of the rows depends only on the statement and the snapshot. Unless it says
 * otherwise, an operator keeps the order of its first input.
 *
 * @param <Q> the form of the queries at the leaves: a {@link QueryBlock} before optimization, and a
 *     {@link SelectPlan} after it
 */
public sealed interface PlanNode<Q> {
  List<Parameter> slots();

  /** Returns a copy with the mapper applied to the node's own parts. */
  <R> PlanNode<R> map(Mapper<Q, R> mapper);

  /** What replaces each input, query and expression of one node. */
  record Mapper<Q, R>(
      Function<PlanNode<Q>, PlanNode<R>> inputs,
      Function<Q, R> queries,
      UnaryOperator<Expression> expressions) {
    PlanNode<R> apply(PlanNode<Q> input) {
      return inputs.apply(input);
    }

    Expression apply(Expression expression) {
      return expressions.apply(expression);
    }

    List<Expression> apply(List<Expression> list) {
      return list.stream().map(expressions).toList();
    }
  }

  /** Returns the tree with all its queries and expressions mapped. */
  default <R> PlanNode<R> transform(Function<Q, R> queries, UnaryOperator<Expression> expressions) {
    return map(new Mapper<>(input -> input.transform(queries, expressions), queries, expressions));
  }

  default PlanNode<Q> mapInputs(UnaryOperator<PlanNode<Q>> function) {
    return map(new Mapper<>(function, Function.identity(), UnaryOperator.identity()));
  }

  /** Returns the direct inputs, including subplans. */
  default List<PlanNode<Q>> listInputs() {
    List<PlanNode<Q>> inputs = new ArrayList<>();
    PlanNode<Q> _ =
        mapInputs(
            input -> {
              inputs.add(input);
              return input;
            });
    return inputs;
  }

  /** Returns the node's own expressions. */
  default List<Expression> listExpressions() {
    List<Expression> expressions = new ArrayList<>();
    PlanNode<Q> _ =
        map(
            new Mapper<>(
                Function.identity(),
                Function.identity(),
                expression -> {
                  expressions.add(expression);
                  return expression;
                }));
    return expressions;
  }

  /** Returns the nodes of the tree, parents first, but not those within its queries. */
  default List<PlanNode<Q>> flatten() {
    List<PlanNode<Q>> nodes = new ArrayList<>(List.of(this));
    for (int i = 0; i < nodes.size(); i++) {
      nodes.addAll(nodes.get(i).listInputs());
    }
    return nodes;
  }

  default List<Q> listQueries() {
    List<Q> queries = new ArrayList<>();
    for (PlanNode<Q> node : flatten()) {
      if (node instanceof Query<Q> leaf) {
        queries.add(leaf.query());
      }
    }
    return queries;
  }

  /** Returns the rows for which the condition is true. */
  default PlanNode<Q> filter(Expression condition) {
    return condition.equals(Expression.TRUE) ? this : new Filter<>(this, condition);
  }

  private static List<Parameter> concatenate(List<Parameter> first, List<Parameter> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** The rows of a query with one scalar column for each slot. Only this node reads documents. */
  record Query<Q>(Q query, List<Parameter> slots) implements PlanNode<Q> {
    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new Query<>(mapper.queries().apply(query), slots);
    }
  }

  /** Rows of constants. */
  record Values<Q>(List<List<Expression>> rows, List<Parameter> slots) implements PlanNode<Q> {
    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new Values<>(rows.stream().map(mapper::apply).toList(), slots);
    }
  }

  /** The values that a set-returning function gives for constant arguments. */
  record TableFunction<Q>(TableFunction.Kind kind, List<Expression> arguments, Parameter slot)
      implements PlanNode<Q> {
    /** The function. */
    public enum Kind {
      /** Arguments are the start, the stop, the step, and the value after that in the slot. */
      GENERATE_SERIES,
      UNNEST
    }

    @Override
    public List<Parameter> slots() {
      return List.of(slot);
    }

    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new TableFunction<>(kind, mapper.apply(arguments), slot);
    }
  }

  /** The rows that an enclosing {@link Apply} or {@link RecursiveUnion} has put into source. */
  record BoundRows<Q>(Parameter source, List<Parameter> slots) implements PlanNode<Q> {
    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new BoundRows<>((Parameter) mapper.apply(source), slots);
    }
  }

  /** The rows for which the condition is true. */
  record Filter<Q>(PlanNode<Q> input, Expression condition) implements PlanNode<Q> {
    @Override
    public List<Parameter> slots() {
      return input.slots();
    }

    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new Filter<>(mapper.apply(input), mapper.apply(condition));
    }
  }

  /** The rows of each input in turn. Columns correspond by position. */
  record Append<Q>(List<PlanNode<Q>> inputs, List<Parameter> slots) implements PlanNode<Q> {
    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new Append<>(inputs.stream().map(mapper.inputs()).toList(), slots);
    }
  }

  /** INTERSECT or EXCEPT, in the ascending order of all columns, which correspond by position. */
  record SetOperation<Q>(
      boolean isIntersection,
      boolean keepsDuplicates,
      PlanNode<Q> left,
      PlanNode<Q> right,
      List<Parameter> slots)
      implements PlanNode<Q> {
    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new SetOperation<>(
          isIntersection, keepsDuplicates, mapper.apply(left), mapper.apply(right), slots);
    }
  }

  /**
   * The rows of seed, then those of step, which runs until it yields no row. Columns correspond by
   * position.
   *
   * @param workTable holds the previous iteration's rows while step runs
   */
  record RecursiveUnion<Q>(
      PlanNode<Q> seed,
      PlanNode<Q> step,
      boolean keepsDuplicates,
      Parameter workTable,
      List<Parameter> slots)
      implements PlanNode<Q> {
    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new RecursiveUnion<>(
          mapper.apply(seed), mapper.apply(step), keepsDuplicates, workTable, slots);
    }
  }

  /**
   * The pairs of rows that have equal keys and satisfy the condition. A left row's matches are in
   * the right input's order, and a full join ends with the right rows that have no match.
   */
  record Join<Q>(
      Join.Kind kind, PlanNode<Q> left, PlanNode<Q> right, List<JoinKey> keys, Expression condition)
      implements PlanNode<Q> {
    /** Which rows are kept without a match. */
    public enum Kind {
      INNER,
      LEFT,
      FULL
    }

    @Override
    public List<Parameter> slots() {
      return concatenate(left.slots(), right.slots());
    }

    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new Join<>(
          kind,
          mapper.apply(left),
          mapper.apply(right),
          JoinKey.mapAll(keys, mapper.expressions()),
          mapper.apply(condition));
    }
  }

  /**
   * Joins each row with the rows of a subplan that depends on it: a correlated subquery or LATERAL.
   *
   * @param arguments expressions over the input, whose values the subplan reads from outerSlots
   * @param lookup an equivalent of the subplan that reads the sources once for many rows
   * @param rowNumber receives the number of the input row, if the subplan draws random numbers
   */
  record Apply<Q>(
      Apply.Kind kind,
      PlanNode<Q> input,
      List<Expression> arguments,
      List<Parameter> outerSlots,
      PlanNode<Q> subplan,
      @Nullable Lookup<Q> lookup,
      @Nullable Parameter rowNumber)
      implements PlanNode<Q> {
    /** How the subplan's rows are joined. */
    public enum Kind {
      INNER,
      LEFT,
      /** Like LEFT, but a second row is an error. Errors are deferred until a value is read. */
      SCALAR
    }

    /**
     * A subplan, divided at the equalities that correlate it.
     *
     * @param rows independent of the outer row
     * @param keys the left sides read the input of the {@link Apply}
     * @param remainder has the subplan's slots, and reads the rows with equal keys from matches
     * @param needsMatch whether remainder yields no row without a match
     */
    public record Lookup<Q>(
        PlanNode<Q> rows,
        List<JoinKey> keys,
        Parameter matches,
        List<Parameter> matchSlots,
        PlanNode<Q> remainder,
        boolean needsMatch) {
      <R> Lookup<R> map(Mapper<Q, R> mapper) {
        return new Lookup<>(
            mapper.apply(rows),
            JoinKey.mapAll(keys, mapper.expressions()),
            matches,
            matchSlots,
            mapper.apply(remainder),
            needsMatch);
      }
    }

    @Override
    public List<Parameter> slots() {
      return concatenate(input.slots(), subplan.slots());
    }

    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new Apply<>(
          kind,
          mapper.apply(input),
          mapper.apply(arguments),
          outerSlots,
          mapper.apply(subplan),
          lookup == null ? null : lookup.map(mapper),
          rowNumber);
    }
  }

  /** Adds to each row the results of calls that have the same partition keys and order. */
  record Window<Q>(PlanNode<Q> input, List<WindowCall> calls, List<Parameter> results)
      implements PlanNode<Q> {
    @Override
    public List<Parameter> slots() {
      return concatenate(input.slots(), results);
    }

    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new Window<>(
          mapper.apply(input),
          calls.stream().map(call -> call.mapExpressions(mapper.expressions())).toList(),
          results);
    }
  }

  /**
   * Adds a pseudorandom number to each row. Every page of a query computes the same numbers.
   *
   * @param callPosition the index of the call's token, so that each use of a WITH table has the
   *     same numbers
   * @param seeds distinguish the runs of the subqueries and recursions that enclose the call
   */
  record RandomColumn<Q>(
      PlanNode<Q> input, int callPosition, List<Expression> seeds, Parameter result)
      implements PlanNode<Q> {
    @Override
    public List<Parameter> slots() {
      return concatenate(input.slots(), List.of(result));
    }

    @Override
    public <R> PlanNode<R> map(Mapper<Q, R> mapper) {
      return new RandomColumn<>(mapper.apply(input), callPosition, mapper.apply(seeds), result);
    }
  }
}
