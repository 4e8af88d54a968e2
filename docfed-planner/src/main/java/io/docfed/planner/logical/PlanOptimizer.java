package io.docfed.planner.logical;

import com.google.common.collect.Iterables;
import io.docfed.model.expression.AggregateFunction;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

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
        input == null ? null : planInput(input, block, wholeDocuments),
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

  private DerivedInput planInput(QueryBlock.Input input, QueryBlock block, boolean wholeDocuments) {
    Expression documentId =
        block.identity() == null ? null : resolveSlot(block.identity(), block.groupings());
    PlanNode<QueryBlock> root =
        new JoinPlanner(documentId)
            .plan(input.root(), Simplifier.simplifyFilter(block.source().condition()));
    if (root instanceof PlanNode.Append<QueryBlock> union) {
      root =
          union.mapInputs(
              branch ->
                  branch instanceof PlanNode.Query<QueryBlock> leaf
                      ? new PlanNode.Query<>(
                          limitBranch(leaf.query(), union.slots(), block), leaf.slots())
                      : branch);
    }
    List<Expression> reads = new ArrayList<>();
    if (block.groupings().isEmpty()) {
      reads.addAll(wholeDocuments ? List.of() : block.listValues());
      block.output().sortKeys().forEach(key -> reads.add(key.expression()));
      reads.add(Objects.requireNonNullElse(documentId, Expression.TRUE));
    } else {
      reads.addAll(block.groupings().getFirst().getInputs());
    }
    PlanNode<SelectPlan> planned = planNode(root, collectSlots(Set.of(), reads), true);
    return new DerivedInput(planned, input.ordinal(), listOrderedSlots(planned));
  }

  /**
   * Plans the leaves, with only the columns that are read.
   *
   * @param defersErrors whether an operator above may discard a row without reading its columns
   */
  private PlanNode<SelectPlan> planNode(
      PlanNode<QueryBlock> node, Set<Expression> readSlots, boolean defersErrors) {
    if (node instanceof PlanNode.Query<QueryBlock>(QueryBlock block, List<Parameter> slots)) {
      List<OutputColumn> columns =
          IntStream.range(0, slots.size())
              .filter(i -> readSlots.contains(slots.get(i)))
              .mapToObj(block.getColumns()::get)
              .toList();
      return new PlanNode.Query<>(
          optimize(
              block.withColumns(
                  defersErrors
                      ? OutputColumn.mapValues(columns, Expressions::deferErrors)
                      : columns,
                  false),
              false),
          slots.stream().filter(readSlots::contains).toList());
    }
    List<Expression> reads = node.listExpressions();
    if (node instanceof PlanNode.Apply<QueryBlock> apply && apply.lookup() != null) {
      reads.addAll(apply.lookup().matchSlots());
    }
    Set<Expression> inputReads = collectSlots(readSlots, reads);
    return node.map(
        new PlanNode.Mapper<>(
            input ->
                FilterPushdown.isPositional(node)
                    ? planNode(input, Set.copyOf(input.slots()), false)
                    : planNode(input, inputReads, defersErrors),
            block -> optimize(block, false),
            UnaryOperator.identity()));
  }

  private static Set<Expression> collectSlots(Set<Expression> known, List<Expression> reads) {
    Set<Expression> slots = new HashSet<>(known);
    reads.stream()
        .flatMap(read -> Expressions.flatten(read).stream())
        .filter(Parameter.class::isInstance)
        .forEach(slots::add);
    return slots;
  }

  /** See {@link DerivedInput#orderedSlots}. */
  private static List<Parameter> listOrderedSlots(PlanNode<SelectPlan> node) {
    return switch (node) {
      case PlanNode.Query<SelectPlan>(SelectPlan plan, List<Parameter> slots) -> {
        List<Expression> values = OutputColumn.listValues(plan.columns());
        yield IntStream.range(0, slots.size())
            .filter(i -> isOrderedBy(plan, Expressions.removeDeferral(values.get(i))))
            .mapToObj(slots::get)
            .toList();
      }
      case PlanNode.Join<SelectPlan> join when join.kind() != PlanNode.Join.Kind.FULL ->
          listOrderedSlots(join.left());
      case PlanNode.Filter<SelectPlan> _,
          PlanNode.Apply<SelectPlan> _,
          PlanNode.RandomColumn<SelectPlan> _ ->
          listOrderedSlots(node.listInputs().getFirst());
      default -> List.of();
    };
  }

  private static boolean isOrderedBy(SelectPlan plan, Expression value) {
    SortKey first = Iterables.getFirst(plan.sortKeys(), null);
    DerivedInput input = plan.input();
    if (input != null && SortKey.of(input.ordinal(), false).equals(first)) {
      return input.orderedSlots().contains(value);
    }
    return SortKey.of(value, true).equals(first)
        && resolveSlot(value, plan.groupings()) instanceof Identity;
  }

  /** The first rows of a union in the order of its columns are among those of each branch. */
  private static QueryBlock limitBranch(
      QueryBlock branch, List<Parameter> slots, QueryBlock union) {
    QueryBlock.Output output = union.output();
    if (branch.hasLimit()
        || output.limit().equals(QueryBlock.NO_ROW_COUNT)
        || output.sortKeys().isEmpty()
        || !union.groupings().isEmpty()
        || !union.source().condition().equals(Expression.TRUE)
        || !output.sortKeys().stream().map(SortKey::expression).allMatch(slots::contains)) {
      return branch;
    }
    List<Expression> values = branch.listValues();
    List<SortKey> order = new ArrayList<>();
    output
        .sortKeys()
        .forEach(key -> order.add(key.mapExpression(slot -> values.get(slots.indexOf(slot)))));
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
