package io.docfed.cli.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.cli.io.CommandException;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.objectstorage.EncryptedStorage;
import io.docfed.objectstorage.StorageSettings;
import io.docfed.storage.ObjectStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What {@code --output} or {@code --from} names: a series, whose backups are in subdirectories that
 * are named after their times, or one backup, whose successors are in such subdirectories.
 */
final class BackupLocation implements AutoCloseable {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
  private static final Pattern SERIES_NAME = Pattern.compile("[0-9-]{10}T[0-9]{6}\\.[0-9]{3}Z");

  private final ObjectStorage root;
  private final @Nullable Path keyFile;

  BackupLocation(StorageSettings settings) throws IOException {
    keyFile = settings.keyFile();
    EncryptedStorage.checkKeyFile(keyFile);
    root = settings.openStorage();
  }

  /** Returns a text that does not depend on the working directory. */
  String formatRoot() {
    String location = root.formatLocation("");
    return StorageSettings.isUrl(location)
        ? location
        : Path.of(location).toAbsolutePath().normalize().toString();
  }

  void checkEmpty() throws IOException {
    if (!root.listNames("").isEmpty()) {
      throw createNotEmptyError(root);
    }
  }

  /** Throws unless the location is empty or a series. */
  void checkSeries() throws IOException {
    if (root.containsObject(BackupDirectory.FEDERATION_NAME)) {
      throw new CommandException(
          "%s holds one backup, which only --incremental continues; give --continuous a new location"
              .formatted(root.formatLocation("")));
    }
  }

  /** Creates the backup's first file. Of concurrent backups, only one succeeds. */
  BackupDirectory claimBackup() throws IOException {
    return claimBackup(root);
  }

  BackupDirectory claimNextOfSeries() throws IOException {
    Instant time = Instant.now();
    List<String> names = listSeriesNames();
    // The names' order must be that of the backups, also after the clock was set back.
    if (!names.isEmpty() && names.getLast().compareTo(TIME_FORMAT.format(time)) >= 0) {
      time = TIME_FORMAT.parse(names.getLast(), Instant::from).plusMillis(1);
    }
    return claimBackup(root.resolveDirectory(TIME_FORMAT.format(time)));
  }

  private BackupDirectory claimBackup(ObjectStorage storage) throws IOException {
    if (!storage.tryCreateEmptyObject(BackupDirectory.FEDERATION_NAME)) {
      throw createNotEmptyError(storage);
    }
    return new BackupDirectory(EncryptedStorage.initialize(storage, keyFile));
  }

  private static CommandException createNotEmptyError(ObjectStorage storage) {
    return new CommandException("--output " + storage.formatLocation("") + " is not empty");
  }

  /** Like {@link #findNewestBackup}, but throws if there is none. */
  BackupDirectory openNewestBackup() throws IOException {
    BackupDirectory backup = findNewestBackup();
    if (backup == null) {
      throw createIncompleteError();
    }
    return backup;
  }

  /** Returns null without a complete backup. */
  @Nullable BackupDirectory findNewestBackup() throws IOException {
    return findNextBackup(listNewestFirst());
  }

  /**
   * Returns the backup that restores the whole cluster to the point: the newest complete one that
   * is not after it, or else the oldest. Throws if there is none.
   */
  BackupDirectory openBackup(RestorePoint point) throws IOException {
    Iterator<ObjectStorage> candidates = listNewestFirst();
    BackupDirectory backup = findNextBackup(candidates);
    if (backup == null) {
      throw createIncompleteError();
    }
    while (!point.isAtOrAfter(backup)) {
      BackupDirectory earlier = findNextBackup(candidates);
      if (earlier == null) {
        return backup;
      }
      backup = earlier;
    }
    BackupDirectory predecessor =
        backup.getSegments().readCoverage() == null ? findNextBackup(candidates) : null;
    return predecessor != null && reachesFurther(predecessor, backup) ? predecessor : backup;
  }

  /**
   * Format 3 wrote a manifest before the backup's first increment. The numbers alone prove nothing,
   * because a restore begins another history.
   */
  private static boolean reachesFurther(BackupDirectory predecessor, BackupDirectory backup)
      throws IOException {
    LogPosition position = backup.findPosition();
    if (position == null) {
      return false;
    }
    CommitSegments segments = predecessor.getSegments();
    long lastNumber =
        Math.max(backup.readLogEnd().number(), backup.getSegments().readEnd(position).number());
    return segments.readEnd(position).number() > lastNumber
        && (position.equals(predecessor.findPosition()) || segments.containsPosition(position));
  }

  private CommandException createIncompleteError() {
    return new CommandException(
        root.formatLocation("") + " is not a complete backup: it has no backup.properties");
  }

  private Iterator<ObjectStorage> listNewestFirst() throws IOException {
    return Iterables.concat(
            Lists.transform(listSeriesNames().reversed(), root::resolveDirectory), List.of(root))
        .iterator();
  }

  private List<String> listSeriesNames() throws IOException {
    return root.listNames("").stream().filter(SERIES_NAME.asMatchPredicate()).toList();
  }

  private @Nullable BackupDirectory findNextBackup(Iterator<ObjectStorage> candidates)
      throws IOException {
    while (candidates.hasNext()) {
      ObjectStorage storage = candidates.next();
      if (storage.containsObject(BackupDirectory.MANIFEST_NAME)) {
        return new BackupDirectory(EncryptedStorage.open(storage, keyFile));
      }
    }
    return null;
  }

  @Override
  public void close() {
    root.close();
  }
}
