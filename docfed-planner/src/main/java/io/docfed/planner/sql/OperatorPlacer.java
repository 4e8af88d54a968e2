package io.docfed.planner.sql;

import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.IsNull;
import io.docfed.model.expression.Expression.Literal;
import io.docfed.model.expression.Expression.Not;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.FilterPushdown;
import io.docfed.planner.logical.OutputColumn;
import io.docfed.planner.logical.PlanNode;
import io.docfed.planner.logical.Predicates;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.Simplifier;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.logical.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Replaces the {@link OperatorCalls} of a block by operators at the stages that read them. */
final class OperatorPlacer {
  private static final QueryBlock.Output UNORDERED = QueryBlock.Output.of(List.of(), false);

  private final AnalysisContext context;
  private final OperatorCalls calls;

  OperatorPlacer(AnalysisContext context) {
    this.context = context;
    this.calls = context.getOperatorCalls();
  }

  /** Returns an equivalent block without calls. */
  QueryBlock placeAll(QueryBlock block) {
    for (int count = 0; calls.getCallCount() > 0 && count <= block.groupings().size(); count++) {
      BlockStage stage = new BlockStage(context, block, count);
      if (Expressions.hasOperatorResult(stage.getCondition())
          || stage.listReads().stream().anyMatch(Expressions::hasOperatorResult)) {
        return placeAll(placeNext(stage));
      }
    }
    return block;
  }

  /** Like {@link #placeAll}, but keeps only the rows in which a window function is 1. */
  QueryBlock keepFirstRows(QueryBlock block, Expression rank) {
    List<OutputColumn> columns = new ArrayList<>(block.getColumns());
    columns.add(new OutputColumn.Scalar("", rank));
    QueryBlock ranked = placeAll(block.withColumns(columns, false));
    return ranked
        .filter(
            Predicates.create("=", ranked.listValues().getLast(), new Literal(1L, DataType.BIGINT)))
        .withColumns(
            ranked.getColumns().subList(0, columns.size() - 1), block.output().isDocument());
  }

  /** Returns the node's rows for which a condition is true that may contain calls. */
  PlanNode<QueryBlock> filter(PlanNode<QueryBlock> node, Expression condition) {
    QueryBlock.Input input = new QueryBlock.Input(node, context.allocateSlot(DataType.BIGINT));
    QueryBlock.Source source =
        placeAll(
                new QueryBlock(
                    new QueryBlock.Source(input, List.of(), condition), List.of(), null, UNORDERED))
            .source();
    return Objects.requireNonNull(source.input()).root().filter(source.condition());
  }

  /** Adds the operators of calls whose arguments contain no call, and records their results. */
  BlockStage.Rows attach(BlockStage.Rows rows, List<Expression> placedCalls) {
    PlanNode<QueryBlock> root = rows.root();
    Map<Expression, Expression> replacements = new HashMap<>(rows.replacements());
    for (Expression call : placedCalls) {
      List<Expression> arguments =
          OperatorCalls.getArguments(call).stream().map(rows::rewrite).toList();
      Parameter result = context.allocateSlot(call.type());
      OperatorCalls.Operation operation = Objects.requireNonNull(calls.findOperation(call));
      root = createOperator(operation, root, arguments, result, calls.getNode(call));
      replacements.put(
          call,
          operation instanceof OperatorCalls.ExistenceTest
              ? Expressions.not(new IsNull(result))
              : result);
    }
    return new BlockStage.Rows(root, replacements);
  }

  /** Returns the calls whose arguments contain no call. */
  static List<Expression> listInnermostCalls(List<Expression> expressions) {
    return expressions.stream()
        .flatMap(expression -> Expressions.flatten(expression).stream())
        .filter(
            node ->
                Expressions.isOperatorResult(node)
                    && node.children().stream().noneMatch(Expressions::hasOperatorResult))
        .distinct()
        .toList();
  }

