package io.docfed.source.client;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.rpc.Lane;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.wire.SourceMethods;
import io.docfed.source.wire.SourceViews;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Some nodes' answers to whether their federation files cover a source's views. */
public record ViewPoll(
    List<String> currentNames, List<String> outdatedNames, List<String> unreachableNames) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Serves the side of the node that is asked. */
  public static void addRoutes(Routes routes, Federation federation) {
    routes.addInline(
        SourceMethods.KNOWS_VIEWS,
        call ->
            call.respond(
                new byte[] {(byte) (SourceViews.areKnown(federation, call.getPayload()) ? 1 : 0)}));
  }

  /** The side of the source node that asks. */
  public record Client(Topology topology, Transport transport, SourceViews views) {
    public ViewPoll pollMediators() {
      return pollNodes(topology.getNodes(Topology.Role.MEDIATOR));
    }

    /** Asks every replica of every shard of the source. */
    public ViewPoll pollSourceNodes() {
      return pollNodes(
          topology.getNodes(Topology.Role.SOURCE).stream()
              .filter(node -> views.sourceName().equals(node.source()))
              .toList());
    }

    private ViewPoll pollNodes(List<Topology.Node> nodes) {
      List<CompletableFuture<Optional<Boolean>>> answers =
          nodes.stream()
              .map(
                  node ->
                      CompletableFuture.supplyAsync(
                          () -> pollNode(node), Thread::startVirtualThread))
              .toList();
      ViewPoll poll = new ViewPoll(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      for (int i = 0; i < nodes.size(); i++) {
        answers
            .get(i)
            .join()
            .map(isCurrent -> isCurrent ? poll.currentNames : poll.outdatedNames)
            .orElse(poll.unreachableNames)
            .add(nodes.get(i).name());
      }
      return poll;
    }

    /** A new connection finds a restarted node without waiting for a reconnection's backoff. */
    private Optional<Boolean> pollNode(Topology.Node node) {
      try (Peer peer = transport.connect(node)) {
        byte[] response =
            peer.call(
                Lane.BULK, SourceMethods.KNOWS_VIEWS, views.encode(), Deadline.after(TIMEOUT));
        return Optional.of(response[0] == 1);
      } catch (DocfedException _) {
        return Optional.empty();
      }
    }
  }
}
