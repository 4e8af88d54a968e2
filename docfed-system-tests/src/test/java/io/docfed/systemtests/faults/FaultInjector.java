package io.docfed.systemtests.faults;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.docfed.benchmark.history.Event;
import io.docfed.benchmark.history.HistoryFile;
import io.docfed.systemtests.fixture.ClusterFile.Node;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.DatabaseServer;
import io.docfed.systemtests.fixture.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Injects faults in rounds. A round is the next combination of a kind and a role, in an order that
 * the seed shuffles, often with a second fault on another role. It ends when all nodes are ready
 * again, so that no round destroys the last current copy of any data.
 */
final class FaultInjector {
  private static final List<String> ROLES = List.of("commit-log", "source", "mediator");
  private static final List<FaultKind> DATABASE_FAULTS =
      List.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.OLD_DISK);
  private static final List<FaultKind> VIEW_FAULTS =
      List.of(
          FaultKind.LOG_PARTITION,
          FaultKind.EMPTY_DISK,
          FaultKind.PAUSE,
          FaultKind.DAMAGED_DISK,
          FaultKind.KILL_GROUP,
          FaultKind.OLD_DISK,
          FaultKind.KILL_DURING_RECOVERY,
          FaultKind.TWO_WAY_PARTITION);
  private static final int SECOND_FAULT_PERCENT = 40;

  /** A fault; {@code role} may also be the name of a database server. */
  private record PlannedFault(FaultKind kind, String role) {}

  private final ProcessFederation federation;
  private final List<Node> nodes;
  private final Map<String, DatabaseServer> databasesByName = new TreeMap<>();
  private final VirtualNetwork network;
  private final HistoryFile history;
  private final Random random;
  private final Deque<PlannedFault> plan = new ArrayDeque<>();
  private final Map<String, AtomicInteger> crashCountsByRole = new ConcurrentHashMap<>();

  FaultInjector(
      ProcessFederation federation,
      List<DatabaseServer> databases,
      VirtualNetwork network,
      HistoryFile history,
      long seed) {
    this.federation = federation;
    databases.forEach(database -> databasesByName.put(database.getName(), database));
    this.network = network;
    this.history = history;
    nodes = federation.getClusterFile().nodes();
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  /** Runs one round and returns the number of its faults. */
  int runRound() throws Exception {
    if (plan.isEmpty()) {
      plan.addAll(createPlan());
    }
    PlannedFault first = plan.remove();
    List<PlannedFault> faults = new ArrayList<>(List.of(first));
    if (first.kind != FaultKind.FULL_RESTART && random.nextInt(100) < SECOND_FAULT_PERCENT) {
      // Two partitions would share the routing rules of their senders.
      plan.stream()
          .filter(other -> !other.role.equals(first.role) && other.kind != FaultKind.FULL_RESTART)
          .filter(other -> !(isPartition(first) && isPartition(other)))
          .findFirst()
          .ifPresent(faults::add);
    }
    faults.stream().skip(1).forEach(plan::remove);
    long roundSeed = random.nextLong();
    Tasks.runForEach(
        faults, fault -> injectFault(fault, new Random(roundSeed + fault.role.hashCode())));
    federation.waitUntilReady();
    sleepBetween(random, 1000, 3000);
    return faults.size();
  }

  private List<PlannedFault> createPlan() {
    List<PlannedFault> faults = new ArrayList<>();
    for (FaultKind kind : FaultKind.values()) {
      if (kind.isOnlyForViews()) {
        continue;
      }
      for (String role : kind == FaultKind.FULL_RESTART ? List.of("all") : ROLES) {
        faults.add(new PlannedFault(kind, role));
      }
    }
    // Each role has several steps.
    for (String role : ROLES) {
      faults.add(new PlannedFault(FaultKind.CRASH_IN_AMENDMENT, role));
    }
    for (String name : databasesByName.keySet()) {
      DATABASE_FAULTS.forEach(
          kind -> faults.addAll(Collections.nCopies(2, new PlannedFault(kind, name))));
    }
    Collections.shuffle(faults, random);
    if (nodes.stream().anyMatch(node -> node.role().equals("view"))) {
      // These come first, so the others occur as second faults until each of these has had its
      // round.
      faults.addAll(0, Lists.transform(VIEW_FAULTS, kind -> new PlannedFault(kind, "view")));
    }
    return faults;
  }

  private void injectFault(PlannedFault fault, Random random) throws Exception {
    if (databasesByName.containsKey(fault.role)) {
      injectDatabaseFault(fault.kind, databasesByName.get(fault.role), random);
    } else {
      injectNodeFault(fault, random);
    }
  }

  /** The nodes of the database's sources keep running, and must detect what it lost. */
  private void injectDatabaseFault(FaultKind kind, DatabaseServer database, Random random)
      throws Exception {
    String label = kind + " " + database.getName();
    System.out.printf("%8.3f s  %s%n", history.getTimeMicros() / 1e6, label);
    Path copy = database.getDataDirectory().resolveSibling("old");
    if (kind == FaultKind.OLD_DISK && (!Files.exists(copy) || random.nextBoolean())) {
      database.crash();
      copyDirectory(database.getDataDirectory(), copy);
      database.start();
      sleepBetween(random, 3000, 6000);
    }
    if (kind == FaultKind.PAUSE) {
      Commands.sendSignalToTree(database.getPid(), "STOP");
    } else {
      database.crash();
    }
    long start = history.getTimeMicros();
    if (kind == FaultKind.OLD_DISK) {
      copyDirectory(copy, database.getDataDirectory());
    } else {
      sleepBetween(random, 0, 6000);
    }
    history.append(
        new Event.Fault(
            start,
            history.getTimeMicros(),
            label,
            List.of(database.getName()),
            database.getSourceNames()));
    if (kind == FaultKind.PAUSE) {
      Commands.sendSignalToTree(database.getPid(), "CONT");
    } else {
      database.start();
    }
  }

  private void injectNodeFault(PlannedFault fault, Random random) throws Exception {
    // The only copy of imported data cannot be recovered.
    List<Node> candidates =
        nodes.stream()
            .filter(node -> fault.role.equals("all") || node.role().equals(fault.role))
            .filter(node -> fault.kind != FaultKind.EMPTY_DISK || listGroup(node).size() > 1)
            .toList();
    Node node = candidates.get(random.nextInt(candidates.size()));
    List<Node> targets =
        switch (fault.kind) {
          case FULL_RESTART -> nodes;
          case KILL_GROUP -> listGroup(node);
          default -> List.of(node);
        };
    String label = fault.kind + " " + fault.role;
    long start = history.getTimeMicros();
    System.out.printf(
        "%8.3f s  %s %s%n", start / 1e6, label, targets.size() == 1 ? node.name() : "");
    Set<String> stoppedSources = Set.of();
    switch (fault.kind) {
      case KILL, KILL_GROUP, FULL_RESTART -> {
        federation.killNodes(targets);
        start = history.getTimeMicros();
        stoppedSources = listStoppedSources(targets);
        sleepBetween(random, 0, 3000);
      }
      case KILL_DURING_RECOVERY -> {
        federation.killNodes(targets);
        federation.startNode(node);
        sleepBetween(random, 500, 3000);
        federation.killNodes(targets);
      }
      case RESTART -> federation.stopNode(node);
      case PAUSE -> {
        federation.sendSignal(node, "STOP");
        sleepBetween(random, 500, 6000);
        federation.sendSignal(node, "CONT");
      }
      case TWO_WAY_PARTITION, ONE_WAY_PARTITION ->
          partitionNode(node, fault.kind == FaultKind.TWO_WAY_PARTITION, random);
      case OLD_DISK -> restoreOldDisk(node, random);
      case DAMAGED_DISK -> {
        federation.killNodes(targets);
        damageSegments(federation.getDataDirectory(node), random);
      }
      case LOG_PARTITION -> {
        network.discardPackets(node, federation.getClusterFile().getNodes("commit-log"), false);
        sleepBetween(random, 3000, 6000);
        network.deliverPackets(node);
      }
      case EMPTY_DISK -> {
        federation.killNodes(targets);
        MoreFiles.deleteRecursively(federation.getDataDirectory(node));
      }
      case CRASH_IN_AMENDMENT -> {
        List<AmendmentStep> steps = AmendmentStep.listSteps(fault.role);
        int crashCount =
            crashCountsByRole
                .computeIfAbsent(fault.role, _ -> new AtomicInteger())
                .getAndIncrement();
        AmendmentStep step = steps.get(crashCount % steps.size());
        label += " " + step;
        targets =
            List.of(
                step.crashFirstNodeAtStep(
                    federation, step.isOnEveryNode() ? List.of(node) : candidates));
      }
    }
    history.append(
        new Event.Fault(
            start,
            history.getTimeMicros(),
            label,
            targets.stream().map(Node::name).toList(),
            stoppedSources));
    for (Node target : targets) {
      if (federation.isStopped(target)) {
        federation.startNode(target);
      }
    }
  }

  private void partitionNode(Node node, boolean isTwoWay, Random random) throws Exception {
    List<Node> others = new ArrayList<>(nodes);
    others.remove(node);
    Collections.shuffle(others, random);
    others = others.subList(0, random.nextBoolean() ? others.size() : others.size() / 2);
    boolean isOutbound = random.nextBoolean();
    boolean onlyCalls = !isTwoWay && random.nextBoolean();
    List<Node> senders = new ArrayList<>();
    if (isTwoWay || isOutbound) {
      network.discardPackets(node, others, onlyCalls);
      senders.add(node);
    }
    if (isTwoWay || !isOutbound) {
      for (Node other : others) {
        network.discardPackets(other, List.of(node), onlyCalls);
        senders.add(other);
      }
    }
    sleepBetween(random, 1000, 6000);
    for (Node sender : senders) {
      network.deliverPackets(sender);
    }
  }

  /** Restores a copy from a few seconds ago, or the one that an earlier round took. */
  private void restoreOldDisk(Node node, Random random) throws Exception {
    Path directory = federation.getDataDirectory(node);
    Path copy = directory.resolveSibling(node.name() + ".old");
    if (!Files.exists(copy) || random.nextBoolean()) {
      federation.sendSignal(node, "STOP");
      copyDirectory(directory, copy);
      federation.sendSignal(node, "CONT");
      sleepBetween(random, 1000, 3000);
    }
    federation.killNodes(List.of(node));
    copyDirectory(copy, directory);
  }

  private static void damageSegments(Path directory, Random random) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(".segment")).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 0) {
          bytes[random.nextInt(bytes.length)] ^= 1;
          Files.write(file, bytes);
        }
      }
    }
  }

  private static void copyDirectory(Path from, Path to) throws IOException, InterruptedException {
    if (Files.exists(to)) {
      MoreFiles.deleteRecursively(to);
    }
    Commands.runChecked("cp", "-a", from.toString(), to.toString());
  }

  private Set<String> listStoppedSources(List<Node> killed) {
    return killed.stream()
        .filter(node -> node.source() != null && killed.containsAll(listGroup(node)))
        .map(Node::source)
        .collect(Collectors.toSet());
  }

  /** Returns all nodes of the node's source, or else of its role. */
  private List<Node> listGroup(Node node) {
    return nodes.stream()
        .filter(
            other ->
                other.role().equals(node.role()) && Objects.equals(other.source(), node.source()))
        .toList();
  }

  private static boolean isPartition(PlannedFault fault) {
    return fault.kind == FaultKind.TWO_WAY_PARTITION
        || fault.kind == FaultKind.ONE_WAY_PARTITION
        || fault.kind == FaultKind.LOG_PARTITION;
  }

  private static void sleepBetween(Random random, int minimumMillis, int maximumMillis)
      throws InterruptedException {
    Thread.sleep(random.nextInt(minimumMillis, maximumMillis));
  }
}
