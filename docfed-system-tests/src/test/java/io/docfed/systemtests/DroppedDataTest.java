package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports beside the rows of a dropped field or collection. */
class DroppedDataTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {total: INTEGER, note: "VARCHAR?"}
      collections:
        items: {number: INTEGER}
        tags: {tag: VARCHAR}
      materialized_views: {}
      sources:
        headers: {view: "SELECT id, total FROM orders"}
        lines: {view: "SELECT id, note, items, tags FROM orders"}
      """;
  private static final String ITEMS_QUERY = "SELECT id, items FROM orders ORDER BY id";

  @AutoClose private LocalFederation federation;

  @ParameterizedTest
  @ValueSource(strings = {"\"note\": \"a\"", "\"tags\": [{\"tag\": \"a\"}]"})
  void importReplacesADocumentThatHasOnlyDroppedRows(String droppedPart) throws Exception {
    ApiClient client = startAndDropParts("{\"id\": 1, \"total\": 1, " + droppedPart + "}");
    client.sendAmendment("orders", 1, Json.createObject().put("drop", true)).requireSuccess();

    client
        .sendPost("/v1/imports", "{\"id\": 1, \"total\": 3, \"items\": [{\"number\": 3}]}")
        .requireSuccess();

    assertThat(client.sendQuery(ITEMS_QUERY).requireSuccess().get("rows"))
        .hasToString(
            "[{\"id\":1,\"items\":[{\"number\":3}]},{\"id\":2,\"items\":[{\"number\":2}]}]");
  }

  @Test
  void emptyNodeReplaysAnImportWithItsDroppedHeaderPart() throws Exception {
    ApiClient client = startAndDropParts("{\"id\": 1, \"total\": 1, \"note\": \"a\"}");

    federation.eraseNode("lines-s0-r0");
    federation.restartNodes(createEditedFederation(), "lines-s0-r0");

    client.waitUntilSourcesAreReachable();
    assertThat(client.sendQuery(ITEMS_QUERY).requireSuccess().get("rows"))
        .hasToString("[{\"id\":1,\"items\":[]},{\"id\":2,\"items\":[{\"number\":2}]}]");
  }

  private ApiClient startAndDropParts(String firstOrder) throws Exception {
    federation =
        LocalFederation.start(
            (ObjectNode) new YAMLMapper().readTree(FEDERATION),
            List.of(
                Json.parse(firstOrder),
                Json.parse("{\"id\": 2, \"total\": 2, \"items\": [{\"number\": 2}]}")),
            1);
    federation.applyDefinition(createEditedFederation());
    return federation.getClient(0);
  }

  private static ObjectNode createEditedFederation() throws IOException {
    ObjectNode edited = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    edited.withObject("/fields").remove("note");
    edited.withObject("/collections").remove("tags");
    edited.withObject("/sources/lines").put("view", "SELECT id, items FROM orders");
    return edited;
  }
}
