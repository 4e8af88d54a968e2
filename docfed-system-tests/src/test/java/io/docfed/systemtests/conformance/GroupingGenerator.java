package io.docfed.systemtests.conformance;

import io.docfed.systemtests.conformance.Table.Attribute;
import io.docfed.systemtests.conformance.Table.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates groupings of the headers or of one collection, most of which a store can compute. */
final class GroupingGenerator {
  private static final List<String> DOCUMENT_FILTERS =
      List.of(
          "d.carrier = 'C1'",
          "d.port <> 'P01' AND d.lodged_at >= '2025-01-01'",
          "d.dossier_id BETWEEN 300 AND 2000",
          "d.dossier_id % 7 = 1",
          "d.status = 'none'",
          "(d.carrier = 'C2' OR d.transport_mode = 'AIR')",
          "EXISTS (SELECT 1 FROM line_items x WHERE x.dossier_id = d.dossier_id AND x.hs_code = '85')",
          "NOT EXISTS (SELECT 1 FROM payments x WHERE x.dossier_id = d.dossier_id AND x.status = 'PAID')");

  private record Column(String name, Attribute attribute) {}

  private final Random random;
  private final Table table;
  private final boolean readsHeader;

  private GroupingGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    table = random.nextInt(5) == 0 ? Table.HEADER : pick(Table.COLLECTIONS);
    readsHeader = random.nextBoolean();
  }

  static GeneratedStatement generate(long seed) {
    return GeneratedStatement.of(new GroupingGenerator(seed).generateSelect());
  }

  private String generateSelect() {
    List<String> keys = Stream.generate(this::generateKey).limit(random.nextInt(4)).toList();
    List<String> columns = new ArrayList<>(keys);
    Stream.generate(this::generateAggregate)
        .limit(random.nextInt(keys.isEmpty() ? 1 : 0, 4))
        .forEach(columns::add);
    List<String> filters = new ArrayList<>(List.of("true"));
    if (random.nextInt(3) == 0) {
      filters.add(pick(DOCUMENT_FILTERS));
    }
    Stream.generate(this::generateCondition).limit(pick(List.of(0, 0, 1, 2))).forEach(filters::add);
    String positions =
        IntStream.rangeClosed(1, keys.size())
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", "));
    return "SELECT %s FROM dossiers d%s WHERE %s%s"
        .formatted(
            String.join(", ", columns),
            table.isHeader() ? "" : " JOIN " + table.name() + " t USING (dossier_id)",
            String.join(" AND ", filters),
            keys.isEmpty()
                ? ""
                : " GROUP BY " + positions + " ORDER BY " + positions + " LIMIT 300");
  }

  private String generateKey() {
    Column column = pickColumn();
    return pick(switch (column.attribute().type()) {
          case TEXT -> List.of("%s", "%s", "%s", "left(%s, 2)", "%s IS NULL");
          case TIMESTAMP ->
              List.of(
                  "%s",
                  "%s::date",
                  "date_trunc('month', %s)",
                  "date_trunc('hour', %s)",
                  "extract(dow FROM %s)",
                  "to_char(%s, 'YYYY-MM')");
          case INTEGER -> List.of("%s", "%s / 3");
          default -> List.of("%s");
        })
        .formatted(column.name());
  }

  private String generateAggregate() {
    Column column = pickColumn();
    ColumnType type = column.attribute().type();
    String call =
        pick(
            type == ColumnType.INTEGER || type == ColumnType.DECIMAL
                ? List.of("sum(%s)", "sum(%s)", "avg(%s)", "min(%s)", "max(%s)", "sum(DISTINCT %s)")
                : List.of("count(*)", "count(%s)", "min(%s)", "max(%s)", "count(DISTINCT %s)"));
    return call.formatted(column.name())
        + (random.nextInt(6) == 0 ? " FILTER (WHERE " + generateCondition() + ")" : "");
  }

  private String generateCondition() {
    Column column = pickColumn();
    String value = pick(column.attribute().values());
    return value.equals("null")
        ? column.name() + " IS NULL"
        : "%s %s '%s'"
            .formatted(
                column.name(),
                pick(List.of("=", column.attribute().type() == ColumnType.TEXT ? "=" : ">=")),
                value.replace("'", "''").replaceFirst("(\\d)Z$", "$1"));
  }

  private Column pickColumn() {
    Table chosen = readsHeader && random.nextInt(3) == 0 ? Table.HEADER : table;
    Attribute attribute = pick(chosen.attributes());
    return new Column((chosen.isHeader() ? "d." : "t.") + attribute.name(), attribute);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
