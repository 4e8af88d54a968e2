package io.docfed.source.wire;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.ResponseStream;
import io.docfed.rpc.TrafficClass;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies the directory that a {@link DirectorySender} offers, several ranges at a time. */
public record DirectoryReceiver(Peer sender, ResponseStream stream, Deadline deadline) {
  private static final int RANGE_BYTES = 256 << 10;

  /** A file is flushed after this many bytes, so that the disk works while the next arrive. */
  private static final long SYNC_INTERVAL_BYTES = 64 << 20;

  /** Throws if a received file is damaged. */
  public interface FileVerifier {
    void verifyFile(Path file) throws IOException;
  }

  private static final class TargetFile {
    final Path path;
    final long byteCount;
    long missingBytes;

    TargetFile(Path path, long byteCount) {
      this.path = path;
      this.byteCount = byteCount;
      missingBytes = byteCount;
    }
  }

  private record Range(TargetFile file, long offset, CompletableFuture<byte[]> bytes) {}

  /**
   * Writes the files durably into a new directory. Another thread flushes and verifies each file
   * while the next ones arrive, and so finds it in the page cache.
   *
   * @param progressListener receives the number of written bytes before each range, and may throw
   */
  public void receiveFiles(Path directory, FileVerifier verifier, LongConsumer progressListener)
      throws IOException, InterruptedException {
    byte[] listing = stream.readItem();
    if (listing == null) {
      throw new DocfedException(
          ErrorCode.SOURCE_UNREACHABLE,
          "node " + sender.getNode().name() + " sent no list of files");
    }
    ByteReader input = new ByteReader(listing);
    long offerId = input.readSignedVarLong();
    try (ExecutorService finisher =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("copy-sync").factory())) {
      RangeWriter writer = new RangeWriter(finisher, verifier, progressListener);
      for (int fileIndex = 0; input.getRemaining() > 0; fileIndex++) {
        TargetFile file =
            new TargetFile(directory.resolve(input.readString()), input.readVarLong());
        Files.createDirectories(requireNonNull(file.path.getParent()));
        // An empty file has one empty range.
        for (long offset = 0; offset == 0 || offset < file.byteCount; offset += RANGE_BYTES) {
          deadline.check();
          writer.addRange(
              new Range(
                  file,
                  offset,
                  requestRange(
                      offerId, fileIndex, offset, Math.min(RANGE_BYTES, file.byteCount - offset))));
        }
      }
      writer.finish();
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path subdirectory : paths.filter(Files::isDirectory).toList()) {
        DurableFiles.syncFile(subdirectory);
      }
    }
  }

  private CompletableFuture<byte[]> requestRange(
      long offerId, int fileIndex, long offset, long length) {
    ByteWriter request = new ByteWriter();
    request.writeSignedVarLong(offerId);
    LongStream.of(fileIndex, offset, length).forEach(request::writeVarLong);
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    sender.send(
        TrafficClass.FILE_COPY,
        DirectorySender.READ_METHOD,
        request.toByteArray(),
        deadline,
        ResponseListener.createCompleting(response));
    return response;
  }

  /** Writes the requested ranges in the order of their arrival. */
  private static final class RangeWriter {
    private final ExecutorService finisher;
    private final FileVerifier verifier;
    private final LongConsumer progressListener;
    private final CopyWindow window = new CopyWindow(System.nanoTime());
    private final BlockingQueue<Range> arrivals = new LinkedBlockingQueue<>();
    private final Queue<Future<?>> finishTasks = new ArrayDeque<>();
    private int pendingCount;
    private long writtenBytes;

    RangeWriter(ExecutorService finisher, FileVerifier verifier, LongConsumer progressListener) {
      this.finisher = finisher;
      this.verifier = verifier;
      this.progressListener = progressListener;
    }

    /** Returns once the window has room for another range. */
    void addRange(Range range) throws IOException, InterruptedException {
      var _ = range.bytes().whenComplete((_, _) -> arrivals.add(range));
      pendingCount++;
      while (pendingCount >= window.getSize()) {
        writeNextRange();
      }
    }

    void finish() throws IOException, InterruptedException {
      while (pendingCount > 0) {
        writeNextRange();
      }
      for (Future<?> task : finishTasks) {
        awaitResult(task);
      }
    }

    private void writeNextRange() throws IOException, InterruptedException {
      Range range = arrivals.take();
      pendingCount--;
      ByteBuffer bytes = ByteBuffer.wrap(awaitResult(range.bytes()));
      progressListener.accept(writtenBytes);
      TargetFile file = range.file();
      try (FileChannel output =
          FileChannel.open(file.path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        while (bytes.hasRemaining()) {
          output.write(bytes, range.offset() + bytes.position());
        }
      }
      writtenBytes += bytes.limit();
      file.missingBytes -= bytes.limit();
      window.recordRead(bytes.limit(), System.nanoTime());
      boolean isComplete = file.missingBytes == 0;
      if (isComplete || (range.offset() + RANGE_BYTES) % SYNC_INTERVAL_BYTES == 0) {
        finishTasks.add(
            finisher.submit(
                () -> {
                  DurableFiles.syncFile(file.path);
                  if (isComplete) {
                    verifier.verifyFile(file.path);
                  }
                  return null;
                }));
      }
      while (!finishTasks.isEmpty() && finishTasks.element().isDone()) {
        awaitResult(finishTasks.remove());
      }
    }
  }

  @CanIgnoreReturnValue
  private static <T extends @Nullable Object> T awaitResult(Future<T> task)
      throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(e);
    }
  }
}
