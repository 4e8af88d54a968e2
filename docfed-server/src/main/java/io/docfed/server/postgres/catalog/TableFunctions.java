package io.docfed.server.postgres.catalog;

import static io.docfed.server.postgres.PostgresType.INT8;
import static io.docfed.server.postgres.PostgresType.TEXT_ARRAY;
import static io.docfed.server.postgres.PostgresType.UNKNOWN;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.sql.SqlScript;
import io.docfed.server.postgres.Column;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.AliasContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that may appear in FROM. */
final class TableFunctions {
  private TableFunctions() {}

  /** An unknown function fails when it is scanned, and has the columns that its alias names. */
  static Relation compileCall(
      Compilation compilation, String name, List<Operand> arguments, @Nullable AliasContext alias) {
    compilation.usesSystemObject |= name.startsWith("pg_");
    String columnName = alias == null ? name : Identifiers.parseName(alias.name());
    if (name.equals("pg_get_keywords") && arguments.isEmpty()) {
      Operand words =
          compilation.createOperand(
              TEXT_ARRAY, () -> Lists.transform(SqlScript.listKeywords(), Ascii::toLowerCase));
      return unnestArray(compilation, "word", words);
    } else if (name.equals("unnest") && arguments.size() == 1) {
      return unnestArray(compilation, columnName, arguments.getFirst());
    } else if (name.equals("generate_series") && arguments.size() == 2) {
      return generateSeries(
          compilation,
          columnName,
          compilation.casts.coerce(arguments.getFirst(), INT8),
          compilation.casts.coerce(arguments.getLast(), INT8));
    }
    Operand scalar = new CatalogFunctions(compilation).compileIfKnown(name, arguments);
    if (scalar != null) {
      return new Relation(
          List.of(new Column(columnName, scalar.type())),
          () -> List.of(Operand.evaluateAll(List.of(scalar))));
    }
    int columnCount =
        alias == null || alias.columnNames() == null ? 1 : alias.columnNames().name().size();
    return new Relation(
        Collections.nCopies(columnCount, new Column(columnName, UNKNOWN)),
        () -> {
          throw Compilation.createUnsupported("the table function " + SqlValues.quote(name));
        });
  }

  static Relation addOrdinality(Relation relation) {
    List<Column> columns = new ArrayList<>(relation.columns());
    columns.add(new Column("ordinality", INT8));
    return new Relation(
        columns,
        () -> {
          List<List<@Nullable Object>> rows = new ArrayList<>();
          for (List<@Nullable Object> row : relation.rows().get()) {
            rows.add(new ArrayList<>(row));
            rows.getLast().add((long) rows.size());
          }
          return rows;
        });
  }

  private static Relation unnestArray(Compilation compilation, String columnName, Operand array) {
    return new Relation(
        List.of(new Column(columnName, array.type().getScalarType())),
        () ->
            createRows(
                compilation,
                Casts.getElements(Objects.requireNonNullElse(array.evaluate(), List.of()))
                    .stream()));
  }

  private static Relation generateSeries(
      Compilation compilation, String columnName, Operand start, Operand stop) {
    return new Relation(
        List.of(new Column(columnName, INT8)),
        () ->
            start.evaluate() instanceof Long first && stop.evaluate() instanceof Long last
                ? createRows(compilation, LongStream.rangeClosed(first, last).boxed())
                : List.of());
  }

  private static List<List<@Nullable Object>> createRows(
      Compilation compilation, Stream<?> values) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    values.forEachOrdered(
        value -> rows.add(compilation.retain(Collections.<@Nullable Object>singletonList(value))));
    return rows;
  }
}
