package io.docfed.benchmark.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.benchmark.check.SampleVerifier.Sample;
import io.docfed.benchmark.workload.SearchKind;
import io.docfed.model.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Keeps a uniform sample of each class's answers, and asks each query again after the run, at the
 * same snapshot and without materialized views. The rows must be the same. Thread-safe.
 */
public final class CrossChecker {
  private static final int THREAD_COUNT = 4;

  private final AnswerSample sample;

  public CrossChecker(int samplesPerClass) {
    sample = new AnswerSample(samplesPerClass);
  }

  /** Calls {@code sampleSupplier} only if the answer enters the sample. */
  public void offerAnswer(SearchKind kind, Supplier<Sample> sampleSupplier) {
    sample.offerAnswer(kind, sampleSupplier);
  }

  /** Skips the answers that are left after {@code timeBudget}, and those whose query fails. */
  public CheckResult compareSamples(QuerySender sender, Duration timeBudget) {
    Deadline deadline = Deadline.after(timeBudget);
    CheckResult.Builder result = new CheckResult.Builder("compared with use_views false");
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (Sample answer : sample.listSamples()) {
        executor.execute(
            () -> {
              if (deadline.isExpired()) {
                result.recordSkip();
              } else {
                compareSample(sender, answer, result);
              }
            });
      }
    }
    return result.build();
  }

  private static void compareSample(QuerySender sender, Sample answer, CheckResult.Builder result) {
    String difference;
    try {
      JsonNode expected =
          Json.parseTree(sender.sendQuery(answer.search(), false, answer.snapshot()));
      JsonNode actual = Json.parseTree(answer.body());
      difference =
          JsonDifference.findDifference(
              "snapshot", expected.path("snapshot"), actual.path("snapshot"));
      if (difference == null) {
        difference =
            JsonDifference.findDifference("rows", expected.path("rows"), actual.path("rows"));
      }
    } catch (WrongAnswerException e) {
      difference = e.getMessage();
    } catch (IOException e) {
      result.recordSkip();
      return;
    }
    if (difference == null) {
      result.recordPass(answer.search().getKind());
    } else {
      result.recordFault(answer.search().getKind(), answer.describeFault(difference));
    }
  }
}
