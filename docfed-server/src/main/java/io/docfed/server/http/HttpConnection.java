package io.docfed.server.http;

import static java.util.Objects.requireNonNull;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.server.auth.Tokens;
import io.docfed.server.net.ClientOutput;
import io.docfed.server.net.LingeringClose;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Client;
import io.docfed.server.request.Operation;
import io.docfed.server.request.RequestTracker;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Takes one connection's requests in order, through routing, authentication and admission, and
 * starts their handlers. Confined to the connection's event loop, and never blocks.
 *
 * <p>A refusal for overload is answered here, without a thread and without parsing the body.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {

  private static final String BEARER_PREFIX = "Bearer ";
  private static final int MAX_IDLE_CHECKS = 30;

  /** A refused body of up to this size is discarded, and its connection stays usable. */
  private static final long MAX_DISCARDED_BYTES = 256 << 20;

  /**
   * The decoder keeps a buffer for the longest line until the connection closes, so a larger head
   * without a valid token is the connection's last.
   */
  private static final int MAX_ANONYMOUS_KEEP_ALIVE_HEAD_BYTES = 2048;

  private enum State {
    AWAITING_REQUEST,
    AUTHENTICATING,
    RECEIVING_BODY,
    AWAITING_RESPONSE,
    CLOSED
  }

  private final HttpProtocol protocol;
  private final Channel channel;
  private final Client client;
  private final Queue<HttpObject> backlog = new ArrayDeque<>();
  private State state = State.AWAITING_REQUEST;
  private @Nullable Exchange exchange;
  private @Nullable RequestBody body;
  private final ReceiveTimer receiveTimer;
  private boolean hasUndecodedInput;
  private boolean processing;
  private long discardedBytes;
  private int idleCheckCount;

  HttpConnection(HttpProtocol protocol, Channel channel) {
    this.protocol = protocol;
    this.channel = channel;
    client = new Client("http", ClientOutput.formatRemoteAddress(channel));
    receiveTimer = new ReceiveTimer(channel, protocol.unauthenticated);
  }

  /** Returns a handler to precede the decoder, which does not report an incomplete head. */
  ChannelHandler createInputObserver() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        hasUndecodedInput = true;
        context.fireChannelRead(message);
      }
    };
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    startReceiveTimer();
  }

  private void startReceiveTimer() {
    if (body instanceof BufferedBody && state == State.RECEIVING_BODY) {
      receiveTimer.startForBody();
    } else if (state == State.AWAITING_REQUEST && hasUndecodedInput) {
      receiveTimer.startForHead();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.CLOSED || !(message instanceof HttpObject object)) {
      ReferenceCountUtil.release(message);
      return;
    }
    hasUndecodedInput = false;
    backlog.add(object);
    processBacklog();
  }

  private void processBacklog() {
    if (processing) {
      return;
    }
    processing = true;
    try {
      while (!backlog.isEmpty() && canAcceptInput()) {
        HttpObject message = backlog.remove();
        try {
          processMessage(message);
        } finally {
          ReferenceCountUtil.release(message);
        }
      }
    } finally {
      processing = false;
    }
    // Reading continues while a handler runs, because that is how a disconnect is detected.
    channel.config().setAutoRead(backlog.isEmpty());
  }

  private boolean canAcceptInput() {
    return state == State.AWAITING_REQUEST
        || (state == State.RECEIVING_BODY && (body == null || body.hasCapacity()));
  }

  private void processMessage(HttpObject message) {
    if (message instanceof HttpRequest request) {
      receiveHead(request);
    } else if (message.decoderResult().isFailure()) {
      close();
    } else if (message instanceof HttpContent content) {
      receiveContent(content);
    }
  }

  private void receiveHead(HttpRequest head) {
    receiveTimer.stop();
    Router.Match match = protocol.router.findRoute(head.method(), head.uri());
    if (head.decoderResult().isFailure()) {
      HttpUtil.setKeepAlive(head, false);
      openExchange(head, match, RequestTracker.ANONYMOUS, describeDecodingFailure(head));
      return;
    }
    if (match.route().role() == null) {
      openExchange(head, match, RequestTracker.ANONYMOUS, null);
      return;
    }
    String token = findToken(head);
    if (token == null) {
      DocfedException refusal =
          new DocfedException(
              ErrorCode.UNAUTHENTICATED, "the header \"Authorization: Bearer TOKEN\" is required");
      openExchange(head, match, RequestTracker.ANONYMOUS, refusal);
      return;
    }
    Principal principal = protocol.authenticator.findCached(token);
    if (principal != null) {
      openExchange(head, match, principal, null);
    } else {
      state = State.AUTHENTICATING;
      Thread.startVirtualThread(() -> authenticate(head, match, token));
    }
  }

  private static @Nullable String findToken(HttpRequest head) {
    String header = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? header.substring(BEARER_PREFIX.length()).strip()
        : null;
  }

  private static DocfedException describeDecodingFailure(HttpRequest head) {
    return head.decoderResult().cause() instanceof TooLongFrameException tooLong
        ? new DocfedException(ErrorCode.LIMIT_EXCEEDED, String.valueOf(tooLong.getMessage()))
        : new DocfedException(ErrorCode.INVALID_REQUEST, "the request is not valid HTTP/1.1");
  }

  private void authenticate(HttpRequest head, Router.Match match, String token) {
    try {
      Principal principal = protocol.authenticator.authenticate(token);
      resumeOnEventLoop(() -> openExchange(head, match, principal, null));
    } catch (RuntimeException e) {
      resumeOnEventLoop(() -> openExchange(head, match, RequestTracker.ANONYMOUS, e));
    }
  }

  private void resumeOnEventLoop(Runnable step) {
    channel
        .eventLoop()
        .execute(
            () -> {
              if (state != State.CLOSED) {
                step.run();
                processBacklog();
                startReceiveTimer();
              }
            });
  }

  private void openExchange(
      HttpRequest head,
      Router.Match match,
      Principal principal,
      @Nullable RuntimeException refusal) {
    Route route = match.route();
    ActiveRequest request =
        protocol.tracker.begin(
            route.operation(), principal, client, head.headers().get("traceparent"));
    request.describe(head.method() + " " + Tokens.redactUri(head.uri()), List.of());
    boolean isAnonymous = principal.equals(RequestTracker.ANONYMOUS);
    request.setToken(isAnonymous ? null : findToken(head));
    if (isAnonymous && mayRetainMemory(head)) {
      HttpUtil.setKeepAlive(head, false);
    }
    Exchange opened = new Exchange(protocol, channel, head, match, request, this::finishExchange);
    exchange = opened;
    state = State.RECEIVING_BODY;
    discardedBytes = 0;
    boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
    try {
      if (refusal != null) {
        throw refusal;
      }
      checkRole(route, principal);
      body = isAnonymous ? null : createBody(head, route, request);
    } catch (RuntimeException e) {
      if (expectsContinue) {
        // The client may or may not send the body, so the next request cannot be located.
        HttpUtil.setKeepAlive(head, false);
        state = State.AWAITING_RESPONSE;
      } else if (head.decoderResult().isFailure()) {
        state = State.AWAITING_RESPONSE;
      }
      opened.sendFailure(e);
      return;
    }
    if (expectsContinue) {
      HttpResponse proceed =
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE);
      ClientOutput.write(channel, List.of(proceed), _ -> {});
    }
    if (body instanceof StreamedBody streamed) {
      opened.startHandler(streamed);
    } else if (isAnonymous) {
      // No endpoint without a token takes a body, so it is discarded.
      opened.startHandler(new BufferedBody(0, 0, request, protocol.incompleteBodyBytes));
    }
  }

  /** A chunked body can end with trailers, which the decoder holds like headers. */
  private static boolean mayRetainMemory(HttpRequest head) {
    return HttpUtil.isTransferEncodingChunked(head)
        || (head.decoderResult() instanceof HttpMessageDecoderResult sizes
            && sizes.totalSize() > MAX_ANONYMOUS_KEEP_ALIVE_HEAD_BYTES);
  }

  private RequestBody createBody(HttpRequest head, Route route, ActiveRequest request) {
    long declaredBytes = HttpUtil.getContentLength(head, 0L);
    if (route.streamsBody()
        && (declaredBytes > BufferedBody.MAX_BYTES || HttpUtil.isTransferEncodingChunked(head))) {
      request.getTicket().reserveMemoryNow(StreamedBody.MAX_QUEUED_BYTES);
      return new StreamedBody(() -> resumeOnEventLoop(() -> {}));
    }
    return new BufferedBody(
        declaredBytes,
        route.operation() == Operation.QUERY
            ? BufferedBody.MAX_QUERY_BYTES
            : BufferedBody.MAX_BYTES,
        request,
        protocol.incompleteBodyBytes);
  }

  private static void checkRole(Route route, Principal principal) {
    Role required = route.role();
    if (required != null && !principal.role().includes(required)) {
      throw new DocfedException(
          ErrorCode.FORBIDDEN,
          "%s %s needs the role %s"
              .formatted(route.method(), route.path(), required.name().toLowerCase(Locale.ROOT)));
    }
  }

  private void receiveContent(HttpContent content) {
    boolean isLast = content instanceof LastHttpContent;
    if (isLast) {
      state = exchange == null ? State.AWAITING_REQUEST : State.AWAITING_RESPONSE;
    }
    RequestBody target = body;
    if (target == null) {
      discardedBytes += content.content().readableBytes();
      if (discardedBytes > MAX_DISCARDED_BYTES && exchange == null) {
        closeAfterResponse();
      }
      return;
    }
    Exchange current = requireNonNull(exchange);
    try {
      target.append(content.content(), isLast);
      if (isLast && target instanceof BufferedBody) {
        if (current.request().getOperation().isAdmissionControlled()) {
          current.request().getTicket().enqueue();
        }
        detachBody();
        current.startHandler(target);
      }
    } catch (DocfedException e) {
      detachBody();
      current.sendFailure(e);
    }
  }

  private void detachBody() {
    if (body instanceof BufferedBody buffered) {
      buffered.endReception();
    }
    body = null;
    receiveTimer.stop();
  }

  /** Called once the socket has taken the whole response, or has failed. */
  private void finishExchange(boolean keepAlive) {
    exchange = null;
    body = null;
    if (!keepAlive) {
      closeAfterResponse();
    } else if (state == State.AWAITING_RESPONSE) {
      state = State.AWAITING_REQUEST;
    }
    processBacklog();
    startReceiveTimer();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      idleCheckCount = idle.isFirst() ? 1 : idleCheckCount + 1;
      if ((state == State.RECEIVING_BODY && backlog.isEmpty())
          || (state == State.AWAITING_REQUEST && idleCheckCount >= MAX_IDLE_CHECKS)) {
        close();
      }
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    state = State.CLOSED;
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    if (body != null) {
      body.abort();
    }
    detachBody();
    if (exchange != null) {
      exchange.abandon();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    state = State.CLOSED;
    ClientOutput.closeAfterFailure(channel, cause);
  }

  private void closeAfterResponse() {
    state = State.CLOSED;
    LingeringClose.closeChannel(channel);
  }

  private void close() {
    state = State.CLOSED;
    ClientOutput.closeChannel(channel);
  }
}
