package io.docfed.benchmark.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Histograms as text in report files: HdrHistogram's compressed encoding, in Base64. */
final class Histograms {
  private Histograms() {}

  static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  static Histogram decodeHistogram(@Nullable String text) {
    if (text == null) {
      throw new IllegalArgumentException("a report of an earlier version has no histograms");
    }
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a report has a damaged histogram: " + e.getMessage(), e);
    }
  }
}
