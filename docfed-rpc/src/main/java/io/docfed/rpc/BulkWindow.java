package io.docfed.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;

/**
 * Bounds the bytes that a bulk transfer has in flight. TCP otherwise fills the queue of the slowest
 * link with megabytes, and every small message waits behind them. A transfer that is limited by its
 * window also yields bandwidth whenever that queue grows. journal/bulk-pacing.md has the
 * measurements.
 */
public final class BulkWindow {
  private static final int MIN_BUFFER_BYTES = 96 << 10;

  /** The default of Linux's net.core.wmem_max, above which a size has no effect. */
  private static final int MAX_BUFFER_BYTES = 208 << 10;

  /** Linux doubles the size that it is given, so this allows about 100 MB/s. */
  private static final int BUFFER_BYTES_PER_MICROSECOND = 50;

  /** A peer that is further away keeps the kernel's window, which it needs for any throughput. */
  private static final long MAX_ROUND_TRIP_MICROS = 8000;

  private final Channel channel;

  /** Confined to the channel's event loop. */
  private long roundTripMicros = Long.MAX_VALUE;

  /** Measures the round trip, so create it before the transfer can lengthen that. */
  public BulkWindow(Channel channel) {
    this.channel = channel;
    if (channel instanceof EpollSocketChannel socket && !isLocal(socket)) {
      runIfActive(() -> roundTripMicros = socket.tcpInfo().rtt());
    }
  }

  /** Limits the send buffer for the rest of the connection, if the peer is on a nearby machine. */
  public void limitSendBuffer() {
    runIfActive(
        () -> {
          if (roundTripMicros <= MAX_ROUND_TRIP_MICROS) {
            long byteCount = roundTripMicros * BUFFER_BYTES_PER_MICROSECOND;
            channel
                .config()
                .setOption(
                    ChannelOption.SO_SNDBUF,
                    Math.clamp(byteCount, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
          }
        });
  }

  private void runIfActive(Runnable action) {
    if (channel.isActive()) {
      channel
          .eventLoop()
          .execute(
              () -> {
                if (channel.isActive()) {
                  action.run();
                }
              });
    }
  }

  /** Returns whether both ends of the connection are on this machine. */
  static boolean isLocal(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        && channel.localAddress() instanceof InetSocketAddress local
        && (remote.getAddress().isLoopbackAddress()
            || remote.getAddress().equals(local.getAddress()));
  }
}
