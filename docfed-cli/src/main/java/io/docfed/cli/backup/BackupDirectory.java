package io.docfed.cli.backup;

import com.google.common.primitives.Ints;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.backup.ShardBackup;
import io.docfed.source.retention.LastBackup;
import io.docfed.storage.DataFormat;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.ObjectStorage;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The files of one backup. The manifest is written last, and marks the backup as complete. */
record BackupDirectory(ObjectStorage storage) {
  static final String FEDERATION_NAME = "federation.yaml";
  static final String MANIFEST_NAME = "backup.properties";
  private static final String UNMAPPED_PREFIX = "unmapped.";

  /** A commit and a time that the end of the log's file does not follow. */
  record LogEnd(long number, Instant time) {}

  StoredObject getFile(String name) {
    return new StoredObject(storage, name);
  }

  /**
   * Returns the file of the ancestor that the shard was split from after the backup, or else its
   * own.
   */
  StoredObject findInheritedFile(Shard shard) throws IOException {
    for (Shard ancestor : shard.listLineage()) {
      if (getShardFile(ancestor).exists()) {
        return getShardFile(ancestor);
      }
    }
    return getShardFile(shard);
  }

  StoredObject getShardFile(Shard shard) {
    return getFile(shard.getName() + ".shard.gz");
  }

  StoredObject getLogFile() {
    return getFile("commit-log.zip");
  }

  /** Copies the log's file, whose readers need random access, into a local directory. */
  Path fetchLogFile(Path directory) throws IOException {
    DurableFiles.createPrivateDirectory(directory);
    Path file = directory.resolve(getLogFile().name());
    try (InputStream input = getLogFile().openInput()) {
      Files.copy(input, file, StandardCopyOption.REPLACE_EXISTING);
    }
    return file;
  }

  CommitSegments getSegments() {
    return new CommitSegments(storage.resolveDirectory("commits"));
  }

  /** The versions of the log's metadata, which has the accounts, since the backup. */
  MapVersions getMetadataVersions() {
    return new MapVersions(storage.resolveDirectory("metadata"));
  }

  MapVersions getSearchVersions() {
    return new MapVersions(storage.resolveDirectory("searches"));
  }

  /** Exists once the increments hold a commit that calls for a new full backup. */
  StoredObject getFullBackupReasonFile() {
    return getFile("commits/needs-full-backup");
  }

  /** Exists once the increments hold {@link UnloggedRows}. */
  StoredObject getGapReasonFile() {
    return getFile("commits/unsaved-rows");
  }

  StoredObject getFederationFile() {
    return getFile(FEDERATION_NAME);
  }

  StoredObject getPlacementFile() {
    return getFile(PlacementFile.NAME);
  }

  /** Deletes a backup without a manifest. Its claim goes last. */
  void deleteIfIncomplete() throws IOException {
    if (!getFile(MANIFEST_NAME).exists()) {
      for (String name : storage.listNames("")) {
        if (!name.equals(FEDERATION_NAME)) {
          storage.deleteObject(name);
        }
      }
      storage.deleteObject(FEDERATION_NAME);
    }
  }

  /** The position is that of the shards. */
  void writeManifest(
      LogPosition position,
      LogEnd logEnd,
      Federation federation,
      Map<Shard, String> unmappedNamesByShard)
      throws IOException {
    Properties unmapped = new Properties();
    unmappedNamesByShard.forEach(
        (shard, names) -> unmapped.setProperty(UNMAPPED_PREFIX + shard.getName(), names));
    StringWriter text = new StringWriter();
    text.write(
        "format="
            + DataFormat.VERSION
            + "\nsnapshot="
            + position.number()
            + "\nchecksum="
            + position.checksum()
            + "\nlog_end="
            + logEnd.number()
            + "\nlog_end_time="
            + logEnd.time()
            + "\ntime="
            + Instant.now()
            + "\n");
    for (Source source : federation.getSources()) {
      text.write(
          "shards."
              + source
              + "="
              + (source.ranges().size() == 1 ? source.getShardCount() : source.ranges())
              + "\n");
    }
    unmapped.store(text, "The columns and properties whose data this backup lacks");
    getFile(MANIFEST_NAME).writeString(text.toString());
  }

