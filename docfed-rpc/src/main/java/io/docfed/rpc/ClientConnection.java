package io.docfed.rpc;

import com.google.common.base.Throwables;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The client end of one connection. A timer runs only while it connects or has calls in flight, and
 * enforces deadlines and heartbeats, so that callers need no timers of their own.
 *
 * <p>A peer's machine can restart without closing an idle connection. Calls therefore wait for the
 * answer to a ping after an idle period, and move to a new connection if the ping is reset.
 * Idempotent calls follow the ping at once, and move too.
 */
final class ClientConnection extends FramedConnection {
  private static final int MAX_CALL_COUNT = 16_384;
  private static final long MAX_UNSENT_BYTES = 64 << 20;
  private static final long MAX_UNVERIFIED_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Transport transport;
  private final Topology.Node node;
  private final Link link;
  private final Map<Integer, ClientCall> sentCalls = new HashMap<>();
  private final Set<ClientCall> unsentCalls = new LinkedHashSet<>();
  private byte[] nonce = Frames.EMPTY;
  private long unsentBytes;
  private int lastCallId;
  private int silentTicks;
  private boolean awaitingFrame;
  private boolean isVerifying;
  private volatile boolean timerScheduled;
  private @Nullable String failureReason;

  ClientConnection(Transport transport, Topology.Node node, Link link, Outbox outbox) {
    super(Transport.createChannel(), outbox);
    this.transport = transport;
    this.node = node;
    this.link = link;
  }

