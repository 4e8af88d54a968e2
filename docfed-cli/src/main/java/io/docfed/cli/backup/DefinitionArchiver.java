package io.docfed.cli.backup;

import static java.util.Objects.requireNonNull;

import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.raft.CommitArchiver;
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
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which versions of the definition a backup's increments can hold, and saves them. A
 * restored store is then like that of a node that was down since the backup. See
 * journal/backup-storage.md.
 */
final class DefinitionArchiver implements CommitArchiver.DefinitionSaver {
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

  long readActiveVersion() {
    return log.getCommitLog().readHead(Deadline.after(LOG_TIMEOUT)).definitionVersion();
  }

  String readFederationText(long version) {
    return readVersion(version).federationText();
  }

  @Override
  public @Nullable String saveVersion(long version) throws IOException {
    String obstacle =
        backup.findPosition() == null
            ? "has changed the definition of an earlier release's backup"
            : findReplayObstacle(readVersion(version - 1), readVersion(version));
    if (obstacle == null) {
      writeVersion(version);
    }
    return obstacle;
  }

  /** Machines join, and the log's members move, without a new version. */
  void savePlacementIfChanged(long archivedVersion) throws IOException {
    if (!Objects.equals(readState(), savedState)) {
      writeVersion(archivedVersion);
    }
  }

  private void writeVersion(long version) throws IOException {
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

  private static @Nullable String findReplayObstacle(
      ClusterDefinition previous, ClusterDefinition next) {
    if (next.wasMadeByController()) {
      return null;
    }
    // Only the operator's cluster file, which no backup holds, would tell a restore these nodes.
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
