package io.docfed.systemtests.differential;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws one query over documents, joined items or groups, always with a total order. */
final class QueryGenerator {
  /** A FROM and WHERE clause; {@code keys} identify a row, and {@code columns} are all others. */
  private record Relation(
      String sql, List<Term> keys, List<Term> columns, UnaryOperator<List<Bindings>> evaluator) {}

  private record Ordering(List<String> sql, Comparator<Bindings> comparator) {}

  private record Slice(String sql, int offset, int limit) {
    <T> List<T> applyTo(Stream<T> rows) {
      return rows.skip(offset).limit(limit).toList();
    }
  }

  /** From this seed on, the tests draw joins across documents. */
  static final long FIRST_JOIN_SEED = 1000;

  private final RandomSchema schema;
  private final RandomChoices draws;
  private final TermGenerator terms;
  private final Term identity;

  private final Term commonFilter;

  private QueryGenerator(RandomSchema schema, Term commonFilter, RandomChoices draws) {
    this.commonFilter = commonFilter;
    this.schema = schema;
    this.draws = draws;
    terms = new TermGenerator(schema, draws);
    identity = Term.ofColumn("d", schema.identity());
  }

  /** Draws a query that often has {@code commonFilter} as a conjunct, as real traffic does. */
  static RandomQuery drawQuery(RandomSchema schema, Term commonFilter, RandomChoices draws) {
    QueryGenerator generator = new QueryGenerator(schema, commonFilter, draws);
    return switch (draws.drawInt(0, 9)) {
      case 0 -> generator.drawRowQuery(generator.drawJoin());
      case 1 -> generator.drawGroupQuery(generator.drawJoin());
      case 2, 3 -> generator.drawGroupQuery(generator.drawDocuments());
      default -> generator.drawDocumentQuery();
    };
  }

  /** Draws the kind of query that the federation's seed selects. */
  static RandomQuery drawQuery(
      long seed, RandomSchema schema, Term commonFilter, RandomChoices draws) {
    if (seed < FIRST_JOIN_SEED) {
      return drawQuery(schema, commonFilter, draws);
    }
    QueryGenerator generator = new QueryGenerator(schema, commonFilter, draws);
    Relation join = generator.drawJoinAcrossDocuments();
    return switch (draws.drawInt(0, 3)) {
      case 0 -> generator.drawGroupQuery(join);
      case 1 ->
          generator.createQuery(
              "d.*", row -> row.rows().get("d"), join, generator.drawOrdering(join.keys));
      default -> generator.drawRowQuery(join);
    };
  }

  /** Joins the documents with the headers or items of a few others, on a field. */
  private Relation drawJoinAcrossDocuments() {
    String table = draws.drawBernoulli(40) ? "docs" : schema.drawCollection(draws);
    List<Term> others =
        createColumnTerms(
            "e", table.equals("docs") ? schema.header() : schema.collections().get(table));
    List<Term> columns = createColumnTerms("d", schema.header());
    Term otherId = Term.ofColumn("e", schema.identity());
    List<Term> links =
        new ArrayList<>(List.of(otherId.compareWith(draws.drawOneOf("=", "<"), identity)));
    for (Term other : others) {
      columns.stream()
          .filter(column -> column.type() == other.type())
          .forEach(column -> links.add(other.compareWith("=", column)));
    }
    Term link = draws.drawFrom(links);
    Term isPartner =
        Term.connect(
            true,
            Stream.generate(() -> otherId.compareWith("=", createLiteral(schema.identity())))
                .limit(draws.drawOneOf(1, 6))
                .toList());
    boolean isLeft = draws.drawBernoulli(30);
    UnaryOperator<List<Bindings>> evaluator =
        documents -> {
          List<Map<String, Object>> partners =
              documents.stream()
                  .flatMap(document -> listRows(document, table))
                  .filter(row -> isPartner.isTrue(Bindings.of(Map.of()).bindRow("e", row)))
                  .toList();
          return documents.stream()
              .flatMap(
                  document -> {
                    List<Bindings> matches =
                        partners.stream()
                            .map(row -> document.bindRow("e", row))
                            .filter(link::isTrue)
                            .toList();
                    return matches.isEmpty() && isLeft
                        ? Stream.of(document.bindRow("e", Map.of()))
                        : matches.stream();
                  })
              .toList();
        };
    return applyFilter(
        new Relation(
            "docs d %sJOIN %s e ON %s AND %s"
                .formatted(isLeft ? "LEFT " : "", table, link.sql(), isPartner.sql()),
            List.of(identity, otherId, others.getFirst()),
            Stream.concat(columns.stream(), others.stream()).toList(),
            evaluator),
        draws.drawBernoulli(70) ? terms.drawFilter(draws.drawInt(0, 1)) : null);
  }

