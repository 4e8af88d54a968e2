package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.access.Principal;
import io.docfed.model.value.Row;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The owner of a read-only partition reuses the id of another partition's document. */
class SharedHeaderTest extends SharedIdFixture {
  private static final String CREATE = "'create': {'region': 'N', 'note': 'secret'}";

  /**
   * The fake sources answer at once, so the read-only partitions, which are first, answer first.
   */
  SharedHeaderTest() {
    super(
        """
            document: orders
            identity: {order_id: BIGINT}
            fields: {region: VARCHAR, note: "VARCHAR?"}
            sources:
              east: {view: "SELECT order_id, region FROM orders WHERE region = 'E'", read_only: true}
              far: {view: "SELECT order_id, region FROM orders WHERE region = 'F'", read_only: true}
              north: {view: "SELECT order_id, region FROM orders WHERE region = 'N'"}
              notes: {view: "SELECT order_id, note FROM orders"}
            """);
  }

  @Test
  void readOnlyHeaderNeedsEveryPartition() throws IOException {
    commit(CREATE);
    publishHeader("east", "E");
    sources.unreachable.add("north");

    assertThat(sendRequestsAs("E"))
        .allMatch(response -> response.startsWith("SOURCE_UNREACHABLE"))
        .allMatch(response -> response.contains("north"));
    assertThat(listRows("notes")).containsExactly("[null, null, secret]");
  }

  @Test
  void managedHeaderKeepsItsRows() throws IOException {
    // The fixture's coordinator must not have cached the holder.
    try (AmendmentCoordinator other = createCoordinator(AmendmentCoordinator.Peers.NONE)) {
      assertThat(send(other, createBody("create", CREATE), Principal.ADMINISTRATOR))
          .isInstanceOf(AmendmentOutcome.Committed.class);
    }
    publishHeader("east", "E");

    assertThat(sendRequestsAs("E")).allMatch(response -> response.startsWith("NOT_FOUND"));
    sources.unreachable.add("far");
    commit("'drop': true");
    assertThat(listRows("north")).isEmpty();
  }

  @Test
  void twoReadOnlyHeadersAreAnErrorUnlessBothAreHidden() throws IOException {
    List<String> absentResponses = sendRequestsAs("N");
    publishHeader("far", "F");
    commit("'set': {'note': 'secret'}");
    publishHeader("east", "E");

    assertThat(sendRequestsAs("E")).allMatch(response -> response.startsWith("SOURCE_ERROR"));
    assertThat(sendRequestsAs("F")).allMatch(response -> response.startsWith("SOURCE_ERROR"));
    assertThat(sendRequestsAs("N")).isEqualTo(absentResponses);
    assertThat(describeRefusal(amend(SET_NOTE))).startsWith("SOURCE_ERROR");
    assertThat(describeRefusal(amend(CREATE))).startsWith("ALREADY_EXISTS");
    assertThat(listRows("notes")).containsExactly("[null, null, secret]");
  }

  private void publishHeader(String sourceName, String region) {
    publishRow(sourceName, Row.of(0L, region));
  }
}
