package io.docfed.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/** The file operations of data directories, which must survive a crash. */
public final class DurableFiles {
  /** Writes a temporary file. */
  interface FileFiller {
    void fillFile(Path temporary) throws IOException;
  }

  private DurableFiles() {}

  /** Creates the directory if needed, and lets only its owner open it. */
  public static void createPrivateDirectory(Path directory) throws IOException {
    Files.setPosixFilePermissions(
        createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
  }

  /** Creates the directory and its missing ancestors, and syncs the entry of each in its parent. */
  @CanIgnoreReturnValue
  private static Path createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncFile(parent);
    }
    return directory;
  }

  /** Like {@link #writeBytes}, in UTF-8. */
  public static void writeString(Path file, String content) throws IOException {
    writeBytes(file, content.getBytes(StandardCharsets.UTF_8));
  }

  /** Replaces the file atomically. Only its owner can read it. */
  public static void writeBytes(Path file, byte[] content) throws IOException {
    replaceFile(file, temporary -> Files.write(temporary, content));
  }

  /** Like {@link #writeBytes}. Changes nothing if the filler throws. */
  static void replaceFile(Path file, FileFiller filler) throws IOException {
    Path directory = createDirectories(file.toAbsolutePath().resolveSibling(""));
    Path temporary =
        Files.createTempFile(
            directory,
            "write",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      filler.fillFile(temporary);
      syncFile(temporary);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncFile(directory);
  }

  /** Makes a file's content, or a directory's entries, durable. */
  public static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Deletes the directory and its content, if it exists. Also accepts a regular file. */
  public static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
