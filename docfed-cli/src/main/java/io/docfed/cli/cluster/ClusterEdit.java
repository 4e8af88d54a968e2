package io.docfed.cli.cluster;

import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationChange;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.Topology;
import io.docfed.source.client.DefinitionRegistry;
import io.docfed.source.node.SourceNode;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.definition.DefinitionFile;
import io.docfed.source.store.StoreProvider;
import io.docfed.source.wire.SourceDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An edit of the federation file of a cluster on this machine. It is compared with what the source
 * nodes have accepted, and not with the previous file, which may never have taken effect.
 */
record ClusterEdit(ClusterDirectory directory, ClusterConfig previous) {
  /** Returns the federation with the ranges that an operator added only to the cluster file. */
  Federation addClusterRanges(Federation edited) {
    Federation declared = FederationLoader.parse(previous.federationText());
    return FederationLoader.applyPlacement(
        edited,
        source -> {
          Source placed = previous.federation().findSource(source.name());
          Source before = declared.findSource(source.name());
          List<ShardRange> ranges = new ArrayList<>(source.ranges());
          if (placed != null
              && before != null
              && before.ranges().size() <= ranges.size()
              && ranges.size() < placed.ranges().size()
              && ranges.getLast().hasSameShards(placed.ranges().get(ranges.size() - 1))) {
            ranges.addAll(placed.ranges().subList(ranges.size(), placed.ranges().size()));
          }
          return source.withPlacement(List.copyOf(ranges), source.replicaCount());
        });
  }

  /** Throws if a node would refuse the federation. Changes no file and no database. */
  void checkFederation(Federation edited) throws IOException {
    Map<String, DefinitionRegistry.Entry> acceptedByName = readDefinitions();
    acceptedByName.values().forEach(accepted -> accepted.definition().checkFits(edited));
    for (NodeConfig node : previous.getNodes(Topology.Role.SOURCE)) {
      Shard shard = SourceNode.getShard(previous.federation(), node.node());
      DefinitionFile file = directory.getDefinitionFile(node.getName());
      if (file.read() != null) {
        checkRangeIsKept(shard, edited);
      } else if (!acceptedByName.containsKey(shard.source().name())) {
        checkUnconfirmed(file.readUnconfirmed(shard.source()), edited);
      }
    }
    for (Shard shard : edited.getShards()) {
      if (shard.source().store().getProperties().hasExternalDatabase()) {
        checkDatabase(edited.getSchema(), shard, acceptedByName.get(shard.source().name()));
      }
    }
  }

  /** Returns each source's newest definition. The directories of former nodes count too. */
  private Map<String, DefinitionRegistry.Entry> readDefinitions() throws IOException {
    Map<String, DefinitionRegistry.Entry> acceptedByName = new HashMap<>();
    for (DefinitionFile file : directory.listDefinitionFiles()) {
      DefinitionRegistry.Entry entry = file.read();
      if (entry != null) {
        acceptedByName.merge(
            entry.definition().source().name(),
            entry,
            BinaryOperator.maxBy(Comparator.comparingInt(DefinitionRegistry.Entry::revision)));
      }
    }
    return acceptedByName;
  }

  /** A node accepts a definition only after its range has become active. */
  private static void checkRangeIsKept(Shard shard, Federation edited) {
    Source source = edited.findSource(shard.source().name());
    ShardRange range = shard.getRange();
    if (range.firstShardNumber() > 0
        && (source == null || source.ranges().stream().noneMatch(range::hasSameShards))) {
      throw FederationChange.createError(
          "the active range %s of %s was removed or changed".formatted(range, shard.source()));
    }
  }

  /** An external source may have failed with that definition, so its node decides with the log. */
  private static void checkUnconfirmed(@Nullable SourceDefinition earlier, Federation edited) {
    if (earlier != null
        && (!earlier.source().store().getProperties().hasExternalDatabase()
            || edited.getRemovedSourceNames().contains(earlier.source().name()))) {
      Source source = edited.findSource(earlier.source().name());
      // The previous cluster file may have a wrong shard count, which the nodes have refused.
      FederationChange.checkSource(
          earlier.schema(),
          source == null ? earlier.source() : earlier.source().withPlacement(source.ranges(), 1),
          edited,
          FederationChange.Nullability.WIDENED);
    }
  }

  private void checkDatabase(
      Schema schema, Shard shard, DefinitionRegistry.@Nullable Entry accepted) {
    SourceDefinition edited = SourceDefinition.of(schema, shard.source());
    Source before = previous.federation().findSource(shard.source().name());
    try {
      if (before == null
          || !before.store().equals(shard.source().store())
          || !SourceDefinition.of(previous.federation().getSchema(), before).covers(edited)) {
        var _ = StoreProvider.forSource(shard.source()).checkSource(schema, shard, false);
      }
      if (accepted != null
          && !accepted.definition().source().readOnly()
          && (MappingChange.exists(accepted.definition(), edited)
              || (before != null && !before.store().equals(shard.source().store())))) {
        new MappingChange(accepted.definition(), schema, shard, Deadline.createUnlimited())
            .checkKeepsValues();
      }
    } catch (DocfedException e) {
      // The node waits for its database, and repeats these checks.
      if (e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
        throw e;
      }
    }
  }
}
