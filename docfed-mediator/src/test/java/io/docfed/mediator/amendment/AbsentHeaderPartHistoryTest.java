package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.value.Row;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The row filter reads a field of a source that had no row of the document at first. */
class AbsentHeaderPartHistoryTest extends SharedIdFixture {
  private static final String INSERT_ITEM = "'insert': {'items': [{'number': %d}]}";

  AbsentHeaderPartHistoryTest() {
    super(
        """
        document: orders
        identity: {order_id: BIGINT}
        fields: {region: VARCHAR, note: "VARCHAR?"}
        collections:
          items: {number: INTEGER}
        sources:
          north: {view: "SELECT order_id, region FROM orders WHERE region = 'N'"}
          south: {view: "SELECT order_id, region FROM orders WHERE region = 'S'", read_only: true}
          notes: {view: "SELECT order_id, note FROM orders"}
          shop: {view: "SELECT order_id, items FROM orders"}
        """);
  }

  @Test
  void firstValueDoesNotExposeEarlierAmendments() throws IOException {
    publishRow("south", Row.of(0L, "S"));
    commit(INSERT_ITEM.formatted(1));
    commit("'set': {'note': 'ann'}");
    commit(INSERT_ITEM.formatted(2));

    assertThat(readHistoryVersions("note = 'ann'", Long.MAX_VALUE)).containsExactly("3");
    assertThat(readHistoryVersions("region = 'S'", Long.MAX_VALUE)).containsExactly("3", "2", "1");
  }

  @Test
  void createDoesNotExposeADroppedDocument() throws IOException {
    publishRow("north", Row.of(1L, "N"));
    commit(INSERT_ITEM.formatted(1));
    commit("'drop': true");
    commit("'create': {'region': 'N', 'note': 'ann'}");

    assertThat(readHistoryVersions("note = 'ann'", Long.MAX_VALUE)).containsExactly("3");
    assertThat(readHistoryVersions("note = 'ann' OR note IS NULL", Long.MAX_VALUE))
        .containsExactly("3", "2", "1");
  }
}
