package io.docfed.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.rpc.TcpProxy.Mode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls during and after a fault that closes no connection. */
@Timeout(120)
class ReconnectionTest {
  private static final int ECHO = 1;
  private static final int HANG = 2;
  private static final byte[] MESSAGE = {1, 2, 3};

  private final Transport transport = new Transport(Credentials.ofSecret(TransportTest.SECRET), 2);
  private final AtomicInteger echoCount = new AtomicInteger();
  private TcpProxy proxy;
  private Peer peer;

  @BeforeEach
  void startServer() throws IOException {
    Topology.Node node = TransportTest.createNode("server");
    transport.listen(
        node,
        new Routes()
            .addInline(
                ECHO,
                call -> {
                  echoCount.incrementAndGet();
                  call.respond(call.getPayload());
                })
            .addInline(HANG, _ -> {}));
    proxy = new TcpProxy(node);
    peer = transport.connect(proxy.getNode());
  }

  @AfterEach
  void closeTransport() throws IOException {
    transport.close();
    proxy.close();
  }

  private static void assertEchoes(Peer client, TrafficClass trafficClass) {
    assertThat(client.call(trafficClass, ECHO, MESSAGE, Deadline.createUnlimited()))
        .isEqualTo(MESSAGE);
  }

  @ParameterizedTest
  @EnumSource(names = {"INTERACTIVE", "BULK"})
  void nodeThatAnswersOneConnectionIsReachedOnAnotherThatTimedOut(TrafficClass trafficClass)
      throws Exception {
    assertEchoes(peer, trafficClass);
    proxy.setModes(Mode.DISCARD, Mode.DISCARD);
    assertThatThrownBy(() -> assertEchoes(peer, trafficClass)).hasMessageContaining("no answer");
    // Lets the next connection attempt reach the proxy while it discards.
    Thread.sleep(300);
    proxy.setModes(Mode.DISCARD, Mode.FORWARD);

    assertEchoes(transport.connect(proxy.getNode()), TrafficClass.INTERACTIVE);

    assertEchoes(peer, trafficClass);
  }

  @ParameterizedTest
  @EnumSource
  void firstCallAfterAPowerLossSucceedsAndRunsOnce(TrafficClass trafficClass) throws Exception {
    assertEchoes(peer, trafficClass);
    proxy.setModes(Mode.RESET, Mode.FORWARD);
    Thread.sleep(1100);

    assertEchoes(peer, trafficClass);

    assertThat(echoCount).hasValue(2);
  }

  @Test
  void transferOutlastsAPauseThatEndsABulkCall() throws Exception {
    Topology.Node node = TransportTest.createNode("paused");
    CountDownLatch resumption = new CountDownLatch(1);
    try (Transport pausedTransport = new Transport(Credentials.ofSecret(TransportTest.SECRET), 1)) {
      pausedTransport.listen(
          node,
          new Routes()
              .addInline(ECHO, call -> call.respond(call.getPayload()))
              .addInline(
                  HANG,
                  call -> {
                    resumption.await();
                    call.respond(MESSAGE);
                  }));
      Peer client = transport.connect(node);
      assertEchoes(client, TrafficClass.BULK);
      assertEchoes(client, TrafficClass.TRANSFER);
      CompletableFuture<byte[]> response = new CompletableFuture<>();

      // The handler blocks the server's only event loop, so no ping is answered.
      client.send(
          TrafficClass.TRANSFER,
          HANG,
          MESSAGE,
          Deadline.createUnlimited(),
          ResponseListener.createCompleting(response));
      try {
        assertThatThrownBy(
                () -> client.call(TrafficClass.BULK, HANG, MESSAGE, Deadline.createUnlimited()))
            .hasMessageContaining("no answer");
        Thread.sleep(2 * InactivityTimeout.TICK_MILLIS);
      } finally {
        resumption.countDown();
      }

      assertThat(response.get()).isEqualTo(MESSAGE);
    }
  }

  @Test
  void idempotentCallMovesToANewConnectionAfterAPowerLoss() throws Exception {
    assertEchoes(peer, TrafficClass.INTERACTIVE);
    proxy.setModes(Mode.RESET, Mode.FORWARD);
    Thread.sleep(1100);
    CompletableFuture<byte[]> response = new CompletableFuture<>();

    peer.sendIdempotent(
        TrafficClass.INTERACTIVE,
        ECHO,
        MESSAGE,
        Deadline.createUnlimited(),
        0,
        ResponseListener.createCompleting(response));

    assertThat(response.get()).isEqualTo(MESSAGE);
  }

  @Test
  void peerIsStalledFromAnUnansweredPingUntilItsCallsFail() throws Exception {
    assertEchoes(peer, TrafficClass.INTERACTIVE);
    proxy.setModes(Mode.DISCARD, Mode.DISCARD);
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    peer.send(
        TrafficClass.INTERACTIVE,
        HANG,
        MESSAGE,
        Deadline.createUnlimited(),
        ResponseListener.createCompleting(response));
    boolean wasStalled = false;
    while (!response.isDone()) {
      wasStalled |= transport.hasStalledPeer();
      Thread.sleep(10);
    }
    assertThat(wasStalled).isTrue();
    assertThat(transport.hasStalledPeer()).isFalse();
  }
}
