package io.docfed.server.postgres;

import io.docfed.model.DocfedException;
import io.docfed.server.net.ClientOutput;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.ScheduledFuture;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one connection's messages from the event loop to its session. A virtual thread runs the
 * session only while messages are waiting, so an idle connection holds no thread and no buffer.
 */
final class PostgresConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresConnection.class);
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  static final Duration CHECK_INTERVAL = Duration.ofMinutes(1);

  /** Events that the session handles in order with the messages. */
  private enum Signal {
    /** Time has passed, so a login or a suspended portal may have expired. */
    CHECK_TIMEOUTS,
    CLOSED
  }

  private final Channel channel;
  private final Session session;
  private final ConnectionMemory inputMemory;
  private final Queue<Object> inbox = new ArrayDeque<>();
  private final ScheduledFuture<?> timeoutCheck;
  private int queuedBytes;
  private boolean running;

  PostgresConnection(PostgresProtocol protocol, Channel channel, ConnectionMemory inputMemory) {
    this.channel = channel;
    this.inputMemory = inputMemory;
    session = new Session(protocol, channel, inputMemory);
    long seconds = CHECK_INTERVAL.toSeconds();
    timeoutCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> signal(Signal.CHECK_TIMEOUTS), seconds, seconds, TimeUnit.SECONDS);
  }

  @Override
  public synchronized void channelRead(ChannelHandlerContext context, Object message) {
    inbox.add(message);
    queuedBytes += getCost(message);
    if (queuedBytes > MAX_QUEUED_BYTES) {
      channel.config().setAutoRead(false);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    startSession();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    timeoutCheck.cancel(false);
    session.reportDisconnect();
    signal(Signal.CLOSED);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ClientOutput.closeAfterFailure(channel, cause);
  }

  private synchronized void signal(Signal signal) {
    inbox.add(signal);
    startSession();
  }

  private synchronized void startSession() {
    if (!running && !inbox.isEmpty()) {
      running = true;
      Thread.startVirtualThread(this::runSession);
    }
  }

  private void runSession() {
    do {
      for (Object event = takeEvent(); event != null; event = takeEvent()) {
        try {
          dispatch(event);
        } catch (RuntimeException | VirtualMachineError | AssertionError e) {
          LOG.error("closing a PostgreSQL connection after an internal error", e);
          ClientOutput.closeChannel(channel);
        } finally {
          inputMemory.changeBytes(-getCost(event));
        }
      }
      session.flush();
    } while (continueIfPending());
  }

  private void dispatch(Object event) {
    switch (event) {
      case FrontendMessage message -> session.handleMessage(message);
      case DocfedException failure -> session.terminate(failure);
      case Signal.CHECK_TIMEOUTS -> session.checkTimeouts();
      default -> session.close();
    }
  }

  private synchronized @Nullable Object takeEvent() {
    Object event = inbox.poll();
    if (event != null) {
      queuedBytes -= getCost(event);
    } else if (channel.isActive()) {
      channel.config().setAutoRead(true);
    }
    return event;
  }

  private synchronized boolean continueIfPending() {
    running = !inbox.isEmpty();
    return running;
  }

  private static int getCost(Object event) {
    return event instanceof FrontendMessage message ? message.estimateBytes() : 0;
  }
}
