package io.docfed.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A busy server must keep sending, or its client's inactivity timeout expires. */
class ServerConnectionTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @Test
  void sendsPongsDuringASlowReadOfSeveralRequests() {
    List<Object> sentBeforeSecondCall = new ArrayList<>();
    openConnection(
        call -> {
          if (call.id == 1) {
            Thread.sleep(250);
          } else {
            sentBeforeSecondCall.addAll(channel.outboundMessages());
          }
        });

    sendTwoRequests();

    assertThat(sentBeforeSecondCall).contains(createFrame(Frames.PONG, 0, Frames.EMPTY));
  }

  @Test
  void returnsToTheEventLoopAfterEachResponseWhileUnwritable() {
    List<ServerCall> calls = new ArrayList<>();
    openConnection(calls::add);
    sendTwoRequests();
    channel.releaseOutbound();
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);

    calls.forEach(call -> call.respond(Frames.EMPTY));
    channel.runPendingTasks();

    // Each drain of the submitted tasks ends with one write.
    assertThat(channel.outboundMessages())
        .containsExactly(
            createFrame(Frames.RESPONSE, 1, Frames.EMPTY),
            createFrame(Frames.RESPONSE, 2, Frames.EMPTY));
  }

  private void openConnection(Routes.Handler handler) {
    Credentials credentials = Credentials.ofSecret(TransportTest.SECRET);
    Routes routes = new Routes().addInline(1, handler);
    channel.pipeline().addLast(new ServerConnection(channel, "server", credentials, routes));
    byte[] hello = new byte[1 + Frames.NONCE_BYTES];
    hello[0] = Frames.PROTOCOL_VERSION;
    channel.writeInbound(createFrame(Frames.HELLO, 0, hello));
    ByteBuf challenge = channel.readOutbound();
    byte[] serverNonce =
        Frames.readBytes(challenge.skipBytes(Frames.HEADER_BYTES), Frames.NONCE_BYTES);
    challenge.release();
    byte[] proof =
        credentials.computeProof(Frames.PROOF, "server", new byte[Frames.NONCE_BYTES], serverNonce);
    channel.writeInbound(createFrame(Frames.PROOF, 0, proof));
  }

  private void sendTwoRequests() {
    byte[] body = new byte[Frames.REQUEST_PREFIX_BYTES];
    body[1] = 1;
    channel.writeInbound(
        createFrame(Frames.REQUEST, 1, body).writeBytes(createFrame(Frames.REQUEST, 2, body)));
  }

  private static ByteBuf createFrame(byte type, int callId, byte[] body) {
    return Unpooled.buffer()
        .writeInt(body.length)
        .writeByte(type)
        .writeInt(callId)
        .writeBytes(body);
  }
}
