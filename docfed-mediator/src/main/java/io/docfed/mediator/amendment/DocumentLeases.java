package io.docfed.mediator.amendment;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.rpc.Peer;
import io.docfed.rpc.ResponseListener;
import io.docfed.rpc.ServerCall;
import io.docfed.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a slow amendment pause all transactions, and the other mediators' amendments, of its
 * document. The log accepts the first of two conflicting commits, so a stream of quick ones would
 * otherwise starve it. A lease only saves retries: the log's conflict check keeps any disagreement
 * safe. Thread-safe.
 */
final class DocumentLeases {
  static final int METHOD = 205;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private record Lease(String holderName, Deadline expiry) {}

  private final String ownName;
  private final List<Peer> otherMediators;
  private final Map<DocumentId, Lease> foreignLeases = new ConcurrentHashMap<>();
  private final Set<DocumentId> leasedIds = ConcurrentHashMap.newKeySet();
  private final Set<DocumentId> runningIds = ConcurrentHashMap.newKeySet();

  /** The documents of the transactions whose commit is in transit. */
  private final Multiset<DocumentId> committingIds = ConcurrentHashMultiset.create();

  DocumentLeases(String ownName, List<Peer> otherMediators) {
    this.ownName = ownName;
    this.otherMediators = otherMediators;
  }

  /** Takes or extends the lease, and returns once the others' running attempts have ended. */
  void acquire(DocumentId id, Duration duration) {
    leasedIds.add(id);
    sendLease(id, duration).exceptionally(_ -> null).join();
    waitWhile(() -> committingIds.contains(id), Deadline.after(CALL_TIMEOUT));
  }

  void release(DocumentId id) {
    if (leasedIds.remove(id)) {
      CompletableFuture<Void> _ = sendLease(id, Duration.ZERO);
    }
  }

  private CompletableFuture<Void> sendLease(DocumentId id, Duration duration) {
    ByteWriter request = new ByteWriter();
    id.write(request);
    request.writeString(ownName);
    request.writeVarLong(duration.toMillis());
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    for (Peer peer : otherMediators) {
      responses.add(new CompletableFuture<>());
      peer.send(
          TrafficClass.INTERACTIVE,
          METHOD,
          request.toByteArray(),
          Deadline.after(CALL_TIMEOUT),
          ResponseListener.createCompleting(responses.getLast()));
    }
    return CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new));
  }

  /** Serves {@link #METHOD}. A duration of 0 ends the caller's lease. */
  byte[] recordLease(ServerCall call) {
    ByteReader input = new ByteReader(call.getPayload());
    DocumentId id = DocumentId.read(input);
    Lease lease = new Lease(input.readString(), Deadline.afterMillis(input.readVarLong()));
    foreignLeases.compute(
        id,
        (_, earlier) ->
            earlier == null
                    || !lease.expiry().isExpired()
                    || earlier.holderName().equals(lease.holderName())
                ? lease
                : earlier);
    foreignLeases.values().removeIf(any -> any.expiry().isExpired());
    waitWhile(
        () -> isPaused(id) && (runningIds.contains(id) || committingIds.contains(id)),
        call.getDeadline());
    return new byte[0];
  }

  /** Runs the attempt once no other mediator has the lease, unless {@code deadline} ends first. */
  void runUnlessLeased(DocumentId id, Deadline deadline, Runnable attempt) {
    while (true) {
      runningIds.add(id);
      try {
        if (!isPaused(id)) {
          attempt.run();
          return;
        }
      } finally {
        runningIds.remove(id);
      }
      if (deadline.isExpired()) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /**
   * Returns the result of a transaction's commit, or null without running it if an amendment at any
   * mediator has the lease of one of its documents.
   */
  <T> @Nullable T commitUnlessLeased(List<DocumentId> ids, Supplier<@Nullable T> commit) {
    committingIds.addAll(ids);
    try {
      return ids.stream().anyMatch(this::isLeased) ? null : commit.get();
    } finally {
      ids.forEach(committingIds::remove);
    }
  }

  /**
   * Waits until none of the documents is leased, and returns whether one was. Throws OVERLOADED
   * after the timeout, and TIMEOUT at the deadline.
   */
  boolean awaitRelease(List<DocumentId> ids, Duration timeout, Deadline deadline) {
    Deadline expiry = Deadline.after(timeout);
    boolean hasWaited = false;
    for (DocumentId id : ids) {
      hasWaited |= isLeased(id);
      waitWhile(() -> isLeased(id) && !deadline.isExpired(), expiry);
      deadline.check();
      if (expiry.isExpired() && isLeased(id)) {
        throw Refusals.createBusy(id);
      }
    }
    return hasWaited;
  }

  private boolean isLeased(DocumentId id) {
    return leasedIds.contains(id) || isPaused(id);
  }

  private static void waitWhile(BooleanSupplier condition, Deadline deadline) {
    while (condition.getAsBoolean() && !deadline.isExpired()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Two holders ignore each other, so that one of them commits. */
  private boolean isPaused(DocumentId id) {
    Lease lease = foreignLeases.get(id);
    return lease != null && !lease.expiry().isExpired() && !leasedIds.contains(id);
  }
}
