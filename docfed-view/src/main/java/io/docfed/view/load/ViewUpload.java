package io.docfed.view.load;

import com.google.common.collect.Iterables;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.wire.DocumentEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one view's documents in one id range to the processes that store that range. One that fails
 * a message gets no more. Thread-safe.
 */
public final class ViewUpload {
  private static final Logger LOG = LoggerFactory.getLogger(ViewUpload.class);

  /** A view fetches a larger document after the commit, within its own budget. */
  private static final long MAX_DOCUMENT_BYTES = 4 << 20;

  private static final Duration MESSAGE_TIMEOUT = Duration.ofSeconds(10);

  /** The last message builds the indexes, which takes a tenth of this on an idle core. */
  private static final Duration FINISH_TIMEOUT_PER_DOCUMENT = Duration.ofNanos(150_000);

  /** A process that stores the view. */
  public interface Receiver {
    /** Returns once the message is processed, or throws DocfedException. */
    void sendMessage(StagingMessage message, Duration timeout);
  }

  private final String importId;
  private final MaterializedView view;
  private final IdRange range;
  private final List<Receiver> receivers;
  private final List<CompletableFuture<?>> pendingCalls = new ArrayList<>();
  private final IdList.Builder omittedIds = new IdList.Builder(0);
  private final DocumentEncoder encoder = new DocumentEncoder(this::addChunk);
  private byte @Nullable [] unsentChunk;
  private int sequenceNumber;
  private long documentCount;

  public ViewUpload(
      String importId, MaterializedView view, IdRange range, List<? extends Receiver> receivers) {
    this.importId = importId;
    this.view = view;
    this.range = range;
    this.receivers = new CopyOnWriteArrayList<>(receivers);
  }

  /** Takes a whole document with an id in the range, which need not belong in the view. */
  public void addDocument(Document document) {
    Atom filter = view.filter();
    if (receivers.isEmpty()
        || (filter != null && !Iterables.any(document.getRows(filter.fragment()), filter::matches))
        || view.excludedPartitions().stream()
            .anyMatch(
                partition ->
                    FieldFilter.matchesAll(partition.getHeaderSelection(), document.getHeader()))) {
      return;
    }
    Document stored = view.createStoredDocument(document);
    long byteCount =
        stored.rowsByFragment().stream().flatMap(List::stream).mapToLong(Row::estimateBytes).sum();
    synchronized (this) {
      if (byteCount > MAX_DOCUMENT_BYTES) {
        omittedIds.add(stored.id());
      } else {
        encoder.writeDocument(stored);
        documentCount++;
      }
    }
  }

  /** Holds the newest chunk back, so that a small import needs one message. */
  private void addChunk(byte[] chunk) {
    if (unsentChunk != null) {
      startCalls(unsentChunk, null, MESSAGE_TIMEOUT);
    }
    unsentChunk = chunk;
  }

  /** Sends the last message. The result completes normally, when all receivers have answered. */
  public synchronized CompletableFuture<?> startFinish() {
    encoder.flush();
    startCalls(
        Objects.requireNonNullElse(unsentChunk, new byte[0]),
        omittedIds.build(),
        MESSAGE_TIMEOUT.plus(FINISH_TIMEOUT_PER_DOCUMENT.multipliedBy(documentCount)));
    return CompletableFuture.allOf(pendingCalls.toArray(CompletableFuture<?>[]::new));
  }

  /** Waits for the previous message first, which bounds the memory and keeps the order. */
  private void startCalls(byte[] chunk, @Nullable IdList lastOmittedIds, Duration timeout) {
    pendingCalls.forEach(CompletableFuture::join);
    pendingCalls.clear();
    StagingMessage message =
        new StagingMessage(
            importId,
            view.name(),
            view.hashContent(),
            range,
            sequenceNumber++,
            chunk,
            lastOmittedIds);
    for (Receiver receiver : receivers) {
      pendingCalls.add(
          CompletableFuture.runAsync(
              () -> sendMessage(receiver, message, timeout), Thread::startVirtualThread));
    }
  }

  private void sendMessage(Receiver receiver, StagingMessage message, Duration timeout) {
    try {
      receiver.sendMessage(message, timeout);
    } catch (DocfedException e) {
      LOG.debug(
          "{} does not stage import {} for view {}: {}", receiver, importId, view, e.getMessage());
      receivers.remove(receiver);
    }
  }
}
