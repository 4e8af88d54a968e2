package io.docfed.mediator.load;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/** Removes compression and byte order marks from input. */
public final class TextStreams {
  private static final int BUFFER_BYTES = 1 << 16;

  private TextStreams() {}

  /**
   * Returns the text as UTF-8. It may be gzipped, and UTF-16 if it starts with a byte order mark.
   */
  public static InputStream openUtf8(InputStream raw) throws IOException {
    InputStream buffered = new BufferedInputStream(raw, BUFFER_BYTES);
    buffered.mark(2);
    boolean isGzipped = (buffered.read() | buffered.read() << 8) == GZIPInputStream.GZIP_MAGIC;
    buffered.reset();
    BOMInputStream text =
        BOMInputStream.builder()
            .setInputStream(isGzipped ? openGzip(buffered) : buffered)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    if (!text.hasBOM() || text.hasBOM(ByteOrderMark.UTF_8)) {
      return text;
    }
    return ReaderInputStream.builder()
        .setReader(
            new InputStreamReader(text, Charset.forName(text.getBOMCharsetName()).newDecoder()))
        .setCharset(StandardCharsets.UTF_8)
        .get();
  }

  /** Unlike {@link GZIPInputStream}, this fails at a damaged member header or trailing bytes. */
  private static InputStream openGzip(InputStream input) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(input)
        .setDecompressConcatenated(true)
        .get();
  }
}
