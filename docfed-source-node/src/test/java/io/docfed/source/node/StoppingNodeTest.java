package io.docfed.source.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.rpc.Peer;
import io.docfed.rpc.RpcServer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.source.client.ShardExport;
import io.docfed.testing.TestPorts;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoppingNodeTest {
  /** A node's socket belongs to its host, and closes after it. */
  @Test
  void transferThatReachesAClosedNodeFindsItUnreachable(@TempDir Path directory) throws Exception {
    Topology.Node address =
        new Topology.Node(
            "closed", Topology.Role.SOURCE, "shop", 0, "127.0.0.1", TestPorts.allocatePort());
    try (ShardCluster cluster = new ShardCluster(directory, 1);
        RpcServer _ = cluster.transport.listen(address, cluster.nodes[0].getRoutes())) {
      cluster.nodes[0].close();
      assertThatThrownBy(() -> ShardExport.listUnmappedData(cluster.transport.connect(address)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.SOURCE_UNREACHABLE);
    }
  }

  @Test
  void everyMethodOfAClosedNodeFindsItUnreachable(@TempDir Path directory) throws Exception {
    Topology.Node address =
        new Topology.Node(
            "closed", Topology.Role.SOURCE, "shop", 0, "127.0.0.1", TestPorts.allocatePort());
    try (ShardCluster cluster = new ShardCluster(directory, 1);
        RpcServer _ = cluster.transport.listen(address, cluster.nodes[0].getRoutes())) {
      cluster.nodes[0].close();
      Peer peer = cluster.transport.connect(address);
      for (int method : IntStream.range(100, 200).toArray()) {
        assertThatThrownBy(
                () ->
                    peer.call(
                        TrafficClass.INTERACTIVE,
                        method,
                        new byte[64],
                        Deadline.afterMillis(60_000)))
            .as("method %d", method)
            .hasFieldOrPropertyWithValue("code", ErrorCode.SOURCE_UNREACHABLE);
      }
    }
  }
}
