package io.docfed.rpc;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;

/** A listening socket and the connections that it accepted. */
public final class RpcServer implements AutoCloseable {
  private final Channel listener;
  private final ChannelGroup connections;

  RpcServer(Channel listener, ChannelGroup connections) {
    this.listener = listener;
    this.connections = connections;
  }

  /**
   * Cancels each running call without answering it, and dispatches its request again. A stream that
   * has begun fails instead. Returns once no earlier handler can answer any more.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The returned future is complete.
  public void restartCalls() {
    for (Channel channel : connections) {
      ServerConnection connection = channel.pipeline().get(ServerConnection.class);
      if (connection != null) {
        channel.eventLoop().submit(connection::restartCalls).awaitUninterruptibly();
      }
    }
  }

  /** Stops listening and closes all connections, which cancels their calls. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The returned futures are complete.
  public void close() {
    if (listener.isOpen()) {
      listener.close().awaitUninterruptibly();
      connections.close().awaitUninterruptibly();
    }
  }
}
