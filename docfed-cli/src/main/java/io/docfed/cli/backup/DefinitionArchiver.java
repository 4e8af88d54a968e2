package io.docfed.cli.backup;

import static java.util.Objects.requireNonNull;

import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.node.PlacementFile;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.definition.plan.DefinitionPlanner;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.ConfigNode;
import io.docfed.rpc.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Saves the versions of the definition that a backup's increments hold. A restored store is like
 * that of a node that was down since the backup. See journal/backup-storage.md.
 */
final class DefinitionArchiver {
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterDirectory directory;
  private final DefinitionLog log;
  private final BackupDirectory backup;
  private @Nullable PlacementState savedState;

  DefinitionArchiver(ClusterDirectory directory, DefinitionLog log, BackupDirectory backup) {
    this.directory = directory;
    this.log = log;
    this.backup = backup;
  }

  String readFederationText(long version) {
    return readVersion(version).federationText();
  }

  /** Returns the rows of the managed databases that the version, in commit number, has added. */
  @Nullable UnloggedRows findAdoptedRows(long version, long number) {
    ClusterDefinition next = readVersion(version);
    if (next.wasMadeByController()) {
      return null;
    }
    Map<String, byte[]> metadata = log.getCommitLog().readMetadata(Deadline.after(LOG_TIMEOUT));
    return UnloggedRows.findAdopted(
        number, readVersion(version - 1).createFederation(), next.createFederation(), metadata);
  }

  /** Machines join, and the log's members move, without a new version. */
  void savePlacementIfChanged(long archivedVersion) throws IOException {
    if (!Objects.equals(readState(), savedState)) {
      writeVersion(archivedVersion);
    }
  }

  void writeVersion(long version) throws IOException {
    PlacementState state = readState();
    directory.tryRefreshPlacement();
    List<ClusterDefinition> versions =
        log.listVersionsBefore(version + 1, Deadline.after(LOG_TIMEOUT));
    PlacementFile file = PlacementFile.read(directory.path()).applyVersions(versions, List.of());
    List<String> hostNames =
        versions.getLast().nodes().stream().map(Topology.Node::host).distinct().toList();
    new SavedDefinition(backup, version)
        .writeFiles(
            versions.getLast().federationText(),
            new SavedDefinition.Placement(file, state, hostNames));
    savedState = state;
  }

  private ClusterDefinition readVersion(long version) {
    return requireNonNull(log.findVersion(version, Deadline.after(LOG_TIMEOUT)));
  }

  private @Nullable PlacementState readState() {
    return new PlacementLog(log.getCommitLog()).findState(Deadline.after(LOG_TIMEOUT));
  }

  /** Returns why the version makes an earlier backup restore only the whole cluster, or null. */
  @Nullable String findFullBackupReason(long version) {
    ClusterDefinition previous = readVersion(version - 1);
    ClusterDefinition next = readVersion(version);
    if (next.wasMadeByController()) {
      return null;
    }

    if (!Set.copyOf(previous.nodes()).equals(Set.copyOf(next.nodes()))
        || !previous.rangesBySource().equals(next.rangesBySource())) {
      return "has applied other nodes or shards";
    }
    Federation before = previous.createFederation();
    Federation after = next.createFederation();
    for (Source source : after.getSources()) {
      Source earlier = requireNonNull(before.findSource(source.name()));
      if ((hasBackedUpDatabase(earlier) || hasBackedUpDatabase(source))
          ? !earlier.hasSameDefinition(source)
          : earlier.readOnly() != source.readOnly()) {
        return "has changed the source " + source + ", whose database may show other values";
      }
    }
    try {
      DefinitionPlanner.checkExtends(
          before, after, ConfigNode.parse(ClusterDefinition.FILE_NAME, next.federationText()));
      return null;
    } catch (ConfigException _) {
      return "has renamed or dropped a field or a collection";
    }
  }

  private static boolean hasBackedUpDatabase(Source source) {
    return !source.readOnly() && source.hasOwnerRows();
  }
}
