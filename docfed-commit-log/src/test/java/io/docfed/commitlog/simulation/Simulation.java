package io.docfed.commitlog.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One seeded run: three members, two sources and three mediators, under faults and then without.
 */
final class Simulation {
  /** The log's clock runs this much faster than virtual time, so that snapshots expire in a run. */
  static final int LOG_CLOCK_SPEED = 40;

  private static final int FAULT_COUNT = 40;
  private static final int RECOVERY_MILLIS = 10_000;

  /** A protection that is omitted, to show that the simulation detects the defect. */
  enum Defect {
    NONE,
    NO_RECOVERY_GATE,
    NO_QUORUM_READ,
    FRESH_EPOCH_ON_RETRY
  }

  final SimulatedEnvironment environment;
  final Defect defect;
  final InvariantChecker checker;
  final List<SimulatedMember> members;
  final List<SimulatedSource> sources;
  int amendmentCount;
  private final List<SimulatedMediator> mediators;
  private final List<SimulatedEnvironment.Host> hosts = new ArrayList<>();
  private final Map<SimulatedMember, List<SimulatedDisk>> oldDisks = new HashMap<>();

  /**
   * Three copies survive one lost disk at a time: the next waits until this member has recovered.
   */
  private SimulatedMember lastDamaged;

  Simulation(long seed, Defect defect) {
    this.defect = defect;
    environment = new SimulatedEnvironment(seed);
    checker = new InvariantChecker(environment);
    members = Stream.generate(() -> new SimulatedMember(this)).limit(3).toList();
    sources = List.of(new SimulatedSource(this, "east"), new SimulatedSource(this, "west"));
    mediators = Stream.generate(() -> new SimulatedMediator(this)).limit(3).toList();
    Stream.of(members, sources, mediators).forEach(hosts::addAll);
    members.forEach(member -> oldDisks.put(member, new ArrayList<>(List.of(new SimulatedDisk()))));
  }

  /** Throws AssertionError at the first violation. */
  @CanIgnoreReturnValue
  InvariantChecker run() {
    members.forEach(SimulatedMember::start);
    sources.forEach(SimulatedSource::restart);
    mediators.forEach(SimulatedMediator::restart);
    for (int i = 0; i < FAULT_COUNT; i++) {
      environment.runUntil(environment.now + environment.random.nextInt(1500));
      if (lastDamaged != null && lastDamaged.isRunning && lastDamaged.caughtUp) {
        lastDamaged = null;
      }
      injectFault();
    }
    repairAll();
    environment.lossRate = 0;
    environment.runUntil(environment.now + RECOVERY_MILLIS);
    long number = checker.getLastVisibleNumber();
    environment.runUntil(environment.now + RECOVERY_MILLIS / 4);
    InvariantChecker.require(
        checker.getLastVisibleNumber() > number, "no commit after the faults ended");
    for (SimulatedMember member : members) {
      InvariantChecker.require(
          member.caughtUp && member.getArchive().getLastCommit(null) >= number,
          "a member did not catch up with commit %d",
          number);
    }
    return checker;
  }

  private void injectFault() {
    SimulatedMember member = environment.pick(members);
    oldDisks.get(member).add(member.disk.copy());
    switch (environment.random.nextInt(14)) {
      case 0 -> member.isRunning = false;
      case 1 -> members.forEach(SimulatedMember::start);
      case 2, 3 -> replaceDisk(member);
      case 4 ->
          environment.pick(hosts).pausedUntil = environment.now + environment.random.nextInt(3000);
      case 5 -> member.pausedUntil = environment.now + environment.random.nextInt(3000);
      case 6 -> {
        for (SimulatedMember other : members) {
          environment.blockLink(member, other);
          environment.blockLink(other, member);
        }
      }
      case 7 -> environment.blockLink(member, environment.pick(members));
      case 8 -> {
        environment.blockLink(environment.pick(hosts), environment.pick(hosts));
        environment.lossRate = environment.random.nextDouble(0.1);
      }
      case 9 -> member.clockRate = environment.random.nextDouble(0.3, 3);
      case 10 -> {
        environment.pick(sources).restart();
        environment.pick(mediators).restart();
      }
      default -> repairAll();
    }
  }

  private void replaceDisk(SimulatedMember member) {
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
