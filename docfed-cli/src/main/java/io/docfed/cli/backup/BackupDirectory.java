package io.docfed.cli.backup;

import com.google.common.primitives.Ints;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.plan.DefinitionPlanner;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.backup.ShardBackup;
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
import org.jspecify.annotations.Nullable;

/** The files of one backup. The manifest is written last, and marks the backup as complete. */
record BackupDirectory(ObjectStorage storage) {
  static final String FEDERATION_NAME = "federation.yaml";
  static final String MANIFEST_NAME = "backup.properties";
  private static final String UNMAPPED_PREFIX = "unmapped.";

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

  /** Records the shards' position, and a commit up to which the log's file ends at the latest. */
  void writeManifest(
      LogPosition position,
      long maxLogNumber,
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
            + maxLogNumber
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

  /** Returns a commit from which on the backup can restore every later one that it holds. */
  long readLogEnd() throws IOException {
    return Long.parseLong(readManifest().getProperty("log_end", readSnapshot()));
  }

  /** Returns when the backup was complete. */
  Instant readTime() throws IOException {
    return Instant.parse(readManifest().getProperty("time", ""));
  }

  private Federation readFederation() throws IOException {
    return FederationLoader.parse(getFederationFile().toString(), getFederationFile().readString());
  }

  /** Returns a text that tells backups apart. */
  String readId() throws IOException {
    return readSnapshot() + " " + readManifest().getProperty("time", "");
  }

  int readFormatVersion() throws IOException {
    return Integer.parseInt(readManifest().getProperty("format", ""));
  }

  /** Returns the backup's federation, after checking that the cluster's is the same or later. */
  Federation loadFederation(ClusterConfig config) throws IOException {
    Federation backedUp = readFederation();
    try {
      DefinitionPlanner.checkExtends(
          backedUp,
          FederationLoader.parse(config.federationText()),
          ConfigNode.parse(ClusterDefinition.FILE_NAME, config.federationText()));
    } catch (ConfigException e) {
      throw new ConfigException(
          e.getMessage()
              + ". If this machine's file is older than the backup, replace it by "
              + getFederationFile());
    }
    return backedUp;
  }

  /** Throws if a source was added, removed or edited after the backup, apart from its options. */
  void checkSameSources(ClusterConfig config) throws IOException {
    Federation backedUp = readFederation();
    Federation current = FederationLoader.parse(config.federationText());
    boolean isSame = backedUp.getSources().size() == current.getSources().size();
    for (Source source : current.getSources()) {
      Source earlier = backedUp.findSource(source.name());
      isSame &=
          earlier != null
              && earlier
                  .withDatabaseOptions(source.getDatabase().options())
                  .hasSameDefinition(source);
    }
    if (!isSame) {
      throw new CommandException(
          "the federation was edited after the backup, whose commit log has the earlier definition. Recover into a new --data-dir, which takes %s, and apply the edit again before you admit users. Or omit --from, which keeps the edit and loses the users, the history and the embedded sources"
              .formatted(getFederationFile()));
    }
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
