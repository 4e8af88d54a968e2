package io.docfed.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.benchmark.tpch.TpchExport;
import io.docfed.benchmark.tpch.TpchQuery;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed tpch}. */
@Command(
    name = "tpch",
    description = "Generate and query the data of examples/tpch.",
    subcommands = {TpchCommand.Generate.class, TpchCommand.Run.class})
final class TpchCommand {
  private TpchCommand() {}

  @Command(name = "generate", description = "Write TPC-H orders to standard output as JSON Lines.")
  static final class Generate implements Callable<Integer> {
    /**
     * The library needs at least one supplier, of 10,000 for each unit, and defines none above
     * 100,000.
     */
    private static final double MIN_SCALE_FACTOR = 0.0001;

    private static final double MAX_SCALE_FACTOR = 100_000;

    @Option(
        names = "--scale-factor",
        required = true,
        paramLabel = "F",
        description = "1 is 1,500,000 orders with about 6,000,000 line items.")
    private double scaleFactor;

    @Override
    public Integer call() throws IOException {
      if (!(scaleFactor >= MIN_SCALE_FACTOR && scaleFactor <= MAX_SCALE_FACTOR)) {
        throw new CommandException(
            "--scale-factor must be from 0.0001 to 100000, but is " + scaleFactor);
      }
      TpchExport.writeOrders(scaleFactor, new FileOutputStream(FileDescriptor.out));
      return 0;
    }
  }

  @Command(
      name = "run",
      description =
          "Time queries 1, 4, 6 and 12. Exits with 1 if one differs from its published answer.")
  static final class Run implements Callable<Integer> {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Option(
        names = "--repeats",
        paramLabel = "N",
        description = "Executions of each query. Default: ${DEFAULT-VALUE}.")
    private int repeatCount = 3;

    @Option(
        names = "--scale-factor",
        paramLabel = "F",
        description = "Fail unless the cluster holds this scale factor's number of orders.")
    private @Nullable Double scaleFactor;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (repeatCount < 1) {
        throw new CommandException("--repeats must be positive, but is " + repeatCount);
      }
      try (MediatorClient client = connection.connect()) {
        long orderCount =
            runQuery(client, "SELECT count(*) FROM orders").at("/rows/0/count").asLong();
        if (scaleFactor != null && orderCount != TpchExport.countOrders(scaleFactor)) {
          throw new CommandException(
              "the cluster holds %d orders, but scale factor %s has %d"
                  .formatted(orderCount, scaleFactor, TpchExport.countOrders(scaleFactor)));
        }
        boolean isCorrect = true;
        for (TpchQuery query : TpchQuery.ALL) {
          isCorrect &= reportQuery(client, query, orderCount);
        }
        return isCorrect ? 0 : 1;
      }
    }

    /** Prints the rows and times, and returns false if an execution differs from the answer. */
    private boolean reportQuery(MediatorClient client, TpchQuery query, long orderCount)
        throws IOException, InterruptedException {
      List<JsonNode> responses = new ArrayList<>();
      for (int i = 0; i < repeatCount; i++) {
        responses.add(runQuery(client, query.readSql()));
      }
      Optional<Boolean> matches =
          query
              .findPublishedAnswer(orderCount)
              .map(
                  expected ->
                      responses.stream()
                          .allMatch(
                              response ->
                                  TpchQuery.matchesAnswer(response.path("rows"), expected)));
      System.out.printf(
          Locale.ROOT,
          "%nQuery %d: %s. %s ms, %,d subqueries, %,d bytes from sources%n",
          query.number(),
          matches
              .map(
                  isEqual ->
                      isEqual ? "equals the published answer" : "DIFFERS from the published answer")
              .orElse("no published answer at this scale"),
          responses.stream()
              .map(response -> response.at("/stats/elapsed_ms").asLong() + "")
              .collect(Collectors.joining(", ")),
          responses.getLast().at("/stats/subquery_count").asLong(),
          responses.getLast().at("/stats/bytes_from_sources").asLong());
      for (JsonNode row : responses.getLast().path("rows")) {
        System.out.println(
            row.valueStream().map(JsonNode::asText).collect(Collectors.joining(" | ")));
      }
      return matches.orElse(true);
    }

    private static JsonNode runQuery(MediatorClient client, String sql)
        throws IOException, InterruptedException {
      return client
          .post(
              "/v1/query",
              MediatorClient.createObject()
                  .put("sql", sql)
                  .put("timeout_ms", Duration.ofHours(1).toMillis()))
          .getBodyOrThrow();
    }
  }
}
