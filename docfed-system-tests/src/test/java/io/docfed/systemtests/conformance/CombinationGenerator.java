package io.docfed.systemtests.conformance;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Lists every combination of some rare forms. Each statement is a valid one in PostgreSQL. */
final class CombinationGenerator {
  private static final String WATCH =
      "WITH watch (reason, trader_id) AS (VALUES ('fraud', 'T1'), ('sanctions', 'T2')) ";

  private CombinationGenerator() {}

  static Stream<String> combineAggregatesWithSubqueries() {
    return combine(
            "%s %s (SELECT %s FROM line_items l WHERE l.dossier_id = p.dossier_id)",
            List.of("sum(amount)", "max(amount)", "count(*)", "min(payment_number) + 1"),
            List.of("> ALL", "< ANY", "IN", "NOT IN"),
            List.of("duty", "line_number"))
        .flatMap(
            test ->
                Stream.of(
                        "SELECT dossier_id FROM payments p GROUP BY 1 HAVING %s ORDER BY 1",
                        "SELECT dossier_id, %s FROM payments p WHERE status <> 'PAID' GROUP BY 1 ORDER BY 2, 1",
                        "SELECT DISTINCT count(*), %s FROM payments p GROUP BY dossier_id ORDER BY 1, 2")
                    .map(template -> template.formatted(test)));
  }

  static Stream<String> combineParenthesizedSubqueries() {
    return combine(
        "SELECT count(*) FROM dossiers d WHERE dossier_id %s ((SELECT dossier_id FROM payments p WHERE %s))",
        List.of("IN", "NOT IN", "= ANY", "<> ALL"),
        List.of("false", "status = 'PAID'", "p.dossier_id = d.dossier_id AND status = 'PAID'"));
  }

  static Stream<String> combineJoins() {
    return Streams.concat(
        combine(
            WATCH + "SELECT * FROM parties %s watch USING (trader_id)%s ORDER BY 1, 2, 3, 4, 5",
            List.of("JOIN", "LEFT JOIN"),
            List.of("", " JOIN (SELECT port, dossier_id FROM dossiers) d USING (dossier_id)")),
        combine(
            "SELECT DISTINCT quantity / 2 FROM line_items %s (VALUES (1.0), (7.0)) v (quantity) USING (quantity) ORDER BY 1",
            List.of("JOIN", "LEFT JOIN")),
        combine(
            "SELECT DISTINCT quantity::text FROM %s %s %s USING (quantity) ORDER BY 1",
            List.of(
                "line_items", "(SELECT quantity::numeric(20, 2) AS quantity FROM line_items) l"),
            List.of("JOIN", "LEFT JOIN"),
            List.of(
                "(VALUES (1.0), (7.0)) v (quantity)",
                "(SELECT 7::numeric(9, 3) AS quantity) v",
                "(SELECT 7 AS quantity) v")),
        combine(
            "SELECT DISTINCT n::text FROM (SELECT %s AS n FROM (SELECT quantity, quantity::numeric(20, 2) AS q FROM line_items) l) t"
                + " JOIN (VALUES %s) v (n) USING (n) ORDER BY 1",
            List.of(
                "quantity",
                "+q",
                "CASE WHEN q > 1 THEN q ELSE 1::numeric(20, 2) END",
                "CASE WHEN q > 1 THEN q END",
                "coalesce(q, 0::numeric(20, 2))",
                "coalesce(q, 0)",
                "greatest(q, q)"),
            List.of("(1.0), (7.0)", "(1::numeric(9, 3)), (7::numeric(9, 3))")),
        combine(
            WATCH + "SELECT count(*), count(reason), min(w.trader_id) FROM parties p %s watch w %s",
            List.of("JOIN", "LEFT JOIN"),
            List.of(
                "USING (trader_id) WHERE false",
                "USING (trader_id) WHERE role = ANY ('{}')",
                "ON w.trader_id = p.trader_id AND false",
                "ON w.trader_id = p.trader_id AND 1 = 0",
                "ON w.trader_id = p.trader_id AND role = NULL WHERE reason IS NULL")),
        Stream.of(
            "SELECT DISTINCT age::text FROM line_items JOIN (VALUES (interval '24 hours'), (interval '168 hours')) v (age)"
                + " ON age = line_number * interval '1 day' ORDER BY 1",
            "SELECT * FROM (SELECT 1 AS one) c, (SELECT port, dossier_id FROM dossiers) d JOIN payments USING (dossier_id) ORDER BY 2, 4",
            "SELECT count(*) FROM dossiers d WHERE EXISTS (SELECT 1 FROM payments p, parties x JOIN inspections i"
                + " ON i.dossier_id = x.dossier_id AND status = 'HELD' WHERE p.dossier_id = d.dossier_id AND x.dossier_id = d.dossier_id)",
            "SELECT count(*) FROM payments p, parties x JOIN inspections i USING (dossier_id) WHERE p.dossier_id = x.dossier_id"));
  }

