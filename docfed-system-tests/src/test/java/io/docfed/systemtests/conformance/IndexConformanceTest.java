package io.docfed.systemtests.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.model.expression.SqlValues;
import io.docfed.systemtests.conformance.ComparedSystems.Session;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.Json;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares searches and groupings with PostgreSQL on enough documents that segments have indexes.
 * The properties conformance.seed and conformance.count choose other or more statements.
 */
class IndexConformanceTest {
  private static final long FIRST_SEED = Long.getLong("conformance.seed", 0);
  private static final int STATEMENT_COUNT = Integer.getInteger("conformance.count", 300);
  private static final int DOCUMENT_COUNT = 1200;
  private static final int MAX_DIFFERENCE_COUNT = 8;
  private static final Session VIEW_SESSION = new Session("UTC", true, false);
  private static final IndexedSearchGenerator SEARCHES = new IndexedSearchGenerator();
  private static final String WORD_SEARCH =
      "SELECT dossier_id FROM dossiers d WHERE carrier = 'C1' AND status = 'HELD' AND EXISTS (SELECT 1 FROM d.line_items WHERE to_tsvector('simple', description) @@ plainto_tsquery('simple', 'steel'))";
  private static ComparedSystems systems;

  /**
   * The tariff office and the labs index their texts, and the ports do not. All but the treasury
   * group rows.
   */
  @BeforeAll
  static void startBothSystems() throws Exception {
    ObjectNode federation = new CustomsConfig(3).toTree();
    federation.withArray("/sources/tariff/capabilities/text").add("description");
    federation.withArray("/sources/tariff/capabilities/required_binding").add("description");
    federation.withArray("/sources/lab/capabilities/text").add("findings");
    Stream.of("/sources/tariff", "/sources/lab", "/templates/port")
        .forEach(source -> federation.withObject(source + "/capabilities").put("groups", true));
    federation
        .withObjectProperty("materialized_views")
        .set(
            "texts",
            Json.parse(
                """
                {"fields": ["*", "parties", "line_items"],
                 "text_indexes": ["mrn", "parties.name", "line_items.description"]}"""));
    List<ObjectNode> documents = ComparedSystems.generateDocuments(FIRST_SEED, DOCUMENT_COUNT);
    SEARCHES.replaceTexts(documents);
    systems = new ComparedSystems(federation, documents, 1);
    systems.getFederation().waitUntilAViewAnswers(WORD_SEARCH);
  }

  @AfterAll
  static void stopBothSystems() throws Exception {
    systems.close();
  }

  @Test
  void textSearchesGiveTheSameRows() throws SQLException {
    compareStatements(SEARCHES::generate);
  }

  @Test
  void groupingsGiveTheSameRows() throws SQLException {
    compareStatements(GroupingGenerator::generate);
  }

  @ParameterizedTest
  @CsvSource({"true, texts", "false, tariff"})
  void storeGroupsTheItems(boolean usesViews, String storeName) {
    String sql =
        "EXPLAIN ANALYZE SELECT left(hs_code, 2), sum(duty) FILTER (WHERE origin_country = 'CN') FROM line_items GROUP BY 1";
    ApiResponse plan =
        systems
            .getClient(0, VIEW_SESSION)
            .sendQuery(ApiClient.createQuery(sql).put("use_views", usesViews));

    assertThat(plan.getColumn("QUERY PLAN"))
        .anyMatch(line -> line.contains(storeName + ": aggregate "))
        .noneMatch(line -> line.contains(": fetch line_items"));
  }

