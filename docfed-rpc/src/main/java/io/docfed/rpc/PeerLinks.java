package io.docfed.rpc;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * The connections of a {@link Peer}, which the peer of a later definition may share. Thread-safe.
 */
final class PeerLinks {
  /** A tunnel or a shaper often limits each connection to less than the link. */
  private static final int FILE_COPY_LINK_COUNT = 4;

  final Topology.Node node;
  final boolean isPaced;

  /** Runtimes create their clients in the same order, so each inherits links of the same use. */
  final long creationNanos = System.nanoTime();

  final Link interactive;
  final Link bulk;
  private final Link transfer;
  private final List<Link> fileCopies;
  private final AtomicInteger fileCopyCallCount = new AtomicInteger();
  private int peerCount = 1;

  PeerLinks(
      Transport transport,
      Topology.Node node,
      boolean isPaced,
      Outbox interactiveOutbox,
      Outbox bulkOutbox) {
    this.node = node;
    this.isPaced = isPaced;
    interactive = new Link(transport, node, TrafficClass.INTERACTIVE, interactiveOutbox);
    bulk = new Link(transport, node, TrafficClass.BULK, bulkOutbox);
    transfer = new Link(transport, node, TrafficClass.TRANSFER, bulkOutbox);
    fileCopies =
        Stream.generate(() -> new Link(transport, node, TrafficClass.FILE_COPY, bulkOutbox))
            .limit(FILE_COPY_LINK_COUNT)
            .toList();
  }

  Link selectLink(TrafficClass trafficClass) {
    return switch (trafficClass) {
      case INTERACTIVE -> interactive;
      case BULK -> bulk;
      case TRANSFER -> transfer;
      case FILE_COPY ->
          fileCopies.get(Math.floorMod(fileCopyCallCount.getAndIncrement(), FILE_COPY_LINK_COUNT));
    };
  }

  /** Returns false if the links are closed. */
  synchronized boolean tryRetain() {
    return peerCount > 0 && ++peerCount > 0;
  }

  /** Closes the links after the last peer. */
  synchronized void release() {
    if (--peerCount == 0) {
      Stream.concat(Stream.of(interactive, bulk, transfer), fileCopies.stream())
          .forEach(Link::close);
    }
  }
}
