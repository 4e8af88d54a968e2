package io.docfed.store.embedded.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadTest {
  private static final int PAGE_BYTES = MemoryAdvice.PAGE_BYTES;
  private static final int PAGE_COUNT = 1 << 18;

  private final BitSet requestedPages = new BitSet();
  private long nowMillis = Integer.MAX_VALUE - 1000L;
  private int requestCount;
  private final ReadAhead readAhead =
      new ReadAhead(
          (long) PAGE_COUNT * PAGE_BYTES - 1,
          (offset, length) -> {
            requestCount++;
            requestedPages.set(
                (int) (offset / PAGE_BYTES), (int) Math.ceilDiv(offset + length, PAGE_BYTES));
          },
          () -> nowMillis);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8, -1, -8})
  void denseReadsFindTheirPagesRequested(int pageStep) {
    int missCount = 0;
    for (int page = pageStep > 0 ? 0 : PAGE_COUNT - 1;
        page >= 0 && page < PAGE_COUNT;
        page += pageStep) {
      missCount += requestedPages.get(page) ? 0 : 1;
      readAhead.recordAccess((long) page * PAGE_BYTES, 100);
      nowMillis++;
    }
    assertThat(missCount).isLessThan(16);
    assertThat(requestCount).isEqualTo(PAGE_COUNT / (ReadAhead.EXTENT_BYTES / PAGE_BYTES));
    assertThat(requestedPages.length()).isEqualTo(PAGE_COUNT);
  }

  @Test
  void scatteredReadsRequestAlmostNothing() {
    Random random = new Random(1);
    for (int read = 0; read < 100_000; read++) {
      readAhead.recordAccess((long) random.nextInt(PAGE_COUNT) * PAGE_BYTES, 100);
      nowMillis += 2;
    }
    assertThat(requestCount).isLessThan(20);
  }
}
