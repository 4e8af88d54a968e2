package io.docfed.benchmark.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.docfed.benchmark.history.Event.Amendment;
import io.docfed.benchmark.history.Event.Outcome;
import io.docfed.benchmark.history.Event.Status;
import io.docfed.benchmark.history.Event.StatusPoll;
import io.docfed.benchmark.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks that each amendment has one final outcome, and replays the committed ones. */
final class AmendmentChecker {
  /** The refusal that a mediator can give before it knows whether the id has committed. */
  private static final String EARLY_REFUSAL = "OVERLOADED";

  private static final Set<String> OTHER_REFUSALS =
      Sets.union(
          Set.of("SOURCE_UNREACHABLE", "SOURCE_STALE", "COMMIT_LOG_UNAVAILABLE"),
          RefusalChecker.STATE_REFUSALS);

  private record Response(Event.Call call, Outcome outcome, boolean isPoll) {}

  /** A committed amendment; {@code start} is the earliest time at which it can have committed. */
  private record Commit(Amendment firstAttempt, long start, Response firstResult) {}

  private final Map<String, Amendment> firstAttempts = new HashMap<>();
  private final Map<String, List<Response>> responses = new HashMap<>();
  private final ListMultimap<Long, String> committedIdsByDossier = ArrayListMultimap.create();
  private final Consumer<Violation> violations;

  AmendmentChecker(Consumer<Violation> violations) {
    this.violations = violations;
  }

  /** Adds an attempt. The calls for one id must not overlap, and are added in their order. */
  void addAttempt(Amendment attempt) {
    firstAttempts.putIfAbsent(attempt.getAmendmentId(), attempt);
    addResponse(attempt.getAmendmentId(), new Response(attempt.call(), attempt.outcome(), false));
  }

  void addPoll(StatusPoll poll) {
    addResponse(poll.amendmentId(), new Response(poll.call(), poll.outcome(), true));
  }

  private void addResponse(String amendmentId, Response response) {
    responses.computeIfAbsent(amendmentId, _ -> new ArrayList<>()).add(response);
  }

  /**
   * Replays all commits into {@code timeline} and returns their count.
   *
   * @param observed the snapshots that clients had seen, by the time of the response
   * @param submitted receives each commit number, by the time of its first attempt
   */
  int replayCommits(
      Timeline timeline,
      RunningMaximum observed,
      RunningMaximum submitted,
      List<Event.Fault> faults) {
    List<Commit> commits = new ArrayList<>();
    firstAttempts.forEach(
        (_, attempt) -> {
          Commit commit = checkResponses(attempt);
          if (commit != null) {
            commits.add(commit);
          }
        });
    commits.sort(
        Comparator.<Commit>comparingLong(commit -> commit.firstResult.outcome.snapshot())
            .thenComparingLong(commit -> commit.firstResult.outcome.version()));
    List<Event.Fault> outages =
        faults.stream().filter(fault -> !fault.stoppedSources().isEmpty()).toList();
    for (Commit commit : commits) {
      Response result = commit.firstResult;
      String amendmentId = commit.firstAttempt.getAmendmentId();
      long start = commit.start;
      long snapshot = result.outcome.snapshot();
      submitted.add(start, snapshot);
      committedIdsByDossier.put(commit.firstAttempt.request().path("id").asLong(), amendmentId);
      if (snapshot <= observed.getMaximumBefore(start)) {
        report(
            Kind.INVALID_COMMIT,
            amendmentId,
            result,
            "its snapshot was visible before it was sent, or before it was reported as aborted");
      }
      try {
        Set<String> sources =
            timeline.applyCommit(commit.firstAttempt.request(), snapshot, result.outcome.version());
        for (Event.Fault outage : outages) {
          if (outage.start() < start
              && result.call.end() < outage.end()
              && !Collections.disjoint(sources, outage.stoppedSources())) {
            report(
                Kind.COMMIT_WITHOUT_SOURCE, amendmentId, result, "it committed during " + outage);
          }
        }
      } catch (Timeline.InvalidCommitException e) {
        report(
            Kind.INVALID_COMMIT,
            amendmentId,
            result,
            e.getMessage() + ": " + commit.firstAttempt.request());
      }
    }
    return commits.size();
  }

