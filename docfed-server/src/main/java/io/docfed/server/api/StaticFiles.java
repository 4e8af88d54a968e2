package io.docfed.server.api;

import static java.util.Objects.requireNonNull;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.server.auth.OidcSettings;
import io.docfed.server.http.Exchange;
import io.docfed.server.http.Route;
import io.docfed.server.json.Json;
import io.docfed.server.request.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves files from the class path, and the sign-in settings, without a token: they hold no data.
 */
public final class StaticFiles {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");
  private static final Pattern FILE_NAME =
      Pattern.compile("([a-z]+/)?[a-z][a-z0-9-]*\\.(html|css|js|svg)");

  /** The console loads nothing from elsewhere, runs no inline script and cannot be framed. */
  private static final String BASE_POLICY =
      "default-src 'self'; object-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private final OidcSettings.@Nullable ConsoleClient oidcClient;
  private final String contentSecurityPolicy;

  public StaticFiles(@Nullable OidcSettings oidc) {
    oidcClient = oidc == null ? null : oidc.console();
    contentSecurityPolicy =
        oidcClient == null
            ? BASE_POLICY
            : "%s; connect-src 'self' %s://%s"
                .formatted(
                    BASE_POLICY,
                    oidcClient.tokenUrl().getScheme(),
                    oidcClient.tokenUrl().getRawAuthority());
  }

  public List<Route> listRoutes() {
    return List.of(
        createRoute("/", exchange -> writeFile(exchange, "console/index.html")),
        createRoute(
            "/console/{file}",
            exchange -> writeConsoleFile(exchange, exchange.getPathParameter(0))),
        createRoute(
            "/console/{directory}/{file}",
            exchange ->
                writeConsoleFile(
                    exchange, exchange.getPathParameter(0) + "/" + exchange.getPathParameter(1))),
        createRoute(
            "/console-settings",
            exchange -> exchange.writeJson(Json.createObject().putPOJO("oidc", oidcClient))),
        createRoute("/openapi.yaml", exchange -> writeFile(exchange, "openapi.yaml")));
  }

  private static Route createRoute(String path, Route.Handler handler) {
    return Route.get(path, null, Operation.STATUS, handler);
  }

  private void writeConsoleFile(Exchange exchange, String name) throws IOException {
    if (!FILE_NAME.matcher(name).matches()) {
      throw createNotFound(name);
    }
    writeFile(exchange, "console/" + name);
  }

  private void writeFile(Exchange exchange, String name) throws IOException {
    try (InputStream content = StaticFiles.class.getResourceAsStream("/io/docfed/server/" + name)) {
      if (content == null) {
        throw createNotFound(name);
      }
      String extension = name.substring(name.lastIndexOf('.') + 1);
      exchange.setHeader(
          HttpHeaderNames.CONTENT_TYPE, requireNonNull(CONTENT_TYPES.get(extension)));
      exchange.setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, contentSecurityPolicy);
      exchange.getBuffer().writeBytes(content.readAllBytes());
    }
  }

  private static DocfedException createNotFound(String name) {
    return new DocfedException(ErrorCode.NOT_FOUND, "no file is named " + name);
  }
}
