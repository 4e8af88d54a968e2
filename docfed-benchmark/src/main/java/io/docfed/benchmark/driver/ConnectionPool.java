package io.docfed.benchmark.driver;

import io.docfed.benchmark.check.WrongAnswerException;
import io.docfed.benchmark.report.Completion;
import io.docfed.benchmark.report.Outcome;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Keep-alive connections on one event loop, each with at most one request. Connections are used
 * round-robin, or the least busy mediator of the next few is chosen. A request waits when all are
 * busy, and a lost connection is reopened. Like a load balancer, a pool that chooses checks a
 * mediator's health before it returns to it. Confined to its loop.
 */
final class ConnectionPool {
  private static final int MAX_RESPONSE_BYTES = 64 << 20;
  private static final int MAX_READ_BYTES = 256 << 10;
  private static final long RECONNECT_DELAY_MILLIS = 500;

  private static final long MISS_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int BALANCED_CANDIDATE_COUNT = 3;

  private final Map<URI, MediatorLoad> loadsByMediator = new HashMap<>();
  private final int candidateCount;
  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final long timeoutNanos;
  private final Compression compression;
  private final List<Client> clients = new ArrayList<>();
  private final Deque<Client> idleClients = new ArrayDeque<>();
  private final Deque<Exchange> waitingExchanges = new ArrayDeque<>();
  private byte[] responseBytes = new byte[MAX_READ_BYTES];
  private int unfinishedCount;
  private boolean closed;

