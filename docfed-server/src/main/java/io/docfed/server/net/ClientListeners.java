package io.docfed.server.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** The sockets on which a mediator accepts clients, their connections and their event loops. */
public final class ClientListeners implements AutoCloseable {
  public static final int MAX_CONNECTIONS = 20_000;
  private static final int ACCEPT_BACKLOG = 8192;

  private final EventLoopGroup eventLoops;
  private final ChannelGroup serverChannels;
  private final ChannelGroup connections;

  /** The event loops are paced by requestCount, the number of running requests. */
  public ClientListeners(int threadCount, IntSupplier requestCount) {
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("client-io", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
          @Override
          protected IoEventLoop newChild(
              Executor executor, IoHandlerFactory factory, Object... unused) {
            return new PacedEventLoop(this, executor, factory, requestCount);
          }
        };
    serverChannels = new DefaultChannelGroup(eventLoops.next(), true);
    connections = new DefaultChannelGroup(eventLoops.next(), true);
  }

  /** Listens on the address and returns the bound port, which differs if 0 was asked for. */
  public int listen(InetSocketAddress address, Consumer<ChannelPipeline> protocol)
      throws IOException {
    ChannelFactory<ServerSocketChannel> factory =
        Epoll.isAvailable() ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoops)
            .channelFactory(factory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (connections.size() >= MAX_CONNECTIONS) {
                      ClientOutput.closeChannel(channel);
                    } else {
                      connections.add(channel);
                      protocol.accept(channel.pipeline());
                    }
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for clients on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause()),
          bound.cause());
    }
    serverChannels.add(bound.channel());
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /** Closes the listening sockets and keeps the open connections. */
  @SuppressWarnings("FutureReturnValueIgnored") // The returned future is complete.
  public void stopAccepting() {
    serverChannels.close().awaitUninterruptibly();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The returned futures are complete.
  public void close() {
    stopAccepting();
    connections.close().awaitUninterruptibly();
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
