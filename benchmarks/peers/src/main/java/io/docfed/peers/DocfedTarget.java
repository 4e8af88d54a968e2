package io.docfed.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.driver.BlockingClient;
import io.docfed.benchmark.workload.Search;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Reads and amends through a mediator's HTTP API. */
record DocfedTarget(BlockingClient client) implements TornReadCheck.Target {
  @Override
  public JsonNode readDossier(Search lookup) throws IOException {
    return postRequest("/v1/query", lookup.encodeRequest(PeerDriver.TIMEOUT, true))
        .required("rows")
        .required(0);
  }

  @Override
  public void writeValues(TornReadCheck.Revaluation revaluation) throws IOException {
    Map<String, Object> item =
        Map.of("line_number", revaluation.lineNumber(), "item_value", revaluation.itemValue());
    Map<String, Object> amendment =
        Map.of(
            "amendment_id", UUID.randomUUID().toString(),
            "type", "dossiers",
            "id", revaluation.dossierId(),
            "set", Map.of("declared_value", revaluation.declaredValue()),
            "upsert", Map.of("line_items", List.of(item)));
    postRequest("/v1/amendments", Json.MAPPER.writeValueAsBytes(amendment));
  }

  @CanIgnoreReturnValue
  private JsonNode postRequest(String path, byte[] body) throws IOException {
    BlockingClient.Response response = client.postJson(path, body);
    if (response.status() != 200) {
      throw new IOException("POST " + path + " failed with " + response);
    }
    return Json.parseTree(response.body());
  }
}
