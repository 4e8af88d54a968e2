package io.docfed.commitlog.simulation;

import io.docfed.commitlog.Decision;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.HeadUpdate;
import io.docfed.commitlog.protocol.MemberReport;
import io.docfed.commitlog.raft.RecoveryGate;
import io.docfed.commitlog.raft.RecoveryGate.LogEnd;
import io.docfed.commitlog.raft.RecoveryGate.Probe;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.ArchiveAnswers;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.io.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The real state machine and recovery gate, over a textbook Raft that substitutes for JRaft, whose
 * threads cannot be scheduled. As in JRaft, a leader sends entries before its own disk has them.
 */
final class SimulatedMember extends SimulatedEnvironment.Host {
  private record Vote(long term, boolean granted) {}

  private record Append(long term, boolean accepted, int index) {}

  SimulatedDisk disk = new SimulatedDisk();
  boolean caughtUp;
  private final Simulation simulation;
  private final SimulatedEnvironment environment;
  private final Map<SimulatedMember, Integer> nextIndexes = new HashMap<>();
  private final Map<SimulatedMember, Integer> matchIndexes = new HashMap<>();
  private final Map<Integer, Consumer<Decision>> proposals = new HashMap<>();
  private List<SimulatedDisk.Entry> log;
  private LogStateMachine stateMachine;
  private RecoveryGate gate;
  private int appliedIndex;
  private long lastContact;
  private boolean elected;

  /** The log's clock minus this host's, or null until the leader has applied its first entry. */
  private Long logClockOffset;

  SimulatedMember(Simulation simulation) {
    this.simulation = simulation;
    environment = simulation.environment;
  }

  void start() {
    isRunning = true;
    incarnation++;
    log = new ArrayList<>(disk.log);
    stateMachine = new LogStateMachine(disk.openStore(environment.random));
    gate = new RecoveryGate();
    appliedIndex = 0;
    caughtUp = false;
    stepDown();
    if (simulation.defect == Simulation.Defect.NO_RECOVERY_GATE) {
      gate.acceptProbes(List.of());
    }
    recover(new HashMap<>());
    checkElectionTimeout();
    sendHeartbeats();
  }

  Archive getArchive() {
    return stateMachine.getArchive();
  }

  boolean isLeading() {
    return logClockOffset != null;
  }

  void readHead(LogPosition known, Consumer<MemberReport> reply) {
    if (gate.isOpen()) {
      HeadUpdate head = isLeading() ? ArchiveAnswers.computeHeadUpdate(getArchive(), known) : null;
      reply.accept(MemberReport.decode(new MemberReport(getTerm(), head).encode()));
    }
  }

  void propose(Command command, Consumer<Decision> reply) {
    if (isLeading()) {
      long wallMillis = environment.random.nextLong(1L << 42);
      Command decoded = Command.read(new ByteReader(command.encode()));
      appendEntry(
          new EntryTime(logClockOffset + readClock(), wallMillis, getArchive().getLastCommit(null)),
          decoded);
      proposals.put(log.size(), reply);
    }
  }

  private long getTerm() {
    return gate.isOpen() ? gate.getEffectiveTerm(disk.term) : disk.term;
  }

  private long readClock() {
    return environment.now * Simulation.LOG_CLOCK_SPEED;
  }

  private List<SimulatedMember> listPeers() {
    return simulation.members.stream().filter(member -> member != this).toList();
  }

  private static LogEnd getEnd(List<SimulatedDisk.Entry> entries) {
    return entries.isEmpty() ? LogEnd.EMPTY : new LogEnd(entries.getLast().term(), entries.size());
  }

  private void recover(Map<SimulatedMember, Probe> probes) {
    if (probes.size() == listPeers().size()) {
      gate.acceptProbes(probes.values());
      probes.clear();
    }
    caughtUp = gate.isCaughtUp(getEnd(disk.log));
    if (!caughtUp) {
      for (SimulatedMember peer : listPeers()) {
        environment.<Probe>call(
            this,
            peer,
            reply ->
                reply.accept(
                    new Probe(peer.getTerm(), getEnd(peer.elected ? peer.log : peer.disk.log))),
            probe -> probes.put(peer, probe));
      }
      environment.schedule(this, 50, () -> recover(probes));
    }
  }

  private void checkElectionTimeout() {
    if (!elected && (environment.now - lastContact) * clockRate >= 400) {
      startElection();
    }
    environment.schedule(this, 400 + environment.random.nextInt(250), this::checkElectionTimeout);
  }

  private void startElection() {
    long term = getTerm() + 1;
    LogEnd end = getEnd(log);
    if (!gate.permitsVote(term, end)) {
      return;
    }
    observeTerm(term);
    disk.votedFor = this;
    for (SimulatedMember peer : listPeers()) {
      environment.<Vote>call(
          this,
          peer,
          reply -> reply.accept(peer.requestVote(this, term, end)),
          vote -> {
            observeTerm(vote.term());
            if (vote.granted() && disk.term == term && !elected) {
              becomeLeader();
            }
          });
    }
  }

