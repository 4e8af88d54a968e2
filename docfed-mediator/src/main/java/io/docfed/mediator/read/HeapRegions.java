package io.docfed.mediator.read;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** G1 allocates whole regions for an array of half a region or more, up to twice its length. */
public final class HeapRegions {
  private static final int ARRAY_HEADER_BYTES = 16;

  /** Is 0 with another collector. */
  private static final long REGION_BYTES =
      Long.parseLong(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("G1HeapRegionSize")
              .getValue());

  private HeapRegions() {}

  /** Returns the heap bytes that a byte array of the length occupies. */
  public static long estimateArrayBytes(int length) {
    long objectBytes = (long) length + ARRAY_HEADER_BYTES;
    return REGION_BYTES == 0 || objectBytes < REGION_BYTES / 2
        ? length
        : Math.ceilDiv(objectBytes, REGION_BYTES) * REGION_BYTES;
  }
}
