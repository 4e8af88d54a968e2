package io.docfed.commitlog.simulation;

import io.docfed.commitlog.Decision;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.protocol.HeadRequest;
import io.docfed.commitlog.protocol.HeadUpdate;
import io.docfed.commitlog.protocol.MemberList;
import io.docfed.commitlog.protocol.MemberReport;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.commitlog.raft.RecoveryGate;
import io.docfed.commitlog.raft.RecoveryGate.LogEnd;
import io.docfed.commitlog.raft.RecoveryGate.Probe;
import io.docfed.commitlog.raft.RecoveryProtocol;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.ArchiveAnswers;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.io.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The real state machine and recovery gate, over a textbook Raft that substitutes for JRaft, whose
 * threads cannot be scheduled. As in JRaft, a leader sends entries before its own disk has them, an
 * election begins with a pre-vote, and the members change through a joint configuration.
 */
final class SimulatedMember extends SimulatedEnvironment.Host {
  private record Vote(long term, boolean granted) {}

  private record Append(long term, boolean accepted, int index) {}

  final String name;
  SimulatedDisk disk = new SimulatedDisk();
  boolean caughtUp;
  private final Simulation simulation;
  private final Membership configuredMembership;
  private final SimulatedEnvironment environment;
  private final Map<SimulatedMember, Integer> nextIndexes = new HashMap<>();
  private final Map<SimulatedMember, Integer> matchIndexes = new HashMap<>();
  private final Map<Integer, Consumer<Decision>> proposals = new HashMap<>();
  private List<SimulatedDisk.Entry> log;
  private LogStateMachine stateMachine;
  private RecoveryGate gate;
  private RecoveryProtocol recovery;
  private int appliedIndex;
  private long lastContact;
  private boolean elected;

  /** The log's clock minus this host's, or null until the leader has applied its first entry. */
  private Long logClockOffset;

  SimulatedMember(Simulation simulation, String name, Membership configuredMembership) {
    this.name = name;
    this.configuredMembership = configuredMembership;
    this.simulation = simulation;
    environment = simulation.environment;
  }

  void start() {
    isRunning = true;
    incarnation++;
    log = new ArrayList<>(disk.log);
    stateMachine = new LogStateMachine(disk.openStore(environment.random));
    gate = new RecoveryGate();
    recovery = new RecoveryProtocol(name, gate);
    appliedIndex = 0;
    caughtUp = false;
    stepDown();
    if (simulation.defect == Simulation.Defect.NO_RECOVERY_GATE) {
      gate.acceptProbes(List.of());
    }
    recover();
    checkElectionTimeout();
    sendHeartbeats();
  }

  Archive getArchive() {
    return stateMachine.getArchive();
  }

  boolean isLeading() {
    return logClockOffset != null;
  }

  void readHead(HeadRequest request, Consumer<MemberReport> reply) {
    if (gate.isOpen()) {
      HeadUpdate head =
          isLeading() ? ArchiveAnswers.computeHeadUpdate(getArchive(), request.position()) : null;
      boolean isKnown = request.membershipFingerprint() == getMembership().computeFingerprint();
      MemberList members = isKnown ? null : new MemberList(getMembership(), List.of());
      reply.accept(MemberReport.decode(new MemberReport(getTerm(), head, members).encode()));
    }
  }

  Membership getMembership() {
    int index = findMembershipIndex();
    return index == 0 ? configuredMembership : log.get(index - 1).membership();
  }

  private int findMembershipIndex() {
    int index = log.size();
    while (index > 0 && log.get(index - 1).membership() == null) {
      index--;
    }
    return index;
  }

  boolean isSettled() {
    return isLeading() && !getMembership().isChanging() && findMembershipIndex() <= appliedIndex;
  }

  /** Unlike JRaft, does not wait for the added members to catch up. */
  void changeMembers(Set<String> voters) {
    if (isSettled()) {
      appendEntry(null, null, new Membership(voters, getMembership().voters()));
    }
  }

