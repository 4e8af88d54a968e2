package io.docfed.server.postgres;

import static java.util.Objects.requireNonNull;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.amendment.TransactionPlan;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.query.QuerySummary;
import io.docfed.mediator.query.ResultColumn;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonSink;
import io.docfed.server.columnar.ColumnarExport;
import io.docfed.server.columnar.ColumnarExports;
import io.docfed.server.columnar.ColumnarFormat;
import io.docfed.server.net.ClientOutput;
import io.docfed.server.postgres.catalog.SessionState;
import io.docfed.server.postgres.catalog.SystemCatalog;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Client;
import io.docfed.server.request.Operation;
import io.netty.channel.Channel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the queries of one session, on the engine or on the system catalog. */
final class QueryRunner {
  private final PostgresProtocol protocol;
  private final Channel channel;
  private final Client client;
  private final BackendWriter writer;
  private final Transaction transaction;
  private final SessionState session;
  private final Supplier<@Nullable String> token;
  private volatile @Nullable ActiveRequest runningRequest;

  QueryRunner(
      PostgresProtocol protocol,
      Channel channel,
      Client client,
      BackendWriter writer,
      Transaction transaction,
      SessionState session,
      Supplier<@Nullable String> token) {
    this.token = token;
    this.protocol = protocol;
    this.channel = channel;
    this.client = client;
    this.writer = writer;
    this.session = session;
    this.transaction = transaction;
  }

  /** Cancels the statement that is running, if any. Thread-safe. */
  void cancel() {
    ActiveRequest request = runningRequest;
    if (request != null) {
      request.cancel();
    }
  }

  /** Catalog queries take their turn like any other, since a client chooses what they cost. */
  private List<List<@Nullable Object>> runOnCatalog(
      Portal portal, Command.Catalog command, Principal user) {
    ActiveRequest request = protocol.tracker.begin(Operation.CATALOG, user, client);
    request.describe(command.sql(), portal.parameters);
    runningRequest = request;
    try {
      QueryContext context = request.start(portal.settings.getTimeoutMillis());
      return context
          .createMeter()
          .runMetered(
              () ->
                  command
                      .query()
                      .execute(
                          new SystemCatalog(protocol.schema.get(), user, session),
                          portal.parameters,
                          context.getDeadline()));
    } catch (RuntimeException e) {
      throw request.recordFailure(e);
    } finally {
      runningRequest = null;
      request.finish();
    }
  }

  /** Sends up to maxRows rows of the portal, and returns how many. */
  long sendRows(Portal portal, long maxRows, boolean[] formats, Principal user) {
    List<Column> columns = requireNonNull(portal.statement.columns());
    return sendRows(
        portal,
        maxRows,
        chunkSender ->
            new DataRowWriter(writer, columns, formats, portal.createEncoder(), chunkSender),
        user);
  }

  private long sendRows(Portal portal, long maxRows, RowWriter.Factory rowWriters, Principal user) {
    if (portal.failed) {
      throw new PostgresException(
          PostgresException.NOT_IN_PREREQUISITE_STATE,
          "the portal cannot be run, because an earlier fetch failed: run the query again");
    } else if (portal.exhausted) {
      return 0;
    }
    long countBefore = portal.sentRowCount;
    portal.failed = true;
    if (portal.statement.command() instanceof Command.Catalog command) {
      sendCatalogRows(portal, command, maxRows, rowWriters, user);
    } else {
      runOnEngine(portal, user, request -> streamResult(portal, request, maxRows, rowWriters));
    }
    portal.failed = false;
    return portal.sentRowCount - countBefore;
  }

  /** Sends all rows of the portal as the output of COPY, and returns how many. */
  long copyRows(Portal portal, CopyOptions options, Principal user) {
    CopyOutput output =
        new CopyOutput(
            writer, requireNonNull(portal.statement.columns()), options, portal.createEncoder());
    ColumnarFormat format = options.columnarFormat();
    if (format == null) {
      output.writeStart();
      var _ = sendRows(portal, Long.MAX_VALUE, output, user);
    } else if (portal.statement.command() instanceof Command.Catalog) {
      throw PostgresException.createUnsupported("COPY of the system catalog as " + format);
    } else {
      runOnEngine(portal, user, request -> exportResult(portal, request, format, output));
    }
    output.writeEnd(portal.sentRowCount);
    return portal.sentRowCount;
  }

