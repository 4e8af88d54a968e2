package io.docfed.server.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.docfed.commitlog.LogIndex;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.amendment.AmendmentOutcome;
import io.docfed.mediator.amendment.TransactionPlan;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Schema;
import io.docfed.planner.sql.SqlException;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Client;
import io.docfed.server.request.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prepares and commits the write statements of one session. Each is a transaction of its own. */
final class WriteRunner {
  private static final Set<PostgresType> INTEGER_TYPES =
      Set.of(PostgresType.INT2, PostgresType.INT4, PostgresType.INT8);

  /** What a statement has changed. The portal is null without RETURNING. */
  record Outcome(String amendmentId, String tag, @Nullable Portal returning) {}

  /** Makes a portal of the session for a query that a write needs. */
  interface PortalFactory {
    Portal createPortal(
        PreparedStatement query, List<@Nullable Object> parameters, SettingValues settings);
  }

  private final PostgresProtocol protocol;
  private final Client client;
  private final QueryPreparer preparer;
  private final QueryRunner queries;
  private final Transaction transaction;
  private final PortalFactory portals;
  private volatile @Nullable ActiveRequest runningRequest;

  WriteRunner(
      PostgresProtocol protocol,
      Client client,
      QueryPreparer preparer,
      QueryRunner queries,
      Transaction transaction,
      PortalFactory portals) {
    this.protocol = protocol;
    this.client = client;
    this.preparer = preparer;
    this.queries = queries;
    this.transaction = transaction;
    this.portals = portals;
  }

  /** Cancels the running statement, unless it is already committing. Thread-safe. */
  void cancel() {
    ActiveRequest request = runningRequest;
    if (request != null) {
      request.cancel();
    }
  }

  PreparedStatement prepare(
      String sql, List<Integer> typeOids, Principal user, SettingValues settings) {
    if (user.role() == Role.ANALYST) {
      throw preparer.auditRejection(
          sql,
          user,
          new DocfedException(ErrorCode.FORBIDDEN, "changing documents requires the role officer"));
    }
    try {
      return analyzeStatement(sql, typeOids, user, settings.getTimeoutMillis());
    } catch (DocfedException e) {
      String chosenId = settings.getValue(SessionSettings.AMENDMENT_ID);
      if (chosenId.isEmpty()
          || e.getCode() == ErrorCode.TIMEOUT
          || !protocol.transactions.hasCommitted(chosenId)) {
        throw e;
      }
      return prepareRepetition(sql, typeOids, chosenId, e);
    }
  }

  /**
   * The statement may have committed under an earlier definition. It can be compared with that
   * commit if its parameters can be decoded without an analysis.
   */
  private PreparedStatement prepareRepetition(
      String sql, List<Integer> typeOids, String amendmentId, DocfedException error) {
    WriteStatement statement = WriteParser.parseWithoutQueries(sql);
    List<PostgresType> types =
        typeOids.stream().map(PostgresType::findByOid).filter(Objects::nonNull).toList();
    if (statement == null
        || types.size() != typeOids.size()
        || types.size() != statement.parameterCount()) {
      throw new PostgresException(
          PostgresException.COMPLETION_UNKNOWN,
          "amendment_id %s has committed, but its result cannot be read, because the statement now fails with %s: %s"
              .formatted(
                  SqlValues.formatLiteral(amendmentId),
                  PostgresException.getSqlState(error),
                  error.getMessage()));
    }
    PreparedStatement rows =
        new PreparedStatement(new Command.Refused(error), sql.length(), List.of(), List.of(), null);
    return new PreparedStatement(
        new Command.PreparedWrite(statement, rows, null, protocol.schema.get(), typeOids),
        sql.length(),
        types,
        List.of(),
        null);
  }

  private PreparedStatement analyzeStatement(
      String sql, List<Integer> typeOids, Principal user, long timeoutMillis) {
    Schema schema = protocol.schema.get();
    WriteStatement statement = WriteParser.parse(sql, schema);
    List<Integer> oids = new ArrayList<>(typeOids);
    oids.addAll(Collections.nCopies(Math.max(0, statement.parameterCount() - oids.size()), 0));
    if (oids.size() > statement.parameterCount()) {
      throw new PostgresException(
          PostgresException.PROTOCOL_VIOLATION,
          "the statement declares a parameter that it does not use");
    }
    try {
      PreparedStatement rows =
          preparer.prepare(
              statement.rowsSql(),
              oids.subList(0, statement.rowsParameterCount()),
              user,
              timeoutMillis);
      if (statement.inputSql() != null) {
        checkColumnCount(preparer.prepare(statement.inputSql(), oids, user, timeoutMillis), rows);
      }
      Collections.copy(oids, Lists.transform(rows.wireTypes(), PostgresType::getOid));
      PreparedStatement returning =
          statement.returningSql() == null
              ? null
              : preparer.prepare(statement.returningSql(), oids, user, timeoutMillis);
      if (returning != null) {
        checkReturning(returning, user);
      }
      return new PreparedStatement(
          new Command.PreparedWrite(statement, rows, returning, schema, typeOids),
          sql.length() + rows.sizeBytes() + (returning == null ? 0 : returning.sizeBytes()),
          returning == null
              ? rows.wireTypes()
              : returning.wireTypes().subList(0, statement.parameterCount()),
          List.of(),
          returning == null ? null : returning.columns());
    } catch (SqlException e) {
      // The position is one in a query that the client has not written.
      throw new PostgresException(
          PostgresException.getSqlState(e),
          e.getMessage().replaceFirst("^line \\d+, column \\d+: ", ""));
    }
  }

