package io.docfed.mediator.cache;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.io.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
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
      byte[] value = findValue(hash);
      if (value != null) {
        assertThat(value).isEqualTo(expectedValues.get(hash));
        hitCount++;
      }
      if (value == null || random.nextInt(4) == 0) {
        byte[] next = new byte[random.nextInt(store.getMaxValueBytes() / 2)];
        random.nextBytes(next);
        putValue(hash, next);
        expectedValues.put(hash, next);
      }
    }
    assertThat(hitCount).isBetween(10_000, 40_000);
  }

  @Test
  void keepsAValueThatIsReadOftenAndDropsOneThatIsNot() {
    putValue(1, new byte[] {1});
    putValue(2, new byte[] {2});

    for (int step = 0; step < 10_000; step++) {
      putValue(random.nextLong() << 2, new byte[2000]);
      assertThat(findValue(1)).containsExactly(1);
    }

    assertThat(findValue(2)).isNull();
  }

  @Test
  void suffixCanBeCopiedUntilItIsOverwrittenAndDoesNotMove() {
    store.putValue(1, new byte[] {1, 2, 3, 4, 5, 6}, 2, 3);
    RingStore.Value first = requireNonNull(store.findValue(1));
    ByteWriter output = new ByteWriter();
    assertThat(first.tryCopySuffix(1, 2, output)).isTrue();

    for (int step = 0; step < 2000; step++) {
      putValue(random.nextLong() << 2, new byte[2000]);
      assertThat(findValue(1)).containsExactly(1, 2);
    }

    assertThat(first.tryCopySuffix(1, 2, output)).isFalse();
    assertThat(output.toByteArray()).containsExactly(4, 5);
    assertThat(requireNonNull(store.findValue(1)).getSuffixLength()).isZero();
  }

  @Test
  void readerNeverSeesAValueThatIsBeingOverwritten() {
    long tornCount =
        LongStream.range(0, 2_000_000)
            .parallel()
            .filter(
                _ -> {
                  // These hashes share one stripe, whose ring holds half of the values.
                  int key = 1 + ThreadLocalRandom.current().nextInt(64);
                  byte[] expected = new byte[4000 + key];
                  Arrays.fill(expected, (byte) key);
                  long hash = key * 4097L;
                  store.prefetchValues(new long[] {hash});
                  byte[] value = findValue(hash);
                  if (value == null) {
                    putValue(hash, expected);
                  }
                  return value != null && !Arrays.equals(value, expected);
                })
            .count();

    assertThat(tornCount).isZero();
  }

  private byte @Nullable [] findValue(long hash) {
    RingStore.Value value = store.findValue(hash);
    return value == null ? null : value.getBytes();
  }

  private void putValue(long hash, byte[] value) {
    store.putValue(hash, value, value.length, 0);
  }

  @Test
  void emptyStoreHoldsNothing() {
    RingStore.NONE.putValue(1, new byte[0], 0, 0);

    assertThat(RingStore.NONE.findValue(1)).isNull();
  }
}
