package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The customs views on running nodes, after amendments and with one port stopped. */
class ViewOutageTest {
  private static final String DUTY_GAP =
      "SELECT dossier_id FROM dossiers d WHERE (SELECT sum(l.duty) FROM d.line_items l)"
          + " - COALESCE((SELECT sum(p.amount) FROM d.payments p WHERE p.status = 'PAID' AND p.tax_type = 'DUTY'), 0) > 5";
  private static final String PORT_COUNTS =
      "SELECT count(*) AS n FROM dossiers WHERE declared_value > 1 GROUP BY port ORDER BY port";

  private static LocalFederation federation;
  private static long snapshotBeforeAmendments;
  private final ApiClient client = federation.getClient(0);

  /** Dossier n is at port n % 3 + 1. Dossier 3 moves from the first port to the second. */
  @BeforeAll
  static void startFederation() throws Exception {
    List<ObjectNode> dossiers =
        LongStream.rangeClosed(1, 6)
            .mapToObj(
                id ->
                    new DossierBuilder(id)
                        .addParty("IMPORTER", "T" + id)
                        .addLineItem("8471300000", "10.00")
                        .addPayment("PAID", "10.00")
                        .addInspection("XRAY", "FAILED")
                        .build())
            .toList();
    federation = LocalFederation.start(new CustomsConfig(3).toTree(), dossiers, 1);
    ApiClient client = federation.getClient(0);
    client.waitUntilViewsAreBuilt();
    // A view is also ready before it has read the import. If it were built after the amendment, it
    // would not cover snapshotBeforeAmendments.
    for (String sql : List.of(DUTY_GAP, PORT_COUNTS)) {
      federation.waitUntilAViewAnswers(sql);
    }
    snapshotBeforeAmendments = client.sendQuery(DUTY_GAP).requireSuccess().get("snapshot").asLong();
    client
        .sendAmendment(
            "dossiers",
            3,
            Json.parse(
                """
                {"set": {"port": "P02"}, "upsert": {"payments": [{"payment_number": 1, "status": "UNPAID"}]}}"""))
        .requireSuccess();
    // The view of unpaid dossiers reads one that enters it from the sources.
    Polling.waitUntil(
        "the views cover the amended dossier",
        () ->
            client
                .sendQuery(
                    "SELECT count(*) FROM dossiers d WHERE EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID') AND EXISTS (SELECT 1 FROM d.line_items l WHERE l.hs_code LIKE '84%')")
                .getStrings("/stats/sources_contacted")
                .isEmpty());
    federation.stopSource("port-02");
  }

  @AfterAll
  static void stopFederation() throws IOException {
    federation.close();
  }

  @Test
  void pageWithDossiersOfTheStoppedPortIsComplete() {
    ApiResponse response =
        client.sendQuery(
            "SELECT * FROM dossiers d WHERE EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')");
    assertThat(response.getColumn("port"))
        .containsExactly("P01", "P03", "P02", "P02", "P03", "P02");
    assertThat(response.body().get("complete").asBoolean()).isTrue();
    assertThat(response.getStrings("/stats/sources_contacted")).containsExactly("tariff");
  }

  @Test
  void documentIsFoundOrCertainlyAbsent() {
    assertThat(
            client.getDocument("dossiers", 4).requireSuccess().at("/parties/0/trader_id").asText())
        .isEqualTo("T4");
    client.getDocument("dossiers", 99).requireError(404, "NOT_FOUND");
  }

  @Test
  void expressionFollowsAmendmentsAtEachSnapshot() {
    assertThat(client.sendQuery(DUTY_GAP).getColumn("dossier_id")).containsExactly("3");
    assertThat(
            client
                .sendQuery(
                    ApiClient.createQuery(DUTY_GAP).put("snapshot", snapshotBeforeAmendments))
                .getColumn("dossier_id"))
        .isEmpty();
  }

  @Test
  void groupsFollowThePortMoveAtEachSnapshot() {
    ObjectNode request = ApiClient.createQuery(PORT_COUNTS);
    assertThat(client.sendQuery(request).getColumn("n")).containsExactly("1", "3", "2");
    assertThat(client.sendQuery(request.put("snapshot", snapshotBeforeAmendments)).getColumn("n"))
        .containsExactly("2", "2", "2");
  }

  @Test
  void searchWithoutViewsNamesTheStoppedPort() {
    ApiResponse response =
        client.sendQuery(ApiClient.createQuery("SELECT * FROM dossiers").put("use_views", false));
    response.requireError(503, "SOURCE_UNREACHABLE");
    assertThat(response.getStrings("/error/unreachable_sources")).containsExactly("port-02");
  }
}
