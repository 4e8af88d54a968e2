package io.docfed.systemtests.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.common.collect.Sets;
import io.docfed.systemtests.conformance.ComparedSystems.Session;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The properties conformance.seed and conformance.count choose other or more statements. */
class PostgresConformanceTest {
  private static final long FIRST_SEED = Long.getLong("conformance.seed", 0);
  private static final int STATEMENT_COUNT = Integer.getInteger("conformance.count", 2000);

  private static final Session EDGE_CASE_SESSION = new Session("Europe/Berlin", true, false);

  private static ComparedSystems systems;

  @BeforeAll
  static void startBothSystems() throws Exception {
    systems = new ComparedSystems(FIRST_SEED, 1);
  }

  @AfterAll
  static void stopBothSystems() throws Exception {
    systems.close();
  }

  @Test
  void generatedStatementsGiveTheSameRows() throws SQLException {
    List<String> differences = new ArrayList<>();
    int nonEmptyCount = 0;
    for (long seed = FIRST_SEED;
        seed < FIRST_SEED + STATEMENT_COUNT && differences.size() < 8;
        seed++) {
      GeneratedStatement statement = GeneratedStatement.generate(seed);
      Session session =
          new Session(seed % 3 == 0 ? "America/New_York" : "UTC", seed % 4 < 2, seed % 5 == 0);
      List<List<String>> expected = systems.queryPostgres(statement.postgresSql(), session);
      // Every other statement is read in about three pages.
      int pageSize = seed % 2 == 0 ? 100_000 : expected.size() / 3 + 1;
      List<List<String>> actual = systems.queryDocfed(statement, pageSize, session);
      nonEmptyCount += expected.isEmpty() ? 0 : 1;
      if (!actual.equals(expected)) {
        differences.add(
            "seed "
                + seed
                + ": "
                + ComparedSystems.describeDifference(statement, actual, expected));
      }
    }
    assertThat(differences).isEmpty();
    assertThat(nonEmptyCount).isGreaterThan(STATEMENT_COUNT / 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 / 3.0 || '', 1e-7 / 70000 || '', 100000 / 3.000 || '', 0.0 / 7 || '', 7 / 2, -7 % 2, 2.5::int, -2.5::int",
        "SELECT -2147483648, 9223372036854775808 - 1, '  12 '::int, 'yes'::bool, true::int, 1 < 2 IS TRUE, NOT 1 = 2",
        "SELECT '20250131'::date, '2025-1-5 7:05'::timestamp, '2025-01-01 00:00:00.0000015'::timestamp, DATE '2025-01-01' = TIMESTAMP '2025-01-01'",
        "SELECT CASE 2 WHEN 1 THEN 'a' WHEN 2 THEN 'b' END, coalesce(NULL, 1, 2.5) / 2, 3 NOT IN (4, NULL), 2 + 3 * 4 - 6 / 2 - 1",
        "SELECT count(*), min(1) WHERE false",
        "SELECT '=', count(*) IN (SELECT line_number FROM line_items) FROM dossiers GROUP BY 1 ORDER BY 1",
        "SELECT count(*) FROM dossiers d WHERE 1 = CASE WHEN EXISTS (SELECT 1 FROM payments p"
            + " WHERE p.dossier_id = d.dossier_id AND p.status = 'PAID') THEN 1 ELSE 0 END",
        "SELECT sum(dossier_id), avg(dossier_id) || '', count(container_number) FROM dossiers",
        "SELECT d.dossier_id, d.carrier, count(p.amount) FROM dossiers d LEFT JOIN payments p USING (dossier_id) GROUP BY d.dossier_id ORDER BY 3, 1",
        "SELECT dossier_id, role FROM public.dossiers JOIN parties USING (dossier_id) WHERE \"port\" = 'P01' ORDER BY 1, 2 -- comment",
        "SELECT p.* FROM dossiers d, payments p WHERE d.dossier_id = p.dossier_id ORDER BY d.carrier COLLATE \"C\", 1, 2;",
        "SELECT (SELECT count(*) FROM payments p WHERE p.dossier_id = d.dossier_id) AS n, count(*) FROM dossiers d GROUP BY n ORDER BY n",
        "SELECT (SELECT port FROM dossiers d WHERE d.dossier_id = p.dossier_id AND carrier = 'C1') FROM payments p ORDER BY 1",
        "SELECT port AS carrier FROM dossiers ORDER BY carrier, dossiers.carrier LIMIT 2.5",
        "SELECT '2025-03-30 02:30'::timestamptz::text, '2025-10-26 02:30'::timestamptz::text, (timestamptz '2025-03-29 12:00+01' + interval '1 day')::text",
        "SELECT current_date = now()::date, localtimestamp = now()::timestamp, date_trunc('day', current_timestamp) = current_date, now() - '2025-01-01' > '1 day'",
        "SELECT count(*) FROM payments WHERE due_date < timestamptz '2024-12-31 23:30+00' AND due_date < now() - interval '1 day'",
        "SELECT 1e15::float8::text, 1e14::float8::text, 0.00001::real::text, 'NaN'::float8 > 'inf'::float8, (-0.0::float8 * -1)::text, 2.5::float8::int, 2 ^ 10, 0.1::real = 0.1",
        "SELECT sum(declared_value::float8 / 1e6)::real::text, round(stddev(declared_value::float8)::numeric / 1e3), avg(lodged_at - '2025-01-01')::text, max(lodged_at - '2025-01-01')::text FROM dossiers",
        "SELECT to_timestamp('5/3/26 7:05', 'DD.MM.YY HH24:MI')::text, to_date('2026 march', 'YYYY Month'), to_char(1234.5, '99'), to_char(-0.5, 'FM990.00'), to_char(0, 'FM9.99')",
        "SELECT public.dossiers.dossier_id, pg_catalog.lower(public.dossiers.port) FROM public.dossiers WHERE mrn ~~ 'M_' AND carrier !~~* 'a%' ORDER BY 1",
        "SELECT 1 UNION SELECT NULL UNION SELECT 2.5 UNION ALL VALUES (1) ORDER BY 1",
        "SELECT port FROM dossiers WHERE port = ANY (ARRAY(SELECT 'P01')) AND NOT (1 = ANY ('{}')) AND (1 = ANY (NULL::int[])) IS NULL",
        "WITH limits AS (SELECT 100 AS minimum), mean AS (SELECT avg(amount) AS amount FROM payments) SELECT count(*) FROM payments p, limits, mean WHERE p.amount BETWEEN minimum AND mean.amount",
        "WITH watch (carrier, note) AS (VALUES ('C1', 'x'), ('C3', 'y')) SELECT dossier_id, (SELECT note FROM watch w WHERE w.carrier = d.carrier) FROM dossiers d WHERE EXISTS (SELECT 1 FROM watch w WHERE w.carrier = d.carrier) ORDER BY 1",
        "SELECT dossier_id FROM parties WHERE role = 'IMPORTER' AND trader_id = (SELECT trader_id FROM parties WHERE role = 'IMPORTER' ORDER BY dossier_id LIMIT 1) ORDER BY 1",
        "SELECT x FROM (SELECT mrn AS x FROM dossiers ORDER BY declared_value DESC, dossier_id LIMIT 25 OFFSET 2) t LIMIT 12",
        "SELECT dossier_id, sum(duty), count(*) FROM line_items WHERE item_value > 1 GROUP BY 1 HAVING sum(duty) > 5 ORDER BY 2 DESC, 1"
      })
  void edgeCasesGiveTheSameRows(String sql) throws SQLException {
    assertThat(
            systems.queryDocfed(new GeneratedStatement(sql, sql, List.of()), 10, EDGE_CASE_SESSION))
        .isEqualTo(systems.queryPostgres(sql, EDGE_CASE_SESSION));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 / 0",
        "SELECT 1.5 % 0",
        "SELECT 2147483647 + 1",
        "SELECT 9223372036854775807 * 2",
        "SELECT 1000::decimal(4,2)",
        "SELECT '1.5'::int",
        "SELECT '2025-02-30'::date",
        "SELECT true::date",
        "SELECT substring('a', 1, -1)",
        "SELECT 'ab' LIKE 'a\\'",
        "SELECT 1 = 1 = true",
        "SELECT 1 || 2",
        "SELECT port FROM dossiers WHERE port = 1",
        "SELECT port FROM dossiers WHERE port",
        "SELECT port, count(*) FROM dossiers",
        "SELECT port FROM dossiers WHERE count(*) > 1",
        "SELECT sum(port) FROM dossiers",
        "SELECT sum(count(*)) FROM dossiers",
        "SELECT count(*) FROM dossiers GROUP BY 1",
        "SELECT DISTINCT port FROM dossiers ORDER BY carrier",
        "SELECT port FROM dossiers ORDER BY 2",
        "SELECT port FROM dossiers LIMIT -1",
        "SELECT coalesce(port, 1) FROM dossiers",
        "SELECT lodged_at + 1 FROM dossiers",
        "SELECT status FROM dossiers JOIN payments USING (dossier_id)",
        "SELECT dossiers.port FROM dossiers d",
        "SELECT amount FROM payments GROUP BY dossier_id",
        "SELECT port FROM dossiers WHERE lodged_at LIKE '2%'",
        "SELECT (SELECT port FROM dossiers)",
        "SELECT (SELECT role FROM parties p WHERE p.dossier_id = d.dossier_id) FROM dossiers d",
        "SELECT 1 UNION SELECT 1, 2",
        "SELECT port FROM dossiers UNION SELECT 1",
        "SELECT n, count(*) FROM (SELECT count(*) AS n FROM dossiers GROUP BY port) t",
        "SELECT (1, 2) IN ((1, 2, 3))",
        "SELECT 1 = ANY ('{1')",
        "SELECT 'a' ~ '('",
        "SELECT sqrt(-1)",
        "SELECT (-8.0) ^ 0.5",
        "SELECT 1e300::float8 * 1e300",
        "SELECT 1::float8 % 2",
        "SELECT interval 'soon'",
        "SELECT now() AT TIME ZONE 'Nowhere'",
        "SELECT to_date('2025-02-30', 'YYYY-MM-DD')",
        "SELECT split_part('a', 'a', 0)",
        "SELECT 1 FROM other.public.dossiers",
        "SELECT port FROM dossiers ORDER BY -1",
        "SELECT to_timestamp('2026-01-02 10:05:06', 'yyyy-MM-dd HH:mm:ss')",
        "SELECT 1 FROM dossiers JOIN parties USING (dossier_id, dossier_id)",
        "SELECT count(*) FROM dossiers d WHERE (SELECT amount FROM payments p WHERE p.dossier_id = d.dossier_id) = 99"
      })
  void bothRefuseInvalidStatements(String sql) throws SQLException {
    systems.assertBothRefuse(sql, EDGE_CASE_SESSION);
  }

  static Stream<Arguments> listCombinations() {
    return Stream.of(
        argumentSet("aggregates", "UTC", CombinationGenerator.combineAggregatesWithSubqueries()),
        argumentSet("parentheses", "UTC", CombinationGenerator.combineParenthesizedSubqueries()),
        argumentSet("joins", "UTC", CombinationGenerator.combineJoins()),
        argumentSet("guards", "UTC", CombinationGenerator.combineGuardedDivisions()),
        argumentSet("group keys", "UTC", CombinationGenerator.combineGroupKeys()),
        argumentSet("grouping set keys", "UTC", CombinationGenerator.combineGroupingSetKeys()),
        argumentSet("list types", "UTC", CombinationGenerator.combineListTypes()),
        argumentSet("union types", "UTC", CombinationGenerator.combineUnionTypes()),
        argumentSet("floats", "UTC", CombinationGenerator.combineFloats()),
        argumentSet("orders", "UTC", CombinationGenerator.combineOrders()),
        argumentSet("text", "UTC", CombinationGenerator.combineTextFunctions()),
        argumentSet(
            "skipped midnight", "Atlantic/Azores", CombinationGenerator.combineDatesWithInstants()),
        argumentSet(
            "repeated midnight",
            "America/Havana",
            CombinationGenerator.combineDatesWithInstants()));
  }

  @ParameterizedTest
  @MethodSource("listCombinations")
  void combinationsGiveTheSameRows(String zone, Stream<String> statements) throws SQLException {
    SoftAssertions assertions = new SoftAssertions();
    for (String sql : statements.toList()) {
      for (Session session :
          List.of(new Session(zone, true, false), new Session(zone, false, true))) {
        assertions
            .assertThat(
                systems.queryDocfed(new GeneratedStatement(sql, sql, List.of()), 1000, session))
            .as(sql)
            .isEqualTo(systems.queryPostgres(sql, session));
      }
    }
    assertions.assertAll();
  }

  @Test
  void timeTemplatesGiveTheSameTimeOrAnError() throws SQLException {
    Session session = new Session("UTC", true, false);
    SoftAssertions assertions = new SoftAssertions();
    for (String sql : CombinationGenerator.combineTimeTemplates().toList()) {
      List<List<String>> expected;
      try {
        expected = systems.queryPostgres(sql, session);
      } catch (SQLException _) {
        assertions
            .assertThatCode(() -> systems.assertBothRefuse(sql, session))
            .as(sql)
            .doesNotThrowAnyException();
        continue;
      }
      assertions
          .assertThatCode(
              () ->
                  assertThat(systems.queryDocfed(GeneratedStatement.of(sql), 10, session))
                      .isEqualTo(expected))
          .as(sql)
          .doesNotThrowAnyException();
    }
    assertions.assertAll();
  }

  /** PostgreSQL 15 overflows too, so the buckets are those of exact arithmetic. */
  @Test
  void widthBucketOfExtremeDoublesIsWithinTheCount() {
    String sql =
        "SELECT width_bucket(0::float8, -1.7e308, 1.7e308, 5), width_bucket(1e308::float8, 0, 1.5e308, 5), width_bucket(0::float8, -1e100, 1, 5), width_bucket(1e308::float8, 1.7e308, -1.7e308, 5), power(-1::float8, 'Infinity')::text";
    assertThat(systems.queryDocfed(GeneratedStatement.of(sql), 10, EDGE_CASE_SESSION))
        .containsExactly(List.of("3", "4", "5", "2", "1"));
  }

  @Test
  void textSearchGivesTheSameMatchesAndSimilarities() throws SQLException {
    SoftAssertions assertions = new SoftAssertions();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + STATEMENT_COUNT / 100; seed++) {
      String sql = new TextSearchGenerator(seed).generate();
      Set<List<String>> actual =
          Set.copyOf(systems.queryDocfed(GeneratedStatement.of(sql), 10_000, EDGE_CASE_SESSION));
      Set<List<String>> expected = Set.copyOf(systems.queryPostgres(sql, EDGE_CASE_SESSION));
      assertions
          .assertThat(Sets.symmetricDifference(actual, expected))
          .as("seed %d", seed)
          .isEmpty();
      assertions.assertThat(expected.stream().map(row -> row.get(2))).contains("true", "false");
    }
    assertions.assertAll();
  }

  @Test
  void pathFromADocumentThatIsOuterJoinedOnAValuesColumnHasItsItems() throws SQLException {
    String template =
        "SELECT sum((SELECT count(*) FROM %s)) FROM dossiers d"
            + " JOIN (VALUES ('C1', 3), ('C2', 5)) limits (carrier, amount) USING (carrier)"
            + " LEFT JOIN dossiers large ON large.dossier_id = d.dossier_id AND large.declared_value > limits.amount";
    String sql = template.formatted("large.payments");
    assertThat(
            systems.queryDocfed(new GeneratedStatement(sql, sql, List.of()), 10, EDGE_CASE_SESSION))
        .isEqualTo(
            systems.queryPostgres(
                template.formatted("payments p WHERE p.dossier_id = large.dossier_id"),
                EDGE_CASE_SESSION));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT dossier_id FROM dossiers ORDER BY 1 LIMIT 5) OFFSET 2",
        "(SELECT dossier_id FROM dossiers LIMIT 5) ORDER BY 1"
      })
  void refusesWhatItWouldAnswerDifferently(String sql) {
    systems.getFederation().getClient(0).sendQuery(sql).requireError(400, "UNSUPPORTED_QUERY");
  }
}
