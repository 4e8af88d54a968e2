package io.docfed.rpc;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Zstandard at the settings of journal/compression.md, with reused contexts. Thread-safe. */
public final class ZstdCodec {
  private static final int COMPRESSION_LEVEL = 1;
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  /** Bounds the context that a slow client's stream holds to about 600 KiB. */
  private static final int WINDOW_LOG = 17;

  /** A stack, because the most recently used context is the likeliest to be in a cache. */
  private static final BlockingDeque<ZstdCompressCtx> IDLE_COMPRESSORS =
      new LinkedBlockingDeque<>(2 * PROCESSOR_COUNT);

  /** Compression takes three times as long as writing the JSON, which one thread does. */
  private static final int WORKER_COUNT = Math.min(4, PROCESSOR_COUNT - 1);

  /** The smallest job that the library accepts. */
  private static final int JOB_BYTES = 512 << 10;

  /** Makes jobs independent: a history of the previous job saves under 1% of the bytes. */
  private static final int NO_OVERLAP_LOG = 1;

  /** Each parallel context keeps its threads and about 6 MiB of native memory. */
  private static final Semaphore PARALLEL_PERMITS =
      new Semaphore(WORKER_COUNT < 2 ? 0 : PROCESSOR_COUNT);

  private static final Deque<ZstdCompressCtx> IDLE_PARALLEL_COMPRESSORS =
      new ConcurrentLinkedDeque<>();

  private static final FastThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      new FastThreadLocal<>() {
        @Override
        protected ZstdDecompressCtx initialValue() {
          return new ZstdDecompressCtx();
        }

        @Override
        protected void onRemoval(ZstdDecompressCtx context) {
          context.close();
        }
      };

  private static final boolean IS_AVAILABLE = loadLibrary();

  private ZstdCodec() {}

  /** Returns false if the native library cannot be loaded. */
  public static boolean isAvailable() {
    return IS_AVAILABLE;
  }

  /** Returns a context for one frame, which the caller passes to {@link #releaseCompressor}. */
  public static ZstdCompressCtx acquireCompressor() {
    return configureContext(IDLE_COMPRESSORS.pollFirst());
  }

  private static ZstdCompressCtx configureContext(@Nullable ZstdCompressCtx idle) {
    return (idle == null ? new ZstdCompressCtx() : idle)
        .setLevel(COMPRESSION_LEVEL)
        .setWindowLog(WINDOW_LOG);
  }

  public static void releaseCompressor(ZstdCompressCtx context) {
    context.reset();
    if (!IDLE_COMPRESSORS.offerFirst(context)) {
      context.close();
    }
  }

  /**
   * Returns a context whose own threads compress one frame, or null if all are in use. The caller
   * passes it to {@link #releaseParallelCompressor}.
   */
  public static @Nullable ZstdCompressCtx tryAcquireParallelCompressor() {
    return PARALLEL_PERMITS.tryAcquire()
        ? configureContext(IDLE_PARALLEL_COMPRESSORS.pollFirst())
            .setWorkers(WORKER_COUNT)
            .setJobSize(JOB_BYTES)
            .setOverlapLog(NO_OVERLAP_LOG)
        : null;
  }

  public static void releaseParallelCompressor(ZstdCompressCtx context) {
    context.reset();
    IDLE_PARALLEL_COMPRESSORS.addFirst(context);
    PARALLEL_PERMITS.release();
  }

  /** Returns null unless compression saves an eighth of the payload. */
  static byte @Nullable [] compress(byte[] payload) {
    byte[] target = new byte[(int) Zstd.compressBound(payload.length)];
    ZstdCompressCtx context = acquireCompressor();
    try {
      int length = context.compress(target, payload);
      return length > payload.length - payload.length / 8 ? null : Arrays.copyOf(target, length);
    } finally {
      releaseCompressor(context);
    }
  }

  /** For event loops. */
  static byte[] decompress(byte[] frame) {
    long length = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
    if (length < 0 || length > Transport.MAX_PAYLOAD_BYTES) {
      throw new CorruptedFrameException("a compressed frame declares " + length + " bytes");
    }
    return DECOMPRESSOR.get().decompress(frame, (int) length);
  }

  private static boolean loadLibrary() {
    try {
      Native.load();
      return true;
    } catch (LinkageError e) {
      LoggerFactory.getLogger(ZstdCodec.class).warn("Cannot load Zstandard: {}", e.toString());
      return false;
    }
  }
}
