package io.docfed.server.request;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends lines to {@code audit.jsonl}, syncs them in groups, and rotates the file. Thread-safe.
 *
 * <p>One thread does all I/O. Lines stay in memory until they are synced. After a failure they are
 * written again at the same offset, because the kernel may have discarded them.
 */
final class AuditFile implements AutoCloseable {
  /** The file counts as not writable while one group takes longer than this. */
  static final Duration SYNC_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(AuditFile.class);
  private static final long MAX_FILE_BYTES = 256 << 20;

  /**
   * The next sync starts no sooner after one than this for each request that waited for it. That
   * bounds their CPU time: see journal/search-cpu.md.
   */
  private static final Duration INTERVAL_PER_WAITER = Duration.of(200, ChronoUnit.MICROS);

  private static final int MAX_COUNTED_WAITERS = 10;

  /** The delay of lines that no request waits for, and of the retry after a failure. */
  private static final Duration MAX_SYNC_INTERVAL = Duration.ofMillis(100);

  private static final int MAX_UNSYNCED_BYTES = 64 << 20;

  /** Less, so that a high rate of refusals leaves space for the records of other requests. */
  private static final int MAX_UNSYNCED_BYTES_FOR_REFUSAL = 40 << 20;

  private static final long MAX_RESERVED_DISK_BYTES = 256 << 20;
  private static final Duration SPACE_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final Path path;
  private final long maxFileBytes;
  private final AuditArchive archive;
  private final Thread syncThread;

  /**
   * The unsynced lines. Their monitor also guards nextSync and waiterCount, and is never held
   * during I/O.
   */
  private final ByteWriter lines = new ByteWriter();

  private @Nullable CompletableFuture<Boolean> nextSync;
  private int waiterCount;
  private final Semaphore syncRequests = new Semaphore(0);
  private volatile @Nullable Long syncStartNanos;
  private volatile boolean failed;
  private volatile boolean closed;
  private volatile boolean hasSpareSpace;
  private long spaceCheckNanos;

  private RandomAccessFile file;
  private @Nullable Object fileKey;
  private long syncedBytes;
  private LocalDate date;

  AuditFile(Path directory, long maxTotalBytes) throws IOException {
    path = directory.resolve("audit.jsonl");
    maxFileBytes = Math.min(MAX_FILE_BYTES, maxTotalBytes);
    file = openFile(path);
    fileKey = readFileKey(path);
    date = toDate(Files.getLastModifiedTime(path).toInstant());
    syncedBytes = file.length();
    if (syncedBytes > 0) {
      file.seek(syncedBytes - 1);
      if (file.read() != '\n') {
        // A power loss left the last line incomplete.
        lines.writeByte('\n');
      }
    }
    checkSpace();
    archive = new AuditArchive(directory, maxTotalBytes);
    syncThread = Thread.ofPlatform().name("audit-sync").daemon().start(this::runSyncLoop);
  }

  boolean isWritable() {
    Long startNanos = syncStartNanos;
    return !failed
        && !closed
        && (startNanos == null || System.nanoTime() - startNanos < SYNC_TIMEOUT.toNanos());
  }

  /** Returns whether the disk has more free space than is reserved for users' requests. */
  boolean hasSpareSpace() {
    return hasSpareSpace;
  }

  private void checkSpace() {
    spaceCheckNanos = System.nanoTime();
    File directory = path.resolveSibling("").toFile();
    hasSpareSpace =
        directory.getUsableSpace()
            >= Math.min(directory.getTotalSpace() / 2, MAX_RESERVED_DISK_BYTES);
  }

  /** Adds a line that the next sync includes. Never waits for the disk. */
  void enqueue(byte[] line) {
    synchronized (lines) {
      if (isWritable() || lines.size() < MAX_UNSYNCED_BYTES) {
        lines.writeBytes(line);
      }
    }
  }

  /**
   * Adds a line and requests a sync, without waiting for it. The result is true once the line is
   * durable, or false if the file is not writable.
   */
  CompletableFuture<Boolean> enqueueAndSync(byte[] line) {
    CompletableFuture<Boolean> sync;
    synchronized (lines) {
      if (!isWritable() || lines.size() >= MAX_UNSYNCED_BYTES) {
        return CompletableFuture.completedFuture(false);
      }
      lines.writeBytes(line);
      waiterCount++;
      if (nextSync != null) {
        return nextSync;
      }
      sync = new CompletableFuture<>();
      nextSync = sync;
    }
    syncRequests.release();
    return sync;
  }

