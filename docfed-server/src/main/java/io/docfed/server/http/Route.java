package io.docfed.server.http;

import io.docfed.mediator.access.Role;
import io.docfed.server.request.Operation;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One endpoint.
 *
 * @param path segments in braces, such as {@code {id}}, match any one segment
 * @param role the least role that may call it, or null if it needs no token
 * @param streamsBody whether the body may have any size, and the handler reads it as it arrives
 */
public record Route(
    HttpMethod method,
    String path,
    @Nullable Role role,
    Operation operation,
    boolean streamsBody,
    Handler handler) {
  /** Runs on a virtual thread. It answers through the exchange, or throws. */
  public interface Handler {
    void handle(Exchange exchange) throws IOException;
  }

  public static Route of(
      HttpMethod method, String path, @Nullable Role role, Operation operation, Handler handler) {
    return new Route(method, path, role, operation, false, handler);
  }

  public static Route get(String path, @Nullable Role role, Operation operation, Handler handler) {
    return of(HttpMethod.GET, path, role, operation, handler);
  }

  /** Returns a POST route whose body is streamed. */
  public static Route createStreaming(
      String path, Role role, Operation operation, Handler handler) {
    return new Route(HttpMethod.POST, path, role, operation, true, handler);
  }
}
