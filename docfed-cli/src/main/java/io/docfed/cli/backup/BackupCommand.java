package io.docfed.cli.backup;

import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.io.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code docfed backup}. */
@Command(name = "backup", description = "Write a consistent backup of a running cluster.")
public final class BackupCommand implements Callable<Integer> {
  private static final int DEFAULT_INTERVAL_SECONDS = 2;

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "BACKUP",
      description =
          "A new or empty directory or s3://BUCKET/PREFIX, or with --incremental a backup.")
  private String outputLocation = "";

  @Option(
      names = "--mapped-fields-only",
      description =
          "Accept that the backup lacks the unmapped columns and properties of managed databases.")
  private boolean mappedFieldsOnly;

  @Option(
      names = "--incremental",
      description =
          "Add the later commits to the backup in BACKUP, with a new full one if that is needed.")
  private boolean isIncremental;

  @Option(
      names = "--continuous",
      description =
          "Keep running: add the commits to a series of backups in BACKUP, and take a full one whenever that is needed.")
  private boolean isContinuous;

  @Option(
      names = "--every",
      paramLabel = "S",
      description =
          "Keep running, and add the commits every S seconds. Default with --continuous: "
              + DEFAULT_INTERVAL_SECONDS
              + ".")
  private @Nullable Integer intervalSeconds;

  @Option(
      names = "--full-every",
      paramLabel = "HOURS",
      description = "With --continuous: also take a full backup at this age. Default: 168.")
  private @Nullable Double fullIntervalHours;

  @Mixin private StorageOptions storage = new StorageOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (intervalSeconds != null && (!(isIncremental || isContinuous) || intervalSeconds < 1)) {
      throw new CommandException(
          "--every needs --incremental or --continuous, and at least 1 second");
    }
    if (fullIntervalHours != null && !(isContinuous && fullIntervalHours > 0)) {
      throw new CommandException("--full-every needs --continuous, and a positive number");
    }
    FullBackup fullBackup = new FullBackup(dataDirectory.getPath(), mappedFieldsOnly, null);
    Duration interval =
        Duration.ofSeconds(intervalSeconds == null ? DEFAULT_INTERVAL_SECONDS : intervalSeconds);
    try (BackupLocation location = new BackupLocation(storage.createSettings(outputLocation))) {
      if (isContinuous) {
        Duration fullInterval =
            Duration.ofSeconds(
                (int) (3600 * (fullIntervalHours == null ? 168 : fullIntervalHours)));
        new ContinuousBackup(dataDirectory.getPath(), location, fullBackup, interval, fullInterval)
            .runUntilStopped();
      } else if (isIncremental) {
        addIncrements(location, interval);
      } else {
        location.checkEmpty();
        var _ = fullBackup.writeBackup(location::claimBackup);
      }
    }
    return 0;
  }

  private void addIncrements(BackupLocation location, Duration interval)
      throws IOException, InterruptedException {
    BackupDirectory backup = location.openNewestBackup();
    FullBackup fullBackup =
        new FullBackup(
            dataDirectory.getPath(), mappedFieldsOnly || backup.lacksUnmappedData(), null);
    ContinuousBackup series =
        new ContinuousBackup(dataDirectory.getPath(), location, fullBackup, interval, null);
    BackupDirectory newest = series.saveCommits(backup);
    if (intervalSeconds != null) {
      series.continueUntilStopped(newest);
    }
  }
}