  /** Compares a dossier's history with the commits that {@link #replayCommits} has replayed. */
  void checkDocumentHistory(Event.DocumentHistory read) {
    List<String> expectedIds = committedIdsByDossier.get(read.id()).reversed();
    if (read.errorCode() != null) {
      violations.accept(new Violation(Kind.NO_RECOVERY, read.call().start(), read.toString()));
    } else if (!read.amendmentIds().equals(expectedIds)) {
      violations.accept(
          new Violation(
              Kind.WRONG_HISTORY, read.call().start(), read + ", expected " + expectedIds));
    }
  }

  /** Returns the amendment's commit, if any response reports one. */
  private @Nullable Commit checkResponses(Amendment firstAttempt) {
    String amendmentId = firstAttempt.getAmendmentId();
    Response commit = null;
    long commitStart = 0;
    // An attempt without a response may be in transit, so no later "aborted" covers it.
    long inTransitSince = Long.MAX_VALUE;
    long pendingSince = Long.MAX_VALUE;
    long lastAbortStart = 0;
    List<Response> calls = responses.getOrDefault(amendmentId, List.of());
    for (Response response : calls) {
      Outcome outcome = response.outcome;
      String errorCode = String.valueOf(outcome.errorCode());
      switch (outcome.status()) {
        case COMMITTED -> {
          if (commit == null) {
            commit = response;
            long openSince = Math.min(inTransitSince, pendingSince);
            commitStart = Math.min(openSince, response.call.start());
            // An attempt in transit may commit after an abort, but cannot have committed before it.
            commitStart = Math.max(commitStart, lastAbortStart);
            if (response.isPoll && openSince == Long.MAX_VALUE) {
              report(Kind.ABORTED_WRITE_COMMITTED, amendmentId, response, "no attempt was open");
            }
          } else if (!commit.outcome.equals(outcome)) {
            report(Kind.REPEATED_COMMIT, amendmentId, response, "the first result was " + commit);
          }
        }
        case ABORTED -> {
          boolean isEarlyRefusal = errorCode.equals(EARLY_REFUSAL);
          if (!isEarlyRefusal) {
            pendingSince = Long.MAX_VALUE;
            lastAbortStart = response.call.start();
          }
          if (commit != null && !isEarlyRefusal) {
            report(Kind.LOST_WRITE, amendmentId, response, "it had committed: " + commit);
          } else if (!response.isPoll && !isEarlyRefusal && !OTHER_REFUSALS.contains(errorCode)) {
            report(Kind.UNEXPECTED_ERROR, amendmentId, response, "not a documented refusal");
          }
        }
        case PENDING -> pendingSince = Math.min(pendingSince, response.call.start());
        case UNKNOWN -> {
          if (!response.isPoll) {
            inTransitSince = Math.min(inTransitSince, response.call.start());
          }
          if (!response.isPoll && !errorCode.equals(RecordingClient.NO_RESPONSE)) {
            report(Kind.UNEXPECTED_ERROR, amendmentId, response, "the response states no outcome");
          }
        }
      }
    }
    Response last = calls.getLast();
    if (last.outcome.status() == Status.PENDING || last.outcome.status() == Status.UNKNOWN) {
      report(Kind.NO_RECOVERY, amendmentId, last, "the outcome is still unknown");
    }
    return commit == null ? null : new Commit(firstAttempt, commitStart, commit);
  }

  private void report(Kind kind, String amendmentId, Response response, String reason) {
    violations.accept(
        new Violation(
            kind,
            response.call.start(),
            "amendment %s, %s: %s".formatted(amendmentId, response, reason)));
  }
}
