package io.docfed.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.admission.Ticket;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.MemoryReservation;
import io.docfed.model.expression.SqlValues;
import io.docfed.server.net.ClientOutput;
import io.docfed.server.request.Client;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The protocol state of one connection. One thread at a time calls it, and may block in it. */
final class Session {
  static final int MAX_STATEMENTS = 2048;
  static final int MAX_PORTALS = 32;
  private static final boolean[] TEXT_FORMAT = {};

  /** A session with a few ordinary statements reserves nothing. */
  private static final int UNRESERVED_BYTES = 12 << 10;

  private final PostgresProtocol protocol;
  private final Channel channel;
  private final Client client;
  private final BackendWriter writer;
  private final Login login;
  private final SessionSettings settings;
  private final Transaction transaction;
  private final QueryRunner runner;
  private final WriteRunner writeRunner;
  private final long cancellationKey;
  private final ConnectionMemory inputMemory;
  private final ConnectionMemory memory = new ConnectionMemory(UNRESERVED_BYTES);
  private final NamedObjects<PreparedStatement> statements =
      new NamedObjects<>(
          "prepared statement",
          MAX_STATEMENTS,
          PostgresException.UNKNOWN_STATEMENT,
          PostgresException.DUPLICATE_STATEMENT,
          _ -> {},
          memory);
  private final NamedObjects<Portal> portals =
      new NamedObjects<>(
          "portal",
          MAX_PORTALS,
          PostgresException.UNKNOWN_PORTAL,
          PostgresException.DUPLICATE_PORTAL,
          Portal::close,
          memory);
  private @Nullable String token;
  private long createdPortalCount;
  private boolean skippingUntilSync;
  private volatile boolean terminated;

  Session(PostgresProtocol protocol, Channel channel, ConnectionMemory inputMemory) {
    this.inputMemory = inputMemory;
    this.protocol = protocol;
    this.channel = channel;
    client = new Client("postgresql", ClientOutput.formatRemoteAddress(channel));
    writer = new BackendWriter(channel, protocol.buffers, memory);
    login = new Login(protocol, writer);
    settings = new SessionSettings(writer::writeParameterStatus);
    transaction = new Transaction(settings, memory.createReservation());
    cancellationKey = protocol.registerCanceller(this::cancelStatement);
    runner =
        new QueryRunner(
            protocol,
            channel,
            client,
            writer,
            transaction,
            new CatalogSession(settings, transaction, (int) (cancellationKey >> 32)),
            () -> token);
    writeRunner =
        new WriteRunner(
            protocol,
            client,
            runner,
            transaction,
            (PreparedStatement query, List<@Nullable Object> parameters, SettingValues values) ->
                new Portal(
                    query,
                    parameters,
                    TEXT_FORMAT,
                    0,
                    values,
                    createdPortalCount,
                    memory.createReservation()));
  }

  private void cancelStatement() {
    runner.cancel();
    writeRunner.cancel();
  }

  /** Stops the running statement and all later ones. Thread-safe. */
  void reportDisconnect() {
    terminated = true;
    cancelStatement();
  }

  void flush() {
    writer.flush(false);
  }

  void close() {
    protocol.unregisterCanceller(cancellationKey);
    portals.remove(null);
    statements.remove(null);
    transaction.removeSavepointsFrom(0);
  }

  void terminate(DocfedException failure) {
    if (!terminated) {
      terminated = true;
      writer.writeError("FATAL", failure);
      writer.flush(true);
    }
  }

  void checkTimeouts() {
    if (token == null) {
      terminate(
          new DocfedException(
              ErrorCode.TIMEOUT,
              "the login did not finish within %d s"
                  .formatted(PostgresConnection.CHECK_INTERVAL.toSeconds())));
    }
    portals.removeIf(Portal::isExpired);
  }

  void handleMessage(FrontendMessage message) {
    if (terminated) {
      return;
    }
    if (message.getType() == 'X') {
      terminated = true;
      writer.flush(true);
    } else if (token == null) {
      handleLoginMessage(message);
    } else if (message.getType() == 'S') {
      skippingUntilSync = false;
      finishCycle();
    } else if (!skippingUntilSync) {
      handleCommandMessage(message);
    }
    writer.flushIfFull();
  }