  /** Returns the snapshot of the backup's shards, after checking that the backup is complete. */
  String readSnapshot() throws IOException {
    return readManifest().getProperty("snapshot", "unknown");
  }

  /** Returns the shards' position, or null for a backup of an earlier release. */
  @Nullable LogPosition findPosition() throws IOException {
    String checksum = readManifest().getProperty("checksum");
    return checksum == null
        ? null
        : new LogPosition(Long.parseLong(readSnapshot()), Long.parseLong(checksum));
  }

  /** The manifests of earlier releases lack the position's checksum, which a shard's file has. */
  LogPosition readPosition(Federation federation) throws IOException {
    LogPosition position = findPosition();
    if (position != null) {
      return position;
    }
    for (Shard shard : federation.getShards()) {
      if (findInheritedFile(shard).exists()) {
        return ShardBackup.readPosition(findInheritedFile(shard), shard);
      }
    }
    throw new CommandException(this + " holds no shard of this cluster");
  }

  /** Returns a point from which on the backup can restore every later one that it holds. */
  LogEnd readLogEnd() throws IOException {
    Properties manifest = readManifest();
    return new LogEnd(
        Long.parseLong(manifest.getProperty("log_end", manifest.getProperty("snapshot"))),
        Instant.parse(manifest.getProperty("log_end_time", manifest.getProperty("time", ""))));
  }

  /** Returns the backup's record for the log's metadata. Format 1 does not list its shards. */
  LastBackup createRecord() throws IOException {
    return new LastBackup(
        Long.parseLong(readSnapshot()),
        readManifest().stringPropertyNames().stream()
            .filter(key -> key.startsWith(UNMAPPED_PREFIX))
            .map(key -> key.substring(UNMAPPED_PREFIX.length()))
            .collect(Collectors.toSet()));
  }

  /** Returns when the backup was complete. */
  Instant readTime() throws IOException {
    return Instant.parse(readManifest().getProperty("time", ""));
  }

  Federation readFederation() throws IOException {
    return FederationLoader.parse(getFederationFile().toString(), getFederationFile().readString());
  }

  /** Returns a text that tells backups apart. */
  String readId() throws IOException {
    return readSnapshot() + " " + readManifest().getProperty("time", "");
  }

  int readFormatVersion() throws IOException {
    return Integer.parseInt(readManifest().getProperty("format", ""));
  }

  /** Returns the columns whose data the shard's file lacks, or null if the backup did not check. */
  @Nullable String readUnmappedNames(Shard shard) throws IOException {
    return readManifest().getProperty(UNMAPPED_PREFIX + shard.getName());
  }

  /** Returns whether the backup was taken with --mapped-fields-only, and needed that. */
  boolean lacksUnmappedData() throws IOException {
    Properties manifest = readManifest();
    return manifest.stringPropertyNames().stream()
        .anyMatch(key -> key.startsWith(UNMAPPED_PREFIX) && !manifest.getProperty(key).isEmpty());
  }

  /** Returns whether the shard is in a range that was added after the backup, so has no file. */
  boolean precedesRange(Shard shard) throws IOException {
    Properties manifest = readManifest();
    return findPosition() != null
        && manifest.containsKey("shards." + shard.source())
        && !findInheritedFile(shard).exists()
        && shard.listLineage().stream()
            .noneMatch(ancestor -> manifest.containsKey(UNMAPPED_PREFIX + ancestor.getName()));
  }

  private Properties readManifest() throws IOException {
    Properties manifest = new Properties();
    manifest.load(new StringReader(getFile(MANIFEST_NAME).readString()));
    Integer version = Ints.tryParse(manifest.getProperty("format", ""));
    if (version == null || version < 1 || version > DataFormat.VERSION) {
      throw new CommandException(
          "%s has format version %s, and this docfed reads the versions 1 to %d"
              .formatted(this, manifest.getProperty("format"), DataFormat.VERSION));
    }
    return manifest;
  }

  @Override
  public String toString() {
    return storage.formatLocation("");
  }
}
