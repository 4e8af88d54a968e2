package io.docfed.mediator.alert;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitsExpiredException;
import io.docfed.commitlog.LogDivergedException;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.LogPosition;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.feed.CommitBatch;
import io.docfed.mediator.feed.DocumentState;
import io.docfed.mediator.feed.FeedContext;
import io.docfed.mediator.feed.PastDocument;
import io.docfed.mediator.feed.PastReader;
import io.docfed.mediator.query.FilterCompiler;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.EvaluationContext;
import io.docfed.model.expression.Interpreter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.DocumentData;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates each search on each changed document, before and after every commit. */
public final class CommitMatcher implements SearchMatcher {
  private static final int MAX_BATCH_DOCUMENTS = 4096;

  /** A larger import or transaction of an owner resynchronizes all searches. */
  private static final int MAX_BULK_DOCUMENTS = 1_000_000;

  /** Beyond the retained snapshots, each document costs several calls to the log. */
  private static final int MAX_REWOUND_COMMITS = 100_000;

  private static final Duration READ_TIMEOUT = Duration.ofMinutes(10);

  /** The searches that a document has not passed after this time are resynchronized instead. */
  private static final Duration DOCUMENT_TIMEOUT = Duration.ofSeconds(5);

  private final FeedContext feed;
  private final FilterCompiler compiler;
  private final SearchIndex index;

  public CommitMatcher(FeedContext feed, FilterCompiler compiler) {
    this.feed = feed;
    this.compiler = compiler;
    index = new SearchIndex(feed.federation());
  }

