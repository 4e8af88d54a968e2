package io.docfed.commitlog.simulation;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.protocol.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One seeded run: seven log nodes, of which three or five are members at a time, two sources and
 * three mediators, under faults and then without.
 */
final class Simulation {
  /** The log's clock runs this much faster than virtual time, so that snapshots expire in a run. */
  static final int LOG_CLOCK_SPEED = 40;

  private static final List<String> NODE_NAMES = List.of("a", "b", "c", "d", "e", "f", "g");
  private static final int FAULT_COUNT = 49;
  private static final int RECOVERY_MILLIS = 10_000;

  /** A protection that is omitted, to show that the simulation detects the defect. */
  enum Defect {
    NONE,
    NO_RECOVERY_GATE,
    NO_FENCE,
    NO_QUORUM_READ,
    QUORUM_OF_CLIENT_LIST,
    FRESH_EPOCH_ON_RETRY
  }

  final SimulatedEnvironment environment;
  final Defect defect;
  final InvariantChecker checker;
  final List<SimulatedMember> members;
  final List<SimulatedSource> sources;
  final Membership initialMembership;
  int amendmentCount;
  int memberChangeCount;
  private final List<SimulatedMediator> mediators;
  private final List<SimulatedEnvironment.Host> hosts = new ArrayList<>();
  private final Map<SimulatedMember, List<SimulatedDisk>> oldDisks = new HashMap<>();

  /** The log survives one lost disk at a time: the next waits until this member has recovered. */
  private SimulatedMember lastDamaged;

  Simulation(long seed, Defect defect) {
    this.defect = defect;
    environment = new SimulatedEnvironment(seed);
    checker = new InvariantChecker(environment);
    initialMembership = Membership.of(NODE_NAMES.subList(0, seed % 2 == 0 ? 3 : 5));
    members = NODE_NAMES.stream().map(this::createMember).toList();
    sources = List.of(new SimulatedSource(this, "east"), new SimulatedSource(this, "west"));
    mediators = Stream.generate(() -> new SimulatedMediator(this)).limit(3).toList();
    Stream.of(members, sources, mediators).forEach(hosts::addAll);
    members.forEach(member -> oldDisks.put(member, new ArrayList<>(List.of(new SimulatedDisk()))));
  }

  /** A spare node's cluster file has one of the first members, and the spare nodes. */
  private SimulatedMember createMember(String name) {
    return new SimulatedMember(
        this,
        name,
        initialMembership.voters().contains(name)
            ? initialMembership
            : Membership.of(Sets.union(Set.of("a", name), Set.of("f", "g"))));
  }

  SimulatedMember getMember(String name) {
    return members.get(NODE_NAMES.indexOf(name));
  }

  /** Returns the members according to the node that has applied most. */
  private List<SimulatedMember> listCurrentMembers() {
    return findNewestMember().getMembership().listNames().stream().map(this::getMember).toList();
  }

  private SimulatedMember findNewestMember() {
    return Collections.max(
        members,
        Comparator.comparingLong(
                (SimulatedMember member) -> member.getArchive().getState().getAppliedIndex())
            .thenComparing(SimulatedMember::isLeading));
  }

  /** Throws AssertionError at the first violation. */
  @CanIgnoreReturnValue
  Simulation run() {
    members.forEach(SimulatedMember::start);
    sources.forEach(SimulatedSource::restart);
    mediators.forEach(SimulatedMediator::restart);
    for (int i = 0; i < FAULT_COUNT; i++) {
      environment.runUntil(environment.now + environment.random.nextInt(1500));

      injectFault();
    }
    repairAll();
    environment.lossRate = 0;
    checkProgress("the faults ended");
    List<SimulatedMember> current = listCurrentMembers();
    if (current.size() == 5) {
      environment.pick(current).isRunning = false;
      replaceDisk(environment.pick(current.stream().filter(member -> member.isRunning).toList()));
      checkProgress("one member died and another restarted");
      current.stream().filter(member -> member.isRunning).forEach(SimulatedMember::start);
      checkProgress("four members restarted");
    }
    return this;
  }

