package io.docfed.server.http;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import io.docfed.rpc.ZstdCodec;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Compresses one response body, chunk by chunk. It runs on the handler's thread: Netty's compressor
 * would run on the event loop, where a large answer delays every other connection.
 */
abstract sealed class ContentEncoder implements AutoCloseable {
  /** A smaller body fits into one packet anyway. */
  static final int MIN_BODY_BYTES = 1024;

  private static final int EXPECTED_RATIO = 4;
  private static final int MIN_WRITABLE_BYTES = 4096;

  /** Most requests repeat the header of the previous one. */
  private static volatile Preference lastPreference = new Preference(List.of(), null);

  private record Preference(
      List<String> acceptEncodings, @Nullable Supplier<ContentEncoder> factory) {}

  /** What a client can decode from the output of a chunk. */
  enum Flush {
    /**
     * Possibly nothing yet, because other threads compress the chunk while the caller continues.
     */
    NONE,
    /** All content so far. */
    CHUNK,
    /** The whole body. */
    END
  }

  /** Returns the encoder that the Accept-Encoding values prefer, or null for no compression. */
  static @Nullable ContentEncoder negotiateEncoder(List<String> acceptEncodings) {
    Preference preference = lastPreference;
    if (!preference.acceptEncodings().equals(acceptEncodings)) {
      preference = new Preference(acceptEncodings, selectFactory(acceptEncodings));
      lastPreference = preference;
    }
    return preference.factory() == null ? null : preference.factory().get();
  }

  private static @Nullable Supplier<ContentEncoder> selectFactory(List<String> acceptEncodings) {
    Map<String, Double> weights = new HashMap<>();
    for (String element : Splitter.on(',').split(String.join(",", acceptEncodings))) {
      List<String> parts = Splitter.on(';').trimResults().splitToList(Ascii.toLowerCase(element));
      Double weight =
          parts.getLast().startsWith("q=") ? Doubles.tryParse(parts.getLast().substring(2)) : null;
      weights.put(parts.getFirst(), Objects.requireNonNullElse(weight, 1.0));
    }
    double gzipWeight = weights.getOrDefault("gzip", weights.getOrDefault("*", 0.0));
    double zstdWeight = weights.getOrDefault("zstd", 0.0);
    double identityWeight = weights.getOrDefault("identity", 0.0);
    if (zstdWeight > 0
        && zstdWeight >= Math.max(gzipWeight, identityWeight)
        && ZstdCodec.isAvailable()) {
      return Zstandard::new;
    }
    return gzipWeight > 0 && gzipWeight >= identityWeight ? Gzip::new : null;
  }

  /** Returns the value of Content-Encoding. */
  abstract String getName();

  /** Releases the content, which is a direct buffer, and returns the next bytes of the body. */
  final ByteBuf encodeChunk(ByteBuf content, Flush flush) {
    ByteBuf output =
        content.alloc().directBuffer(content.readableBytes() / EXPECTED_RATIO + MIN_WRITABLE_BYTES);
    try {
      compress(content.nioBuffer(), output, flush);
      return output.retain();
    } finally {
      output.release();
      content.release();
    }
  }

  abstract void compress(ByteBuffer input, ByteBuf output, Flush flush);

  @Override
  public abstract void close();

  private static ByteBuffer getWritableBuffer(ByteBuf output) {
    output.ensureWritable(MIN_WRITABLE_BYTES);
    return output.nioBuffer(output.writerIndex(), output.writableBytes()).slice();
  }

  private static final class Zstandard extends ContentEncoder {
    private @Nullable ZstdCompressCtx context;
    private boolean isParallel;

    @Override
    String getName() {
      return "zstd";
    }

    @Override
    void compress(ByteBuffer input, ByteBuf output, Flush flush) {
      if (context == null) {
        ZstdCompressCtx parallel =
            flush == Flush.NONE ? ZstdCodec.tryAcquireParallelCompressor() : null;
        isParallel = parallel != null;
        context = parallel == null ? ZstdCodec.acquireCompressor() : parallel;
      }
      EndDirective directive =
          switch (flush) {
            case NONE -> isParallel ? EndDirective.CONTINUE : EndDirective.FLUSH;
            case CHUNK -> EndDirective.FLUSH;
            case END -> EndDirective.END;
          };
      boolean isComplete = false;
      while (!isComplete) {
        ByteBuffer target = getWritableBuffer(output);
        boolean isFlushed = context.compressDirectByteBufferStream(target, input, directive);
        output.writerIndex(output.writerIndex() + target.position());
        isComplete =
            directive == EndDirective.CONTINUE
                ? !input.hasRemaining() && target.hasRemaining()
                : isFlushed;
      }
    }

    @Override
    public void close() {
      if (context != null && isParallel) {
        ZstdCodec.releaseParallelCompressor(context);
      } else if (context != null) {
        ZstdCodec.releaseCompressor(context);
      }
    }
  }

  private static final class Gzip extends ContentEncoder {
    /** RFC 1952: the magic number, the deflate method, no flags or time, and an unknown system. */
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, (byte) 0xff};

    private final Deflater deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true);
    private final CRC32 checksum = new CRC32();
    private boolean hasHeader;

    @Override
    String getName() {
      return "gzip";
    }

    @Override
    void compress(ByteBuffer input, ByteBuf output, Flush flush) {
      boolean isLast = flush == Flush.END;
      if (!hasHeader) {
        output.writeBytes(HEADER);
        hasHeader = true;
      }
      checksum.update(input.duplicate());
      deflater.setInput(input);
      if (isLast) {
        deflater.finish();
      }
      boolean isComplete = false;
      while (!isComplete) {
        ByteBuffer target = getWritableBuffer(output);
        output.writerIndex(output.writerIndex() + deflater.deflate(target, Deflater.SYNC_FLUSH));
        isComplete = isLast ? deflater.finished() : target.hasRemaining();
      }
      if (isLast) {
        output.writeIntLE((int) checksum.getValue()).writeIntLE((int) deflater.getBytesRead());
      }
    }

    @Override
    public void close() {
      deflater.end();
    }
  }
}
