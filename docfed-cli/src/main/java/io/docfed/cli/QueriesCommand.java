package io.docfed.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code docfed queries}. */
@Command(
    name = "queries",
    description =
        "List and cancel the queries on all mediators of DIR, or on the one that --url names.")
final class QueriesCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The successful responses, and a description of each other outcome but 404. */
  private record Outcomes(Map<URI, JsonNode> bodiesByMediator, List<String> failures) {
    void checkComplete() {
      if (!failures.isEmpty()) {
        throw new CommandException(
            "not every mediator has answered: " + String.join("; ", failures));
      }
    }
  }

  @Command(
      name = "list",
      description = "Print one line of JSON for each running query, oldest first.")
  void listQueries(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    Outcomes outcomes = sendToAll(connection, "GET", "/v1/queries");
    List<JsonNode> queries = new ArrayList<>();
    outcomes
        .bodiesByMediator()
        .forEach(
            (url, body) ->
                body.path("queries")
                    .forEach(
                        query ->
                            queries.add(((ObjectNode) query).put("mediator", url.toString()))));
    queries.sort(Comparator.comparingLong(query -> -query.path("elapsed_ms").asLong()));
    queries.forEach(System.out::println);
    outcomes.checkComplete();
  }

  @Command(name = "cancel", description = "Cancel a query and its subqueries.")
  void cancelQuery(
      @Mixin ConnectionOptions connection, @Parameters(paramLabel = "QUERY_ID") String queryId)
      throws IOException, InterruptedException {
    Outcomes outcomes = sendToAll(connection, "DELETE", "/v1/queries/" + ApiCall.escape(queryId));
    if (outcomes.bodiesByMediator().isEmpty()) {
      outcomes.checkComplete();
      throw new CommandException("NOT_FOUND: no query with the id " + queryId + " is running");
    }
  }

  private static Outcomes sendToAll(ConnectionOptions connection, String method, String path)
      throws IOException, InterruptedException {
    Outcomes outcomes = new Outcomes(new LinkedHashMap<>(), new ArrayList<>());
    Map<URI, Future<MediatorClient.Response>> responses = new LinkedHashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      connection
          .connectToAll()
          .forEach(
              (url, client) ->
                  responses.put(
                      url,
                      executor.submit(
                          () -> {
                            try (client) {
                              return client.send(
                                  client
                                      .createRequest(path)
                                      .timeout(TIMEOUT)
                                      .method(method, HttpRequest.BodyPublishers.noBody()));
                            }
                          })));
    }
    for (Map.Entry<URI, Future<MediatorClient.Response>> entry : responses.entrySet()) {
      try {
        MediatorClient.Response response = entry.getValue().get();
        if (response.status() != 404 || method.equals("GET")) {
          outcomes.bodiesByMediator().put(entry.getKey(), response.getBodyOrThrow());
        }
      } catch (ExecutionException e) {
        outcomes.failures().add(entry.getKey() + ": " + requireNonNull(e.getCause()).getMessage());
      } catch (CommandException e) {
        outcomes.failures().add(entry.getKey() + ": " + e.getMessage());
      }
    }
    return outcomes;
  }
}
