package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.DocumentGrouping;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Builds the blocks that read rows of constants or of other blocks. */
final class DerivedTables {
  private final AnalysisContext context;
  private final TypeRules types;
  private final ParserRuleContext node;

  /** Errors are reported at the node. */
  DerivedTables(AnalysisContext context, ParserRuleContext node) {
    this.context = context;
    this.types = new TypeRules(context);
    this.node = node;
  }

  /** Returns one row without columns. */
  QueryBlock createOneRow() {
    return createValues(List.of(List.of()));
  }

  /** The rows have equal lengths, and each column takes its values' common type. */
  QueryBlock createValues(List<List<Expression>> rows) {
    List<Parameter> slots = new ArrayList<>();
    List<String> names = new ArrayList<>();
    AnalysisContext.checkColumnCount(rows.getFirst().size(), node);
    for (int i = 0; i < rows.getFirst().size(); i++) {
      int index = i;
      List<Expression> values = rows.stream().map(row -> row.get(index)).toList();
      DataType common = TypeRules.getCommonType(values, "VALUES", node);
      slots.add(context.allocateSlot(TypeRules.constrainType(common, values)));
      names.add("column" + slots.size());
    }
    List<List<Expression>> converted =
        rows.stream()
            .map(
                row ->
                    IntStream.range(0, slots.size())
                        .mapToObj(
                            i ->
                                types.convert(
                                    row.get(i),
                                    TypeRules.unconstrain(slots.get(i).type()),
                                    "VALUES",
                                    node))
                        .toList())
            .toList();
    for (List<Expression> row : converted) {
      context.getOperatorCalls().checkAbsent(row);
    }
    return createBlock(new PlanNode.Values<>(converted, List.copyOf(slots)), names);
  }

  /** Returns the operator's rows, with a name for each of its slots. */
  QueryBlock createBlock(PlanNode<QueryBlock> root, List<String> names) {
    List<OutputColumn> columns =
        IntStream.range(0, names.size())
            .<OutputColumn>mapToObj(i -> new OutputColumn.Scalar(names.get(i), root.slots().get(i)))
            .toList();
    return createBlock(root, null, QueryBlock.Output.of(columns, false));
  }

  /** Converts the columns of each position to their common type, and to the first block's name. */
  List<QueryBlock> unifyColumns(List<QueryBlock> blocks) {
    List<OutputColumn> first = blocks.getFirst().getColumns();
    if (blocks.stream().anyMatch(block -> block.getColumns().size() != first.size())) {
      throw SqlException.createInvalid(
          node,
          "each query of a set operation must have as many columns, but they have "
              + blocks.stream().map(block -> block.getColumns().size()).toList());
    }
    List<List<OutputColumn>> positions =
        IntStream.range(0, first.size())
            .mapToObj(i -> unify(blocks.stream().map(block -> block.getColumns().get(i)).toList()))
            .toList();
    boolean isDocument = blocks.stream().allMatch(block -> block.output().isDocument());
    return IntStream.range(0, blocks.size())
        .mapToObj(
            i ->
                blocks
                    .get(i)
                    .withColumns(positions.stream().map(all -> all.get(i)).toList(), isDocument))
        .toList();
  }

  /**
   * Returns a block with the rows of all blocks, each at least once. Those that select the same
   * values of a document become one search for the union of their filters.
   */
  QueryBlock mergeWithoutCounts(List<QueryBlock> blocks) {
    List<QueryBlock> inlined = blocks.stream().map(DocumentGrouping::inlineIfCheaper).toList();
    return selectSameValues(inlined)
        ? selectDocuments(
            inlined.getFirst(),
            Expressions.or(inlined.stream().map(QueryBlock::buildFilter).toList()))
        : concatenate(blocks);
  }

  /** Returns INTERSECT or EXCEPT. That of two sets of documents is one search. */
  QueryBlock intersectOrSubtract(
      List<QueryBlock> operands, boolean isIntersection, boolean keepsDuplicates) {
    List<QueryBlock> inlined = operands.stream().map(DocumentGrouping::inlineIfCheaper).toList();
    QueryBlock first = inlined.getFirst();
    if (!keepsDuplicates
        && selectSameValues(inlined)
        && first.getColumns().stream().anyMatch(first::isIdentity)) {
      Expression second = inlined.getLast().buildFilter();
      return selectDocuments(
          first,
          Expressions.and(
              first.buildFilter(),
              isIntersection ? second : Expressions.not(Expressions.isTrue(second))));
    }
    QueryBlock block =
        combine(
            operands,
            (inputs, slots) ->
                new PlanNode.SetOperation<>(
                    isIntersection, keepsDuplicates, inputs.getFirst(), inputs.getLast(), slots));
    return block.identity() == null
        ? block
        : block.withOutput(
            new QueryBlock.Output(
                block.getColumns(),
                block.output().isDocument(),
                List.of(SortKey.of(block.identity(), true)),
                QueryBlock.NO_ROW_COUNT,
                QueryBlock.NO_ROW_COUNT));
  }

