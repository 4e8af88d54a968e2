package io.docfed.commitlog.raft;

import com.google.common.io.MoreFiles;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.state.ArchiveItem;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.storage.DurableFiles;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The directory with the commits that follow a backup. Each file holds consecutive {@link
 * ArchiveItem}s with their lengths, under gzip, and is named after its last position.
 */
public record CommitSegments(Path directory) {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{19})-([0-9a-f]{16})\\.gz");

  /** Returns the complete files, oldest first. */
  public List<Path> listFiles() throws IOException {
    return Files.notExists(directory)
        ? List.of()
        : MoreFiles.listFiles(directory).stream()
            .filter(file -> FILE_NAME.matcher(file.getFileName().toString()).matches())
            .sorted()
            .toList();
  }

  /** Returns the last position in the files, or start if there is none. */
  public LogPosition readEnd(LogPosition start) throws IOException {
    List<Path> files = listFiles();
    Matcher name =
        FILE_NAME.matcher(files.isEmpty() ? "" : files.getLast().getFileName().toString());
    return name.matches()
        ? new LogPosition(Long.parseLong(name.group(1)), Long.parseUnsignedLong(name.group(2), 16))
        : start;
  }

  Path getFile(LogPosition end) {
    return directory.resolve("%019d-%016x.gz".formatted(end.number(), end.checksum()));
  }

  /** Returns the time before which every acknowledged commit is in the files, or null. */
  public @Nullable Instant readCoveredTime() throws IOException {
    return Files.exists(getTimeFile())
        ? Instant.parse(Files.readString(getTimeFile()).strip())
        : null;
  }

  void writeCoveredTime(Instant time) throws IOException {
    DurableFiles.writeString(getTimeFile(), time + "\n");
  }

  private Path getTimeFile() {
    return directory.resolve("covered-until");
  }

  /**
   * Appends the files' commits to a backup's log, and writes the result to outputFile.
   *
   * @param isIncluded the replay ends before the first commit that fails it
   * @return whether a commit has failed isIncluded
   */
  public boolean replayCommits(
      BackupArchive backup, Predicate<CommitRecord> isIncluded, Path outputFile)
      throws IOException {
    boolean hasStopped = false;
    for (Iterator<Path> files = listFiles().iterator(); files.hasNext() && !hasStopped; ) {
      Path file = files.next();
      try (DataInputStream input =
          new DataInputStream(
              new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
        hasStopped = !tryReplayAll(input, backup.getStateMachine(), isIncluded);
        // The file's checksum is at its end.
        input.transferTo(OutputStream.nullOutputStream());
      } catch (IOException | RuntimeException e) {
        throw new IOException("cannot replay " + file + ": " + e.getMessage(), e);
      }
    }
    backup.writeBackup(outputFile);
    return hasStopped;
  }

  private static boolean tryReplayAll(
      DataInputStream input, LogStateMachine machine, Predicate<CommitRecord> isIncluded)
      throws IOException {
    for (int length = input.readInt(); length != 0; length = input.readInt()) {
      ArchiveItem item = ArchiveItem.decode(input.readNBytes(length));
      if (item instanceof ArchiveItem.Committed(CommitRecord record)) {
        // The backup's copy of the log ends a little after its snapshot.
        if (machine.getArchive().contains(record.position())) {
          continue;
        }
        if (!isIncluded.test(record)) {
          return false;
        }
      }
      long previousNumber = machine.getArchive().getLastCommit(null);
      if (!machine.tryReplayItem(item)) {
        throw new IOException(
            "it does not continue from commit "
                + previousNumber
                + ", so an earlier file is missing or damaged");
      }
    }
    return true;
  }
}