  void propose(Command command, Consumer<Decision> reply) {
    if (isLeading()) {
      long wallMillis = environment.random.nextLong(1L << 42);
      Command decoded = Command.read(new ByteReader(command.encode()));
      appendEntry(
          new EntryTime(logClockOffset + readClock(), wallMillis, getArchive().getLastCommit(null)),
          decoded,
          null);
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
    Set<String> names = getMembership().listNames();
    return simulation.members.stream()
        .filter(member -> member != this && names.contains(member.name))
        .toList();
  }

  private static LogEnd getEnd(List<SimulatedDisk.Entry> entries) {
    return entries.isEmpty() ? LogEnd.EMPTY : new LogEnd(entries.getLast().term(), entries.size());
  }

  private void recover() {
    if (gate.isOpen()) {
      observeTerm(getTerm());
    }
    caughtUp = gate.isCaughtUp(getEnd(disk.log));
    if (caughtUp) {
      return;
    }
    RecoveryProtocol.Answer own = answerProbe(0);
    long fenceTerm = simulation.defect == Simulation.Defect.NO_FENCE ? 0 : recovery.getFenceTerm();
    Map<String, RecoveryProtocol.Answer> answers = new HashMap<>();
    for (SimulatedMember peer : simulation.members) {
      if (peer != this) {
        environment.<RecoveryProtocol.Answer>call(
            this,
            peer,
            reply -> reply.accept(peer.answerProbe(fenceTerm)),
            answer -> answers.put(peer.name, answer));
      }
    }
    environment.schedule(
        this,
        50,
        () -> {
          recovery.acceptRound(own, answers);
          recover();
        });
  }

  private RecoveryProtocol.Answer answerProbe(long fenceTerm) {
    observeTerm(fenceTerm);
    RecoveryProtocol.Leadership leadership =
        isSettled()
            ? RecoveryProtocol.Leadership.SETTLED
            : isLeading() ? RecoveryProtocol.Leadership.LEADING : RecoveryProtocol.Leadership.NONE;
    return new RecoveryProtocol.Answer(
        new Probe(getTerm(), getEnd(elected ? log : disk.log)),
        getMembership(),
        leadership,
        !disk.log.isEmpty());
  }

  private void checkElectionTimeout() {
    if (!elected && (environment.now - lastContact) * clockRate >= 400) {
      startPreVote();
    }
    environment.schedule(this, 400 + environment.random.nextInt(250), this::checkElectionTimeout);
  }

  private void startPreVote() {
    long term = disk.term + 1;
    LogEnd end = getEnd(log);
    if (gate.permitsVote(term, end) && getMembership().listNames().contains(name)) {
      collectVotes(peer -> peer.requestPreVote(term, end), () -> startElection(term));
    }
  }

  private Vote requestPreVote(long term, LogEnd end) {
    if (!gate.permitsVote(term, end)) {
      return new Vote(gate.isOpen() ? gate.getEffectiveTerm(0) : 0, false);
    }
    observeTerm(term - 1);
    return new Vote(disk.term, end.compareTo(getEnd(log)) >= 0);
  }

  private void startElection(long term) {
    observeTerm(term);
    disk.votedFor = this;
    LogEnd end = getEnd(log);
    collectVotes(peer -> peer.requestVote(this, term, end), this::becomeLeader);
  }

  private void collectVotes(Function<SimulatedMember, Vote> request, Runnable onQuorum) {
    long term = disk.term;
    Membership membership = getMembership();
    Set<String> grantedNames = new HashSet<>(Set.of(name));
    for (SimulatedMember peer : listPeers()) {
      environment.<Vote>call(
          this,
          peer,
          reply -> reply.accept(request.apply(peer)),
          vote -> {
            observeTerm(vote.term());
            if (vote.granted()
                && !membership.isQuorum(grantedNames::contains)
                && grantedNames.add(peer.name)
                && disk.term == term
                && !elected
                && membership.isQuorum(grantedNames::contains)) {
              onQuorum.run();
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
    simulation.members.forEach(peer -> nextIndexes.put(peer, log.size()));
    appendEntry(null, null, getMembership());
  }

  private void appendEntry(EntryTime time, Command command, Membership membership) {
    log.add(new SimulatedDisk.Entry(disk.term, time, command, membership));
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
    if (!elected) {
      return;
    }
    Map<String, Integer> indexes = new HashMap<>(Map.of(name, disk.log.size()));
    matchIndexes.forEach((peer, index) -> indexes.put(peer.name, index));
    Membership membership = getMembership();
    int quorumIndex =
        indexes.values().stream()
            .filter(index -> membership.isQuorum(voter -> indexes.getOrDefault(voter, 0) >= index))
            .reduce(0, Math::max);
    if (quorumIndex > 0 && log.get(quorumIndex - 1).term() == disk.term) {
      applyEntries(quorumIndex);
      if (findMembershipIndex() <= appliedIndex) {
        continueMemberChange(membership);
      }
    }
  }

  private void continueMemberChange(Membership committed) {
    if (committed.isChanging()) {
      simulation.memberChangeCount++;
      appendEntry(null, null, Membership.of(committed.voters()));
    } else if (!committed.voters().contains(name)) {
      stepDown();
    }
  }

  private void applyEntries(int commitIndex) {
    while (appliedIndex < commitIndex) {
      SimulatedDisk.Entry entry = log.get(appliedIndex++);
      simulation.checker.recordEntry(appliedIndex, entry);
      if (entry.command() == null) {
        if (elected && entry.term() == disk.term && !isLeading()) {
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
