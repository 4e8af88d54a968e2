package io.docfed.commitlog.raft;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.Membership;
import io.docfed.commitlog.protocol.Methods;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Peer;
import io.docfed.rpc.Topology;
import io.docfed.rpc.TrafficClass;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
  private static final String EMPTY_START_ADVICE =
      ". A lost member may start with an empty directory, which asserts that the others' disks are current";

  private final MemberDirectory directory;
  private final RecoveryProtocol protocol;
  private final RecoveryGate gate;
  private final LogMember member;
  private final LostCommitCheck lostCommits;

  /** The recorded members by node name. The other nodes are asked once, and only for a new log. */
  private final Supplier<Map<String, Set<String>>> recordedNamesByNode;

  private final Consumer<Set<String>> foreignListener;

  /** The count of voters in the newest membership that a round has found. */
  private int voterCount;

  /** The listener gets the names of a majority whose history differs from this member's. */
  Recovery(
      MemberDirectory directory,
      RecoveryGate gate,
      LogMember member,
      List<Topology.Node> recordedNodes,
      Supplier<Map<String, Set<String>>> recordFetcher,
      LostCommitCheck lostCommits,
      Consumer<Set<String>> foreignListener) {
    this.lostCommits = lostCommits;
    this.directory = directory;
    protocol = new RecoveryProtocol(directory.getOwnName(), gate);
    this.gate = gate;
    this.member = member;
    Set<String> ownRecord = Set.copyOf(Lists.transform(recordedNodes, Topology.Node::name));
    recordedNamesByNode =
        Suppliers.memoize(
            () -> {
              Map<String, Set<String>> records = new TreeMap<>(recordFetcher.get());
              if (!ownRecord.isEmpty()) {
                records.put(directory.getOwnName(), ownRecord);
              }
              return records;
            });
    this.foreignListener = foreignListener;
  }

  /** Returns when the member has caught up, or when the thread is interrupted. */
  @Override
  public void run() {

    for (int attempt = 1; !Thread.currentThread().isInterrupted(); attempt++) {
      String problem;
      try {
        if (gate.isOpen() && member.checkCaughtUp()) {
          LOG.info("Caught up with the other members");
          return;
        }
        problem = runRound();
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

  /** Returns what keeps this member from catching up, or an empty string. */
  private String runRound() {
    directory.exchangeAddresses(directory.listOtherKnownNodes());
    // Read before the answers, so that they cannot predate this member's id.
    MemberHistory history = member.readHistory();
    RecoveryProtocol.Answer own = member.readState(history);
    Map<String, String> failures = new HashMap<>();
    Map<String, ProbeAnswer> answers = collectAnswers(history.position(), failures);
    Map<String, RecoveryProtocol.Answer> states = Maps.transformValues(answers, ProbeAnswer::state);
    Set<String> missingNames = protocol.listMissingMembers(own, states);
    if (!missingNames.isEmpty()) {
      return missingNames.stream()
          .map(name -> failures.getOrDefault(name, describeUnusableAnswer(name, states.get(name))))
          .collect(
              Collectors.joining(
                  "; ", "it needs an answer from more members: ", EMPTY_START_ADVICE));
    }
    Membership membership = RecoveryProtocol.selectMembership(own, states);
    if (!history.isNewlyRestored() && RecoveryProtocol.isNewLog(own, states)) {
      for (Map.Entry<String, Set<String>> record : recordedNamesByNode.get().entrySet()) {
        if (!record.getValue().equals(membership.voters())) {
          return ("it would begin a new log, but %s has recorded the members %s: start them, or, if"
                  + " all their data is lost, use `docfed recover` or `docfed restore --all`")
              .formatted(record.getKey(), new TreeSet<>(record.getValue()));
        }
      }
    }
    voterCount = membership.voters().size();
    String problem = compareHistories(history, answers);
    if (problem.isEmpty() && !gate.isOpen() && !RecoveryProtocol.isNewLog(own, states)) {
      problem = lostCommits.findProblem(own, states);
    }
    if (!problem.isEmpty()) {
      return problem;
    }
    protocol.acceptRound(own, states);
    return membership.listNames().contains(directory.getOwnName())
        ? ""
        : LogMember.NOT_MEMBER_REASON;
  }

  private static String describeUnusableAnswer(
      String name, RecoveryProtocol.@Nullable Answer answer) {
    return answer == null
        ? "the address of " + name + " is unknown"
        : name + " has no data yet, and expects the members " + answer.membership().voters();
  }

  /**
   * Asks all known nodes in parallel, and puts the reason for each missing answer into failures.
   */
  private Map<String, ProbeAnswer> collectAnswers(
      LogPosition position, Map<String, String> failures) {
    ByteWriter request = new ByteWriter();
    position.write(request);
    request.writeVarLong(protocol.getFenceTerm());
    // Saving the term can take as long as in an election.
    Deadline deadline =
        Deadline.after(protocol.getFenceTerm() == 0 ? PROBE_TIMEOUT : ElectionHold.MAX_WAIT);
    Map<String, CompletableFuture<byte[]>> responses =
        Maps.toMap(
            directory.listOtherKnownNodes(),
            name ->
                directory
                    .getPeers()
                    .startCall(name, Methods.PROBE, request.toByteArray(), deadline));
    Map<String, ProbeAnswer> answers = new TreeMap<>();
    responses.forEach(
        (name, response) -> {
          try {
            answers.put(name, ProbeAnswer.decode(Deadline.createUnlimited().await(response)));
          } catch (DocfedException e) {
            failures.put(name, e.getMessage());
          }
        });
    return answers;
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
    Peer peer = directory.getPeers().getPeer(otherName);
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
    return members.size() > voterCount / 2;
  }
}
