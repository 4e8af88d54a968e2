package io.docfed.cli.backup;

import io.docfed.cli.backup.migration.HeaderlessItems;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.NodeDirectory;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.backup.ShardBackup;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Checks and fills the store of one stopped source node from a backup. */
final class ShardRestore {
  /**
   * What all shards of one command share.
   *
   * @param backedUp the backup's federation
   * @param restoresLog whether the commit log returns to the backup too
   */
  record Context(
      ClusterConfig config,
      BackupDirectory backup,
      Federation backedUp,
      RestoreOptions options,
      boolean restoresLog) {}

  private final Context context;
  private final NodeConfig node;
  private final NodeDirectory directory;
  private final Schema schema;
  private final Shard shard;
  private final StoredObject file;

  ShardRestore(Context context, NodeConfig node, NodeDirectory directory) throws IOException {
    this.context = context;
    this.node = node;
    this.directory = directory;
    schema = context.config().federation().getSchema();
    shard = RestoreTargets.getShard(context.config(), node);
    file = context.backup().findInheritedFile(shard);
  }

  NodeConfig getNode() {
    return node;
  }

  Shard getShard() {
    return shard;
  }

  LogPosition readPosition() throws IOException {
    return ShardBackup.readPosition(file, shard);
  }

  ShardStorage createStorage() {
    return new ShardStorage(schema, shard, directory.getDataDirectory());
  }

  /** Throws unless the backup's file is intact. */
  void verifyFile() throws IOException {
    if (!file.exists()) {
      throw new CommandException(
          ("%s does not exist; if the backup is older than the source %s, restore it into a new"
                  + " cluster created from %s")
              .formatted(file, shard.source().name(), context.backup().getFederationFile()));
    }
    ShardBackup.verify(file, shard);
    LogPosition expected = context.backup().findPosition();
    if (expected != null && !expected.equals(readPosition())) {
      throw new CommandException(
          "%s is from another backup: it is at commit %d, expected %d with the manifest's checksum"
              .formatted(file, readPosition().number(), expected.number()));
    }
  }

  /** Returns whether the database has rows, among which are visible ones that the file may lack. */
  boolean databaseHasOmittedItems() throws IOException {
    return !directory.isRestoring()
        && describeOmittedItems() != null
        && !StoreProvider.forSource(shard.source()).isDatabaseEmpty(schema, shard);
  }

  /** Throws unless the store can take the file, and the operator has accepted what that lacks. */
  void checkTarget() throws IOException {
    checkUnmappedData();
    checkOmittedItems();
    // An interrupted restore has found the database empty, and may have filled it.
    if (!directory.isRestoring()) {
      ShardStorage.checkCopyTarget(schema, shard);
    }
  }

  private void checkUnmappedData() throws IOException {
    String names = context.backup().readUnmappedNames(shard);
    boolean isComplete =
        names == null
            ? !StoreProvider.forSource(shard.source()).canHoldUnmappedData(schema, shard)
            : names.isEmpty();
    if (isComplete) {
      return;
    }
    String message =
        names == null
            ? "the backup holds only the mapped fields of %s, and does not record whether its database had other data"
                .formatted(shard)
            : "the backup lacks the unmapped data of %s (%s)".formatted(shard, names);
    if (!context.options().mappedFieldsOnly) {
      throw new CommandException(
          message
              + "; restore that database with its own tools and omit its node (--except), or pass --mapped-fields-only");
    }
    System.err.println("warning: " + message);
  }

  private void checkOmittedItems() throws IOException {
    String omission = describeOmittedItems();
    if (omission == null) {
      Source backedUp = findEarlyFormatSource();
      if (backedUp != null && HeaderlessItems.isAffected(backedUp)) {
        System.err.printf(
            "warning: the backup is from an earlier release, which omitted the items at %s whose document did not exist. No query showed them, and only a dump of that database has them%n",
            shard);
      }
      return;
    }
    if (databaseHasOmittedItems()) {
      throw new CommandException(
          "%s. Its database still has rows, so do not empty it: start %s on it, or run `docfed source rebaseline %s`"
              .formatted(omission, node.getName(), shard.source().name()));
    }
    if (!context.options().acceptsMissingItems) {
      throw new CommandException(
          omission
              + ". Restore that database with its own tools and omit its node (--except), or pass --accept-missing-items");
    }
    System.err.println("warning: " + omission);
  }

  /** Returns the shard's source as the backup defines it, if its format omitted items. */
  private @Nullable Source findEarlyFormatSource() throws IOException {
    return context.backup().readFormatVersion() > HeaderlessItems.FORMAT_VERSION
        ? null
        : context.backedUp().findSource(shard.source().name());
  }

  private @Nullable String describeOmittedItems() throws IOException {
    Source backedUp = findEarlyFormatSource();
    return backedUp == null
        ? null
        : new HeaderlessItems(context.config().federation(), context.backup()::getShardFile)
            .describeVisibleItems(shard, backedUp);
  }

  void fillStore() throws IOException {
    directory.beginRestore();
    Path path = directory.getDataDirectory();
    if (!context.restoresLog()
        || !tryRestoreEarlier(file, context.backedUp(), schema, shard, path)) {
      ShardBackup.restore(file, schema, shard, path);
    }
  }

  /**
   * Fills an embedded store under the backup's schema. It then opens with the backup's federation
   * file and with every later one, but a store cannot go back to an earlier file.
   */
  private static boolean tryRestoreEarlier(
      StoredObject file, Federation backedUp, Schema schema, Shard shard, Path path)
      throws IOException {
    Source earlier = backedUp.findSource(shard.source().name());
    if (earlier == null) {
      return false;
    }
    if (earlier.store().getProperties().hasExternalDatabase()) {
      return tryRestoreEarlierMapping(
          file, SourceDefinition.of(backedUp.getSchema(), earlier), schema, shard, path);
    }
    Source placed = earlier.withPlacement(shard.source().ranges(), shard.source().replicaCount());
    try {
      ShardBackup.restore(
          file, backedUp.getSchema(), new Shard(shard.index(), placed, shard.number()), path);
      return true;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR) {
        throw e;
      }
      // An earlier release could store an outdated federation file in a backup.
      return false;
    }
  }

  /**
   * Fills a database under the backup's mapping, which the restored commit log has recorded.
   * Returns false if the current mapping is equal, or only follows renamed tables and columns.
   */
  private static boolean tryRestoreEarlierMapping(
      StoredObject file, SourceDefinition earlier, Schema schema, Shard shard, Path path)
      throws IOException {
    if (!MappingChange.exists(earlier, SourceDefinition.of(schema, shard.source()))) {
      return false;
    }
    MappingChange change = new MappingChange(earlier, schema, shard, Deadline.createUnlimited());
    Shard earlierShard = change.createRecordedShard();
    try {
      var _ =
          StoreProvider.forSource(shard.source())
              .checkSource(earlier.schema(), earlierShard, false);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR || change.findDifference() != null) {
        throw e;
      }
      return false;
    }
    ShardBackup.restore(file, earlier.schema(), earlierShard, path);
    return true;
  }
}
