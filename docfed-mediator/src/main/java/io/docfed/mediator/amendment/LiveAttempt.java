package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.wire.AmendmentRecord;
import io.docfed.source.wire.OwnerCall;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One batch attempt's transactions in the databases of live sources. See
 * journal/live-amendments.md. For one thread.
 */
final class LiveAttempt implements AutoCloseable {
  /** An owner's rows or locks are in the way, and another attempt may succeed. */
  static final class ConflictException extends DocfedException {
    private static final long serialVersionUID = 1;

    ConflictException(DocfedException cause) {
      super(cause.getCode(), cause.getMessage(), cause);
    }
  }

  private static final Duration LOCK_RENEWAL_INTERVAL = Duration.ofSeconds(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final CoordinatorContext context;
  private final DocumentId id;
  private final Map<Source, RowSelection> selections = new LinkedHashMap<>();
  private final Map<Source, SortedMap<RowKey, Row>> lockedRows = new LinkedHashMap<>();

  /** The last call to each source that may have a transaction of this attempt. */
  private final Map<Source, CompletableFuture<?>> participants = new LinkedHashMap<>();

  /** The sources whose unmapped data was checked under the locks. */
  private final Set<Source> inspectedSources = new HashSet<>();

  private String attemptId = "";
  private Deadline lockRenewal = Deadline.createUnlimited();
  private boolean isCommitted;

  LiveAttempt(CoordinatorContext context, DocumentId id) {
    this.context = context;
    this.id = id;
  }

  /** Gives the attempt its id, before its first call. */
  void assignId(String firstAmendmentId) {
    attemptId =
        AmendmentRecord.formatAttemptPrefix(firstAmendmentId)
            + HexFormat.of().toHexDigits(RANDOM.nextLong());
  }

  /** Returns the id that the commit must name, or "" if nothing is prepared. */
  String getPreparedId() {
    return participants.isEmpty() ? "" : attemptId;
  }

  /**
   * Locks the rows that the amendments may change, and returns the header with the locked values.
   * Their other rows are then read from {@link #findLockedRows}.
   */
  StoredHeader lockRows(StoredHeader header, List<PendingAmendment> amendments) {
    for (Source source : context.federation().listLiveSources()) {
      if (source.hasPreparedWrites() && ChangeRouter.holdsDocument(source, header.row())) {
        amendments.stream()
            .map(amendment -> selectRows(source, header.row(), amendment))
            .filter(selection -> selection.isWholeDocument() || !selection.keys().isEmpty())
            .forEach(selection -> selections.merge(source, selection, RowSelection::union));
      }
    }
    lockedRows.putAll(sendLocks());
    StoredHeader locked = header;
    for (Source source : lockedRows.keySet()) {
      FragmentView view = source.views().getFirst();
      if (view.fragment().isHeader()
          && requireNonNull(selections.get(source)).contains(RowKey.ofHeader(id))) {
        locked = replaceHeaderPart(locked, source, view);
      }
    }
    return locked;
  }

  private RowSelection selectRows(Source source, Row header, PendingAmendment amendment) {
    AmendmentRequest.Operation operation = amendment.request.operation();
    if (!(operation instanceof AmendmentRequest.Update update)) {
      return operation instanceof AmendmentRequest.Drop
          ? RowSelection.ofDocument(id)
          : RowSelection.ofKeys(id, List.of());
    }
    if (!ChangeRouter.holdsDocument(source, update.header().applyTo(header))) {
      return RowSelection.ofDocument(id);
    }
    List<RowKey> keys = new ArrayList<>();
    update
        .edits()
        .forEach(
            (collection, edits) -> {
              if (source.findView(collection) != null) {
                edits.keySet().forEach(key -> keys.add(RowKey.of(id, collection.index(), key)));
              }
            });
    FragmentView first = source.views().getFirst();
    if (first.fragment().isHeader()
        && (!keys.isEmpty()
            || !Collections.disjoint(first.fields(), update.header().fields())
            || !Collections.disjoint(first.fields(), amendment.guard.getFilterFields()))) {
      keys.add(RowKey.ofHeader(id));
    }
    return RowSelection.ofKeys(id, keys);
  }

  private StoredHeader replaceHeaderPart(StoredHeader header, Source source, FragmentView view) {
    Row part = requireNonNull(lockedRows.get(source)).get(RowKey.ofHeader(id));
    List<Field> fields =
        view.fields().stream().filter(field -> !field.equals(Schema.VERSION_FIELD)).toList();
    Row row =
        new AmendmentRequest.Patch(fields, part == null ? Row.of() : part).applyTo(header.row());
    // The sources of the other rows were chosen by the mirror's values.
    if ((part == null && view.listsAllDocuments())
        || context.federation().getPartitioningFields().stream()
            .filter(fields::contains)
            .anyMatch(field -> !Objects.equals(row.get(field), header.row().get(field)))) {
      throw new ConflictException(
          new DocfedException(
              ErrorCode.VERSION_CONFLICT,
              "the owner of source %s has deleted or moved document %s".formatted(source, id)));
    }
    Set<Source> sourcesWithoutRow = new HashSet<>(header.sourcesWithoutRow());
    if (part == null) {
      sourcesWithoutRow.add(source);
    } else {
      sourcesWithoutRow.remove(source);
    }
    return new StoredHeader(row, sourcesWithoutRow, header.conflictingRows());
  }

  /**
   * Returns the locked items of a collection, or null if the source has no locks of this attempt.
   */
  @Nullable Collection<Row> findLockedRows(Source source, Fragment collection) {
    SortedMap<RowKey, Row> rows = lockedRows.get(source);
    return rows == null
        ? null
        : Maps.filterKeys(rows, key -> key.fragmentIndex() == collection.index()).values();
  }

  boolean hasLocks(Source source) {
    return lockedRows.containsKey(source);
  }

  /** Lists the unmapped data of locked rows that move. The prepare fails if the owner adds any. */
  CompletableFuture<List<UnmappedData>> listAffectedData(Source source, DocumentChange change) {
    inspectedSources.add(source);
    return send(source, new OwnerCall.ListAffectedData(attemptId, change));
  }

  /**
   * Prepares every source that has locks or changes, and passes a barrier at barrierSources.
   *
   * @param changesByMember for each amendment of the batch, its rows at each live source
   */
  Map<Source, OwnerCall.StoredChanges> prepare(
      List<Map<Source, List<RowChange>>> changesByMember,
      List<AmendmentRecord> records,
      List<Source> barrierSources) {
    renewLocksIfOld();
    Set<Source> sources = new LinkedHashSet<>(lockedRows.keySet());
    changesByMember.forEach(changes -> sources.addAll(changes.keySet()));
    SourceCalls<Boolean> barriers =
        sendBarriers(
            context,
            id,
            barrierSources.stream().filter(source -> !sources.contains(source)).toList());
    Map<Source, OwnerCall.StoredChanges> results =
        callSources(
            sources,
            source ->
                new OwnerCall.Prepare(
                    attemptId,
                    changesByMember.stream()
                        .map(
                            changes ->
                                new DocumentChange(id, changes.getOrDefault(source, List.of())))
                        .toList(),
                    hasLocks(source),
                    records.stream()
                        .filter(amendment -> amendment.sourceNames().contains(source.name()))
                        .toList()));
    barriers.awaitAll();
    return results;
  }

  /** The upload of a large amendment may outlast the locks. */
  private void renewLocksIfOld() {
    if (lockRenewal.isExpired() && inspectedSources.isEmpty() && !sendLocks().equals(lockedRows)) {
      throw new ConflictException(
          new DocfedException(
              ErrorCode.VERSION_CONFLICT,
              "the owner of a live source has changed document " + id + " meanwhile"));
    }
  }

  private Map<Source, SortedMap<RowKey, Row>> sendLocks() {
    lockRenewal = Deadline.after(LOCK_RENEWAL_INTERVAL);
    return callSources(
        selections.keySet(),
        source -> new OwnerCall.LockRows(attemptId, requireNonNull(selections.get(source))));
  }

  /**
   * Each call ends once the log has every change of the document that the source's owner has
   * committed by now.
   */
  static SourceCalls<Boolean> sendBarriers(
      CoordinatorContext context, DocumentId id, List<Source> sources) {
    SourceCalls<Boolean> calls = new SourceCalls<>();
    sources.forEach(
        source ->
            calls.add(
                source,
                context
                    .writer()
                    .callOwnerDatabase(
                        source,
                        new OwnerCall.PassBarrier(id),
                        Deadline.after(PageFetcher.CALL_TIMEOUT))));
    return calls;
  }

  private <R> Map<Source, R> callSources(
      Set<Source> sources, Function<Source, OwnerCall<R>> callFactory) {
    SourceCalls<R> calls = new SourceCalls<>();
    for (Source source : sources) {
      CompletableFuture<R> call = send(source, callFactory.apply(source));
      participants.put(source, call);
      calls.add(source, call);
    }
    try {
      Iterator<R> results = calls.awaitWrites().iterator();
      Map<Source, R> resultsBySource = new LinkedHashMap<>();
      sources.forEach(source -> resultsBySource.put(source, results.next()));
      return resultsBySource;
    } catch (DocfedException e) {
      throw e.getCode() == ErrorCode.OVERLOADED || e.getCode() == ErrorCode.VERSION_CONFLICT
          ? new ConflictException(e)
          : e;
    }
  }

  private <R> CompletableFuture<R> send(Source source, OwnerCall<R> call) {
    return context
        .writer()
        .callOwnerDatabase(source, call, Deadline.after(PageFetcher.CALL_TIMEOUT));
  }

  void recordCommit() {
    isCommitted = true;
  }

  /** Does not wait. A source that misses the call asks the log after a few seconds. */
  @Override
  public void close() {
    OwnerCall.Finish finish = new OwnerCall.Finish(attemptId, isCommitted);
    participants.forEach(
        (source, lastCall) -> {
          CompletableFuture<?> _ =
              lastCall.handle((_, _) -> true).thenCompose(_ -> send(source, finish));
        });
    participants.clear();
  }
}