  /** Returns the document's header or items, each with its id. */
  private static Stream<Map<String, Object>> listRows(Bindings bindings, String table) {
    Map<String, Object> document = bindings.rows().get("d");
    return table.equals("docs")
        ? Stream.of(document)
        : RandomSchema.getItems(document, table).stream()
            .map(
                item -> {
                  Map<String, Object> row = new HashMap<>(item);
                  row.put("id", document.get("id"));
                  return row;
                });
  }

  private Relation drawDocuments() {
    List<Term> columns = createColumnTerms("d", schema.header());
    Term filter = draws.drawBernoulli(95) ? terms.drawFilter(draws.drawInt(0, 2)) : null;
    if (filter != null && draws.drawBernoulli(50)) {
      filter = Term.connect(false, List.of(commonFilter, filter));
    }
    return applyFilter(new Relation("docs d", List.of(identity), columns, rows -> rows), filter);
  }

  private Relation drawJoin() {
    String collection = schema.drawCollection(draws);
    List<Column> itemColumns = schema.collections().get(collection);
    List<Term> columns = createColumnTerms("j", itemColumns);
    Term key = columns.getFirst();
    if (draws.drawBernoulli(20)) {
      // The collection alone, as a table.
      Term filter = columns.get(1).compareWith(">=", createLiteral(itemColumns.get(1)));
      List<Term> keys = List.of(identity.withSql("j.id"), key);
      return applyFilter(
          new Relation(
              collection + " j",
              keys,
              columns,
              rows ->
                  rows.stream().flatMap(row -> row.bindItems("j", collection).stream()).toList()),
          filter);
    }
    boolean isLeft = draws.drawBernoulli(40);
    Term condition = draws.drawBernoulli(50) ? terms.drawRowFilter("j", itemColumns) : null;
    String sql =
        "docs d %sJOIN %s j ON j.id = d.id%s"
            .formatted(
                isLeft ? "LEFT " : "",
                collection,
                condition == null ? "" : " AND " + condition.sql());
    Function<Bindings, Stream<Bindings>> join =
        row -> {
          List<Bindings> items =
              row.bindItems("j", collection).stream()
                  .filter(item -> condition == null || condition.isTrue(item))
                  .toList();
          return items.isEmpty() && isLeft ? Stream.of(row.bindRow("j", Map.of())) : items.stream();
        };
    List<Term> allColumns =
        Stream.concat(columns.stream(), createColumnTerms("d", schema.header()).stream()).toList();
    Term filter =
        switch (draws.drawInt(0, 3)) {
          case 0 -> null;
          case 1 -> terms.drawFilter(1);
          case 2 -> terms.drawRowFilter("j", itemColumns);
          default ->
              Term.connect(
                  draws.drawBernoulli(40),
                  List.of(terms.drawFilter(0), terms.drawRowFilter("j", itemColumns)));
        };
    return applyFilter(
        new Relation(
            sql, List.of(identity, key), allColumns, rows -> rows.stream().flatMap(join).toList()),
        filter);
  }

  private static Relation applyFilter(Relation input, Term filter) {
    return filter == null
        ? input
        : new Relation(
            input.sql + " WHERE " + filter.sql(),
            input.keys,
            input.columns,
            rows -> input.evaluator.apply(rows).stream().filter(filter::isTrue).toList());
  }

