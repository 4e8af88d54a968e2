package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Ordering;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.TransactionRequest;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Reads, prepares and commits amendments of several documents. An attempt after a conflict repeats
 * only the documents that have changed, so that it is short enough to pass between their commits.
 */
final class TransactionWriter implements AutoCloseable {
  /** The documents that are read at once. Their calls to one source share messages. */
  private static final int CONCURRENT_DOCUMENTS = 64;

  /** The other amendments of a shard wait for at most this many dry runs. */
  private static final int DOCUMENTS_PER_PREPARE = 128;

  /** Added to the timeout of a dry run of many documents. */
  private static final Duration TIMEOUT_PER_DOCUMENT = Duration.ofMillis(5);

  private static final int RESERVATION_STEP_BYTES = 64 << 10;

  private final CoordinatorContext context;
  private final DocumentLeases leases;
  private final PolicyGuard guard;
  private final QueryContext limits;

  /** The encoded size of the rows of the current attempt. */
  private long byteCount;

  /** Covers those rows, from the moment at which each is computed. */
  private final MemoryReservation rowMemory;

  private long rowHeapBytes;

  /** The writes that are prepared, and valid at {@link #snapshot}. */
  private final Map<DocumentId, PreparedWrite> writesById = new HashMap<>();

  private Snapshot snapshot;

  private record PreparedWrite(
      byte[] body,
      DocumentWrite write,
      Map<Shard, DocumentChange> changesByShard,
      RowSizes sizes) {}

  /** The sizes of the rows of one document. */
  private static final class RowSizes {
    long encodedBytes;
    long heapBytes;
  }

  TransactionWriter(
      CoordinatorContext context,
      DocumentLeases leases,
      PolicyGuard guard,
      Snapshot snapshot,
      QueryContext limits) {
    rowMemory = new MemoryReservation(limits.getGovernor()::changeMemory, RESERVATION_STEP_BYTES);
    this.context = context;
    this.leases = leases;
    this.guard = guard;
    this.snapshot = snapshot;
    this.limits = limits;
  }

  /** A fence, or any other commit that lists no rows, invalidates every prepare before it. */
  private void advanceTo(Snapshot next) {
    for (long number = snapshot.number(); number < next.number() && !writesById.isEmpty(); ) {
      CommitPage page =
          context
              .log()
              .readCommits(null, LogPosition.createUnverified(number), limits.getDeadline());
      page.listAmendments().forEach(amendment -> writesById.remove(amendment.documentId()));
      if (!page.commits().stream()
          .allMatch(
              commit -> commit instanceof Commit.Transaction || commit instanceof Commit.Capture)) {
        writesById.clear();
      }
      number = page.position().number();
    }
    snapshot = next;
  }

