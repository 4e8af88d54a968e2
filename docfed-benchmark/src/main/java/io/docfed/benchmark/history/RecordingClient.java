package io.docfed.benchmark.history;

import static io.docfed.benchmark.history.Event.ABSENT;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.benchmark.history.Event.Call;
import io.docfed.benchmark.history.Event.Outcome;
import io.docfed.benchmark.history.Event.Page;
import io.docfed.benchmark.history.Event.Read;
import io.docfed.benchmark.history.Event.Status;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests over HTTP and turns each exchange into an {@link Event}. Thread-safe. */
final class RecordingClient implements AutoCloseable {
  /** The error code of a refused or broken connection, or of a client timeout. */
  static final String NO_RESPONSE = "NO_RESPONSE";

  static final Duration TIMEOUT = Duration.ofSeconds(6);

  /** A response; the status is 0 if there was none. */
  record Response(int status, JsonNode body) {
    @Nullable String getErrorCode() {
      if (status == 0) {
        return NO_RESPONSE;
      }
      JsonNode error = body.path("error");
      return status < 300 && error.isMissingNode()
          ? null
          : error.path("code").asText("HTTP " + status);
    }

    Set<String> getUnreachableSources() {
      return parseSourceNames(body.path("error"));
    }
  }

  /**
   * It has no connect timeout, which would include the TLS handshake: {@link #TIMEOUT} covers the
   * whole exchange.
   */
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final String token;
  private final HistoryFile history;

  RecordingClient(String token, HistoryFile history) {
    this.token = token;
    this.history = history;
  }

  Event.Amendment sendAmendment(URI mediator, ObjectNode request) throws InterruptedException {
    long start = history.getTimeMicros();
    Outcome outcome = parseOutcome(send(mediator, "/v1/amendments", request));
    return new Event.Amendment(endCall(start, mediator), request, outcome);
  }

  Event.StatusPoll pollStatus(URI mediator, String amendmentId) throws InterruptedException {
    long start = history.getTimeMicros();
    Response response = send(mediator, "/v1/amendments/" + amendmentId, null);
    Outcome outcome =
        response.status == 200
            ? parseOutcome(response)
            : new Outcome(Status.UNKNOWN, ABSENT, ABSENT, response.getErrorCode());
    return new Event.StatusPoll(endCall(start, mediator), amendmentId, outcome);
  }

  Read getDocument(URI mediator, Search search) throws InterruptedException {
    long start = history.getTimeMicros();
    Response response = send(mediator, "/v1/documents/dossiers/" + search.argument(), null);
    String errorCode = response.status == 404 ? null : response.getErrorCode();
    List<DocumentDigest> documents =
        response.status == 200 ? List.of(DocumentDigest.of(response.body)) : List.of();
    List<Page> pages =
        errorCode == null
            ? List.of(new Page(ABSENT, true, Set.of(), documents, List.of(), false))
            : List.of();
    return new Read(
        endCall(start, mediator),
        search,
        false,
        ABSENT,
        pages,
        errorCode,
        false,
        response.getUnreachableSources());
  }

  /** Reads all pages of a dossier's history. */
  Event.DocumentHistory readDocumentHistory(URI mediator, long id) throws InterruptedException {
    long start = history.getTimeMicros();
    String path = "/v1/documents/dossiers/" + id + "/history?max_changes=1";
    List<String> amendmentIds = new ArrayList<>();
    Response response = send(mediator, path, null);
    while (true) {
      for (JsonNode amendment : response.body.path("amendments")) {
        amendmentIds.add(amendment.path("amendment_id").asText());
      }
      JsonNode nextBefore = response.body.path("next_before");
      if (!nextBefore.isNumber()) {
        return new Event.DocumentHistory(
            endCall(start, mediator), id, amendmentIds, response.getErrorCode());
      }
      response = send(mediator, path + "&before=" + nextBefore, null);
    }
  }

  /** The request fields of a query besides its SQL; {@code snapshot} may be absent. */
  record QueryOptions(
      int pageSize, boolean allowPartial, boolean useViews, long snapshot, boolean isFinal) {}

