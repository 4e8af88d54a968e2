package io.docfed.server.net;

import io.docfed.mediator.admission.Ticket;
import io.docfed.model.Deadline;
import io.docfed.model.io.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.CodecException;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Writes one request's output to a client from a thread that may block.
 *
 * <p>At most one chunk is in flight while the next is produced, so memory does not depend on the
 * size of the answer or the speed of the client.
 */
public final class ClientOutput {
  /**
   * Output is held back up to this size, so that most answers are one write with a known status.
   */
  public static final int CHUNK_BYTES = 384 << 10;

  /** A client that takes longer than this to read one chunk is disconnected. */
  public static final Duration WRITE_TIMEOUT = Duration.ofMinutes(2);

  /** The chunk in flight, and the buffer that collects the next, which grows by doubling. */
  private static final long CHUNK_COPY_COUNT = 3;

  private static final AttributeKey<Boolean> RESETS_ON_CLOSE =
      AttributeKey.valueOf("resetsOnClose");

  private static final Logger LOG = LoggerFactory.getLogger(ClientOutput.class);

  private final Channel channel;
  private @Nullable CompletableFuture<Boolean> chunkInFlight;
  private long reservedBytes;

  public ClientOutput(Channel channel) {
    this.channel = channel;
  }

  /** Returns whether {@link #writeChunk} has sent anything. */
  public boolean hasStarted() {
    return chunkInFlight != null;
  }

  /** Moves the content of the buffer to memory that the socket can send without another copy. */
  public static ByteBuf drainBuffer(Channel channel, ByteWriter buffer) {
    ByteBuf content =
        channel.alloc().directBuffer(buffer.size()).writeBytes(buffer.getArray(), 0, buffer.size());
    buffer.setSize(0);
    return content;
  }

  /** Sends the buffer's content as it is. */
  public void writeChunk(ByteWriter buffer, Ticket ticket, Deadline deadline) {
    writeChunk(buffer, ticket, deadline, () -> List.of(drainBuffer(channel, buffer)));
  }

  /**
   * Sends the buffer's content once the client has taken the previous chunk. The request holds no
   * slot while it waits for that.
   *
   * @param framer empties the buffer into the protocol's messages
   */
  public void writeChunk(
      ByteWriter buffer, Ticket ticket, Deadline deadline, Supplier<List<Object>> framer) {
    ticket.recordOutput(buffer.size());
    long neededBytes = CHUNK_COPY_COUNT * Math.max(CHUNK_BYTES, buffer.size());
    if (neededBytes > reservedBytes) {
      ticket.reserveMemory(neededBytes - reservedBytes);
      reservedBytes = neededBytes;
    }
    ticket.retainMemory();
    if (chunkInFlight != null) {
      if (!chunkInFlight.isDone()) {
        ticket.suspend();
      }
      if (!deadline.await(chunkInFlight)) {
        deadline.cancel();
      }
    }
    deadline.check();
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    chunkInFlight = written;
    write(channel, framer.get(), written::complete);
    ticket.resume(deadline);
  }

  /** Sends messages, and returns once the socket has taken them. */
  public void writeAndAwait(List<Object> messages, Deadline deadline) {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    chunkInFlight = written;
    write(channel, messages, written::complete);
    if (!deadline.await(written)) {
      deadline.cancel();
    }
    deadline.check();
  }

  /** Returns the memory that streaming reserved, for a request that outlives this output. */
  public void releaseMemory(Ticket ticket) {
    if (reservedBytes > 0) {
      ticket.releaseMemory(reservedBytes);
      ticket.releaseRetainedMemory();
      reservedBytes = 0;
    }
  }

  /**
   * Writes the messages in one flush, from any thread.
   *
   * @param listener learns on the event loop whether the socket has taken them
   */
  public static void write(Channel channel, List<Object> messages, Consumer<Boolean> listener) {
    EventLoop eventLoop = channel.eventLoop();
    if (eventLoop.inEventLoop()) {
      writeOnEventLoop(channel, messages, listener);
      return;
    }
    try {
      eventLoop.execute(() -> writeOnEventLoop(channel, messages, listener));
    } catch (RejectedExecutionException e) {
      messages.forEach(ReferenceCountUtil::release);
      listener.accept(false);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure also fails the last write.
  private static void writeOnEventLoop(
      Channel channel, List<Object> messages, Consumer<Boolean> listener) {
    for (int i = 0; i < messages.size() - 1; i++) {
      channel.write(messages.get(i));
    }
    ChannelFuture written = channel.writeAndFlush(messages.getLast());
    if (written.isDone()) {
      listener.accept(written.isSuccess());
      return;
    }
    ScheduledFuture<?> timeout =
        channel
            .eventLoop()
            .schedule(() -> closeChannel(channel), WRITE_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    written.addListener(
        result -> {
          timeout.cancel(false);
          listener.accept(result.isSuccess());
        });
  }

  /**
   * While enabled, the client sees any end of the connection as an error, even the exit of this
   * process.
   */
  public static void setResetOnClose(Channel channel, boolean isEnabled) {
    channel.attr(RESETS_ON_CLOSE).set(isEnabled);
    try {
      channel.config().setOption(ChannelOption.SO_LINGER, isEnabled ? 0 : -1);
    } catch (ChannelException e) {
      LOG.debug("cannot set SO_LINGER on a closed connection", e);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done if closing fails.
  public static void closeChannel(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null && Boolean.TRUE.equals(channel.attr(RESETS_ON_CLOSE).get())) {
      // Bypasses the TLS handler, whose close_notify would announce an orderly end.
      first.close();
    } else {
      channel.close();
    }
  }

  /**
   * Closes a connection whose pipeline failed. A failure that a client can cause is not logged as a
   * warning.
   */
  public static void closeAfterFailure(Channel channel, Throwable cause) {
    boolean expected = cause instanceof IOException || cause instanceof CodecException;
    LOG.atLevel(expected ? Level.DEBUG : Level.WARN)
        .setCause(cause)
        .log("closing the connection of {}", formatRemoteAddress(channel));
    closeChannel(channel);
  }

  /** Returns the client's IP address, for logs. */
  public static String formatRemoteAddress(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getAddress().getHostAddress()
        : "local";
  }
}
