package io.docfed.commitlog.raft;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.client.CommitWitness;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.rpc.Routes;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import io.docfed.rpc.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted member's gate closed if the greatest log among sufficient answers lacks a
 * commit. That takes several old disks, which {@link RecoveryProtocol} cannot tell from current
 * ones. For one thread. See journal/bugs/two-old-log-disks-lose-commits.md.
 */
final class LostCommitCheck {
  /** After a power loss, the other nodes start at about the same time as the members. */
  private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration WITNESS_RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private final MemberDirectory directory;
  private final RaftLogReplay replay;
  private final List<Topology.Node> witnesses;
  private final Transport transport;
  private final Map<String, Long> numbersByWitness = new HashMap<>();
  private @Nullable Deadline witnessExpiry;
  private Deadline nextFetchTime = Deadline.afterMillis(0);
  private boolean holdsWitnessedCommits;
  private @Nullable LogPosition committedPosition;

  LostCommitCheck(
      MemberDirectory directory, RaftLogReplay replay, Topology topology, Transport transport) {
    this.directory = directory;
    this.replay = replay;
    this.transport = transport;
    witnesses =
        topology.nodes().stream()
            .filter(node -> node.role() != Topology.Role.COMMIT_LOG)
            .filter(node -> node.role() != Topology.Role.AGENT)
            .toList();
  }

  /** Adds the method by which the other members' checks ask this one. */
  void addRoute(Routes routes) {
    routes.addBlocking(
        Methods.HOLDS_COMMIT,
        call ->
            new byte[] {
              (byte)
                  (replay.holdsCommit(LogPosition.read(new ByteReader(call.getPayload()))) ? 1 : 0)
            });
  }

  /** Returns why the gate must stay closed despite sufficient answers, or an empty string. */
  String findProblem(RecoveryProtocol.Answer own, Map<String, RecoveryProtocol.Answer> answers) {
    Set<String> memberNames = RecoveryProtocol.selectMembership(own, answers).listNames();
    Map<String, RecoveryProtocol.Answer> states =
        new HashMap<>(Maps.filterKeys(answers, memberNames::contains));
    states.put(directory.getOwnName(), own);
    Map.Entry<String, RecoveryProtocol.Answer> greatest =
        Collections.max(
            states.entrySet(), Comparator.comparing(entry -> entry.getValue().probe().logEnd()));
    String problem =
        compareOwnCommits(
            own.probe().logEnd(), findCurrentLeader(answers).orElse(greatest.getKey()));
    Set<String> silentNames = new TreeSet<>(memberNames);
    silentNames.removeAll(states.keySet());
    // A leader was elected by members that had passed this check, or had never stopped.
    holdsWitnessedCommits |=
        Iterables.any(
            states.values(), state -> state.leadership() == RecoveryProtocol.Leadership.SETTLED);
    return !problem.isEmpty() || silentNames.isEmpty() || holdsWitnessedCommits
        ? problem
        : compareWitnessedCommits(greatest.getKey(), silentNames);
  }

  /** A leader must have all commits, also if this member's log is the greater one. */
  private static Optional<String> findCurrentLeader(Map<String, RecoveryProtocol.Answer> answers) {
    long maxTerm =
        answers.values().stream().mapToLong(answer -> answer.probe().term()).max().orElse(0);
    return Maps.filterValues(
            answers,
            answer ->
                answer.leadership() != RecoveryProtocol.Leadership.NONE
                    && answer.probe().term() == maxTerm)
        .keySet()
        .stream()
        .findFirst();
  }

  /** Raft would replace this member's entries by the named one's, also committed ones. */
  private String compareOwnCommits(RecoveryGate.LogEnd ownEnd, String name) {
    if (ownEnd.equals(RecoveryGate.LogEnd.EMPTY)
        || name.equals(directory.getOwnName())
        || EntryDigest.decode(call(name, Methods.ENTRY_DIGEST, Longs.toByteArray(ownEnd.index())))
            .equals(replay.readDigest(ownEnd.index()))) {
      return "";
    }
    // The closed gate keeps this member's Raft log unchanged.
    if (committedPosition == null) {
      committedPosition = replay.findCommittedPosition();
    }
    return holdsCommit(name, committedPosition)
        ? ""
        : ("it holds the acknowledged commit %d, which %s lacks, so other members started with old"
                + " disks. Keep this directory. To return to it, and discard what they have committed"
                + " since, stop the cluster and empty the directories of all other members")
            .formatted(committedPosition.number(), name);
  }

  private String compareWitnessedCommits(String greatestName, Set<String> silentNames) {
    if (witnessExpiry == null) {
      witnessExpiry = Deadline.after(WITNESS_TIMEOUT);
    }
    if (nextFetchTime.isExpired()) {
      numbersByWitness.putAll(
          CommitWitness.fetchAll(
              witnesses.stream()
                  .filter(node -> !numbersByWitness.containsKey(node.name()))
                  .toList(),
              transport));
      nextFetchTime = Deadline.after(WITNESS_RETRY_INTERVAL);
    }
    Map.Entry<String, Long> newest =
        numbersByWitness.entrySet().stream().max(Map.Entry.comparingByValue()).orElse(null);
    if (newest != null
        && !holdsCommit(greatestName, LogPosition.createUnverified(newest.getValue()))) {
      return ("%s has seen commit %d, which no answering member holds, so some have old disks: start"
              + " %s. With an empty directory there, that commit is lost")
          .formatted(newest.getKey(), newest.getValue(), String.join(", ", silentNames));
    }
    holdsWitnessedCommits =
        numbersByWitness.size() == witnesses.size() || witnessExpiry.isExpired();
    return holdsWitnessedCommits
        ? ""
        : "it waits a few seconds for the other nodes to report the last commit that they have seen";
  }

  private boolean holdsCommit(String memberName, LogPosition position) {
    if (memberName.equals(directory.getOwnName())) {
      return replay.holdsCommit(position);
    }
    try {
      return call(memberName, Methods.HOLDS_COMMIT, Codecs.encode(position::write))[0] == 1;
    } catch (DocfedException e) {
      // A member of release 0.3.0 lacks the method.
      if (e.getCode() == ErrorCode.INVALID_REQUEST) {
        return true;
      }
      throw e;
    }
  }

  private byte[] call(String memberName, int method, byte[] request) {
    return directory
        .getPeers()
        .getPeer(memberName)
        .call(TrafficClass.INTERACTIVE, method, request, Deadline.after(CALL_TIMEOUT));
  }
}
