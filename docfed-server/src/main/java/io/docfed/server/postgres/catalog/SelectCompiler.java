package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.BOOL;

import io.docfed.model.expression.SqlValues;
import io.docfed.server.postgres.Column;
import io.docfed.server.postgres.PostgresException;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CallContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ExpressionContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ItemContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.LiteralContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.OrderByContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SelectContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles one SELECT: its select list, grouping, DISTINCT and order. */
final class SelectCompiler {
  private final Compilation compilation;
  private final SelectContext select;
  private final Scope scope;
  private final RowSource source;
  private final Aggregation aggregation;
  private final ExpressionCompiler compiler;
  private final List<String> names = new ArrayList<>();

  /** The select list, followed by the sort keys that are not in it. */
  private final List<Operand> outputs = new ArrayList<>();

  /** The outputs that are a call of unnest. Their value is the array until it is expanded. */
  private final Set<Integer> unnestedIndexes = new HashSet<>();

  SelectCompiler(Compilation compilation, Scope outer, SelectContext select) {
    this.compilation = compilation;
    this.select = select;
    scope = new Scope(outer);
    source = new FromCompiler(compilation, outer, scope).compileSource(select);
    aggregation = new Aggregation(compilation, scope);
    compiler = new ExpressionCompiler(compilation, scope, aggregation);
  }

  Relation compileSelect(@Nullable OrderByContext orderBy) {
    select.item().forEach(this::addItem);
    List<Operand> groupKeys =
        select.groupBy == null
            ? List.of()
            : select.groupBy.expression().stream().map(this::compileGroupKey).toList();
    Operand having =
        select.having == null
            ? compilation.createOperand(BOOL, () -> true)
            : compiler.compileCondition(select.having);
    Comparator<List<@Nullable Object>> order =
        Ordering.createComparator(orderBy, this::resolveSortKey);
    boolean isGrouped =
        select.groupBy != null || select.having != null || aggregation.hasAggregates();
    if (isGrouped && aggregation.hasWindows()) {
      throw Compilation.createUnsupported("a window function over groups");
    }
    return new Relation(
        IntStream.range(0, names.size())
            .mapToObj(i -> new Column(names.get(i), outputs.get(i).type()))
            .toList(),
        () -> {
          List<List<@Nullable Object>> rows =
              isGrouped ? computeGroups(groupKeys, having) : computeRows();
          Stream<List<@Nullable Object>> sorted =
              rows.stream()
                  .flatMap(this::unnestRow)
                  .sorted(order)
                  .map(row -> row.subList(0, names.size()));
          return (select.DISTINCT() == null ? sorted : sorted.distinct()).toList();
        });
  }

  private void addItem(ItemContext item) {
    if (item.star == null) {
      outputs.add(compileOutput(item.expression()));
      names.add(Identifiers.deriveColumnName(item));
      return;
    } else if (item.path() == null && !scope.mergedSlots.isEmpty()) {
      throw Compilation.createUnsupported("* with USING");
    }
    List<Scope.Slot> slots =
        compilation.retain(
            scope.listSlots(
                item.path() == null ? null : Identifiers.parsePath(item.path()).getLast()));
    if (slots.isEmpty()) {
      throw Compilation.createInvalid(
          SqlValues.quote(item.getText()) + " matches no table in FROM");
    }
    for (Scope.Slot slot : slots) {
      outputs.add(compiler.compileSlot(slot));
      names.add(slot.getColumn().name());
    }
  }

  private Operand compileOutput(ExpressionContext expression) {
    if (Identifiers.unwrap(expression) instanceof CallContext call
        && Identifiers.parseObjectName(call.path()).equals("unnest")
        && call.arguments() != null
        && call.arguments().getChildCount() == 1
        && select.groupBy == null) {
      Operand array = compiler.compile(call.arguments().expression(0));
      unnestedIndexes.add(outputs.size());
      return new Operand(array.type().getScalarType(), array.supplier(), -1);
    }
    return compiler.compileOutput(expression);
  }

