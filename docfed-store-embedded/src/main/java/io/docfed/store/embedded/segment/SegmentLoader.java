package io.docfed.store.embedded.segment;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares newly opened segments in the background: reads a file sequentially if it fits into free
 * memory, because faulting its pages in one by one takes minutes, and builds its bitmaps.
 */
final class SegmentLoader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLoader.class);

  /** A smaller segment has so few blocks that a bitmap would save nothing. */
  private static final int MIN_DOCUMENT_COUNT = 4096;

  private static final int THREAD_COUNT = 3;
  private static final int READ_BYTES = 1 << 20;

  /** This fraction of the memory stays free, so that loading evicts nothing. */
  private static final int RESERVE_DIVISOR = 8;

  private static final Executor THREADS =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().name("segment-loader-", 0).daemon().factory());

  private SegmentLoader() {}

  static void scheduleLoad(Segment segment) {
    if (segment.getDocumentCount() >= MIN_DOCUMENT_COUNT) {
      THREADS.execute(() -> loadSegment(segment));
    }
  }

  private static void loadSegment(Segment segment) {
    if (!segment.tryRetain()) {
      return;
    }
    try {
      loadPages(segment);
      segment.buildBitmaps();
    } catch (IOException | UncheckedIOException e) {
      // A merge has deleted the file, or it is damaged, which a read or the scrub will report.
      LOG.debug("Cannot load {}", segment.getPath(), e);
    } finally {
      segment.release();
    }
  }

  private static void loadPages(Segment segment) throws IOException {
    MemorySegment mapping = segment.getData().memory().segment();
    if (mapping.byteSize() < Segment.MIN_RANDOM_ACCESS_BYTES || mapping.isLoaded()) {
      return;
    }
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    if (system.getFreeMemorySize() - mapping.byteSize()
        > system.getTotalMemorySize() / RESERVE_DIVISOR) {
      // The mapping has no read-ahead, but a channel has.
      try (FileChannel channel = FileChannel.open(segment.getPath())) {
        ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
        while (channel.read(buffer) >= 0) {
          buffer.clear();
        }
      }
    }
  }
}
