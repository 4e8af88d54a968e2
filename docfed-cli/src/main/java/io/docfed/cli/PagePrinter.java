package io.docfed.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.model.ErrorCode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the work of a command that prints a resumable list as JSON Lines. */
final class PagePrinter {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int WAIT_MILLIS = 10_000;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--follow", description = "Keep waiting for further lines.")
  private boolean follows;

  boolean isFollowing() {
    return follows;
  }

  /**
   * A follower continues through outages, once it has read a page.
   *
   * @param path ends with the separator of the next query parameter
   */
  void printList(String path, String arrayName, @Nullable String firstPosition)
      throws IOException, InterruptedException {
    try (MediatorClient client = connection.connect()) {
      printPages(client, path, arrayName, firstPosition);
    }
  }

  private void printPages(
      MediatorClient client, String path, String arrayName, @Nullable String firstPosition)
      throws IOException, InterruptedException {
    PrintStream output = new PrintStream(new BufferedOutputStream(System.out), false, UTF_8);
    String position = firstPosition;
    for (boolean isFirst = true; ; isFirst = false) {
      String target =
          path
              + "wait_ms="
              + (follows && !isFirst ? WAIT_MILLIS : 0)
              + (position == null ? "" : "&after=" + ApiCall.escape(position));
      JsonNode page =
          (follows && !isFirst ? getWithRetry(client, target) : client.get(target))
              .getBodyOrThrow();
      page.path(arrayName).forEach(output::println);
      position = page.path("next_after").asText();
      // This flushes, and finds a closed pipe.
      if (output.checkError()
          || System.out.checkError()
          || !(follows || page.path("has_more").asBoolean())) {
        return;
      }
    }
  }

  private static MediatorClient.Response getWithRetry(MediatorClient client, String target)
      throws InterruptedException {
    for (boolean hasWarned = false; ; hasWarned = true) {
      String problem;
      try {
        MediatorClient.Response response = client.get(target);
        if (response.status() != ErrorCode.OVERLOADED.getHttpStatus()
            && response.status() < HttpURLConnection.HTTP_UNAVAILABLE) {
          return response;
        }
        problem = response.body().at("/error/message").asText();
      } catch (IOException | CommandException e) {
        problem = e.getMessage();
      }
      if (!hasWarned) {
        System.err.println("retrying every second: " + problem);
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }
}
