package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.BOOL;
import static io.docfed.server.postgres.PostgresType.INT8;
import static io.docfed.server.postgres.PostgresType.TEXT;
import static io.docfed.server.postgres.PostgresType.UNKNOWN;

import io.docfed.model.expression.SqlValues;
import io.docfed.server.postgres.PostgresType;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ArgumentsContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CallContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.WindowContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates and window functions of one SELECT. A source row is the rows of all its tables.
 */
final class Aggregation {
  private static final Set<String> COMPUTED =
      Set.of("array_agg", "bool_and", "bool_or", "count", "max", "min", "string_agg", "sum");

  /** These are null over no rows, and refused over any. */
  private static final Pattern REFUSED =
      Pattern.compile(
          "\\w+_agg|xmlagg|avg|bit_(and|x?or)|corr|every|(covar|regr|var)_\\w+|stddev\\w*|variance");

  private final Compilation compilation;
  private final Scope scope;
  private final List<Consumer<List<Runnable>>> aggregates = new ArrayList<>();
  private final List<Consumer<List<Runnable>>> windows = new ArrayList<>();

  /** The index of the source row whose output is being computed. */
  int rowIndex;

  Aggregation(Compilation compilation, Scope scope) {
    this.compilation = compilation;
    this.scope = scope;
  }

  static boolean isAggregate(String name) {
    return COMPUTED.contains(name) || REFUSED.matcher(name).matches();
  }

  boolean hasAggregates() {
    return !aggregates.isEmpty();
  }

  boolean hasWindows() {
    return !windows.isEmpty();
  }

  /** Computes the aggregates of a group. Each element makes one source row the current one. */
  void computeAggregates(List<Runnable> group) {
    aggregates.forEach(aggregate -> aggregate.accept(group));
  }

  /** Computes the window functions. Each element makes one source row the current one. */
  void computeWindows(List<Runnable> sourceRows) {
    windows.forEach(window -> window.accept(sourceRows));
  }

  Operand compileCall(String name, CallContext call) {
    ExpressionCompiler compiler = new ExpressionCompiler(compilation, scope, null);
    if (call.window() == null) {
      return compileAggregate(name, call, compiler);
    }
    return name.equals("row_number")
        ? compileRowNumber(call.window(), compiler)
        : compilation.createRefusal("the window function " + SqlValues.quote(name));
  }

  private Operand compileRowNumber(WindowContext window, ExpressionCompiler compiler) {
    List<Operand> operands = new ArrayList<>(compiler.compileAll(window.expressions()));
    int keyCount = operands.size();
    Comparator<List<@Nullable Object>> order =
        Ordering.appendKeys(window.orderBy(), compiler, operands);
    Map<Integer, Long> numbersByRowIndex = new HashMap<>();
    windows.add(
        sourceRows -> {
          List<List<@Nullable Object>> rows = evaluateRows(sourceRows, operands);
          Map<List<@Nullable Object>, Long> countsByPartition = new HashMap<>();
          IntStream.range(0, rows.size())
              .boxed()
              .sorted(Comparator.comparing(rows::get, order))
              .forEachOrdered(
                  index ->
                      numbersByRowIndex.put(
                          index,
                          countsByPartition.merge(
                              rows.get(index).subList(0, keyCount), 1L, Long::sum)));
        });
    return compilation.createOperand(INT8, () -> numbersByRowIndex.get(rowIndex));
  }

