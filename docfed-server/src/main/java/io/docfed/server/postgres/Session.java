package io.docfed.server.postgres;

import static java.util.Objects.requireNonNull;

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

/** The message flow of one connection. One thread at a time calls it, and may block in it. */
final class Session {

  /** A session with a few ordinary statements reserves nothing. */
  private static final int UNRESERVED_BYTES = 12 << 10;

  private final PostgresProtocol protocol;
  private final Channel channel;
  private final Client client;
  private final BackendWriter writer;
  private final Login login;
  private final SessionSettings settings;
  private final Transaction transaction;
  private final CommandExecutor executor;
  private final long cancellationKey;
  private final ConnectionMemory inputMemory;
  private final ConnectionMemory memory = new ConnectionMemory(UNRESERVED_BYTES);
  private @Nullable String token;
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
    executor =
        new CommandExecutor(
            new CommandExecutor.Connection(
                protocol, channel, client, writer, memory, () -> token, this::getUser),
            settings,
            transaction,
            (int) (cancellationKey >> 32));
  }

  private void cancelStatement() {
    executor.cancel();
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
    executor.close();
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
    executor.portals.removeIf(Portal::isExpired);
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
        terminate(transaction.mentionCommittedWrites(e));
        return;
      }
      writer.writeError("ERROR", transaction.mentionCommittedWrites(e));
      transaction.recordFailure();
      skippingUntilSync = message.getType() != 'Q';
    }
    if (message.getType() == 'Q') {
      finishCycle();
    }
  }

  private void finishCycle() {
    if (!transaction.isInBlock()) {
      if (transaction.hasUnusedLocalAssignment()) {
        writer.writeWarning(
            "SET LOCAL and SET TRANSACTION have no effect after their transaction; send BEGIN first");
      }
      executor.endTransaction(true);
    }
    writer.begin('Z').addByte(transaction.getStatus()).end();
    if (protocol.tracker.isDraining() && !transaction.isInBlock()) {
      terminate(
          new PostgresException(
              PostgresException.ADMIN_SHUTDOWN, "the mediator is shutting down; reconnect"));
    }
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
        PreparedStatement statement = executor.prepare(text, List.of());
        statement.checkParameterCount(0);
        reservation.setByteCount(textBytes + statement.estimateBytes());
        Portal portal = executor.createPortal(statement, List.of(), CommandExecutor.TEXT_FORMAT, 0);
        List<Column> columns = executor.findColumns(statement);
        if (columns != null) {
          writer.writeRowDescription(columns, CommandExecutor.TEXT_FORMAT);
        }
        executor.execute(portal, Long.MAX_VALUE);
        writer.flushIfFull();
      }
    }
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
    PreparedStatement statement = executor.prepare(texts.getFirst(), typeOids);
    executor.statements.add(name, statement, statement.sizeBytes(), statement.estimateBytes());
    writer.writeEmpty('1');
  }

  private void handleBind(FrontendMessage message) {
    String name = message.readString();
    PreparedStatement statement = executor.statements.get(message.readString());
    List<@Nullable Object> parameters =
        statement.readParameters(message, new ValueDecoder(settings.getValues().getTimeZone()));
    Portal portal =
        executor.createPortal(statement, parameters, message.readFormats(), message.getByteCount());
    executor.portals.add(name, portal, portal.sizeBytes, portal.estimateBytes());
    writer.writeEmpty('2');
  }

  private void handleDescribe(FrontendMessage message) {
    if (readTargetIsStatement(message)) {
      PreparedStatement statement = executor.statements.get(message.readString());
      writer.begin('t').addShort(statement.wireTypes().size());
      statement.wireTypes().forEach(type -> writer.addInt(type.getOid()));
      writer.end();
      writer.writeRowDescription(executor.findColumns(statement), CommandExecutor.TEXT_FORMAT);
    } else {
      Portal portal = executor.portals.get(message.readString());
      writer.writeRowDescription(executor.findColumns(portal.statement), portal.formats);
    }
  }

  private void handleExecute(FrontendMessage message) {
    Portal portal = executor.portals.get(message.readString());
    int maxRows = message.readInt();
    executor.execute(portal, maxRows <= 0 ? Long.MAX_VALUE : maxRows);
  }

  private void handleClose(FrontendMessage message) {
    (readTargetIsStatement(message) ? executor.statements : executor.portals)
        .remove(message.readString());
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
}
