package io.docfed.rpc;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server end of one connection. It stops reading while the client does not read. */
final class ServerConnection extends FramedConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final int MAX_CALL_COUNT = 16_384;
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 30;
  private static final long PONG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final String nodeName;
  private final Credentials credentials;
  private final Routes routes;
  private final Map<Integer, ServerCall> calls = new HashMap<>();
  private byte[] expectedProof = Frames.EMPTY;
  private volatile boolean compresses;
  private boolean isDrainPaused;
  private long pongNanos = System.nanoTime();

  ServerConnection(Channel channel, String nodeName, Credentials credentials, Routes routes) {
    super(channel, new Outbox(channel.eventLoop(), null));
    this.nodeName = nodeName;
    this.credentials = credentials;
    this.routes = routes;
  }

  String getNodeName() {
    return nodeName;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable closeIfUnauthenticated =
        () -> {
          if (!authenticated) {
            closeChannel();
          }
        };
    context
        .executor()
        .schedule(closeIfUnauthenticated, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  void handleFrame(byte type, int callId, ByteBuf body) {
    if (!authenticated) {
      continueHandshake(type, body);
      return;
    }
    switch (type) {
      case Frames.REQUEST -> {
        startCall(callId, body);
        // One read can hold hundreds of requests. The client's ping and all responses wait for its
        // end.
        sendPongIfInputIsPending();
      }
      case Frames.CREDIT -> {
        ServerCall call = calls.get(callId);
        if (call != null) {
          call.addCredit(body.readInt());
        }
      }
      case Frames.CANCEL -> {
        ServerCall call = calls.remove(callId);
        if (call != null) {
          call.cancel();
        }
      }
      case Frames.PING -> writeFrame(Frames.PONG, 0, Frames.EMPTY);
      default -> throw new CorruptedFrameException("unexpected frame type " + type);
    }
  }

  private void continueHandshake(byte type, ByteBuf body) {
    if (type == Frames.HELLO && expectedProof.length == 0) {
      int version = body.readUnsignedByte();
      if (version != Frames.PROTOCOL_VERSION) {
        throw new CorruptedFrameException(
            "protocol version %d is not %d".formatted(version, Frames.PROTOCOL_VERSION));
      }
      byte[] clientNonce = Frames.readBytes(body, Frames.NONCE_BYTES);
      byte[] nonce = Frames.generateNonce();
      expectedProof = credentials.computeProof(Frames.PROOF, nodeName, clientNonce, nonce);
      beginFrame(Frames.CHALLENGE, 0, Frames.NONCE_BYTES + Frames.PROOF_BYTES)
          .writeBytes(nonce)
          .writeBytes(credentials.computeProof(Frames.CHALLENGE, nodeName, clientNonce, nonce));
    } else if (type == Frames.PROOF
        && MessageDigest.isEqual(expectedProof, Frames.readBytes(body, Frames.PROOF_BYTES))) {
      authenticated = true;
      int options = body.isReadable() ? body.readByte() : 0;
      compresses = (options & Frames.ACCEPTS_COMPRESSION_OPTION) != 0 && ZstdCodec.isAvailable();
      if ((options & Frames.BULK_OPTION) != 0) {
        new BulkWindow(channel).limitSendBuffer();
      }
    } else {
      throw new CorruptedFrameException(
          "peer " + channel.remoteAddress() + " did not prove that it knows the cluster secret");
    }
  }

  private void startCall(int callId, ByteBuf body) {
    int method = body.readShort();
    int timeoutMillis = body.readInt();
    long queryId = body.readLong();
    int definitionVersion = body.readInt();
    Deadline deadline =
        timeoutMillis == Frames.NO_TIMEOUT
            ? Deadline.createUnlimited()
            : Deadline.afterMillis(timeoutMillis);
    byte[] payload = Frames.readBytes(body, body.readableBytes());
    ServerCall call =
        new ServerCall(
            this,
            callId,
            new ServerCall.Request(method, queryId, definitionVersion, payload),
            deadline);
    if (calls.containsKey(callId)) {
      throw new CorruptedFrameException("call id " + callId + " is in use");
    }
    calls.put(callId, call);
    if (calls.size() > MAX_CALL_COUNT) {
      call.fail(new DocfedException(ErrorCode.OVERLOADED, "node " + nodeName + " is overloaded"));
    } else {
      routes.dispatch(call);
    }
  }

  /** See {@link RpcServer#restartCalls}. Runs on the event loop. */
  void restartCalls() {
    for (ServerCall call : List.copyOf(calls.values())) {
      ServerCall replacement = call.copy();
      calls.put(call.id, replacement);
      call.cancel();
      if (call.hasSentItem) {
        replacement.fail(
            new DocfedException(
                ErrorCode.SOURCE_UNREACHABLE,
                "node " + nodeName + " has switched to another cluster definition"));
      } else {
        routes.dispatch(replacement);
      }
    }
  }

  /** Compresses on the calling thread. Every type but ITEM ends the call. */
  void sendFrame(ServerCall call, byte type, byte[] payload) {
    byte[] compressed =
        compresses && type != Frames.ERROR && payload.length >= Frames.MIN_COMPRESSED_BYTES
            ? ZstdCodec.compress(payload)
            : null;
    byte frameType = compressed == null ? type : (byte) (type | Frames.COMPRESSED_FLAG);
    byte[] body = compressed == null ? payload : compressed;
    submit(
        () -> {
          if (type == Frames.ITEM ? call.equals(calls.get(call.id)) : calls.remove(call.id, call)) {
            call.hasSentItem |= type == Frames.ITEM;
            writeFrame(frameType, call.id, body);
            if (channel.isActive() && !channel.isWritable()) {
              pauseDrainUntilNextPoll();
            }
          }
        });
  }

  /**
   * After the socket's buffer has filled, nothing is sent until the event loop polls again. Workers
   * that keep submitting large responses would delay that past the client's inactivity timeout.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The task is never cancelled.
  private void pauseDrainUntilNextPoll() {
    if (!isDrainPaused) {
      isDrainPaused = true;
      Runnable resumeDrain =
          () -> {
            isDrainPaused = false;
            drainTasks();
          };
      // Unlike a task passed to execute, a scheduled task runs after the next poll.
      outbox.getEventLoop().schedule(resumeDrain, 0, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  boolean isDrainPaused() {
    return isDrainPaused;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // The client's ping may be queued behind a large request that is still arriving.
    sendPongIfInputIsPending();
    super.channelReadComplete(context);
  }

  private void sendPongIfInputIsPending() {
    if (authenticated
        && actualReadableBytes() > 0
        && System.nanoTime() - pongNanos > PONG_INTERVAL_NANOS) {
      pongNanos = System.nanoTime();
      writeFrame(Frames.PONG, 0, Frames.EMPTY);
      flushFrames();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    List<ServerCall> abandoned = List.copyOf(calls.values());
    calls.clear();
    abandoned.forEach(ServerCall::cancel);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException) && channel.isOpen()) {
      LOG.warn("Closing the connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
    closeChannel();
  }
}
