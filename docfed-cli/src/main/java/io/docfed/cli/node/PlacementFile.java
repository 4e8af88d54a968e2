package io.docfed.cli.node;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.docfed.commitlog.client.LogMembers;
import io.docfed.commitlog.protocol.Membership;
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
    Set<Topology.Node> added = new LinkedHashSet<>(previous.added);
    Set<Topology.Node> removed = new LinkedHashSet<>(previous.removed);
    // After the loss of the log, the first version has the ranges that this file gave it.
    Set<String> reshardedNames = new HashSet<>(previous.rangesBySource.keySet());
    for (int i = 1; i < versions.size(); i++) {
      if (versions.get(i).wasMadeByController()) {
        Set<Topology.Node> before = new LinkedHashSet<>(versions.get(i - 1).nodes());
        Set<Topology.Node> after = new LinkedHashSet<>(versions.get(i).nodes());
        added.addAll(Sets.difference(after, before));
        removed.addAll(Sets.difference(before, after));
        reshardedNames.addAll(
            Maps.difference(versions.get(i - 1).rangesBySource(), versions.get(i).rangesBySource())
                .entriesDiffering()
                .keySet());
      }
    }
    List<Topology.Node> active = versions.getLast().nodes();
    added.removeIf(node -> node.role() != Topology.Role.COMMIT_LOG && !active.contains(node));
    removed.removeAll(active);
    PlacementFile next =
        new PlacementFile(
            List.copyOf(added),
            List.copyOf(removed),
            learners.stream().filter(node -> !active.contains(node)).toList(),
            Map.copyOf(
                Maps.filterKeys(versions.getLast().rangesBySource(), reshardedNames::contains)));
    if (!next.equals(previous)) {
      next.write(directory);
    }
  }

  /** Records which of the commit-log nodes that the controller has ever moved are members now. */
  public static void updateLogMembers(
      Path directory,
      PlacementState placement,
      Topology topology,
      Transport transport,
      Deadline deadline)
      throws IOException {
    if (placement.logMoves().isEmpty()) {
      return;
    }
    Membership membership;
    try (LogMembers members = LogMembers.connect(topology, transport)) {
      membership = members.readMembers(deadline).membership();
    }
    if (membership.isChanging()) {
      return;
    }
    PlacementFile previous = read(directory);
    Set<Topology.Node> added = new LinkedHashSet<>(previous.added);
    Set<Topology.Node> removed = new LinkedHashSet<>(previous.removed);
    for (Move move : placement.logMoves()) {
      added.add(requireNonNull(move.learner()));
      removed.add(requireNonNull(move.replaced()));
    }
    added.removeIf(
        node ->
            node.role() == Topology.Role.COMMIT_LOG && !membership.voters().contains(node.name()));
    removed.removeIf(node -> membership.voters().contains(node.name()));
    PlacementFile next =
        new PlacementFile(
            List.copyOf(added), List.copyOf(removed), previous.learners, previous.rangesBySource);
    if (!next.equals(previous)) {
      next.write(directory);
    }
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

  public void write(Path directory) throws IOException {
    write(StoredObject.ofFile(directory.resolve(NAME)));
  }

  public void write(StoredObject file) throws IOException {
    if (!equals(EMPTY) || file.exists()) {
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
