package io.docfed.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Feeds seeded malformed frames to both decoders, before and after authentication. */
@Timeout(120)
class FrameFuzzTest {
  private final Credentials credentials = Credentials.ofSecret(TransportTest.SECRET);
  private final AtomicInteger handledCount = new AtomicInteger();
  private final Routes routes =
      new Routes()
          .addInline(
              1,
              call -> {
                handledCount.incrementAndGet();
                call.respond(call.getPayload());
              });

  @Test
  void peerWithoutTheSecretNeverReachesAHandler() {
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      EmbeddedChannel channel = openChannel();
      if (random.nextBoolean()) {
        sendHello(channel, Frames.generateNonce());
      }
      sendRandomFrames(channel, random);
    }
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void malformedFramesOnlyCloseTheirConnection() {
    for (int seed = 0; seed < 3000; seed++) {
      EmbeddedChannel channel = openChannel();
      byte[] nonce = Frames.generateNonce();
      sendHello(channel, nonce);
      ByteBuf challenge = channel.readOutbound();
      byte[] serverNonce =
          Frames.readBytes(challenge.skipBytes(Frames.HEADER_BYTES), Frames.NONCE_BYTES);
      challenge.release();
      byte[] proof = credentials.computeProof(Frames.PROOF, "server", nonce, serverNonce);
      channel.writeInbound(beginFrame(Frames.PROOF, 0, proof.length).writeBytes(proof));
      sendRandomFrames(channel, new Random(seed));
    }
    assertThat(handledCount).hasValueGreaterThan(100);
  }

  @Test
  void clientEndsEveryCallToAServerThatSendsMalformedFrames() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Transport transport = new Transport(credentials, 1)) {
      Topology.Node node =
          new Topology.Node(
              "server", Topology.Role.MEDIATOR, null, 0, "127.0.0.1", listener.getLocalPort());
      for (int seed = 0; seed < 500; seed++) {
        Random random = new Random(seed);
        try (Peer peer = transport.connect(node);
            ResponseStream stream =
                peer.openStream(
                    TrafficClass.INTERACTIVE, 1, Frames.EMPTY, Deadline.createUnlimited())) {
          try (Socket socket = listener.accept()) {
            byte[] hello =
                socket.getInputStream().readNBytes(Frames.HEADER_BYTES + 1 + Frames.NONCE_BYTES);
            byte[] nonce = Arrays.copyOfRange(hello, Frames.HEADER_BYTES + 1, hello.length);
            ByteBuf frames = Unpooled.buffer();
            if (random.nextInt(5) > 0) {
              frames
                  .writeBytes(
                      beginFrame(Frames.CHALLENGE, 0, Frames.NONCE_BYTES + Frames.PROOF_BYTES))
                  .writeBytes(nonce)
                  .writeBytes(credentials.computeProof(Frames.CHALLENGE, "server", nonce, nonce));
            }
            for (int i = 0; i < 10; i++) {
              frames.writeBytes(drawFrame(random, Frames.RESPONSE + random.nextInt(3)));
            }
            socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
          }
          assertThat(catchThrowable(() -> drainStream(stream)))
              .satisfiesAnyOf(
                  failure -> assertThat(failure).isNull(),
                  failure -> assertThat(failure).isInstanceOf(DocfedException.class));
        }
      }
    }
  }

  private static void drainStream(ResponseStream stream) throws InterruptedException {
    for (byte[] item = stream.readItem(); item != null; item = stream.readItem()) {
      assertThat(item.length).isLessThanOrEqualTo(Transport.MAX_PAYLOAD_BYTES);
    }
  }

  private EmbeddedChannel openChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.pipeline().addLast(new ServerConnection(channel, "server", credentials, routes));
    return channel;
  }

  private static ByteBuf beginFrame(int type, int callId, int bodyLength) {
    return Unpooled.buffer().writeInt(bodyLength).writeByte(type).writeInt(callId);
  }

  private static void sendHello(EmbeddedChannel channel, byte[] nonce) {
    channel.writeInbound(
        beginFrame(Frames.HELLO, 0, 1 + nonce.length)
            .writeByte(Frames.PROTOCOL_VERSION)
            .writeBytes(nonce));
  }

  /** The embedded channel rethrows any exception that the connection does not handle. */
  private static void sendRandomFrames(EmbeddedChannel channel, Random random) {
    for (int i = 0; i < 20 && channel.isOpen(); i++) {
      channel.writeInbound(drawFrame(random, Frames.REQUEST));
    }
    channel.finishAndReleaseAll();
  }

  private static ByteBuf drawFrame(Random random, int likelyType) {
    byte[] body = new byte[random.nextInt(40)];
    random.nextBytes(body);
    int type = random.nextBoolean() ? likelyType : random.nextInt(13);
    if (body.length > 1 && random.nextBoolean()) {
      body[0] = 0;
      body[1] = 1;
    }
    int length = random.nextInt(10) == 0 ? random.nextInt() >> random.nextInt(32) : body.length;
    return beginFrame(type, random.nextInt(4), length).writeBytes(body);
  }
}