  /** Throws the reason why the query cannot be a saved search under the policy. */
  @CanIgnoreReturnValue
  public FilterCompiler.Filter compileSearch(QueryRequest query, AccessPolicy policy) {
    FilterCompiler.Filter filter = compiler.compileFilter(query, policy);
    List<String> sourceNames = feed.listUnversionedInputs(filter.expression(), filter.slots());
    if (!sourceNames.isEmpty()) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY,
          "a saved search cannot depend on the read-only sources %s, whose changes are unknown"
              .formatted(sourceNames));
    }
    return filter;
  }

  @Override
  public @Nullable String putSearch(SavedSearch search, AccessPolicy policy) {
    index.removeSearch(search.id());
    try {
      index.addSearch(search, compileSearch(search.query(), policy));
      return null;
    } catch (DocfedException e) {
      return e.getMessage();
    }
  }

  @Override
  public void removeSearch(SavedSearch search) {
    index.removeSearch(search.id());
  }

  @Override
  public Batch readBatch(long afterNumber, Deadline deadline) {
    CommitLog log = feed.log();
    LogHead known = log.getKnownHead();
    try {
      if (known.horizon() - afterNumber <= MAX_REWOUND_COMMITS
          || isBeforeGap(afterNumber, deadline)) {
        return new Commits(
            CommitBatch.read(log, afterNumber, deadline).limitDocuments(MAX_BATCH_DOCUMENTS),
            deadline);
      }
    } catch (CommitsExpiredException | LogDivergedException e) {
      return new Gap(log.readSnapshot(deadline).number(), "the log no longer has all changes");
    }
    return new Gap(known.position().number(), "the searches have not been evaluated for too long");
  }

  /** A restore skips numbers, which are no backlog. */
  private boolean isBeforeGap(long number, Deadline deadline) {
    return !feed.log()
        .containsPosition(LogPosition.createUnverified(number + MAX_REWOUND_COMMITS), deadline);
  }

  private record Gap(long endNumber, String reason) implements Batch {
    @Override
    public long getEndNumber() {
      return endNumber;
    }

    @Override
    public boolean hasMore() {
      return false;
    }

    @Override
    public void findAlerts(Sink sink) {
      sink.requireResynchronization(reason);
    }
  }

  private final class Commits implements Batch {
    private final CommitBatch batch;
    private final Deadline lifetime;

    Commits(CommitBatch batch, Deadline lifetime) {
      this.batch = batch;
      this.lifetime = lifetime;
    }

    @Override
    public long getEndNumber() {
      return batch.endNumber();
    }

    @Override
    public boolean hasMore() {
      return batch.hasMore();
    }

    @Override
    public void findAlerts(Sink sink) {
      if (index.isEmpty()) {
        return;
      }
      Deadline deadline = Deadline.after(READ_TIMEOUT);
      Runnable canceller = deadline::cancel;
      lifetime.addCancelListener(canceller);
      try {
        visitChanges(
            new PastReader(feed, index.getReadFields(), QueryContext.createUnlimited(deadline)),
            sink,
            deadline);
      } finally {
        lifetime.removeCancelListener(canceller);
      }
    }

    private void visitChanges(PastReader reader, Sink sink, Deadline deadline) {
      Commit bulk = batch.findBulkCommit();
      if (bulk != null) {
        List<DocumentId> ids = batch.listBulkIds(feed.log(), MAX_BULK_DOCUMENTS, deadline);
        if (ids == null) {
          sink.requireResynchronization(
              "a source has been rebaselined, or many documents have changed at once");
        } else {
          reader.visitBulkCommit(
              batch,
              ids,
              (id, _, before, after) ->
                  evaluateChange(
                      new Change(id, bulk.getNumber(), bulk.time(), ChangedRows.ALL),
                      before,
                      after,
                      sink));
        }
        return;
      }
      for (Commit commit : batch.commits()) {
        if (commit instanceof Commit.DefinitionChange change && feed.changesDocuments(change)) {
          sink.requireResynchronization("the schema or the sources have changed");
        }
      }
      IdentityHashMap<Commit.Amendment, Change> changes = new IdentityHashMap<>();
      List<Commit.Amendment> relevant = new ArrayList<>();
      for (Commit.Amendment amendment : batch.listAmendments()) {
        ChangedRows rows = ChangedRows.read(feed.federation().getSchema(), amendment);
        if (rows.changesAny(index.getReadFields())) {
          relevant.add(amendment);
          changes.put(
              amendment,
              new Change(amendment.documentId(), amendment.getNumber(), amendment.time(), rows));
        }
      }
      reader.visitAmendments(
          batch,
          relevant,
          (_, amendment, before, after) ->
              evaluateChange(requireNonNull(changes.get(amendment)), before, after, sink));
    }
  }

  private record Change(DocumentId id, long snapshot, Instant time, ChangedRows rows) {}

  private void evaluateChange(Change change, DocumentState before, DocumentState after, Sink sink) {
    sink.reportProgress();
    if (before instanceof DocumentState.Unknown || after instanceof DocumentState.Unknown) {
      sink.requireResynchronization("a changed document could not be read");
      return;
    }
    List<DocumentData> versions =
        Stream.of(before, after)
            .filter(PastDocument.class::isInstance)
            .map(DocumentData.class::cast)
            .toList();
    Deadline deadline = Deadline.after(DOCUMENT_TIMEOUT);
    for (SearchIndex.Entry entry : index.findCandidates(versions, change.rows())) {
      Alert alert = evaluateSearch(entry, change, before, after, deadline);
      if (alert != null) {
        sink.addAlert(entry.search, alert);
      }
      sink.reportProgress();
    }
  }

  private static @Nullable Alert evaluateSearch(
      SearchIndex.Entry entry,
      Change change,
      DocumentState before,
      DocumentState after,
      Deadline deadline) {
    String searchId = entry.search.id();
    try {
      deadline.check();
      EvaluationContext context = new EvaluationContext(entry.filter.slots(), deadline);
      boolean isMatch = isMatch(entry, after, context);
      if (isMatch == isMatch(entry, before, context)) {
        return null;
      }
      Alert.Event event = isMatch ? Alert.Event.STARTED_MATCHING : Alert.Event.STOPPED_MATCHING;
      return new Alert(event, searchId, change.id(), change.snapshot(), change.time(), "");
    } catch (DocfedException e) {
      return switch (e.getCode()) {
        case INVALID_QUERY, INVALID_REQUEST, UNSUPPORTED_QUERY, LIMIT_EXCEEDED ->
            isVisible(entry, before) || isVisible(entry, after)
                ? new Alert(
                    Alert.Event.ERROR,
                    searchId,
                    change.id(),
                    change.snapshot(),
                    change.time(),
                    "the search has failed on this document")
                : null;
        case TIMEOUT ->
            Alert.createResynchronization(
                searchId, change.snapshot(), change.time(), "a document took too long to evaluate");
        default -> throw e;
      };
    }
  }

  private static boolean isVisible(SearchIndex.Entry entry, DocumentState state) {
    try {
      return state instanceof PastDocument document && entry.filter.access().permits(document);
    } catch (DocfedException _) {
      // A row filter that fails is not true.
      return false;
    }
  }

  private static boolean isMatch(
      SearchIndex.Entry entry, DocumentState state, EvaluationContext context) {
    if (!(state instanceof PastDocument document)) {
      return false;
    }
    context.setDocument(document);
    return Interpreter.isTrue(entry.filter.expression(), context);
  }
}
