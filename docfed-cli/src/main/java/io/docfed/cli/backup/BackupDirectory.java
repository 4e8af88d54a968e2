package io.docfed.cli.backup;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.raft.CommitSegments;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.plan.DefinitionPlanner;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.storage.DataFormat;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** The files of one backup. The manifest is written last, and marks the backup as complete. */
record BackupDirectory(Path path) {
  private static final String UNMAPPED_PREFIX = "unmapped.";

  Path getShardFile(Shard shard) {
    return path.resolve(shard.getName() + ".shard.gz");
  }

  Path getLogFile() {
    return path.resolve("commit-log.zip");
  }

  CommitSegments getSegments() {
    return new CommitSegments(path.resolve("commits"));
  }

  Path getFederationFile() {
    return path.resolve("federation.yaml");
  }

  private Path getManifestFile() {
    return path.resolve("backup.properties");
  }

  void checkEmpty() throws IOException {
    if (Files.exists(path) && !MoreFiles.listFiles(path).isEmpty()) {
      throw createNotEmptyError();
    }
  }

  /** Creates the directory and its first file. Of concurrent backups, only one succeeds. */
  void claim() throws IOException {
    DurableFiles.createPrivateDirectory(path);
    try {
      Files.createFile(getFederationFile());
    } catch (FileAlreadyExistsException _) {
      throw createNotEmptyError();
    }
  }

  private CommandException createNotEmptyError() {
    return new CommandException("--output " + path + " is not empty");
  }

  void writeManifest(long snapshot, Federation federation, Map<Shard, String> unmappedNamesByShard)
      throws IOException {
    Properties unmapped = new Properties();
    unmappedNamesByShard.forEach(
        (shard, names) -> unmapped.setProperty(UNMAPPED_PREFIX + shard.getName(), names));
    StringWriter text = new StringWriter();
    text.write(
        "format="
            + DataFormat.VERSION
            + "\nsnapshot="
            + snapshot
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
    DurableFiles.writeString(getManifestFile(), text.toString());
  }

  /** Returns the snapshot of the backup's shards, after checking that the backup is complete. */
  String readSnapshot() throws IOException {
    return readManifest().getProperty("snapshot", "unknown");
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
    Federation backedUp = FederationLoader.load(getFederationFile());
    DefinitionPlanner.checkExtends(
        backedUp,
        FederationLoader.parse(config.federationText()),
        ConfigNode.parse(ClusterDefinition.FILE_NAME, config.federationText()));
    return backedUp;
  }

  /** Throws if a source was added, removed or edited after the backup, apart from its options. */
  void checkSameSources(ClusterConfig config) throws IOException {
    Federation backedUp = FederationLoader.load(getFederationFile());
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

  private Properties readManifest() throws IOException {
    if (!Files.exists(getManifestFile())) {
      throw new CommandException(path + " is not a complete backup: it has no backup.properties");
    }
    Properties manifest = new Properties();
    manifest.load(new StringReader(Files.readString(getManifestFile())));
    Integer version = Ints.tryParse(manifest.getProperty("format", ""));
    if (version == null || version < 1 || version > DataFormat.VERSION) {
      throw new CommandException(
          "%s has format version %s, and this docfed reads the versions 1 to %d"
              .formatted(path, manifest.getProperty("format"), DataFormat.VERSION));
    }
    return manifest;
  }
}
