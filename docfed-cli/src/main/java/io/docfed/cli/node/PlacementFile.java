package io.docfed.cli.node;

import static java.util.Objects.requireNonNull;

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
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.ConfigException;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.storage.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the placement controller has changed since a cluster file was written. It lies beside that
 * file, which stays the operator's, and applies whenever that is loaded.
 *
 * @param added those that the definition still has
 * @param removed those that the definition still lacks
 */
public record PlacementFile(
    List<Topology.Node> added, List<Topology.Node> removed, List<Topology.Node> learners) {
  public static final String NAME = "placement.json";
  private static final PlacementFile EMPTY = new PlacementFile(List.of(), List.of(), List.of());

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
    for (int i = 1; i < versions.size(); i++) {
      if (versions.get(i).wasMadeByController()) {
        Set<Topology.Node> before = new LinkedHashSet<>(versions.get(i - 1).nodes());
        Set<Topology.Node> after = new LinkedHashSet<>(versions.get(i).nodes());
        added.addAll(Sets.difference(after, before));
        removed.addAll(Sets.difference(before, after));
      }
    }
    List<Topology.Node> active = versions.getLast().nodes();
    added.removeIf(node -> node.role() != Topology.Role.COMMIT_LOG && !active.contains(node));
    removed.removeAll(active);
    PlacementFile next =
        new PlacementFile(
            List.copyOf(added),
            List.copyOf(removed),
            learners.stream().filter(node -> !active.contains(node)).toList());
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
        new PlacementFile(List.copyOf(added), List.copyOf(removed), previous.learners);
    if (!next.equals(previous)) {
      next.write(directory);
    }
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
