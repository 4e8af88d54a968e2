package io.docfed.store.embedded.segment;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Read-ahead for a mapping that is advised as random. A disk reads a whole extent in about the time
 * of a few pages, so an extent is requested whole once reads have touched several of its pages
 * within a short time, and so are the following ones if they advance through the file. Scattered
 * reads request nothing. The state is shared by all reads, because a view's build scans a source in
 * many small fetches. Thread-safe: a lost update only omits or repeats a request.
 */
final class ReadAhead {
  private static final int PAGE_BITS = 12;
  private static final int EXTENT_BITS = 18;
  static final int EXTENT_BYTES = 1 << EXTENT_BITS;

  /** Of the 64 pages of an extent. */
  private static final int MIN_TOUCHED_PAGE_COUNT = 6;

  private static final int AHEAD_EXTENT_COUNT = 4;
  private static final int DENSE_WINDOW_MILLIS = 4000;

  /** The kernel is unlikely to have evicted an extent's pages sooner. */
  private static final int REQUEST_LIFETIME_MILLIS = 30_000;

  private final Requester requester;
  private final LongSupplier millisClock;
  private final long byteCount;

  /** By extent: a bit for each page that was touched since windowStarts. */
  private final long[] touchedPages;

  /** By extent, as are the next two. Times wrap around, so only their differences are used. */
  private final int[] windowStarts;

  private final int[] denseTimes;
  private final int[] requestTimes;

  /** Starts reading a part of the mapping. */
  interface Requester {
    void requestPages(long offset, long length);
  }

  ReadAhead(long byteCount, Requester requester, LongSupplier millisClock) {
    this.byteCount = byteCount;
    this.requester = requester;
    this.millisClock = millisClock;
    touchedPages = new long[Math.toIntExact(Math.ceilDiv(byteCount, EXTENT_BYTES))];
    windowStarts = new int[touchedPages.length];
    denseTimes = new int[touchedPages.length];
    Arrays.fill(denseTimes, (int) millisClock.getAsLong() - REQUEST_LIFETIME_MILLIS);
    requestTimes = denseTimes.clone();
  }

  /** Records that a read is about to use the length bytes at offset. */
  void recordAccess(long offset, long length) {
    for (long page = offset >> PAGE_BITS; page <= (offset + length - 1) >> PAGE_BITS; page++) {
      int extent = (int) (page >> (EXTENT_BITS - PAGE_BITS));
      if ((touchedPages[extent] & 1L << page) == 0) {
        recordNewPage(extent, 1L << page);
      }
    }
  }

  private void recordNewPage(int extent, long pageBit) {
    int now = (int) millisClock.getAsLong();
    long pages = touchedPages[extent];
    if (pages == 0 || !isWithin(windowStarts[extent], now, DENSE_WINDOW_MILLIS)) {
      windowStarts[extent] = now;
      pages = 0;
    }
    pages |= pageBit;
    boolean isDense = Long.bitCount(pages) >= MIN_TOUCHED_PAGE_COUNT;
    touchedPages[extent] = isDense ? 0 : pages;
    if (isDense) {
      denseTimes[extent] = now;
      requestExtent(extent, now);
      requestAhead(extent, 1, now);
      requestAhead(extent, -1, now);
    }
  }

  /** Continues a sequence of dense extents in the direction of step. */
  private void requestAhead(int extent, int step, int now) {
    if (hasExtent(extent - step) && isWithin(denseTimes[extent - step], now, DENSE_WINDOW_MILLIS)) {
      for (int distance = 1; distance <= AHEAD_EXTENT_COUNT; distance++) {
        requestExtent(extent + distance * step, now);
      }
    }
  }

  private void requestExtent(int extent, int now) {
    if (hasExtent(extent) && !isWithin(requestTimes[extent], now, REQUEST_LIFETIME_MILLIS)) {
      requestTimes[extent] = now;
      long offset = (long) extent << EXTENT_BITS;
      requester.requestPages(offset, Math.min(EXTENT_BYTES, byteCount - offset));
    }
  }

  private boolean hasExtent(int extent) {
    return extent >= 0 && extent < touchedPages.length;
  }

  private static boolean isWithin(int startMillis, int nowMillis, int durationMillis) {
    return Integer.compareUnsigned(nowMillis - startMillis, durationMillis) < 0;
  }
}
