package io.docfed.benchmark.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MediatorLoadTest {
  @Test
  void slowMediatorGetsFewRequestsButSome() {
    MediatorLoad fast = new MediatorLoad();
    MediatorLoad slow = new MediatorLoad();
    int slowCount = 0;
    for (int index = 0; index < 10_000; index++) {
      boolean choosesSlow = slow.getCost() < fast.getCost();
      MediatorLoad chosen = choosesSlow ? slow : fast;
      (choosesSlow ? fast : slow).recordSkip();
      chosen.recordStart();
      chosen.recordEnd(choosesSlow ? 100_000_000 : 20_000_000);
      slowCount += choosesSlow ? 1 : 0;
    }

    assertThat(slowCount).isBetween(10, 200);
  }
}
