package io.docfed.cli.sql;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemLoopException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.GZIPOutputStream;

/** The file of an export, which keeps its earlier content until {@link #commit}. */
final class OutputFile implements AutoCloseable {
  private static final int MAX_LINK_COUNT = 40;
  private static final int GZIP_BUFFER_BYTES = 64 << 10;

  private final Path target;
  private final Path writtenFile;

  OutputFile(Path file) throws IOException {
    target = resolveLinks(file);
    // A device, a pipe or an open descriptor cannot be replaced.
    if (isDescriptor(target) || (Files.exists(target) && !Files.isRegularFile(target))) {
      writtenFile = target;
      return;
    }
    writtenFile = Files.createTempFile(target.getParent(), ".docfed-", ".partial");
    // Ctrl-C ends the process without calling close.
    writtenFile.toFile().deleteOnExit();
  }

  /** Follows symbolic links, also to a file that does not exist yet. */
  private static Path resolveLinks(Path file) throws IOException {
    Path path = file.toAbsolutePath();
    for (int i = 0; i < MAX_LINK_COUNT; i++) {
      if (isDescriptor(path) || !Files.isSymbolicLink(path)) {
        return path;
      }
      path = path.resolveSibling(Files.readSymbolicLink(path));
    }
    throw new FileSystemLoopException(file.toString());
  }

  private static boolean isDescriptor(Path path) {
    return path.startsWith("/proc") || path.startsWith("/dev/fd");
  }

  OutputStream openStream(boolean isGzipped) throws IOException {
    OutputStream output = Files.newOutputStream(writtenFile);
    return isGzipped ? new GZIPOutputStream(output, GZIP_BUFFER_BYTES) : output;
  }

  void commit() throws IOException {
    if (!writtenFile.equals(target)) {
      if (Files.exists(target)) {
        Files.setPosixFilePermissions(writtenFile, Files.getPosixFilePermissions(target));
      }
      Files.move(writtenFile, target, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  @Override
  public void close() throws IOException {
    if (!writtenFile.equals(target)) {
      Files.deleteIfExists(writtenFile);
    }
  }
}
