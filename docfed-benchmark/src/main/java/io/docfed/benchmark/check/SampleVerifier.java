package io.docfed.benchmark.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.benchmark.workload.Query;
import io.docfed.benchmark.workload.SearchKind;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Keeps a uniform sample of each class's answers during a run, and compares them in full with the
 * reference afterwards, when the comparison takes no CPU from the measured system. Thread-safe.
 */
public final class SampleVerifier {
  /**
   * The result of the comparison.
   *
   * @param skippedCount samples left when the time budget ended, or that an amendment of unknown
   *     outcome made undecidable
   */
  public record Result(int comparedCount, int skippedCount, List<String> differences) {}

  /** An answer's body, with its rows in the field {@code rows}. */
  public record Sample(Query search, long snapshot, byte[] body) {
    String describeFault(String difference) {
      return difference + " at snapshot " + snapshot + " in " + search;
    }
  }

  private final AnswerSample samples;

  public SampleVerifier(int samplesPerClass) {
    samples = new AnswerSample(samplesPerClass);
  }

  /** Calls {@code sampleSupplier} only if the answer enters the sample. */
  public void offerAnswer(SearchKind kind, Supplier<Sample> sampleSupplier) {
    samples.offerAnswer(kind, sampleSupplier);
  }

  /** Compares on all cores. A comparison that has not ended after {@code timeBudget} is skipped. */
  public Result verifySamples(ReferenceEvaluator evaluator, Duration timeBudget) {
    return verifySamples(evaluator, timeBudget, UnaryOperator.identity());
  }

  /** Applies {@code normalizer} to both sides' rows before the comparison. */
  public Result verifySamples(
      ReferenceEvaluator evaluator, Duration timeBudget, UnaryOperator<JsonNode> normalizer) {
    Deadline deadline = Deadline.after(timeBudget);
    ConcurrentLinkedQueue<Sample> queue = new ConcurrentLinkedQueue<>(samples.listSamples());
    int sampleCount = queue.size();
    AtomicInteger comparedCount = new AtomicInteger();
    List<String> differences = new CopyOnWriteArrayList<>();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              Sample sample;
              while (!deadline.isExpired() && (sample = queue.poll()) != null) {
                JsonNode expected;
                try {
                  expected =
                      normalizer.apply(
                          evaluator.evaluateSearch(sample.search(), sample.snapshot(), deadline));
                } catch (DocfedException e) {
                  if (e.getCode() != ErrorCode.TIMEOUT) {
                    throw e;
                  }
                  return;
                }
                comparedCount.incrementAndGet();
                String difference =
                    JsonDifference.findDifferenceInKnownFields(
                        "rows",
                        expected,
                        normalizer.apply(Json.parseTree(sample.body()).path("rows")));
                if (difference != null) {
                  differences.add(sample.describeFault(difference));
                }
              }
            });
    return new Result(
        comparedCount.get(), sampleCount - comparedCount.get(), List.copyOf(differences));
  }
}
