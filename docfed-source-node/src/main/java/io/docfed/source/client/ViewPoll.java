package io.docfed.source.client;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Some nodes' answers to whether they have restarted with a source's definition. */
public record ViewPoll(
    List<String> currentNames, List<String> outdatedNames, List<String> unreachableNames) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * Serves the side of the node that is asked. It counts as unreachable if {@code isCurrent} throws
   * a DocfedException.
   */
  public static void addRoutes(Routes routes, Predicate<SourceDefinition> isCurrent) {
    routes.addBlocking(
        SourceMethods.KNOWS_VIEWS,
        call ->
            new byte[] {
              (byte) (isCurrent.test(SourceDefinition.decode(call.getPayload())) ? 1 : 0)
            });
  }

  /**
   * Serves the side of a mediator, whose log has the {@linkplain ViewRegistry#installCheck check}.
   */
  public static void addMediatorRoutes(Routes routes, Federation federation, CommitLog log) {
    addRoutes(
        routes,
        definition -> {
          Source own = federation.findSource(definition.source().name());
          if (own == null
              || !SourceDefinition.of(federation.getSchema(), own).covers(definition)
              || !definition.source().capabilities().covers(own.capabilities())) {
            return false;
          }
          // A file that contradicts another source's entry must not bring this one into effect.
          log.readHead(Deadline.after(TIMEOUT));
          return true;
        });
  }

  /** The side of the source node that asks. */
  public record Client(Topology topology, Transport transport, SourceDefinition definition) {
    public ViewPoll pollMediators() {
      return pollNodes(topology.getNodes(Topology.Role.MEDIATOR));
    }

    /** Asks every replica of every shard of the source. */
    public ViewPoll pollSourceNodes() {
      return pollNodes(
          topology.getNodes(Topology.Role.SOURCE).stream()
              .filter(node -> definition.source().name().equals(node.source()))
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
                TrafficClass.BULK,
                SourceMethods.KNOWS_VIEWS,
                definition.encode(),
                Deadline.after(TIMEOUT));
        return Optional.of(response[0] == 1);
      } catch (DocfedException _) {
        return Optional.empty();
      }
    }
  }
}