  static Stream<String> combineGuardedDivisions() {
    return Streams.concat(
        combine(
            "SELECT count(*), min(mrn) FROM %s WHERE %s",
            List.of("dossiers", "dossiers JOIN parties USING (dossier_id)"),
            List.of(
                "declared_value = 0 OR 10 / declared_value > 1",
                "declared_value <> 0 AND 10 / declared_value > 1",
                "declared_value <> 0 AND (carrier = 'C1' OR 10 / declared_value > 1)",
                "NOT (declared_value <> 0 AND 10 / declared_value > 1)")),
        combine(
            "SELECT count(q) FROM dossiers d %s (SELECT dossier_id, %s) t ON t.dossier_id = d.dossier_id AND q > 1",
            List.of("JOIN", "LEFT JOIN"),
            List.of(
                "10 / quantity AS q FROM line_items WHERE quantity > 0",
                "10 / declared_value AS q FROM dossiers WHERE declared_value > 0")),
        Stream.of(
            "SELECT count(*) FROM dossiers JOIN line_items USING (dossier_id) WHERE declared_value = 0 OR duty / declared_value > 1",
            "SELECT count(*) FROM (SELECT (SELECT count(*) FROM payments p WHERE p.dossier_id = d.dossier_id) AS n FROM dossiers d) t WHERE n = 0 OR 10 / n > 3",
            "SELECT dossier_id FROM (SELECT dossier_id, (SELECT count(*) FROM parties p WHERE p.dossier_id = d.dossier_id AND name > 'M') AS n FROM dossiers d) t WHERE n <> 0 AND 10 / n > 3 ORDER BY 1",
            "SELECT count(*) FROM (SELECT (SELECT count(*) FROM parties p WHERE p.dossier_id = d.dossier_id AND length(name) > 4) AS n FROM dossiers d) t WHERE n = 0 OR 10 / n > 3"));
  }

  static Stream<String> combineGroupKeys() {
    return Stream.concat(
        combine(
            "SELECT %s, count(*) FROM (SELECT %s AS k FROM payments) t GROUP BY k ORDER BY 1, 2",
            List.of("NOT k", "k IS FALSE", "k AND count(*) > 1", "count(*) < 1 OR k OR NOT k"),
            List.of(
                "paid_at IS NOT NULL",
                "amount BETWEEN 1 AND 100",
                "amount NOT BETWEEN 1 AND 100",
                "status = 'PAID' OR paid_at > '2025-06-01'")),
        Stream.of(
            "SELECT count(*) FROM dossiers GROUP BY lodged_at AT TIME ZONE 'UTC' HAVING lodged_at AT TIME ZONE 'UTC' > timestamptz '2025-06-01' ORDER BY 1",
            "SELECT dossier_id, status, (SELECT count(*) FROM payments o WHERE o.dossier_id = p.dossier_id AND o.status <> p.status)"
                + " FROM payments p GROUP BY 1, 2 ORDER BY 1, 2"));
  }

  static Stream<String> combineListTypes() {
    return Streams.concat(
        combine(
            "SELECT count(*) FROM (SELECT (line_number / 10.0)::%s AS x, line_number / 10.0 AS y FROM line_items) t WHERE %s",
            List.of("real", "numeric", "float8"),
            List.of(
                "x IN (0.1)",
                "x IN (0.1, 0.2)",
                "x IN (0.1::real, 0.2)",
                "x IN (0.1, y)",
                "x IN (0.1, 0.2, y)",
                "x IN (VALUES (0.1), (0.2))",
                "x IN (VALUES (0.1::real), (0.2))",
                "x = ANY (ARRAY[0.1, 0.2])",
                "x = ANY (ARRAY[0.1::real, 0.2])",
                "x = ANY ('{0.1, 0.2}')",
                "(x, 1) IN ((0.1, 1), (0.2, 1))")),
        Stream.of(
            "SELECT count(*) FROM payments WHERE due_date IN ('2026-03-01 10:00', paid_at)",
            "SELECT count(*) FROM payments WHERE (due_date, 1) IN (('2026-03-01 10:00', 1), (timestamp '2026-01-01', 1))",
            "SELECT count(*) FROM (SELECT 16777217 UNION SELECT 16777216 UNION ALL SELECT 1::real) t",
            "SELECT x::text FROM (SELECT 0.1 AS x UNION ALL SELECT 1::real UNION ALL SELECT 2::float8) t ORDER BY 1",
            "SELECT timestamp '2026-03-01 10:00' = ANY (ARRAY[date '2026-01-01', '2026-03-01 10:00']), timestamp '2026-03-01' IN (VALUES (date '2026-01-01'), ('2026-03-01 10:00'))",
            "SELECT '-0'::float8::text, '-0.0'::real::text"));
  }

