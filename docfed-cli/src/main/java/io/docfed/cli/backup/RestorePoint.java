package io.docfed.cli.backup;

import com.google.common.primitives.Longs;
import io.docfed.cli.io.CommandException;
import io.docfed.commitlog.protocol.CommitRecord;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * Where a restore of the whole cluster ends: at a snapshot, at a time, or else at the backup's last
 * commit.
 */
record RestorePoint(@Nullable Long snapshot, @Nullable Instant time) {
  static final RestorePoint END = new RestorePoint(null, null);

  /** Parses the value of {@code --until}, which is null without that option. */
  static RestorePoint parse(@Nullable String text) {
    Long snapshot = text == null ? null : Longs.tryParse(text);
    if (text == null || snapshot != null) {
      return new RestorePoint(snapshot, null);
    }
    try {
      return new RestorePoint(null, OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
    } catch (DateTimeParseException _) {
      throw new CommandException(
          "--until is "
              + text
              + ", expected a snapshot number or a time with its offset, such as 2027-01-10T08:30:00Z");
    }
  }

  /** Returns whether the point is certainly not before the backup's earliest one. */
  boolean isAtOrAfter(BackupDirectory backup) throws IOException {
    if (equals(END)) {
      return true;
    }
    BackupDirectory.LogEnd end = backup.readLogEnd();
    return (snapshot == null || snapshot >= end.number())
        && (time == null || !time.isBefore(end.time()));
  }

  boolean includesCommit(CommitRecord record) {
    return (snapshot == null || record.position().number() <= snapshot)
        && (time == null || record.wallMillis() <= time.toEpochMilli());
  }
}
