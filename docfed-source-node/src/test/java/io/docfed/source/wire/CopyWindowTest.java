package io.docfed.source.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyWindowTest {
  private static final int RANGE_BYTES = 256 << 10;
  private static final double LINK_BYTES_PER_SECOND = 160e6;

  /** The latency is that of one read on an idle link: the round trip and the disk. */
  @ParameterizedTest
  @ValueSource(doubles = {0.001, 0.007, 0.022, 0.06})
  void fillsTheLinkWithFewMoreReadsThanThatNeeds(double latencySeconds) {
    Random random = new Random(1);
    CopyWindow window = new CopyWindow(0);
    int readCount = 40_000;
    double seconds = 0;
    long sizeSum = 0;
    for (int i = 0; i < readCount; i++) {
      double rate =
          Math.min(LINK_BYTES_PER_SECOND, window.getSize() * RANGE_BYTES / latencySeconds);
      seconds += RANGE_BYTES / rate * (0.5 + random.nextDouble());
      window.recordRead(RANGE_BYTES, (long) (seconds * 1e9));
      sizeSum += window.getSize();
    }

    assertThat((double) readCount * RANGE_BYTES / seconds)
        .isGreaterThan(0.8 * LINK_BYTES_PER_SECOND);
    assertThat((double) sizeSum / readCount)
        .isLessThan(
            1.6
                * Math.max(
                    CopyWindow.MIN_SIZE, LINK_BYTES_PER_SECOND * latencySeconds / RANGE_BYTES));
  }
}