  private RandomQuery drawDocumentQuery() {
    Relation relation = drawDocuments();
    List<Term> sortKeys = new ArrayList<>();
    for (int count = draws.drawOneOf(0, 0, 1, 1, 1, 2); count > 0; count--) {
      sortKeys.add(
          switch (draws.drawInt(0, 9)) {
            case 0, 1 -> identity;
            case 2 -> terms.drawScalarAggregate();
            default -> draws.drawFrom(relation.columns);
          });
    }
    Ordering explicit = drawOrdering(sortKeys);
    Ordering ordering =
        new Ordering(
            explicit.sql,
            explicit.comparator.thenComparing(identity::evaluate, ValueType.ORDER.reversed()));
    if (draws.drawBernoulli(60)) {
      return createQuery("*", row -> row.rows().get("d"), relation, ordering);
    }
    List<Term> selected = new ArrayList<>(draws.drawSubset(relation.columns, 30));
    selected.add(identity);
    if (draws.drawBernoulli(30)) {
      selected.add(terms.drawScalarAggregate());
    }
    if (draws.drawBernoulli(30)) {
      selected.add(terms.drawFunctionOf(draws.drawFrom(relation.columns)));
    }
    if (draws.drawBernoulli(30)) {
      String collection = schema.drawCollection(draws);
      selected.add(new Term("d." + collection, null, row -> row.rows().get("d").get(collection)));
    }
    return createQuery(
        formatSelectList(selected), row -> projectRow(selected, row), relation, ordering);
  }

  private RandomQuery drawRowQuery(Relation relation) {
    List<Term> sortKeys = new ArrayList<>(draws.drawSubset(relation.columns, 10));
    sortKeys.addAll(relation.keys);
    List<Term> selected = new ArrayList<>(relation.keys);
    selected.addAll(draws.drawSubset(relation.columns, 30));
    return createQuery(
        formatSelectList(selected),
        row -> projectRow(selected, row),
        relation,
        drawOrdering(sortKeys));
  }

  /** Draws DISTINCT, GROUP BY, or aggregates over all rows. */
  private RandomQuery drawGroupQuery(Relation input) {
    List<Term> keys = draws.shuffleCopy(input.columns).subList(0, draws.drawOneOf(0, 1, 1, 1, 2));
    boolean isDistinct = !keys.isEmpty() && draws.drawBernoulli(15);
    List<Aggregate> aggregates = new ArrayList<>();
    for (int count = isDistinct ? 0 : draws.drawOneOf(1, 1, 2, 3); count > 0; count--) {
      aggregates.add(
          draws.drawBernoulli(40)
              ? Aggregate.COUNT_ALL
              : Aggregate.draw(draws, draws.drawFrom(input.columns)));
    }
    int minimumSize =
        !keys.isEmpty() && !isDistinct && draws.drawBernoulli(25) ? draws.drawInt(2, 9) : 0;
    // A group is its first row, with the aggregates' values bound to the alias "group".
    UnaryOperator<List<Bindings>> evaluator =
        rows -> {
          Map<Map<String, Object>, List<Bindings>> groups = new HashMap<>();
          if (keys.isEmpty()) {
            groups.put(Map.of(), new ArrayList<>());
          }
          input
              .evaluator
              .apply(rows)
              .forEach(
                  row ->
                      groups
                          .computeIfAbsent(projectRow(keys, row), _ -> new ArrayList<>())
                          .add(row));
          return groups.values().stream()
              .filter(group -> group.size() >= minimumSize)
              .map(
                  group -> {
                    Map<String, Object> values = new HashMap<>();
                    aggregates.forEach(
                        aggregate ->
                            values.put(aggregate.sql(), aggregate.evaluator().apply(group)));
                    return (group.isEmpty() ? Bindings.of(Map.of()) : group.getFirst())
                        .bindRow("group", values);
                  })
              .toList();
        };
    List<Term> results =
        aggregates.stream()
            .map(
                call ->
                    new Term(
                        call.sql(), call.type(), row -> row.rows().get("group").get(call.sql())))
            .toList();
    List<Term> selected = Stream.concat(keys.stream(), results.stream()).toList();
    String sql = input.sql;
    if (!keys.isEmpty() && !isDistinct) {
      sql += keys.stream().map(Term::sql).collect(Collectors.joining(", ", " GROUP BY ", ""));
      sql += minimumSize > 0 ? " HAVING count(*) >= " + minimumSize : "";
    }
    List<Term> sortKeys =
        Stream.concat(draws.drawSubset(results, 20).stream(), keys.stream()).toList();
    return createQuery(
        (isDistinct ? "DISTINCT " : "") + formatSelectList(selected),
        row -> projectRow(selected, row),
        new Relation(sql, keys, results, evaluator),
        drawOrdering(sortKeys));
  }