  private Vote requestVote(SimulatedMember candidate, long term, LogEnd end) {
    if (!gate.permitsVote(term, end)) {
      return new Vote(gate.isOpen() ? gate.getEffectiveTerm(0) : 0, false);
    }
    observeTerm(term);
    if (term == disk.term && disk.votedFor == null && end.compareTo(getEnd(log)) >= 0) {
      disk.votedFor = candidate;
      lastContact = environment.now;
    }
    return new Vote(disk.term, term == disk.term && disk.votedFor == candidate);
  }

  private void observeTerm(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.votedFor = null;
      syncLog();
      stepDown();
    }
  }

  private void stepDown() {
    elected = false;
    logClockOffset = null;
    proposals.clear();
  }

  private void syncLog() {
    disk.log.addAll(log.subList(disk.log.size(), log.size()));
  }

  private void becomeLeader() {
    simulation.checker.recordElection(disk.term);
    elected = true;
    matchIndexes.clear();
    listPeers().forEach(peer -> nextIndexes.put(peer, log.size()));
    appendEntry(null, null);
  }

  private void appendEntry(EntryTime time, Command command) {
    log.add(new SimulatedDisk.Entry(disk.term, time, command));
    listPeers().forEach(this::sendEntries);
    environment.schedule(
        this,
        environment.random.nextInt(60),
        () -> {
          syncLog();
          advanceCommit();
        });
  }

  private void sendHeartbeats() {
    if (elected) {
      listPeers().forEach(this::sendEntries);
    }
    environment.schedule(this, 80, this::sendHeartbeats);
  }

  private void sendEntries(SimulatedMember peer) {
    long term = disk.term;
    int start = nextIndexes.get(peer);
    LogEnd previous = getEnd(log.subList(0, start));
    List<SimulatedDisk.Entry> entries =
        List.copyOf(log.subList(start, Math.min(log.size(), start + 64)));
    int commitIndex = appliedIndex;
    environment.<Append>call(
        this,
        peer,
        reply -> {
          if (peer.gate.permitsLeader(term)) {
            reply.accept(peer.acceptEntries(term, previous, entries, commitIndex));
          } else if (peer.gate.isOpen()) {
            reply.accept(new Append(peer.gate.getEffectiveTerm(0), false, 0));
          }
        },
        append -> {
          observeTerm(append.term());
          if (elected && disk.term == term) {
            nextIndexes.put(peer, append.index());
            if (append.accepted()) {
              matchIndexes.merge(peer, append.index(), Math::max);
              advanceCommit();
            }
          }
        });
  }

  private Append acceptEntries(
      long term, LogEnd previous, List<SimulatedDisk.Entry> entries, int commitIndex) {
    if (term < disk.term) {
      return new Append(disk.term, false, 0);
    }
    observeTerm(term);
    lastContact = environment.now;
    int index = (int) previous.index();
    if (index > log.size() || !getEnd(log.subList(0, index)).equals(previous)) {
      return new Append(term, false, Math.clamp(index - 16L, 0, log.size()));
    }
    for (SimulatedDisk.Entry entry : entries) {
      if (index < log.size() && log.get(index).term() != entry.term()) {
        log.subList(index, log.size()).clear();
        disk.log.subList(index, disk.log.size()).clear();
      }
      if (index++ == log.size()) {
        log.add(entry);
      }
    }
    syncLog();
    applyEntries(Math.min(commitIndex, index));
    return new Append(term, true, index);
  }

  private void advanceCommit() {
    List<Integer> indexes = new ArrayList<>(List.of(disk.log.size()));
    listPeers().forEach(peer -> indexes.add(matchIndexes.getOrDefault(peer, 0)));
    int majorityIndex = indexes.stream().sorted().toList().get(1);
    if (elected && majorityIndex > 0 && log.get(majorityIndex - 1).term() == disk.term) {
      applyEntries(majorityIndex);
    }
  }

  private void applyEntries(int commitIndex) {
    while (appliedIndex < commitIndex) {
      SimulatedDisk.Entry entry = log.get(appliedIndex++);
      simulation.checker.recordEntry(appliedIndex, entry);
      if (entry.command() == null) {
        if (elected && entry.term() == disk.term) {
          logClockOffset = getArchive().getState().getLogMillis() - readClock();
        }
      } else if (appliedIndex > getArchive().getState().getAppliedIndex()) {
        Decision decision = stateMachine.apply(appliedIndex, entry.time(), entry.command());
        simulation.checker.recordState(getArchive());
        proposals.getOrDefault(appliedIndex, _ -> {}).accept(decision);
      }
    }
  }
}
