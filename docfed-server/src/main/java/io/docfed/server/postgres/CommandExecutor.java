package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.access.Principal;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.SqlValues;
import io.docfed.server.request.Client;
import io.netty.channel.Channel;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prepares and executes the commands of one session, and owns its statements and portals. */
final class CommandExecutor {
  static final boolean[] TEXT_FORMAT = {};
  private static final int MAX_STATEMENTS = 2048;
  private static final int MAX_PORTALS = 32;

  final NamedObjects<PreparedStatement> statements;
  final NamedObjects<Portal> portals;
  private final BackendWriter writer;
  private final ConnectionMemory memory;
  private final Supplier<Principal> user;
  private final SessionSettings settings;
  private final Transaction transaction;
  private final QueryPreparer preparer;
  private final QueryRunner runner;
  private final WriteRunner writeRunner;
  private long createdPortalCount;

  /**
   * What commands need of their connection.
   *
   * @param token null before the login
   * @param user authenticates the token again
   */
  record Connection(
      PostgresProtocol protocol,
      Channel channel,
      Client client,
      BackendWriter writer,
      ConnectionMemory memory,
      Supplier<@Nullable String> token,
      Supplier<Principal> user) {}

  CommandExecutor(
      Connection connection, SessionSettings settings, Transaction transaction, int processId) {
    this.settings = settings;
    this.transaction = transaction;
    writer = connection.writer();
    memory = connection.memory();
    user = connection.user();
    statements =
        new NamedObjects<>(
            "prepared statement",
            MAX_STATEMENTS,
            PostgresException.UNKNOWN_STATEMENT,
            PostgresException.DUPLICATE_STATEMENT,
            _ -> {},
            memory);
    portals =
        new NamedObjects<>(
            "portal",
            MAX_PORTALS,
            PostgresException.UNKNOWN_PORTAL,
            PostgresException.DUPLICATE_PORTAL,
            Portal::close,
            memory);
    PostgresProtocol protocol = connection.protocol();
    Client client = connection.client();
    CatalogSession session = new CatalogSession(settings, transaction, processId);
    preparer = new QueryPreparer(protocol, client, session);
    runner =
        new QueryRunner(
            protocol,
            connection.channel(),
            client,
            writer,
            transaction,
            session,
            connection.token());
    writeRunner =
        new WriteRunner(
            protocol,
            client,
            preparer,
            runner,
            transaction,
            (PreparedStatement query, List<@Nullable Object> parameters, SettingValues values) -> {
              Portal portal =
                  new Portal(
                      query,
                      parameters,
                      TEXT_FORMAT,
                      0,
                      values,
                      createdPortalCount,
                      memory.createReservation());
              portal.isPartOfWrite = true;
              return portal;
            });
  }

  /** Cancels the statement that is running, if any. Thread-safe. */
  void cancel() {
    preparer.cancel();
    runner.cancel();
    writeRunner.cancel();
  }

  void close() {
    portals.remove(null);
    statements.remove(null);
    transaction.removeSavepointsFrom(0);
  }

  /** Returns whether the transaction committed. */
  @CanIgnoreReturnValue
  boolean endTransaction(boolean commit) {
    portals.remove(null);
    return transaction.end(commit);
  }

  PreparedStatement prepare(String text, List<Integer> typeOids) {
    Command command = CommandParser.parse(text);
    transaction.checkUsable(command);
    long timeoutMillis = settings.getValues().getTimeoutMillis();
    return switch (command) {
      case Command.Query query ->
          preparer.prepare(query.sql(), typeOids, user.get(), timeoutMillis);
      case Command.Write(String sql) ->
          writeRunner.prepare(sql, typeOids, user.get(), settings.getValues());
      case Command.Declare(String name, String sql) ->
          preparer
              .prepare(sql, typeOids, user.get(), timeoutMillis)
              .wrap(query -> new Command.OpenCursor(name, query), text.length());
      case Command.Copy(CopyOptions options, String sql) ->
          preparer
              .prepare(sql, typeOids, user.get(), timeoutMillis)
              .wrap(query -> new Command.CopyOut(options, query), text.length());
      case Command.Show show ->
          new PreparedStatement(
              command,
              text.length(),
              List.of(),
              List.of(),
              List.of(new Column(SessionSettings.resolveName(show.name()), PostgresType.TEXT)));
      default -> new PreparedStatement(command, text.length(), List.of(), List.of(), null);
    };
  }

  Portal createPortal(
      PreparedStatement statement,
      List<@Nullable Object> parameters,
      boolean[] formats,
      int parameterBytes) {
    return new Portal(
        statement,
        parameters,
        formats,
        parameterBytes,
        settings.getValues(),
        createdPortalCount++,
        memory.createReservation());
  }

  @Nullable List<Column> findColumns(PreparedStatement statement) {
    return statement.command() instanceof Command.Fetch fetch
        ? portals.get(fetch.cursorName()).statement.columns()
        : statement.columns();
  }

