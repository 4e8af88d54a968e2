package io.docfed.source.node.definition;

import io.docfed.definition.NodeDefinition;
import io.docfed.definition.host.DefinitionHost;
import io.docfed.rpc.Routes;
import io.docfed.rpc.ServerCall;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.wire.OwnerCall;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps a node's {@link Companion} on the active version. For one thread. */
final class CompanionRunner implements Closeable {
  private record Running(
      Companion.Session session, Transport transport, List<Topology.Node> ownNodes) {}

  private final Companion companion;
  private final DefinitionHost host;
  private final Topology.Node node;
  private @Nullable Running running;
  private volatile Routes routes = createRoutes();

  CompanionRunner(Companion companion, DefinitionHost host, Topology.Node node) {
    this.companion = companion;
    this.host = host;
    this.node = node;
  }

  /**
   * A load in progress is staged on the replicas of the node's own source, so a change of those
   * restarts the companion.
   *
   * @param isInPlace whether the version only moves replicas, and directly follows the last one
   */
  void follow(NodeDefinition definition, boolean isInPlace) throws IOException {
    List<Topology.Node> ownNodes =
        definition.topology().nodes().stream()
            .filter(other -> Objects.equals(other.source(), node.source()))
            .toList();
    if (running != null && isInPlace && running.ownNodes().equals(ownNodes)) {
      running.session().adoptTopology(definition.topology());
      running.transport().getBinding().advanceTo(definition.getVersion());
      return;
    }
    close();
    Transport transport = host.bindTransport(definition.getVersion(), 0);
    transport.getBinding().setMayAdvance(true);
    try {
      running =
          companion
              .start(definition, transport)
              .map(session -> new Running(session, transport, ownNodes))
              .orElse(null);
    } finally {
      if (running == null) {
        transport.close();
      }
    }
    Routes next = createRoutes();
    if (running != null) {
      running.session().addRoutes(next);
    }
    routes = next;
  }

  /** Thread-safe. */
  void dispatch(ServerCall call) {
    routes.dispatch(call);
  }

  private static Routes createRoutes() {
    return new Routes().setFallback(call -> call.respond(OwnerCall.encodeRefusal()));
  }

  @Override
  public void close() throws IOException {
    Running last = running;
    running = null;
    Routes lastRoutes = routes;
    routes = createRoutes();
    lastRoutes.close();
    if (last != null) {
      try (Transport transport = last.transport()) {
        transport.getBinding().setMayAdvance(false);
        last.session().close();
      }
    }
  }
}
