package io.docfed.benchmark.check;

import io.docfed.benchmark.check.SampleVerifier.Sample;
import io.docfed.benchmark.workload.SearchKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** A uniform sample of each class's answers (reservoir sampling). Thread-safe. */
final class AnswerSample {
  private final int samplesPerClass;
  private final Map<SearchKind, Long> offeredCounts = new HashMap<>();
  private final Map<SearchKind, List<Sample>> reservoirs = new HashMap<>();

  AnswerSample(int samplesPerClass) {
    this.samplesPerClass = samplesPerClass;
  }

  /** Calls {@code sampleSupplier} only if the answer enters the sample. */
  synchronized void offerAnswer(SearchKind kind, Supplier<Sample> sampleSupplier) {
    long count = offeredCounts.merge(kind, 1L, Long::sum);
    List<Sample> reservoir = reservoirs.computeIfAbsent(kind, _ -> new ArrayList<>());
    long slot = ThreadLocalRandom.current().nextLong(count);
    if (count <= samplesPerClass) {
      reservoir.add(sampleSupplier.get());
    } else if (slot < samplesPerClass) {
      reservoir.set((int) slot, sampleSupplier.get());
    }
  }

  /** Interleaves the classes, so that a time budget shortens all of their samples alike. */
  synchronized List<Sample> listSamples() {
    List<Sample> samples = new ArrayList<>();
    for (int slot = 0; slot < samplesPerClass; slot++) {
      for (List<Sample> reservoir : reservoirs.values()) {
        if (slot < reservoir.size()) {
          samples.add(reservoir.get(slot));
        }
      }
    }
    return samples;
  }
}
