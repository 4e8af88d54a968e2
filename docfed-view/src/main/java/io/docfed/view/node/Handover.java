package io.docfed.view.node;

import com.google.common.collect.Maps;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.id.IdRange;
import io.docfed.rpc.Peer;
import io.docfed.view.storage.IdRanges;
import io.docfed.view.storage.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A view node's part in a change of the layout. It copies slices from their previous shards, and
 * serves its own retired slices until their new shards have the ids. For one thread.
 */
final class Handover {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** Longer than the mediators need to learn what this node has learned in the previous poll. */
  private static final Duration POLL_INTERVAL = MediatorViews.POLL_INTERVAL.multipliedBy(2);

  private final Supplier<List<Peer>> otherNodes;
  private Map<Peer, ViewHostStatus> statuses = Map.of();
  private Deadline nextPoll = Deadline.afterMillis(0);

  /** The nodes are those of all other view shards. */
  Handover(Supplier<List<Peer>> otherNodes) {
    this.otherNodes = otherNodes;
  }

  /** Returns the nodes that hold a part of the range. */
  List<Peer> findDonors(IdRange range) {
    return List.copyOf(
        Maps.filterValues(
                fetchStatuses(),
                status ->
                    status.coveredRangesByView().values().stream()
                        .flatMap(List::stream)
                        .anyMatch(covered -> IdRanges.overlap(covered, range)))
            .keySet());
  }

  /** Discards the retired slices whose ids their new shards had at the previous poll. */
  void discardReplacedSlices(List<Slice> slices, ViewLayout layout) {
    List<Slice> retired = slices.stream().filter(Slice::isRetired).toList();
    if (!nextPoll.isExpired()) {
      return;
    }
    for (Slice slice : retired) {
      if (IdRanges.subtract(slice.getRange(), listOwnedRanges(slice, layout)).isEmpty()) {
        slice.discard("its ids have moved to other view shards");
      }
    }
    statuses = retired.isEmpty() ? Map.of() : fetchStatuses();
    nextPoll = Deadline.after(POLL_INTERVAL);
  }

  private List<IdRange> listOwnedRanges(Slice slice, ViewLayout layout) {
    List<IdRange> ranges = new ArrayList<>();
    statuses.forEach(
        (peer, status) -> {
          if (layout.equals(status.layout())) {
            IdRange assigned = layout.getRange(peer.getNode().shardIndex());
            status
                .listCoveredRanges(slice.getView().name(), slice.getDescriptor().fingerprint())
                .forEach(covered -> ranges.add(covered.intersect(assigned)));
          }
        });
    ranges.removeIf(IdRange::isEmpty);
    return ranges;
  }

  private Map<Peer, ViewHostStatus> fetchStatuses() {
    Map<Peer, ViewHostStatus> fetched = new ConcurrentHashMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Peer peer : otherNodes.get()) {
        threads.execute(
            () -> {
              try {
                fetched.put(peer, ViewHostStatus.fetch(peer, Deadline.after(POLL_TIMEOUT)));
              } catch (DocfedException e) {
                LOG.debug("No status from {}", peer.getNode().name(), e);
              }
            });
      }
    }
    return fetched;
  }
}
