package io.docfed.systemtests.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.docfed.systemtests.conformance.ComparedSystems.Session;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the statements that need relational operators with PostgreSQL. The properties
 * conformance.seed and conformance.count choose other or more statements.
 */
class RelationalConformanceTest {
  private static final long FIRST_SEED = Long.getLong("conformance.seed", 0);
  private static final int STATEMENT_COUNT = Integer.getInteger("conformance.count", 400);
  private static final int MAX_DIFFERENCE_COUNT = 8;
  private static final Session DEFAULT_SESSION = new Session("Europe/Berlin", true, false);

  private static ComparedSystems systems;

  @BeforeAll
  static void startBothSystems() throws Exception {
    systems = new ComparedSystems(FIRST_SEED, 2);
  }

  @AfterAll
  static void stopBothSystems() throws Exception {
    systems.close();
  }

  /** Pages alternate between two mediators, and an amendment may follow the first page. */
  @Test
  void generatedStatementsGiveTheSameRows() throws SQLException {
    List<String> differences = new ArrayList<>();
    int nonEmptyCount = 0;
    for (long seed = FIRST_SEED;
        seed < FIRST_SEED + STATEMENT_COUNT && differences.size() < MAX_DIFFERENCE_COUNT;
        seed++) {
      GeneratedStatement statement = GeneratedStatement.generateRelational(seed);
      Session session = createSession(seed);
      List<List<String>> expected = systems.queryPostgres(statement.postgresSql(), session);
      List<ApiResponse> pages =
          new ArrayList<>(
              List.of(
                  systems
                      .getClient(0, session)
                      .sendQuery(
                          ComparedSystems.createRequest(
                              statement,
                              seed % 2 == 0 ? 1000 : expected.size() / 4 + 1,
                              session))));
      if (seed % 7 == 0) {
        amendBothSystems(seed);
      }
      while (pages.getLast().body().path("next_cursor").isTextual()) {
        pages.add(systems.getClient(pages.size() % 2, session).fetchNextPage(pages.getLast()));
      }
      List<List<String>> actual = ComparedSystems.formatPages(pages);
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

  /** Without ORDER BY, neither views nor the size of a page may change the order. */
  @Test
  void unorderedRowsComeInOneOrder() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + STATEMENT_COUNT / 6; seed++) {
      GeneratedStatement ordered = GeneratedStatement.generateRelational(seed);
      String sql =
          ordered.docfedSql().substring(0, ordered.docfedSql().lastIndexOf(" ORDER BY "))
              + " LIMIT 60";
      GeneratedStatement statement = new GeneratedStatement(sql, sql, ordered.parameters());
      systems
          .getClient(0, DEFAULT_SESSION)
          .sendQuery("EXPLAIN ANALYZE " + sql, ordered.parameters().toArray())
          .requireSuccess();
      assertThat(systems.queryDocfed(statement, 2, new Session("UTC", false, false)))
          .as(sql)
          .isEqualTo(systems.queryDocfed(statement, 1000, new Session("UTC", true, false)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"tariff", "port-01"})
  void outageGivesTheAnswerOrAnErrorOrSomeOfItsRows(String source) throws Exception {
    systems.getFederation().stopSource(source);
    try {
      Multiset<String> outcomes = HashMultiset.create();
      for (long seed = FIRST_SEED; seed < FIRST_SEED + STATEMENT_COUNT / 4; seed++) {
        outcomes.add(checkDuringOutage(seed, source));
      }
      assertThat(outcomes).contains("complete", "refused", "partial");
    } finally {
      systems.getFederation().startStoppedSources();
    }
  }

  static List<String> listEdgeCases() {
    return List.of(
        "SELECT DISTINCT d.dossier_id FROM dossiers s JOIN dossiers d ON d.container_number = s.container_number AND d.lodged_at BETWEEN s.lodged_at - interval '30 days' AND s.lodged_at + interval '30 days' WHERE s.status = 'HELD' AND EXISTS (SELECT 1 FROM inspections i WHERE i.dossier_id = s.dossier_id AND result = 'FAILED') ORDER BY 1 DESC",
        "SELECT d.dossier_id, d.carrier, count(*) FROM parties a JOIN parties b USING (trader_id) JOIN dossiers d ON d.dossier_id = b.dossier_id WHERE a.dossier_id = 12 GROUP BY d.dossier_id ORDER BY 1",
        "SELECT b.dossier_id FROM dossiers a JOIN dossiers b ON a.mrn = b.mrn OR a.container_number = b.container_number WHERE a.dossier_id = 12 ORDER BY 1",
        "SELECT a.dossier_id, b.dossier_id FROM dossiers a LEFT JOIN dossiers b ON b.lodged_at > a.lodged_at + interval '400 days' WHERE a.dossier_id IN (9, 12) ORDER BY 1, 2",
        "SELECT a.dossier_id, b.role FROM dossiers a JOIN parties b ON b.country = a.origin_country WHERE a.dossier_id NOT IN (SELECT dossier_id FROM payments WHERE amount > 1) AND b.dossier_id IN (SELECT dossier_id FROM inspections) ORDER BY 1, 2",
        "SELECT * FROM (SELECT line_number AS n FROM line_items WHERE dossier_id = 12) l FULL JOIN (VALUES (1.0), (2.5), (NULL)) v (n) USING (n) FULL JOIN generate_series(2, 11, 3) n USING (n) ORDER BY 1",
        "SELECT a.n, p.role, d.port FROM (VALUES (1), (2)) a (n), parties p RIGHT JOIN dossiers d ON d.dossier_id = p.dossier_id AND p.country = 'CN' ORDER BY 1, 2, 3",
        "SELECT carrier, count(*) FROM (VALUES ('C1'), ('C1'), ('none')) t (carrier) LEFT JOIN dossiers USING (carrier) GROUP BY 1 ORDER BY 1",
        "SELECT d.dossier_id, p.role FROM dossiers d LEFT JOIN parties p ON p.dossier_id = d.dossier_id AND EXISTS (SELECT 1 FROM line_items l WHERE l.description = p.name AND quantity = 7) ORDER BY 1, 2",
        "SELECT dossier_id, CASE WHEN dossier_id < 0 THEN (SELECT o.dossier_id FROM dossiers o WHERE o.port = d.port) END, CASE WHEN declared_value <> 0 THEN 1 / declared_value IN (SELECT duty FROM line_items WHERE origin_country = d.origin_country) END FROM dossiers d ORDER BY 1",
        "SELECT x.ratio FROM (SELECT dossier_id, line_number, 100 / quantity AS ratio FROM line_items) x JOIN (SELECT dossier_id, line_number FROM line_items WHERE quantity <> 0 ORDER BY 1, 2 LIMIT 9) y USING (dossier_id, line_number) ORDER BY 1",
        "SELECT port, (SELECT count(*) FROM dossiers o WHERE o.port > d.port), sum(count(*)) OVER (ORDER BY port) FROM dossiers d GROUP BY port HAVING count(*) > (SELECT count(*) / 9 FROM dossiers o WHERE o.port <> d.port) ORDER BY 1",
        "SELECT dossier_id FROM payments p GROUP BY 1, status HAVING sum(amount) IN (SELECT duty FROM line_items l WHERE l.dossier_id = p.dossier_id) ORDER BY 1",
        "SELECT dossier_id, (SELECT max(n) FROM (SELECT count(*) AS n FROM parties p WHERE p.country = d.origin_country GROUP BY role UNION SELECT d.dossier_id) t) FROM dossiers d ORDER BY 1",
        "SELECT dossier_id, (WITH peers AS (SELECT declared_value FROM dossiers o WHERE o.carrier = d.carrier) SELECT count(*) FROM peers WHERE declared_value > (SELECT avg(declared_value) FROM peers)) FROM dossiers d ORDER BY 1",
        "SELECT dossier_id FROM dossiers d WHERE (carrier, port) NOT IN (SELECT carrier, nullif(port, 'P01') FROM dossiers o WHERE o.dossier_id < d.dossier_id AND o.status = d.status) ORDER BY 1",
        "SELECT d.dossier_id, t.* FROM dossiers d, LATERAL (SELECT count(*), max(amount) FROM payments p WHERE p.status = d.status) t, LATERAL (SELECT t.count + 1) u ORDER BY 1",
        "SELECT dossier_id, n FROM line_items, generate_series(1, quantity % 3) n ORDER BY 1, 2",
        "SELECT generate_series(1, 3), row_number() OVER () FROM (VALUES (1), (2)) t ORDER BY 2, 1",
        "SELECT day::text, count(dossier_id) FROM generate_series(DATE '2025-03-28', DATE '2025-04-01', '1 day') day LEFT JOIN dossiers ON lodged_at::date = day::date GROUP BY day ORDER BY day",
        "SELECT * FROM generate_series(2147483646, 2147483647), generate_series(1.0, 0, -0.4) x, generate_series(TIMESTAMP '2025-01-31', '2025-04-01', '1 month') t ORDER BY 1, 2, 3",
        "SELECT row_number() OVER (), mrn, lag(mrn) OVER () FROM (SELECT mrn FROM dossiers ORDER BY declared_value, dossier_id) t ORDER BY 2, 1",
        "SELECT dossier_id, rank() OVER w, sum(declared_value) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING), string_agg(mrn, '') OVER w, (array_agg(port) OVER w)[2] FROM dossiers WINDOW p AS (PARTITION BY carrier), w AS (p ORDER BY dossier_id) ORDER BY 1",
        "SELECT count(*) OVER (ORDER BY dossier_id RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING), count(*) OVER () FROM dossiers ORDER BY dossier_id LIMIT 70",
        "SELECT DISTINCT carrier, count(*) OVER (PARTITION BY carrier) FROM dossiers ORDER BY count(*) OVER (PARTITION BY carrier), 1",
        "SELECT DISTINCT ON (1) port, carrier, count(*) FROM dossiers GROUP BY 1, 2 ORDER BY port DESC, count(*) DESC, carrier OFFSET 1",
        "SELECT port, count(*), grouping(port) FROM dossiers WHERE false GROUP BY ROLLUP (port)",
        "SELECT count(*), 1 FROM dossiers GROUP BY ()",
        "SELECT lower(port), dossier_id IS NULL, port IS DISTINCT FROM 'P01', sum(declared_value) FROM dossiers GROUP BY ROLLUP (lower(port), port, dossier_id) ORDER BY 1, 2, 3, 4",
        "SELECT 1 UNION SELECT 2 INTERSECT SELECT 2.0 EXCEPT SELECT NULL UNION ALL (SELECT NULL::int INTERSECT SELECT NULL) ORDER BY 1",
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n LIMIT 25",
        "WITH RECURSIVE walk (id, path) AS (SELECT 12::bigint, ARRAY[12::bigint] UNION ALL SELECT o.dossier_id, path || o.dossier_id FROM walk JOIN dossiers d ON d.dossier_id = id JOIN dossiers o USING (mrn) WHERE o.dossier_id <> ALL (path) AND cardinality(path) < 3) SELECT path::text FROM walk ORDER BY path",
        "SELECT dossier_id, (WITH RECURSIVE n AS (SELECT d.dossier_id % 5 AS i UNION SELECT i - 1 FROM n WHERE i > 0) SELECT sum(i) FROM n) FROM dossiers d ORDER BY 1",
        "SELECT role, name FROM (SELECT role, array_agg(DISTINCT name) AS names FROM parties GROUP BY 1) t, unnest(names) name WHERE array_length(names, 1) > 1 ORDER BY 1, 2",
        "SELECT dossier_id, (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY duty) FROM line_items l WHERE l.dossier_id = d.dossier_id), (SELECT array_agg(role ORDER BY role)::text FROM parties p WHERE p.dossier_id = d.dossier_id) FROM dossiers d ORDER BY 1",
        "WITH sample AS (SELECT dossier_id, random() AS r FROM dossiers ORDER BY random() LIMIT 7) SELECT count(*), count(DISTINCT r), bool_and(r >= 0 AND r < 1) FROM sample a WHERE EXISTS (SELECT 1 FROM sample b WHERE b.dossier_id = a.dossier_id AND b.r = a.r)",
        "SELECT count(DISTINCT (SELECT random() WHERE d.port IS NOT NULL)) = count(*) FROM dossiers d",
        "SELECT ln(2.0)::text, ln(1.00001)::text, ln(1e-30)::text, ln(1e100)::text, ln(1.0)::text, ln(10), sign(-0.50)::text, age('2025-03-01'::timestamp, '2025-01-31 01:00')::text, age(current_date)::text",
        "SELECT regexp_replace('abc', 'b*', 'X', 'g'), regexp_replace('a😀a', '', '-', 'g'), regexp_replace('aaa', '^a', '', 'g'), initcap('o''neil mc-1st éCLAIR'), ARRAY[true, NULL]::text, ARRAY[1] || '{2}' = '{1,2}'",
        "SELECT duty FROM line_items WHERE (dossier_id, line_number) IN ((12, 1), (15, 2), (NULL, 3)) OR (dossier_id = 9 AND quantity > 1) ORDER BY 1");
  }

  @ParameterizedTest
  @MethodSource("listEdgeCases")
  void edgeCasesGiveTheSameRowsOverBothProtocols(String sql) throws SQLException {
    for (Session session : List.of(DEFAULT_SESSION, new Session("UTC", false, true))) {
      List<List<String>> expected = systems.queryPostgres(sql, session);
      assertThat(systems.queryDocfed(GeneratedStatement.of(sql), 10, session))
          .as(sql)
          .isEqualTo(expected);
      try (Connection docfed = systems.connectToDocfed(session);
          Statement setting = docfed.createStatement()) {
        setting.execute("SET TimeZone = '" + session.zone() + "'");
        assertThat(ComparedSystems.readRows(docfed, sql)).as(sql).isEqualTo(expected);
        assertThat(ComparedSystems.readRows(docfed, "EXPLAIN " + sql)).as(sql).isNotEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT o.dossier_id FROM dossiers o WHERE o.port = d.port) FROM dossiers d",
        "SELECT a.carrier FROM dossiers a JOIN dossiers b USING (port) GROUP BY b.dossier_id",
        "SELECT 1 FROM dossiers d RIGHT JOIN LATERAL (SELECT d.port) t ON true",
        "SELECT 1 FROM dossiers WHERE rank() OVER () = 1",
        "SELECT 1 FROM dossiers GROUP BY port HAVING rank() OVER () = 1",
        "SELECT rank() OVER () FROM dossiers GROUP BY 1",
        "SELECT sum(rank() OVER ()) OVER () FROM dossiers",
        "SELECT rank() FROM dossiers",
        "SELECT lower(port) OVER () FROM dossiers",
        "SELECT rank() OVER w FROM dossiers",
        "SELECT rank() OVER (ORDER BY carrier) FROM dossiers GROUP BY port",
        "SELECT count(*) OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM dossiers",
        "SELECT count(*) OVER (ROWS -1 PRECEDING) FROM dossiers",
        "SELECT count(*) OVER (RANGE 1 PRECEDING) FROM dossiers",
        "SELECT ntile(0) OVER () FROM dossiers",
        "SELECT DISTINCT ON (port) carrier FROM dossiers ORDER BY carrier",
        "SELECT carrier FROM dossiers GROUP BY ROLLUP (dossier_id)",
        "SELECT grouping(carrier) FROM dossiers GROUP BY ROLLUP (port)",
        "SELECT 1 EXCEPT SELECT 1, 2",
        "SELECT * FROM generate_series(1, 2, 0)",
        "WITH RECURSIVE r AS (SELECT * FROM r) SELECT * FROM r",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT a.n FROM r a, r b) SELECT * FROM r",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 0.5 FROM r) SELECT * FROM r",
        "SELECT percentile_cont(2) WITHIN GROUP (ORDER BY duty) FROM line_items",
        "SELECT ln(0)",
        "SELECT make_date(2025, 2, 30)",
        "SELECT width_bucket(1, 2, 2, 3)"
      })
  void bothRefuseInvalidStatements(String sql) throws SQLException {
    systems.assertBothRefuse(sql, DEFAULT_SESSION);
  }

  @Test
  void arraysHavePostgresTypesInTextAndBinaryFormat() throws SQLException {
    String sql =
        "SELECT array_agg(DISTINCT port), array_agg(DISTINCT declared_value), array_agg(DISTINCT lodged_at::date), ARRAY[1, NULL], ARRAY[0.5::float8] FROM dossiers";
    try (Connection docfed = systems.connectToDocfed(DEFAULT_SESSION)) {
      assertThat(ComparedSystems.readRows(docfed, sql))
          .isEqualTo(systems.queryPostgres(sql, DEFAULT_SESSION));
      docfed.unwrap(org.postgresql.PGConnection.class).setPrepareThreshold(-1);
      try (PreparedStatement statement = docfed.prepareStatement(sql);
          ResultSet result = statement.executeQuery()) {
        assertThat(result.next()).isTrue();
        assertThat((Object[]) result.getArray(1).getArray()).containsExactly("P01", "P02", "P03");
        assertThat((Object[]) result.getArray(4).getArray()).containsExactly(1, null);
      }
    }
  }

  private static Session createSession(long seed) {
    return new Session(seed % 3 == 0 ? "America/New_York" : "UTC", seed % 4 < 2, seed % 5 == 0);
  }

  private static void amendBothSystems(long seed) throws SQLException {
    long id = 3 * (3 + seed % 50);
    String carrier = "C" + (1 + seed % 3);
    systems
        .getClient(1, DEFAULT_SESSION)
        .sendAmendment(
            "dossiers", id, Json.parse("{\"set\": {\"carrier\": \"%s\"}}".formatted(carrier)))
        .requireSuccess();
    systems.updatePostgres(
        "UPDATE dossiers SET carrier = '%s' WHERE dossier_id = %d".formatted(carrier, id));
  }

  /**
   * Returns the kind of the answer. An aggregate of a partial answer covers only the known rows,
   * and so does a LIMIT that no operator reads.
   */
  private static String checkDuringOutage(long seed, String source) throws SQLException {
    GeneratedStatement statement = GeneratedStatement.generateRelational(seed);
    Session session = createSession(seed);
    ApiResponse answer =
        systems
            .getClient(0, session)
            .sendQuery(
                ComparedSystems.createRequest(statement, 1000, session).put("allow_partial", true));
    if (answer.status() != 200) {
      answer.requireError(503, "SOURCE_UNREACHABLE");
      assertThat(answer.getStrings("/error/unreachable_sources")).containsExactly(source);
      return "refused";
    }
    List<List<String>> actual = ComparedSystems.formatPages(List.of(answer));
    if (answer.body().get("complete").asBoolean()) {
      assertThat(actual)
          .as(statement.docfedSql())
          .isEqualTo(systems.queryPostgres(statement.postgresSql(), session));
      return "complete";
    }
    boolean limitsKnownRows =
        statement.docfedSql().contains(" LIMIT 12)") && !statement.docfedSql().contains(" JOIN ");
    if (!limitsKnownRows
        && !statement.docfedSql().contains(" GROUP BY ")
        && answer.body().findValue("_missing") == null) {
      String unlimited =
          statement.postgresSql().substring(0, statement.postgresSql().lastIndexOf(" LIMIT "));
      assertThat(
              Multisets.difference(
                  HashMultiset.create(actual),
                  HashMultiset.create(systems.queryPostgres(unlimited, session))))
          .as(statement.docfedSql())
          .isEmpty();
    }
    return "partial";
  }
}
