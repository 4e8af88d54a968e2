package io.docfed.definition.placement;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.rpc.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The machines and the operations in progress. Its JSON encoding is one entry of the commit log's
 * metadata. It holds intentions, not progress, because each write makes every client read that map.
 *
 * @param revision grows with each write, which is a compare-and-set
 * @param reshards at most one for each source
 * @param logMoves every move of a commit-log node that was ever started, for the cluster files
 * @param nextNodeNumber makes each learner's name unique
 * @param controllerHost the host whose agent runs the controller, or empty
 * @param rebalancing whether replicas move until the hosts are evenly filled
 */
public record PlacementState(
    long revision,
    List<Host> hosts,
    List<Move> moves,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Reshard> reshards,
    List<RetiredNode> retiredNodes,
    List<Move> logMoves,
    long nextNodeNumber,
    RepairSettings repair,
    String controllerHost,
    boolean rebalancing,
    Rollout rollout) {

  /** Above the numbers that {@code cluster plan} gives to the replicas of a shard. */
  private static final int FIRST_NODE_NUMBER = 10;

  /**
   * A former member or learner, whose port stays reserved until its agent has deleted it.
   *
   * @param deletable whether enough other replicas have been seen current since its removal
   */
  public record RetiredNode(Topology.Node node, boolean deletable) {}

  /**
   * What bounds the controller.
   *
   * @param timeoutMillis how long a node must have failed before it is replaced
   * @param maxCopyCount the learners that may copy at one time. With 0, it starts no move
   * @param maxShardMib the size at which a shard is split, or null for the default
   */
  public record RepairSettings(
      long timeoutMillis,
      int maxCopyCount,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer maxShardMib) {
    private static final int DEFAULT_MAX_SHARD_MIB = 128 << 10;

    public RepairSettings(long timeoutMillis, int maxCopyCount) {
      this(timeoutMillis, maxCopyCount, null);
    }

    @JsonIgnore
    public long getMaxShardBytes() {
      return (long) Objects.requireNonNullElse(maxShardMib, DEFAULT_MAX_SHARD_MIB) << 20;
    }

    public static final RepairSettings DEFAULT =
        new RepairSettings(Duration.ofMinutes(5).toMillis(), 4);
  }

  /**
   * A restart of every node.
   *
   * @param number a node that was started under a lower one is outdated
   * @param running false once it has finished, or was cancelled
   * @param restartingNames the nodes that their agents may restart now
   * @param featureLevel the highest that every node has been seen to support
   */
  public record Rollout(
      long number, boolean running, List<String> restartingNames, int featureLevel) {}

  public static PlacementState createInitial(
      List<Host> hosts, RepairSettings repair, int featureLevel) {
    return new PlacementState(
        0,
        hosts,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        FIRST_NODE_NUMBER,
        repair,
        "",
        false,
        new Rollout(0, false, List.of(), featureLevel));
  }

  public @Nullable Host findHost(String name) {
    return hosts.stream().filter(host -> host.name().equals(name)).findFirst().orElse(null);
  }

  public List<Topology.Node> listLearners() {
    return listLearners(moves, reshards);
  }

  private static List<Topology.Node> listLearners(List<Move> moves, List<Reshard> reshards) {
    return Stream.concat(
            moves.stream().flatMap(move -> Stream.ofNullable(move.learner())),
            reshards.stream().flatMap(reshard -> reshard.learners().stream()))
        .toList();
  }

  /** Returns the reshard that adds the learner, or null. */
  public @Nullable Reshard findReshard(Topology.Node learner) {
    return reshards.stream()
        .filter(reshard -> reshard.learners().contains(learner))
        .findFirst()
        .orElse(null);
  }

  public List<Topology.Node> listRetiredNodes() {
    return retiredNodes.stream().map(RetiredNode::node).toList();
  }

  public Builder toBuilder() {
    return new Builder(this);
  }

  /** The next revision. */
  public static final class Builder {
    final List<Host> hosts;
    final List<Move> moves;
    final List<Reshard> reshards;
    final List<RetiredNode> retiredNodes;
    final List<Move> logMoves;
    long nextNodeNumber;
    boolean rebalancing;
    Rollout rollout;
    private RepairSettings repair;
    private String controllerHost;
    private final PlacementState base;

    private Builder(PlacementState base) {
      this.base = base;
      hosts = new ArrayList<>(base.hosts);
      moves = new ArrayList<>(base.moves);
      reshards = new ArrayList<>(base.reshards);
      retiredNodes = new ArrayList<>(base.retiredNodes);
      logMoves = new ArrayList<>(base.logMoves);
      nextNodeNumber = base.nextNodeNumber;
      repair = base.repair;
      controllerHost = base.controllerHost;
      rebalancing = base.rebalancing;
      rollout = base.rollout;
    }

    @CanIgnoreReturnValue
    public Builder setControllerHost(String name) {
      controllerHost = name;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setRepair(RepairSettings settings) {
      repair = settings;
      return this;
    }

    List<Topology.Node> listLearners() {
      return PlacementState.listLearners(moves, reshards);
    }

    void updateHost(String name, UnaryOperator<Host> update) {
      hosts.replaceAll(host -> host.name().equals(name) ? update.apply(host) : host);
    }

    /** Returns the base if nothing was changed. */
    public PlacementState build() {
      return build(base.revision).equals(base) ? base : build(base.revision + 1);
    }

    private PlacementState build(long revision) {
      return new PlacementState(
          revision,
          List.copyOf(hosts),
          List.copyOf(moves),
          List.copyOf(reshards),
          List.copyOf(retiredNodes),
          List.copyOf(logMoves),
          nextNodeNumber,
          repair,
          controllerHost,
          rebalancing,
          rollout);
    }
  }
}