  /**
   * Returns null if a document has changed meanwhile, or a large amendment was about to change it.
   *
   * @param bodies the JSON of each request
   */
  PendingAmendment.@Nullable Result runAttempt(
      List<AmendmentRequest> requests, List<byte[]> bodies, Snapshot next, long epoch) {
    List<DocumentId> ids = Lists.transform(requests, AmendmentRequest::id);
    if (leases.awaitRelease(ids, PendingAmendment.RETRY_TIMEOUT, limits.getDeadline())) {
      return null;
    }
    advanceTo(next);
    byteCount = 0;
    rowHeapBytes = 0;
    Map<DocumentId, PreparedWrite> currentWrites = new HashMap<>();
    List<Integer> outdatedIndexes = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      PreparedWrite prepared = writesById.get(requests.get(index).id());
      if (prepared != null && Arrays.equals(prepared.body(), bodies.get(index))) {
        currentWrites.put(prepared.write().documentId(), prepared);
        byteCount += prepared.sizes().encodedBytes;
        rowHeapBytes += prepared.sizes().heapBytes;
      } else {
        outdatedIndexes.add(index);
      }
    }
    boolean isRepeated = !writesById.isEmpty();
    writesById.keySet().retainAll(currentWrites.keySet());
    List<PreparedWrite> computed =
        mapConcurrently(
            outdatedIndexes, index -> computeWrite(requests.get(index), bodies.get(index)));
    computed.forEach(prepared -> currentWrites.put(prepared.write().documentId(), prepared));
    // Sources apply the documents in the commit's order, so their dry runs must have the same.
    List<PreparedWrite> ordered =
        requests.stream().map(request -> requireNonNull(currentWrites.get(request.id()))).toList();
    if (!tryWholeTransaction(ordered)) {
      return null;
    }
    var _ = mapConcurrently(groupByShard(computed), this::prepareShard);
    // A source orders the intents of a repeated attempt differently, and its rows may have changed.
    if (isRepeated && !tryWholeTransaction(ordered)) {
      return null;
    }
    writesById.putAll(currentWrites);
    limits.getDeadline().check();
    TransactionRequest commit =
        new TransactionRequest(
            snapshot.number(), epoch, ordered.stream().map(PreparedWrite::write).toList());
    return leases.commitUnlessLeased(ids, () -> commitWrites(commit));
  }

  /** Each row is held decoded, encoded, and in the messages to its source and to the log. */
  private synchronized void reserveRow(RowChange change, RowSizes sizes) {
    int encodedBytes = Codecs.encode(change::write).length;
    long heapBytes = change.estimateBytes() + 4L * encodedBytes;
    sizes.encodedBytes += encodedBytes;
    sizes.heapBytes += heapBytes;
    byteCount += encodedBytes;
    rowHeapBytes += heapBytes;
    TransactionPlan.checkSize(0, byteCount);
    rowMemory.setByteCount(rowHeapBytes);
  }

  @Override
  public void close() {
    rowMemory.close();
  }

  private static List<Map.Entry<Shard, List<DocumentChange>>> groupByShard(
      List<PreparedWrite> writes) {
    Map<Shard, List<DocumentChange>> changesByShard = new HashMap<>();
    for (PreparedWrite write : writes) {
      write
          .changesByShard()
          .forEach(
              (shard, change) ->
                  changesByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(change));
    }
    return List.copyOf(changesByShard.entrySet());
  }

  /**
   * Has each database try all its changes together, since a constraint or a trigger can relate
   * documents. Returns false if it may have refused them because a document has changed.
   */
  private boolean tryWholeTransaction(List<PreparedWrite> writes) {
    SourceCalls<Void> calls = new SourceCalls<>();
    for (Map.Entry<Shard, List<DocumentChange>> entry : groupByShard(writes)) {
      Shard shard = entry.getKey();
      if (shard.source().hasOwnerRows() && entry.getValue().size() > 1) {
        Duration timeout =
            PageFetcher.CALL_TIMEOUT.plus(
                TIMEOUT_PER_DOCUMENT.multipliedBy(entry.getValue().size()));
        calls.add(
            shard.source(),
            context
                .writer()
                .checkChanges(shard, entry.getValue(), snapshot, Deadline.after(timeout)));
      }
    }
    try {
      calls.awaitWrites();
      return true;
    } catch (DocfedException e) {
      IdList ids =
          IdList.copyOf(Lists.transform(writes, prepared -> prepared.write().documentId()));
      long headNumber = context.log().readSnapshot(limits.getDeadline()).number();
      if (e.getCode() == ErrorCode.INVALID_REQUEST
          && Longs.max(context.log().readVersions(ids, headNumber, limits.getDeadline()))
              > snapshot.number()) {
        return false;
      }
      throw guard.redactRefusal(ids.getFirst(), e);
    }
  }

  /** Throws the first failure, once the tasks that had started have ended. */
  private <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> task) {
    AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    List<R> results =
        inputs.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_DOCUMENTS,
                    input -> {
                      try {
                        limits.getDeadline().check();
                        return failure.get() == null
                            ? Optional.of(task.apply(input))
                            : Optional.<R>empty();
                      } catch (RuntimeException e) {
                        failure.compareAndSet(null, e);
                        return Optional.<R>empty();
                      }
                    }))
            .flatMap(Optional::stream)
            .toList();
    RuntimeException first = failure.get();
    if (first != null) {
      throw first;
    }
    return results;
  }

  private PreparedWrite computeWrite(AmendmentRequest request, byte[] body) {
    DocumentId id = request.id();
    ListMultimap<Source, RowChange> rowsBySource =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    RowSizes sizes = new RowSizes();
    try (MemoryReservation headerMemory =
        new MemoryReservation(limits.getGovernor()::changeMemory, RESERVATION_STEP_BYTES)) {
      DocumentDraft draft =
          context.readDraft(new SourceReader(context, id, snapshot, List.of(request)), guard);
      Row header = draft.getHeader();
      headerMemory.setByteCount(header == null ? 0 : header.estimateBytes());
      draft.checkPreconditions(request, guard);
      checkNeedsNoOwner(request, header);
      draft.readItems(List.of(request));
      draft.apply(
          request,
          guard,
          (source, change) -> {
            refuseIfLive(source);
            reserveRow(change, sizes);
            rowsBySource.put(source, change);
          });
    } catch (DocfedException e) {
      throw nameDocument(id, guard.redactRefusal(id, e));
    }
    List<ChangePart> parts = new ArrayList<>();
    Map<Shard, DocumentChange> changesByShard = new HashMap<>();
    int headerPartCount = 0;
    for (Source source : rowsBySource.keySet()) {
      Shard shard = context.federation().getShard(source, id);
      List<RowChange> rows =
          Ordering.from(
                  Comparator.comparing(
                      (RowChange row) -> row.fragmentIndex() != Schema.HEADER_INDEX))
              .sortedCopy(rowsBySource.get(source));
      DocumentChange change = new DocumentChange(id, rows);
      changesByShard.put(shard, change);
      // Readers of the log expect the parts with header rows first.
      parts.add(
          rows.getFirst().fragmentIndex() == Schema.HEADER_INDEX ? headerPartCount++ : parts.size(),
          ChangePart.encode(new ShardChange(shard.getName(), change)));
    }
    return new PreparedWrite(
        body, new DocumentWrite(id, request.info(), parts), changesByShard, sizes);
  }

  private static DocfedException nameDocument(DocumentId id, DocfedException error) {
    return error instanceof DefinitionChangedException || !error.getUnreachableSources().isEmpty()
        ? error
        : new DocfedException(error.getCode(), "document " + id + ": " + error.getMessage(), error);
  }

  /** These requests must pass a barrier of each live source that can hold the document. */
  private void checkNeedsNoOwner(AmendmentRequest request, @Nullable Row header) {
    if (request.operation() instanceof AmendmentRequest.Update
        && request.expectedVersion() == null) {
      return;
    }
    for (Source source : context.federation().listLiveSources()) {
      if (header == null
          ? context.federation().getRootGroup().sources().contains(source)
          : ChangeRouter.holdsDocument(source, header)) {
        refuseIfLive(source);
      }
    }
  }

  private static void refuseIfLive(Source source) {
    if (source.isLive()) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY,
          "a transaction of several documents cannot involve the live source %s; change one document at a time"
              .formatted(source));
    }
  }

  private boolean prepareShard(Map.Entry<Shard, List<DocumentChange>> entry) {
    Shard shard = entry.getKey();
    for (List<DocumentChange> changes : Lists.partition(entry.getValue(), DOCUMENTS_PER_PREPARE)) {
      limits.getDeadline().check();
      SourceCalls<Void> call = new SourceCalls<>();
      call.add(
          shard.source(),
          context
              .writer()
              .prepare(shard, changes, snapshot, Deadline.after(PageFetcher.CALL_TIMEOUT)));
      try {
        call.awaitWrites();
      } catch (DocfedException e) {
        throw guard.redactRefusal(changes.getFirst().id(), e);
      }
    }
    return true;
  }

  private PendingAmendment.@Nullable Result commitWrites(TransactionRequest request) {
    try {
      return switch (context.log().commitTransaction(request, Deadline.createUnlimited())) {
        case Decision.Accepted(long number) -> new PendingAmendment.Accepted(number);
        case Decision.Duplicate _ -> new PendingAmendment.Duplicate();
        case Decision.Aborted _ -> new PendingAmendment.Fenced();
        case Decision.Conflict _ -> null;
      };
    } catch (DocfedException e) {
      return e.getCode() == ErrorCode.LIMIT_EXCEEDED
          ? new PendingAmendment.Refused(e)
          : new PendingAmendment.Unknown();
    }
  }
}
