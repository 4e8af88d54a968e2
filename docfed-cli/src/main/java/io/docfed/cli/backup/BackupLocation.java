package io.docfed.cli.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.docfed.cli.io.CommandException;
import io.docfed.objectstorage.EncryptedStorage;
import io.docfed.objectstorage.StorageSettings;
import io.docfed.storage.ObjectStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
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

  /** Like {@link #findBackup}, but throws if there is none. */
  BackupDirectory openBackup(RestorePoint point) throws IOException {
    BackupDirectory backup = findBackup(point);
    if (backup == null) {
      throw new CommandException(
          root.formatLocation("") + " is not a complete backup: it has no backup.properties");
    }
    return backup;
  }

  /**
   * Returns the newest complete backup that is not after the point, or else the oldest. Returns
   * null without a complete backup.
   */
  @Nullable BackupDirectory findBackup(RestorePoint point) throws IOException {
    BackupDirectory backup = null;
    for (ObjectStorage storage :
        Iterables.concat(
            Lists.transform(listSeriesNames().reversed(), root::resolveDirectory), List.of(root))) {
      BackupDirectory candidate = findCompleteBackup(storage);
      if (candidate != null) {
        backup = candidate;
        if (point.isAtOrAfter(candidate)) {
          break;
        }
      }
    }
    return backup;
  }

  private List<String> listSeriesNames() throws IOException {
    return root.listNames("").stream().filter(SERIES_NAME.asMatchPredicate()).toList();
  }

  private @Nullable BackupDirectory findCompleteBackup(ObjectStorage storage) throws IOException {
    return storage.containsObject(BackupDirectory.MANIFEST_NAME)
        ? new BackupDirectory(EncryptedStorage.open(storage, keyFile))
        : null;
  }

  @Override
  public void close() {
    root.close();
  }
}
