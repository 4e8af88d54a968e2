package io.docfed.benchmark.report;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.docfed.benchmark.report.SearchTrace.Entry;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Says where the time of the typical and of the slowest searches of a trace went. */
public final class LatencyBreakdown {
  private static final int MAX_GROUPS = 6;

  private final List<Entry> entries;
  private final List<Entry> slowestEntries;

  /** Throws IllegalArgumentException if there is no entry. */
  public LatencyBreakdown(List<Entry> unsortedEntries) {
    checkArgument(!unsortedEntries.isEmpty(), "the trace holds no search");
    entries =
        unsortedEntries.stream().sorted(Comparator.comparingDouble(Entry::latencyMs)).toList();
    slowestEntries = selectPercentiles(99, 100);
  }

  public String formatReport() {
    StringBuilder text =
        new StringBuilder(
            "%-36s %9s %9s %9s%n"
                .formatted(
                    "mean ms of " + entries.size() + " searches",
                    "p45-p55",
                    "p85-p95",
                    "over p99"));
    List<List<Entry>> bands =
        List.of(selectPercentiles(45, 55), selectPercentiles(85, 95), slowestEntries);
    listStages()
        .forEach(
            (label, stage) -> {
              text.append("%-36s".formatted(label));
              for (List<Entry> band : bands) {
                double mean = band.stream().mapToDouble(stage).average().orElseThrow();
                text.append(String.format(Locale.ROOT, " %9.2f", mean));
              }
              text.append('\n');
            });
    return text
        + "Shares of the searches over p99, and in brackets of all searches:\n"
        + formatShares("class", Entry::searchClass)
        + formatShares("mediator", Entry::mediator)
        + formatShares(
            "slowest shard",
            entry -> Objects.requireNonNullElse(entry.stats().slowestShard(), "none"))
        + formatShares("second", entry -> Instant.ofEpochSecond(entry.epochMs() / 1000).toString());
  }

  private Map<String, ToDoubleFunction<Entry>> listStages() {
    Map<String, ToDoubleFunction<Entry>> stages = new LinkedHashMap<>();
    stages.put("latency", Entry::latencyMs);
    stages.put("  in the driver, before sending", Entry::sendDelayMs);
    stages.put(
        "  in transit and decompressing",
        entry -> entry.latencyMs() - entry.sendDelayMs() - entry.stats().elapsedMs());
    entries.stream()
        .flatMap(entry -> entry.stats().waitsMs().keySet().stream())
        .distinct()
        .forEach(
            cause ->
                stages.put(
                    "  waiting for " + cause,
                    entry -> entry.stats().waitsMs().getOrDefault(cause, 0.0)));
    stages.put(
        "  computing and writing",
        entry ->
            entry.stats().elapsedMs()
                - entry.stats().waitsMs().values().stream().mapToDouble(millis -> millis).sum());
    return stages;
  }

  /** Returns at least one entry. */
  private List<Entry> selectPercentiles(long lowPercentile, long highPercentile) {
    return entries.subList(
        (int) (entries.size() * lowPercentile / 100),
        (int) Math.ceilDiv(entries.size() * highPercentile, 100));
  }

  private String formatShares(String label, Function<Entry, String> classifier) {
    Map<String, Long> totalCounts = entries.stream().collect(groupingBy(classifier, counting()));
    return slowestEntries.stream().collect(groupingBy(classifier, counting())).entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_GROUPS)
        .map(
            group ->
                String.format(
                    Locale.ROOT,
                    "%s %.0f%% (%.1f%%)",
                    group.getKey(),
                    100.0 * group.getValue() / slowestEntries.size(),
                    100.0 * totalCounts.getOrDefault(group.getKey(), 0L) / entries.size()))
        .collect(joining(", ", "  " + label + ": ", "\n"));
  }
}
