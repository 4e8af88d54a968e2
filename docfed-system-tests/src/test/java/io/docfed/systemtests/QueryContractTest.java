package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The JSON form of documents, and the query and document endpoints. */
@ParameterizedClass(name = "hasViews = {0}")
@ValueSource(booleans = {false, true})
class QueryContractTest {
  private static final ObjectNode FIRST =
      new DossierBuilder(1, "P01")
          .set("carrier", "C0007")
          .set("container_number", "MSKU \"1\"")
          .addParty("EXPORTER", "T2")
          .addParty("IMPORTER", "T1")
          .addLineItem("0101210000", "120.50")
          .addLineItem("0202300000", "0.10")
          .addLineItem("0303000000", "3.00")
          .addInspection("VISUAL", "FAILED")
          .addPayment("UNPAID", "10000.01")
          .build();
  private static final String FAILED =
      "EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')";
  private static final String UNPAID =
      "EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID')";

  private static final String VIEWS_ANSWER = "a view answers while these sources are stopped";

  private static LocalFederation federation;
  private final ApiClient client = federation.getClient(0);

  @Parameter boolean hasViews;

  @BeforeParameterizedClassInvocation
  static void startFederation(boolean hasViews) throws Exception {
    List<ObjectNode> dossiers =
        List.of(
            new DossierBuilder(3, "P03")
                .addInspection("VISUAL", "FAILED")
                .addPayment("PAID", "1.00")
                .build(),
            FIRST,
            new DossierBuilder(2, "P02").addPayment("UNPAID", "5.00").build(),
            new DossierBuilder(4, "P01").build());
    federation =
        LocalFederation.start(new CustomsConfig(3).retainViewsIf(hasViews).toTree(), dossiers, 1);
    if (hasViews) {
      federation.waitUntilAViewAnswers("SELECT mrn FROM dossiers");
      federation.waitUntilAViewAnswers("SELECT mrn FROM dossiers d WHERE " + FAILED);
      Polling.waitUntil(
          "failed_inspection is used",
          () ->
              federation
                  .getClient(0)
                  .sendQuery("EXPLAIN ANALYZE SELECT * FROM dossiers d WHERE " + FAILED)
                  .body()
                  .toString()
                  .contains("failed_inspection"));
    }
  }

  @AfterParameterizedClassInvocation
  static void stopFederation() throws Exception {
    federation.close();
  }

  @AfterEach
  void restartStoppedSources() throws Exception {
    federation.startStoppedSources();
  }

  @Test
  void wholeDocumentEqualsTheImportedOnePlusItsVersion() {
    JsonNode fetched = client.getDocument("dossiers", 1).requireSuccess();
    assertThat(
            client
                .sendQuery("SELECT * FROM dossiers WHERE mrn = 'MRN1'")
                .requireSuccess()
                .at("/rows/0"))
        .isEqualTo(fetched);
    assertThat(fetched.get("_version").isIntegralNumber()).isTrue();
    assertThat(Json.areEqual(((ObjectNode) fetched).without("_version"), FIRST))
        .as("%s", fetched)
        .isTrue();
  }

  @Test
  void responseHasTheDocumentedFieldsWithRowsFirst() {
    ApiResponse response = client.sendQuery("SELECT * FROM dossiers d WHERE " + FAILED);
    JsonNode body = response.requireSuccess();
    assertThat(body.fieldNames())
        .toIterable()
        .startsWith("rows")
        .contains("snapshot", "complete", "unreachable_sources", "next_cursor", "stats");
    assertThat(body.get("complete").booleanValue()).isTrue();
    assertThat(body.get("unreachable_sources")).isEmpty();
    assertThat(body.get("next_cursor").isNull()).isTrue();
    assertThat(body.at("/stats/elapsed_ms").isNumber()).isTrue();
    assertThat(body.at("/stats/subquery_count").longValue()).isPositive();
    assertThat(body.at("/stats/waits_ms").fieldNames())
        .toIterable()
        .containsExactly("queue", "commit_log", "views", "sources", "audit");
    assertThat(body.at("/stats/slowest_shard").textValue()).isNotEmpty();
    assertThat(body.at("/stats/bytes_from_sources").longValue()).isPositive();
    assertThat(response.getStrings("/stats/sources_contacted"))
        .containsAll(hasViews ? List.of("tariff") : List.of("lab", "port-03"));
    assertThat(response.getColumn("dossier_id")).containsExactly("3", "1");
  }

