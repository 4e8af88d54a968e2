package io.docfed.view;

import io.docfed.mediator.load.ViewImport;
import io.docfed.model.id.IdRange;
import io.docfed.rpc.Peer;
import io.docfed.view.summary.HeaderWrites;
import java.util.List;
import java.util.Set;

/**
 * Reports to a mediator where each view is served. Only {@link #getFingerprint} and {@link
 * #getHeaderWrites} affect answers: the rest is a hint, and each read reports its own coverage.
 * Thread-safe, and never blocks.
 */
public interface ViewDirectory {
  /**
   * One id range of a view.
   *
   * @param isLocal whether this process's {@link ViewReader} serves the range
   * @param replicas the view nodes that were last seen with the most of the range. If there is none
   *     and the range is not local, it is uncovered
   * @param documentCount about how many documents are stored for the range
   */
  record ViewShard(IdRange range, boolean isLocal, List<Peer> replicas, long documentCount) {
    public boolean isServed() {
      return isLocal || !replicas.isEmpty();
    }

    public ViewShard withRange(IdRange newRange) {
      return new ViewShard(newRange, isLocal, replicas, documentCount);
    }
  }

  /** Returns ascending ranges that partition all ids. The list is the same until it changes. */
  List<ViewShard> listShards(String viewName);

  /** Returns the value for a {@link ViewReader.Request}. Call it after reading the snapshot. */
  long getFingerprint(String viewName);

  /**
   * Returns what the recent commits wrote in a shard's range, from about the first such call on.
   */
  HeaderWrites getHeaderWrites(IdRange range);

  /** Returns what stages imports at all processes that store views. */
  default ViewImport.Factory getImportFactory() {
    return (_, _) -> ViewImport.NONE;
  }

  /** Returns the view nodes that have just started. The set is the same until it changes. */
  default Set<Peer> getColdNodes() {
    return Set.of();
  }
}