  void execute(Portal portal, long maxRows) {
    Command command = portal.statement.command();
    transaction.checkUsable(command);
    transaction.recordSettingsUse();
    if (command instanceof Command.Empty) {
      writer.writeEmpty('I');
    } else if (command instanceof Command.Query || command instanceof Command.Catalog) {
      long rowCount = runner.sendRows(portal, maxRows, portal.formats, user.get());
      if (portal.exhausted) {
        writer.writeCommandComplete("SELECT " + rowCount);
      } else {
        writer.writeEmpty('s');
      }
    } else if (command instanceof Command.PreparedWrite write) {
      executeWrite(portal, write, maxRows);
    } else {
      writer.writeCommandComplete(executeUtility(command, portal));
    }
  }

  /** Commits at the portal's first execution. Later ones continue the rows of RETURNING. */
  private void executeWrite(Portal portal, Command.PreparedWrite write, long maxRows) {
    if (portal.outcome == null) {
      portal.outcome = writeRunner.commitStatement(portal, write, user);
    }
    Portal returning = portal.outcome.returning();
    if (returning != null) {
      try {
        var _ = runner.sendRows(returning, maxRows, portal.formats, user.get());
      } catch (DocfedException e) {
        throw writeRunner.reportFailureAfterCommit(portal, portal.outcome.amendmentId(), e);
      }
    }
    if (returning == null || returning.exhausted) {
      writer.writeCommandComplete(portal.outcome.tag());
    } else {
      writer.writeEmpty('s');
    }
  }

  /** Returns the command tag. */
  @CanIgnoreReturnValue
  private String executeUtility(Command command, Portal portal) {
    switch (command) {
      case Command.NoOperation(String tag) -> {
        return tag;
      }
      case Command.Assign assignment -> {
        if (assignment.name() == null) {
          settings.resetAll();
        } else {
          transaction.assign(assignment.name(), assignment.value(), assignment.local());
        }
        return assignment.tag();
      }
      case Command.AssignAll(List<Command.Assign> assignments) -> {
        assignments.forEach(assignment -> executeUtility(assignment, portal));
        return "SET";
      }
      case Command.Show(String name) -> {
        byte[] value = settings.getValue(name).getBytes(UTF_8);
        writer.begin('D').addShort(1).addInt(value.length).getBuffer().writeBytes(value);
        writer.end();
        return "SHOW";
      }
      case Command.Begin begin -> {
        transaction.beginBlock(begin.isolationLevel());
        return begin.tag();
      }
      case Command.ImportSnapshot(long snapshot) -> {
        transaction.importSnapshot(snapshot);
        return "SET";
      }
      case Command.End(boolean commit) -> {
        int writeCount = transaction.getCommittedWriteCount();
        if (endTransaction(commit)) {
          return "COMMIT";
        } else if (writeCount > 0) {
          throw PostgresException.createUnsupported(
              "ROLLBACK of " + writeCount + " write statements, each of which has committed");
        }
        return "ROLLBACK";
      }
      case Command.Savepoint(String name) -> {
        transaction.addSavepoint(name, createdPortalCount);
        return "SAVEPOINT";
      }
      case Command.ReleaseSavepoint(String name) -> {
        transaction.releaseSavepoint(name);
        return "RELEASE";
      }
      case Command.RollbackToSavepoint(String name) -> {
        long retainedPortalCount = transaction.rollBackToSavepoint(name);
        portals.removeIf(open -> open.sequenceNumber >= retainedPortalCount);
        return "ROLLBACK";
      }
      case Command.OpenCursor(String name, PreparedStatement query) -> {
        transaction.requireBlock("DECLARE CURSOR");
        Portal cursor = createPortal(query, portal.parameters, TEXT_FORMAT, 0);
        portals.add(name, cursor, portal.sizeBytes, cursor.estimateBytes());
        return "DECLARE CURSOR";
      }
      case Command.CopyOut(CopyOptions options, PreparedStatement query) -> {
        return "COPY "
            + runner.copyRows(
                createPortal(query, portal.parameters, TEXT_FORMAT, 0), options, user.get());
      }
      case Command.Fetch(String name, long rowCount) -> {
        Portal cursor = portals.get(name);
        if (!(cursor.statement.command() instanceof Command.Query
            || cursor.statement.command() instanceof Command.Catalog)) {
          throw new PostgresException(
              PostgresException.UNKNOWN_PORTAL,
              "portal " + SqlValues.quote(name) + " is not a query");
        }
        return "FETCH " + runner.sendRows(cursor, rowCount, portal.formats, user.get());
      }
      case Command.Close close -> {
        portals.remove(close.cursorName());
        return "CLOSE CURSOR";
      }
      case Command.Deallocate deallocate -> {
        statements.remove(deallocate.statementName());
        return deallocate.statementName() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
      }
      case Command.DiscardAll _ -> {
        portals.remove(null);
        statements.remove(null);
        settings.resetAll();
        return "DISCARD ALL";
      }
      default -> throw new IllegalArgumentException("not a utility command: " + command);
    }
  }
}
