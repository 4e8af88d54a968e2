package io.docfed.commitlog.raft;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.state.ArchiveItem;
import io.docfed.commitlog.state.ArchiveReplay;
import io.docfed.storage.ObjectStorage;
import io.docfed.storage.StoredObject;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The storage of the commits that follow a backup. Each file holds consecutive {@link ArchiveItem}s
 * with their lengths, under gzip, and is named after its last position.
 */
public record CommitSegments(ObjectStorage storage) {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{19})-([0-9a-f]{16})\\.gz");
  private static final Pattern COVERAGE = Pattern.compile("([0-9T:.-]+Z)(?: ([0-9]{1,18}))?\\s*");

  /** Every commit that was acknowledged before time is in the files, which reach lastNumber. */
  public record Coverage(Instant time, long lastNumber) {
    /** Returns null if the file does not exist. */
    public static @Nullable Coverage read(StoredObject file) throws IOException {
      if (!file.exists()) {
        return null;
      }
      Matcher text = COVERAGE.matcher(file.readString());
      if (!text.matches()) {
        throw new IOException(file + " is damaged: expected a time and a commit number");
      }
      return new Coverage(
          Instant.parse(text.group(1)), text.group(2) == null ? 0 : Long.parseLong(text.group(2)));
    }

    public String format() {
      return time + " " + lastNumber + "\n";
    }
  }

  /** Returns the complete files, oldest first. */
  public List<StoredObject> listFiles() throws IOException {
    return storage.listNames("").stream()
        .filter(FILE_NAME.asMatchPredicate())
        .map(name -> new StoredObject(storage, name))
        .toList();
  }

  /** Returns the last position in the files, or start if there is none. */
  public LogPosition readEnd(LogPosition start) throws IOException {
    List<StoredObject> files = listFiles();
    Matcher name = FILE_NAME.matcher(files.isEmpty() ? "" : files.getLast().name());
    return name.matches()
        ? new LogPosition(Long.parseLong(name.group(1)), Long.parseUnsignedLong(name.group(2), 16))
        : start;
  }

  /** Returns whether the files hold the commit, which proves that they are of its history. */
  public boolean containsPosition(LogPosition position) throws IOException {
    String minName = "%019d".formatted(position.number());
    StoredObject file =
        Iterables.find(listFiles(), candidate -> candidate.name().compareTo(minName) >= 0, null);
    if (file == null) {
      return false;
    }
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(new GZIPInputStream(file.openInput())))) {
      for (int length = input.readInt(); length != 0; length = input.readInt()) {
        if (ArchiveItem.decode(input.readNBytes(length)) instanceof ArchiveItem.Committed commit
            && commit.record().position().equals(position)) {
          return true;
        }
      }
    }
    return false;
  }

  StoredObject getFile(LogPosition end) {
    return new StoredObject(storage, "%019d-%016x.gz".formatted(end.number(), end.checksum()));
  }

  /** Returns null before the first increment. */
  public @Nullable Coverage readCoverage() throws IOException {
    return Coverage.read(getCoverageFile());
  }

  /** Call this after the files that it names are complete. */
  public void writeCoverage(Coverage coverage) throws IOException {
    getCoverageFile().writeString(coverage.format());
  }

  private StoredObject getCoverageFile() {
    return new StoredObject(storage, "covered-until");
  }

  /**
   * Appends the files' commits to a backup's log.
   *
   * @param isIncluded the replay ends before the first commit that fails it
   * @param checkpointInvalidator see {@link ArchiveReplay#finishReplay}
   * @return whether a commit has failed isIncluded
   */
  public boolean replayCommits(
      BackupArchive backup,
      Predicate<ArchiveItem.Committed> isIncluded,
      UnaryOperator<byte[]> checkpointInvalidator)
      throws IOException {
    ArchiveReplay replay = backup.createReplay();
    boolean hasStopped = false;
    for (Iterator<StoredObject> files = listFiles().iterator(); files.hasNext() && !hasStopped; ) {
      StoredObject file = files.next();
      try (InputStream content = file.openInput();
          DataInputStream input =
              new DataInputStream(new BufferedInputStream(new GZIPInputStream(content)))) {
        hasStopped = !tryReplayAll(input, backup, replay, isIncluded);
        // The file's checksum is at its end.
        input.transferTo(OutputStream.nullOutputStream());
        content.transferTo(OutputStream.nullOutputStream());
      } catch (IOException | RuntimeException e) {
        throw new IOException("cannot replay " + file + ": " + e.getMessage(), e);
      }
    }
    replay.finishReplay(checkpointInvalidator);
    return hasStopped;
  }

  private static boolean tryReplayAll(
      DataInputStream input,
      BackupArchive backup,
      ArchiveReplay replay,
      Predicate<ArchiveItem.Committed> isIncluded)
      throws IOException {
    boolean isKnownCommit = false;
    for (int length = input.readInt(); length != 0; length = input.readInt()) {
      ArchiveItem item = ArchiveItem.decode(input.readNBytes(length));
      if (item instanceof ArchiveItem.Committed commit) {
        // The backup's copy of the log ends a little after its snapshot.
        isKnownCommit = backup.getArchive().contains(commit.record().position());
        if (!isKnownCommit && !isIncluded.test(commit)) {
          return false;
        }
      }
      long previousNumber = backup.getArchive().getLastCommit(null);
      if (!isKnownCommit && !replay.tryReplayItem(item)) {
        throw new IOException(
            "it does not continue from commit "
                + previousNumber
                + ", so an earlier file is missing or damaged");
      }
    }
    return true;
  }
}
