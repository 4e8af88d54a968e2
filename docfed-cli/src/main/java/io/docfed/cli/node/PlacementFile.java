package io.docfed.cli.node;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.commitlog.client.LogMembers;
import io.docfed.commitlog.protocol.MemberChange;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.StoredJson;
import io.docfed.definition.placement.Move;
import io.docfed.definition.placement.PlacementLog;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.ShardRange;
import io.docfed.model.config.ConfigException;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the placement controller has changed since a cluster file was written. It lies beside that
 * file, which stays the operator's, and applies whenever that is loaded.
 *
 * @param added those that the definition still has
 * @param removed those that the definition still lacks
 * @param rangesBySource the active ones, of the sources that the controller has split or rolled
 *     over
 */
public record PlacementFile(
    List<Topology.Node> added,
    List<Topology.Node> removed,
    List<Topology.Node> learners,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, List<ShardRange>> rangesBySource) {
  public static final String NAME = "placement.json";
  private static final int MAX_ASKED_AGENT_COUNT = 4;
  private static final Duration AGENT_TIMEOUT = Duration.ofSeconds(2);
  private static final PlacementFile EMPTY =
      new PlacementFile(List.of(), List.of(), List.of(), Map.of());

  public static PlacementFile read(Path directory) {
    Path file = directory.resolve(NAME);
    try {
      return read(StoredObject.ofFile(file));
    } catch (IOException | UncheckedIOException e) {
      throw new ConfigException(
          file + " cannot be read (" + e.getMessage() + "); delete it, and it is written again");
    }
  }

  public static PlacementFile read(StoredObject file) throws IOException {
    return file.exists() ? StoredJson.decode(file.readBytes(), PlacementFile.class) : EMPTY;
  }

  /**
   * Brings the directory's file to the last of {@code versions}.
   *
   * @param versions consecutive ones, from one that the file is known to include
   */
  public static void update(
      Path directory, List<ClusterDefinition> versions, List<Topology.Node> learners)
      throws IOException {
    PlacementFile previous = read(directory);
    PlacementFile next = previous.applyVersions(versions, learners);
    if (!next.equals(previous)) {
      next.write(directory);
    }
  }

  /** Returns the content that {@link #update} writes. */
  public PlacementFile applyVersions(
      List<ClusterDefinition> versions, List<Topology.Node> currentLearners) {
    Set<Topology.Node> nextAdded = new LinkedHashSet<>(added);
    Set<Topology.Node> nextRemoved = new LinkedHashSet<>(removed);
    // After the loss of the log, the first version has the ranges that this file gave it.
    Set<String> reshardedNames = new HashSet<>(rangesBySource.keySet());
    for (int i = 1; i < versions.size(); i++) {
      if (versions.get(i).wasMadeByController()) {
        Set<Topology.Node> before = new LinkedHashSet<>(versions.get(i - 1).nodes());
        Set<Topology.Node> after = new LinkedHashSet<>(versions.get(i).nodes());
        nextAdded.addAll(Sets.difference(after, before));
        nextRemoved.addAll(Sets.difference(before, after));
        reshardedNames.addAll(
            Maps.difference(versions.get(i - 1).rangesBySource(), versions.get(i).rangesBySource())
                .entriesDiffering()
                .keySet());
      }
    }
    List<Topology.Node> active = versions.getLast().nodes();
    nextAdded.removeIf(node -> node.role() != Topology.Role.COMMIT_LOG && !active.contains(node));
    nextRemoved.removeAll(active);
    return new PlacementFile(
        List.copyOf(nextAdded),
        List.copyOf(nextRemoved),
        currentLearners.stream().filter(node -> !active.contains(node)).toList(),
        Map.copyOf(Maps.filterKeys(versions.getLast().rangesBySource(), reshardedNames::contains)));
  }

  /** Records which of the commit-log nodes that the controller has ever moved are members now. */
  public static void updateLogMembers(
      Path directory,
      PlacementState placement,
      Topology topology,
      Transport transport,
      Deadline deadline)
      throws IOException {
    if (!read(directory).dependsOnLogMembers(placement.logMoves())) {
      return;
    }
    LogMembers.State state;
    try (LogMembers members = LogMembers.connect(topology, transport)) {
      state = members.readMembers(deadline);
    }
    List<Topology.Node> members =
        new MemberList(state.membership(), state.nodes()).listSettledNodes();
    if (members.isEmpty()) {
      return;
    }
    PlacementFile previous = read(directory);
    PlacementFile next =
        previous.applyLogMembers(
            ClusterConfig.readListedNodes(directory.resolve(ClusterConfig.FILE_NAME)),
            placement.logMoves(),
            members);
    if (!next.equals(previous)) {
      next.write(directory);
    }
  }

  /** A restore may have discarded the moves that the file still has. */
  boolean dependsOnLogMembers(List<Move> logMoves) {
    return !logMoves.isEmpty()
        || Stream.concat(added.stream(), removed.stream())
            .anyMatch(node -> node.role() == Topology.Role.COMMIT_LOG);
  }

  /**
   * Any other difference between the listed nodes and the members may be an operator's edit, and
   * stays. But if the moves do not fit the listed nodes, those predate a change of the members.
   */
  PlacementFile applyLogMembers(
      List<NodeConfig> listed, List<Move> logMoves, List<Topology.Node> members) {
    PlacementFile moved =
        replaceLogNodes(
            Lists.transform(logMoves, move -> requireNonNull(move.learner())),
            Stream.concat(
                    logMoves.stream().map(move -> requireNonNull(move.replaced())),
                    new Topology(added).getNodes(Topology.Role.COMMIT_LOG).stream())
                .toList(),
            members);
    List<Topology.Node> result =
        new Topology(Lists.transform(moved.applyTo(listed, null), NodeConfig::node))
            .getNodes(Topology.Role.COMMIT_LOG);
    return MemberChange.MEMBER_COUNTS.contains(result.size())
        ? moved
        : moved.replaceLogNodes(
            members.stream().filter(node -> !result.contains(node)).toList(), result, members);
  }

  /**
   * Returns the member that the controller's moves have put in the place of a node, which may be
   * that node, or null if there is none.
   */
  public static @Nullable String findLogSuccessor(
      String name, List<Move> logMoves, Set<String> memberNames) {
    return memberNames.contains(name)
        ? name
        : logMoves.stream()
            .filter(move -> requireNonNull(move.replaced()).name().equals(name))
            .map(
                move ->
                    findLogSuccessor(requireNonNull(move.learner()).name(), logMoves, memberNames))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** Adds the candidates that are members, and removes those that are not. */
  private PlacementFile replaceLogNodes(
      List<Topology.Node> addedCandidates,
      List<Topology.Node> removedCandidates,
      List<Topology.Node> members) {
    List<String> memberNames = Lists.transform(members, Topology.Node::name);
    return new PlacementFile(
        Stream.concat(added.stream(), addedCandidates.stream())
            .distinct()
            .filter(
                node ->
                    node.role() != Topology.Role.COMMIT_LOG || memberNames.contains(node.name()))
            .toList(),
        Stream.concat(removed.stream(), removedCandidates.stream())
            .distinct()
            .filter(node -> !memberNames.contains(node.name()))
            .toList(),
        learners,
        rangesBySource);
  }

  /**
   * Asks some agents for the commit log's members, for a directory whose own members do not answer.
   * Returns true if the controller has replaced all of those, and records their successors.
   */
  public static boolean tryDiscoverLog(
      Path directory, ClusterConfig config, List<NodeConfig> agents, Transport transport)
      throws IOException {
    List<Topology.Node> known = config.getTopology().getNodes(Topology.Role.COMMIT_LOG);
    List<NodeConfig> shuffled = new ArrayList<>(agents);
    Collections.shuffle(shuffled);
    for (NodeConfig agent : Iterables.limit(shuffled, MAX_ASKED_AGENT_COUNT)) {
      List<Topology.Node> members;
      try (Peer peer = transport.connect(agent.node())) {
        members = AgentCalls.listLogNodes(peer, Deadline.after(AGENT_TIMEOUT));
      } catch (DocfedException _) {
        continue;
      }
      // A member that both know tells a client the others.
      if (!Collections.disjoint(members, known)) {
        return false;
      }
      if (!members.isEmpty()) {
        PlacementFile previous = read(directory);
        new PlacementFile(
                Stream.concat(
                        previous.added.stream().filter(node -> !known.contains(node)),
                        members.stream())
                    .toList(),
                Stream.concat(
                        previous.removed.stream().filter(node -> !members.contains(node)),
                        known.stream())
                    .toList(),
                previous.learners,
                previous.rangesBySource)
            .write(directory);
        return true;
      }
    }
    return false;
  }

  /** Like {@link #update}, from the first version. Does nothing in a cluster without agents. */
  public static void refresh(
      Path directory,
      DefinitionLog definitions,
      Topology topology,
      Transport transport,
      Deadline deadline)
      throws IOException {
    PlacementState placement = new PlacementLog(definitions.getCommitLog()).findState(deadline);
    if (placement != null) {
      updateLogMembers(directory, placement, topology, transport, deadline);
      long version = definitions.getCommitLog().readHead(deadline).definitionVersion();
      update(
          directory,
          definitions.listVersionsBefore(version + 1, deadline),
          placement.listLearners());
    }
  }

  /**
   * Returns this file without {@code proposedNodes} among the removed ones, and with the nodes of
   * {@code listed} that an operator's version has removed. One that only has another address stays.
   *
   * @param versions consecutive ones, of which the first is already recorded
   */
  public PlacementFile applyRemovals(
      List<ClusterDefinition> versions,
      List<Topology.Node> listed,
      List<Topology.Node> proposedNodes) {
    Set<Topology.Node> nextRemoved = new LinkedHashSet<>(removed);
    versions.stream()
        .flatMap(version -> version.nodes().stream())
        .filter(node -> listed.contains(node) && versions.getLast().findNode(node.name()) == null)
        .forEach(nextRemoved::add);
    nextRemoved.removeAll(proposedNodes);
    return new PlacementFile(added, List.copyOf(nextRemoved), learners, rangesBySource);
  }

  boolean isEmpty() {
    return equals(EMPTY);
  }

  public void write(Path directory) throws IOException {
    write(StoredObject.ofFile(directory.resolve(NAME)));
  }

  public void write(StoredObject file) throws IOException {
    if (!isEmpty() || file.exists()) {
      file.writeContent(output -> output.write(StoredJson.encode(this)));
    }
  }

  /** A listed range that contradicts the controller's stays, so that `cluster apply` refuses it. */
  List<ShardRange> applyToRanges(String sourceName, List<ShardRange> listed) {
    List<ShardRange> ranges = new ArrayList<>(listed);
    List<ShardRange> active = rangesBySource.getOrDefault(sourceName, List.of());
    for (int i = 0;
        i < active.size() && (i >= listed.size() || listed.get(i).hasSameShards(active.get(i)));
        i++) {
      if (i < listed.size()) {
        ranges.set(i, active.get(i));
      } else {
        ranges.add(active.get(i));
      }
    }
    return List.copyOf(ranges);
  }

  /** With a federation, omits the added nodes of shards that it lacks. */
  List<NodeConfig> applyTo(List<NodeConfig> listed, @Nullable Federation federation) {
    List<NodeConfig> nodes = new ArrayList<>(listed);
    nodes.removeIf(node -> removed.contains(node.node()));
    for (Topology.Node node : added) {
      if ((federation == null || NodeConfig.hasShard(federation, node))
          && nodes.stream().noneMatch(known -> known.getName().equals(node.name()))) {
        nodes.add(NodeConfig.createLike(node, listed));
      }
    }
    return List.copyOf(nodes);
  }
}