  /** Connects in the background. Resolving a host name may block, so no event loop does it. */
  void open() {
    Thread.startVirtualThread(
        () -> {
          InetSocketAddress address = new InetSocketAddress(node.host(), node.port());
          submit(() -> connect(address));
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the outcome.
  private void connect(InetSocketAddress address) {
    if (failureReason != null) {
      return;
    }
    if (address.isUnresolved()) {
      abort("host " + node.host() + " cannot be resolved", false);
      return;
    }
    Credentials.Tls tls = transport.getCredentials().getTls();
    if (tls != null) {
      SslHandler handler =
          TlsHandlers.createClientHandler(tls.client(), channel, node.host(), node.port());
      channel.pipeline().addLast(handler);
    }
    channel.pipeline().addLast(this);
    ChannelPromise connected = new DefaultChannelPromise(channel, outbox.getEventLoop());
    ChannelFuture registered = outbox.getEventLoop().register(channel);
    registered.addListener(
        unused -> {
          if (registered.isSuccess()) {
            channel.connect(address, connected);
          } else {
            connected.setFailure(registered.cause());
          }
        });
    connected.addListener(
        unused -> {
          if (connected.isSuccess()) {
            nonce = Frames.generateNonce();
            beginFrame(Frames.HELLO, 0, 1 + nonce.length)
                .writeByte(Frames.PROTOCOL_VERSION)
                .writeBytes(nonce);
            flushFrames();
          } else {
            abort(describeCause(connected.cause()), false);
          }
        });
    scheduleTimer();
  }

  void startCall(ClientCall call) {
    call.connection = this;
    outbox.countCall();
    submit(() -> admitCall(call));
  }

  private void admitCall(ClientCall call) {
    if (failureReason != null) {
      rejectCall(call, failureReason);
    } else if (sentCalls.size() + unsentCalls.size() >= MAX_CALL_COUNT
        || unsentBytes > MAX_UNSENT_BYTES) {
      failCall(
          call,
          new DocfedException(ErrorCode.OVERLOADED, "too many calls wait for node " + node.name()));
    } else {
      if (isIdle() && System.nanoTime() - link.lastReadNanos > MAX_UNVERIFIED_IDLE_NANOS) {
        isVerifying = true;
        awaitingFrame = true;
        writeFrame(Frames.PING, 0, Frames.EMPTY);
      }
      if (isVerifying
          ? call.isIdempotent && channel.isWritable()
          : unsentCalls.isEmpty() && canWriteRequest()) {
        writeRequest(call);
      } else {
        unsentCalls.add(call);
        unsentBytes += call.payload.length;
      }
      scheduleExpiry(call);
      scheduleTimer();
    }
  }

  private boolean isIdle() {
    return authenticated && sentCalls.isEmpty() && unsentCalls.isEmpty() && !awaitingFrame;
  }

  private boolean canWriteRequest() {
    return authenticated && !isVerifying && channel.isWritable();
  }

  /** Returns whether the connection is opening or has had a call in flight during this tick. */
  boolean isAwaitingPeer() {
    return timerScheduled;
  }

  private void writeRequest(ClientCall call) {
    do {
      call.id = ++lastCallId;
    } while (call.id == 0 || sentCalls.containsKey(call.id));
    sentCalls.put(call.id, call);
    awaitingFrame = true;
    byte[] payload = call.payload;
    if (!isVerifying) {
      call.payload = Frames.EMPTY;
    }
    long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(call.deadline.getRemainingNanos());
    beginFrame(Frames.REQUEST, call.id, Frames.REQUEST_PREFIX_BYTES + payload.length)
        .writeShort(call.method)
        .writeInt(Math.clamp(timeoutMillis, 0, Frames.NO_TIMEOUT))
        .writeLong(call.queryId)
        .writeInt((int) call.binding.getVersion())
        .writeBytes(payload);
  }

  private void writeUnsentCalls() {
    while (canWriteRequest() && !unsentCalls.isEmpty()) {
      Iterator<ClientCall> oldest = unsentCalls.iterator();
      ClientCall call = oldest.next();
      oldest.remove();
      unsentBytes -= call.payload.length;
      writeRequest(call);
    }
  }

  void cancelCall(ClientCall call) {
    submit(
        () -> {
          if (call.connection == this) {
            removeCall(call);
          } else {
            // The call has ended, or has moved to a new connection.
            call.cancel();
          }
        });
  }

  void sendPing() {
    submit(
        () -> {
          if (authenticated && failureReason == null) {
            writeFrame(Frames.PING, 0, Frames.EMPTY);
          }
        });
  }

  void grantCredit(ClientCall call, int byteCount) {
    submit(() -> beginFrame(Frames.CREDIT, call.id, Integer.BYTES).writeInt(byteCount));
  }

  private boolean removeCall(ClientCall call) {
    call.connection = null;
    if (unsentCalls.remove(call)) {
      unsentBytes -= call.payload.length;
      return true;
    }
    if (sentCalls.get(call.id) != call) {
      return false;
    }
    sentCalls.remove(call.id);
    writeFrame(Frames.CANCEL, call.id, Frames.EMPTY);
    return true;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    silentTicks = 0;
    link.recordRead();
    awaitingFrame = false;
    super.channelRead(context, message);
  }

  @Override
  void handleFrame(byte type, int callId, ByteBuf body) {
    if (!authenticated) {
      answerChallenge(type, body);
      return;
    }
    switch (type & ~Frames.COMPRESSED_FLAG) {
      case Frames.RESPONSE -> {
        byte[] payload = readPayload(type, body);
        ClientCall call = sentCalls.remove(callId);
        if (call != null) {
          call.connection = null;
          call.listener.onResponse(payload);
        }
      }
      case Frames.ERROR -> {
        DocfedException error = Frames.decodeError(body);
        ClientCall call = sentCalls.remove(callId);
        if (call != null) {
          failCall(call, error);
        }
      }
      case Frames.ITEM -> {
        ClientCall call = sentCalls.get(callId);
        if (call != null) {
          call.listener.onItem(readPayload(type, body));
        }
      }
      case Frames.PONG -> {
        isVerifying = false;
        writeUnsentCalls();
      }
      default -> throw new CorruptedFrameException("unexpected frame type " + type);
    }
  }

  private static byte[] readPayload(byte type, ByteBuf body) {
    byte[] bytes = Frames.readBytes(body, body.readableBytes());
    return (type & Frames.COMPRESSED_FLAG) == 0 ? bytes : ZstdCodec.decompress(bytes);
  }

  private void answerChallenge(byte type, ByteBuf body) {
    if (type != Frames.CHALLENGE) {
      throw new CorruptedFrameException("expected a challenge, but got frame type " + type);
    }
    Credentials credentials = transport.getCredentials();
    byte[] serverNonce = Frames.readBytes(body, Frames.NONCE_BYTES);
    byte[] expected = credentials.computeProof(Frames.CHALLENGE, node.name(), nonce, serverNonce);
    if (!MessageDigest.isEqual(expected, Frames.readBytes(body, Frames.PROOF_BYTES))) {
      abort("the node at its address has another name or cluster secret", false);
      return;
    }
    boolean isBulk =
        link.trafficClass == TrafficClass.BULK || link.trafficClass == TrafficClass.TRANSFER;
    beginFrame(Frames.PROOF, 0, Frames.PROOF_BYTES + 1)
        .writeBytes(credentials.computeProof(Frames.PROOF, node.name(), nonce, serverNonce))
        .writeByte(
            (transport.acceptsCompression(channel) ? Frames.ACCEPTS_COMPRESSION_OPTION : 0)
                | (isBulk ? Frames.BULK_OPTION : 0));
    if (isBulk) {
      new BulkWindow(channel).limitSendBuffer();
    }
    authenticated = true;
    link.handleConnected(this);
    writeUnsentCalls();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && !unsentCalls.isEmpty()) {
      channel.eventLoop().execute(() -> submit(this::writeUnsentCalls));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
  private void scheduleTimer() {
    if (!timerScheduled) {
      timerScheduled = true;
      outbox
          .getEventLoop()
          .schedule(this::handleTimer, InactivityTimeout.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void handleTimer() {
    timerScheduled = false;
    // The timer outlives cancelled and expired calls, so that they cannot hide an unresponsive
    // peer.
    if (failureReason != null || isIdle()) {
      return;
    }
    if (InactivityTimeout.isExceeded(++silentTicks, link.trafficClass, !authenticated)) {
      abort("no answer for " + silentTicks * InactivityTimeout.TICK_MILLIS + " ms", true);
      return;
    }
    if (authenticated && silentTicks == InactivityTimeout.PING_TICKS) {
      writeFrame(Frames.PING, 0, Frames.EMPTY);
    }
    listCalls().forEach(this::scheduleExpiry);
    flushFrames();
    scheduleTimer();
  }

  /** Gives the call a timer of its own if its deadline comes before the next tick. Few do. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task does nothing once the call has ended.
  private void scheduleExpiry(ClientCall call) {
    long remainingNanos = call.deadline.getRemainingNanos();
    if (remainingNanos <= TimeUnit.MILLISECONDS.toNanos(InactivityTimeout.TICK_MILLIS)) {
      outbox.getEventLoop().schedule(() -> expireCall(call), remainingNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void expireCall(ClientCall call) {
    if (removeCall(call)) {
      flushFrames();
      failCall(
          call,
          new DocfedException(
              ErrorCode.TIMEOUT, "node " + node.name() + " did not answer before the deadline"));
    }
  }

  private List<ClientCall> listCalls() {
    List<ClientCall> calls = new ArrayList<>(sentCalls.values());
    calls.addAll(unsentCalls);
    return calls;
  }

  /** Closes the connection and fails its calls. */
  void abort(String reason, boolean silent) {
    if (failureReason != null) {
      return;
    }
    failureReason = reason;
    link.handleFailure(this, reason, silent);
    List<ClientCall> calls = listCalls();
    sentCalls.clear();
    unsentCalls.clear();
    if (channel.isRegistered()) {
      closeChannel();
    }
    for (ClientCall call : calls) {
      rejectCall(call, reason);
    }
  }

  private void rejectCall(ClientCall call, String reason) {
    if (isVerifying) {
      link.startCall(call);
    } else {
      failCall(call, new PeerUnavailableException(node.name(), reason));
    }
  }

  private static void failCall(ClientCall call, DocfedException failure) {
    call.connection = null;
    call.listener.onFailure(failure);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    abort("the connection was closed", false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abort(describeCause(cause), false);
  }

  private static String describeCause(Throwable cause) {
    Throwable root = Throwables.getRootCause(cause);
    return root.getMessage() == null ? root.toString() : root.getMessage();
  }
}
