package io.docfed.mediator.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RingStoreTest {
  private final Random random = new Random(1);
  private final RingStore store = new RingStore(1 << 20);

  @Test
  void returnsTheLastValueOrNoneWhileTheRingWrapsAround() {
    Map<Long, byte[]> expectedValues = new HashMap<>();
    int hitCount = 0;
    for (int step = 0; step < 100_000; step++) {
      // The tags are distinct, so no key can return the value of another.
      long hash = (long) random.nextInt(2000) * 0x9E3779B97F4A7C15L;
      byte[] value = store.findValue(hash);
      if (value != null) {
        assertThat(value).isEqualTo(expectedValues.get(hash));
        hitCount++;
      }
      if (value == null || random.nextInt(4) == 0) {
        byte[] next = new byte[random.nextInt(store.getMaxValueBytes())];
        random.nextBytes(next);
        store.putValue(hash, next);
        expectedValues.put(hash, next);
      }
    }
    assertThat(hitCount).isBetween(10_000, 40_000);
  }

  @Test
  void keepsAValueThatIsReadOftenAndDropsOneThatIsNot() {
    store.putValue(1, new byte[] {1});
    store.putValue(2, new byte[] {2});

    for (int step = 0; step < 10_000; step++) {
      store.putValue(random.nextLong() << 2, new byte[2000]);
      assertThat(store.findValue(1)).containsExactly(1);
    }

    assertThat(store.findValue(2)).isNull();
  }

  @Test
  void emptyStoreHoldsNothing() {
    RingStore.NONE.putValue(1, new byte[0]);

    assertThat(RingStore.NONE.findValue(1)).isNull();
  }
}
