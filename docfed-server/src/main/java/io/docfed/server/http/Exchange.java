package io.docfed.server.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.Principal;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonSink;
import io.docfed.planner.sql.SqlException;
import io.docfed.rpc.BulkWindow;
import io.docfed.rpc.QueryId;
import io.docfed.server.json.Json;
import io.docfed.server.json.JsonFields;
import io.docfed.server.net.ClientOutput;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Operation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request and its response, as a handler sees them.
 *
 * <p>The handler appends the body to {@link #buffer} and returns. A body that never fills a chunk
 * is sent in one write with its length; a larger one is chunked. If the handler throws before the
 * first chunk the client gets an error response, and after it the connection is aborted.
 */
public final class Exchange implements JsonSink {
  private static final AsciiString QUERY_ID_HEADER = AsciiString.cached("docfed-query-id");
  private static final AsciiString CONTENT_TYPE_OPTIONS =
      AsciiString.cached("x-content-type-options");
  private static final AsciiString NOSNIFF = AsciiString.cached("nosniff");

  /** The rest of a larger body is a bulk transfer. */
  private static final long MAX_INTERACTIVE_BYTES = 4 << 20;

  private final HttpProtocol protocol;
  private final Channel channel;
  private final HttpRequest head;
  private final Router.Match match;
  private final ActiveRequest request;
  private final Consumer<Boolean> completionListener;
  private final ClientOutput output;
  private final HttpHeaders headers = new DefaultHttpHeaders();
  private HttpResponseStatus status = HttpResponseStatus.OK;
  private @Nullable RequestBody body;
  private @Nullable ByteWriter buffer;
  private @Nullable ContentEncoder encoder;
  private @Nullable BulkWindow bulkWindow;
  private long sentBodyBytes;
  private boolean keepAlive;
  private volatile boolean isAbortConfirmed;

  Exchange(
      HttpProtocol protocol,
      Channel channel,
      HttpRequest head,
      Router.Match match,
      ActiveRequest request,
      Consumer<Boolean> completionListener) {
    this.protocol = protocol;
    this.channel = channel;
    this.head = head;
    this.match = match;
    this.request = request;
    this.completionListener = completionListener;
    output = new ClientOutput(channel);
  }

  public ActiveRequest request() {
    return request;
  }

  public Principal getPrincipal() {
    return request.getPrincipal();
  }

  /**
   * Throws unless the token still grants what it granted when the head arrived. A client can delay
   * its body, so a handler calls this just before it changes anything. May block.
   */
  public void checkAccess() {
    String token = request.findToken();
    if (token != null && !protocol.authenticator.authenticate(token).equals(getPrincipal())) {
      throw new DocfedException(
          ErrorCode.FORBIDDEN,
          "the role or policy of user %s changed during the request; send it again"
              .formatted(getPrincipal().name()));
    }
  }

  public String getPathParameter(int index) {
    return match.pathParameters().get(index);
  }

  /** Returns the query string's parameters, after checking that it has only the given ones. */
  public JsonFields getQueryParameters(String... knownNames) {
    ObjectNode object = Json.createObject();
    match
        .queryParameters()
        .forEach(
            (name, values) -> {
              String value = values.getLast();
              if (value.equals("true") || value.equals("false")) {
                object.put(name, Boolean.parseBoolean(value));
              } else {
                object.put(name, value);
              }
            });
    return new JsonFields(object, List.of(knownNames));
  }

  public @Nullable String findRequestHeader(String name) {
    return head.headers().get(name);
  }

  public byte[] getBody() {
    return ((BufferedBody) requireNonNull(body)).getBytes();
  }

  /** Throws LIMIT_EXCEEDED if the body is larger than any request but a cursor may be. */
  public void checkOrdinaryBodySize() {
    BufferedBody.checkSize(getBody().length, BufferedBody.MAX_BYTES);
  }

  /** Returns whether reading the body may wait for the client. */
  public boolean hasStreamedBody() {
    return body instanceof StreamedBody;
  }

  public InputStream getBodyStream() {
    return body instanceof StreamedBody streamed ? streamed : new ByteArrayInputStream(getBody());
  }

  /** Returns the response body as a stream, which need not be closed. */
  public OutputStream asOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) {
        getBuffer().writeByte(value);
        flushIfFull();
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        getBuffer().writeBytes(bytes, offset, length);
        flushIfFull();
      }
    };
  }

  public void setStatus(int code) {
    status = HttpResponseStatus.valueOf(code);
  }

  public void setHeader(CharSequence name, CharSequence value) {
    headers.set(name, value);
  }

  /** Records that the commit log has aborted the amendment, which a 5xx response then states. */
  public void confirmAbort() {
    isAbortConfirmed = true;
  }

  /** Appends a value to the response body as JSON. */
  public void writeJson(Object value) {
    getBuffer().writeBytes(Json.encode(value));
  }

  @Override
  public ByteWriter getBuffer() {
    if (buffer == null) {
      buffer = protocol.buffers.acquire();
    }
    return buffer;
  }

  @Override
  public void flushIfFull() {
    ByteWriter content = getBuffer();
    if (content.size() >= ClientOutput.CHUNK_BYTES) {
      request.awaitAudit();
      boolean isFirst = !output.hasStarted();
      if (isFirst) {
        bulkWindow = new BulkWindow(channel);
        startEncoder();
      }
      output.writeChunk(
          content,
          request.getTicket(),
          requireNonNull(request.findContext()).getDeadline(),
          () -> {
            Object message = new DefaultHttpContent(encodeBuffer(selectChunkFlush()));
            return isFirst ? List.of(createChunkedHead(), message) : List.of(message);
          });
    }
  }

  /** Sends a small part of an open-ended body, uncompressed. The request needs no slot for it. */
  public void sendNow(byte[] content) {
    request.awaitAudit();
    Object message = new DefaultHttpContent(Unpooled.wrappedBuffer(content));
    output.writeAndAwait(
        output.hasStarted() ? List.of(message) : List.of(createChunkedHead(), message),
        requireNonNull(request.findContext()).getDeadline());
  }

  private void startEncoder() {
    headers.set(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING);
    encoder =
        ContentEncoder.negotiateEncoder(head.headers().getAll(HttpHeaderNames.ACCEPT_ENCODING));
    if (encoder != null) {
      headers.set(HttpHeaderNames.CONTENT_ENCODING, encoder.getName());
    }
  }

  /** Several threads compress a page of a search. A bulk transfer gets only its own. */
  private ContentEncoder.Flush selectChunkFlush() {
    return request.getOperation() == Operation.QUERY && !request.getTicket().isBulk()
        ? ContentEncoder.Flush.NONE
        : ContentEncoder.Flush.CHUNK;
  }

  private ByteBuf encodeBuffer(ContentEncoder.Flush flush) {
    ByteBuf content = ClientOutput.drainBuffer(channel, getBuffer());
    ByteBuf encoded = encoder == null ? content : encoder.encodeChunk(content, flush);
    if (bulkWindow != null && sentBodyBytes > MAX_INTERACTIVE_BYTES) {
      bulkWindow.limitSendBuffer();
      bulkWindow = null;
    }
    sentBodyBytes += encoded.readableBytes();
    return encoded;
  }

  void startHandler(RequestBody received) {
    body = received;
    Thread.startVirtualThread(() -> request.runInScope(this::runHandler));
  }

  /** Reports that the connection closed. */
  void abandon() {
    request.cancel();
    if (body == null) {
      request.finish();
    }
  }

  private void runHandler() {
    try {
      checkAccess();
      match.route().handler().handle(this);
      request.auditOutcomeOfChange();
      int byteCount = getBuffer().size();
      if (!output.hasStarted() && byteCount >= ContentEncoder.MIN_BODY_BYTES) {
        startEncoder();
      }
      ByteBuf content = encodeBuffer(ContentEncoder.Flush.END);
      releaseBuffers();
      try {
        request.awaitAudit();
      } catch (RuntimeException | Error e) {
        content.release();
        throw e;
      }
      sendLast(content, byteCount);
    } catch (IOException e) {
      sendFailure(
          e.getCause() instanceof DocfedException cause
              ? cause
              : new DocfedException(
                  ErrorCode.INVALID_REQUEST, "cannot read the body: " + e.getMessage()));
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError | AssertionError e) {
      sendFailure(e);
    } finally {
      releaseBuffers();
    }
  }

  private void releaseBuffers() {
    if (encoder != null) {
      encoder.close();
      encoder = null;
    }
    if (buffer != null) {
      protocol.buffers.release(buffer);
      buffer = null;
    }
  }

  void sendFailure(Throwable cause) {
    DocfedException failure = request.enqueueFailure(cause);
    if (channel.eventLoop().inEventLoop() && request.isAuditPending()) {
      Thread.startVirtualThread(() -> sendError(request.awaitFailureAudit(failure)));
    } else {
      request.auditOutcomeOfChange();
      sendError(request.awaitFailureAudit(failure));
    }
  }

  private void sendError(DocfedException failure) {
    // Stops the subqueries that are still in flight.
    request.cancel();
    if (output.hasStarted()) {
      request.finish();
      ClientOutput.closeChannel(channel);
      return;
    }
    headers.clear();
    if (request.getOperation() == Operation.AMENDMENT
        && failure.getCode().getHttpStatus() >= HttpResponseStatus.INTERNAL_SERVER_ERROR.code()
        && !isAbortConfirmed) {
      // This or an earlier attempt with the same id may have committed.
      status = HttpResponseStatus.ACCEPTED;
      sendJson(Json.createObject().put("status", "pending"));
      return;
    }
    setStatus(failure.getCode().getHttpStatus());
    if (failure.getCode() == ErrorCode.OVERLOADED) {
      headers.set(HttpHeaderNames.RETRY_AFTER, "1");
    } else if (failure.getCode() == ErrorCode.UNAUTHENTICATED) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    ObjectNode response = Json.createObject();
    if (request.getOperation() == Operation.AMENDMENT) {
      response.put("status", "aborted");
    }
    ObjectNode error =
        response
            .putObject("error")
            .put("code", failure.getCode().name())
            .put("message", failure.getMessage())
            .putPOJO("unreachable_sources", failure.getUnreachableSources());
    if (failure instanceof SqlException positioned) {
      error.put("position", positioned.getPosition());
    }
    sendJson(response);
  }

  private void sendJson(ObjectNode response) {
    byte[] content = Json.encode(response);
    sendLast(Unpooled.wrappedBuffer(content), content.length);
  }

  private void sendLast(ByteBuf content, int decodedByteCount) {
    request.getTicket().finishWork(decodedByteCount);
    Object message;
    if (output.hasStarted()) {
      message = new DefaultLastHttpContent(content);
    } else {
      completeHeaders(HttpUtil.isKeepAlive(head));
      headers.setInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
      message =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, status, content, headers, EmptyHttpHeaders.INSTANCE);
    }
    ClientOutput.write(
        channel,
        List.of(message),
        written -> {
          if (!written) {
            ClientOutput.closeChannel(channel);
          } else if (output.hasStarted() && isDelimitedByClose()) {
            ClientOutput.setResetOnClose(channel, false);
          }
          request.finish();
          completionListener.accept(written && keepAlive);
        });
  }

  /** HTTP/1.0 has no chunks: there the end of the connection is the end of a streamed body. */
  private boolean isDelimitedByClose() {
    return head.protocolVersion().equals(HttpVersion.HTTP_1_0);
  }

  private HttpResponse createChunkedHead() {
    boolean chunked = !isDelimitedByClose();
    if (!chunked) {
      ClientOutput.setResetOnClose(channel, true);
    }
    completeHeaders(chunked && HttpUtil.isKeepAlive(head));
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers);
    HttpUtil.setTransferEncodingChunked(response, chunked);
    return response;
  }

  private void completeHeaders(boolean clientKeepsAlive) {
    keepAlive = clientKeepsAlive && !protocol.tracker.isDraining();
    if (!keepAlive) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!head.protocolVersion().isKeepAliveDefault()) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    if (!headers.contains(HttpHeaderNames.CONTENT_TYPE)) {
      headers.set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    }
    headers.set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    headers.set(CONTENT_TYPE_OPTIONS, NOSNIFF);
    headers.set(QUERY_ID_HEADER, QueryId.format(request.getId()));
  }
}
