package io.docfed.commitlog.client;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The last members of the log that a node of any role has seen. Empty nodes that differ from such a
 * record begin no new log. No vote or read depends on it. See journal/log-membership.md.
 */
public interface MemberRecord {
  int METHOD = Short.MAX_VALUE - 1;
  Duration TIMEOUT = Duration.ofSeconds(2);

  /** Returns no nodes if nothing is recorded. */
  List<Topology.Node> readNodes() throws IOException;

  /** Only logs a failure. */
  void writeNodes(List<Topology.Node> nodes);

  /** Adds the method that {@link #fetchAll} calls. */
  default void addRoute(Routes routes) {
    routes.addBlocking(
        METHOD,
        _ -> {
          List<Topology.Node> nodes = readNodes();
          return Codecs.encode(
              output ->
                  Codecs.writeList(output, nodes, (node, _) -> output.writeString(node.name())));
        });
  }

  /** Returns the recorded members' names, by the name of each node that answers with some. */
  static Map<String, Set<String>> fetchAll(List<Topology.Node> nodes, Transport transport) {
    Map<String, Set<String>> namesByNode = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(
          node ->
              executor.execute(() -> namesByNode.put(node.name(), fetchNames(node, transport))));
    }
    namesByNode.values().removeIf(Set::isEmpty);
    return namesByNode;
  }

  private static Set<String> fetchNames(Topology.Node node, Transport transport) {
    try (Peer peer = transport.connect(node)) {
      byte[] response =
          peer.call(TrafficClass.INTERACTIVE, METHOD, new byte[0], Deadline.after(TIMEOUT));
      return Set.copyOf(Codecs.readList(new ByteReader(response), ByteReader::readString));
    } catch (DocfedException _) {
      // At a cluster's first start, the other nodes need not run yet.
      return Set.of();
    }
  }
}
