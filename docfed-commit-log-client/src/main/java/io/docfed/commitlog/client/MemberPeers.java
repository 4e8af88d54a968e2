package io.docfed.commitlog.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.model.Deadline;
import io.docfed.rpc.Peer;
import io.docfed.rpc.PeerUnavailableException;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The connections to the log's members, by name. An address in the process's own topology takes
 * precedence over one that a member has reported. Thread-safe.
 */
public final class MemberPeers implements AutoCloseable {
  /**
   * A process creates clients for each definition, and its topology may have only former members.
   */
  private static final Map<Transport, Map<String, Topology.Node>> REPORTED_NODES =
      new MapMaker().weakKeys().makeMap();

  private final Transport transport;
  private final Map<String, Topology.Node> configuredNodes;
  private final Map<String, Topology.Node> reportedNodes;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private boolean isClosed;

  public MemberPeers(Topology topology, Transport transport) {
    this.transport = transport;
    configuredNodes =
        Maps.uniqueIndex(topology.getNodes(Topology.Role.COMMIT_LOG), Topology.Node::name);
    checkArgument(!configuredNodes.isEmpty(), "the topology has no commit-log node");
    reportedNodes =
        REPORTED_NODES.computeIfAbsent(transport.getRoot(), _ -> new ConcurrentHashMap<>());
  }

  /** Returns the names with an address, which include former members. */
  public Set<String> listKnownNames() {
    return Sets.union(configuredNodes.keySet(), reportedNodes.keySet()).immutableCopy();
  }

  /** Records an address from an authority: the node itself, the leader or an operator. */
  public void putAddress(Topology.Node node) {
    reportedNodes.put(node.name(), node);
  }

  public void putAddressIfAbsent(Topology.Node node) {
    reportedNodes.putIfAbsent(node.name(), node);
  }

  /** Returns the membership with the addresses that are known. */
  public MemberList createList(Membership membership) {
    return new MemberList(
        membership,
        membership.listNames().stream().map(this::findNode).filter(Objects::nonNull).toList());
  }

  private Topology.@Nullable Node findNode(String name) {
    Topology.Node configured = configuredNodes.get(name);
    return configured != null ? configured : reportedNodes.get(name);
  }

  /** Throws PeerUnavailableException if the member's address is unknown. */
  public Peer getPeer(String name) {
    Topology.Node node = findNode(name);
    if (node == null) {
      throw new PeerUnavailableException(name, "its address is unknown");
    }
    Peer peer = peers.get(name);
    return peer != null && peer.getNode().equals(node) ? peer : connectPeer(node);
  }

  private synchronized Peer connectPeer(Topology.Node node) {
    Peer previous = peers.get(node.name());
    if (previous != null && previous.getNode().equals(node)) {
      return previous;
    }
    if (isClosed) {
      throw new PeerUnavailableException(node.name(), "the client is closed");
    }
    if (previous != null) {
      previous.close();
    }
    Peer peer = transport.connect(node);
    peers.put(node.name(), peer);
    return peer;
  }

  /** Starts an interactive call. Reports an unknown address to the listener. */
  public void send(
      String name, int method, byte[] request, Deadline deadline, ResponseListener listener) {
    Peer peer;
    try {
      peer = getPeer(name);
    } catch (PeerUnavailableException e) {
      listener.onFailure(e);
      return;
    }
    peer.send(TrafficClass.INTERACTIVE, method, request, deadline, listener);
  }

  /** Like {@link #send}, with a future that fails with a DocfedException. */
  public CompletableFuture<byte[]> startCall(
      String name, int method, byte[] request, Deadline deadline) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    send(name, method, request, deadline, ResponseListener.createCompleting(response));
    return response;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    peers.values().forEach(Peer::close);
  }
}