  private void checkProgress(String event) {
    environment.runUntil(environment.now + RECOVERY_MILLIS);
    long number = checker.getLastVisibleNumber();
    environment.runUntil(environment.now + RECOVERY_MILLIS / 4);
    InvariantChecker.require(checker.getLastVisibleNumber() > number, "no commit after %s", event);
    for (SimulatedMember member : listCurrentMembers()) {
      InvariantChecker.require(
          !member.isRunning
              || (member.caughtUp && member.getArchive().getLastCommit(null) >= number),
          "member %s did not catch up with commit %d after %s",
          member.name,
          number,
          event);
    }
  }

  private void injectFault() {
    SimulatedMember member = environment.pick(listCurrentMembers());
    oldDisks.get(member).add(member.disk.copy());
    switch (environment.random.nextInt(17)) {
      case 0 -> member.isRunning = false;
      case 1 -> members.forEach(SimulatedMember::start);
      case 2, 3 -> replaceDisk(member);
      case 4 ->
          environment.pick(hosts).pausedUntil = environment.now + environment.random.nextInt(3000);
      case 5 -> member.pausedUntil = environment.now + environment.random.nextInt(3000);
      case 6 -> isolateMembers(List.of(member));
      case 7 -> environment.blockLink(member, environment.pick(listCurrentMembers()));
      case 8 -> {
        environment.blockLink(environment.pick(hosts), environment.pick(hosts));
        environment.lossRate = environment.random.nextDouble(0.1);
      }
      case 9 -> member.clockRate = environment.random.nextDouble(0.3, 3);
      case 10 -> {
        environment.pick(sources).restart();
        environment.pick(mediators).restart();
      }
      case 11, 12 -> changeMembers();
      case 13 -> completeMajorityWithLostAcknowledgement();
      default -> repairAll();
    }
  }

  private void isolateMembers(List<SimulatedMember> group) {
    for (SimulatedMember inside : group) {
      for (SimulatedMember outside : members) {
        if (!group.contains(outside)) {
          environment.blockLink(inside, outside);
          environment.blockLink(outside, inside);
        }
      }
    }
  }

  /** Keeps a random part of the members, at least one, and reuses the names of former ones. */
  private void changeMembers() {
    List<String> names = new ArrayList<>(NODE_NAMES);
    Collections.shuffle(names, environment.random);
    String retainedName = environment.pick(listCurrentMembers()).name;
    names.remove(retainedName);
    names.addFirst(retainedName);
    Set<String> voters = Set.copyOf(names.subList(0, environment.random.nextBoolean() ? 3 : 5));
    members.stream()
        .filter(member -> member.isRunning && member.pausedUntil <= environment.now)
        .forEach(member -> member.changeMembers(voters));
  }

  /**
   * Only one follower acknowledges the leader's entries, and then loses them and recovers without
   * the leader, which afterwards reaches only a second follower.
   */
  private void completeMajorityWithLostAcknowledgement() {
    SimulatedMember leader = findNewestMember();
    List<SimulatedMember> followers = new ArrayList<>(listCurrentMembers());
    followers.remove(leader);
    Collections.shuffle(followers, environment.random);
    repairAll();
    isolateMembers(List.of(leader, followers.get(0)));
    environment.runUntil(environment.now + environment.random.nextInt(200));
    environment.unblockLinks();
    isolateMembers(List.of(leader));
    replaceDisk(followers.get(0));
    environment.runUntil(environment.now + environment.random.nextInt(200));
    environment.unblockLinks();
    isolateMembers(List.of(leader, followers.get(1)));
  }

  private void replaceDisk(SimulatedMember member) {
    if (lastDamaged != null && lastDamaged.isRunning && lastDamaged.caughtUp) {
      lastDamaged = null;
    }
    if (lastDamaged == null || lastDamaged == member) {
      lastDamaged = member;
      member.disk = environment.pick(oldDisks.get(member)).copy();
    }
    member.start();
  }

  private void repairAll() {
    environment.unblockLinks();
    for (SimulatedMember member : members) {
      member.clockRate = 1;
      if (!member.isRunning) {
        member.start();
      }
    }
  }
}
