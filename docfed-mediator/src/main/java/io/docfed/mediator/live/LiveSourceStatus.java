package io.docfed.mediator.live;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of a live source, for operators.
 *
 * @param state {@code loading}, {@code streaming}, {@code lagging}, {@code resynchronizing}, {@code
 *     diverged} or {@code disconnected}
 * @param node the node that holds, or last held, the capture lease
 * @param lagMs an upper bound of how far the mirror is behind its database, or null if none is
 *     known
 * @param retainedWalBytes what the database keeps for the source's slot, as last reported
 * @param invalidRowCount the listed invalid rows
 */
public record LiveSourceStatus(
    String source,
    String state,
    String reason,
    String node,
    @Nullable Long lagMs,
    @Nullable Long retainedWalBytes,
    @Nullable Integer invalidRowCount) {

  public static List<LiveSourceStatus> readAll(
      Federation federation, CommitLog log, Deadline deadline) {
    List<LiveSourceStatus> statuses = new ArrayList<>();
    if (federation.listLiveSources().isEmpty()) {
      return statuses;
    }
    Map<String, CaptureState> states = log.getCaptureLog().readStates(deadline);
    MirrorHeads heads = log.readHead(deadline).mirrors();
    for (Source source : federation.listLiveSources()) {
      CaptureStatus status = states.getOrDefault(source.name(), CaptureState.INITIAL).status();
      MirrorCondition condition =
          log.getCaptureLog().readCondition(source.name(), heads.getHead(source.name()), deadline);
      long lagMillis = heads.getLagMillis(source.name());
      statuses.add(
          new LiveSourceStatus(
              source.name(),
              describeState(status, condition, LiveSources.findStaleness(source, heads) != null),
              status.detail().isEmpty() && !condition.invalidRows().isEmpty()
                  ? condition.invalidRows().getFirst().problem()
                  : status.detail(),
              status.nodeName(),
              lagMillis == Long.MAX_VALUE ? null : lagMillis,
              status.retainedBytes(),
              condition.invalidRows().size()));
    }
    return statuses;
  }

  private static String describeState(
      CaptureStatus status, MirrorCondition condition, boolean isStale) {
    return switch (status.phase()) {
      case CONNECTING ->
          status.detail().isEmpty() && !condition.isAvailable() ? "loading" : "disconnected";
      case LOADING -> "loading";
      case RESYNCHRONIZING -> "resynchronizing";
      case DIVERGED -> "diverged";
      case STREAMING -> isStale ? "lagging" : "streaming";
    };
  }

  /** A reason can name the database's hosts, roles and tables. */
  public LiveSourceStatus withoutReason() {
    return new LiveSourceStatus(source, state, "", node, lagMs, retainedWalBytes, invalidRowCount);
  }

  /** The counters depend on the documents that a row filter hides. */
  public LiveSourceStatus withoutCounters() {
    return new LiveSourceStatus(source, state, reason, node, lagMs, null, null);
  }
}