  static Stream<String> combineUnionTypes() {
    List<String> unions = List.of("UNION", "UNION ALL");
    return Streams.concat(
        combine(
            "SELECT x::text, (x / 2)::text, count(*) FROM (SELECT line_number AS x FROM line_items"
                + " %s SELECT %s %s SELECT 1::%s) t GROUP BY x ORDER BY x",
            unions, List.of("16777217", "0.1", "0.1::real"), unions, List.of("real", "float8")),
        combine(
            "SELECT x, y::text FROM (SELECT 1::float8 AS x, date '2026-01-01' AS y"
                + " %s SELECT 2, '2026-01-02 10:00' %s SELECT 3, %s '2026-01-03 10:00') t ORDER BY 1",
            unions, unions, List.of("timestamp", "timestamptz")));
  }

  static Stream<String> combineFloats() {
    return Streams.concat(
        combine(
            "SELECT (%s('%s') / 3)::text",
            List.of("round", "floor", "ceil", "abs", "+", "var_pop"), List.of("2.50", "-3.5")),
        combine(
            "SELECT (line_number || 'e%s')::float8::text FROM line_items WHERE line_number < 10 ORDER BY 1",
            List.of("-323", "-308", "-5", "15", "22", "23", "307")),
        Stream.of(
            "SELECT 9e9::real::text, 1e-45::real::text, 3.4028235e38::real::text, 33554432::real::text",
            "SELECT 5e-324::float8::text, (-1e23)::float8::text, 1.7976931348623157e308::float8::text, (2::float8 ^ 89)::text",
            "SELECT round('2.25', 1)::text"));
  }

  static Stream<String> combineOrders() {
    return Streams.concat(
        combine(
            "WITH s AS (SELECT dossier_id::text AS id FROM dossiers ORDER BY port, dossier_id),"
                + " c AS (SELECT ',' AS mark), m AS (SELECT min(port) AS mark FROM dossiers)"
                + " SELECT %s FROM %s",
            List.of("string_agg(id, mark)", "id"),
            List.of(
                "s, c", "c, s", "s CROSS JOIN m", "m CROSS JOIN s", "s LEFT JOIN c ON id > '5'")),
        combine(
            "SELECT string_agg(id, ',') FROM (SELECT port, dossier_id::text AS id FROM dossiers ORDER BY %s%s) t%s",
            List.of("port, dossier_id", "port, mrn DESC, dossier_id"),
            List.of("", " LIMIT 9"),
            List.of("", " WHERE id <> '9'", " GROUP BY port ORDER BY port")),
        Stream.of(
            "SELECT CASE WHEN port = 'P01' THEN 'Z' ELSE port END, dossier_id FROM dossiers ORDER BY port, 2",
            "SELECT btrim, rtrim, int4, \"case\" FROM (SELECT trim(' a'), trim(TRAILING FROM 'b '), '1'::int, CASE WHEN true THEN 1 ELSE 2::int END) t",
            "SELECT port FROM dossiers ORDER BY - -1"));
  }

  static Stream<String> combineTextFunctions() {
    return Stream.concat(
        combine(
            "SELECT count(*) FROM parties WHERE name %s%s'",
            List.of("~* '", "~ '(?i)", "~ '"),
            List.of(
                "^[[:lower:]]+$",
                "[^[:lower:] ]",
                "^[[:upper:]]+$",
                "[\\u0080-\\uffff]",
                "\\u1c80",
                "^[a-e]+m",
                "^[^a-z]",
                "éclair|MÜL",
                "[+--_]",
                "^[\\t-B-]")),
        Stream.of(
            "SELECT to_timestamp('2026-01-02 10:05:01.020.001230', 'YYYY-MM-DD HH24:MI:SS.MS.US')::text",
            "SELECT to_date('126', 'YY'), to_date('600', 'YY'), to_date('2026 March 03', 'YYYY Month MM')"));
  }