  @Test
  void selectListKeysRowsByNameOrAliasAndMayNameACollection() {
    JsonNode row =
        client
            .sendQuery(
                "SELECT d.mrn, d.carrier AS line, d.payments FROM dossiers d WHERE dossier_id = 1")
            .requireSuccess()
            .at("/rows/0");
    assertThat(row.fieldNames()).toIterable().containsExactly("mrn", "line", "payments");
    assertThat(Json.areEqual(row.get("payments"), FIRST.get("payments"))).isTrue();
  }

  @Test
  void maxCollectionSizeKeepsTheFirstItemsAndStatesTheFullSize() {
    ObjectNode request = ApiClient.createQuery("SELECT * FROM dossiers WHERE port = 'P01'");
    JsonNode rows =
        client.sendQuery(request.put("max_collection_size", 2)).requireSuccess().get("rows");
    assertThat(rows.get(0).has("_truncated")).isFalse();
    assertThat(rows.get(1).get("_truncated")).isEqualTo(Json.parse("{\"line_items\": 3}"));
    assertThat(rows.get(1).get("line_items").findValuesAsText("line_number"))
        .containsExactly("1", "2");
  }

  @Test
  void filterSeesItemsBeyondMaxCollectionSize() {
    ObjectNode request =
        ApiClient.createQuery(
            "SELECT * FROM dossiers d WHERE (SELECT sum(l.duty) FROM d.line_items l) = 123.60");
    assertThat(client.sendQuery(request.put("max_collection_size", 1)).getColumn("dossier_id"))
        .containsExactly("1");
  }

  @Test
  void numbersMayBeStringsOnInputAndOutput() {
    ObjectNode request =
        ApiClient.createQuery(
            "SELECT * FROM dossiers WHERE dossier_id = $1 AND lodged_at >= $2", "1", "2026-03-01");
    JsonNode row =
        client.sendQuery(request.put("numbers_as_strings", true)).requireSuccess().at("/rows/0");
    assertThat(row.get("dossier_id").textValue()).isEqualTo("1");
    assertThat(row.at("/line_items/0/duty").textValue()).isEqualTo("120.50");
  }

  @Test
  void averageIsExact() {
    JsonNode row =
        client.sendQuery("SELECT avg(duty) AS mean FROM line_items").requireSuccess().at("/rows/0");
    assertThat(row.get("mean").decimalValue()).isEqualByComparingTo("41.2");
  }

  @Test
  void explainAnalyzeNamesTheSourcesOfTheSubqueries() {
    JsonNode rows =
        client
            .sendQuery("EXPLAIN ANALYZE SELECT * FROM dossiers d WHERE port = 'P01' AND " + FAILED)
            .requireSuccess()
            .get("rows");
    assertThat(rows.toString())
        .contains(
            hasViews
                ? List.of("failed_inspection", "tariff", "FAILED")
                : List.of("lab", "port-01", "FAILED"));
  }

