package io.docfed.server.postgres;

import static java.util.Objects.requireNonNullElse;

import io.docfed.mediator.access.Principal;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import io.docfed.server.request.ActiveRequest;
import io.docfed.server.request.Client;
import io.docfed.server.request.Operation;
import io.docfed.server.request.RequestTracker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The start of a session: the startup message, then a token as the clear-text password. */
final class Login {
  private static final int MAJOR_VERSION = 3;
  private static final int MAX_PARAMETER_COUNT = 100;
  private static final int AUTHENTICATION_OK = 0;
  private static final int CLEAR_TEXT_PASSWORD = 3;
  private static final Pattern OPTION =
      Pattern.compile("(?:-c\\s*|--)([\\w.-]+)=((?:\\\\.|[^\\s\\\\]){0,256})");

  private final PostgresProtocol protocol;
  private final BackendWriter writer;
  private final Map<String, String> parameters = new HashMap<>();
  private boolean started;

  Login(PostgresProtocol protocol, BackendWriter writer) {
    this.protocol = protocol;
    this.writer = writer;
  }

  boolean hasStarted() {
    return started;
  }

  void handleStartup(FrontendMessage message, boolean encrypted) {
    started = true;
    int version = message.readInt();
    if (version >>> 16 != MAJOR_VERSION) {
      throw new DocfedException(
          ErrorCode.UNSUPPORTED_QUERY,
          "unsupported frontend protocol " + (version >>> 16) + "; expected 3");
    }
    if (protocol.tls != null && !encrypted) {
      throw new PostgresException(
          PostgresException.INVALID_AUTHORIZATION,
          "this server requires TLS; connect with sslmode=verify-full");
    }
    List<String> extensions = new ArrayList<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      String value = message.readString();
      if (parameters.size() + extensions.size() >= MAX_PARAMETER_COUNT) {
        throw new PostgresException(
            PostgresException.PROTOCOL_VIOLATION,
            "the startup message has more than " + MAX_PARAMETER_COUNT + " parameters");
      }
      if (name.startsWith("_pq_.")) {
        extensions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    if ((version & 0xFFFF) != 0 || !extensions.isEmpty()) {
      writer.begin('v').addInt(MAJOR_VERSION << 16).addInt(extensions.size());
      extensions.forEach(writer::addString);
      writer.end();
    }
    writer.begin('R').addInt(CLEAR_TEXT_PASSWORD).end();
  }

  /**
   * Returns the token once it is known to be valid. The token, not the user name, says who it is.
   */
  String handlePassword(FrontendMessage message, Client client, SessionSettings settings) {
    if (message.getType() != 'p') {
      throw new PostgresException(
          PostgresException.PROTOCOL_VIOLATION,
          "expected a password message, but got type '" + message.getType() + "'");
    }
    String token = message.readString().strip();
    auditLogin(authenticateToken(token, client), client);
    String database =
        requireNonNullElse(parameters.remove("database"), PostgresProtocol.DATABASE_NAME);
    if (!database.equals(PostgresProtocol.DATABASE_NAME)) {
      throw new PostgresException(
          PostgresException.UNKNOWN_DATABASE,
          "database %s does not exist; the database is \"%s\""
              .formatted(SqlValues.quote(database), PostgresProtocol.DATABASE_NAME));
    }
    parameters.remove("user");
    Matcher option = OPTION.matcher(requireNonNullElse(parameters.remove("options"), ""));
    while (option.find()) {
      parameters.put(
          option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1"));
    }
    writer.begin('R').addInt(AUTHENTICATION_OK).end();
    settings.initialize(parameters);
    return token;
  }

  /** Returns the token's user, or throws once the refusal is audited. */
  Principal authenticateToken(String token, Client client) {
    try {
      return protocol.authenticator.authenticate(token);
    } catch (DocfedException e) {
      ActiveRequest request =
          protocol.tracker.begin(Operation.LOGIN, RequestTracker.ANONYMOUS, client);
      DocfedException refusal = request.recordFailure(e);
      request.finish();
      throw refusal;
    }
  }

  private void auditLogin(Principal user, Client client) {
    ActiveRequest request = protocol.tracker.begin(Operation.LOGIN, user, client);
    try {
      request.auditStart();
    } catch (DocfedException e) {
      throw request.recordFailure(e);
    } finally {
      request.finish();
    }
  }
}