  /** {@code bootstrap} names the channel type; its group is the pool's loop. */
  ConnectionPool(EventLoop loop, Bootstrap bootstrap, LoadSettings settings) {
    this.loop = loop;
    this.bootstrap =
        bootstrap
            .clone(loop)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(4096, 65_536, MAX_READ_BYTES));
    timeoutNanos = settings.timeout().toNanos();
    compression = settings.compression();
    candidateCount = settings.balancesLoad() ? BALANCED_CANDIDATE_COUNT : 1;
  }

  /** Blocks until the connection is open. The one method that is called from outside the loop. */
  void addConnection(URI mediator, String authorization) throws IOException {
    Client client = new Client(mediator, authorization);
    loop.execute(() -> clients.add(client));
    ChannelFuture connecting = client.openChannel().awaitUninterruptibly();
    if (!connecting.isSuccess()) {
      throw new IOException(
          "cannot connect to " + mediator + ": " + connecting.cause().getMessage(),
          connecting.cause());
    }
  }

  void submitExchange(Exchange exchange) {
    unfinishedCount++;
    Client client = takeIdleClient();
    if (client == null) {
      waitingExchanges.add(exchange);
    } else {
      client.sendRequest(exchange);
    }
  }

  private @Nullable Client takeIdleClient() {
    Client best = idleClients.poll();
    for (int count = 1; best != null && count < candidateCount && !idleClients.isEmpty(); count++) {
      Client skipped = idleClients.remove();
      if (skipped.getLoad().getCost() < best.getLoad().getCost()) {
        Client previous = best;
        best = skipped;
        skipped = previous;
      }
      skipped.getLoad().recordSkip();
      idleClients.add(skipped);
    }
    return best;
  }

  boolean hasUnfinishedExchanges() {
    return unfinishedCount > 0;
  }

  /** Ends the requests that are past the timeout, and closes their connections to cancel them. */
  void expireExchanges() {
    long now = System.nanoTime();
    while (!waitingExchanges.isEmpty()
        && now - waitingExchanges.element().scheduledTime > timeoutNanos) {
      unfinishedCount--;
      waitingExchanges
          .remove()
          .recordCompletion(
              now, now, Completion.ofMiss(Outcome.LATE, "no free connection within the timeout"));
    }
    for (Client client : clients) {
      if (client.exchange != null && now - client.exchange.scheduledTime > timeoutNanos) {
        client.failExchange(Outcome.LATE, "no response within the timeout");
      }
    }
  }

  /** Stops reconnecting. The channels close with the event loop. */
  void close() {
    closed = true;
  }

  /** Decodes the body into responseBytes, and returns its length. */
  private int readBody(FullHttpResponse response) throws IOException {
    try (InputStream body =
        Compression.decodeBody(
            response.headers().get(HttpHeaderNames.CONTENT_ENCODING),
            new ByteBufInputStream(response.content()))) {
      int length = body.readNBytes(responseBytes, 0, responseBytes.length);
      while (length == responseBytes.length) {
        responseBytes = Arrays.copyOf(responseBytes, 2 * length);
        length += body.readNBytes(responseBytes, length, length);
      }
      return length;
    }
  }

  /** One client's successive channels. */
  private final class Client {
    private final URI mediator;
    private final String authorization;
    private @Nullable Channel channel;
    private @Nullable Exchange exchange;
    private long sentTime;
    private boolean needsHealthCheck;

    Client(URI mediator, String authorization) {
      this.mediator = mediator;
      this.authorization = authorization;
    }

    MediatorLoad getLoad() {
      return loadsByMediator.computeIfAbsent(mediator, _ -> new MediatorLoad());
    }

    ChannelFuture openChannel() {
      ChannelFuture connecting =
          bootstrap
              .clone()
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) throws NoSuchAlgorithmException {
                      if (mediator.getScheme().equals("https")) {
                        newChannel.pipeline().addLast(createTlsHandler(mediator));
                      }
                      newChannel
                          .pipeline()
                          .addLast(
                              new HttpClientCodec(4096, 8192, MAX_READ_BYTES),
                              new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                              new ResponseHandler());
                    }
                  })
              .connect(mediator.getHost(), mediator.getPort());
      return connecting.addListener(
          result -> {
            if (result.isSuccess()) {
              channel = connecting.channel();
              if (needsHealthCheck) {
                sendHealthCheck(connecting.channel());
              } else {
                takeNextExchange();
              }
            } else {
              scheduleReconnect();
            }
          });
    }

    private void sendHealthCheck(Channel connected) {
      FullHttpRequest request =
          new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/health");
      request.headers().set(HttpHeaderNames.HOST, mediator.getAuthority());
      var _ = connected.writeAndFlush(request, connected.voidPromise());
    }

    void sendRequest(Exchange next) {
      exchange = next;
      getLoad().recordStart();
      next.mediatorAddress = mediator.getAuthority();
      byte[] body = next.beginRequest();
      FullHttpRequest request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1, HttpMethod.POST, next.getPath(), Unpooled.wrappedBuffer(body));
      request
          .headers()
          .set(HttpHeaderNames.HOST, mediator.getAuthority())
          .set(HttpHeaderNames.AUTHORIZATION, authorization)
          .set(HttpHeaderNames.ACCEPT_ENCODING, compression.getCoding())
          .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
      sentTime = System.nanoTime();
      Channel current = Objects.requireNonNull(channel);
      var _ = current.writeAndFlush(request, current.voidPromise());
    }

    /** Also abandons the channel, whose further events are ignored. */
    void failExchange(Outcome outcome, String detail) {
      Channel failed = channel;
      channel = null;
      if (exchange == null) {
        idleClients.remove(this);
      } else {
        finishExchange(
            System.nanoTime(), Completion.ofMiss(outcome, mediator.getAuthority() + ": " + detail));
      }
      if (failed != null) {
        var _ = failed.close();
        scheduleReconnect();
      }
    }

    private void scheduleReconnect() {
      needsHealthCheck = candidateCount > 1;
      if (!closed) {
        Runnable reconnect =
            () -> {
              var _ = openChannel();
            };
        var _ = loop.schedule(reconnect, RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      }
    }

    private void takeNextExchange() {
      Exchange next = waitingExchanges.poll();
      if (next == null) {
        idleClients.add(this);
      } else {
        sendRequest(next);
      }
    }

    private void finishExchange(long completionTime, Completion completion) {
      Exchange finished = Objects.requireNonNull(exchange);
      exchange = null;
      unfinishedCount--;
      // A mediator that fails quickly must not attract requests.
      getLoad()
          .recordEnd(
              completion.outcome() == Outcome.OK
                  ? completionTime - sentTime
                  : Math.max(completionTime - sentTime, MISS_PENALTY_NANOS));
      finished.recordCompletion(sentTime, completionTime, completion);
    }

    private void handleResponse(FullHttpResponse response) {
      if (needsHealthCheck && !response.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
        needsHealthCheck = false;
        takeNextExchange();
        return;
      }
      if (exchange == null || response.decoderResult().isFailure()) {
        failExchange(Outcome.DISCONNECTED, "truncated or malformed HTTP response");
        return;
      }
      int length;
      try {
        length = readBody(response);
      } catch (IOException e) {
        failExchange(Outcome.WRONG, "cannot decompress the body: " + e.getMessage());
        return;
      }
      long completionTime = System.nanoTime();
      Completion completion;
      try {
        completion = exchange.checkResponse(response.status().code(), responseBytes, length);
      } catch (WrongAnswerException e) {
        completion = Completion.ofMiss(Outcome.WRONG, e.getMessage() + " in " + exchange);
      }
      finishExchange(completionTime, completion);
      if (HttpUtil.isKeepAlive(response)) {
        takeNextExchange();
      } else {
        failExchange(Outcome.DISCONNECTED, "closed by the server");
      }
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
      @Override
      protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        if (context.channel().equals(channel)) {
          handleResponse(response);
        }
      }

      @Override
      public void channelInactive(ChannelHandlerContext context) {
        if (!closed && context.channel().equals(channel)) {
          failExchange(Outcome.DISCONNECTED, "closed by the server");
        }
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (context.channel().equals(channel)) {
          failExchange(Outcome.DISCONNECTED, cause.toString());
        }
      }
    }
  }

  private static SslHandler createTlsHandler(URI mediator) throws NoSuchAlgorithmException {
    SSLEngine engine =
        SSLContext.getDefault().createSSLEngine(mediator.getHost(), mediator.getPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    SslHandler handler = new SslHandler(engine);
    // Thousands of connections are open concurrently, and each request has its own timeout.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }
}
