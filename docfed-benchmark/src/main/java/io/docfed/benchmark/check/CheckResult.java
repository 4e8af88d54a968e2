package io.docfed.benchmark.check;

import io.docfed.benchmark.workload.SearchKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The result of one check that needs no record of the amendments.
 *
 * @param checkedCounts the answers that the check decided, by class
 * @param skippedCount the answers that it could not decide
 * @param faults one description for each wrong answer
 */
public record CheckResult(
    String name, Map<String, Long> checkedCounts, long skippedCount, List<String> faults) {
  public long countChecked() {
    return checkedCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Accumulates a result. Thread-safe. */
  public static final class Builder {
    private final String name;
    private final Map<String, Long> checkedCounts = new TreeMap<>();
    private final List<String> faults = new ArrayList<>();
    private long skippedCount;

    public Builder(String name) {
      this.name = name;
    }

    synchronized void recordPass(SearchKind kind) {
      checkedCounts.merge(kind.getLabel(), 1L, Long::sum);
    }

    synchronized void recordFault(SearchKind kind, String description) {
      recordPass(kind);
      faults.add(description);
    }

    synchronized void recordSkip() {
      skippedCount++;
    }

    public synchronized void addResult(CheckResult result) {
      result
          .checkedCounts()
          .forEach((label, count) -> checkedCounts.merge(label, count, Long::sum));
      skippedCount += result.skippedCount();
      faults.addAll(result.faults());
    }

    public synchronized CheckResult build() {
      return new CheckResult(name, new TreeMap<>(checkedCounts), skippedCount, List.copyOf(faults));
    }
  }
}