  /**
   * Places the calls of one conjunct, so that later ones see fewer rows, or else those of the
   * reads.
   */
  private QueryBlock placeNext(BlockStage stage) {
    List<Expression> plain = new ArrayList<>();
    List<Expression> pending = new ArrayList<>();
    for (Expression conjunct :
        Expressions.getConjuncts(Simplifier.simplifyFilter(stage.getCondition()))) {
      (Expressions.hasOperatorResult(conjunct) ? pending : plain).add(conjunct);
    }
    List<Expression> reads = stage.listReads();
    calls.checkAbsent(
        stage.listRowValues(Stream.concat(reads.stream(), pending.stream()).toList()));
    QueryBlock.Output output = stage.block().output();
    QueryBlock.Output order = selectEarlyOrder(stage, !pending.isEmpty());
    QueryBlock.Output remainder =
        new QueryBlock.Output(
            output.columns(),
            output.isDocument(),
            order.sortKeys().isEmpty() ? output.sortKeys() : List.of(),
            order.limit().equals(QueryBlock.NO_ROW_COUNT)
                ? output.limit()
                : QueryBlock.NO_ROW_COUNT,
            order.offset().equals(QueryBlock.NO_ROW_COUNT)
                ? output.offset()
                : QueryBlock.NO_ROW_COUNT);
    BlockStage.Rows rows = stage.createRows(Expressions.and(plain), pending, order);
    PlanNode<QueryBlock> filtered =
        pending.isEmpty() || !stage.hasOperatorInput()
            ? null
            : tryFilterScan(rows.root(), pending.getFirst());
    if (filtered != null) {
      pending.removeFirst();
      rows = new BlockStage.Rows(filtered, rows.replacements());
    } else if (pending.isEmpty()) {
      rows = attach(rows, selectCalls(reads));
    } else if (calls.findOperation(pending.getFirst()) instanceof OperatorCalls.ExistenceTest test
        && listInnermostCalls(pending.subList(0, 1)).contains(pending.getFirst())) {
      rows = attachSemijoin(rows, pending.removeFirst(), test);
    } else {
      rows = attach(rows, listInnermostCalls(pending.subList(0, 1)));
    }
    return stage.continueFrom(rows, Expressions.and(pending), remainder);
  }

  /**
   * Returns the part of ORDER BY and LIMIT that applies before the operators, which keep the order
   * of their input. They then run only on the rows of the page.
   */
  private QueryBlock.Output selectEarlyOrder(BlockStage stage, boolean removesRows) {
    QueryBlock.Output output = stage.block().output();
    List<Expression> reads = stage.listReads();
    if (!stage.isLast()
        || stage.hasOperatorInput()
        || containsCall(reads, OperatorCalls.WindowFunction.class)
        || output.sortKeys().stream()
            .map(SortKey::expression)
            .anyMatch(
                key ->
                    Expressions.hasOperatorResult(key)
                        || (removesRows && Expressions.hasUndefinedInputs(key)))) {
      return UNORDERED;
    }
    return removesRows || containsCall(reads, OperatorCalls.RowExpansion.class)
        ? new QueryBlock.Output(
            List.of(), false, output.sortKeys(), QueryBlock.NO_ROW_COUNT, QueryBlock.NO_ROW_COUNT)
        : output;
  }

  /**
   * As in PostgreSQL, window functions come first, then a set-returning function, then the rest.
   */
  private List<Expression> selectCalls(List<Expression> reads) {
    Map<Boolean, List<Expression>> byExpansion =
        listInnermostCalls(reads).stream()
            .collect(
                Collectors.partitioningBy(
                    call -> calls.findOperation(call) instanceof OperatorCalls.RowExpansion));
    List<Expression> expansions = byExpansion.getOrDefault(true, List.of());
    List<Expression> others = byExpansion.getOrDefault(false, List.of());
    if (expansions.size() > 1) {
      throw SqlException.createUnsupported(
          calls.getNode(expansions.getLast()), "two set-returning functions in one select list");
    }
    boolean defersExpansion =
        expansions.isEmpty()
            || (!others.isEmpty() && containsCall(reads, OperatorCalls.WindowFunction.class));
    return defersExpansion ? others : expansions;
  }

  private boolean containsCall(
      List<Expression> expressions, Class<? extends OperatorCalls.Operation> kind) {
    return expressions.stream().anyMatch(expression -> calls.contains(expression, kind));
  }

