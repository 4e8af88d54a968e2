package io.docfed.benchmark.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.docfed.benchmark.check.CheckResult;
import io.docfed.benchmark.check.SampleVerifier;
import io.docfed.benchmark.customs.CustomsGenerator;
import io.docfed.benchmark.workload.QueryClass;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportMergerTest {
  @Test
  void percentilesAreThoseOfAllRequests(@TempDir Path directory) throws Exception {
    List<Path> files = List.of(directory.resolve("a.json"), directory.resolve("b.json"));
    createReport(1, 995, 2, List.of()).writeFile(files.get(0));
    createReport(1, 5, 400, List.of("a missing row")).writeFile(files.get(1));

    BenchmarkReport merged = ReportMerger.mergeReports(BenchmarkReport.readFiles(files));

    RunReport run = merged.headline();
    for (RunReport.Series series :
        List.of(run.warm().searches(), run.warm().series().get("lookup"))) {
      assertThat(series.count()).isEqualTo(1000);
      assertThat(series.p99()).isCloseTo(2, withinPercentage(1));
      assertThat(series.p999()).isCloseTo(400, withinPercentage(1));
      assertThat(series.meanRows()).isEqualTo(1);
    }
    assertThat(run.offeredRate()).isEqualTo(1000);
    assertThat(run.seconds().stream().mapToLong(RunReport.SecondStatistics::count).sum())
        .isEqualTo(1000);
    assertThat(run.checks().getFirst().checkedCounts()).isEqualTo(Map.of("lookup", 6L));
    assertThat(TextReport.formatHeadline(merged)).contains("INVALID, 1 wrong answers");
  }

  @Test
  void refusesReportsOfDifferentData() throws Exception {
    List<BenchmarkReport> reports =
        List.of(createReport(1, 1, 1, List.of()), createReport(2, 1, 1, List.of()));
    assertThatThrownBy(() -> ReportMerger.mergeReports(reports)).hasMessageContaining("seed 2");
  }

  private static BenchmarkReport createReport(
      long seed, int searchCount, long latencyMillis, List<String> faults)
      throws InterruptedException {
    RunRecorder recorder =
        new RunRecorder(
            Duration.ZERO,
            Duration.ofMillis(1),
            Duration.ofSeconds(10),
            new CpuMeter(Map.of(), Set.of()));
    long time = recorder.getStartTime();
    for (int index = 0; index < searchCount; index++) {
      recorder.recordSearch(
          QueryClass.LOOKUP,
          time,
          time,
          time + latencyMillis * 1_000_000,
          Completion.ofSuccess(1, 1));
    }
    recorder.awaitEnd();
    RunReport run =
        recorder.buildReport(
            searchCount,
            new SampleVerifier.Result(0, 0, List.of()),
            List.of(new CheckResult("probes", Map.of("lookup", 3L), 0, faults)));
    return BenchmarkReport.create("docfed", new CustomsGenerator(seed, 10), List.of(run), run);
  }
}
