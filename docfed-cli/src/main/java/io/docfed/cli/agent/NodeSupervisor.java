package io.docfed.cli.agent;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Comparators;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.LocalLayout;
import io.docfed.cli.cluster.NodeProcesses;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.FeatureLevel;
import io.docfed.definition.Release;
import io.docfed.definition.placement.AgentReport;
import io.docfed.definition.placement.PlacementState;
import io.docfed.model.Deadline;
import io.docfed.rpc.Topology;
import io.docfed.source.wire.DirectorySender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this machine's processes and directories match the placement. It keeps nothing that a
 * restart would need, and deletes only what the placement calls deletable. For one thread.
 */
final class NodeSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(NodeSupervisor.class);
  private static final Duration MIN_RESTART_DELAY = Duration.ofSeconds(3);
  private static final Duration MAX_RESTART_DELAY = Duration.ofMinutes(1);

  /** Above the time that a mediator drains with the default settings. */
  private static final Duration KILL_TIMEOUT = Duration.ofMinutes(2);

  /** A retired node stops answering by itself, once the requests of its version have ended. */
  private static final Duration RETIREMENT_TIMEOUT = Duration.ofHours(12);

  private static final Duration SIZE_LIFETIME = Duration.ofSeconds(5);

  /** When a node may be started again, and until when an exit counts as a failed start. */
  private record Backoff(Duration delay, Deadline startTime, Deadline resetTime) {}

  private final ClusterDirectory directory;
  private final String hostName;
  private final Predicate<Topology.Node> isServing;
  private final List<Topology.Node> initialLearners;
  private final Map<String, Backoff> backoffsByName = new HashMap<>();
  private final Map<ProcessHandle, Deadline> killTimes = new HashMap<>();
  private final Map<String, Deadline> retirementEnds = new HashMap<>();
  private final LoadingCache<String, Long> bytesByName;
  private final @Nullable Path initialLauncher = NodeProcesses.resolveLauncher();
  private OutdatedProcesses outdated;
  private Deadline nextReplacementTime = Deadline.afterMillis(0);

  /** {@code isServing} tests whether a node of this machine still answers requests. */
  NodeSupervisor(ClusterDirectory directory, String hostName, Predicate<Topology.Node> isServing)
      throws IOException {
    this.directory = directory;
    this.hostName = hostName;
    this.isServing = isServing;
    initialLearners = PlacementFile.read(directory.path()).learners();
    outdated = OutdatedProcesses.read(directory);
    bytesByName =
        CacheBuilder.newBuilder()
            .expireAfterWrite(SIZE_LIFETIME)
            .build(
                CacheLoader.from(
                    name -> DirectorySender.sumFileBytes(directory.getNodeDirectory(name))));
  }

  /**
   * Returns the report, without the controller's part.
   *
   * @param config with the learners
   * @param placement null while the commit log does not answer
   */
  AgentReport reconcile(ClusterConfig config, @Nullable PlacementState placement)
      throws IOException {
    NodeProcesses processes = new NodeProcesses(directory, config);
    List<NodeConfig> nodes =
        config.listNodesOnHost(hostName).stream()
            .filter(node -> node.getRole() != Topology.Role.AGENT)
            .toList();
    List<String> problems = new ArrayList<>();
    List<String> deletedNames =
        placement == null ? List.of() : removeRetiredNodes(processes, nodes, placement);
    for (NodeConfig node : nodes) {
      if (processes.findAnyProcess(node.getName()).isEmpty()) {
        processes
            .findExitReason(node.getName())
            .ifPresent(reason -> problems.add(node.getName() + " exited: " + reason));
        restartNode(processes, node);
      }
    }
    if (placement != null) {
      followRollout(processes, nodes, placement.rollout(), problems);
    }
    killTimes.keySet().removeIf(process -> !process.isAlive());
    Map<String, AgentReport.LocalNode> localNodes = new HashMap<>();
    for (NodeConfig node : nodes) {
      Optional<ProcessHandle> process = processes.findAnyProcess(node.getName());
      localNodes.put(
          node.getName(),
          new AgentReport.LocalNode(
              bytesByName.getUnchecked(node.getName()),
              outdated.getRolloutNumber(process),
              process.isPresent()
                  ? processes.readFeatureLevel(node.getName())
                  : Release.FEATURE_LEVEL));
    }
    return new AgentReport(
        false,
        Release.getVersion(),
        outdated.getRolloutNumber(Optional.of(ProcessHandle.current())),
        Release.FEATURE_LEVEL,
        directory.path().toFile().getUsableSpace(),
        localNodes,
        List.of(
            Objects.requireNonNullElse(
                directory.path().resolve("nodes").toFile().list(), new String[0])),
        placement == null || placement.rollout().featureLevel() < FeatureLevel.RELEASE_0_4
            ? List.of()
            : listStrayNodes(processes, nodes, placement),
        deletedNames,
        problems);
  }

  /** {@code cluster start} has started them from files that were older than the placement. */
  private List<Topology.Node> listStrayNodes(
      NodeProcesses processes, List<NodeConfig> assigned, PlacementState placement) {
    return Stream.concat(
            initialLearners.stream(), PlacementFile.read(directory.path()).removed().stream())
        .filter(node -> node.host().equals(hostName))
        .filter(node -> assigned.stream().noneMatch(other -> other.getName().equals(node.name())))
        .filter(node -> !placement.listRetiredNodes().contains(node))
        .filter(
            node ->
                Files.exists(directory.getNodeDirectory(node.name()))
                    || processes.findAnyProcess(node.name()).isPresent())
        .toList();
  }

  private void restartNode(NodeProcesses processes, NodeConfig node) throws IOException {
    Backoff last = backoffsByName.get(node.getName());
    if ((last == null || last.startTime().isExpired()) && processes.tryRestart(node)) {
      LOG.info("Started {}", node.getName());
      Duration delay =
          last == null || last.resetTime().isExpired()
              ? MIN_RESTART_DELAY
              : Comparators.min(MAX_RESTART_DELAY, last.delay().multipliedBy(2));
      backoffsByName.put(
          node.getName(),
          new Backoff(delay, Deadline.after(delay), Deadline.after(delay.plus(MAX_RESTART_DELAY))));
    }
  }

  /** Returns the names of the deletable nodes that are gone. */
  private List<String> removeRetiredNodes(
      NodeProcesses processes, List<NodeConfig> assigned, PlacementState placement)
      throws IOException {
    List<String> deletedNames = new ArrayList<>();
    for (PlacementState.RetiredNode retired : placement.retiredNodes()) {
      Topology.Node node = retired.node();
      if (!node.host().equals(hostName)
          || assigned.stream().anyMatch(other -> other.getName().equals(node.name()))) {
        continue;
      }
      Optional<ProcessHandle> process = processes.findAnyProcess(node.name());
      if (process.isPresent()) {
        // No request uses a cancelled learner, and no version tells it to stop.
        if (!PlacementFile.read(directory.path()).removed().contains(node)
            || node.role() == Topology.Role.MEDIATOR
            || node.role() == Topology.Role.COMMIT_LOG
            || retirementEnds
                .computeIfAbsent(node.name(), _ -> Deadline.after(RETIREMENT_TIMEOUT))
                .isExpired()
            || !isServing.test(node)) {
          stopProcess(node.name(), process.get());
        }
      } else if (retired.deletable()) {
        if (Files.exists(directory.getNodeDirectory(node.name()))) {
          LOG.info("Deleting the retired node {}", node.name());
        }
        processes.deleteNode(node.name());
        backoffsByName.remove(node.name());
        retirementEnds.remove(node.name());
        deletedNames.add(node.name());
      }
    }
    return deletedNames;
  }

  private void followRollout(
      NodeProcesses processes,
      List<NodeConfig> nodes,
      PlacementState.Rollout rollout,
      List<String> problems)
      throws IOException {
    if (!rollout.running()) {
      return;
    }
    // What an outdated agent starts is outdated too. A command that is repeated to go back joins
    // the
    // running rollout, so only the launcher shows that.
    Path launcher = NodeProcesses.resolveLauncher();
    if (rollout.number() != outdated.rolloutNumber()
        || (launcher != null && !launcher.equals(initialLauncher))
        || outdated.contains(ProcessHandle.current())) {
      List<Long> pids =
          Stream.concat(
                  Stream.of(ProcessHandle.current()),
                  nodes.stream().flatMap(node -> processes.findAnyProcess(node.getName()).stream()))
              .map(ProcessHandle::pid)
              .toList();
      outdated = new OutdatedProcesses(rollout.number(), pids);
      outdated.write(directory);
      problems.add(
          "the agent has not been replaced yet; see "
              + directory.getLogFile(LocalLayout.AGENT_NAME));
      if (nextReplacementTime.isExpired()) {
        nextReplacementTime = Deadline.after(MAX_RESTART_DELAY);
        processes.startAgentReplacement();
      }
      return;
    }
    String incompatibility = Release.findIncompatibility(rollout.featureLevel());
    if (incompatibility != null) {
      problems.add(incompatibility);
      return;
    }
    for (NodeConfig node : nodes) {
      if (rollout.restartingNames().contains(node.getName())) {
        processes
            .findAnyProcess(node.getName())
            .filter(outdated::contains)
            .ifPresent(process -> stopProcess(node.getName(), process));
      }
    }
  }

  /** Does not wait, so that a node which drains for long delays no other. */
  private void stopProcess(String nodeName, ProcessHandle process) {
    Deadline killTime = killTimes.putIfAbsent(process, Deadline.after(KILL_TIMEOUT));
    if (killTime == null) {
      LOG.info("Stopping {}", nodeName);
      process.destroy();
    } else if (killTime.isExpired()) {
      process.destroyForcibly();
    }
  }
}