  /** Returns one row for each element of the longest array to unnest. Shorter ones give null. */
  private Stream<List<@Nullable Object>> unnestRow(List<@Nullable Object> row) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int index : unnestedIndexes) {
      List<?> elements = Casts.getElements(Objects.requireNonNullElse(row.get(index), List.of()));
      while (rows.size() < elements.size()) {
        List<@Nullable Object> copy = new ArrayList<>(row);
        unnestedIndexes.forEach(unnested -> copy.set(unnested, null));
        rows.add(compilation.retain(copy));
      }
      for (int i = 0; i < elements.size(); i++) {
        rows.get(i).set(index, elements.get(i));
      }
    }
    return unnestedIndexes.isEmpty() ? Stream.of(row) : rows.stream();
  }

  /** A name denotes a column of FROM if there is one, and else a column of the select list. */
  private Operand compileGroupKey(ExpressionContext key) {
    int index = Ordering.findOutputColumn(key, names);
    boolean isOutput =
        index >= 0
            && (Identifiers.unwrap(key) instanceof LiteralContext
                || scope.listSlots(null).stream()
                    .noneMatch(slot -> slot.getColumn().name().equals(names.get(index))));
    return isOutput
        ? outputs.get(index)
        : new ExpressionCompiler(compilation, scope, null).compile(key);
  }

  private int resolveSortKey(ExpressionContext key) {
    int index = Ordering.findOutputColumn(key, names);
    if (index >= 0) {
      return index;
    }
    outputs.add(compiler.compile(key));
    return outputs.size() - 1;
  }

  /** Each element of the result makes one row of FROM and WHERE the current one. */
  private List<Runnable> scanSource() {
    List<Runnable> sourceRows = new ArrayList<>();
    if (source.open()) {
      source.scan(
          () -> {
            List<@Nullable List<@Nullable Object>> rows = new ArrayList<>();
            compilation.retain(scope.bindings).forEach(binding -> rows.add(binding.row));
            sourceRows.add(() -> setCurrentRows(rows));
          });
    }
    return sourceRows;
  }

  private void setCurrentRows(List<@Nullable List<@Nullable Object>> rows) {
    compilation.countSteps(1 + rows.size());
    for (int i = 0; i < rows.size(); i++) {
      scope.bindings.get(i).row = rows.get(i);
    }
  }

  private List<List<@Nullable Object>> computeRows() {
    List<Runnable> sourceRows = scanSource();
    aggregation.computeWindows(sourceRows);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Runnable sourceRow : sourceRows) {
      aggregation.rowIndex = rows.size();
      sourceRow.run();
      rows.add(compilation.retain(Operand.evaluateAll(outputs)));
    }
    return rows;
  }

  private List<List<@Nullable Object>> computeGroups(List<Operand> keys, Operand having) {
    Map<List<@Nullable Object>, List<Runnable>> groups = new LinkedHashMap<>();
    if (keys.isEmpty()) {
      groups.put(List.of(), new ArrayList<>());
    }
    for (Runnable sourceRow : scanSource()) {
      sourceRow.run();
      groups
          .computeIfAbsent(compilation.retain(Operand.evaluateAll(keys)), _ -> new ArrayList<>())
          .add(sourceRow);
    }
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (List<Runnable> group : groups.values()) {
      aggregation.computeAggregates(group);
      if (Objects.equals(evaluateForGroup(group, List.of(having)).getFirst(), true)) {
        rows.add(compilation.retain(evaluateForGroup(group, outputs)));
      }
    }
    return rows;
  }

  /** Returns the values, which must be the same for every row of the group. */
  private List<@Nullable Object> evaluateForGroup(List<Runnable> group, List<Operand> operands) {
    scope.bindings.forEach(binding -> binding.row = null);
    group.stream().findFirst().ifPresent(Runnable::run);
    List<@Nullable Object> values = Operand.evaluateAll(operands);
    for (Runnable sourceRow : group) {
      sourceRow.run();
      if (!Operand.evaluateAll(operands).equals(values)) {
        throw new PostgresException(
            "42803", "a column must appear in GROUP BY or be used in an aggregate");
      }
    }
    return values;
  }
}