  private void exportResult(
      Portal portal, ActiveRequest request, ColumnarFormat format, CopyOutput copy) {
    request.describe(((Command.Query) portal.statement.command()).sql(), portal.parameters);
    ColumnarExports.checkOptions(
        format,
        portal.settings.isEnabled(SessionSettings.ALLOW_PARTIAL),
        portal.settings.getMaxCollectionSize());
    QueryResult result = startQuery(portal, request, false);
    portal.result = null;
    QueryContext context = requireNonNull(request.findContext());
    ClientOutput output = new ClientOutput(channel);
    QuerySummary summary;
    try (ColumnarExport export =
        protocol.exports.spoolResult(result, request.getPrincipal().name(), context)) {
      copy.writeStart();
      export.writeTo(format, new CopyDataStream(writer, createChunkSender(request, output)));
      portal.sentRowCount = export.getRowCount();
      summary = export.getSummary();
    } finally {
      output.releaseMemory(request.getTicket());
    }
    request.awaitAudit();
    reportProgress(portal, request, summary, false);
  }

  private Runnable createChunkSender(ActiveRequest request, ClientOutput output) {
    Deadline deadline = requireNonNull(request.findContext()).getDeadline();
    return () -> {
      request.awaitAudit();
      output.writeChunk(writer.getBuffer(), request.getTicket(), deadline);
    };
  }

  /** Runs the query of a write, and returns each row as JSON. */
  List<byte[]> readJsonRows(Portal portal, Principal user) {
    ActiveRequest request = protocol.tracker.begin(Operation.QUERY, user, client);
    portal.request = request;
    runningRequest = request;
    List<byte[]> rows = new ArrayList<>();
    try {
      QueryResult result = startQuery(portal, request, true);
      ByteWriter row = new ByteWriter();
      JsonSink sink = JsonSink.wrap(row);
      for (long byteCount = 0; result.next(); row.setSize(0)) {
        result.writeRow(sink);
        rows.add(row.toByteArray());
        byteCount += row.size();
        TransactionPlan.checkSize(rows.size(), byteCount);
      }
      request.awaitAudit();
      request.recordResult(rows.size(), result.getSummary().snapshot());
      return rows;
    } catch (RuntimeException e) {
      throw request.recordFailure(e);
    } finally {
      runningRequest = null;
      portal.close();
    }
  }

  private void sendCatalogRows(
      Portal portal,
      Command.Catalog command,
      long maxRows,
      RowWriter.Factory rowWriters,
      Principal user) {
    if (portal.catalogRows == null) {
      portal.setCatalogRows(runOnCatalog(portal, command, user));
    }
    List<List<@Nullable Object>> rows = requireNonNull(portal.catalogRows);
    boolean hasMore = false;
    try {
      RowWriter rowWriter = rowWriters.create(() -> {});
      for (long i = 0; i < maxRows && portal.sentRowCount < rows.size(); i++) {
        rowWriter.writeRow(rows.get((int) portal.sentRowCount++)::get);
        writer.flushIfFull();
      }
      hasMore = portal.sentRowCount < rows.size();
    } finally {
      if (!hasMore) {
        portal.close();
      }
    }
  }

  private void runOnEngine(Portal portal, Principal user, Consumer<ActiveRequest> sender) {
    if (portal.request == null) {
      portal.request = protocol.tracker.begin(Operation.QUERY, user, client);
      portal.request.setToken(token.get());
    }
    ActiveRequest request = portal.request;
    runningRequest = request;
    if (!channel.isActive()) {
      request.cancel();
    }
    int sizeBeforeRows = writer.getBuffer().size();
    try {
      if (!request.getPrincipal().equals(user)) {
        throw new DocfedException(
            ErrorCode.FORBIDDEN, "the user's role or policy changed while the cursor was open");
      }
      request.runInScope(() -> sender.accept(request));
    } catch (RuntimeException | VirtualMachineError | AssertionError e) {
      DocfedException failure = request.recordFailure(e);
      if (request.findAuditFailure() != null) {
        // None of the request's rows has been sent, and none may accompany the error.
        writer.getBuffer().setSize(sizeBeforeRows);
      }
      portal.close();
      throw failure;
    } finally {
      runningRequest = null;
    }
  }