  @Test
  void amendmentsDoNotChangeTheAnswersAtAnEarlierSnapshot() throws Exception {
    Map<GeneratedStatement, List<List<String>>> answers = new LinkedHashMap<>();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + STATEMENT_COUNT / 3; seed++) {
      GeneratedStatement statement =
          seed % 3 == 0 ? SEARCHES.generate(seed) : GroupingGenerator.generate(seed);
      answers.put(statement, systems.queryPostgres(statement.postgresSql(), VIEW_SESSION));
    }
    ApiClient client = systems.getClient(0, VIEW_SESSION);
    long snapshot = client.sendQuery(WORD_SEARCH).requireSuccess().get("snapshot").asLong();
    AtomicBoolean isReading = new AtomicBoolean(true);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(
              () -> {
                for (long seed = 1000; isReading.get(); seed++) {
                  amendBothSystems(seed);
                }
                return null;
              });
      try {
        answers.forEach(
            (statement, expected) -> {
              for (boolean usesViews : List.of(true, false)) {
                ObjectNode request =
                    ComparedSystems.createRequest(
                        statement, DOCUMENT_COUNT, new Session("UTC", usesViews, false));
                assertThat(
                        ComparedSystems.formatPages(
                            client.fetchAllPages(request.put("snapshot", snapshot))))
                    .as("%s, use_views %s", statement.docfedSql(), usesViews)
                    .isEqualTo(expected);
              }
            });
      } finally {
        isReading.set(false);
      }
      writer.get();
    }
  }

  @Test
  void viewWithTheIndexIsPreferred() throws SQLException {
    try (Connection docfed = systems.connectToDocfed(VIEW_SESSION)) {
      for (String sql :
          List.of(
              WORD_SEARCH,
              "SELECT dossier_id FROM dossiers d WHERE EXISTS (SELECT 1 FROM d.parties WHERE name % 'nordik')")) {
        assertThat(ComparedSystems.readRows(docfed, "EXPLAIN " + sql).toString())
            .contains("texts")
            .doesNotContain("residual");
      }
    }
  }

  @Test
  void outageGivesTheAnswerOrNamesTheSource() throws Exception {
    systems.getFederation().stopSource("tariff");
    try {
      int completeCount = 0;
      for (int index = 0; index < STATEMENT_COUNT / 2; index++) {
        long seed = FIRST_SEED + index / 2;
        GeneratedStatement statement =
            index % 2 == 0 ? SEARCHES.generate(seed) : GroupingGenerator.generate(seed);
        Session session = createSession(seed);
        ApiResponse answer =
            systems
                .getClient(0, session)
                .sendQuery(ComparedSystems.createRequest(statement, DOCUMENT_COUNT, session));
        if (answer.status() == 200) {
          completeCount++;
          assertThat(ComparedSystems.formatPages(List.of(answer)))
              .as(statement.docfedSql())
              .isEqualTo(systems.queryPostgres(statement.postgresSql(), session));
        } else {
          answer.requireError(503, "SOURCE_UNREACHABLE");
          assertThat(answer.getStrings("/error/unreachable_sources")).containsExactly("tariff");
        }
      }
      assertThat(completeCount).isGreaterThan(STATEMENT_COUNT / 10);
    } finally {
      systems.getFederation().startStoppedSources();
    }
  }

  /** An amendment may follow the first page, which the later ones must not show. */
  private static void compareStatements(LongFunction<GeneratedStatement> generator)
      throws SQLException {
    List<String> differences = new ArrayList<>();
    int nonEmptyCount = 0;
    for (long seed = FIRST_SEED;
        seed < FIRST_SEED + STATEMENT_COUNT && differences.size() < MAX_DIFFERENCE_COUNT;
        seed++) {
      GeneratedStatement statement = generator.apply(seed);
      Session session = createSession(seed);
      List<List<String>> expected = systems.queryPostgres(statement.postgresSql(), session);
      List<ApiResponse> pages = new ArrayList<>();
      pages.add(
          systems
              .getClient(0, session)
              .sendQuery(
                  ComparedSystems.createRequest(statement, expected.size() / 2 + 1, session)));
      if (seed % 3 == 0) {
        amendBothSystems(seed);
      }
      while (pages.getLast().body().path("next_cursor").isTextual()) {
        pages.add(systems.getClient(0, session).fetchNextPage(pages.getLast()));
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

  private static Session createSession(long seed) {
    return new Session("UTC", seed % 4 < 3, seed % 5 == 0);
  }

  private static void amendBothSystems(long seed) throws SQLException {
    long id = 3 * (3 + seed * 37 % (DOCUMENT_COUNT - 3));
    String text = SEARCHES.generateText();
    String carrier = "C" + (1 + seed % 2);
    ObjectNode changes = Json.createObject();
    changes.putObject("set").put("mrn", text).put("carrier", carrier);
    changes
        .withArray("/upsert/line_items")
        .addObject()
        .put("line_number", 1)
        .put("hs_code", "8501")
        .put("description", text)
        .put("origin_country", "NO")
        .put("quantity", seed)
        .put("item_value", 5)
        .put("duty", -seed);
    systems.getClient(0, VIEW_SESSION).sendAmendment("dossiers", id, changes).requireSuccess();
    systems.updatePostgres(
        """
        UPDATE dossiers SET mrn = %2$s, carrier = '%3$s' WHERE dossier_id = %1$d;
        DELETE FROM line_items WHERE dossier_id = %1$d AND line_number = 1;
        INSERT INTO line_items SELECT dossier_id, 1, '8501', %2$s, 'NO', %4$d, 5, -%4$d
          FROM dossiers WHERE dossier_id = %1$d"""
            .formatted(id, SqlValues.formatLiteral(text), carrier, seed));
  }
}
