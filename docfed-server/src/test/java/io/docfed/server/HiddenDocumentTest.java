package io.docfed.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A hidden document must cause the same subqueries and the same status as an absent one. */
class HiddenDocumentTest extends ClusterTestBase {
  /** Each hides the large order. */
  static final List<String> ROW_FILTERS =
      List.of(
          "region = 'S'",
          "customer = 'c3'",
          "urgent",
          "upper(customer) = 'C3'",
          "customer = 'c3' OR total < 50",
          "order_id < 150 AND total > 2",
          "order_id IN (3, 6)");

  private static final String HAS_LINE = "EXISTS (SELECT 1 FROM o.lines l WHERE l.product <> '')";
  private static final List<String> PREDICATES =
      List.of(
          "order_id = #",
          "order_id = # AND customer = 'c0' AND total > 1",
          "order_id = # AND " + HAS_LINE,
          "order_id = # AND EXISTS (SELECT 1 FROM o.lines l WHERE l.line_number > 149999)",
          "order_id = # AND NOT EXISTS (SELECT 1 FROM o.reviews r WHERE r.verdict = 'GOOD')",
          "(order_id = # AND " + HAS_LINE + ") OR (order_id = 0 AND total > 1)");

  @ParameterizedTest
  @FieldSource("ROW_FILTERS")
  void hiddenDocumentCausesTheSameCallsAsAnAbsentOne(String rowFilter) {
    ApiClient client = createClient(rowFilter);
    for (String failingSource : List.of("", "north", "south", "warehouse")) {
      cluster.faults.fail(failingSource);
      assertThat(observeRequests(client, TestCluster.LARGE_ORDER_ID))
          .as("with the failing source \"%s\"", failingSource)
          .isEqualTo(observeRequests(client, TestCluster.LARGE_ORDER_ID + 1));
    }
  }

  @ParameterizedTest
  @FieldSource("ROW_FILTERS")
  void answersEqualThoseOfTheRowFilterAsAPredicate(String rowFilter) {
    ApiClient client = createClient(rowFilter);
    for (String template : PREDICATES) {
      String sql = "SELECT order_id FROM orders o WHERE (" + template.replace("#", "3") + ")";
      assertThat(client.query(sql).listOrderIds())
          .isEqualTo(admin.query(sql + " AND (" + rowFilter + ")").listOrderIds());
    }
  }

  /** With 100 candidates, a scan of their id range for the rare lines would be cheaper. */
  @Test
  void selectivePredicateReadsOnlyVisibleDocuments() {
    ApiClient client = createClient("region = 'S'");
    String sql =
        "SELECT count(*) FROM orders o WHERE EXISTS (SELECT 1 FROM o.lines l WHERE l.line_number > 149999)";
    assertThat(cluster.faults.recordScans(() -> client.query(sql).getOk()))
        .containsExactly("south");
  }

  @Test
  void visibleDocumentIsReadableWhileAnotherPartitionIsDown() {
    ApiClient client = createClient("customer = 'c3'");
    cluster.faults.fail("north");
    client.get("/v1/documents/orders/3").getOk();
    client.get("/v1/documents/orders/3/history").getOk();
  }

  private static ApiClient createClient(String rowFilter) {
    return new ApiClient(
        cluster.server,
        cluster.createUser(
            "restricted", "{\"role\": \"officer\", \"row_filter\": \"" + rowFilter + "\"}"));
  }

  private static List<String> observeRequests(ApiClient client, long id) {
    String amendment =
        "{\"amendment_id\": \"a\", \"type\": \"orders\", \"id\": " + id + ", \"drop\": true}";
    List<String> observations = new ArrayList<>();
    observations.add(observeRequest("document", () -> client.get("/v1/documents/orders/" + id)));
    observations.add(
        observeRequest("history", () -> client.get("/v1/documents/orders/" + id + "/history")));
    observations.add(
        observeRequest("preview", () -> client.post("/v1/amendment-previews", amendment)));
    observations.add(observeRequest("amendment", () -> client.post("/v1/amendments", amendment)));
    for (String template : PREDICATES) {
      String sql = "SELECT * FROM orders o WHERE " + template.replace("#", Long.toString(id));
      observations.add(observeRequest(template, () -> client.query(sql)));
    }
    return observations;
  }

  private static String observeRequest(String name, Supplier<ApiClient.Answer> request) {
    StringBuilder observation = new StringBuilder(name + ": ");
    List<String> calls =
        cluster.faults.recordCalls(() -> observation.append(request.get().status()));
    return observation + " " + calls;
  }
}
