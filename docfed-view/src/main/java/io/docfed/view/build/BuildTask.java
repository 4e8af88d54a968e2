package io.docfed.view.build;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.id.IdRange;
import io.docfed.view.storage.StoredView;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One slice to build or to copy.
 *
 * @param planFailure why a source's statistics were missing when the range was chosen. Its size is
 *     then unknown, so it may be copied but not built
 * @param delay the task does not start before this ends
 */
record BuildTask(
    StoredView view,
    ReadPlan plan,
    IdDistribution distribution,
    @Nullable DocfedException planFailure,
    IdRange range,
    Deadline delay) {
  /** How long a slice is left to the replica that should build it, before that is asked. */
  private static final Duration PEER_DELAY = Duration.ofSeconds(1);

  BuildTask withRange(IdRange newRange) {
    return new BuildTask(view, plan, distribution, planFailure, newRange, delay);
  }

  BuildTask postpone() {
    return new BuildTask(view, plan, distribution, planFailure, range, Deadline.after(PEER_DELAY));
  }
}
