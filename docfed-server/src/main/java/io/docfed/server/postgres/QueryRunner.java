package io.docfed.server.postgres;

import static java.util.Objects.requireNonNull;

import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.query.QuerySummary;
import io.docfed.mediator.query.ResultColumn;
import io.docfed.mediator.query.StatementDescription;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.schema.DataType;
import io.docfed.server.net.ClientOutput;
import io.docfed.server.postgres.catalog.CatalogQuery;
import io.docfed.server.postgres.catalog.SystemCatalog;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Client;
import io.docfed.server.request.Operation;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prepares and runs the queries of one session, on the engine or on the system catalog. */
final class QueryRunner {
  private static final int STATEMENT_OVERHEAD_BYTES = 256;
  private static final Set<Integer> UNSPECIFIED_OIDS = Set.of(0, 705);

  private final PostgresProtocol protocol;
  private final Channel channel;
  private final Client client;
  private final BackendWriter writer;
  private final SessionSettings settings;
  private final Transaction transaction;
  private final Supplier<@Nullable String> token;
  private volatile @Nullable ActiveRequest runningRequest;

  QueryRunner(
      PostgresProtocol protocol,
      Channel channel,
      Client client,
      BackendWriter writer,
      SessionSettings settings,
      Transaction transaction,
      Supplier<@Nullable String> token) {
    this.token = token;
    this.protocol = protocol;
    this.channel = channel;
    this.client = client;
    this.writer = writer;
    this.settings = settings;
    this.transaction = transaction;
  }

  /** Cancels the statement that is running, if any. Thread-safe. */
  void cancel() {
    ActiveRequest request = runningRequest;
    if (request != null) {
      request.cancel();
    }
  }

  /** Analyzes a query. One that the engine rejects may still be a query of the system catalog. */
  PreparedStatement prepare(String sql, List<Integer> typeOids, Principal user) {
    List<@Nullable PostgresType> declared = new ArrayList<>();
    List<@Nullable DataType> declaredTypes = new ArrayList<>();
    for (int oid : typeOids) {
      PostgresType type = PostgresType.findByOid(oid);
      if (type == null && !UNSPECIFIED_OIDS.contains(oid)) {
        throw new DocfedException(
            ErrorCode.UNSUPPORTED_QUERY,
            "parameter $%d has the unsupported type with OID %d"
                .formatted(declared.size() + 1, oid));
      }
      declared.add(type);
      declaredTypes.add(type == null ? null : type.dataType());
    }
    Command command = new Command.Query(sql);
    StatementDescription description;
    try {
      description = protocol.queries.describe(sql, declaredTypes, user);
    } catch (DocfedException e) {
      CatalogQuery query = CatalogQuery.parseIfCatalog(sql);
      if (query == null) {
        throw auditRejection(sql, user, e);
      }
      command = new Command.Catalog(sql, query);
      description = runOnCatalog(sql, user, query::describe);
    }
    List<PostgresType> wireTypes = new ArrayList<>();
    List<DataType> inferred = description.parameterTypes();
    for (int i = 0; i < Math.max(inferred.size(), declared.size()); i++) {
      PostgresType type = i < declared.size() ? declared.get(i) : null;
      wireTypes.add(
          type != null
              ? type
              : PostgresType.of(i < inferred.size() ? inferred.get(i) : DataType.VARCHAR));
    }
    while (declaredTypes.size() < wireTypes.size()) {
      declaredTypes.add(null);
    }
    // A catalog query keeps its parse tree.
    int sizeBytes =
        STATEMENT_OVERHEAD_BYTES + sql.length() * (command instanceof Command.Catalog ? 50 : 1);
    return new PreparedStatement(
        command, sizeBytes, wireTypes, declaredTypes, description.columns());
  }

  private DocfedException auditRejection(String sql, Principal user, DocfedException failure) {
    ActiveRequest request = protocol.tracker.begin(Operation.QUERY, user, client);
    request.describe(sql, List.of());
    DocfedException refusal = request.recordFailure(failure);
    request.finish();
    return refusal;
  }

  /** Catalog queries take their turn like any other, since a client chooses what they cost. */
  private <T> T runOnCatalog(String sql, Principal user, Function<SystemCatalog, T> work) {
    ActiveRequest request = protocol.tracker.begin(Operation.CATALOG, user, client);
    request.describe(sql, List.of());
    try {
      request.start(settings.getTimeoutMillis());
      return work.apply(new SystemCatalog(protocol.schema, user, settings::getValue));
    } catch (RuntimeException e) {
      throw request.recordFailure(e);
    } finally {
      request.finish();
    }
  }

  /** Sends up to maxRows rows of the portal, and returns how many. */
  long sendRows(Portal portal, long maxRows, boolean[] formats, Principal user) {
    long countBefore = portal.sentRowCount;
    if (portal.exhausted) {
      return 0;
    } else if (portal.statement.command() instanceof Command.Catalog command) {
      sendCatalogRows(portal, command, maxRows, formats, user);
    } else {
      sendEngineRows(portal, maxRows, formats, user);
    }
    return portal.sentRowCount - countBefore;
  }

