package io.docfed.server.http;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.docfed.rpc.TlsHandlers;
import io.docfed.server.auth.Authenticator;
import io.docfed.server.net.BufferPool;
import io.docfed.server.net.UnauthenticatedConnections;
import io.docfed.server.request.RequestTracker;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sets up HTTP connections, and holds what they share. */
public final class HttpProtocol {
  public static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
  public static final int MAX_HEADER_BYTES = 32 << 10;
  static final int IDLE_CHECK_SECONDS = 60;

  final Router router;
  final Authenticator authenticator;
  final RequestTracker tracker;
  final BufferPool buffers = new BufferPool();
  final UnauthenticatedConnections unauthenticated = new UnauthenticatedConnections();

  /** Counts the bytes of incomplete buffered bodies, by user name. */
  final Multiset<String> incompleteBodyBytes = ConcurrentHashMultiset.create();

  private final @Nullable Supplier<SslContext> tls;

  public HttpProtocol(
      List<Route> routes,
      Authenticator authenticator,
      RequestTracker tracker,
      @Nullable Supplier<SslContext> tls) {
    this.router = new Router(routes);
    this.authenticator = authenticator;
    this.tracker = tracker;
    this.tls = tls;
  }

  public void configurePipeline(ChannelPipeline pipeline) {
    if (tls != null) {
      pipeline.addLast(TlsHandlers.createServerHandler(tls, pipeline.channel()));
    }
    HttpConnection connection = new HttpConnection(this, pipeline.channel());
    pipeline.addLast(
        new IdleStateHandler(0, 0, IDLE_CHECK_SECONDS),
        connection.createInputObserver(),
        new HttpServerCodec(
            new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setHeadersFactory(new LimitedHeadersFactory())
                .setTrailersFactory(new LimitedHeadersFactory())
                .setMaxChunkSize(64 << 10)),
        connection);
  }
}
