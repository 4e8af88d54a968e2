package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Wrong answers that users of other federated engines have reported. Each test has its own
 * dossiers, marked by their transport mode, and runs with and without pushed filters.
 */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class PushdownEdgeCaseTest {
  private static final long ABOVE_DOUBLE_PRECISION = (1L << 53) + 1;

  private static LocalFederation federation;
  private final ApiClient client = federation.getClient(0);

  @Parameter boolean pushesFilters;

  @BeforeParameterizedClassInvocation
  static void startFederation(boolean pushesFilters) throws Exception {
    List<DossierBuilder> dossiers = new ArrayList<>();
    addDossiers(dossiers, 100, "CASE", "carrier", "ACME", "acme");
    addDossiers(dossiers, 200, "COLLATION", "carrier", "b", "A", "a", "B");
    addDossiers(dossiers, 300, "SPACE", "carrier", "a", "a ");
    addDossiers(dossiers, 400, "NULL", "container_number", null, "3", "7");
    addDossiers(dossiers, 500, "NEGATION", "carrier", "X", "Y", "Z", "Z");
    dossiers.getLast().set("status", "HELD");
    dossiers.add(createDossier(600, "ROUNDING").addPayment("UNPAID", "10000.00"));
    dossiers.add(createDossier(601, "ROUNDING").addPayment("UNPAID", "10000.01"));
    for (long id : List.of(ABOVE_DOUBLE_PRECISION - 1, ABOVE_DOUBLE_PRECISION, Long.MAX_VALUE)) {
      dossiers.add(createDossier(id, "PRECISION").addPayment("PAID", "9999999999999.99"));
    }
    for (long id = 10_000; id < 13_714; id++) {
      dossiers.add(
          createDossier(id, "MANY")
              .addInspection("VISUAL", "FAILED")
              .addLineItem("0101000000", id == 10_000 ? "7.00" : "1.00"));
    }
    for (long id = 20_000; id < 20_025; id++) {
      dossiers.add(createDossier(id, "TIED"));
      dossiers.add(createDossier(id + 100, "RESUMED").addPayment("PAID", "1.00"));
    }
    CustomsConfig config = new CustomsConfig(3);
    federation =
        LocalFederation.start(
            (pushesFilters ? config : config.removeFilters()).toTree(),
            dossiers.stream().map(DossierBuilder::build).toList(),
            2);
  }

  @AfterParameterizedClassInvocation
  static void stopFederation() throws Exception {
    federation.close();
  }

  @Test
  void comparisonsAreCaseSensitive() {
    assertThat(findIds("CASE", "carrier != 'ACME'")).containsExactly(101L);
    assertThat(findIds("CASE", "carrier = 'ACME'")).containsExactly(100L);
  }

  @Test
  void longInListsAndRangesUseCodePointOrder() {
    String padding =
        IntStream.range(0, 3000)
            .mapToObj(index -> "'A" + index + "'")
            .collect(Collectors.joining(","));
    assertThat(findIds("COLLATION", "carrier IN ('A', 'b', " + padding + ")"))
        .containsExactly(201L, 200L);
    assertThat(findIds("COLLATION", "carrier BETWEEN 'B' AND 'a'")).containsExactly(203L, 202L);
    assertThat(
            client
                .sendQuery(
                    "SELECT carrier FROM dossiers WHERE transport_mode = 'COLLATION' ORDER BY carrier")
                .getColumn("carrier"))
        .containsExactly("A", "B", "a", "b");
  }

  @Test
  void idListAboveTheBatchLimitOfASourceIsNotWidenedToARange() {
    String evenIds =
        LongStream.range(0, 1500)
            .mapToObj(index -> Long.toString(10_000 + 2 * index))
            .collect(Collectors.joining(","));
    assertThat(
            client
                .sendQuery(
                    "SELECT count(*) AS n FROM inspections WHERE dossier_id IN (" + evenIds + ")")
                .getColumn("n"))
        .containsExactly("1500");
  }

  @Test
  void trailingSpacesAreSignificant() {
    assertThat(findIds("SPACE", "carrier = 'a'")).containsExactly(300L);
    assertThat(findIds("SPACE", "carrier != 'a'")).containsExactly(301L);
    assertThat(findIds("SPACE", "carrier IN ('a ', 'b')")).containsExactly(301L);
    assertThat(findIds("SPACE", "carrier < 'a '")).containsExactly(300L);
  }

  @Test
  void nullBranchesSurvivePushdown() {
    assertThat(findIds("NULL", "container_number IS NULL OR container_number > '5'"))
        .containsExactly(402L, 400L);
    assertThat(findIds("NULL", "container_number NOT IN ('3', NULL)")).isEmpty();
    assertThat(findIds("NULL", "container_number IN ('3', NULL)")).containsExactly(401L);
    assertThat(findIds("NULL", "NOT (container_number = '3')")).containsExactly(402L);
  }

  @Test
  void omittedNullableFieldIsNull() {
    ObjectNode document = createDossier(450, "OMITTED").build().without("container_number");
    client
        .sendAmendment("dossiers", 450, Json.createObject().set("create", document))
        .requireSuccess();
    assertThat(findIds("OMITTED", "container_number IS NULL")).containsExactly(450L);
    assertThat(findIds("OMITTED", "container_number != 'x'")).isEmpty();
  }

  @Test
  void everyNegatedPredicateApplies() {
    assertThat(findIds("NEGATION", "carrier != 'X' AND carrier != 'Y'"))
        .containsExactly(503L, 502L);
    assertThat(findIds("NEGATION", "carrier NOT IN ('X') AND status != 'HELD'"))
        .containsExactly(502L, 501L);
  }

  @Test
  void constantsAreNotRoundedToTheStoredScale() {
    String exists = "EXISTS (SELECT 1 FROM d.payments p WHERE p.amount %s 10000.005)";
    assertThat(findIds("ROUNDING", exists.formatted(">"))).containsExactly(601L);
    assertThat(findIds("ROUNDING", exists.formatted(">="))).containsExactly(601L);
    assertThat(findIds("ROUNDING", exists.formatted("<="))).containsExactly(600L);
    assertThat(findIds("ROUNDING", exists.formatted("="))).isEmpty();
  }

  @Test
  void numbersAboveDoublePrecisionRoundTrip() {
    for (long id : List.of(ABOVE_DOUBLE_PRECISION, Long.MAX_VALUE)) {
      assertThat(
              client
                  .sendQuery("SELECT * FROM dossiers WHERE dossier_id = $1", id)
                  .getColumn("dossier_id"))
          .containsExactly(Long.toString(id));
      assertThat(
              client
                  .getDocument("dossiers", id)
                  .requireSuccess()
                  .at("/payments/0/amount")
                  .decimalValue())
          .isEqualByComparingTo("9999999999999.99");
    }
    ObjectNode sum =
        ApiClient.createQuery(
            "SELECT sum(dossier_id) AS total FROM dossiers WHERE transport_mode = 'PRECISION'");
    assertThat(
            client
                .sendQuery(sum.put("numbers_as_strings", true))
                .requireSuccess()
                .at("/rows/0/total")
                .textValue())
        .isEqualTo("9241386435364257792");
  }

  @Test
  void limitIsNotPushedBelowAJoin() {
    assertThat(findIds("MANY", "EXISTS (SELECT 1 FROM d.line_items l WHERE l.duty = 7) LIMIT 1"))
        .containsExactly(10_000L);
  }

  @Test
  void countAppliesAResidualFilterOnAnUnselectedField() {
    String query =
        "SELECT count(*) AS n FROM dossiers d WHERE EXISTS (SELECT 1 FROM d.line_items l WHERE l.description = '%s')";
    assertThat(client.sendQuery(query.formatted("goods")).getColumn("n")).containsExactly("3714");
    assertThat(client.sendQuery(query.formatted("other")).getColumn("n")).containsExactly("0");
  }

  @Test
  void pagesOfTiedRowsHoldEachRowOnceDespiteAmendments() {
    ApiResponse page =
        client.sendQuery(
            ApiClient.createQuery(
                    "SELECT * FROM dossiers WHERE transport_mode = 'TIED' ORDER BY declared_value DESC")
                .put("page_size", 10));
    List<String> ids = new ArrayList<>(page.getColumn("dossier_id"));
    for (int step = 0; page.body().get("next_cursor").isTextual(); step++) {
      amendDossier(20_024 - step, "{\"set\": {\"declared_value\": 1, \"port\": \"P02\"}}");
      amendDossier(20_000 + step, "{\"set\": {\"declared_value\": 999, \"port\": \"P03\"}}");
      amendDossier(20_003 + step, "{\"drop\": true}");
      page = client.fetchNextPage(page);
      ids.addAll(page.getColumn("dossier_id"));
    }
    assertThat(ids)
        .isEqualTo(
            LongStream.range(0, 25).mapToObj(index -> Long.toString(20_024 - index)).toList());
  }

  @Test
  void cursorGivesTheSamePageWhenRetriedOnAnyMediator() {
    ApiResponse first =
        client.sendQuery(
            ApiClient.createQuery("SELECT * FROM dossiers WHERE transport_mode = 'RESUMED'")
                .put("page_size", 10));
    JsonNode expected = client.fetchNextPage(first).requireSuccess().get("rows");
    assertThat(expected).hasSize(10);
    amendDossier(20_110, "{\"delete\": {\"payments\": [1]}}");
    assertThat(client.fetchNextPage(first).requireSuccess().get("rows")).isEqualTo(expected);
    assertThat(federation.getClient(1).fetchNextPage(first).requireSuccess().get("rows"))
        .isEqualTo(expected);
  }

  private void amendDossier(long id, String changes) {
    client.sendAmendment("dossiers", id, Json.parse(changes)).requireSuccess();
  }

  private List<Long> findIds(String transportMode, String condition) {
    String filter = condition.contains(" OR ") ? "(" + condition + ")" : condition;
    return client
        .sendQuery(
            "SELECT d.dossier_id FROM dossiers d WHERE transport_mode = $1 AND " + filter,
            transportMode)
        .getColumn("dossier_id")
        .stream()
        .map(Long::valueOf)
        .toList();
  }

  private static void addDossiers(
      List<DossierBuilder> dossiers,
      long firstId,
      String transportMode,
      String field,
      String... values) {
    for (int index = 0; index < values.length; index++) {
      dossiers.add(createDossier(firstId + index, transportMode).set(field, values[index]));
    }
  }

  private static DossierBuilder createDossier(long id, String transportMode) {
    return new DossierBuilder(id).set("transport_mode", transportMode);
  }
}
