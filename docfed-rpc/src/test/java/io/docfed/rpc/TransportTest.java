package io.docfed.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TransportTest {
  static final String SECRET = "0123456789abcdef";
  private static final int ECHO = 1;
  private static final int FAIL = 2;
  private static final int HANG = 3;
  private static final int STREAM = 4;
  private static final int BLOCK_EVENT_LOOP = 5;
  private static final int QUERY_ID = 6;
  private static final int VERSION = 7;
  private static final int ITEM_BYTES = 1 << 16;
  private static final byte[] MESSAGE = {1, 2, 3};

  private final CountDownLatch started = new CountDownLatch(1);
  private final CountDownLatch cancelled = new CountDownLatch(1);
  private final CountDownLatch released = new CountDownLatch(1);
  private final AtomicInteger sentItemCount = new AtomicInteger();
  private final Transport serverTransport = new Transport(Credentials.ofSecret(SECRET), 1);
  private final Transport clientTransport = new Transport(Credentials.ofSecret(SECRET), 1);
  private final Routes routes =
      new Routes()
          .addInline(ECHO, call -> call.respond(call.getPayload()))
          .addBlocking(
              FAIL,
              call -> {
                throw new DocfedException(ErrorCode.NOT_FOUND, "no such thing");
              })
          .addInline(
              HANG,
              call -> {
                call.getDeadline().addCancelListener(cancelled::countDown);
                started.countDown();
              })
          .addStream(
              STREAM,
              call -> {
                call.getDeadline().addCancelListener(cancelled::countDown);
                for (int i = 0; i < Ints.fromByteArray(call.getPayload()); i++) {
                  byte[] item = new byte[ITEM_BYTES];
                  item[0] = (byte) i;
                  call.sendItem(item);
                  sentItemCount.incrementAndGet();
                }
              })
          .addInline(VERSION, call -> call.respond(Longs.toByteArray(call.getDefinitionVersion())))
          .addInline(BLOCK_EVENT_LOOP, call -> released.await())
          .addInline(QUERY_ID, call -> call.respond(Longs.toByteArray(call.getQueryId())));
  private Topology.Node node;
  private RpcServer server;
  private Peer peer;

  static Topology.Node createNode(String name) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Topology.Node(
          name, Topology.Role.MEDIATOR, null, 0, "127.0.0.1", socket.getLocalPort());
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    node = createNode("server");
    server = serverTransport.listen(node, routes);
    peer = clientTransport.connect(node);
  }

  @AfterEach
  void closeTransports() {
    released.countDown();
    clientTransport.close();
    serverTransport.close();
  }

  @Test
  void callThatReachesAClosedExecutorFindsTheNodeUnreachable() throws Exception {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    CompletableFuture<ServerCall> accepted = new CompletableFuture<>();
    Routes closingRoutes = new Routes().addInline(HANG, accepted::complete);
    Topology.Node closingNode = createNode("closing");
    try (RpcServer _ = serverTransport.listen(closingNode, closingRoutes)) {
      CompletableFuture<byte[]> response = new CompletableFuture<>();
      clientTransport
          .connect(closingNode)
          .send(
              TrafficClass.INTERACTIVE,
              HANG,
              MESSAGE,
              Deadline.createUnlimited(),
              ResponseListener.createCompleting(response));
      ServerCall call = accepted.get();
      closingRoutes.close();
      executor.shutdown();

      call.runHandler(_ -> executor.execute(() -> call.respond(MESSAGE)));

      assertThatThrownBy(response::get)
          .cause()
          .hasFieldOrPropertyWithValue("code", ErrorCode.SOURCE_UNREACHABLE);
    }
  }

  @Test
  void successorSharesTheConnectionAndKeepsItsOwnVersion() throws InterruptedException {
    Transport first = clientTransport.bindTo(DefinitionBinding.of(1));
    Peer earlier = first.connect(node);
    CompletableFuture<byte[]> hanging = new CompletableFuture<>();
    earlier.send(
        TrafficClass.INTERACTIVE,
        HANG,
        MESSAGE,
        Deadline.createUnlimited(),
        ResponseListener.createCompleting(hanging));
    started.await();
    Transport second = clientTransport.bindTo(DefinitionBinding.of(2));
    second.inheritConnections(first);
    peer = second.connect(node);
    assertThat(
            Longs.fromByteArray(
                earlier.call(
                    TrafficClass.INTERACTIVE, VERSION, MESSAGE, Deadline.createUnlimited())))
        .isEqualTo(1);

    first.close();
    assertThatThrownBy(
            () -> earlier.call(TrafficClass.INTERACTIVE, ECHO, MESSAGE, Deadline.createUnlimited()))
        .hasMessageContaining("the client is closed");
    assertThat(Longs.fromByteArray(call(VERSION))).isEqualTo(2);
    assertThat(hanging).isNotDone();
    second.close();
    cancelled.await();
  }

  private byte[] call(int method) {
    return peer.call(TrafficClass.INTERACTIVE, method, MESSAGE, Deadline.createUnlimited());
  }

  @Test
  void boundTransportSendsItsVersionAndClosesOnlyItsOwnClients() {
    int method = 50;
    routes.addInline(method, call -> call.respond(Longs.toByteArray(call.getDefinitionVersion())));
    DefinitionBinding binding = DefinitionBinding.of(3);
    Peer boundPeer;
    try (Transport bound = clientTransport.bindTo(binding)) {
      boundPeer = bound.connect(node);
      assertThat(readLong(boundPeer, method)).isEqualTo(3);
      binding.advanceTo(4);
      assertThat(readLong(boundPeer, method)).isEqualTo(4);
    }
    assertFails(() -> readLong(boundPeer, method), ErrorCode.SOURCE_UNREACHABLE);
    assertThat(readLong(peer, method)).isEqualTo(DefinitionBinding.UNBOUND_VERSION);
  }

  @Test
  void restartedCallGetsOnlyTheResponseOfItsSecondHandler() throws InterruptedException {
    BlockingQueue<ServerCall> calls = new LinkedBlockingQueue<>();
    routes.setFallback(calls::add);
    CompletableFuture<byte[]> response = CompletableFuture.supplyAsync(() -> call(50));
    ServerCall first = calls.take();

    server.restartCalls();
    ServerCall second = calls.take();
    first.fail(new DocfedException(ErrorCode.SOURCE_UNREACHABLE, "the store is closed"));
    second.respond(second.getPayload());

    assertThat(first.getDeadline().isCancelled()).isTrue();
    assertThat(response.join()).isEqualTo(MESSAGE);
  }

  @Test
  void restartFailsAStreamThatHasBegun() throws InterruptedException {
    try (ResponseStream stream =
        peer.openStream(
            TrafficClass.BULK, STREAM, Ints.toByteArray(1000), Deadline.createUnlimited())) {
      assertThat(stream.readItem()).isNotEmpty();
      server.restartCalls();
      assertThatThrownBy(
              () -> {
                while (stream.readItem() != null) {}
              })
          .hasMessageContaining("has switched to another cluster definition");
    }
  }

  private static long readLong(Peer client, int method) {
    return Longs.fromByteArray(
        client.call(TrafficClass.INTERACTIVE, method, MESSAGE, Deadline.createUnlimited()));
  }

  private static void assertFails(Runnable action, ErrorCode expected) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            DocfedException.class, failure -> assertThat(failure.getCode()).isEqualTo(expected));
  }

  @Test
  void concurrentCallersEachGetTheirOwnResponse() throws Exception {
    List<Future<?>> callers = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int seed = 0; seed < 50; seed++) {
        Random random = new Random(seed);
        callers.add(
            executor.submit(
                () -> {
                  for (int i = 0; i < 100; i++) {
                    byte[] payload = new byte[random.nextInt(1 << random.nextInt(20))];
                    random.nextBytes(payload);
                    TrafficClass trafficClass = TrafficClass.values()[i % 2];
                    assertThat(peer.call(trafficClass, ECHO, payload, Deadline.createUnlimited()))
                        .isEqualTo(payload);
                  }
                }));
      }
    }
    for (Future<?> caller : callers) {
      caller.get();
    }
  }

  @Test
  void compressedResponsesAndItemsArriveUnchanged() throws InterruptedException {
    System.setProperty(Transport.COMPRESSION_PROPERTY, "on");
    try (Transport compressing = new Transport(Credentials.ofSecret(SECRET), 1)) {
      Peer client = compressing.connect(node);
      Random random = new Random(1);
      for (int i = 0; i < 100; i++) {
        byte[] payload = new byte[random.nextInt(1 << random.nextInt(22))];
        int valueCount = i % 2 == 0 ? 4 : 256;
        for (int index = 0; index < payload.length; index++) {
          payload[index] = (byte) random.nextInt(valueCount);
        }
        assertThat(client.call(TrafficClass.INTERACTIVE, ECHO, payload, Deadline.createUnlimited()))
            .isEqualTo(payload);
      }
      try (ResponseStream stream =
          client.openStream(
              TrafficClass.BULK, STREAM, Ints.toByteArray(100), Deadline.createUnlimited())) {
        for (int i = 0; i < 100; i++) {
          assertThat(stream.readItem()).hasSize(ITEM_BYTES).startsWith(i);
        }
        assertThat(stream.readItem()).isNull();
      }
    } finally {
      System.clearProperty(Transport.COMPRESSION_PROPERTY);
    }
  }

  @Test
  void pacedPeerAnswersEveryCallOfSuccessiveBursts() throws InterruptedException {
    Peer paced = clientTransport.connectPaced(node);
    for (int burst = 0; burst < 100; burst++) {
      assertThat(sendCalls(paced, ECHO, 2000, 2000)).isEmpty();
    }
  }

  @Test
  void callsBehindAPeerThatDoesNotAnswerAreBounded() throws InterruptedException {
    assertThat(sendCalls(peer, HANG, 17_000, 17_000 - 16_384))
        .hasSize(616)
        .containsOnly(ErrorCode.OVERLOADED);
  }

  /** Waits for {@code outcomeCount} outcomes, and returns the codes of the failures among them. */
  private static List<ErrorCode> sendCalls(Peer target, int method, int callCount, int outcomeCount)
      throws InterruptedException {
    List<ErrorCode> failures = new CopyOnWriteArrayList<>();
    CountDownLatch outcomes = new CountDownLatch(outcomeCount);
    ResponseListener listener =
        new ResponseListener() {
          @Override
          public void onResponse(byte[] payload) {
            outcomes.countDown();
          }

          @Override
          public void onFailure(DocfedException failure) {
            failures.add(failure.getCode());
            outcomes.countDown();
          }
        };
    for (int i = 0; i < callCount; i++) {
      target.send(TrafficClass.INTERACTIVE, method, MESSAGE, Deadline.createUnlimited(), listener);
    }
    outcomes.await();
    return failures;
  }

  @Test
  void errorsKeepTheirCodeAndLeaveTheConnectionUsable() {
    assertFails(() -> call(FAIL), ErrorCode.NOT_FOUND);
    assertFails(() -> call(99), ErrorCode.INVALID_REQUEST);
    byte[] oversized = new byte[Transport.MAX_PAYLOAD_BYTES + 1];
    assertFails(
        () -> peer.call(TrafficClass.BULK, ECHO, oversized, Deadline.createUnlimited()),
        ErrorCode.LIMIT_EXCEEDED);
    assertThat(call(ECHO)).isEqualTo(MESSAGE);
  }

  @Test
  void callCarriesTheQueryIdOfItsScope() {
    byte[] response = ScopedValue.where(QueryId.CURRENT, 42L).call(() -> call(QUERY_ID));
    assertThat(Longs.fromByteArray(response)).isEqualTo(42);
  }

  @Test
  void deadlineCancelsTheCallAtALiveServer() throws InterruptedException {
    assertThat(call(ECHO)).isEqualTo(MESSAGE);
    Deadline afterInactivityTimeout = Deadline.after(Duration.ofMillis(1500));
    assertFails(
        () -> peer.call(TrafficClass.INTERACTIVE, HANG, MESSAGE, afterInactivityTimeout),
        ErrorCode.TIMEOUT);
    cancelled.await();
    assertThat(peer.isAvailable()).isTrue();
  }

  @Test
  void disconnectCancelsTheCallAtTheServer() throws InterruptedException {
    ResponseStream stream =
        peer.openStream(TrafficClass.INTERACTIVE, HANG, MESSAGE, Deadline.createUnlimited());
    started.await();
    peer.close();
    cancelled.await();
    assertThatThrownBy(stream::readItem).isInstanceOf(PeerUnavailableException.class);
  }

  @Test
  void streamStaysWithinItsWindowOfTheReader() throws InterruptedException {
    int itemCount = 300;
    int windowItemCount = Frames.STREAM_WINDOW_BYTES / ITEM_BYTES + 1;
    try (ResponseStream stream =
        peer.openStream(
            TrafficClass.BULK, STREAM, Ints.toByteArray(itemCount), Deadline.createUnlimited())) {
      for (int i = 0; i < itemCount; i++) {
        assertThat(stream.readItem()[0]).isEqualTo((byte) i);
        assertThat(call(ECHO)).isEqualTo(MESSAGE);
        assertThat(sentItemCount.get()).isLessThanOrEqualTo(i + 1 + windowItemCount);
      }
      assertThat(stream.readItem()).isNull();
    }
  }

  @Test
  void closingAStreamStopsItsProducer() throws InterruptedException {
    byte[] infiniteStream = Ints.toByteArray(Integer.MAX_VALUE);
    try (ResponseStream stream =
        peer.openStream(TrafficClass.BULK, STREAM, infiniteStream, Deadline.createUnlimited())) {
      assertThat(stream.readItem()).hasSize(ITEM_BYTES);
    }
    cancelled.await();
  }

  @Test
  void transportDoesNotRetainAClosedPeer() {
    WeakReference<Peer> closed = new WeakReference<>(clientTransport.connect(node));
    Objects.requireNonNull(closed.get()).close();
    System.gc();
    assertThat(closed.get()).isNull();
  }

  @Test
  void restartedServerIsReachedByTheNextCall() throws IOException {
    assertThat(call(ECHO)).isEqualTo(MESSAGE);
    server.close();
    assertFails(() -> call(ECHO), ErrorCode.SOURCE_UNREACHABLE);
    assertThatThrownBy(() -> call(ECHO)).isInstanceOf(PeerUnavailableException.class);
    server = serverTransport.listen(node, routes);
    assertThat(call(ECHO)).isEqualTo(MESSAGE);
  }

  @Test
  void unresponsiveServerIsUnavailableUntilItResponds() throws InterruptedException {
    assertThatThrownBy(() -> call(BLOCK_EVENT_LOOP)).isInstanceOf(PeerUnavailableException.class);
    assertThat(peer.isAvailable()).isFalse();
    assertFails(() -> call(ECHO), ErrorCode.SOURCE_UNREACHABLE);
    released.countDown();
    while (!peer.isAvailable()) {
      Thread.sleep(10);
    }
    assertThat(call(ECHO)).isEqualTo(MESSAGE);
  }

  @Test
  void anotherSecretOrNodeNameIsRefused() {
    try (Transport untrustedClient =
        new Transport(Credentials.ofSecret("another-secret-value"), 1)) {
      peer = untrustedClient.connect(node);
      assertThatThrownBy(() -> call(ECHO)).hasMessageContaining("cluster secret");
    }
    peer =
        clientTransport.connect(
            new Topology.Node("other", node.role(), null, 0, node.host(), node.port()));
    assertThatThrownBy(() -> call(ECHO)).hasMessageContaining("another name");
  }
}