  private Operand compileAggregate(String name, CallContext call, ExpressionCompiler compiler) {
    ArgumentsContext list = call.arguments();
    int referenceCount = compilation.referencedBindings.size();
    List<Operand> operands = new ArrayList<>();
    if (list != null) {
      list.expression().forEach(argument -> operands.add(compiler.compile(argument)));
    } else if (call.star != null && name.equals("count")) {
      operands.add(compilation.createOperand(BOOL, () -> true));
    }
    List<Binding> references =
        compilation.referencedBindings.subList(
            referenceCount, compilation.referencedBindings.size());
    if (!references.isEmpty() && Collections.disjoint(references, scope.bindings)) {
      throw Compilation.createUnsupported("an aggregate of an enclosing query's columns");
    }
    int argumentCount = operands.size();
    PostgresType resultType = resolveTypes(name, operands);
    Comparator<List<@Nullable Object>> order =
        Ordering.appendKeys(list == null ? null : list.orderBy(), compiler, operands);
    Operand filter = call.filter == null ? null : compiler.compileCondition(call.filter);
    AtomicReference<@Nullable Object> result = new AtomicReference<>();
    aggregates.add(
        group -> {
          List<Runnable> selected =
              group.stream()
                  .filter(sourceRow -> filter == null || testRow(sourceRow, filter))
                  .toList();
          Stream<List<@Nullable Object>> rows = evaluateRows(selected, operands).stream();
          if (list != null && list.DISTINCT() != null) {
            rows =
                rows.distinct()
                    .sorted(
                        (left, right) -> Ordering.compareValues(left.getFirst(), right.getFirst()));
          }
          List<List<@Nullable Object>> arguments = new ArrayList<>();
          rows.sorted(order).forEachOrdered(row -> arguments.add(row.subList(0, argumentCount)));
          result.set(reduceRows(name, arguments));
        });
    return compilation.createOperand(resultType, result::get);
  }

  /** Converts the arguments in place, and returns the type of the result. */
  private PostgresType resolveTypes(String name, List<Operand> arguments) {
    if (!COMPUTED.contains(name)) {
      return UNKNOWN;
    } else if (arguments.size() != (name.equals("string_agg") ? 2 : 1)) {
      throw Compilation.createInvalid("wrong number of arguments for " + name);
    }
    PostgresType type =
        switch (name) {
          case "bool_and", "bool_or" -> BOOL;
          case "string_agg" -> TEXT;
          case "sum" -> INT8;
          default -> arguments.getFirst().type() == UNKNOWN ? TEXT : arguments.getFirst().type();
        };
    arguments.replaceAll(argument -> compilation.casts.coerce(argument, type));
    return name.equals("count") ? INT8 : name.equals("array_agg") ? Casts.getArrayType(type) : type;
  }

  private static @Nullable Object reduceRows(String name, List<List<@Nullable Object>> allRows) {
    if (!allRows.isEmpty() && !COMPUTED.contains(name)) {
      throw Compilation.createUnsupported("the aggregate " + SqlValues.quote(name));
    }
    List<List<@Nullable Object>> rows =
        allRows.stream().filter(row -> name.equals("array_agg") || row.getFirst() != null).toList();
    if (name.equals("count")) {
      return (long) rows.size();
    } else if (rows.isEmpty()) {
      return null;
    }
    List<?> values = rows.stream().map(List::getFirst).toList();
    return switch (name) {
      case "array_agg" -> values;
      case "max", "bool_or" -> Collections.max(values, Ordering::compareValues);
      case "min", "bool_and" -> Collections.min(values, Ordering::compareValues);
      case "sum" -> sumIntegers(values);
      default ->
          values.getFirst()
              + rows.stream()
                  .skip(1)
                  .map(row -> Objects.toString(row.getLast(), "") + row.getFirst())
                  .collect(Collectors.joining());
    };
  }

  private static long sumIntegers(List<?> values) {
    try {
      return values.stream().mapToLong(value -> (Long) value).reduce(0, Math::addExact);
    } catch (ArithmeticException _) {
      throw Casts.createRangeError(INT8);
    }
  }

  private static boolean testRow(Runnable sourceRow, Operand condition) {
    sourceRow.run();
    return condition.isTrue();
  }

  private List<List<@Nullable Object>> evaluateRows(
      List<Runnable> sourceRows, List<Operand> operands) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Runnable sourceRow : sourceRows) {
      sourceRow.run();
      rows.add(compilation.retain(Operand.evaluateAll(operands)));
    }
    return rows;
  }
}
