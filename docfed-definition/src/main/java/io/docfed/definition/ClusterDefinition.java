package io.docfed.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.docfed.commitlog.CommitLog;
import io.docfed.definition.placement.NodeGroup;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.rpc.Topology;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One version of all that the nodes of a cluster must agree on. Its JSON encoding is a stored
 * format, which a later release may extend with further keys.
 *
 * @param federationText a federation file with its {@link StoredLayout}
 * @param rangesBySource the shards of every source
 * @param nodes all but the commit log's, whose addresses every node has in its own file
 */
public record ClusterDefinition(
    long version,
    Origin origin,
    String federationText,
    Map<String, List<ShardRange>> rangesBySource,
    List<Topology.Node> nodes,
    History history) {
  /** The name under which errors refer to {@link #federationText}. */
  public static final String FILE_NAME = "federation.yaml";

  private static final String CONTROLLER_PREFIX = "placement-";
  private static final Pattern URL_PASSWORD =
      Pattern.compile("(?i)[?&;]password=|://[^/@]*:[^/@]*@");

  /**
   * The change that led to a version.
   *
   * @param proposalId distinguishes two proposals with the same content
   * @param steps the plan, as the operator saw it
   */
  public record Origin(String proposalId, long timeMillis, List<String> steps) {}

  /**
   * What the earlier versions imply for this one. {@link #OWN_COMMIT} stands for the number of the
   * commit that activates this version, until the version has been read from the log.
   *
   * @param oldestCompatibleVersion nodes answer the reads of this version and the later ones
   * @param oldestSnapshot earlier snapshots have documents of a removed source
   * @param firstSnapshotsBySource for each added external source: when its rows became visible
   * @param rebaselineSnapshotsBySource for each source whose mapping was replaced by one that gives
   *     other values: the commit after which every shard needs a new baseline
   */
  public record History(
      long oldestCompatibleVersion,
      long oldestSnapshot,
      Map<String, Long> firstSnapshotsBySource,
      Map<String, Long> rebaselineSnapshotsBySource) {
    public static final long OWN_COMMIT = Long.MAX_VALUE;

    public static final History NONE =
        new History(CommitLog.INITIAL_DEFINITION_VERSION, 0, Map.of(), Map.of());

    History resolveOwnCommit(long commitNumber) {
      Function<Long, Long> resolver = number -> number == OWN_COMMIT ? commitNumber : number;
      return new History(
          oldestCompatibleVersion,
          resolver.apply(oldestSnapshot),
          Map.copyOf(Maps.transformValues(firstSnapshotsBySource, resolver::apply)),
          Map.copyOf(Maps.transformValues(rebaselineSnapshotsBySource, resolver::apply)));
    }
  }

  /** Returns the version with which a cluster begins. */
  public static ClusterDefinition createInitial(ClusterFiles files, Instant time) {
    return create(
        CommitLog.INITIAL_DEFINITION_VERSION,
        new Origin("", time.toEpochMilli(), List.of()),
        files,
        History.NONE);
  }

  /**
   * Throws a ConfigException if the files lack a shard's nodes, or have a password, which the log
   * must not keep.
   */
  public static ClusterDefinition create(
      long version, Origin origin, ClusterFiles files, History history) {
    Map<String, List<ShardRange>> ranges = new HashMap<>();
    for (Source source : files.federation().getSources()) {
      ranges.put(source.name(), source.ranges());
      for (Shard shard : files.federation().getShards(source)) {
        if (files.topology().getReplicas(source.name(), shard.number()).isEmpty()) {
          throw new ConfigException(
              "the cluster file has no node of shard %d of source %s; copy it from the directory of the last `docfed cluster apply`"
                  .formatted(shard.number(), source));
        }
      }
      Map<String, Object> options = source.getDatabase().options();
      if (options.containsKey("password")
          || URL_PASSWORD.matcher(String.valueOf(options.get("url"))).find()) {
        throw ConfigNode.parse(FILE_NAME, files.federationText())
            .findClosest("sources", source.name(), "store", "options")
            .createError("must not hold a password; use password_file or password_env");
      }
    }
    return new ClusterDefinition(
        version,
        origin,
        files.federationText(),
        ranges,
        files.topology().nodes().stream()
            .filter(node -> node.role() != Topology.Role.COMMIT_LOG)
            .toList(),
        history);
  }

  /** Parses the federation, with the shard and replica counts of this definition. */
  public Federation createFederation() {
    return applyPlacement(FederationLoader.parse(FILE_NAME, federationText));
  }

  Federation applyPlacement(Federation declared) {
    Topology topology = new Topology(nodes);
    return FederationLoader.applyPlacement(
        declared,
        source ->
            source.withPlacement(
                requireNonNull(rangesBySource.get(source.name())),
                topology
                    .getReplicas(
                        source.name(),
                        requireNonNull(rangesBySource.get(source.name()))
                            .getFirst()
                            .getFirstLeafNumber())
                    .size()));
  }

  /**
   * Returns whether this is the next version after {@code previous}, and differs only in the nodes
   * that hold the same shards. No node changes its shard or its address.
   */
  public boolean changesOnlyReplicasOf(ClusterDefinition previous) {
    Map<String, Topology.Node> earlier = Maps.uniqueIndex(previous.nodes, Topology.Node::name);
    return version == previous.version + 1
        && federationText.equals(previous.federationText)
        && rangesBySource.equals(previous.rangesBySource)
        && history.equals(previous.history)
        && Set.copyOf(Lists.transform(nodes, NodeGroup::of))
            .equals(Set.copyOf(Lists.transform(previous.nodes, NodeGroup::of)))
        && nodes.stream().allMatch(node -> node.equals(earlier.getOrDefault(node.name(), node)));
  }

  /** Returns whether a node has the role, source and shard of {@code other}. */
  public boolean hasShardOf(Topology.Node other) {
    return nodes.stream().anyMatch(NodeGroup.of(other)::contains);
  }

  public Topology.@Nullable Node findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst().orElse(null);
  }

  /**
   * Returns the next version, in which the placement controller changes only the nodes, and the
   * ranges of the sources in {@code changedRanges}.
   */
  public ClusterDefinition createSuccessor(
      List<Topology.Node> nextNodes,
      Map<String, List<ShardRange>> changedRanges,
      List<String> steps,
      Instant time) {
    Map<String, List<ShardRange>> nextRanges = new HashMap<>(rangesBySource);
    nextRanges.putAll(changedRanges);
    return new ClusterDefinition(
        version + 1,
        new Origin(CONTROLLER_PREFIX + UUID.randomUUID(), time.toEpochMilli(), steps),
        federationText,
        nextRanges,
        nextNodes,
        history);
  }

  /**
   * Returns whether {@link #createSuccessor} made this version, which no cluster file describes.
   */
  public boolean wasMadeByController() {
    return origin.proposalId().startsWith(CONTROLLER_PREFIX);
  }

  ClusterDefinition resolveOwnCommit(long commitNumber) {
    return new ClusterDefinition(
        version,
        origin,
        federationText,
        rangesBySource,
        nodes,
        history.resolveOwnCommit(commitNumber));
  }

  public byte[] encode() {
    return StoredJson.encode(this);
  }

  public static ClusterDefinition decode(byte[] encoded) {
    return StoredJson.decode(encoded, ClusterDefinition.class);
  }
}