  /**
   * Keys that are constants, equal to each other, or set-returning functions. PostgreSQL 15 does
   * not sort by a constant key, so an outer query sorts.
   */
  static Stream<String> combineGroupingSetKeys() {
    List<String> groupings =
        List.of("ROLLUP (a, b)", "ROLLUP (b, a)", "CUBE (a, b)", "GROUPING SETS ((a), (b), ())");
    return Streams.concat(
        combine(
            "SELECT * FROM (SELECT a, b, coalesce(a::text, 'total') c, grouping(a, b) g, count(*) FROM (%s) t GROUP BY %s) s ORDER BY g, a, b",
            List.of(
                "SELECT 'x' AS a, port AS b FROM dossiers",
                "SELECT 2026 AS a, 2026 AS b FROM dossiers",
                "SELECT port AS a, port AS b FROM dossiers",
                "SELECT port AS a, port AS b FROM dossiers ORDER BY dossier_id LIMIT 20",
                "SELECT a, port AS b FROM dossiers, (VALUES (true)) v (a)",
                "SELECT d.dossier_id AS a, l.dossier_id AS b FROM dossiers d JOIN line_items l ON l.dossier_id = d.dossier_id WHERE d.dossier_id < 40"),
            groupings),
        combine(
            "SELECT * FROM (SELECT %s AS a, port AS b, 'x' AS c, count(*), sum(declared_value) FROM dossiers GROUP BY %s) s ORDER BY a, b, 4",
            List.of(
                "'x'",
                "7",
                "DATE '2026-01-01'",
                "unnest(ARRAY[carrier, 'any', NULL])",
                "generate_series(1, dossier_id % 3)",
                "upper(unnest(ARRAY['a', carrier]))"),
            groupings),
        Stream.of(
            "SELECT * FROM (SELECT '2026-01-01'::date, port, count(*) FROM dossiers GROUP BY ROLLUP ('2026-01-01'::date, port)) s ORDER BY 1, 2",
            "SELECT a, count(*) FROM (SELECT 'x' AS a FROM dossiers) t GROUP BY ROLLUP (a) HAVING a IS NULL",
            "SELECT d.dossier_id AS a, l.dossier_id AS b, count(*) FROM dossiers d JOIN line_items l ON l.dossier_id = d.dossier_id WHERE d.dossier_id < 40 GROUP BY ROLLUP (d.dossier_id, l.dossier_id) ORDER BY 1, 2",
            "SELECT d.dossier_id, count(*) FROM dossiers d JOIN line_items l USING (dossier_id) GROUP BY ROLLUP (dossier_id) ORDER BY 1",
            "SELECT NULL, port, count(*) FROM dossiers GROUP BY ROLLUP (port) UNION ALL SELECT 1, 'x', 1 ORDER BY 1, 2, 3",
            "WITH RECURSIVE a AS (SELECT count(*) AS n FROM payments), payments AS (SELECT 1) SELECT n FROM a"));
  }

  static Stream<String> combineTimeTemplates() {
    return combine(
        "SELECT to_timestamp('2026%2$s11-14%1$s15:06', 'YYYY%4$sMM-DD%3$sHH24:MI')::text",
        List.of("T", " ", "  ", " T", " T ", "_"),
        List.of("-", " ", " - "),
        List.of("\"T\"", "\"T\" ", " \"T\"", "\"at\"", "\"-\"", "\" \""),
        List.of("-", " ", "--", "\"x\""));
  }

  /** The days are 2026-03-29 and 2026-11-01, when some zones skip or repeat midnight. */
  static Stream<String> combineDatesWithInstants() {
    return Streams.concat(
            combine(
                "due_date + 28 %s timestamptz '2026-03-29 %s+00'",
                List.of("=", "<", ">="), List.of("00:30", "01:00", "01:30")),
            combine(
                "due_date + 245 %s timestamptz '2026-11-01 %s+00'",
                List.of("=", "<=", ">"), List.of("04:00", "04:30", "05:00")),
            Stream.of(
                "due_date + 28 IN (date '2026-03-29'::timestamptz, now())",
                "date '2026-03-29'::timestamptz IN (due_date + 28, now())"))
        .map("SELECT count(*) FROM payments WHERE "::concat);
  }

  @SafeVarargs
  private static Stream<String> combine(String template, List<String>... choices) {
    return Lists.cartesianProduct(Arrays.asList(choices)).stream()
        .map(values -> template.formatted(values.toArray()));
  }
}
