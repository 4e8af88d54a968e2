package io.docfed.store.embedded.segment;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/**
 * Advises the kernel how a mapping will be read. Does nothing where madvise is unavailable or
 * refuses.
 */
final class MemoryAdvice {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final int MADV_HUGEPAGE = 14;
  static final int PAGE_BYTES = 4096;

  /** Linux's default read-ahead size, beyond which it may ignore the rest of a request. */
  private static final int MAX_REQUEST_BYTES = 128 << 10;

  private static final @Nullable MethodHandle MADVISE = findMadvise();

  private MemoryAdvice() {}

  /** Turns off read-ahead, which would read megabytes for each cold document. */
  static void adviseRandom(MemorySegment mapping) {
    advise(mapping, MADV_RANDOM);
  }

  /** Only for Linux. */
  static void adviseHugePages(MemorySegment mapping) {
    advise(mapping, MADV_HUGEPAGE);
  }

  /** Starts reading the pages of a part of a mapping, without waiting for them. */
  static void requestPages(MemorySegment mapping, long offset, long length) {
    long end = offset + length;
    for (long start = offset - offset % PAGE_BYTES; start < end; start += MAX_REQUEST_BYTES) {
      advise(mapping.asSlice(start, Math.min(MAX_REQUEST_BYTES, end - start)), MADV_WILLNEED);
    }
  }

  private static void advise(MemorySegment range, int advice) {
    try {
      if (MADVISE != null) {
        MADVISE.invokeExact(range, range.byteSize(), advice);
      }
    } catch (Throwable e) {
      throw new IllegalStateException(
          "cannot call madvise with advice %d on %d bytes".formatted(advice, range.byteSize()), e);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findMadvise() {
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor signature =
        FunctionDescriptor.of(
            ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
    return linker
        .defaultLookup()
        .find("madvise")
        .map(address -> MethodHandles.dropReturn(linker.downcallHandle(address, signature)))
        .orElse(null);
  }
}
