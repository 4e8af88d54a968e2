package io.docfed.server.http;

import io.docfed.server.net.ClientOutput;
import io.docfed.server.net.UnauthenticatedConnections;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection whose head or buffered body is incomplete for too long, even if bytes keep
 * arriving. Confined to the connection's event loop.
 */
final class ReceiveTimer {
  private static final Duration HEAD_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration BODY_TIMEOUT = Duration.ofMinutes(5);

  private final Channel channel;
  private final UnauthenticatedConnections unauthenticated;
  private @Nullable Future<?> timeout;

  ReceiveTimer(Channel channel, UnauthenticatedConnections unauthenticated) {
    this.channel = channel;
    this.unauthenticated = unauthenticated;
  }

  /** Does nothing if the timer is running. */
  void startForHead() {
    if (timeout == null) {
      scheduleClose(HEAD_TIMEOUT);
      unauthenticated.add(channel);
    }
  }

  /** Does nothing if the timer is running. */
  void startForBody() {
    if (timeout == null) {
      scheduleClose(BODY_TIMEOUT);
    }
  }

  void stop() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
      unauthenticated.remove(channel);
    }
  }

  private void scheduleClose(Duration delay) {
    timeout =
        channel
            .eventLoop()
            .schedule(
                () -> ClientOutput.closeChannel(channel), delay.toNanos(), TimeUnit.NANOSECONDS);
  }
}
