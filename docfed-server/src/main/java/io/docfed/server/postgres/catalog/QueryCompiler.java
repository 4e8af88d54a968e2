package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.INT8;

import com.google.common.collect.Lists;
import io.docfed.server.postgres.Column;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CommonTableContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ExpressionsContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.OrderByContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.QueryContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.TermContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.UnionContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ValueContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles a catalog query: WITH, UNION, VALUES, ORDER BY and LIMIT around its SELECTs. */
final class QueryCompiler {
  private final Compilation compilation;
  private final Scope scope;

  /** The rows that the last iteration of a recursive query added. */
  private List<List<@Nullable Object>> workingTable = List.of();

  private boolean readsWorkingTable;

  QueryCompiler(Compilation compilation, @Nullable Scope outer) {
    this.compilation = compilation;
    scope = new Scope(outer);
  }

  Relation compileQuery(QueryContext query) {
    return compileQuery(query, null);
  }

  /** The last term of the query may read {@code recursiveTable}, which the query defines. */
  private Relation compileQuery(QueryContext query, @Nullable CommonTableContext recursiveTable) {
    for (CommonTableContext table : query.commonTable()) {
      Relation definition =
          new QueryCompiler(compilation, scope)
              .compileQuery(table.query(), query.RECURSIVE() == null ? null : table)
              .renameColumns(table.columnNames());
      scope.commonTables.put(Identifiers.parseName(table.name()), () -> definition);
    }
    if (query.union().isEmpty() && query.term().select() != null) {
      return applyLimit(
          query,
          new SelectCompiler(compilation, scope, query.term().select())
              .compileSelect(query.orderBy()));
    }
    Relation result = compileTerm(query.term());
    List<UnionContext> unions = query.union();
    for (int i = 0; i < unions.size(); i++) {
      if (recursiveTable != null && i == unions.size() - 1) {
        defineWorkingTable(recursiveTable, result.columns());
      }
      Relation term = compileTerm(unions.get(i).term());
      boolean keepsDuplicates = unions.get(i).ALL() != null;
      result =
          readsWorkingTable
              ? compileRecursion(result, term, keepsDuplicates)
              : compileUnion(List.of(result, term), keepsDuplicates);
    }
    return applyLimit(query, applyOrder(query.orderBy(), result));
  }

  private Relation compileTerm(TermContext term) {
    if (term.select() != null) {
      return new SelectCompiler(compilation, scope, term.select()).compileSelect(null);
    }
    return compileUnion(term.expressions().stream().map(this::compileValuesRow).toList(), true);
  }

  private Relation compileValuesRow(ExpressionsContext row) {
    List<Operand> values =
        row.expression().stream()
            .map(new ExpressionCompiler(compilation, scope, null)::compileOutput)
            .toList();
    return new Relation(
        IntStream.range(0, values.size())
            .mapToObj(i -> new Column("column" + (i + 1), values.get(i).type()))
            .toList(),
        () -> List.of(Operand.evaluateAll(values)));
  }

  private Relation compileUnion(List<Relation> terms, boolean keepsDuplicates) {
    List<Column> columns = unifyColumns(terms);
    return new Relation(
        columns,
        () -> {
          Stream<List<@Nullable Object>> rows =
              terms.stream().flatMap(term -> readConverted(term, columns));
          return (keepsDuplicates ? rows : rows.distinct()).toList();
        });
  }

  private static List<Column> unifyColumns(List<Relation> terms) {
    List<Column> columns = new ArrayList<>(terms.getFirst().columns());
    for (Relation term : terms) {
      if (term.columns().size() != columns.size()) {
        throw Compilation.createInvalid(
            "all parts of UNION or VALUES must have the same number of columns, but have %d and %d"
                .formatted(columns.size(), term.columns().size()));
      }
      for (int i = 0; i < columns.size(); i++) {
        columns.set(
            i,
            new Column(
                columns.get(i).name(),
                Casts.getCommonType(columns.get(i).type(), term.columns().get(i).type())));
      }
    }
    return columns;
  }

  private Stream<List<@Nullable Object>> readConverted(Relation term, List<Column> columns) {
    return term.rows().get().stream()
        .map(row -> compilation.casts.convertRow(row, term.columns(), columns));
  }

  private void defineWorkingTable(CommonTableContext table, List<Column> columns) {
    scope.commonTables.put(
        Identifiers.parseName(table.name()),
        () -> {
          readsWorkingTable = true;
          return new Relation(columns, () -> workingTable).renameColumns(table.columnNames());
        });
  }

  private Relation compileRecursion(Relation start, Relation step, boolean keepsDuplicates) {
    List<Column> columns = start.columns();
    if (!unifyColumns(List.of(start, step)).equals(columns)) {
      throw Compilation.createInvalid(
          "the recursive term must have the column types of the first term");
    }
    return new Relation(
        columns,
        () -> {
          List<List<@Nullable Object>> rows = new ArrayList<>();
          Set<List<@Nullable Object>> seenRows = new HashSet<>();
          Relation term = start;
          do {
            workingTable =
                readConverted(term, columns)
                    .filter(row -> keepsDuplicates || seenRows.add(row))
                    .toList();
            rows.addAll(workingTable);
            term = step;
          } while (!workingTable.isEmpty());
          return rows;
        });
  }

  private static Relation applyOrder(@Nullable OrderByContext orderBy, Relation relation) {
    Comparator<List<@Nullable Object>> order =
        Ordering.createComparator(
            orderBy,
            key -> {
              int index =
                  Ordering.findOutputColumn(key, Lists.transform(relation.columns(), Column::name));
              if (index < 0) {
                throw Compilation.createInvalid(
                    "ORDER BY after UNION or VALUES must name a result column");
              }
              return index;
            });
    return new Relation(
        relation.columns(), () -> relation.rows().get().stream().sorted(order).toList());
  }

  private Relation applyLimit(QueryContext query, Relation relation) {
    Supplier<Long> offset = compileRowCount(query.offset, 0);
    Supplier<Long> limit = compileRowCount(query.limit, Long.MAX_VALUE);
    return new Relation(
        relation.columns(),
        () -> relation.rows().get().stream().skip(offset.get()).limit(limit.get()).toList());
  }

  private Supplier<Long> compileRowCount(@Nullable ValueContext node, long defaultCount) {
    if (node == null) {
      return () -> defaultCount;
    }
    Operand operand =
        compilation.casts.coerce(
            new ExpressionCompiler(compilation, scope, null).compile(node), INT8);
    return () -> {
      long count = operand.evaluate() instanceof Long value ? value : defaultCount;
      if (count < 0) {
        throw Compilation.createInvalid(
            "LIMIT and OFFSET must not be negative, but one is " + count);
      }
      return count;
    };
  }
}