  @Test
  void onlyHealthNeedsNoToken() {
    for (String token : new String[] {null, "wrong"}) {
      ApiClient unauthenticatedClient = new ApiClient(client.address(), token);
      assertThat(unauthenticatedClient.sendGet("/health").status()).isEqualTo(200);
      unauthenticatedClient
          .sendQuery("SELECT * FROM dossiers")
          .requireError(401, "UNAUTHENTICATED");
      unauthenticatedClient.getDocument("dossiers", 1).requireError(401, "UNAUTHENTICATED");
      unauthenticatedClient.sendGet("/v1/amendments/a").requireError(401, "UNAUTHENTICATED");
      ApiResponse refusal =
          unauthenticatedClient.sendAmendment("dossiers", 1, Json.parse("{\"drop\": true}"));
      refusal.requireError(401, "UNAUTHENTICATED");
      assertThat(refusal.body().path("status").asText()).isEqualTo("aborted");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"sql": "SELECT * FORM dossiers"}                                  | INVALID_QUERY     | FORM
          {"sql": "SELECT carier FROM dossiers"}                             | INVALID_QUERY     | carier
          {"sql": "SELECT * FROM dosiers"}                                   | INVALID_QUERY     | dosiers
          {"sql": "SELECT 1 FROM dossiers NATURAL JOIN parties"}             | UNSUPPORTED_QUERY | NATURAL
          {"sql": "SELECT * FROM dossiers", "page_size": 0}                  | INVALID_REQUEST   | page_size
          {"sql": "SELECT * FROM dossiers", "allow_partial": "perhaps"}      | INVALID_REQUEST   | allow_partial
          {"sql": "SELECT * FROM dossiers", "snapshot": 999999999}           | INVALID_REQUEST   | snapshot
          {"cursor": "bm90IGEgY3Vyc29y"}                                     | INVALID_REQUEST   | cursor
          {}                                                                 | INVALID_REQUEST   | sql
          {"sql":                                                            | INVALID_REQUEST   | (?i)column
          """)
  void invalidRequestGetsAnErrorThatNamesTheCause(String body, String code, String cause) {
    assertThat(client.sendPost("/v1/query", body).requireError(400, code)).containsPattern(cause);
  }

  @Test
  void absentDocumentIsNotFoundOnlyIfEveryPortAnswers() throws Exception {
    assumeFalse(hasViews, VIEWS_ANSWER);
    client.getDocument("dossiers", 99).requireError(404, "NOT_FOUND");
    federation.stopSource("port-02");
    client.getDocument("dossiers", 2).requireError(503, "SOURCE_UNREACHABLE");
    client.getDocument("dossiers", 1).requireSuccess();
  }

  @Test
  void stoppedPortIsNamedInRowsAndAggregatesUnlessTheViewsExcludeIt() throws Exception {
    assumeFalse(hasViews, VIEWS_ANSWER);
    federation.stopSource("port-02");
    for (String select : List.of("*", "count(*) AS n")) {
      ApiResponse refusal = client.sendQuery("SELECT " + select + " FROM dossiers");
      refusal.requireError(503, "SOURCE_UNREACHABLE");
      assertThat(refusal.getStrings("/error/unreachable_sources")).containsExactly("port-02");
    }
    assertThat(sendPartialQuery("SELECT * FROM dossiers", "port-02").getColumn("dossier_id"))
        .containsExactly("4", "3", "1");
    assertThat(sendPartialQuery("SELECT count(*) AS n FROM dossiers", "port-02").getColumn("n"))
        .containsExactly("3");
    assertThat(
            client.sendQuery("SELECT * FROM dossiers WHERE port = 'P03'").getColumn("dossier_id"))
        .containsExactly("3");
  }

  @Test
  void stoppedTreasuryIsUnknownAndNeverEmpty() throws Exception {
    assumeFalse(hasViews, VIEWS_ANSWER);
    federation.stopSource("treasury");
    String select = "SELECT d.dossier_id FROM dossiers d WHERE ";
    client.sendQuery(select + UNPAID).requireError(503, "SOURCE_UNREACHABLE");
    client.sendQuery(select + "NOT " + UNPAID).requireError(503, "SOURCE_UNREACHABLE");
    assertThat(sendPartialQuery(select + "NOT " + UNPAID, "treasury").getColumn("dossier_id"))
        .isEmpty();
    assertThat(
            sendPartialQuery(select + "(SELECT count(*) FROM d.payments p) = 0", "treasury")
                .getColumn("dossier_id"))
        .isEmpty();
    assertThat(
            sendPartialQuery(select + UNPAID + " OR " + FAILED, "treasury").getColumn("dossier_id"))
        .containsExactly("3", "1");
    assertThat(client.sendQuery(select + FAILED).getColumn("dossier_id")).containsExactly("3", "1");
  }

  @Test
  void missingFragmentIsNullAndNamedAndRemovesTheVersion() throws Exception {
    assumeFalse(hasViews, VIEWS_ANSWER);
    federation.stopSource("lab");
    JsonNode row =
        sendPartialQuery("SELECT * FROM dossiers WHERE dossier_id = 1", "lab").body().at("/rows/0");
    assertThat(row.get("inspections").isNull()).isTrue();
    assertThat(row.get("_missing")).isEqualTo(Json.parse("{\"inspections\": [\"lab\"]}"));
    assertThat(row.has("_version")).isFalse();
    client.getDocument("dossiers", 1).requireError(503, "SOURCE_UNREACHABLE");
  }

  @Test
  void cursorStaysPartialAfterTheSourceReturns() throws Exception {
    assumeFalse(hasViews, VIEWS_ANSWER);
    federation.stopSource("port-03");
    ApiResponse first =
        client.sendQuery(
            ApiClient.createQuery("SELECT * FROM dossiers")
                .put("allow_partial", true)
                .put("page_size", 2));
    assertThat(first.getColumn("dossier_id")).containsExactly("4", "2");
    federation.startStoppedSources();
    ApiResponse second = client.fetchNextPage(first);
    assertThat(second.getColumn("dossier_id")).containsExactly("1");
    assertThat(second.body().get("complete").booleanValue()).isFalse();
    assertThat(second.getStrings("/unreachable_sources")).containsExactly("port-03");
  }

  @ParameterizedTest
  @ValueSource(strings = {"port-02", "lab", "treasury", "tariff"})
  void answerDuringAnOutageIsUnchangedOrNamesTheSource(String source) throws Exception {
    String select = "SELECT d.dossier_id FROM dossiers d WHERE ";
    Map<String, JsonNode> expectedRows =
        Maps.toMap(
            List.of(
                "SELECT * FROM dossiers",
                "SELECT count(*) AS n FROM dossiers",
                "SELECT sum(duty) AS total FROM line_items",
                select + "NOT " + UNPAID,
                select + UNPAID + " OR " + FAILED,
                select + "(SELECT count(*) FROM d.payments p) = 0",
                select + "NOT EXISTS (SELECT 1 FROM d.line_items l WHERE l.hs_code LIKE '01%')"),
            sql ->
                client
                    .sendQuery(ApiClient.createQuery(sql).put("use_views", false))
                    .requireSuccess()
                    .get("rows"));
    federation.stopSource(source);
    expectedRows.forEach(
        (sql, rows) -> {
          ApiResponse response = client.sendQuery(sql);
          if (response.status() == 200) {
            assertThat(response.body().get("rows")).as(sql).isEqualTo(rows);
          } else {
            response.requireError(503, "SOURCE_UNREACHABLE");
            assertThat(response.getStrings("/error/unreachable_sources")).containsExactly(source);
            sendPartialQuery(sql, source).requireSuccess();
          }
        });
  }

  private ApiResponse sendPartialQuery(String sql, String expectedSource) {
    ApiResponse response = client.sendQuery(ApiClient.createQuery(sql).put("allow_partial", true));
    assertThat(response.requireSuccess().get("complete").booleanValue()).isFalse();
    assertThat(response.getStrings("/unreachable_sources")).containsExactly(expectedSource);
    return response;
  }
}
