package io.docfed.rpc;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Supplier;

/** Creates the TLS handlers of connections whose writers batch their own output. */
public final class TlsHandlers {
  private TlsHandlers() {}

  public static SslHandler createServerHandler(Supplier<SslContext> context, Channel channel) {
    return disableCoalescing(context.get().newHandler(channel.alloc()));
  }

  static SslHandler createClientHandler(
      Supplier<SslContext> context, Channel channel, String host, int port) {
    return disableCoalescing(context.get().newHandler(channel.alloc(), host, port));
  }

  /**
   * By default, Netty copies small writes together, encrypts 16 KiB into each new buffer, and makes
   * a system call for every 64 KiB. This encrypts each write into one buffer.
   */
  private static SslHandler disableCoalescing(SslHandler handler) {
    handler.setWrapDataSize(0);
    return handler;
  }
}