  private void handleLoginMessage(FrontendMessage message) {
    try {
      if (!login.hasStarted()) {
        login.handleStartup(message, channel.pipeline().get(SslHandler.class) != null);
        return;
      }
      token = login.handlePassword(message, client, settings);
      Ticket ticket = protocol.tracker.getConnectionTicket(getUser());
      memory.setTicket(ticket);
      inputMemory.setTicket(ticket);
      writer.begin('K').addInt((int) (cancellationKey >> 32)).addInt((int) cancellationKey).end();
      finishCycle();
    } catch (DocfedException e) {
      terminate(e);
    }
  }

  private void handleCommandMessage(FrontendMessage message) {
    try {
      message.throwIfRefused();
      switch (message.getType()) {
        case 'Q' -> runScript(message.readString());
        case 'P' -> handleParse(message);
        case 'B' -> handleBind(message);
        case 'D' -> handleDescribe(message);
        case 'E' -> handleExecute(message);
        case 'C' -> handleClose(message);
        case 'H' -> flush();
        default ->
            terminate(
                new PostgresException(
                    PostgresException.PROTOCOL_VIOLATION,
                    "unsupported message type " + (int) message.getType()));
      }
    } catch (DocfedException e) {
      if (e.getCode() == ErrorCode.UNAUTHENTICATED) {
        terminate(e);
        return;
      }
      writer.writeError("ERROR", mentionCommittedWrites(e));
      transaction.recordFailure();
      skippingUntilSync = message.getType() != 'Q';
    }
    if (message.getType() == 'Q') {
      finishCycle();
    }
  }

  /** A client may assume that an error has undone the earlier statements of its batch. */
  private DocfedException mentionCommittedWrites(DocfedException failure) {
    int count = transaction.getCommittedWriteCount();
    return count == 0
        ? failure
        : new PostgresException(
            PostgresException.getSqlState(failure),
            "%s (%d write statements of this request have committed, and stay so)"
                .formatted(failure.getMessage(), count));
  }

  private void finishCycle() {
    if (!transaction.isInBlock()) {
      if (transaction.hasUnusedLocalAssignment()) {
        writer.writeWarning(
            "SET LOCAL and SET TRANSACTION have no effect after their transaction; send BEGIN first");
      }
      endTransaction(true);
    }
    writer.begin('Z').addByte(transaction.getStatus()).end();
    if (protocol.tracker.isDraining() && !transaction.isInBlock()) {
      terminate(
          new PostgresException(
              PostgresException.ADMIN_SHUTDOWN, "the mediator is shutting down; reconnect"));
    }
  }

  /** Returns whether the transaction committed. */
  @CanIgnoreReturnValue
  private boolean endTransaction(boolean commit) {
    portals.remove(null);
    return transaction.end(commit);
  }

  /** Authenticates again for every statement, so that revocation also ends open sessions. */
  private Principal getUser() {
    return login.authenticateToken(requireNonNull(token), client);
  }

  private void runScript(String script) {
    List<String> texts = CommandParser.splitStatements(script);
    long textBytes = SqlValues.estimateBytes(script) + SqlValues.estimateBytes(texts);
    // Counted as input, so that a session whose objects exhaust the budget can still close them.
    try (MemoryReservation reservation = inputMemory.createReservation()) {
      reservation.setByteCount(textBytes);
      for (String text : texts) {
        PreparedStatement statement = prepare(text, List.of());
        statement.checkParameterCount(0);
        reservation.setByteCount(textBytes + statement.estimateBytes());
        Portal portal = createPortal(statement, List.of(), TEXT_FORMAT, 0);
        List<Column> columns = findColumns(statement);
        if (columns != null) {
          writer.writeRowDescription(columns, TEXT_FORMAT);
        }
        execute(portal, Long.MAX_VALUE);
        writer.flushIfFull();
      }
    }
  }

