package io.docfed.capture.amendment;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.capture.CaptureEnvironment;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import io.docfed.source.capture.ContinuityException;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.source.capture.TablesIdentity;
import io.docfed.source.wire.OwnerCall;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in the amendments of its live source. It starts no thread. Thread-safe. */
public final class OwnerAmendments implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerAmendments.class);

  /** Locks that no prepare has followed by then are released. */
  private static final Duration LOCK_EXPIRY = Duration.ofSeconds(2);

  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration COMPACTION_INTERVAL = Duration.ofSeconds(10);

  private record OpenAttempt(LockedDocument document, long startNanos) {}

  /** Why the session of the registry must resynchronize. */
  private record Discontinuity(@Nullable AttemptRegistry registry, String reason) {}

  /** The mapped tables before a barrier of the registry's session. */
  private record TablesReading(
      AttemptRegistry registry, TablesIdentity tables, CompletableFuture<Boolean> barrier) {}

  /** A prepared attempt. Its future completes when {@link #endPrepare} may be called. */
  public record PendingRelease(
      String attemptId,
      CompletableFuture<Boolean> barrier,
      AttemptRegistry registry,
      Supplier<OwnerCall.StoredChanges> verification) {}

  private final CaptureEnvironment environment;
  private final Map<String, OpenAttempt> openAttempts = new ConcurrentHashMap<>();
  private @Nullable OwnerWriter writer;
  private volatile @Nullable AttemptResolver resolver;

  /** That of the last session that has streamed to an available mirror. */
  private volatile @Nullable AttemptRegistry registry;

  private volatile boolean isStreaming;
  private volatile @Nullable Discontinuity discontinuity;
  private long lastCompactionNanos;
  private @Nullable TablesReading tablesReading;

  public OwnerAmendments(CaptureEnvironment environment) {
    this.environment = environment;
    lastCompactionNanos = environment.clock().getAsLong();
  }

  /** A source without amendments never opens it. */
  public synchronized OwnerWriter getWriter() {
    if (writer == null) {
      writer = environment.database().openWriter();
    }
    return writer;
  }

  /** Returns the resolver for the cluster id of the log's checkpoint, which never changes. */
  @CanIgnoreReturnValue
  public synchronized AttemptResolver bindCluster(long clusterId) {
    if (resolver == null) {
      resolver = new AttemptResolver(environment, this::getWriter, clusterId);
    }
    return resolver;
  }

  /** Follows {@link #bindCluster}. */
  public Reconciler createReconciler() {
    return new Reconciler(environment, this::getWriter, requireNonNull(resolver));
  }

  /** Accepts calls, until {@link #endSession}. */
  public void beginSession(AttemptRegistry sessionRegistry) {
    Discontinuity found = discontinuity;
    if (found != null && sessionRegistry.equals(found.registry())) {
      throw new ContinuityException(found.reason());
    }
    registry = sessionRegistry;
    isStreaming = true;
  }

  /** Returns that of the session that accepts calls, or null. */
  public @Nullable AttemptRegistry findStreamingRegistry() {
    return isStreaming ? registry : null;
  }

  /** Makes the next {@link #beginSession} of the registry's session throw. */
  public void requestResynchronization(@Nullable AttemptRegistry sessionRegistry, String reason) {
    discontinuity = new Discontinuity(sessionRegistry, reason);
  }

  public void endSession(AttemptRegistry sessionRegistry) {
    isStreaming = false;
    sessionRegistry.close(createUnreachable("capture of its database was interrupted"));
  }

  /** Returns the encoded response. */
  public byte[] serveCall(OwnerCall<?> call) {
    if (call instanceof OwnerCall.Finish(String attemptId, boolean isCommitted)) {
      return finishAttempt(attemptId, isCommitted)
          ? OwnerCall.encodeResponse(new byte[0])
          : OwnerCall.encodeRefusal();
    }
    if (call instanceof OwnerCall.Reconcile decision && resolver != null) {
      return OwnerCall.encodeResponse(
          Codecs.encode(createReconciler().applyDecision(decision)::write));
    }
    if (!isStreaming) {
      return OwnerCall.encodeRefusal();
    }
    if (!(call instanceof OwnerCall.PassBarrier) && !environment.source().hasPreparedWrites()) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST, "source " + environment.source() + " lacks amendments: true");
    }
    return OwnerCall.encodeResponse(runCall(call));
  }

  private byte[] runCall(OwnerCall<?> call) {
    ByteWriter output = new ByteWriter();
    switch (call) {
      case OwnerCall.PassBarrier(DocumentId id) -> awaitBarrier(requestBarrier(id));
      case OwnerCall.LockRows lock -> {
        return OwnerCall.LockRows.encodeResult(lockRows(lock));
      }
      case OwnerCall.Prepare prepare -> endPrepare(beginPrepare(prepare)).write(output);
      case OwnerCall.CheckChanges(List<DocumentChange> changes) ->
          checkChanges(changes).write(output);
      case OwnerCall.ListAffectedData query ->
          Codecs.writeList(output, listAffectedData(query), UnmappedData::write);
      case OwnerCall.ListWriteRules _ ->
          Codecs.writeList(output, getWriter().listWriteRules(), WriteRule::write);
      case OwnerCall.Finish _, OwnerCall.Reconcile _ ->
          throw new IllegalArgumentException(call + " needs no session");
    }
    return output.toByteArray();
  }

  /** Returns a future that completes when {@link OwnerCall.PassBarrier} does. */
  public CompletableFuture<Boolean> requestBarrier(DocumentId id) {
    return requireNonNull(registry).requestBarrier(id);
  }

  public boolean isStreaming() {
    return isStreaming;
  }

  private LockedDocument beginTransaction(DocumentId id) {
    return new LockedDocument(environment, id, getWriter().beginTransaction(id));
  }

  private LockedDocument beginAttempt(String attemptId, DocumentId id) {
    return new LockedDocument(
        environment,
        id,
        getWriter()
            .beginNamedTransaction(id, requireNonNull(resolver).formatTransactionName(attemptId)));
  }

  /** Replaces the attempt's earlier locks, if it has any. */
  public SortedMap<RowKey, Row> lockRows(OwnerCall.LockRows call) {
    Optional.ofNullable(openAttempts.remove(call.attemptId()))
        .ifPresent(open -> open.document().close());
    LockedDocument document = beginAttempt(call.attemptId(), call.selection().id());
    try {
      SortedMap<RowKey, Row> rows = document.lockRows(call.selection());
      openAttempts.put(
          call.attemptId(), new OpenAttempt(document, environment.clock().getAsLong()));
      return rows;
    } catch (RuntimeException e) {
      document.close();
      throw e;
    }
  }

  public PendingRelease beginPrepare(OwnerCall.Prepare call) {
    AttemptRegistry session = requireNonNull(registry);
    AttemptResolver names = requireNonNull(resolver);
    String attemptId = call.attemptId();
    OpenAttempt open = openAttempts.remove(attemptId);
    if (open == null && call.needsEarlierLocks()) {
      throw new DocfedException(
          ErrorCode.OVERLOADED,
          "the amendment's locks at source " + environment.source() + " have expired");
    }
    DocumentId id = call.changes().getFirst().id();
    boolean insertsHeader =
        call.changes().stream()
                .flatMap(change -> change.rows().stream())
                .anyMatch(row -> row.fragmentIndex() == Schema.HEADER_INDEX && row.before() == null)
            && environment.source().views().getFirst().listsAllDocuments();
    if (insertsHeader) {
      session.watchEmptyDocument(attemptId, id);
    }
    try (LockedDocument document = open == null ? beginAttempt(attemptId, id) : open.document()) {
      if (call.records().stream()
          .noneMatch(amendment -> amendment.info().kind() == AmendmentInfo.Kind.CREATE)) {
        document.markExistingDocument();
      }
      List<DocumentChange> stored = call.changes().stream().map(document::writeChange).toList();
      document.prepare(
          names,
          attemptId,
          stored.stream().anyMatch(change -> !change.rows().isEmpty()),
          call.records());
      return new PendingRelease(
          attemptId,
          session.addPrepared(attemptId, document.getSelection(), environment.clock().getAsLong()),
          session,
          () ->
              document.verifyMirror(
                  stored,
                  (insertsHeader && !session.endWatch(attemptId))
                      || session.mayHaveInvalidRow(document.getSelection())));
    } catch (RuntimeException e) {
      session.endWatch(attemptId);
      throw e;
    }
  }

  /** Waits for the release. Only after its result may the mediator commit the attempt. */
  public OwnerCall.StoredChanges endPrepare(PendingRelease pending) {
    try {
      awaitBarrier(pending.barrier());
      if (!pending.registry().isReleased(pending.attemptId())) {
        throw createUnreachable("the amendment's prepared transaction has been aborted");
      }
      return pending.verification().get();
    } catch (DocfedException e) {
      pending.registry().endWatch(pending.attemptId());
      runOrLog(() -> resolveAttempt(pending.attemptId(), pending.registry()));
      throw e;
    }
  }

  private void awaitBarrier(CompletableFuture<Boolean> barrier) {
    try {
      var _ = Deadline.after(BARRIER_TIMEOUT).await(barrier);
    } catch (DocfedException e) {
      throw e.getCode() == ErrorCode.TIMEOUT
          ? createUnreachable(
              "its mirror has not caught up with its database within %d s"
                  .formatted(BARRIER_TIMEOUT.toSeconds()))
          : e;
    }
  }

  /** Returns false if the attempt is not this node's. */
  public boolean finishAttempt(String attemptId, boolean isCommitted) {
    OpenAttempt open = openAttempts.remove(attemptId);
    AttemptRegistry session = registry;
    if (open != null) {
      open.document().close();
      return true;
    }
    if (session == null || !session.isUndecided(attemptId)) {
      return isStreaming;
    }
    if (isCommitted) {
      requireNonNull(resolver).finishAttempt(attemptId, true, session);
    } else {
      resolveAttempt(attemptId, session);
    }
    return true;
  }

  private void resolveAttempt(String attemptId, AttemptRegistry session) {
    AttemptResolver bound = requireNonNull(resolver);
    bound.finishAttempt(
        attemptId, !session.tryWithdraw(attemptId) && bound.decideOutcome(attemptId), session);
  }

  /**
   * The amendment will compute its changes from the locked rows, so outdated ones prove nothing.
   */
  private OwnerCall.StoredChanges checkChanges(List<DocumentChange> changes) {
    try (LockedDocument document = beginTransaction(changes.getFirst().id())) {
      return document.writeChanges(changes);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.VERSION_CONFLICT) {
        throw e;
      }
      return new OwnerCall.StoredChanges(changes, false);
    }
  }

  private List<UnmappedData> listAffectedData(OwnerCall.ListAffectedData call) {
    OpenAttempt open = openAttempts.get(call.attemptId());
    if (open != null) {
      return open.document().checkMove(call.change());
    }
    try (LockedDocument document = beginTransaction(call.change().id())) {
      return document.listAffectedData(call.change());
    }
  }

  /**
   * Ends the attempts whose mediators have not, and compacts the ledger. Call it about once a
   * second, in every state.
   */
  public void expireAttempts() {
    expireAttempts(LOCK_EXPIRY, AttemptResolver.DECISION_TIMEOUT);
    runOrLog(() -> getWriter().markInUse());
    AttemptResolver bound = resolver;
    if (bound != null) {
      runOrLog(() -> bound.resolveAbandonedAttempts(registry));
    }
    long nanos = environment.clock().getAsLong();
    if (isStreaming && nanos - lastCompactionNanos >= COMPACTION_INTERVAL.toNanos()) {
      lastCompactionNanos = nanos;
      runOrLog(createReconciler()::compactLedger);
      runOrLog(this::renewTablesMarker);
    }
  }

  /** The session has had an interval to notice DDL that its stream lacks. */
  private void renewTablesMarker() {
    AttemptRegistry session = requireNonNull(registry);
    TablesReading earlier = tablesReading;
    TablesIdentity tables = getWriter().identifyTables();
    if (earlier != null
        && earlier.registry().equals(session)
        && earlier.tables().equals(tables)
        && earlier.barrier().state() == Future.State.SUCCESS) {
      createReconciler().getRevertedAttempts().renewMarker(tables);
    }
    tablesReading = new TablesReading(session, tables, session.requestBarrier(null));
  }

  private void expireAttempts(Duration lockExpiry, Duration decisionTimeout) {
    long nanos = environment.clock().getAsLong();
    openAttempts.forEach(
        (attemptId, open) -> {
          if (nanos - open.startNanos() >= lockExpiry.toNanos()
              && openAttempts.remove(attemptId, open)) {
            open.document().close();
          }
        });
    AttemptRegistry session = registry;
    if (session != null) {
      runOrLog(
          () ->
              session
                  .listUnfinished(nanos - decisionTimeout.toNanos())
                  .forEach(attemptId -> resolveAttempt(attemptId, session)));
    }
  }

  private void runOrLog(Runnable action) {
    try {
      action.run();
    } catch (DocfedException e) {
      LOG.debug(
          "Cannot clean up after the amendments of {} yet: {}",
          environment.source(),
          e.getMessage());
    }
  }

  private DocfedException createUnreachable(String reason) {
    return DocfedException.createSourceUnreachable(List.of(environment.source().name()), reason);
  }

  /** Leaves no lock in the database, if the log can still decide. */
  @Override
  public void close() {
    isStreaming = false;
    expireAttempts(Duration.ZERO, Duration.ZERO);
    synchronized (this) {
      if (writer != null) {
        writer.close();
      }
    }
  }
}
