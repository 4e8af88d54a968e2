package io.docfed.source.wire;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.ResponseStream;
import io.docfed.rpc.ServerCall;
import io.docfed.storage.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Copies a directory over a stream. Each item is a file's relative path and its next bytes, and a
 * file's last item is shorter than the others.
 */
public final class DirectoryTransfer {
  private static final int CHUNK_BYTES = 256 << 10;

  /** A file is flushed after this many bytes, so that the disk works while the next arrive. */
  private static final long SYNC_INTERVAL_BYTES = 64 << 20;

  /** Throws if a received file is damaged. */
  public interface FileVerifier {
    void verifyFile(Path file) throws IOException;
  }

  private DirectoryTransfer() {}

  /** Returns the bytes of the files below path. One that is deleted meanwhile counts as empty. */
  public static long sumFileBytes(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? path.toFile().length()
        : Stream.of(children).mapToLong(child -> sumFileBytes(child.toPath())).sum();
  }

  /** Sends every file below the directory, none of which may change meanwhile. */
  public static void sendFiles(Path directory, ServerCall call)
      throws IOException, InterruptedException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        sendFile(file, directory.relativize(file).toString(), call);
      }
    }
  }

  private static void sendFile(Path file, String name, ServerCall call)
      throws IOException, InterruptedException {
    try (InputStream input = Files.newInputStream(file)) {
      int byteCount;
      do {
        ByteWriter item = new ByteWriter(CHUNK_BYTES + 1024);
        item.writeString(name);
        byteCount = input.readNBytes(item.reserve(CHUNK_BYTES), item.size(), CHUNK_BYTES);
        item.setSize(item.size() + byteCount);
        call.sendItem(item.toByteArray());
      } while (byteCount == CHUNK_BYTES);
    }
  }

  /**
   * Writes the stream's files durably into a new directory. Another thread flushes and verifies
   * each file while the next one arrives, and so finds it in the page cache.
   *
   * @param progressListener receives the number of written bytes before each chunk, and may throw
   */
  public static void receiveFiles(
      ResponseStream stream, Path directory, FileVerifier verifier, LongConsumer progressListener)
      throws IOException, InterruptedException {
    try (ExecutorService finisher =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("copy-sync").factory())) {
      Queue<Future<?>> tasks = new ArrayDeque<>();
      long writtenBytes = 0;
      for (byte[] item = stream.readItem(); item != null; item = stream.readItem()) {
        ByteReader input = new ByteReader(item);
        Path file = directory.resolve(input.readString());
        boolean isLastChunk = input.getRemaining() < CHUNK_BYTES;
        progressListener.accept(writtenBytes);
        writtenBytes += input.getRemaining();
        long fileBytes =
            appendChunk(file, ByteBuffer.wrap(item, input.getPosition(), input.getRemaining()));
        if (isLastChunk || fileBytes % SYNC_INTERVAL_BYTES == 0) {
          tasks.add(
              finisher.submit(
                  () -> {
                    DurableFiles.syncFile(file);
                    if (isLastChunk) {
                      verifier.verifyFile(file);
                    }
                    return null;
                  }));
        }
        while (!tasks.isEmpty() && tasks.element().isDone()) {
          awaitTask(tasks.remove());
        }
      }
      for (Future<?> task : tasks) {
        awaitTask(task);
      }
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path subdirectory : paths.filter(Files::isDirectory).toList()) {
        DurableFiles.syncFile(subdirectory);
      }
    }
  }

  /** Returns the file's new size. */
  private static long appendChunk(Path file, ByteBuffer chunk) throws IOException {
    Files.createDirectories(requireNonNull(file.getParent()));
    try (FileChannel output =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      while (chunk.hasRemaining()) {
        output.write(chunk);
      }
      return output.size();
    }
  }

  private static void awaitTask(Future<?> task) throws IOException, InterruptedException {
    try {
      task.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(e);
    }
  }
}
