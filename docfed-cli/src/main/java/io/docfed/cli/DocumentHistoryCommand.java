package io.docfed.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed history}. */
@Command(
    name = "history",
    description = "Print one line of JSON for each amendment of a document, newest first.")
final class DocumentHistoryCommand implements Callable<Integer> {
  private static final int PAGE_SIZE = 20;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Parameters(paramLabel = "ID", description = "The document's identity.")
  private String id = "";

  @Option(names = "--limit", paramLabel = "N", description = "Print only the newest N amendments.")
  private long limit = Long.MAX_VALUE;

  @Option(
      names = "--max-changes",
      paramLabel = "N",
      description = "List at most N changed rows of each amendment. Default: 1000.")
  private long maxChangeCount = 1000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit < 1) {
      throw new CommandException("--limit must be at least 1, but is " + limit);
    }
    PrintStream output = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    try (MediatorClient client = connection.connect()) {
      String type = client.get("/v1/schema").getBodyOrThrow().path("type").asText();
      String path =
          "/v1/documents/%s/%s/history?max_changes=%d"
              .formatted(ApiCall.escape(type), ApiCall.escape(id), maxChangeCount);
      String position = "";
      for (long remaining = limit; remaining > 0; remaining -= PAGE_SIZE) {
        JsonNode page =
            client
                .get(path + position + "&limit=" + Math.min(remaining, PAGE_SIZE))
                .getBodyOrThrow();
        page.path("amendments").forEach(output::println);
        if (!page.hasNonNull("next_before")) {
          break;
        }
        position = "&before=" + page.get("next_before").asText();
      }
    }
    return 0;
  }
}
