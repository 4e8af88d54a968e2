package io.docfed.planner.sql;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.logical.WindowCall;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.ExpressionContext;
import io.docfed.planner.sql.grammar.SqlParser.FrameBoundContext;
import io.docfed.planner.sql.grammar.SqlParser.FrameContext;
import io.docfed.planner.sql.grammar.SqlParser.IdentifierContext;
import io.docfed.planner.sql.grammar.SqlParser.NamedWindowContext;
import io.docfed.planner.sql.grammar.SqlParser.SortItemContext;
import io.docfed.planner.sql.grammar.SqlParser.WindowContext;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Types one call with OVER. */
final class WindowAnalyzer {
  static final ImmutableMap<String, WindowCall.Kind> FUNCTIONS =
      Maps.uniqueIndex(
          EnumSet.complementOf(EnumSet.of(WindowCall.Kind.AGGREGATE)),
          kind -> Ascii.toLowerCase(kind.name()));

  private static final int MAX_NAMED_WINDOW_COUNT = 64;

  private final CallArguments arguments;
  private final ExpressionAnalyzer analyzer;
  private final AnalysisContext context;
  private final CallContext call;

  /** The clauses of a window, including those of the named window that it extends. */
  private record Clauses(
      List<ExpressionContext> partitionKeys,
      List<SortItemContext> order,
      @Nullable FrameContext frame) {}

  WindowAnalyzer(CallArguments arguments) {
    this.arguments = arguments;
    this.analyzer = arguments.analyzer();
    this.context = analyzer.getScope().getContext();
    this.call = arguments.call();
  }

  static void checkNoWindow(
      AnalysisContext context, Expression value, String clause, ParserRuleContext node) {
    if (context.getOperatorCalls().contains(value, OperatorCalls.WindowFunction.class)) {
      throw createError(node, "window functions are not allowed in " + clause);
    }
  }

  /** Refuses window functions and set-returning functions. */
  static void checkRowWise(
      AnalysisContext context, Expression value, String clause, ParserRuleContext node) {
    checkNoWindow(context, value, clause, node);
    if (context.getOperatorCalls().contains(value, OperatorCalls.RowExpansion.class)) {
      throw SqlException.createUnsupported(node, "a set-returning function in " + clause);
    }
  }

  Expression analyze() {
    if (analyzer.getAggregates() == null) {
      throw createError(
          call,
          "the window function "
              + arguments.getName()
              + " is allowed only in the select list and ORDER BY, and not within an aggregate");
    }
    if (arguments.hasToken(SqlParser.DISTINCT)
        || arguments.hasToken(SqlParser.ORDER)
        || call.WITHIN() != null) {
      throw SqlException.createUnsupported(
          call, "DISTINCT or ORDER BY in the arguments of a window function");
    }
    WindowCall.Kind kind =
        Objects.requireNonNullElse(FUNCTIONS.get(arguments.getName()), WindowCall.Kind.AGGREGATE);
    AggregateHandler.AggregateCall aggregate =
        kind == WindowCall.Kind.AGGREGATE
            ? new AggregateAnalyzer(analyzer, call).analyzeCall()
            : null;
    List<Expression> values =
        aggregate != null ? List.of(aggregate.argument()) : analyzeArguments(kind);
    List<NamedWindowContext> windows = analyzer.getScope().getWindows();
    Clauses clauses =
        call.window() == null
            ? resolveName(call.identifier(), windows)
            : resolve(call.window(), windows);
    AnalysisContext.checkKeyCount(clauses.partitionKeys().size() + clauses.order().size(), call);
    List<SortKey> order =
        clauses.order().stream()
            .map(item -> Syntax.createSortKey(analyzer.analyzeTyped(item.expression()), item))
            .toList();
    WindowCall window =
        new WindowCall(
            kind,
            aggregate == null ? null : aggregate.function(),
            values,
            clauses.partitionKeys().stream().map(analyzer::analyzeTyped).toList(),
            order,
            clauses.frame() == null
                ? WindowCall.Frame.DEFAULT
                : analyzeFrame(clauses.frame(), order));
    DataType type =
        switch (kind) {
          case ROW_NUMBER, RANK, DENSE_RANK -> DataType.BIGINT;
          case PERCENT_RANK, CUME_DIST -> DataType.DOUBLE;
          case NTILE -> DataType.INTEGER;
          case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
              TypeRules.unconstrain(values.getFirst().type());
          case AGGREGATE -> Objects.requireNonNull(aggregate).type();
        };
    Expression result = context.getOperatorCalls().createWindowCall(window, type, call);
    result.children().forEach(child -> checkRowWise(context, child, "a window function", call));
    if (call.window() == null || call.window().identifier() != null) {
      context.countCopies(result, 1, call);
    }
    return result;
  }

  private List<Expression> analyzeArguments(WindowCall.Kind kind) {
    switch (kind) {
      case NTILE -> {
        arguments.checkCount(1, 1);
        return List.of(arguments.convert(0, DataType.INTEGER));
      }
      case FIRST_VALUE, LAST_VALUE -> {
        arguments.checkCount(1, 1);
        return List.of(arguments.resolve(0, DataType.VARCHAR));
      }
      case NTH_VALUE -> {
        arguments.checkCount(2, 2);
        return List.of(
            arguments.resolve(0, DataType.VARCHAR), arguments.convert(1, DataType.INTEGER));
      }
      case LAG, LEAD -> {
        arguments.checkCount(1, 3);
        Expression value = arguments.analyze(0);
        Expression offset =
            arguments.size() > 1
                ? arguments.convert(1, DataType.INTEGER)
                : ExpressionAnalyzer.createLiteral(1L);
        Expression fallback =
            arguments.size() > 2 ? arguments.analyze(2) : ExpressionAnalyzer.createLiteral(null);
        DataType type =
            TypeRules.getCommonType(List.of(value, fallback), arguments.getName(), call);
        return List.of(
            analyzer.getTypes().cast(value, type, call),
            offset,
            arguments.convert(0, fallback, type));
      }
      default -> {
        arguments.checkCount(0, 0);
        return List.of();
      }
    }
  }