  private PreparedStatement prepare(String text, List<Integer> typeOids) {
    Command command = CommandParser.parse(text);
    transaction.checkUsable(command);
    long timeoutMillis = settings.getValues().getTimeoutMillis();
    return switch (command) {
      case Command.Query query -> runner.prepare(query.sql(), typeOids, getUser(), timeoutMillis);
      case Command.Write(String sql) ->
          writeRunner.prepare(sql, typeOids, getUser(), timeoutMillis);
      case Command.Declare(String name, String sql) ->
          runner
              .prepare(sql, typeOids, getUser(), timeoutMillis)
              .wrap(query -> new Command.OpenCursor(name, query), text.length());
      case Command.Copy(CopyOptions options, String sql) ->
          runner
              .prepare(sql, typeOids, getUser(), timeoutMillis)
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

  private Portal createPortal(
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

  private @Nullable List<Column> findColumns(PreparedStatement statement) {
    return statement.command() instanceof Command.Fetch fetch
        ? portals.get(fetch.cursorName()).statement.columns()
        : statement.columns();
  }

  private void handleParse(FrontendMessage message) {
    String name = message.readString();
    List<String> texts = CommandParser.splitStatements(message.readString());
    List<Integer> typeOids = new ArrayList<>();
    for (int remaining = message.readUnsignedShort(); remaining > 0; remaining--) {
      typeOids.add(message.readInt());
    }
    if (texts.size() > 1) {
      throw new PostgresException(
          PostgresException.SYNTAX_ERROR,
          "cannot insert multiple commands into a prepared statement");
    }
    PreparedStatement statement = prepare(texts.getFirst(), typeOids);
    statements.add(name, statement, statement.sizeBytes(), statement.estimateBytes());
    writer.writeEmpty('1');
  }

  private void handleBind(FrontendMessage message) {
    String name = message.readString();
    PreparedStatement statement = statements.get(message.readString());
    List<@Nullable Object> parameters =
        statement.readParameters(message, new ValueDecoder(settings.getValues().getTimeZone()));
    Portal portal =
        createPortal(statement, parameters, message.readFormats(), message.getByteCount());
    portals.add(name, portal, portal.sizeBytes, portal.estimateBytes());
    writer.writeEmpty('2');
  }

  private void handleDescribe(FrontendMessage message) {
    if (readTargetIsStatement(message)) {
      PreparedStatement statement = statements.get(message.readString());
      writer.begin('t').addShort(statement.wireTypes().size());
      statement.wireTypes().forEach(type -> writer.addInt(type.getOid()));
      writer.end();
      writer.writeRowDescription(findColumns(statement), TEXT_FORMAT);
    } else {
      Portal portal = portals.get(message.readString());
      writer.writeRowDescription(findColumns(portal.statement), portal.formats);
    }
  }

  private void handleExecute(FrontendMessage message) {
    Portal portal = portals.get(message.readString());
    int maxRows = message.readInt();
    execute(portal, maxRows <= 0 ? Long.MAX_VALUE : maxRows);
  }

  private void handleClose(FrontendMessage message) {
    (readTargetIsStatement(message) ? statements : portals).remove(message.readString());
    writer.writeEmpty('3');
  }

  private static boolean readTargetIsStatement(FrontendMessage message) {
    char target = message.readByte();
    if (target != 'S' && target != 'P') {
      throw new PostgresException(
          PostgresException.PROTOCOL_VIOLATION,
          "expected the target S or P, but got byte " + (int) target);
    }
    return target == 'S';
  }

  private void execute(Portal portal, long maxRows) {
    Command command = portal.statement.command();
    transaction.checkUsable(command);
    transaction.recordSettingsUse();
    if (command instanceof Command.Empty) {
      writer.writeEmpty('I');
    } else if (command instanceof Command.Query || command instanceof Command.Catalog) {
      long rowCount = runner.sendRows(portal, maxRows, portal.formats, getUser());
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
      portal.outcome = writeRunner.commitStatement(portal, write, this::getUser);
    }
    Portal returning = portal.outcome.returning();
    if (returning != null) {
      var _ = runner.sendRows(returning, maxRows, portal.formats, getUser());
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
                createPortal(query, portal.parameters, TEXT_FORMAT, 0), options, getUser());
      }
      case Command.Fetch(String name, long rowCount) -> {
        Portal cursor = portals.get(name);
        if (!(cursor.statement.command() instanceof Command.Query
            || cursor.statement.command() instanceof Command.Catalog)) {
          throw new PostgresException(
              PostgresException.UNKNOWN_PORTAL,
              "portal " + SqlValues.quote(name) + " is not a query");
        }
        return "FETCH " + runner.sendRows(cursor, rowCount, portal.formats, getUser());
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
