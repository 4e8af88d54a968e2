package io.docfed.benchmark.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.benchmark.check.SampleVerifier;
import io.docfed.benchmark.workload.QueryClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunReportTest {
  private static final Completion SUCCESS = Completion.ofSuccess(1, 1);
  private static final Completion REFUSAL = Completion.ofErrorStatus(429, "");

  private final RunRecorder recorder =
      new RunRecorder(
          Duration.ZERO,
          Duration.ofMillis(1),
          Duration.ofSeconds(10),
          new CpuMeter(Map.of(), Set.of()));
  private final long startTime = recorder.getStartTime();

  @BeforeEach
  void recordFastSearch() throws InterruptedException {
    recorder.recordSearch(QueryClass.LOOKUP, startTime, startTime, startTime + 1000, SUCCESS);
    recorder.awaitEnd();
  }

  @ParameterizedTest
  @ValueSource(strings = {RunReport.AMENDMENT_SERIES, RunReport.HUGE_FETCH_SERIES})
  void runThatShedsOverOnePercentOfOtherRequestsDoesNotMeetTheBounds(String seriesName) {
    for (int i = 0; i < 99; i++) {
      recordRequest(seriesName, SUCCESS);
    }
    recordRequest(seriesName, REFUSAL);
    assertThat(buildReport().meetsBounds(50, 200)).isTrue();

    recordRequest(seriesName, REFUSAL);
    assertThat(buildReport().meetsBounds(50, 200)).isFalse();
  }

  @Test
  void missedAmendmentOfTheHottestDossierCountsOnce() {
    recordRequest(RunReport.AMENDMENT_SERIES, REFUSAL);
    recordRequest(RunReport.HOTTEST_AMENDMENT_SERIES, REFUSAL);

    assertThat(TextReport.formatSummary(buildReport())).contains("misses 1,");
  }

  private void recordRequest(String seriesName, Completion completion) {
    recorder.recordRequest(seriesName, startTime, startTime + 1000, completion);
  }

  private RunReport buildReport() {
    return recorder.buildReport(1, new SampleVerifier.Result(1, 0, List.of()));
  }
}
