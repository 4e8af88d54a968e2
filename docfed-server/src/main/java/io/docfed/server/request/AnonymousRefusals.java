package io.docfed.server.request;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the audit records of requests without a valid token, so that they can neither fill the
 * disk nor displace other records. The rest are counted. Thread-safe.
 */
final class AnonymousRefusals {
  private static final Duration WINDOW = Duration.ofHours(1);
  private static final Duration COUNT_INTERVAL = Duration.ofMinutes(1);
  private static final int MAX_RECORDS_PER_ADDRESS = 200;
  private static final int MIN_RECORDS_PER_WINDOW = 10;
  private static final int MAX_RECORDS_PER_WINDOW = 1000;
  private static final int ARCHIVE_BYTES_PER_RECORD = 128 << 10;

  private final int maxRecordCount;
  private final BooleanSupplier hasSpareSpace;
  private final ObjLongConsumer<ActiveRequest> countWriter;
  private final Multiset<String> recordedAddresses = HashMultiset.create();
  private long windowStartNanos = System.nanoTime();
  private @Nullable ActiveRequest lastOmitted;
  private long omittedCount;

  /** The countWriter receives the last omitted request and the count, and must not block. */
  AnonymousRefusals(
      long maxArchiveBytes,
      BooleanSupplier hasSpareSpace,
      ObjLongConsumer<ActiveRequest> countWriter) {
    maxRecordCount =
        Math.clamp(
            maxArchiveBytes / ARCHIVE_BYTES_PER_RECORD,
            MIN_RECORDS_PER_WINDOW,
            MAX_RECORDS_PER_WINDOW);
    this.hasSpareSpace = hasSpareSpace;
    this.countWriter = countWriter;
  }

  /** Returns whether the request gets a record of its own. Otherwise it has been counted. */
  synchronized boolean admitRecord(ActiveRequest request) {
    if (System.nanoTime() - windowStartNanos >= WINDOW.toNanos()) {
      windowStartNanos = System.nanoTime();
      recordedAddresses.clear();
    }
    String address = request.getClient().address();
    boolean hasSpace = hasSpareSpace.getAsBoolean();
    if (hasSpace
        && recordedAddresses.size() < maxRecordCount
        && recordedAddresses.count(address) < MAX_RECORDS_PER_ADDRESS) {
      recordedAddresses.add(address);
      return true;
    }
    lastOmitted = request;
    if (omittedCount++ == 0) {
      Duration delay = hasSpace ? COUNT_INTERVAL : WINDOW;
      CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS)
          .execute(this::writeCount);
    }
    return false;
  }

  synchronized void writeCount() {
    if (lastOmitted != null) {
      countWriter.accept(lastOmitted, omittedCount);
      lastOmitted = null;
      omittedCount = 0;
    }
  }
}
