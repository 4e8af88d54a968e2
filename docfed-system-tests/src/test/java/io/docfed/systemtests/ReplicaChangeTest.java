package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** What runs while a version of the definition changes only the replicas. */
class ReplicaChangeTest {
  private static final int ORDER_COUNT = 100_000;

  @Test
  void importsThatSpanAChangeOfTheReplicasCommit() throws Exception {
    ObjectNode config =
        Json.parseObject(
            """
        {"document": "orders", "identity": {"id": "BIGINT"}, "fields": {"total": "INTEGER"},
         "sources": {"shop": {"view": "SELECT id, total FROM orders"}}}
        """);
    try (ProcessCluster cluster = new ProcessCluster(config);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      cluster.runUp().requireSuccess();
      Path pipe = cluster.resolvePath("orders.jsonl");
      Commands.runChecked("mkfifo", pipe.toString());

      // The first import is in the commit log, and the second only on two of the three replicas.
      for (int replicaCount = 2; replicaCount <= 3; replicaCount++) {
        Future<Commands.Result> result =
            executor.submit(() -> cluster.runCommand("import", pipe.toString()));
        try (Writer writer = Files.newBufferedWriter(pipe)) {
          for (int i = 0; i < ORDER_COUNT; i++) {
            writer.write("{\"id\": %d, \"total\": 1}\n".formatted(replicaCount * ORDER_COUNT + i));
          }
          writer.flush();
          cluster
              .runCommand("cluster", "scale", "--replicas", Integer.toString(replicaCount))
              .requireSuccess();
        }
        result.get().requireSuccess();
      }

      cluster.runCommand("cluster", "status", "--wait").requireSuccess();
      ApiClient client = cluster.createClient(0);
      assertThat(client.sendQuery("SELECT sum(total) AS total FROM orders").getColumn("total"))
          .containsExactly(Integer.toString(2 * ORDER_COUNT));
    }
  }
}
