package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Amendments of an id that an adopted database has hidden rows of. */
class OrphanRowCheckTest extends AmendmentFixture {
  OrphanRowCheckTest() {
    super(
        FederationLoader.parse(
            """
            document: orders
            identity: {order_id: BIGINT}
            fields: {region: VARCHAR}
            collections:
              items: {number: INTEGER, kind: VARCHAR}
            sources:
              north: {view: "SELECT order_id, region, items FROM orders WHERE region = 'N' AND items.kind = 'A'"}
              south:
                view: SELECT order_id, region, items FROM orders WHERE region = 'S' AND items.kind = 'A'
                store: {type: adopted}
            """));
  }

  @Test
  void documentCannotMoveOverRowsOfItsId() {
    commit("'create': {'region': 'N'}");
    publishRow(1, Row.of(1L, "A"));

    assertThat(describeRefusal(amend("'set': {'region': 'S'}")))
        .contains("ALREADY_EXISTS", "would move there");
    commit("'insert': {'items': [{'number': 1, 'kind': 'A'}]}");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rowOutsideTheViewBlocksItsId(int fragmentIndex) {
    publishRow(fragmentIndex, Row.of(1L, "CLOSED"));

    assertThat(describeRefusal(amend("'create': {'region': 'N'}")))
        .contains("ALREADY_EXISTS", "outside its view");
  }

  private void publishRow(int fragmentIndex, Row row) {
    sources.publishRow(
        federation.getShards().getLast(),
        DocumentId.of(1),
        federation.getSchema().getFragment(fragmentIndex),
        row);
  }
}
