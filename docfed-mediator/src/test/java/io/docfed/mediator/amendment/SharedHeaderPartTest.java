package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.value.Row;
import java.io.IOException;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** An id is shared by partitions that do not hold the header's first field. */
class SharedHeaderPartTest {
  private static final String FEDERATION_TEMPLATE =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields: {note: "VARCHAR?", region: VARCHAR}
      sources:
        notes: {view: "SELECT order_id, note FROM orders"}
        east: {view: "SELECT order_id, region FROM orders WHERE region = 'E'", read_only: true}
        north: {view: "SELECT order_id, region FROM orders WHERE region = 'N'", read_only: %s}
      """;

  @Nested
  class ManagedPartition extends SharedIdFixture {
    ManagedPartition() {
      super(FEDERATION_TEMPLATE.formatted(false));
    }

    @Test
    void readOnlyPartDoesNotReplaceManagedOne() throws IOException {
      commit("'create': {'region': 'N', 'note': 'secret'}");
      publishRow("east", Row.of(null, null, "E"));

      sources.unreachable.add("north");
      assertThat(sendRequestsAs("E"))
          .allMatch(response -> response.startsWith("SOURCE_UNREACHABLE"));
      sources.unreachable.clear();
      assertThat(sendRequestsAs("E")).allMatch(response -> response.startsWith("NOT_FOUND"));
      commit(SET_NOTE);
    }
  }

  @Nested
  class ReadOnlyPartitions extends SharedIdFixture {
    ReadOnlyPartitions() {
      super(FEDERATION_TEMPLATE.formatted(true));
    }

    @Test
    void rowFilterDoesNotChooseOneOfTwoParts() throws IOException {
      commit("'create': {'note': 'secret'}");
      publishRow("east", Row.of(null, null, "E"));
      assertThat(sendRequestsAs("N")).allMatch(response -> response.startsWith("NOT_FOUND"));
      publishRow("north", Row.of(null, null, "N"));

      assertThat(sendRequestsAs("N")).allMatch(response -> response.startsWith("SOURCE_ERROR"));
      assertThat(sendRequestsAs("E")).allMatch(response -> response.startsWith("SOURCE_ERROR"));
    }
  }
}
