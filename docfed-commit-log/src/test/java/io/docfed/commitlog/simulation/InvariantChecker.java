package io.docfed.commitlog.simulation;

import com.google.errorprone.annotations.FormatMethod;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.state.Archive;
import io.docfed.model.id.DocumentId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The invariants, checked as the simulation runs against the first version of each commit. */
final class InvariantChecker {
  private record ObservedCommit(CommitRecord record, long time) {
    DocumentWrite getAmendment() {
      return ((CommitRecord.Transaction) record.body()).writes().getFirst();
    }
  }

  private final SimulatedEnvironment environment;
  private final Set<Long> electedTerms = new HashSet<>();
  private final Map<Integer, SimulatedDisk.Entry> entries = new HashMap<>();
  private final List<ObservedCommit> commits = new ArrayList<>();
  private final Map<String, ObservedCommit> commitsById = new HashMap<>();
  private final Map<String, Long> abortTimes = new HashMap<>();
  private long lastVisibleNumber;
  private long horizon;

  InvariantChecker(SimulatedEnvironment environment) {
    this.environment = environment;
  }

  @FormatMethod
  static void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new AssertionError(String.format(format, arguments));
    }
  }

  /** Returns the highest commit that was acknowledged to any client. */
  long getLastVisibleNumber() {
    return lastVisibleNumber;
  }

  long getHorizon() {
    return horizon;
  }

  LogPosition getLastPosition() {
    return commits.getLast().record().position();
  }

  void recordElection(long term) {
    require(electedTerms.add(term), "term %d has two leaders", term);
  }

  void recordEntry(int index, SimulatedDisk.Entry entry) {
    require(
        entries.computeIfAbsent(index, _ -> entry).equals(entry), "entry %d was replaced", index);
  }

  void recordState(Archive archive) {
    LogPosition position = archive.getState().getPosition();
    if (position.number() > commits.size()) {
      ObservedCommit commit =
          new ObservedCommit(archive.readRecord(commits.size() + 1L), environment.now);
      commits.add(commit);
      String amendmentId = commit.getAmendment().info().amendmentId();
      require(commitsById.put(amendmentId, commit) == null, "%s committed twice", amendmentId);
      checkAbortIsFinal(amendmentId);
    }
    require(
        position.number() == 0 || getCommit(position.number()).record().position().equals(position),
        "members differ at commit %d",
        position.number());
    if (archive.getState().getHorizon() > horizon) {
      horizon = archive.getState().getHorizon();
      long ageMillis = (environment.now - getCommit(horizon).time()) * Simulation.LOG_CLOCK_SPEED;
      require(
          ageMillis >= CommitLog.SNAPSHOT_RETENTION.toMillis(),
          "snapshot %d expired after %d ms",
          horizon - 1,
          ageMillis);
    }
  }

  void recordRead(long minimumNumber, long number) {
    require(number >= minimumNumber, "stale read: %d after %d was visible", number, minimumNumber);
    lastVisibleNumber = Math.max(lastVisibleNumber, number);
  }

  /** Each commit adds one, so a lost update, a torn read and a stale source all show here. */
  void recordValue(long documentId, long snapshot, long value) {
    long expected =
        commits.stream()
            .limit(snapshot)
            .filter(commit -> commit.getAmendment().documentId().equals(DocumentId.of(documentId)))
            .count();
    require(value == expected, "document %d is %d, expected %d", documentId, value, expected);
  }

  void recordAcknowledgement(String amendmentId, long number) {
    require(
        getCommit(number).equals(commitsById.get(amendmentId)),
        "%s was acknowledged as another's commit %d",
        amendmentId,
        number);
    lastVisibleNumber = Math.max(lastVisibleNumber, number);
  }

  /** The status query, sent at queryTime, was answered with "aborted". */
  void recordAbort(String amendmentId, long queryTime) {
    abortTimes.merge(amendmentId, queryTime, Math::max);
    checkAbortIsFinal(amendmentId);
  }

  private void checkAbortIsFinal(String amendmentId) {
    ObservedCommit commit = commitsById.get(amendmentId);
    require(
        commit == null
            || Long.parseLong(commit.getAmendment().info().reason())
                >= abortTimes.getOrDefault(amendmentId, 0L),
        "an attempt of %s committed although it was reported as aborted",
        amendmentId);
  }

  private ObservedCommit getCommit(long number) {
    return commits.get((int) number - 1);
  }
}