  private void sendCatalogRows(
      Portal portal, Command.Catalog command, long maxRows, boolean[] formats, Principal user) {
    List<ResultColumn> columns = requireNonNull(portal.statement.columns());
    if (portal.catalogRows == null) {
      portal.catalogRows =
          runOnCatalog(
              command.sql(),
              user,
              catalog -> command.query().execute(catalog, portal.parameters, columns));
    }
    List<List<@Nullable Object>> rows = portal.catalogRows;
    DataRowWriter rowWriter = new DataRowWriter(writer, columns, formats, () -> {});
    for (long i = 0; i < maxRows && portal.sentRowCount < rows.size(); i++) {
      rowWriter.writeRow(rows.get((int) portal.sentRowCount++)::get);
    }
    portal.exhausted = portal.sentRowCount == rows.size();
  }

  private void sendEngineRows(Portal portal, long maxRows, boolean[] formats, Principal user) {
    if (portal.request == null) {
      portal.request = protocol.tracker.begin(Operation.QUERY, user, client);
      portal.request.setToken(token.get());
    }
    ActiveRequest request = portal.request;
    runningRequest = request;
    if (!channel.isActive()) {
      request.cancel();
    }
    int sizeBeforeRows = writer.buffer().size();
    try {
      if (!request.principal().equals(user)) {
        throw new DocfedException(
            ErrorCode.FORBIDDEN, "the user's role or policy changed while the cursor was open");
      }
      request.runInScope(() -> streamResult(portal, request, maxRows, formats));
    } catch (RuntimeException | VirtualMachineError | AssertionError e) {
      DocfedException failure = request.recordFailure(e);
      if (request.findAuditFailure() != null) {
        // None of the request's rows has been sent, and none may accompany the error.
        writer.buffer().setSize(sizeBeforeRows);
      }
      portal.close();
      throw failure;
    } finally {
      runningRequest = null;
    }
  }

  private void streamResult(Portal portal, ActiveRequest request, long maxRows, boolean[] formats) {
    QueryResult result = portal.result != null ? portal.result : startQuery(portal, request);
    Deadline deadline = requireNonNull(request.findContext()).deadline();
    deadline.check();
    request.ticket().resume(deadline);
    ClientOutput output = new ClientOutput(channel);
    DataRowWriter rowWriter =
        new DataRowWriter(
            writer,
            result.getColumns(),
            formats,
            () -> {
              request.awaitAudit();
              output.writeChunk(writer.buffer(), request.ticket(), deadline, List::of);
            });
    boolean hasMore = true;
    try {
      for (long i = 0; i < maxRows && (hasMore = result.next()); i++) {
        rowWriter.writeRow(result::getValue);
        portal.sentRowCount++;
      }
    } finally {
      output.releaseMemory(request.ticket());
      if (rowWriter.isInsideMessage()) {
        ClientOutput.closeChannel(channel);
      }
    }
    request.awaitAudit();
    reportProgress(portal, request, result.getSummary(), hasMore);
  }

  @SuppressWarnings("NullAway") // NullAway misses type annotations on a compact constructor.
  private QueryResult startQuery(Portal portal, ActiveRequest request) {
    PreparedStatement statement = portal.statement;
    String sql = ((Command.Query) statement.command()).sql();
    request.describe(sql, portal.parameters);
    QueryRequest query =
        new QueryRequest(
            sql,
            portal.parameters,
            statement.declaredTypes(),
            QueryRequest.UNPAGED,
            settings.allowsPartial(),
            settings.getMaxCollectionSize(),
            false,
            true,
            transaction.findSnapshot());
    QueryResult result =
        protocol.queries.execute(
            query, request.principal(), request.start(settings.getTimeoutMillis()));
    portal.result = result;
    if (query.maxCollectionSize() < Integer.MAX_VALUE
        && result.getColumns().stream().anyMatch(ResultColumn::isCollection)) {
      writer.writeWarning(
          "max_collection_size limits each collection to " + query.maxCollectionSize() + " items");
    }
    if (!result.getColumns().equals(statement.columns())) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY, "cached plan must not change result type");
    }
    return result;
  }

  /** Warns with the first batch that lacks a source, since a client may never fetch the last. */
  private void reportProgress(
      Portal portal, ActiveRequest request, QuerySummary summary, boolean hasMore) {
    request.recordResult(portal.sentRowCount, summary.snapshot());
    transaction.recordSnapshot(summary.snapshot());
    if (!summary.unreachableSources().equals(portal.reportedUnreachableSources)) {
      portal.reportedUnreachableSources = summary.unreachableSources();
      writer.writeWarning(
          "the answer is partial; unreachable sources: "
              + String.join(", ", summary.unreachableSources()));
    }
    if (hasMore) {
      request.ticket().suspend();
      return;
    }
    if (!summary.unversionedSources().isEmpty()) {
      writer.writeWarning(
          "these read-only sources were read without a snapshot: "
              + String.join(", ", summary.unversionedSources()));
    }
    writer.finishAfterFlush(requireNonNull(portal.stop()));
  }
}
