package io.docfed.planner.sql;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Call;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.expression.ScalarFunction;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.QueryBlock;
import io.docfed.planner.logical.SelectPlan;
import io.docfed.planner.logical.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * The values of a statement that only a relational operator can compute. Until {@link
 * OperatorPlacer} adds that operator, each is a call whose arguments are the values that it reads,
 * so that it is grouped, compared and substituted like any other expression.
 */
final class OperatorCalls {
  private static final int MAX_CALL_COUNT = 256;

  private final AnalysisContext context;
  private final BiMap<Parameter, Operation> operations = HashBiMap.create();
  private final Map<Parameter, ParserRuleContext> nodes = new HashMap<>();
  private int callCount;

  /** What a call computes, without its arguments. */
  sealed interface Operation {}

  /** Whether the block has a row. Like the next two, it has the correlation's arguments. */
  record ExistenceTest(QueryBlock block, Correlation correlation) implements Operation {}

  record ScalarSubquery(QueryBlock block, Correlation correlation) implements Operation {}

  /** A set-returning function in a select list. */
  record RowExpansion(QueryBlock block, Correlation correlation) implements Operation {}

  /** The arguments replace the template's expressions, in the order in which it maps them. */
  record WindowFunction(WindowCall template) implements Operation {
    WindowCall instantiate(List<Expression> arguments) {
      Iterator<Expression> remaining = arguments.iterator();
      return template.mapExpressions(_ -> remaining.next());
    }
  }

  /** See {@link PlanNode.RandomColumn}. */
  record RandomNumber(int callPosition) implements Operation {}

  /** GROUPING(...), which {@link GroupingSets} replaces. */
  record GroupingTest() implements Operation {}

  OperatorCalls(AnalysisContext context) {
    this.context = context;
  }

  static List<Expression> getArguments(Expression call) {
    return call.children().subList(1, call.children().size());
  }

  int getCallCount() {
    return callCount;
  }

  Expression createCall(
      Operation operation, List<Expression> arguments, DataType type, ParserRuleContext node) {
    AnalysisContext.checkLimit(
        ++callCount,
        MAX_CALL_COUNT,
        "window functions, subqueries across documents and similar calls",
        node);
    Parameter marker =
        operations
            .inverse()
            .computeIfAbsent(operation, _ -> context.allocateOperatorSlot(DataType.BOOLEAN));
    nodes.putIfAbsent(marker, node);
    return new Call(
        ScalarFunction.OPERATOR_RESULT,
        Stream.concat(Stream.of(marker), arguments.stream()).toList(),
        type);
  }

  Expression createWindowCall(WindowCall call, DataType type, ParserRuleContext node) {
    List<Expression> arguments = new ArrayList<>();
    WindowCall template =
        call.mapExpressions(
            argument -> {
              arguments.add(argument);
              return Expression.TRUE;
            });
    return createCall(new WindowFunction(template), arguments, type, node);
  }

  /** Returns null unless the node is such a call. */
  @Nullable Operation findOperation(Expression node) {
    return Expressions.isOperatorResult(node) ? operations.get(node.children().getFirst()) : null;
  }

  ParserRuleContext getNode(Expression call) {
    return Objects.requireNonNull(nodes.get(call.children().getFirst()));
  }

  boolean contains(Expression expression, Class<? extends Operation> kind) {
    return callCount > 0
        && Expressions.contains(expression, node -> kind.isInstance(findOperation(node)));
  }

  /** Refuses a call where no operator can supply it, such as in VALUES or LIMIT. */
  void checkAllPlaced(SelectPlan plan) {
    if (callCount > 0) {
      checkAbsent(plan.listExpressions());
    }
  }

  void checkAbsent(List<Expression> expressions) {
    for (Expression expression : callCount == 0 ? List.<Expression>of() : expressions) {
      if (Expressions.hasOperatorResult(expression)) {
        throw SqlException.createUnsupported(
            getNode(OperatorPlacer.listInnermostCalls(List.of(expression)).getFirst()),
            "random() or a subquery across documents in this position; compute it in a derived table");
      }
    }
  }
}
