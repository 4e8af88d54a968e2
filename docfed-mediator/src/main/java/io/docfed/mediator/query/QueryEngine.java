package io.docfed.mediator.query;

import com.google.common.base.Suppliers;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.operator.SpillSettings;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentReader;
import io.docfed.mediator.read.DocumentReaderFactory;
import io.docfed.mediator.read.PlanStep;
import io.docfed.mediator.read.Projection;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ReaderOptions;
import io.docfed.mediator.read.Scan;
import io.docfed.mediator.read.WaitTimes;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.Snapshot;
import io.docfed.model.expression.ComparisonOperator;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.Expression.Comparison;
import io.docfed.model.expression.Expression.Identity;
import io.docfed.model.expression.Expression.Parameter;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Order;
import io.docfed.planner.logical.Expressions;
import io.docfed.planner.sql.AnalyzedStatement;
import io.docfed.planner.sql.DocumentAccess;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The query service of one mediator. */
public final class QueryEngine implements QueryService {
  private static final QuerySummary.Stats REDACTED_STATS =
      new QuerySummary.Stats(0, 0, List.of(), null);

  private final DocumentReaderFactory readers;
  private final SnapshotProvider snapshots;
  private final PlanCache plans;
  private final CursorCodec cursors;
  private final SpillSettings spillSettings;
  private final ResultSpools spools;

  /** The secret signs cursors, and must be the same on all mediators of a federation. */
  public QueryEngine(
      Schema schema,
      DocumentReaderFactory readers,
      SnapshotProvider snapshots,
      byte[] secret,
      SpillSettings spillSettings) {
    this.readers = readers;
    this.snapshots = snapshots;
    this.plans = new PlanCache(schema, readers.getPartitioningFields());
    this.cursors = new CursorCodec(secret);
    this.spillSettings = spillSettings;
    this.spools = new ResultSpools(spillSettings.directory());
  }

  public QueryEngine(
      Schema schema,
      DocumentReaderFactory readers,
      SnapshotProvider snapshots,
      byte[] secret,
      Path spillDirectory) {
    this(schema, readers, snapshots, secret, SpillSettings.createDefault(spillDirectory));
  }

  @Override
  public StatementDescription describe(
      String sql, List<@Nullable DataType> parameterTypes, Principal user) {
    PlanCache.Entry entry = plans.get(sql, parameterTypes, user.policy());
    boolean isExplain = entry.statement().analysis().mode() != AnalyzedStatement.Mode.EXECUTE;
    return new StatementDescription(
        entry.getParameterTypes(),
        isExplain ? ExplainResult.COLUMNS : entry.statement().query().getColumns(),
        entry.statement().analysis().combinesHeadersOrDocuments());
  }

  @Override
  public QueryResult execute(QueryRequest request, Principal user, QueryContext context) {
    return startPage(
        request.time().now() == null ? request.withCurrentTime(Instant.now()) : request,
        null,
        user,
        context);
  }

  @Override
  public QueryRequest decodeCursor(String cursor, Principal user) {
    return cursors.decode(cursor, user).request();
  }

