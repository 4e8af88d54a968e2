package io.docfed.systemtests.faults;

import io.docfed.benchmark.history.Event;
import io.docfed.benchmark.history.Event.Outage;
import io.docfed.benchmark.history.HistoryFile;
import io.docfed.benchmark.history.Workload;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.ClusterFile.Node;
import io.docfed.systemtests.fixture.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Fails single calls and single links, one component at a time, and records each outage. The
 * checker then requires that no response reports any other component as unavailable.
 */
final class CallFaultInjector {
  private static final int RESET_COUNT = 40;
  private static final Duration RESET_INTERVAL = Duration.ofMillis(50);

  /** Exceeds the 3 s for which a mediator without the commit log accepts a user's token. */
  private static final Duration RESEND_DELAY = Duration.ofSeconds(4);

  private static final Duration SOURCE_OUTAGE_DURATION = Duration.ofSeconds(2);

  private interface Injection {
    void run() throws Exception;
  }

  private final ProcessFederation federation;
  private final ClusterFile clusterFile;
  private final VirtualNetwork network;
  private final HistoryFile history;
  private final Random random;

  CallFaultInjector(
      ProcessFederation federation, VirtualNetwork network, HistoryFile history, long seed) {
    this.federation = federation;
    this.network = network;
    this.history = history;
    clusterFile = federation.getClusterFile();
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  /** Injects each fault once, and reports the outages to {@code outages}. Returns their number. */
  int runRound(Workload workload, OutageMonitor outages) throws Exception {
    List<Node> mediators = clusterFile.getNodes("mediator");
    List<Node> logNodes = clusterFile.getNodes("commit-log");
    List<Node> sourceNodes = clusterFile.getNodes("source");
    List<String> sources = sourceNodes.stream().map(Node::source).distinct().toList();
    for (String source : sources) {
      List<Node> servers = listNodes(source);
      injectFault(outages, "RESET", source, () -> resetConnections(mediators, servers));
    }
    injectFault(
        outages,
        "RESET",
        Outage.COMMIT_LOG,
        () -> {
          resetConnections(mediators, logNodes);
          resetConnections(sourceNodes, logNodes);
        });
    String stoppedSource = sources.get(random.nextInt(sources.size()));
    injectFault(outages, "KILL_GROUP", stoppedSource, () -> restartNodes(listNodes(stoppedSource)));
    Node mediator = drawNode(mediators);
    injectFault(
        outages,
        "LOG_PARTITION",
        Outage.MEDIATOR,
        () -> {
          network.discardPackets(mediator, logNodes, false);
          Thread.sleep(RESEND_DELAY);
          Polling.waitUntil(
              "a committed amendment is resent",
              () -> workload.resendCommittedAmendment(mediator.getHttpAddress()));
          network.deliverPackets(mediator);
        });
    return sources.size() + 3;
  }

  private void injectFault(
      OutageMonitor outages, String kind, String component, Injection injection) throws Exception {
    long start = history.getTimeMicros();
    System.out.printf("%8.3f s  %s %s%n", start / 1e6, kind, component);
    injection.run();
    long end = history.getTimeMicros();
    history.append(new Event.Fault(start, end, kind + " " + component, List.of(), Set.of()));
    federation.waitUntilReady();
    outages.addOutage(start, history.getTimeMicros(), component);
  }

  /** Resets {@link #RESET_COUNT} connections from the clients to the servers, one at a time. */
  private void resetConnections(List<Node> clients, List<Node> servers) throws Exception {
    for (int count = 0; count < RESET_COUNT; count++) {
      Polling.waitUntil(
          "a connection to " + servers + " is reset",
          () -> network.resetConnection(drawNode(clients), drawNode(servers), random));
      Thread.sleep(RESET_INTERVAL);
    }
  }

  private void restartNodes(List<Node> nodes) throws Exception {
    federation.killNodes(nodes);
    Thread.sleep(SOURCE_OUTAGE_DURATION);
    for (Node node : nodes) {
      federation.startNode(node);
    }
  }

  private List<Node> listNodes(String source) {
    return clusterFile.nodes().stream().filter(node -> source.equals(node.source())).toList();
  }

  private Node drawNode(List<Node> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
