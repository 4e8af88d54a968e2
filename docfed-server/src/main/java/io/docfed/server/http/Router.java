package io.docfed.server.http;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.server.request.Operation;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the route of a request. */
final class Router {
  private static final Splitter SEGMENT_SPLITTER = Splitter.on('/');

  /** A route with the decoded values of its path and query parameters. */
  record Match(
      Route route, List<String> pathParameters, Map<String, List<String>> queryParameters) {}

  private record Template(Route route, List<String> segments) {}

  private final List<Template> templates;

  /** The results for the URIs that are some route's path, by method. */
  private final Table<HttpMethod, String, Match> exactMatches = HashBasedTable.create();

  Router(List<Route> routes) {
    templates =
        routes.stream()
            .map(route -> new Template(route, SEGMENT_SPLITTER.splitToList(route.path())))
            .toList();
    for (Route route : routes) {
      exactMatches.put(route.method(), route.path(), matchTemplates(route.method(), route.path()));
    }
  }

  /** Returns a match for every request: if there is no endpoint, one whose handler says so. */
  Match findRoute(HttpMethod method, String uri) {
    Match match = exactMatches.get(method, uri);
    return match == null ? matchTemplates(method, uri) : match;
  }

  private Match matchTemplates(HttpMethod method, String uri) {
    QueryStringDecoder decoder = new QueryStringDecoder(uri);
    List<String> segments = SEGMENT_SPLITTER.splitToList(decoder.rawPath());
    List<String> allowedMethods = new ArrayList<>();
    try {
      for (Template template : templates) {
        List<String> parameters = matchSegments(template.segments(), segments);
        if (parameters != null && template.route().method().equals(method)) {
          return new Match(template.route(), parameters, decoder.parameters());
        } else if (parameters != null) {
          allowedMethods.add(template.route().method().name());
        }
      }
    } catch (IllegalArgumentException e) {
      return createRefusal(method, uri, ErrorCode.INVALID_REQUEST, "the URL has an invalid escape");
    }
    return allowedMethods.isEmpty()
        ? createRefusal(
            method, uri, ErrorCode.NOT_FOUND, "no endpoint has the path " + decoder.rawPath())
        : createRefusal(
            method,
            uri,
            ErrorCode.INVALID_REQUEST,
            decoder.rawPath()
                + " accepts "
                + String.join(", ", allowedMethods)
                + ", not "
                + method);
  }

  private static Match createRefusal(
      HttpMethod method, String uri, ErrorCode code, String message) {
    Route.Handler handler =
        _ -> {
          throw new DocfedException(code, message);
        };
    Role role = uri.startsWith("/v1") ? Role.ANALYST : null;
    return new Match(Route.of(method, uri, role, Operation.STATUS, handler), List.of(), Map.of());
  }

  /** Refuses bytes that are not UTF-8, because replacing them could name another document. */
  private static String decodeSegment(String segment) {
    // A plus sign is a space only in the query string. The request line has one char for each byte.
    byte[] bytes =
        QueryStringDecoder.decodeComponent(segment.replace("+", "%2B"), StandardCharsets.ISO_8859_1)
            .getBytes(StandardCharsets.ISO_8859_1);
    if (!Utf8.isWellFormed(bytes)) {
      throw new IllegalArgumentException("the path segment is not UTF-8");
    }
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static @Nullable List<String> matchSegments(
      List<String> template, List<String> segments) {
    if (template.size() != segments.size()) {
      return null;
    }
    List<String> parameters = new ArrayList<>();
    for (int i = 0; i < template.size(); i++) {
      if (template.get(i).startsWith("{") && !segments.get(i).isEmpty()) {
        parameters.add(decodeSegment(segments.get(i)));
      } else if (!template.get(i).equals(segments.get(i))) {
        return null;
      }
    }
    return parameters;
  }
}
