package io.docfed.commitlog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.docfed.storage.DataFormat;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** The marker file that says whose data a directory holds, and in which format. */
final class LogDirectory {
  /** Exists while {@link #deleteData} runs. */
  private static final String DELETION_MARKER = "DELETING";

  /** The format of release 0.3.0, which can open the directory until {@link #raiseFormat}. */
  private static final int PREVIOUS_VERSION = DataFormat.VERSION - 1;

  private LogDirectory() {}

  /** Marks a new directory, or checks that an existing one belongs to this member. */
  static void prepare(Path directory, String nodeName) throws IOException {
    String expected = formatMarker(PREVIOUS_VERSION, nodeName);
    if (CommitLogBackup.isPartlyRestored(directory)) {
      throw new IOException("the restore of " + directory + " was interrupted: run it again");
    }
    DurableFiles.deleteDirectory(getScratch(directory));
    if (Files.exists(directory.resolve(DELETION_MARKER))) {
      deleteData(directory);
    }
    Path marker = directory.resolve("FORMAT");
    if (Files.exists(marker)) {
      String actual = new String(Files.readAllBytes(marker), UTF_8).strip();
      // Each version adds kinds of commands and keys, and reads the earlier ones as they are.
      // Their markers also list the members, which only the Raft log now has.
      if (IntStream.rangeClosed(1, PREVIOUS_VERSION)
          .anyMatch(version -> actual.startsWith(formatMarker(version, nodeName) + " of ["))) {
        DurableFiles.writeString(marker, expected + "\n");
      } else if (!actual.equals(expected)
          && !actual.equals(formatMarker(DataFormat.VERSION, nodeName))) {
        throw new IOException(
            "%s says \"%s\", expected \"%s\""
                .formatted(marker, actual, formatMarker(DataFormat.VERSION, nodeName)));
      }
      return;
    }
    if (Files.exists(directory)
        && MoreFiles.listFiles(directory).stream().anyMatch(Files::isDirectory)) {
      throw new IOException(marker + " is missing: empty the directory, and start the node again");
    }
    DurableFiles.writeString(marker, expected + "\n");
  }

  /** Makes the previous release refuse a log that may hold commands of this one. */
  static void raiseFormat(Path directory, String nodeName) throws IOException {
    String expected = formatMarker(DataFormat.VERSION, nodeName) + "\n";
    Path marker = directory.resolve("FORMAT");
    if (!Files.readString(marker).equals(expected)) {
      DurableFiles.writeString(marker, expected);
    }
  }

  /** Deletes a stopped member's data. After a crash, {@link #prepare} completes the deletion. */
  static void deleteData(Path directory) throws IOException {
    // An empty file needs no free block.
    Path marker = Files.write(directory.resolve(DELETION_MARKER), new byte[0]);
    DurableFiles.syncFile(directory);
    DurableFiles.deleteDirectory(getArchive(directory));
    DurableFiles.deleteDirectory(Path.of(MemberOptions.getSnapshotUri(directory)));
    DurableFiles.deleteDirectory(MemberOptions.getLogDirectory(directory));
    DurableFiles.deleteDirectory(MemberOptions.getVoteDirectory(directory));
    DurableFiles.syncFile(directory);
    Files.delete(marker);
    DurableFiles.syncFile(directory);
  }

  private static String formatMarker(int version, String nodeName) {
    return "commit-log format %d, member %s".formatted(version, nodeName);
  }

  static Path getArchive(Path directory) {
    return directory.resolve("archive");
  }

  /** Returns the directory for temporary files, which a start empties. */
  static Path getScratch(Path directory) {
    return directory.resolve("scratch");
  }

  /** Returns the directory that exists only while a restore runs. */
  static Path getExtractedBackup(Path directory) {
    return getScratch(directory).resolve("extracted");
  }
}
