package io.docfed.source.wire;

import java.util.concurrent.TimeUnit;

/**
 * Finds the fewest concurrent reads that give a copy its full rate. More would only lengthen the
 * queues of the disk and the link, behind which searches wait. It tries a neighbouring size in each
 * epoch, so it need not know whether the disk, the round trip or a core is the limit.
 */
final class CopyWindow {
  static final int MIN_SIZE = 4;
  static final int MAX_SIZE = 64;

  private static final double STEP_FACTOR = 1.4;

  /** A step in the linear region changes the rate by the step's factor, and noise by less. */
  private static final double MIN_GAIN = 1.12;

  private static final int MIN_ROUNDS_PER_EPOCH = 6;
  private static final long MIN_EPOCH_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private int size = MIN_SIZE;
  private int previousSize;
  private double previousRate;
  private long epochStartNanos;
  private long epochBytes;
  private int epochReadCount;

  CopyWindow(long nowNanos) {
    epochStartNanos = nowNanos;
  }

  int getSize() {
    return size;
  }

  void recordRead(int byteCount, long nowNanos) {
    epochBytes += byteCount;
    if (++epochReadCount < MIN_ROUNDS_PER_EPOCH * size
        || nowNanos - epochStartNanos < MIN_EPOCH_NANOS) {
      return;
    }
    double rate = (double) epochBytes / (nowNanos - epochStartNanos);
    boolean grows =
        (size == MIN_SIZE && previousSize <= size)
            || (size > previousSize
                ? rate >= MIN_GAIN * previousRate
                : previousRate >= MIN_GAIN * rate);
    previousSize = size;
    previousRate = rate;
    size =
        Math.clamp(Math.round(grows ? size * STEP_FACTOR : size / STEP_FACTOR), MIN_SIZE, MAX_SIZE);
    epochStartNanos = nowNanos;
    epochBytes = 0;
    epochReadCount = 0;
  }
}
