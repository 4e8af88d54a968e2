package io.docfed.mediator.alert;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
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
import io.docfed.model.expression.WorkMeter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.memory.HeapShare;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.DocumentData;
import io.docfed.planner.sql.DocumentAccess;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** Counts work and not time, so that a busy mediator suspends no search that another accepted. */
  private static final int MAX_COMPILATION_SLICES = 1000;

  private final FeedContext feed;
  private final FilterCompiler compiler;
  private final SearchIndex index;
  private final EvaluationBudget budget = new EvaluationBudget(System::nanoTime);
  private final Cache<SearchIndex.Entry, CompiledSearch> largeSearches =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .softValues()
          .maximumWeight(HeapShare.COMPILED_SEARCHES.getMaxBytes())
          .weigher(
              (SearchIndex.Entry _, CompiledSearch search) ->
                  Ints.saturatedCast(search.byteCount()))
          .build();

  public CommitMatcher(FeedContext feed, FilterCompiler compiler) {
    this.feed = feed;
    this.compiler = compiler;
    index = new SearchIndex(feed.federation());
  }

  /** Throws the reason why the query cannot be a saved search under the policy. */
  public void checkSearch(QueryRequest query, AccessPolicy policy) {
    var _ = compileWithinLimits(query, policy);
  }

  private CompiledSearch compileWithinLimits(QueryRequest query, AccessPolicy policy) {
    int[] sliceCount = {0};
    Runnable workLimit =
        () -> {
          if (++sliceCount[0] > MAX_COMPILATION_SLICES) {
            throw new DocfedException(
                ErrorCode.LIMIT_EXCEEDED, "the constants of the search take too long to compute");
          }
        };
    return new WorkMeter(null, workLimit, EvaluationBudget.createMemoryLimit())
        .runMetered(() -> compileSearch(query, policy));
  }

  private CompiledSearch compileSearch(QueryRequest query, AccessPolicy policy) {
    FilterCompiler.Filter filter = compiler.compileFilter(query, policy);
    List<String> sourceNames = feed.listUnversionedInputs(filter.expression(), filter.slots());
    if (!sourceNames.isEmpty()) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY,
          "a saved search cannot depend on the read-only sources %s, whose changes are unknown"
              .formatted(sourceNames));
    }
    return CompiledSearch.create(filter, feed.federation());
  }

  @Override
  public @Nullable String putSearch(SavedSearch search, AccessPolicy policy) {
    index.removeSearch(search.id());
    try {
      index.addSearch(search, policy, compileWithinLimits(search.decodeQuery(), policy));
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
  public long estimateBytes(SavedSearch search) {
    return index.estimateBytes(search.id());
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

    /** The fields that are read of the changed documents. */
    private Set<Field> knownFields = index.getReadFields();

    private final Set<String> resynchronizedSearchIds = new HashSet<>();
    private final Map<Set<Field>, Long> firstSnapshotsByFilterFields = new HashMap<>();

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
        visitChanges(sink, deadline);
      } finally {
        lifetime.removeCancelListener(canceller);
      }
    }

    private void visitChanges(Sink sink, Deadline deadline) {
      QueryContext context = QueryContext.createUnlimited(deadline);
      Commit bulk = batch.findBulkCommit();
      if (bulk != null) {
        List<DocumentId> ids = batch.listBulkIds(feed.log(), MAX_BULK_DOCUMENTS, deadline);
        if (ids == null) {
          sink.requireResynchronization(
              "a source has been rebaselined, or many documents have changed at once");
        } else {
          new PastReader(feed, knownFields, context)
              .visitBulkCommit(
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
      Schema schema = feed.federation().getSchema();
      List<Commit.Amendment> relevant = new ArrayList<>();
      Set<Field> changedFields = new HashSet<>();
      boolean mayChangeAll = false;
      for (Commit.Amendment amendment : batch.listAmendments()) {
        // The rows are decoded again later, because those of a whole batch may not fit the heap.
        ChangedRows rows = ChangedRows.read(schema, amendment);
        Set<Field> fields = rows.findFields();
        if (rows.changesAny(index.getReadFields())) {
          relevant.add(amendment);
          mayChangeAll |= fields == null;
          changedFields.addAll(fields == null ? Set.of() : fields);
        }
      }
      if (!mayChangeAll) {
        // The sources of the other searches need not be reachable.
        knownFields = index.listAffectedReadFields(changedFields);
      }
      new PastReader(feed, knownFields, context)
          .visitAmendments(
              batch,
              relevant,
              (id, amendment, before, after) ->
                  evaluateChange(
                      new Change(
                          id,
                          requireNonNull(amendment).getNumber(),
                          amendment.time(),
                          ChangedRows.read(schema, amendment)),
                      before,
                      after,
                      sink));
    }

    private void evaluateChange(
        Change change, DocumentState before, DocumentState after, Sink sink) {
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
      budget.startChange();
      for (SearchIndex.Entry entry : index.findCandidates(versions, knownFields, change.rows())) {
        long firstSnapshot =
            firstSnapshotsByFilterFields.computeIfAbsent(
                entry.access.getFilterFields(),
                fields -> feed.pastVisibility().findFirstSnapshot(fields, lifetime));
        if (change.snapshot() <= firstSnapshot) {
          resynchronizeSearch(entry.search, "a field of your row filter has been loaded", sink);
          continue;
        }
        try {
          Alert alert =
              budget
                  .createMeter(entry.search.owner(), sink::reportProgress)
                  .runMetered(() -> evaluateSearch(entry, change, before, after));
          if (alert != null) {
            sink.addAlert(entry.search, alert);
          }
        } catch (EvaluationBudget.ExhaustedException _) {
          resynchronizeSearch(entry.search, "a document took too long to evaluate", sink);
        }
        sink.reportProgress();
      }
    }

    /** Names the batch's last commit, whichever document was the cause. */
    private void resynchronizeSearch(SavedSearch search, String reason, Sink sink) {
      if (resynchronizedSearchIds.add(search.id())) {
        sink.addAlert(
            search,
            Alert.createResynchronization(
                search.id(), batch.endNumber(), batch.commits().getLast().time(), reason));
      }
    }
  }

  private record Change(DocumentId id, long snapshot, Instant time, ChangedRows rows) {}

  /** A hidden version is not evaluated, so that neither its errors nor its cost disclose it. */
  private @Nullable Alert evaluateSearch(
      SearchIndex.Entry entry, Change change, DocumentState before, DocumentState after) {
    DocumentData earlier = DocumentState.findVisible(before, entry.access);
    DocumentData later = DocumentState.findVisible(after, entry.access);
    if (earlier == null && later == null) {
      return null;
    }
    String searchId = entry.search.id();
    try {
      FilterCompiler.Filter filter =
          requireNonNullElseGet(
              entry.findFilter(),
              () ->
                  largeSearches
                      .get(entry, _ -> compileSearch(entry.search.decodeQuery(), entry.policy))
                      .filter());
      EvaluationContext context = new EvaluationContext(filter.slots());
      boolean isMatch = isMatch(filter, later, context);
      if (isMatch == isMatch(filter, earlier, context)) {
        return null;
      }
      Alert.Event event = isMatch ? Alert.Event.STARTED_MATCHING : Alert.Event.STOPPED_MATCHING;
      return new Alert(event, searchId, change.id(), change.snapshot(), change.time(), "");
    } catch (DocfedException e) {
      if (!DocumentAccess.isEvaluationError(e)) {
        throw e;
      }
      return new Alert(
          Alert.Event.ERROR,
          searchId,
          change.id(),
          change.snapshot(),
          change.time(),
          "the search has failed on this document");
    }
  }

  private static boolean isMatch(
      FilterCompiler.Filter filter, @Nullable DocumentData document, EvaluationContext context) {
    if (document == null) {
      return false;
    }
    context.setDocument(document);
    return Interpreter.isTrue(filter.expression(), context);
  }
}
