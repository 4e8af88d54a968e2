package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.value.Row;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A row filter is never tested on header values that a document got after the amendment. */
class ReusedIdHistoryTest extends SharedIdFixture {
  private static final String INSERT_ITEM = "'insert': {'items': [{'number': 1}]}";
  private static final String NORTH_FILTER = "region = 'N'";

  ReusedIdHistoryTest() {
    super(
        """
        document: orders
        identity: {order_id: BIGINT}
        fields: {region: VARCHAR}
        collections:
          items: {number: INTEGER}
        sources:
          north: {view: "SELECT order_id, region FROM orders WHERE region = 'N'"}
          west: {view: "SELECT order_id, region FROM orders WHERE region = 'W'"}
          south: {view: "SELECT order_id, region FROM orders WHERE region = 'S'", read_only: true}
          shop: {view: "SELECT order_id, items FROM orders"}
        """);
  }

  @BeforeEach
  void amendAndDeleteReadOnlyDocument() {
    publishRow("south", Row.of(0L, "S"));
    commit(INSERT_ITEM);
    commit("'delete': {'items': [1]}");
    publishRow("south", null);
  }

  @Test
  void createDoesNotExposeTheEarlierDocument() throws IOException {
    commit("'create': {'region': 'N'}");
    commit(INSERT_ITEM);

    assertThat(readHistoryVersions(NORTH_FILTER, Long.MAX_VALUE)).containsExactly("4", "3");
    assertThat(readHistoryVersions(NORTH_FILTER, 4)).containsExactly("3");
    assertThat(readHistoryVersions(NORTH_FILTER, 3)).isEmpty();
    assertThat(readHistoryVersions(NORTH_FILTER, 2)).isEmpty();
    assertThat(readHistoryVersions("order_id = 1", 4)).containsExactly("3", "2", "1");
  }

  @Test
  void importDoesNotExposeTheEarlierDocument() throws IOException {
    // An imported header has the import's commit number as its version.
    publishRow("north", Row.of(3L, "N"));

    assertThat(readHistoryVersions(NORTH_FILTER, Long.MAX_VALUE)).isEmpty();
    assertThat(readHistoryVersions(NORTH_FILTER, 2)).isEmpty();
  }

  @Test
  void headerThatBecameManagedKeepsItsHistory() throws IOException {
    // An adopted header has the number of its last amendment as its version.
    publishRow("north", Row.of(2L, "N"));
    commit(INSERT_ITEM);

    assertThat(readHistoryVersions(NORTH_FILTER, Long.MAX_VALUE)).containsExactly("3", "2", "1");
    assertThat(readHistoryVersions(NORTH_FILTER, 2)).containsExactly("1");
  }

  @Test
  void pageBeforeAMoveIsTestedOnTheHeaderBeforeIt() throws IOException {
    publishRow("west", Row.of(2L, "W"));
    commit("'set': {'region': 'N'}");

    assertThat(readHistoryVersions(NORTH_FILTER, 3)).isEmpty();
  }
}