  @Override
  public QueryResult resume(String cursorText, Principal user, QueryContext context) {
    Cursor cursor = cursors.decode(cursorText, user);
    if (cursor.schemaHash() != Cursor.hashSchema(plans.getAccess(user.policy()).getSchema())) {
      throw new DocfedException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "the cursor was issued with another version of the schema; run the query again");
    }
    if (!snapshots.containsPosition(cursor.logPosition(), context.getDeadline())) {
      throw new DocfedException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "the cluster was restored from a backup after the cursor was issued; run the query again");
    }
    context.recordUnreachable(cursor.unreachableSources());
    context.excludeShards(cursor.excludedShards());
    context.getFreshness().setEarlierStaleSources(cursor.staleSources());
    return startPage(cursor.request(), cursor.position(), user, context);
  }

  @Override
  public AssembledDocument getDocument(
      DocumentId id, @Nullable Long snapshot, Principal user, QueryContext context) {
    DocumentAccess access = plans.getAccess(user.policy());
    try {
      return readDocument(id, snapshot, access, context);
    } catch (DocfedException e) {
      throw access.redactFailure(e);
    }
  }

  private AssembledDocument readDocument(
      DocumentId id, @Nullable Long snapshot, DocumentAccess access, QueryContext context) {
    Schema schema = access.getSchema();
    DocumentReader reader =
        readers.open(
            context,
            readSnapshot(snapshot, context),
            new ReaderOptions(
                new Object[] {id.getStoredValue()}, false, true, false, access.getRowFilter()));
    Projection projection = PreparedQuery.projectWholeDocument(access);
    Iterator<AssembledDocument> documents;
    if (access.restrictsRows()) {
      // A scan applies the row filter before the fetch, so a hidden document behaves as an absent
      // one.
      DataType type = schema.identityType();
      Expression hasId =
          new Comparison(ComparisonOperator.EQUAL, new Identity(type), new Parameter(0, type));
      documents =
          reader.scan(
              new Scan(
                  Expressions.and(access.getRowFilter(), hasId),
                  Order.IDENTITY_DESCENDING,
                  null,
                  1,
                  projection));
    } else {
      documents = reader.fetch(List.of(id), projection, Expression.TRUE);
    }
    if (!documents.hasNext()) {
      throw new DocfedException(
          ErrorCode.NOT_FOUND,
          schema.name() + " has no document with " + schema.identityName() + " " + id);
    }
    return documents.next();
  }

  private QueryResult startPage(
      QueryRequest original,
      Cursor.@Nullable Position position,
      Principal user,
      QueryContext context) {
    return startPage(original, position, null, user, context);
  }

  /** The page reads knownSnapshot unless that is null. */
  private QueryResult startPage(
      QueryRequest original,
      Cursor.@Nullable Position position,
      @Nullable Snapshot knownSnapshot,
      Principal user,
      QueryContext context) {
    OperatorContext operators =
        new OperatorContext(context, spillSettings, original.allowPartial());
    try {
      return operators
          .getMeter()
          .runMetered(() -> openPage(original, position, knownSnapshot, user, context, operators));
    } catch (DocfedException e) {
      throw e.getCode() == ErrorCode.INVALID_QUERY
          ? plans.getAccess(user.policy()).redactFailure(e)
          : e;
    }
  }

  private QueryResult openPage(
      QueryRequest original,
      Cursor.@Nullable Position position,
      @Nullable Snapshot knownSnapshot,
      Principal user,
      QueryContext context,
      OperatorContext operators) {
    long startNanos = System.nanoTime();
    List<@Nullable DataType> types =
        original.parameterTypes().isEmpty()
            ? PlanCache.getLiteralTypes(original.parameters())
            : original.parameterTypes();
    PlanCache.Entry entry = plans.get(original.sql(), types, user.policy());
    CompiledStatement statement = entry.statement();
    if (position != null
        && position.lastSortKey() != null
        && position.lastSortKey().length != statement.analysis().plan().sortKeys().size()) {
      throw CursorCodec.createInvalidError();
    }
    @Nullable Object[] slots = entry.bind(original.parameters(), original.time());
    AnalyzedStatement.Mode mode = statement.analysis().mode();
    boolean isAnalyze = mode == AnalyzedStatement.Mode.EXPLAIN_ANALYZE;
    boolean isTraced = isAnalyze && !statement.query().getAccess().restrictsRows();
    QueryRequest request =
        mode == AnalyzedStatement.Mode.EXECUTE
            ? original
            : original.withPageSize(QueryRequest.UNPAGED);
    if (request.allowPartial() && statement.needsAllSources()) {
      request = request.withAllowPartial(false);
      operators.forbidPartial();
    }
    EarlyRead early =
        knownSnapshot == null
                && request.snapshot() == null
                && request.useViews()
                && !original.allowPartial()
                && statement.isOrderedSearch()
            ? snapshots.tryStartEarlyRead(context.getDeadline())
            : null;
    Snapshot snapshot = early == null ? knownSnapshot : early.getEarlySnapshot();
    if (snapshot == null) {
      snapshot = readSnapshot(request.snapshot(), context);
    } else {
      context.recordSnapshot(snapshot.number());
    }
    QueryReaders pageReaders =
        new QueryReaders(readers, context, snapshot, request.useViews(), isTraced);
    StatementBinder binder = new StatementBinder(statement, request, pageReaders, operators, slots);
    if (statement.isSpooled()
        && request.pageSize() != QueryRequest.UNPAGED
        && !request.allowPartial()) {
      PreparedQuery unbound = statement.query();
      DocumentReader fetcher = pageReaders.open(unbound, slots, false, operators);
      if (SpooledPages.canShowDocuments(unbound, fetcher)) {
        PageSource spooled =
            new SpooledPages(
                spools,
                ResultSpools.createKey(request, snapshot, user),
                unbound,
                binder::bind,
                request,
                position,
                context,
                new Pipeline.Environment(fetcher, pageReaders, operators, slots));
        return new PageResult(
            unbound,
            request,
            spooled,
            operators,
            createSummarizer(spooled, Suppliers.ofInstance(snapshot), user, context));
      }
    }
    PreparedQuery query = binder.bind();
    DocumentReader reader = pageReaders.open(query, slots, request.allowPartial(), operators);
    PageSequence pages =
        new PageSequence(
            query,
            request,
            position,
            findUnversionedSlots(statement, context),
            context,
            new Pipeline.Environment(reader, pageReaders, operators, slots));
    PageResult page =
        new PageResult(
            query,
            request,
            pages,
            operators,
            createSummarizer(
                pages,
                early == null ? Suppliers.ofInstance(snapshot) : early::awaitCurrentSnapshot,
                user,
                context));
    if (early != null
        && !confirmEarlyPage(early, page, new FilterMatcher(readers, query, slots), context)) {
      return startPage(original, position, early.awaitCurrentSnapshot(), user, context);
    }
    if (mode == AnalyzedStatement.Mode.EXECUTE) {
      return page;
    }
    try (page) {
      QueryPlan.Execution execution = null;
      PlanStep root = new PlanDescriber(pages.getPipeline()).describeStatement(binder.getSteps());
      if (isAnalyze) {
        long rowCount = ExplainResult.consume(page);
        execution =
            new QueryPlan.Execution(
                rowCount, (System.nanoTime() - startNanos) / 1e6, pageReaders.getTrace());
      }
      return new ExplainResult(new QueryPlan(root, execution), page.getSummary());
    }
  }

  /** Computes the first row, and closes the page unless it holds at the current snapshot too. */
  private static boolean confirmEarlyPage(
      EarlyRead early, PageResult page, EarlyRead.Matcher matcher, QueryContext context) {
    boolean isConfirmed = false;
    try {
      Supplier<Boolean> validation = early.startValidation(matcher);
      DocfedException failure = page.prefetchRow();
      long startNanos = System.nanoTime();
      isConfirmed =
          validation.get() && (failure == null || failure.getCode() != ErrorCode.SNAPSHOT_EXPIRED);
      context.getWaitTimes().recordWait(WaitTimes.Cause.COMMIT_LOG, startNanos);
      return isConfirmed;
    } finally {
      if (!isConfirmed) {
        page.close();
      }
    }
  }

  private PageResult.Summarizer createSummarizer(
      PageSource pages, Supplier<Snapshot> shownSnapshot, Principal user, QueryContext context) {
    return (rowCount, lastSortKey) -> {
      Snapshot snapshot = shownSnapshot.get();
      Cursor next =
          pages.createCursor(rowCount, lastSortKey, snapshot, snapshots::getKnownPosition);
      return summarize(
          snapshot,
          next == null ? null : cursors.encode(next, user),
          plans.getAccess(user.policy()),
          context);
    };
  }

  /** Returns the subqueries' slots, if any of them has read a read-only source. */
  private static Set<Expression> findUnversionedSlots(
      CompiledStatement statement, QueryContext context) {
    Set<Expression> slots = new HashSet<>();
    if (!context.getUnversionedSources().isEmpty()) {
      statement.analysis().subqueries().forEach(subquery -> slots.addAll(subquery.slots()));
    }
    return slots;
  }

  private Snapshot readSnapshot(@Nullable Long number, QueryContext context) {
    long startNanos = System.nanoTime();
    Snapshot snapshot = snapshots.readSnapshot(number, context);
    context.getWaitTimes().recordWait(WaitTimes.Cause.COMMIT_LOG, startNanos);
    context.recordSnapshot(snapshot.number());
    return snapshot;
  }

  private QuerySummary summarize(
      Snapshot snapshot, @Nullable String nextCursor, DocumentAccess access, QueryContext context) {
    return new QuerySummary(
        snapshot.number(),
        context.getUnreachableSources(),
        context.getUnversionedSources(),
        nextCursor,
        access.restrictsRows()
            ? REDACTED_STATS
            : new QuerySummary.Stats(
                context.getSubqueryCount(),
                context.getBytesFromSources(),
                context.getSourcesContacted(),
                context.getWaitTimes()),
        null);
  }
}
