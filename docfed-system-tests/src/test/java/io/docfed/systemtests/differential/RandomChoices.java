package io.docfed.systemtests.differential;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Random choices from one seed. */
final class RandomChoices {
  private final Random random;

  RandomChoices(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  /** Returns true in {@code percent} of 100 calls. */
  boolean drawBernoulli(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Returns an integer in {@code minimum..maximum}, both included. */
  int drawInt(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  long drawNonNegativeLong() {
    return random.nextLong() >>> 1;
  }

  <T> T drawFrom(List<? extends T> options) {
    return options.get(random.nextInt(options.size()));
  }

  @SafeVarargs
  final <T> T drawOneOf(T... options) {
    return options[random.nextInt(options.length)];
  }

  <T> List<T> drawSubset(List<T> options, int percent) {
    return options.stream().filter(_ -> drawBernoulli(percent)).toList();
  }

  <T> List<T> shuffleCopy(Collection<T> values) {
    List<T> copy = new ArrayList<>(values);
    Collections.shuffle(copy, random);
    return copy;
  }
}
