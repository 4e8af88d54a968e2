package io.docfed.cli.backup;

import com.google.common.collect.Lists;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.plan.DefinitionPlanner;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks a machine's files against the definition with which a backup's commit log ends.
 *
 * @param federationFile has that definition's federation
 * @param later that definition if the increments have committed it, or else null
 */
record RestoredDefinition(
    BackupDirectory backup, StoredObject federationFile, @Nullable ClusterDefinition later) {
  /** Describes a backup without its increments. */
  RestoredDefinition(BackupDirectory backup) {
    this(backup, backup.getFederationFile(), null);
  }

  private Federation readFederation() throws IOException {
    return FederationLoader.parse(federationFile.toString(), federationFile.readString());
  }

  /**
   * Throws unless the stores that a restore fills under the cluster's files are those that the
   * definition's nodes open.
   */
  void checkFits(ClusterConfig config) throws IOException {
    Federation own = FederationLoader.parse(config.federationText());
    Federation restored = readFederation();
    Federation backedUp = backup.readFederation();
    try {
      // The backup's file is enough while the increments have changed only embedded stores.
      if (!(haveSameDatabases(restored, own) && extendsFederation(backedUp, config))) {
        checkExtends(restored, config);
      }
    } catch (ConfigException e) {
      throw new ConfigException(e.getMessage() + describeReplacement());
    }
    if (later != null) {
      // A node takes the options of an earlier version for outdated, and uses the later ones.
      if (haveSameDatabases(backedUp, own) && !haveSameDatabases(restored, own)) {
        throw new CommandException(
            "the increments have changed a source's database" + describeReplacement());
      }
      checkShardsHaveNodes(later, config);
    }
  }

  private String describeReplacement() {
    return ". If this machine's file is older than the backup, replace it by " + federationFile;
  }

  private static void checkExtends(Federation earlier, ClusterConfig config) {
    DefinitionPlanner.checkExtends(
        earlier,
        FederationLoader.parse(config.federationText()),
        ConfigNode.parse(ClusterDefinition.FILE_NAME, config.federationText()));
  }

  private static boolean extendsFederation(Federation earlier, ClusterConfig config) {
    try {
      checkExtends(earlier, config);
      return true;
    } catch (ConfigException _) {
      return false;
    }
  }

  /** Compares the managed and live databases, and the kinds of the other amendable sources. */
  private static boolean haveSameDatabases(Federation expected, Federation actual) {
    return expected.getSources().stream()
        .filter(source -> !source.readOnly())
        .allMatch(
            source -> {
              Source other = actual.findSource(source.name());
              return other != null
                  && UnloggedRows.hasSameKind(other, source)
                  && (!source.hasOwnerRows() || source.hasSameDefinition(other));
            });
  }

  private void checkShardsHaveNodes(ClusterDefinition definition, ClusterConfig config) {
    Topology topology = new Topology(definition.nodes());
    for (Shard shard : definition.createFederation().getShards()) {
      String sourceName = shard.source().name();
      List<String> names =
          Lists.transform(topology.getReplicas(sourceName, shard.number()), Topology.Node::name);
      if (!shard.source().readOnly()
          && config.getTopology().getReplicas(sourceName, shard.number()).stream()
              .noneMatch(node -> names.contains(node.name()))) {
        throw new CommandException(
            "the increments have placed the shard %s on the nodes %s, which this machine's cluster file lacks; use the cluster file of the last `docfed cluster apply`, with %s"
                .formatted(shard.getName(), names, federationFile));
      }
    }
  }

  /** Throws if the cluster's files have other sources than the definition, apart from options. */
  void checkSameSources(ClusterConfig config) throws IOException {
    Federation restored = readFederation();
    Federation current = FederationLoader.parse(config.federationText());
    boolean isSame = restored.getSources().size() == current.getSources().size();
    for (Source source : current.getSources()) {
      Source earlier = restored.findSource(source.name());
      isSame &=
          earlier != null
              && earlier
                  .withDatabaseOptions(source.getDatabase().options())
                  .hasSameDefinition(source);
    }
    if (!isSame) {
      throw new CommandException(
          "the federation was edited after the backup, whose commit log has the earlier definition. Recover into a new --data-dir, which takes %s, and apply the edit again before you admit users. Or omit --from, which keeps the edit and loses the users, the history and the embedded sources%s"
              .formatted(federationFile, later == null ? "" : describeReplacement()));
    }
  }

  /**
   * Returns whether the shard has begun after the backup, in an added range or source. Its nodes
   * get their rows from the commit log, or keep those of their database.
   */
  boolean followsBackup(Shard shard, Federation backedUp) throws IOException {
    String name = shard.source().name();
    return (later != null
            && !UnloggedRows.hasSameKind(backedUp.findSource(name), shard.source())
            && UnloggedRows.hasSameKind(readFederation().findSource(name), shard.source()))
        || backup.precedesRange(shard);
  }
}
