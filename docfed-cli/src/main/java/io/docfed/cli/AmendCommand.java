package io.docfed.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.Throwables;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.model.json.JsonInput;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed amend}. */
@Command(
    name = "amend",
    description = {
      "Send one amendment and print its outcome.",
      "Exits with 0 if it committed, 1 if it was refused, and 3 if the outcome is still unknown."
    })
final class AmendCommand implements Callable<Integer> {
  private static final int UNKNOWN_OUTCOME = 3;
  private static final int MAX_ATTEMPTS = 10;

  /** The statuses of refusals that say nothing about an earlier request with the same id. */
  private static final Set<Integer> UNRESOLVED_STATUSES = Set.of(401, 403, 429);

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "The time limit of all attempts together. It does not cancel the amendment. Default: 120.")
  private int timeoutSeconds = 120;

  @Option(
      names = "--preview",
      description =
          "Print the changes and the unmapped data that they would delete or update, and save nothing.")
  private boolean isPreview;

  @Parameters(
      paramLabel = "JSON|FILE",
      defaultValue = "-",
      description =
          "The body of POST /v1/amendments or /v1/transactions, a file that holds it, or - for standard input. An absent amendment_id is generated.")
  private String input = "-";

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutSeconds < 1) {
      throw new CommandException("--timeout must be at least 1, but is " + timeoutSeconds);
    }
    ObjectNode amendment = readAmendment();
    if (isPreview) {
      try (MediatorClient client = connection.connect()) {
        System.out.println(client.post("/v1/amendment-previews", amendment).getBodyOrThrow());
      }
      return 0;
    }
    boolean isNewId = !amendment.has("amendment_id");
    if (isNewId) {
      amendment.put("amendment_id", UUID.randomUUID().toString());
    }
    String reason;
    try (MediatorClient client = connection.connect()) {
      // The timeout of an HttpRequest would not cover the response's body.
      FutureTask<Optional<String>> attempts =
          new FutureTask<>(() -> sendAmendment(client, amendment, isNewId));
      Thread.startVirtualThread(attempts);
      try {
        Optional<String> failure = attempts.get(timeoutSeconds, TimeUnit.SECONDS);
        if (failure.isEmpty()) {
          return 0;
        }
        reason = failure.get();
      } catch (TimeoutException e) {
        attempts.cancel(true);
        reason = "no final answer within the --timeout of " + timeoutSeconds + " s";
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNull(e.getCause());
        Throwables.throwIfInstanceOf(cause, IOException.class);
        Throwables.throwIfUnchecked(cause);
        throw new IllegalStateException(e);
      }
    }
    System.err.printf(
        "docfed: the outcome is unknown (%s): the amendment may have committed, or may still commit.%n"
            + "Run docfed amend again as the same user, with the same JSON and \"amendment_id\": %s in it. It is never applied twice.%n",
        reason, amendment.get("amendment_id"));
    return UNKNOWN_OUTCOME;
  }

  /**
   * Returns why the outcome is unknown, or nothing if the amendment committed. Throws a refusal.
   *
   * @param isNewId whether this run generated the id, so that no earlier run can have sent it
   */
  private static Optional<String> sendAmendment(
      MediatorClient client, JsonNode amendment, boolean isNewId)
      throws IOException, InterruptedException {
    // A request that no mediator has answered may still arrive, after any refusal or status query.
    boolean mayBeInTransit = false;
    String lastRefusal = "";
    // The id makes a repeated request safe, and repeating it is what resolves an unknown outcome.
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      boolean isOnlyAttempt = isNewId && attempt == 0;
      try {
        MediatorClient.Response response =
            client.post(
                amendment.has("amendments") ? "/v1/transactions" : "/v1/amendments", amendment);
        // A refusal is final only for this attempt: an earlier one may still commit.
        if (isRefusal(response) && mayBeInTransit) {
          lastRefusal = "; the last refusal was: " + getMessage(response);
        } else if (isRefusal(response)
            && !isOnlyAttempt
            && (attempt > 0 || UNRESOLVED_STATUSES.contains(response.status()))) {
          MediatorClient.Response outcome = fetchOutcome(client, amendment);
          if (outcome.status() == 401 || outcome.status() == 403) {
            return Optional.of(
                "the request was refused before its id was checked: " + getMessage(response));
          }
          if (outcome.status() == 200 && isAborted(outcome)) {
            var _ = response.getBodyOrThrow();
          }
        } else if (response.status() == 200 || isRefusal(response)) {
          System.out.println(response.getBodyOrThrow());
          return Optional.empty();
        } else {
          mayBeInTransit |= response.status() != 202;
        }
      } catch (IOException e) {
        if (isOnlyAttempt && e instanceof ConnectException) {
          throw e;
        }
        mayBeInTransit |= !(e instanceof ConnectException);
        System.err.println(
            "docfed: no response (" + e.getMessage() + "); sending the amendment again");
      }
      if (isOnlyAttempt) {
        System.err.println(
            "docfed: the generated amendment_id is " + amendment.get("amendment_id"));
      }
      Thread.sleep(1000);
    }
    return Optional.of("no final answer in " + MAX_ATTEMPTS + " attempts" + lastRefusal);
  }

  private static String getMessage(MediatorClient.Response refusal) {
    return refusal.body().path("error").path("message").asText();
  }

  /** Any other error, such as a proxy's 502 or 504, leaves the outcome unknown. */
  private static boolean isRefusal(MediatorClient.Response response) {
    return response.status() / 100 == 4 || isAborted(response);
  }

  private static boolean isAborted(MediatorClient.Response response) {
    return response.body().path("status").asText().equals("aborted");
  }

  private static MediatorClient.Response fetchOutcome(MediatorClient client, JsonNode amendment)
      throws IOException, InterruptedException {
    return client.get("/v1/amendments/" + ApiCall.escape(amendment.get("amendment_id").asText()));
  }

  private ObjectNode readAmendment() throws IOException {
    byte[] bytes =
        input.stripLeading().startsWith("{")
            ? input.getBytes(StandardCharsets.UTF_8)
            : input.equals("-") ? System.in.readAllBytes() : Files.readAllBytes(Path.of(input));
    try {
      if (JsonInput.MAPPER.readTree(bytes) instanceof ObjectNode) {
        try (JsonParser parser = JsonInput.MAPPER.createParser(bytes)) {
          parser.nextToken();
          return (ObjectNode) readExactly(parser);
        }
      }
      throw new CommandException("the amendment must be a JSON object");
    } catch (JsonProcessingException e) {
      throw new CommandException(
          "invalid JSON at " + e.getLocation().offsetDescription() + ": " + e.getOriginalMessage());
    } catch (NumberFormatException e) {
      throw new CommandException("invalid JSON: " + e.getMessage());
    }
  }

  /** Keeps the text of each number, since no number node has a negative zero and all digits. */
  private static JsonNode readExactly(JsonParser parser) throws IOException {
    JsonNodeFactory nodes = JsonInput.MAPPER.getNodeFactory();
    if (parser.isExpectedStartObjectToken()) {
      ObjectNode object = nodes.objectNode();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        object.set(name, readExactly(parser));
      }
      return object;
    } else if (parser.isExpectedStartArrayToken()) {
      ArrayNode array = nodes.arrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(readExactly(parser));
      }
      return array;
    }
    return switch (parser.currentToken()) {
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          nodes.rawValueNode(new RawValue(parser.getText()));
      case VALUE_STRING -> nodes.textNode(parser.getText());
      case VALUE_NULL -> nodes.nullNode();
      default -> nodes.booleanNode(parser.getBooleanValue());
    };
  }
}