  /** Different blocks have different variables, so equal columns read no joined item. */
  private static boolean selectSameValues(List<QueryBlock> blocks) {
    return blocks.stream()
        .allMatch(
            block ->
                block.isPerDocument() && block.getColumns().equals(blocks.getFirst().getColumns()));
  }

  private static QueryBlock selectDocuments(QueryBlock first, Expression filter) {
    return new QueryBlock(
        new QueryBlock.Source(null, List.of(), filter),
        List.of(),
        first.identity(),
        QueryBlock.Output.of(first.getColumns(), first.output().isDocument()));
  }

  /** Returns the rows of the blocks, concatenated. Their columns must have equal types. */
  QueryBlock concatenate(List<QueryBlock> blocks) {
    return combine(blocks, PlanNode.Append::new);
  }

  /** Returns a leaf with the block's scalar columns. */
  PlanNode<QueryBlock> createLeaf(QueryBlock block) {
    return new PlanNode.Query<>(
        block.withColumns(
            block.getColumns().stream().filter(OutputColumn.Scalar.class::isInstance).toList(),
            false),
        context.allocateSlots(block.listValues()));
  }

  private QueryBlock combine(
      List<QueryBlock> blocks,
      BiFunction<List<PlanNode<QueryBlock>>, List<Parameter>, PlanNode<QueryBlock>> operator) {
    List<Parameter> slots = new ArrayList<>();
    List<OutputColumn> columns = new ArrayList<>();
    Expression identity = null;
    for (OutputColumn column : blocks.getFirst().getColumns()) {
      int index = columns.size();
      if (column instanceof OutputColumn.Scalar(String name, Expression value)) {
        slots.add(context.allocateSlot(value.type()));
        columns.add(new OutputColumn.Scalar(name, slots.getLast()));
        if (identity == null
            && blocks.stream().allMatch(block -> block.isIdentity(block.getColumns().get(index)))) {
          identity = slots.getLast();
        }
      } else {
        columns.add(column);
      }
    }
    // The collections are fetched last, by the identity.
    return createBlock(
        operator.apply(blocks.stream().map(this::createLeaf).toList(), List.copyOf(slots)),
        identity,
        QueryBlock.Output.of(columns, blocks.getFirst().output().isDocument()));
  }

  private List<OutputColumn> unify(List<OutputColumn> columns) {
    OutputColumn first = columns.getFirst();
    List<Expression> values =
        OutputColumn.listValues(columns).stream().map(DerivedTables::untypeText).toList();
    if (values.size() < columns.size()) {
      if (!columns.stream().allMatch(first::equals)) {
        throw SqlException.createUnsupported(
            node, "a set operation of a collection with another column");
      }
      return columns;
    }
    DataType common = TypeRules.getCommonType(values, "UNION", node);
    boolean isUniform =
        values.stream().allMatch(value -> value.type().equals(values.getFirst().type()));
    // PostgreSQL unifies the terms from left to right, so those before a DOUBLE may become REAL.
    List<Expression> resolved = resolveByEarlierTerms(values);
    List<Expression> leading =
        resolved.stream().takeWhile(value -> !value.type().equals(DataType.DOUBLE)).toList();
    return Stream.concat(
            types.roundIfReal(leading, node).stream(), resolved.stream().skip(leading.size()))
        .<OutputColumn>map(
            value ->
                new OutputColumn.Scalar(
                    first.name(),
                    isUniform
                        ? types.resolve(value, common, node)
                        : types.cast(value, common, node)))
        .toList();
  }

  /**
   * An untyped value takes the type of the terms before it, or of the second if it is the first.
   */
  private List<Expression> resolveByEarlierTerms(List<Expression> values) {
    List<Expression> resolved = new ArrayList<>();
    for (Expression value : values) {
      List<Expression> prefix = values.subList(0, Math.max(2, resolved.size()));
      resolved.add(
          TypeRules.isUntyped(value) && !prefix.stream().allMatch(TypeRules::isUntyped)
              ? types.resolve(value, TypeRules.getCommonType(prefix, "UNION", node), node)
              : value);
    }
    return resolved;
  }

  /** A select list makes NULL and string literals VARCHAR, but in a UNION they adapt. */
  static Expression untypeText(Expression value) {
    return value instanceof Literal literal && literal.type().isText()
        ? new Literal(literal.value(), TypeRules.UNTYPED)
        : value;
  }

  private QueryBlock createBlock(
      PlanNode<QueryBlock> root, @Nullable Expression identity, QueryBlock.Output output) {
    QueryBlock.Input input = new QueryBlock.Input(root, context.allocateSlot(DataType.BIGINT));
    return new QueryBlock(
        new QueryBlock.Source(input, List.of(), Expression.TRUE), List.of(), identity, output);
  }
}
