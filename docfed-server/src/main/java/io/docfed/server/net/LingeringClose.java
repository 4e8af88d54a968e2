package io.docfed.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection in stages, as in RFC 9112, section 9.6. Closing a socket that still receives
 * input resets the connection, and a client that is still sending then never reads the response.
 *
 * <p>The output is shut down, the protocol's handlers are removed, which releases their resources,
 * and the input is discarded until the client closes or TIMEOUT expires.
 */
@SuppressWarnings("FutureReturnValueIgnored") // After any failure, the timeout closes the channel.
public final class LingeringClose extends ChannelInboundHandlerAdapter {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final DuplexChannel channel;

  private LingeringClose(DuplexChannel channel) {
    this.channel = channel;
  }

  /** Must be called on the event loop, once the socket has taken the last output. Idempotent. */
  public static void closeChannel(Channel channel) {
    if (channel.isActive() && channel.pipeline().get(LingeringClose.class) == null) {
      channel.pipeline().addFirst(new LingeringClose((DuplexChannel) channel));
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(
                () -> ClientOutput.closeChannel(channel), TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> timeout.cancel(false));
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    // A separate task, because the handlers to remove may be on the stack.
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> channel.eventLoop().execute(this::shutDownOutput));
  }

  private void shutDownOutput() {
    if (!channel.isActive()) {
      return;
    }
    channel.shutdownOutput();
    ChannelPipeline pipeline = channel.pipeline();
    while (!equals(pipeline.last())) {
      pipeline.removeLast();
    }
    channel.config().setAutoRead(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ClientOutput.closeAfterFailure(channel, cause);
  }
}