  private void streamResult(
      Portal portal, ActiveRequest request, long maxRows, RowWriter.Factory rowWriters) {
    QueryResult result = portal.result != null ? portal.result : startQuery(portal, request, false);
    Deadline deadline = requireNonNull(request.findContext()).getDeadline();
    deadline.check();
    request.getTicket().resume(deadline);
    ClientOutput output = new ClientOutput(channel);
    RowWriter rowWriter = rowWriters.create(createChunkSender(request, output));
    boolean hasMore = true;
    try {
      for (long i = 0; i < maxRows && (hasMore = result.next()); i++) {
        rowWriter.writeRow(result::getValue);
        portal.sentRowCount++;
      }
    } finally {
      output.releaseMemory(request.getTicket());
      if (rowWriter.isInsideMessage()) {
        ClientOutput.closeChannel(channel);
      }
    }
    request.awaitAudit();
    reportProgress(portal, request, result.getSummary(), hasMore);
  }

  @SuppressWarnings("NullAway") // NullAway misses type annotations on a compact constructor.
  private QueryResult startQuery(Portal portal, ActiveRequest request, boolean numbersAsStrings) {
    PreparedStatement statement = portal.statement;
    String sql = ((Command.Query) statement.command()).sql();
    SettingValues settings = portal.settings;
    request.describe(sql, portal.parameters);
    QueryRequest query =
        new QueryRequest(
                sql,
                portal.parameters,
                statement.declaredTypes(),
                QueryRequest.UNPAGED,
                settings.isEnabled(SessionSettings.ALLOW_PARTIAL),
                settings.getMaxCollectionSize(),
                numbersAsStrings,
                settings.isEnabled(SessionSettings.USE_VIEWS),
                transaction.findSnapshot(settings))
            .withTimeZone(settings.getTimeZone())
            .withCurrentTime(transaction.getStartTime());
    QueryContext context = request.start(settings.getTimeoutMillis());
    context.getFreshness().setMirrors(transaction.findMirrors());
    if (settings.getValue(SessionSettings.FRESHNESS).equalsIgnoreCase("current")) {
      context.getFreshness().requireCurrentData();
    }
    QueryResult result = protocol.queries.execute(query, request.getPrincipal(), context);
    portal.result = result;
    if (!portal.isPartOfWrite) {
      transaction.recordSnapshot(result.getSummary().snapshot(), context.getFreshness());
    }
    if (query.maxCollectionSize() < Integer.MAX_VALUE
        && result.getColumns().stream().anyMatch(ResultColumn::isCollection)) {
      writer.writeWarning(
          "max_collection_size limits each collection to " + query.maxCollectionSize() + " items");
    }
    if (!Column.convertAll(result.getColumns()).equals(statement.columns())) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY, "cached plan must not change result type");
    }
    return result;
  }

  /**
   * Warns with the first batch that a warning concerns, since a client may never fetch the last.
   */
  private void reportProgress(
      Portal portal, ActiveRequest request, QuerySummary summary, boolean hasMore) {
    request.recordResult(portal.sentRowCount, summary.snapshot());
    if (!summary.unreachableSources().equals(portal.reportedUnreachableSources)) {
      portal.reportedUnreachableSources = summary.unreachableSources();
      writer.writeWarning(
          "the answer is partial; unreachable sources: "
              + String.join(", ", summary.unreachableSources()));
    }
    if (!summary.unversionedSources().equals(portal.reportedUnversionedSources)) {
      portal.reportedUnversionedSources = summary.unversionedSources();
      writer.writeWarning(
          "these read-only sources were read without a snapshot: "
              + String.join(", ", summary.unversionedSources()));
    }
    Collection<Instant> times = request.getFreshnessBySource().values();
    if (!times.isEmpty() && !portal.hasReportedFreshness) {
      portal.hasReportedFreshness = true;
      writer.writeNotice("the live sources are fresh as of " + Collections.min(times));
    }
    if (hasMore) {
      request.getTicket().suspend();
      return;
    }
    writer.finishAfterFlush(requireNonNull(portal.stop()));
  }
}
