package io.docfed.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.docfed.benchmark.check.Json;
import io.docfed.benchmark.customs.CustomsGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Creates and fills the index on an empty OpenSearch, and merges it into one segment. */
record OpenSearchLoader(int port, CustomsGenerator data) {
  private static final int BATCH_SIZE = 1000;
  private static final Duration TIMEOUT = Duration.ofHours(2);

  /** Defers all merges to the final one. */
  private static final String LOAD_SETTINGS =
      """
      {"refresh_interval": "-1", "translog.durability": "async", "translog.flush_threshold_size": "1gb",
       "merge.policy.segments_per_tier": 500}""";

  /** An acknowledged write is on disk, as in docfed, and is searchable within a second. */
  private static final String SERVING_SETTINGS =
      """
      {"refresh_interval": "1s", "translog.durability": "request", "translog.flush_threshold_size": null,
       "merge.policy.segments_per_tier": null}""";

  void loadAll() throws IOException, InterruptedException, ExecutionException {
    sendRequest(
        "PUT",
        "",
        Resources.toString(
            Resources.getResource(OpenSearchLoader.class, "opensearch-index.json"), UTF_8));
    sendRequest("PUT", "/_settings", LOAD_SETTINGS);
    PeerLoader.runStep(
        "index",
        LongStream.iterate(data.getDossierCount(), id -> id > 0, id -> id - BATCH_SIZE)
            .mapToObj(maxId -> () -> indexBatch(maxId)));
    PeerLoader.runStep(
        "merge",
        Stream.of(
            () -> {
              sendRequest("POST", "/_refresh", "");
              sendRequest("POST", "/_flush", "");
              sendRequest("POST", "/_forcemerge?max_num_segments=1", "");
              sendRequest("POST", "/_refresh", "");
            }));
    sendRequest("PUT", "/_settings", SERVING_SETTINGS);
  }

  private void indexBatch(long maxId) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (long id = maxId; id > Math.max(0, maxId - BATCH_SIZE); id--) {
      body.write(("{\"index\":{\"_id\":\"" + id + "\"}}\n").getBytes(UTF_8));
      body.write(OpenSearchDocument.encodeDossier(data.generateDossier(id)));
      body.write('\n');
    }
    try (OpenSearchConnection connection = new OpenSearchConnection(port, TIMEOUT)) {
      String response =
          connection.sendRequest(
              "POST", "/_bulk?filter_path=errors,items.*.error", body.toByteArray());
      if (Json.MAPPER.readTree(response).required("errors").asBoolean()) {
        throw new IOException("the bulk request with maxId=" + maxId + " failed: " + response);
      }
    }
  }

  private void sendRequest(String method, String path, String body) throws IOException {
    try (OpenSearchConnection connection = new OpenSearchConnection(port, TIMEOUT)) {
      connection.sendRequest(method, path, body);
    }
  }
}
