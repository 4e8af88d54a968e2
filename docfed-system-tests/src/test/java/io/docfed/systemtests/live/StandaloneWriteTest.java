package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.docfed.source.server.ServerProcess;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import java.nio.file.Path;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A MongoDB member is written to while it runs without its replica set, and so without an oplog.
 */
class StandaloneWriteTest {
  private static final String URL = "mongodb://127.0.0.1:%d/shop?directConnection=true";
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {state: VARCHAR}
      sources:
        shop:
          view: SELECT * FROM orders
          mode: live
          store: {type: mongodb, options: {url: "%s", mapping: {orders: {identity: _id}}}}
      """;

  @Test
  void reachesTheMirror(@TempDir Path directory) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    try (PortRange ports = PortRange.reserve();
        MongoDatabases member = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      String url = URL.formatted(ports.firstPort());
      runCommand(url, "{create: 'orders', changeStreamPreAndPostImages: {enabled: true}}");
      runCommand(url, "{insert: 'orders', documents: [{_id: 1, state: 'open'}]}");
      ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION.formatted(url));
      try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
        waitUntilState(federation.getClient(0), "open");
        ProcessHandle process = ProcessHandle.of(member.getPid()).orElseThrow();
        assertThat(process.destroy()).isTrue();
        process.onExit().get();
        updateStandalone(directory, ports.firstPort() + 1);
        member.start();
        waitUntilState(federation.getClient(0), "paid");
      }
    }
  }

  private static void updateStandalone(Path directory, int port) throws Exception {
    String command =
        "mongod --nounixsocket --dbpath data --wiredTigerCacheSizeGB 0.25 --bind_ip 127.0.0.1 --port "
            + port;
    ServerProcess standalone =
        ServerProcess.start(List.of(command.split(" ")), directory, () -> tryUpdate(port));
    standalone.stop("TERM");
  }

  private static boolean tryUpdate(int port) {
    try {
      runCommand(URL.formatted(port), "{update: 'orders', updates: [{q: {}, u: {state: 'paid'}}]}");
      return true;
    } catch (MongoException _) {
      return false;
    }
  }

  private static void runCommand(String url, String command) {
    try (MongoClient client = MongoClients.create(url)) {
      client.getDatabase("shop").runCommand(Document.parse(command));
    }
  }

  private static void waitUntilState(ApiClient client, String state) {
    Polling.waitUntil(
        "the order is " + state,
        () -> {
          ApiResponse response = client.sendQuery("SELECT state FROM orders");
          return response.status() == 200 && response.getColumn("state").equals(List.of(state));
        });
  }
}