  private RandomQuery createQuery(
      String selectList,
      Function<Bindings, Map<String, Object>> projection,
      Relation relation,
      Ordering ordering) {
    Slice slice = drawSlice();
    String orderBy = ordering.sql.isEmpty() ? "" : " ORDER BY " + String.join(", ", ordering.sql);
    return new RandomQuery(
        "SELECT " + selectList + " FROM " + relation.sql + orderBy + slice.sql,
        terms.getParameters(),
        rows ->
            slice.applyTo(
                relation.evaluator.apply(rows).stream()
                    .sorted(ordering.comparator)
                    .map(projection)));
  }

  private Ordering drawOrdering(List<Term> keys) {
    List<String> sql = new ArrayList<>();
    Comparator<Bindings> comparator = (_, _) -> 0;
    for (Term key : keys) {
      String direction = draws.drawOneOf("", " ASC", " DESC", " DESC");
      String nulls = draws.drawBernoulli(85) ? "" : draws.drawOneOf(" NULLS FIRST", " NULLS LAST");
      boolean isDescending = direction.equals(" DESC");
      Comparator<Object> order = isDescending ? ValueType.ORDER.reversed() : ValueType.ORDER;
      boolean areNullsFirst = nulls.isEmpty() ? isDescending : nulls.equals(" NULLS FIRST");
      IdentityHashMap<Bindings, Optional<Object>> values = new IdentityHashMap<>();
      comparator =
          comparator.thenComparing(
              row ->
                  values
                      .computeIfAbsent(row, _ -> Optional.ofNullable(key.evaluate(row)))
                      .orElse(null),
              areNullsFirst ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
      sql.add(key.sql() + direction + nulls);
    }
    return new Ordering(sql, comparator);
  }

  private Slice drawSlice() {
    int limit = draws.drawOneOf(0, 1, 1, 3, 3, 10, 10, 50, 50, 500);
    int offset = draws.drawBernoulli(15) ? draws.drawInt(1, 20) : 0;
    String offsetSql = offset == 0 ? "" : " OFFSET " + offset;
    return draws.drawBernoulli(30)
        ? new Slice(offsetSql, offset, Integer.MAX_VALUE)
        : new Slice(" LIMIT " + limit + offsetSql, offset, limit);
  }

  private Term createLiteral(Column column) {
    Object value = draws.drawFrom(column.values());
    return new Term(ValueType.formatLiteral(value), column.type(), _ -> value);
  }

  private static List<Term> createColumnTerms(String alias, List<Column> columns) {
    return columns.stream().map(column -> Term.ofColumn(alias, column)).toList();
  }

  private static String formatSelectList(List<Term> selected) {
    return IntStream.range(0, selected.size())
        .mapToObj(index -> selected.get(index).sql() + " AS c" + index)
        .collect(Collectors.joining(", "));
  }

  private static Map<String, Object> projectRow(List<Term> selected, Bindings row) {
    Map<String, Object> projected = new LinkedHashMap<>();
    selected.forEach(term -> projected.put("c" + projected.size(), term.evaluate(row)));
    return projected;
  }
}