  /**
   * Moves [NOT] EXISTS into the filter of a scan, if it only tests that scan's document. Returns
   * null otherwise.
   */
  private @Nullable PlanNode<QueryBlock> tryFilterScan(
      PlanNode<QueryBlock> node, Expression conjunct) {
    Expression call = conjunct instanceof Not(Expression negated) ? negated : conjunct;
    if (!(calls.findOperation(call) instanceof OperatorCalls.ExistenceTest test)
        || !test.block().isPerDocument()) {
      return null;
    }
    if (node instanceof PlanNode.Query<QueryBlock>(QueryBlock scan, List<Parameter> slots)) {
      List<Expression> arguments = OperatorCalls.getArguments(call);
      if (!scan.isPerDocument() || !slots.containsAll(arguments)) {
        return null;
      }
      List<Expression> values =
          arguments.stream()
              .map(argument -> scan.listValues().get(slots.indexOf(argument)))
              .toList();
      Expression exists =
          SubplanBuilder.tryTestSameDocument(
              test.block(),
              test.correlation().listArgumentSlots().subList(0, values.size()),
              values);
      return exists == null
          ? null
          : new PlanNode.Query<>(
              scan.filter(Expressions.replace(conjunct, Map.of(call, exists))), slots);
    }
    for (PlanNode<QueryBlock> input : node.listInputs()) {
      PlanNode<QueryBlock> filtered =
          FilterPushdown.isPositional(node)
                  || FilterPushdown.moveToInput(node, input, List.of(conjunct)).isEmpty()
              ? null
              : tryFilterScan(input, conjunct);
      if (filtered != null) {
        return node.mapInputs(other -> other.equals(input) ? filtered : other);
      }
    }
    return null;
  }

  private BlockStage.Rows attachSemijoin(
      BlockStage.Rows rows, Expression call, OperatorCalls.ExistenceTest test) {
    List<Expression> arguments =
        OperatorCalls.getArguments(call).stream().map(rows::rewrite).toList();
    return new BlockStage.Rows(
        new SubplanBuilder(
                context, selectFirstRow(test.block()), test.correlation(), calls.getNode(call))
            .createApply(
                PlanNode.Apply.Kind.INNER,
                rows.root(),
                arguments,
                List.of(context.allocateSlot(DataType.BOOLEAN)),
                Expression.TRUE),
        rows.replacements());
  }

  private PlanNode<QueryBlock> createOperator(
      OperatorCalls.Operation operation,
      PlanNode<QueryBlock> input,
      List<Expression> arguments,
      Parameter result,
      ParserRuleContext node) {
    return switch (operation) {
      case OperatorCalls.ExistenceTest(QueryBlock block, Correlation correlation) ->
          new SubplanBuilder(context, selectFirstRow(block), correlation, node)
              .createApply(
                  PlanNode.Apply.Kind.SCALAR, input, arguments, List.of(result), Expression.TRUE);
      case OperatorCalls.ScalarSubquery(QueryBlock block, Correlation correlation) ->
          new SubplanBuilder(context, block, correlation, node)
              .createApply(
                  PlanNode.Apply.Kind.SCALAR, input, arguments, List.of(result), Expression.TRUE);
      case OperatorCalls.RowExpansion(QueryBlock block, Correlation correlation) ->
          new SubplanBuilder(context, block, correlation, node)
              .createApply(
                  PlanNode.Apply.Kind.INNER, input, arguments, List.of(result), Expression.TRUE);
      case OperatorCalls.WindowFunction function ->
          addWindowCall(input, function.instantiate(arguments), result);
      case OperatorCalls.RandomNumber(int callPosition) ->
          new PlanNode.RandomColumn<>(input, callPosition, arguments, result);
      case OperatorCalls.GroupingTest _ -> throw GroupingSets.createArgumentError(node);
    };
  }

  /** Adjacent calls with one partitioning and order share a sort. */
  private static PlanNode<QueryBlock> addWindowCall(
      PlanNode<QueryBlock> input, WindowCall call, Parameter result) {
    if (input instanceof PlanNode.Window<QueryBlock> window
        && window.calls().getFirst().partitionKeys().equals(call.partitionKeys())
        && window.calls().getFirst().order().equals(call.order())
        && new PlanNode.Window<>(input, List.of(call), List.of())
            .listExpressions().stream()
                .noneMatch(read -> Expressions.readsSlot(read, window.results()))) {
      return new PlanNode.Window<>(
          window.input(),
          Stream.concat(window.calls().stream(), Stream.of(call)).toList(),
          Stream.concat(window.results().stream(), Stream.of(result)).toList());
    }
    return new PlanNode.Window<>(input, List.of(call), List.of(result));
  }

  /** Returns a block that yields TRUE once if the given one has a row. */
  private static QueryBlock selectFirstRow(QueryBlock block) {
    Expression limit =
        new Call(
            ScalarFunction.LEAST,
            List.of(block.output().limit(), new Literal(1L, DataType.BIGINT)),
            DataType.BIGINT);
    return block
        .withOutput(
            new QueryBlock.Output(
                List.of(),
                false,
                List.of(),
                Simplifier.foldConstants(limit),
                block.output().offset()))
        .withValues(List.of(Expression.TRUE));
  }
}
