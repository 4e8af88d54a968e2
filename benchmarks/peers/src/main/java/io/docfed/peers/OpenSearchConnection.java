package io.docfed.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.jspecify.annotations.Nullable;

/**
 * One blocking keep-alive connection to OpenSearch on loopback, reopened after a failure. It has no
 * pool and no I/O thread, because the client's CPU time comes from the measured cores.
 */
final class OpenSearchConnection implements Closeable {
  private static final Http1Config CONFIG = Http1Config.custom().setBufferSize(1 << 16).build();

  /** A response with a status other than 2xx. */
  static final class StatusException extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;

    StatusException(int status, String message) {
      super(message);
      this.status = status;
    }

    int getStatus() {
      return status;
    }
  }

  private final int port;
  private final Duration timeout;
  private @Nullable DefaultBHttpClientConnection connection;

  OpenSearchConnection(int port, Duration timeout) {
    this.port = port;
    this.timeout = timeout;
  }

  @CanIgnoreReturnValue
  String sendRequest(String method, String path, String body) throws IOException {
    return sendRequest(method, path, body.getBytes(UTF_8));
  }

  /** Returns the response's body. {@code path} is relative to the index. */
  @CanIgnoreReturnValue
  String sendRequest(String method, String path, byte[] body) throws IOException {
    ClassicHttpRequest request = new BasicClassicHttpRequest(method, "/dossiers" + path);
    request.addHeader(HttpHeaders.HOST, "127.0.0.1");
    request.addHeader(HttpHeaders.CONTENT_TYPE, "application/json");
    request.addHeader(HttpHeaders.CONTENT_LENGTH, body.length);
    request.setEntity(new ByteArrayEntity(body, ContentType.APPLICATION_JSON));
    int status;
    String text;
    try {
      DefaultBHttpClientConnection open = getOpenConnection();
      open.sendRequestHeader(request);
      open.sendRequestEntity(request);
      open.flush();
      try (ClassicHttpResponse response = open.receiveResponseHeader()) {
        open.receiveResponseEntity(response);
        status = response.getCode();
        text = new String(EntityUtils.toByteArray(response.getEntity()), UTF_8);
      }
    } catch (IOException | HttpException e) {
      close();
      throw new IOException(method + " " + request.getPath() + " failed: " + e, e);
    }
    if (status / 100 != 2) {
      throw new StatusException(
          status, method + " " + request.getPath() + " failed with " + status + " " + text);
    }
    return text;
  }

  private DefaultBHttpClientConnection getOpenConnection() throws IOException {
    if (connection == null) {
      Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) timeout.toMillis());
      connection = new DefaultBHttpClientConnection(CONFIG);
      connection.bind(socket);
    }
    return connection;
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close(CloseMode.IMMEDIATE);
      connection = null;
    }
  }
}
