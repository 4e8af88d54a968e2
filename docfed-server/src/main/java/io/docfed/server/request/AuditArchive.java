package io.docfed.server.request;

import io.docfed.storage.DurableFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rotated audit files. Compresses them in the background, and bounds their total size. */
final class AuditArchive implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditArchive.class);
  static final String PREFIX = "audit-";
  static final String COMPRESSED_SUFFIX = ".jsonl.gz";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmmss.SSS").withZone(ZoneOffset.UTC);

  private final Path directory;
  private final long maxTotalBytes;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("audit-gzip").daemon().factory());

  AuditArchive(Path directory, long maxTotalBytes) {
    this.directory = directory;
    this.maxTotalBytes = maxTotalBytes;
    thread.execute(this::compressAndTrim);
  }

  /** Moves the file into the archive. */
  void add(Path file) throws IOException {
    Files.move(file, directory.resolve(PREFIX + TIME_FORMAT.format(Instant.now()) + ".jsonl"));
    thread.execute(this::compressAndTrim);
  }

  @Override
  public void close() {
    thread.close();
  }

  private void compressAndTrim() {
    try {
      for (Path file : listFiles(directory, ".jsonl")) {
        compressFile(file);
      }
      long totalBytes = 0;
      for (Path file : listFiles(directory, COMPRESSED_SUFFIX).reversed()) {
        // An AuditMover may have deleted it.
        totalBytes += file.toFile().length();
        if (totalBytes > maxTotalBytes) {
          LOG.warn("deleting {}, because the audit files exceed audit_max_mib", file);
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      LOG.error("cannot compress or delete the rotated audit files in {}", directory, e);
    }
  }

  /** Replaces the output of an interrupted attempt. */
  private void compressFile(Path file) throws IOException {
    // An operator may move a file away as soon as it has its final name.
    Path temporary = directory.resolve(".compression.tmp");
    try (FileOutputStream output = new FileOutputStream(temporary.toFile());
        GZIPOutputStream gzip = new GZIPOutputStream(output, 1 << 16)) {
      Files.copy(file, gzip);
      gzip.finish();
      output.getFD().sync();
    }
    Files.move(temporary, Path.of(file + ".gz"), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncFile(directory);
    Files.delete(file);
  }

  /** Returns the oldest first. */
  static List<Path> listFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(
              file ->
                  file.getFileName().toString().startsWith(PREFIX)
                      && file.toString().endsWith(suffix))
          .sorted()
          .toList();
    }
  }
}
