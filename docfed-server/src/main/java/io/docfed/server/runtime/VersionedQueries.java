package io.docfed.server.runtime;

import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.query.QueryService;
import io.docfed.mediator.query.QuerySummary;
import io.docfed.mediator.query.ResultColumn;
import io.docfed.mediator.query.StatementDescription;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DefinitionChanges;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.DefinitionChangedException;
import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.JsonSink;
import io.docfed.model.schema.DataType;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs each query on the current runtime. A query that a change of the definition fails before its
 * first row runs again on the next one.
 */
public final class VersionedQueries implements QueryService {
  private final RuntimeHolder runtimes;

  public VersionedQueries(RuntimeHolder runtimes) {
    this.runtimes = runtimes;
  }

  @Override
  public StatementDescription describe(
      String sql, List<@Nullable DataType> parameterTypes, Principal user) {
    return runtimes.getCurrent().mediator().getQueries().describe(sql, parameterTypes, user);
  }

  @Override
  public QueryResult execute(QueryRequest request, Principal user, QueryContext context) {
    return startPage(context, queries -> queries.execute(request, user, context));
  }

  @Override
  public QueryRequest decodeCursor(String cursor, Principal user) {
    return runtimes.getCurrent().mediator().getQueries().decodeCursor(cursor, user);
  }

  @Override
  public QueryResult resume(String cursor, Principal user, QueryContext context) {
    return startPage(context, queries -> queries.resume(cursor, user, context));
  }

  @Override
  public AssembledDocument getDocument(
      DocumentId id, @Nullable Long snapshot, Principal user, QueryContext context) {
    return runtimes.callWithRetry(
        context.getDeadline(),
        runtime -> runtime.mediator().getQueries().getDocument(id, snapshot, user, context));
  }

  private QueryResult startPage(QueryContext context, Function<QueryService, QueryResult> starter) {
    return runtimes.callWithRetry(
        context.getDeadline(),
        runtime ->
            readFirstRow(
                starter.apply(runtime.mediator().getQueries()), runtime.mediator().commitLog()));
  }

  /** Throws only a failure that is worth a retry. Any other belongs to the result's first row. */
  private static QueryResult readFirstRow(QueryResult result, CommitLog log) {
    try {
      boolean hasRow = result.next();
      return new StartedResult(result, () -> hasRow);
    } catch (RuntimeException | Error e) {
      DefinitionChangedException change =
          e instanceof DocfedException failure ? DefinitionChanges.findChange(log, failure) : null;
      if (change != null) {
        result.close();
        throw change;
      }
      return new StartedResult(
          result,
          () -> {
            throw e;
          });
    }
  }

  /** A result that repeats the outcome of a {@link #next} that has already run. */
  private static final class StartedResult implements QueryResult {
    private final QueryResult result;
    private @Nullable BooleanSupplier firstOutcome;

    StartedResult(QueryResult result, BooleanSupplier firstOutcome) {
      this.result = result;
      this.firstOutcome = firstOutcome;
    }

    @Override
    public boolean next() {
      BooleanSupplier outcome = firstOutcome;
      firstOutcome = null;
      return outcome == null ? result.next() : outcome.getAsBoolean();
    }

    @Override
    public List<ResultColumn> getColumns() {
      return result.getColumns();
    }

    @Override
    public void writeRow(JsonSink sink) {
      result.writeRow(sink);
    }

    @Override
    public @Nullable Object getValue(int columnIndex) {
      return result.getValue(columnIndex);
    }

    @Override
    public QuerySummary getSummary() {
      return result.getSummary();
    }

    @Override
    public void close() {
      result.close();
    }
  }
}
