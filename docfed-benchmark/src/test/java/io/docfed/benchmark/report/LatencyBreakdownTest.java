package io.docfed.benchmark.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatencyBreakdownTest {
  private static final String ANSWER =
      """
      {"rows":[{"stats":1}],"stats":{"elapsed_ms":%s,"subquery_count":2,"sources_contacted":[],
       "waits_ms":{"queue":1.0,"sources":%s},"slowest_shard":"%s"}}""";

  @Test
  void attributesTheSlowestSearchesToTheirStageAndShard(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("trace.jsonl");
    try (SearchTrace trace = new SearchTrace(file)) {
      trace.writeEntry(
          new SearchTrace.Entry(5000, "large", "b:1", 100, 0.5, 9, parseStats(90, 80, "lab")));
      for (int index = 0; index < 99; index++) {
        trace.writeEntry(
            new SearchTrace.Entry(0, "small", "a:1", 10, 0.5, 9, parseStats(7, 4, "tariff")));
      }
    }

    assertThat(new LatencyBreakdown(SearchTrace.readEntries(file)).formatReport())
        .containsIgnoringWhitespaces(
            "latency 10.00 10.00 100.00",
            "in transit and decompressing 2.50 2.50 9.50",
            "waiting for sources 4.00 4.00 80.00",
            "computing and writing 2.00 2.00 9.00",
            "class: large 100% (1.0%)",
            "slowest shard: lab 100% (1.0%)",
            "second: 1970-01-01T00:00:05Z 100%");
  }

  private static SearchTrace.Stats parseStats(int elapsedMs, int sourcesMs, String shardName) {
    byte[] answer = ANSWER.formatted(elapsedMs, sourcesMs, shardName).getBytes(UTF_8);
    return SearchTrace.readStats(Arrays.copyOf(answer, answer.length + 20), answer.length);
  }
}