  /** Reads all pages of a query, each from the next of {@code mediators}. */
  Read runQuery(Supplier<URI> mediators, Search search, QueryOptions options)
      throws InterruptedException {
    ObjectNode request =
        HistoryFile.JSON
            .createObjectNode()
            .put("sql", search.toSql())
            .put("page_size", options.pageSize)
            .put("allow_partial", options.allowPartial)
            .put("timeout_ms", TIMEOUT.toMillis() - 1000);
    if (!options.useViews) {
      request.put("use_views", false);
    }
    if (options.snapshot != ABSENT) {
      request.put("snapshot", options.snapshot);
    }
    long start = history.getTimeMicros();
    List<Page> pages = new ArrayList<>();
    while (true) {
      URI mediator = mediators.get();
      Response response = send(mediator, "/v1/query", request);
      String errorCode = response.getErrorCode();
      if (errorCode == null) {
        pages.add(parsePage(search, response.body));
      } else if (errorCode.equals("SOURCE_UNREACHABLE")
          && response.getUnreachableSources().isEmpty()) {
        errorCode += " without unreachable_sources";
      }
      JsonNode cursor = response.body.path("next_cursor");
      if (errorCode != null || !cursor.isTextual()) {
        return new Read(
            endCall(start, mediator),
            search,
            options.allowPartial,
            options.snapshot,
            pages,
            errorCode,
            options.isFinal,
            response.getUnreachableSources());
      }
      request = HistoryFile.JSON.createObjectNode().set("cursor", cursor);
    }
  }

  /** Converts a query response body, of which only {@code rows} is required. */
  static Page parsePage(Search search, JsonNode body) {
    List<DocumentDigest> documents = new ArrayList<>();
    List<Map.Entry<String, Long>> counts = new ArrayList<>();
    for (JsonNode row : body.path("rows")) {
      if (search.kind() == Search.Kind.COUNT_BY_PORT) {
        counts.add(Map.entry(row.path("port").asText(), row.path("total").asLong()));
      } else {
        documents.add(DocumentDigest.of(row));
      }
    }
    JsonNode contactedSources = body.at("/stats/sources_contacted");
    boolean hasViewHeaders =
        !body.path("rows").isEmpty()
            && contactedSources.isArray()
            && contactedSources.valueStream().noneMatch(name -> name.asText().startsWith("port-"));
    return new Page(
        body.path("snapshot").asLong(ABSENT),
        body.path("complete").asBoolean(true),
        parseSourceNames(body),
        documents,
        counts,
        hasViewHeaders);
  }

  private static Set<String> parseSourceNames(JsonNode parent) {
    Set<String> names = new TreeSet<>();
    parent.path("unreachable_sources").forEach(source -> names.add(source.asText()));
    return names;
  }

  private static Outcome parseOutcome(Response response) {
    JsonNode body = response.body;
    Status status =
        switch (body.path("status").asText()) {
          case "committed" -> Status.COMMITTED;
          case "aborted" -> Status.ABORTED;
          case "pending" -> Status.PENDING;
          default -> Status.UNKNOWN;
        };
    return new Outcome(
        status,
        body.path("snapshot").asLong(ABSENT),
        body.path("version").asLong(ABSENT),
        response.getErrorCode(),
        response.getUnreachableSources());
  }

  private Call endCall(long start, URI mediator) {
    return new Call(start, history.getTimeMicros(), mediator.getAuthority());
  }

  Response send(URI mediator, String path, @Nullable JsonNode body) throws InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(mediator.resolve(path)).header("Authorization", "Bearer " + token);
    if (body != null) {
      request
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    }
    // HttpRequest.timeout does not cover the body, so the future carries the timeout.
    CompletableFuture<HttpResponse<String>> future =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      HttpResponse<String> response = future.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      return new Response(response.statusCode(), HistoryFile.JSON.readTree(response.body()));
    } catch (ExecutionException | TimeoutException e) {
      future.cancel(true);
      return new Response(0, MissingNode.getInstance());
    } catch (JsonProcessingException e) {
      ObjectNode error = HistoryFile.JSON.createObjectNode();
      error.putObject("error").put("code", "MALFORMED_JSON");
      return new Response(500, error);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
