package io.docfed.planner.logical;

import com.google.common.collect.Iterables;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Plans a block: removes stages that cannot change its result, and completes its order. */
public final class PlanOptimizer {
  private final Expression identity;
  private final UnaryOperator<Expression> policy;

  /** The policy restricts the filter of every plan that reads documents. */
  public PlanOptimizer(Schema schema, UnaryOperator<Expression> policy) {
    this.identity = new Identity(schema.identityType());
    this.policy = policy;
  }

  /** With wholeDocuments, the block's columns must read the document, whatever its groupings. */
  public SelectPlan optimize(QueryBlock original, boolean wholeDocuments) {
    QueryBlock block = DocumentGrouping.inlineIfCheaper(original);
    QueryBlock.Source source = block.source();
    QueryBlock.Input input = source.input();
    JoinNormalizer normalizer =
        new JoinNormalizer(
            source.joins(), ImpliedFilters.addTo(Simplifier.simplifyFilter(source.condition())));
    List<Grouping> groupings = new ArrayList<>(block.groupings());
    List<ItemJoin> joins = normalizer.getJoins();
    if (input == null && !groupings.isEmpty() && !needsJoins(groupings.getFirst(), joins)) {
      joins = List.of();
      groupings.addFirst(countRowsInsteadOfIds(groupings.removeFirst()));
    }
    boolean showsCollections =
        wholeDocuments
            || block.getColumns().stream().anyMatch(OutputColumn.Items.class::isInstance);
    return new SelectPlan(
        input == null ? policy.apply(normalizer.buildFilter()) : null,
        input == null ? null : planInput(input, block),
        joins,
        List.copyOf(groupings),
        completeOrder(block.output().sortKeys(), listTieBreakers(block, joins)),
        block.getColumns(),
        wholeDocuments,
        showsCollections ? Objects.requireNonNull(block.identity()) : null,
        block.output().limit(),
        block.output().offset());
  }

  /**
   * Returns the expression over documents that a key's slot holds, or else the given expression.
   */
  public static Expression resolveSlot(Expression expression, List<Grouping> groupings) {
    Expression resolved = expression;
    for (Grouping grouping : groupings.reversed()) {
      for (Grouping.Key key : grouping.keys()) {
        if (key.slot().equals(resolved)) {
          resolved = key.expression();
          break;
        }
      }
    }
    return resolved;
  }

  /** Each branch without a limit also applies the condition, so that it reaches the sources. */
  private DerivedInput planInput(QueryBlock.Input input, QueryBlock block) {
    Expression condition = block.source().condition();
    List<SelectPlan> branches = new ArrayList<>();
    for (QueryBlock branch : input.branches()) {
      List<Expression> values = branch.listValues();
      List<Expression> conjuncts =
          Expressions.getConjuncts(branch.hasLimit() ? Expression.TRUE : condition).stream()
              .map(conjunct -> QueryBlock.substitute(conjunct, input.slots(), values))
              .filter(Objects::nonNull)
              .toList();
      branches.add(
          optimize(limitBranch(branch.filter(Expressions.and(conjuncts)), input, block), false));
    }
    return new DerivedInput(
        input.rows(), List.copyOf(branches), input.slots(), input.ordinal(), condition);
  }

  /** The first rows of a union in the order of its columns are among those of each branch. */
  private static QueryBlock limitBranch(
      QueryBlock branch, QueryBlock.Input input, QueryBlock union) {
    QueryBlock.Output output = union.output();
    if (branch.hasLimit()
        || output.limit().equals(QueryBlock.NO_ROW_COUNT)
        || output.sortKeys().isEmpty()
        || !union.groupings().isEmpty()
        || !union.source().condition().equals(Expression.TRUE)
        || !output.sortKeys().stream().map(SortKey::expression).allMatch(input.slots()::contains)) {
      return branch;
    }
    List<Expression> values = branch.listValues();
    List<SortKey> order = new ArrayList<>();
    output
        .sortKeys()
        .forEach(
            key -> order.add(key.mapExpression(slot -> values.get(input.slots().indexOf(slot)))));
    order.addAll(branch.output().sortKeys());
    Expression offset =
        new Call(
            ScalarFunction.COALESCE,
            List.of(output.offset(), new Literal(0L, DataType.BIGINT)),
            DataType.BIGINT);
    Expression limit =
        new Call(
            ScalarFunction.ADD,
            List.of(capRowCount(output.limit()), capRowCount(offset)),
            DataType.BIGINT);
    return new QueryBlock(
        branch.source(),
        branch.groupings(),
        branch.identity(),
        new QueryBlock.Output(
            branch.getColumns(), false, List.copyOf(order), limit, QueryBlock.NO_ROW_COUNT));
  }

  /** Makes a row count, or NULL, small enough to add to another. */
  private static Expression capRowCount(Expression count) {
    return new Call(
        ScalarFunction.LEAST,
        List.of(count, new Literal(Long.MAX_VALUE / 2, DataType.BIGINT)),
        DataType.BIGINT);
  }

  /**
   * The filter already proves that a document has a joined row, so the joins are redundant if the
   * first grouping neither reads their items nor counts their rows.
   */
  private static boolean needsJoins(Grouping grouping, List<ItemJoin> joins) {
    return joins.stream()
        .anyMatch(
            join ->
                !grouping.aggregates().stream().allMatch(Grouping.Aggregate::ignoresDuplicates)
                    || grouping.getInputs().stream()
                        .anyMatch(input -> Expressions.readsVariable(input, join.variable())));
  }

  private Grouping countRowsInsteadOfIds(Grouping grouping) {
    return new Grouping(
        grouping.keys(),
        grouping.aggregates().stream()
            .map(
                aggregate ->
                    aggregate.function() == AggregateFunction.COUNT
                            && aggregate.argument().equals(identity)
                        ? new Grouping.Aggregate(
                            AggregateFunction.COUNT, false, Expression.TRUE, aggregate.slot())
                        : aggregate)
            .toList(),
        grouping.having());
  }

  /** Returns the keys that identify a row. */
  private List<SortKey> listTieBreakers(QueryBlock block, List<ItemJoin> joins) {
    QueryBlock.Input input = block.source().input();
    List<SortKey> keys = new ArrayList<>();
    if (!block.groupings().isEmpty()) {
      for (Grouping.Key key : block.groupings().getLast().keys()) {
        keys.add(SortKey.of(key.slot(), key.slot().equals(block.identity())));
      }
    } else if (input != null) {
      keys.add(SortKey.of(input.ordinal(), false));
    } else {
      keys.add(SortKey.of(identity, true));
      joins.forEach(join -> keys.add(SortKey.of(Expressions.getKey(join.variable()), false)));
    }
    return keys;
  }

  /** Appends the tie-breakers, and drops the keys that follow all of those. */
  private static List<SortKey> completeOrder(List<SortKey> sortKeys, List<SortKey> tieBreakers) {
    Set<Expression> missing = new HashSet<>(tieBreakers.stream().map(SortKey::expression).toList());
    Set<Expression> seen = new HashSet<>();
    List<SortKey> order = new ArrayList<>();
    for (SortKey key : Iterables.concat(sortKeys, tieBreakers)) {
      if (!missing.isEmpty() && seen.add(key.expression())) {
        order.add(key);
        missing.remove(key.expression());
      }
    }
    return List.copyOf(order);
  }
}