  /**
   * RETURNING is a query at the commit, where a subquery would not see the statement's snapshot.
   */
  private void checkReturning(PreparedStatement returning, Principal user) {
    if (returning.command() instanceof Command.Query(String sql)
        && protocol
            .queries
            .describe(sql, returning.declaredTypes(), user)
            .combinesHeadersOrDocuments()) {
      throw PostgresException.createUnsupported(
          "a subquery in RETURNING that reads more than the returned document's items; query those rows before the write");
    }
  }

  /**
   * Returns the write under the active schema, whose casts may differ. The parameters have already
   * been decoded, which may have rounded them unless they are integers.
   */
  @SuppressWarnings("ReferenceEquality") // Each version of the definition has one instance.
  private Command.PreparedWrite updateWrite(
      Portal portal, Command.PreparedWrite write, Principal user) {
    if (write.schema() == protocol.schema.get()) {
      return write;
    }
    List<PostgresType> wireTypes = portal.statement.wireTypes();
    List<Integer> oids = new ArrayList<>();
    for (int index = 0; index < wireTypes.size(); index++) {
      PostgresType type = wireTypes.get(index);
      boolean isDeclared = index < write.declaredOids().size();
      oids.add(
          INTEGER_TYPES.contains(type)
              ? type.getOid()
              : isDeclared ? write.declaredOids().get(index) : 0);
    }
    PreparedStatement current =
        analyzeStatement(write.statement().sql(), oids, user, portal.settings.getTimeoutMillis());
    if (!current.wireTypes().equals(wireTypes)
        || !Objects.equals(current.columns(), portal.statement.columns())) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY,
          "cached plan must not change result type or parameter types; prepare the statement again");
    }
    return (Command.PreparedWrite) current.command();
  }

  /** The aliases of a derived table may be fewer than its columns, which would drop the others. */
  private static void checkColumnCount(PreparedStatement input, PreparedStatement rows) {
    int valueCount = requireNonNull(input.columns()).size();
    int columnCount = requireNonNull(rows.columns()).size();
    if (valueCount != columnCount) {
      throw new PostgresException(
          PostgresException.SYNTAX_ERROR,
          "INSERT has %d columns, but its query has %d".formatted(columnCount, valueCount));
    }
  }

  Outcome commitStatement(
      Portal portal, Command.PreparedWrite write, Supplier<Principal> authenticator) {
    SettingValues settings = portal.settings;
    String chosenId = settings.getValue(SessionSettings.AMENDMENT_ID);
    String amendmentId = chosenId.isEmpty() ? UUID.randomUUID().toString() : chosenId;
    Principal user = authenticator.get();
    ActiveRequest request = protocol.tracker.begin(Operation.AMENDMENT, user, client);
    List<@Nullable Object> auditedValues = new ArrayList<>(portal.parameters);
    auditedValues.addFirst(amendmentId);
    request.describe(write.statement().sql(), auditedValues);
    runningRequest = request;
    AtomicReference<Command.PreparedWrite> current = new AtomicReference<>(write);
    long number;
    try {
      checkWritable(settings, user);
      Deadline deadline = request.start(settings.getTimeoutMillis()).getDeadline();
      request.auditStart();
      TransactionPlan plan =
          TransactionPlan.createComputed(
              amendmentId,
              Strings.emptyToNull(settings.getValue(SessionSettings.REASON)),
              encodeStatement(write.statement(), portal),
              snapshot -> {
                request.getTicket().suspend();
                current.set(updateWrite(portal, current.get(), user));
                List<byte[]> amendments = readAmendments(portal, current.get(), snapshot, user);
                request.getTicket().resume(deadline);
                if (!authenticator.get().equals(user)) {
                  throw new DocfedException(
                      ErrorCode.FORBIDDEN,
                      "the user's role or policy changed during the statement");
                }
                return amendments;
              });
      number = getCommitNumber(protocol.transactions.commitPlan(plan, request), amendmentId);
      request.recordResult(-1, number == 0 ? -1 : number);
    } catch (DocfedException e) {
      throw request.recordFailure(e);
    } finally {
      runningRequest = null;
      request.auditOutcomeOfChange();
      request.finish();
    }
    transaction.recordWrite(number != 0);
    try {
      return describeCommit(portal, current.get(), amendmentId, number);
    } catch (DocfedException e) {
      throw reportFailureAfterCommit(portal, amendmentId, e);
    }
  }

  /**
   * Returns the error for a statement that has committed, but cannot report its result. A chosen id
   * is set again, so that a repeated statement finds the commit.
   */
  DocfedException reportFailureAfterCommit(
      Portal portal, String amendmentId, DocfedException failure) {

    transaction.setAmendmentId(portal.settings.getValue(SessionSettings.AMENDMENT_ID));
    return new PostgresException(
        PostgresException.COMPLETION_UNKNOWN,
        "the statement has committed, but its result failed with %s: %s. To read it, SET amendment_id = %s and repeat the statement"
            .formatted(
                PostgresException.getSqlState(failure),
                failure.getMessage(),
                SqlValues.formatLiteral(amendmentId)));
  }

  private void checkWritable(SettingValues settings, Principal user) {
    if (user.role() == Role.ANALYST) {
      throw new DocfedException(
          ErrorCode.FORBIDDEN, "changing documents requires the role officer");
    }
    if (settings.isEnabled(SessionSettings.DEFAULT_READ_ONLY)
        || settings.isEnabled(SessionSettings.READ_ONLY)
        || transaction.findSnapshot(settings) != null) {
      throw new PostgresException(
          PostgresException.READ_ONLY_TRANSACTION,
          "cannot change documents in a read-only transaction, or at an earlier snapshot");
    }
    if (transaction.isInBlock()) {
      throw new PostgresException(
          PostgresException.ACTIVE_TRANSACTION,
          "INSERT, UPDATE and DELETE cannot run inside a transaction block, because each commits at once; turn on your client's autocommit");
    }
  }

  /** The log stores a hash of the result, so this encoding is part of the stored format. */
  private static byte[] encodeStatement(WriteStatement statement, Portal portal) {
    ByteWriter output = new ByteWriter();
    output.writeString(statement.sql().strip());
    SqlValueCodec.writeAll(output, portal.parameters.toArray());
    return output.toByteArray();
  }

  private List<byte[]> readAmendments(
      Portal portal, Command.PreparedWrite write, long snapshot, Principal user) {
    if (write.rows().command() instanceof Command.Refused(DocfedException error)) {
      throw error;
    }
    SettingValues settings =
        selectSnapshot(portal.settings, snapshot)
            .withValue(SessionSettings.MAX_COLLECTION_SIZE, "unlimited", false);
    List<byte[]> rows =
        queries.readJsonRows(
            portals.createPortal(
                write.rows(),
                portal.parameters.subList(0, write.statement().rowsParameterCount()),
                settings),
            user);
    return rows.stream()
        .map(row -> write.statement().createAmendment(row, rows.size() == 1))
        .toList();
  }

  private static SettingValues selectSnapshot(SettingValues settings, long snapshot) {
    return settings
        .withValue(SessionSettings.SNAPSHOT, Long.toString(snapshot), false)
        .withValue(SessionSettings.ALLOW_PARTIAL, "off", false);
  }

  /** Returns 0 if the statement has found no document. */
  private static long getCommitNumber(AmendmentOutcome outcome, String amendmentId) {
    return switch (outcome) {
      case AmendmentOutcome.Committed(long number) -> number;
      case AmendmentOutcome.Aborted aborted -> {
        if (aborted.error() != null) {
          throw aborted.error();
        }
        yield 0;
      }
      case AmendmentOutcome.Pending _ ->
          throw new PostgresException(
              PostgresException.COMPLETION_UNKNOWN,
              "the outcome is unknown: SET amendment_id = %s and repeat the statement, which then commits at most once"
                  .formatted(SqlValues.formatLiteral(amendmentId)));
    };
  }

  /** The log names the documents, since an earlier run of the statement may have committed. */
  private Outcome describeCommit(
      Portal portal, Command.PreparedWrite write, String amendmentId, long number) {
    WriteStatement.Kind kind = write.statement().kind();
    if (number == 0) {
      return new Outcome(amendmentId, kind.formatTag(0), null);
    }
    LogIndex.ChangedDocuments changed = protocol.transactions.readTransaction(number);
    List<@Nullable Object> parameters = new ArrayList<>(portal.parameters);
    parameters.add(changed.ids().toList().stream().map(DocumentId::getStoredValue).toList());
    long snapshot = kind == WriteStatement.Kind.DELETE ? changed.previousSnapshot() : number;
    return new Outcome(
        amendmentId,
        kind.formatTag(changed.ids().size()),
        write.returning() == null
            ? null
            : portals.createPortal(
                write.returning(), parameters, selectSnapshot(portal.settings, snapshot)));
  }
}
