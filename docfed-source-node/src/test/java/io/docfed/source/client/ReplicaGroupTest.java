package io.docfed.source.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.rpc.Credentials;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReplicaGroupTest {
  private static final Credentials CREDENTIALS = Credentials.ofSecret("0123456789abcdef");
  private static final int ECHO = 1;
  private static final int STALL_ONCE = 2;
  private static final byte[] MESSAGE = {7};

  private final AtomicBoolean stalled = new AtomicBoolean();
  private final CountDownLatch resumed = new CountDownLatch(1);

  @Test
  void hedgesAStalledReplicaWhenTheHedgeBudgetIsExhausted() throws Exception {
    assertStalledCallIsHedged(
        group -> {
          while (group.slowCallBudget.tryAcquire()) {
            group.stallBudget.recordCall();
          }
        });
  }

  private void assertStalledCallIsHedged(Consumer<ReplicaGroup> preparation) throws Exception {
    try (Transport first = new Transport(CREDENTIALS, 1);
        Transport second = new Transport(CREDENTIALS, 1);
        Transport client = new Transport(CREDENTIALS, 1)) {
      List<Peer> peers =
          List.of(client.connect(listen(first, "first")), client.connect(listen(second, "second")));
      peers.forEach(
          peer -> peer.call(TrafficClass.INTERACTIVE, ECHO, MESSAGE, Deadline.createUnlimited()));
      ReplicaGroup group = new ReplicaGroup(peers);
      preparation.accept(group);
      try {
        assertThat(group.send(STALL_ONCE, MESSAGE, false, Deadline.createUnlimited(), 0).get())
            .isEqualTo(MESSAGE);

        // Without a hedge, the call would move only after its connection had been given up.
        assertThat(peers).allMatch(Peer::isAvailable);
      } finally {
        resumed.countDown();
      }
    }
  }

  @Test
  void rareStallsDoNotDelayTheHedgeAndItsWinnerGetsTheNextCalls() throws IOException {
    try (Transport transport = new Transport(CREDENTIALS, 1)) {
      ReplicaGroup group =
          new ReplicaGroup(
              List.of(
                  transport.connect(listen(transport, "first")),
                  transport.connect(listen(transport, "second"))));
      for (int index = 1; index <= 5000; index++) {
        long latencyNanos = TimeUnit.MILLISECONDS.toNanos(index % 50 == 0 ? 300 : 3 + (index % 8));
        group.recordLatency(latencyNanos);
        group.recordCallLatency(latencyNanos);
      }
      int otherIndex = 1 - group.chooseReplica(0);

      group.recordHedgeWinner(group.replicas.get(otherIndex));

      assertThat(group.getHedgeDelayNanos()).isLessThan(TimeUnit.MILLISECONDS.toNanos(12));
      assertThat(group.chooseReplica(0)).isEqualTo(otherIndex);
    }
  }

  @Test
  void hedgesEagerlyWithoutABudgetWhileHedgesWin() throws Exception {
    assertStalledCallIsHedged(
        group -> {
          for (HedgeBudget budget : List.of(group.slowCallBudget, group.stallBudget)) {
            while (budget.tryAcquire()) {
              assertThat(group.eagerHedging.isActive()).isFalse();
            }
          }
          IntStream.range(0, 20).forEach(_ -> group.eagerHedging.recordHedge(true));
        });
  }

  @Test
  void hedgesThatMostlyLoseEndTheEagerHedging() {
    EagerHedging hedging = new EagerHedging();
    IntStream.range(0, 20).forEach(_ -> hedging.recordHedge(true));
    IntStream.range(0, 40).forEach(index -> hedging.recordHedge(index % 10 == 0));
    assertThat(hedging.isActive()).isFalse();
  }

  private Topology.Node listen(Transport transport, String name) throws IOException {
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Topology.Node node =
        new Topology.Node(name, Topology.Role.MEDIATOR, null, 0, "127.0.0.1", port);
    transport.listen(
        node,
        new Routes()
            .addInline(ECHO, call -> call.respond(call.getPayload()))
            .addInline(
                STALL_ONCE,
                call -> {
                  if (!stalled.getAndSet(true)) {
                    resumed.await();
                  }
                  call.respond(call.getPayload());
                }));
    return node;
  }
}
