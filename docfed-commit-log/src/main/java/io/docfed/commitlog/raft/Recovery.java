package io.docfed.commitlog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Peer;
import io.docfed.rpc.TrafficClass;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other members what they hold, until this member has caught up with it. Answers count
 * only if all members hold one history, so a member takes no part while any directory is foreign.
 */
final class Recovery implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int ATTEMPTS_PER_WARNING = 200;

  private final Map<String, Peer> peers;
  private final RecoveryGate gate;
  private final LogMember member;
  private final Consumer<Set<String>> foreignListener;

  /** The listener gets the names of a majority whose history differs from this member's. */
  Recovery(
      Map<String, Peer> peers,
      RecoveryGate gate,
      LogMember member,
      Consumer<Set<String>> foreignListener) {
    this.peers = peers;
    this.gate = gate;
    this.member = member;
    this.foreignListener = foreignListener;
  }

  /** Returns when the member has caught up, or when the thread is interrupted. */
  @Override
  public void run() {
    Map<String, ProbeAnswer> answers = new TreeMap<>();
    MemberHistory own = null;
    for (int attempt = 1; !Thread.currentThread().isInterrupted(); attempt++) {
      String problem;
      try {
        if (gate.isOpen() && member.checkCaughtUp()) {
          LOG.info("Caught up with the other members");
          return;
        }
        // Read before the answers, so that they cannot predate this member's id.
        own = own == null ? member.readHistory() : own;
        problem = collectAnswers(own, answers);
        if (problem.isEmpty()) {
          problem = compareHistories(own, answers);
          if (problem.isEmpty()) {
            gate.acceptProbes(answers.values().stream().map(ProbeAnswer::probe).toList());
          }
          answers.clear();
          own = null;
        }
      } catch (DocfedException | UncheckedIOException e) {
        problem = String.valueOf(e.getMessage());
      }
      member.setRecoveryProblem(problem);
      if (!problem.isEmpty() && attempt % ATTEMPTS_PER_WARNING == 0) {
        LOG.warn("Still recovering: {}", problem);
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  /** Adds the missing answers. Returns why one is still missing, or an empty string. */
  private String collectAnswers(MemberHistory own, Map<String, ProbeAnswer> answers) {
    byte[] request = Codecs.encode(own.position()::write);
    try {
      peers.forEach(
          (name, peer) ->
              answers.computeIfAbsent(
                  name,
                  _ ->
                      ProbeAnswer.decode(
                          peer.call(
                              TrafficClass.INTERACTIVE,
                              Methods.PROBE,
                              request,
                              Deadline.after(PROBE_TIMEOUT)))));
      return "";
    } catch (DocfedException e) {
      return "it needs an answer from every other member: " + e.getMessage();
    }
  }

  /** Returns why the members do not hold one history, or an empty string. */
  private String compareHistories(MemberHistory own, Map<String, ProbeAnswer> answers) {
    List<MemberHistory> histories =
        Stream.concat(Stream.of(own), answers.values().stream().map(ProbeAnswer::history)).toList();
    // One backup can be restored twice. An id of the last restore has been on a majority.
    boolean isIdOutdated =
        !isMajority(histories.stream().filter(MemberHistory::hasJoined).toList());
    Map<String, ProbeAnswer> conflicts =
        Map.copyOf(
            Maps.filterEntries(
                answers,
                entry -> {
                  ProbeAnswer answer = entry.getValue();
                  MemberHistory other = answer.history();
                  return own.contradicts(other)
                      || answer.hasDiverged()
                      || member.hasDivergedFrom(other.position())
                      || hasConflictingEntry(own, entry.getKey(), other)
                      || (isIdOutdated
                          && ((own.hasId() && other.isNewlyRestored())
                              || (other.hasId() && own.isNewlyRestored())));
                }));
    if (conflicts.isEmpty()) {
      return describeIncomparableHistories(own, histories);
    }
    Set<String> names = new TreeMap<>(conflicts).keySet();
    if (isMajority(names)) {
      foreignListener.accept(names);
    }
    return ("it holds another history than %s: one directory is from another cluster, or from"
            + " before a restore, and must be emptied")
        .formatted(String.join(", ", names));
  }

  /** Compares entries only while the closed gate keeps this member's Raft log unchanged. */
  private boolean hasConflictingEntry(MemberHistory own, String otherName, MemberHistory other) {
    Peer peer = requireNonNull(peers.get(otherName));
    return !gate.isOpen()
        && own.lacksCommonIdentifier(other)
        && own.raftLog()
            .hasConflictingEntry(
                other.raftLog(), member::readEntryDigest, index -> fetchEntryDigest(peer, index));
  }

  private static EntryDigest fetchEntryDigest(Peer peer, long index) {
    return EntryDigest.decode(
        peer.call(
            TrafficClass.INTERACTIVE,
            Methods.ENTRY_DIGEST,
            Longs.toByteArray(index),
            Deadline.after(PROBE_TIMEOUT)));
  }

  /**
   * Returns an empty string unless a majority has nothing to compare with another member's log.
   * Either side may then be the only copy of this cluster's data, so no member exits.
   */
  private String describeIncomparableHistories(MemberHistory own, List<MemberHistory> histories) {
    return isMajority(
                histories.stream().filter(MemberHistory::isIdentifiedOnlyByFirstCommand).toList())
            && histories.stream().anyMatch(MemberHistory::hasCompactedCommits)
        ? ("its last commit is %d, and only one member has any commits: empty that member's"
                + " directory if it is from another cluster, and otherwise the others' directories")
            .formatted(own.position().number())
        : describeUnidentifiedSnapshot(own, histories);
  }

  /** In one history, a majority holds every applied entry unless its directories are outdated. */
  private String describeUnidentifiedSnapshot(MemberHistory own, List<MemberHistory> histories) {
    for (MemberHistory longer : histories) {
      if (isMajority(
          histories.stream()
              .filter(history -> history.precedesUnidentifiedSnapshot(longer))
              .toList())) {
        return ("its Raft log ends at entry %d, and only one member has a longer history: empty that"
                + " member's directory if it is from another cluster, and otherwise the others' directories")
            .formatted(own.raftLog().logEnd().index());
      }
    }
    return "";
  }

  private boolean isMajority(Collection<?> members) {
    return members.size() > (peers.size() + 1) / 2;
  }
}