  /** Like {@link #enqueueAndSync}, but keeps the line for the retry if the file is not writable. */
  CompletableFuture<Boolean> enqueueRefusal(byte[] line) {
    synchronized (lines) {
      if (lines.size() < MAX_UNSYNCED_BYTES_FOR_REFUSAL) {
        if (isWritable()) {
          return enqueueAndSync(line);
        }
        lines.writeBytes(line);
      }
    }
    return CompletableFuture.completedFuture(false);
  }

  @Override
  public void close() {
    closed = true;
    syncRequests.release();
    Uninterruptibles.joinUninterruptibly(syncThread);
    syncGroup();
    archive.close();
    try {
      file.close();
    } catch (IOException e) {
      recordFailure(e);
    }
  }

  private void runSyncLoop() {
    while (!closed) {
      var _ = Uninterruptibles.tryAcquireUninterruptibly(syncRequests, MAX_SYNC_INTERVAL);
      long startNanos = System.nanoTime();
      syncStartNanos = startNanos;
      int countedWaiters = Math.clamp(syncGroup(), 1, MAX_COUNTED_WAITERS);
      syncStartNanos = null;
      if (startNanos - spaceCheckNanos > SPACE_CHECK_INTERVAL.toNanos()) {
        checkSpace();
      }
      Uninterruptibles.sleepUninterruptibly(
          INTERVAL_PER_WAITER
              .multipliedBy(countedWaiters)
              .minusNanos(System.nanoTime() - startNanos));
    }
  }

  /** Returns how many requests waited for the group. */
  @CanIgnoreReturnValue
  private int syncGroup() {
    int groupWaiterCount = 0;
    CompletableFuture<Boolean> sync = null;
    try {
      byte[] group;
      synchronized (lines) {
        sync = nextSync;
        nextSync = null;
        groupWaiterCount = waiterCount;
        waiterCount = 0;
        group = lines.toByteArray();
      }
      if (group.length > 0) {
        writeDurably(group);
        discardLines(group.length);
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      recordFailure(e);
    }
    if (sync != null) {
      sync.complete(!failed);
    }
    return groupWaiterCount;
  }

  private void writeDurably(byte[] group) throws IOException {
    // Another program may have moved, replaced or truncated the file.
    if (failed || !Objects.equals(readFileKey(path), fileKey) || file.length() < syncedBytes) {
      reopenFile();
    }
    LocalDate today = toDate(Instant.now());
    if (syncedBytes >= maxFileBytes || (syncedBytes > 0 && !date.equals(today))) {
      archive.add(path);
      syncedBytes = 0;
      reopenFile();
    }
    date = today;
    file.write(group);
    file.getChannel().force(false);
    syncedBytes += group.length;
    if (failed) {
      failed = false;
      LOG.info("the audit log {} is writable again", path);
    }
  }

  private void discardLines(int byteCount) {
    synchronized (lines) {
      System.arraycopy(lines.getArray(), byteCount, lines.getArray(), 0, lines.size() - byteCount);
      lines.setSize(lines.size() - byteCount);
    }
  }

  private void reopenFile() throws IOException {
    file.close();
    file = openFile(path);
    Object previousKey = fileKey;
    fileKey = readFileKey(path);
    syncedBytes =
        Objects.equals(fileKey, previousKey) ? Math.min(syncedBytes, file.length()) : file.length();
    file.seek(syncedBytes);
  }

  private void recordFailure(Throwable cause) {
    if (!failed) {
      failed = true;
      LOG.error("cannot write the audit log {}; requests are refused", path, cause);
    }
  }

  private static RandomAccessFile openFile(Path path) throws IOException {
    Path directory = Files.createDirectories(path.resolveSibling(""));
    if (Files.notExists(path)) {
      Files.createFile(path);
    }
    // Also for an existing file, whose creator may have failed before these syncs.
    DurableFiles.syncFile(directory);
    DurableFiles.syncFile(directory.resolve(".."));
    return new RandomAccessFile(path.toFile(), "rw");
  }

  private static @Nullable Object readFileKey(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private static LocalDate toDate(Instant time) {
    return LocalDate.ofInstant(time, ZoneOffset.UTC);
  }
}
