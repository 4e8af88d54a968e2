package io.docfed.capture.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.commitlog.AmendmentBatch;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.capture.CommittedAttempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Reads the log's attempts that have changed one source. */
record AttemptHistory(CaptureEnvironment environment) {
  private static final int WINDOW_GROWTH_FACTOR = 4;

  /** Returns the next page from a commit number on. */
  List<CommittedAttempt> readAttempts(long firstNumber) {
    return environment
        .log()
        .getCaptureLog()
        .readAttempts(environment.source().name(), firstNumber, environment.lifetime());
  }

  /** Returns them in commit order. The log lists only forwards, so the window grows. */
  List<CommittedAttempt> readLastAttempts(int maxCount) {
    long headNumber = environment.log().readSnapshot(environment.lifetime()).number();
    for (long window = maxCount; ; window *= WINDOW_GROWTH_FACTOR) {
      Queue<CommittedAttempt> attempts = EvictingQueue.create(maxCount);
      for (List<CommittedAttempt> page = readAttempts(Math.max(0, headNumber - window));
          !page.isEmpty();
          page = readAttempts(page.getLast().firstNumber() + 1)) {
        attempts.addAll(page);
      }
      if (attempts.size() == maxCount || window >= headNumber) {
        return List.copyOf(attempts);
      }
    }
  }

  /** Returns the attempt's amendments in commit order. */
  List<Commit.Amendment> readAmendments(CommittedAttempt attempt) {
    Commit.Amendment first =
        requireNonNull(
            environment
                .log()
                .findAmendment(
                    AmendmentBatch.formatAttemptKey(attempt.attemptId()), environment.lifetime()));
    List<Commit.Amendment> amendments = new ArrayList<>(List.of(first));
    for (int offset = 1; offset < attempt.amendmentCount(); offset++) {
      amendments.addAll(
          environment
              .log()
              .readHistory(
                  first.documentId(), first.getNumber() + offset + 1, 1, environment.lifetime()));
    }
    return amendments;
  }
}