  /** A named window can extend only one that is defined before it. */
  private static Clauses resolveName(IdentifierContext node, List<NamedWindowContext> windows) {
    String name = Syntax.getName(node);
    Predicate<NamedWindowContext> hasName =
        window -> Syntax.getName(window.identifier()).equals(name);
    List<NamedWindowContext> matches = windows.stream().filter(hasName).toList();
    if (matches.size() != 1) {
      throw SqlException.createInvalid(
          matches.isEmpty() ? SqlState.UNDEFINED_OBJECT : SqlState.WINDOWING_ERROR,
          node,
          "WINDOW must define " + SqlValues.quote(name) + " once, before its use");
    }
    AnalysisContext.checkLimit(windows.size(), MAX_NAMED_WINDOW_COUNT, "named windows", node);
    return resolve(
        matches.getFirst().window(), windows.subList(0, windows.indexOf(matches.getFirst())));
  }

  private static Clauses resolve(WindowContext window, List<NamedWindowContext> windows) {
    if (window.identifier() == null) {
      return new Clauses(window.expression(), window.sortItem(), window.frame());
    }
    Clauses base = resolveName(window.identifier(), windows);
    if (window.PARTITION() != null
        || base.frame() != null
        || (window.ORDER() != null && !base.order().isEmpty())) {
      throw createError(
          window, "a window can only add ORDER BY and a frame to a named window that lacks them");
    }
    return new Clauses(
        base.partitionKeys(),
        window.ORDER() == null ? base.order() : window.sortItem(),
        window.frame());
  }

  private WindowCall.Frame analyzeFrame(FrameContext node, List<SortKey> order) {
    WindowCall.Unit unit =
        node.ROWS() != null
            ? WindowCall.Unit.ROWS
            : node.RANGE() != null ? WindowCall.Unit.RANGE : WindowCall.Unit.GROUPS;
    if (unit == WindowCall.Unit.GROUPS && order.isEmpty()) {
      throw createError(node, "GROUPS needs ORDER BY");
    }
    WindowCall.Bound start = analyzeBound(node.frameBound(0), unit, order);
    WindowCall.Bound end =
        node.BETWEEN() == null
            ? WindowCall.Frame.DEFAULT.end()
            : analyzeBound(node.frameBound(1), unit, order);
    if (start.direction() == WindowCall.Direction.UNBOUNDED_FOLLOWING
        || end.direction() == WindowCall.Direction.UNBOUNDED_PRECEDING
        || start.direction().compareTo(end.direction()) > 0) {
      throw createError(node, "a frame cannot end before it starts");
    }
    return new WindowCall.Frame(unit, start, end);
  }

  private WindowCall.Bound analyzeBound(
      FrameBoundContext node, WindowCall.Unit unit, List<SortKey> order) {
    boolean isPreceding = node.PRECEDING() != null;
    if (node.value() == null) {
      return new WindowCall.Bound(
          node.CURRENT() != null
              ? WindowCall.Direction.CURRENT_ROW
              : isPreceding
                  ? WindowCall.Direction.UNBOUNDED_PRECEDING
                  : WindowCall.Direction.UNBOUNDED_FOLLOWING,
          List.of());
    }
    Expression offset = new ExpressionAnalyzer(analyzer.getScope(), null).analyze(node.value());
    if (!Expressions.isConstant(offset)
        || Expressions.hasOperatorResult(offset)
        || Expressions.contains(offset, context::isRowSlot)) {
      throw SqlException.createInvalid(
          SqlState.INVALID_COLUMN_REFERENCE, node, "the offset of a frame must be a constant");
    }
    return new WindowCall.Bound(
        isPreceding ? WindowCall.Direction.PRECEDING : WindowCall.Direction.FOLLOWING,
        unit == WindowCall.Unit.RANGE
            ? analyzeRangeOffset(offset, isPreceding, order, node)
            : List.of(analyzer.getTypes().cast(offset, DataType.BIGINT, node)));
  }

  private List<Expression> analyzeRangeOffset(
      Expression untypedOffset, boolean isPreceding, List<SortKey> order, FrameBoundContext node) {
    if (order.size() != 1) {
      throw createError(node, "RANGE with an offset needs exactly one key in ORDER BY");
    }
    TypeRules types = analyzer.getTypes();
    Expression key = order.getFirst().expression();
    boolean isNumber = key.type().isNumeric();
    Expression offset =
        types.resolve(untypedOffset, isNumber ? key.type() : DataType.INTERVAL, node);
    if (isNumber
        ? !offset.type().isNumeric()
        : !offset.type().equals(DataType.INTERVAL)
            || !(TypeRules.isTemporal(key.type()) || key.type().equals(DataType.INTERVAL))) {
      throw SqlException.createUnsupported(
          node, "RANGE over " + key.type() + " with an offset of type " + offset.type());
    }
    // An integer near the end of its range must not overflow.
    Expression widened =
        isNumber
            ? types.cast(
                key, key.type().isFloatingPoint() ? DataType.DOUBLE : DataType.NUMERIC, node)
            : key;
    return List.of(
        offset,
        new OperatorAnalyzer(analyzer)
            .createArithmetic(
                isPreceding == order.getFirst().descending() ? "+" : "-", widened, offset, node));
  }

  private static SqlException createError(ParserRuleContext node, String message) {
    return SqlException.createInvalid(SqlState.WINDOWING_ERROR, node, message);
  }
}
