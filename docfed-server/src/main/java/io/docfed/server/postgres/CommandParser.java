package io.docfed.server.postgres;

import com.google.common.primitives.Longs;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.sql.Lexeme;
import io.docfed.planner.sql.SqlScript;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses the statements that control a session. Every other statement is a query. */
final class CommandParser {
  private static final List<String> ISOLATION_LEVELS =
      List.of("read committed", "read uncommitted", "repeatable read", "serializable");

  private final TokenReader tokens;

  /** The last access mode that {@link #parseTransactionModes} has read, as a setting's value. */
  private @Nullable String readOnlyMode;

  private CommandParser(String statement) {
    tokens = new TokenReader(statement);
  }

  /** Returns at least one statement. Each keeps its leading comments, for the audit log. */
  static List<String> splitStatements(String script) {
    int semicolonIndex = script.indexOf(';');
    // Most scripts are one statement, which needs no lexing here.
    if (semicolonIndex < 0 || semicolonIndex == script.length() - 1) {
      return List.of(semicolonIndex < 0 ? script : script.substring(0, semicolonIndex));
    }
    List<String> statements = SqlScript.split(script, true).listAllStatements();
    return statements.isEmpty() ? List.of("") : statements;
  }

  static Command parse(String statement) {
    CommandParser parser = new CommandParser(statement);
    if (parser.tokens.acceptAny("insert", "update", "delete")) {
      return new Command.Write(statement);
    }
    Command command = parser.parseCommand();
    if (command == null) {
      return new Command.Query(statement);
    }
    if (!parser.tokens.isAtEnd()) {
      throw parser.tokens.createSyntaxError();
    }
    return command;
  }

  private @Nullable Command parseCommand() {
    if (tokens.peek().kind() != Lexeme.Kind.WORD) {
      return tokens.isAtEnd() ? new Command.Empty() : null;
    }
    return switch (tokens.read().value()) {
      case "begin" -> {
        tokens.acceptAny("work", "transaction");
        yield new Command.Begin("BEGIN", parseTransactionModes());
      }
      case "start" -> {
        tokens.expect("transaction");
        yield new Command.Begin("START TRANSACTION", parseTransactionModes());
      }
      case "commit", "end" -> parseEnd(true);
      case "rollback", "abort" -> parseEnd(false);
      case "savepoint" -> new Command.Savepoint(tokens.readName());
      case "release" -> new Command.ReleaseSavepoint(parseSavepointName());
      case "set" -> parseSet();
      case "reset" ->
          new Command.Assign(
              "RESET", tokens.accept("all") ? null : parseSettingName(), null, false);
      case "show" ->
          tokens.accept("all")
              ? new Command.Query(
                  "SELECT name, setting, short_desc AS description FROM pg_catalog.pg_settings ORDER BY lower(name)")
              : new Command.Show(parseSettingName());
      case "declare" -> parseDeclare();
      case "fetch" -> parseFetch();
      case "close" -> new Command.Close(parseNameOrAll());
      case "copy" -> parseCopy();
      case "deallocate" -> {
        tokens.accept("prepare");
        yield new Command.Deallocate(parseNameOrAll());
      }
      case "discard" -> parseDiscard();
      case "unlisten" -> {
        tokens.read();
        yield new Command.NoOperation("UNLISTEN");
      }
      default -> null;
    };
  }

  /** Returns the isolation level, if any. A block refuses writes, whatever its access mode. */
  private @Nullable String parseTransactionModes() {
    String isolationLevel = null;
    while (!tokens.isAtEnd()) {
      if (tokens.accept("isolation", "level")) {
        isolationLevel =
            ISOLATION_LEVELS.stream()
                .filter(level -> tokens.accept(level.split(" ", -1)))
                .findFirst()
                .orElseThrow(tokens::createSyntaxError);
      } else if (tokens.accept("read", "only")) {
        readOnlyMode = "on";
      } else if (tokens.accept("read", "write")) {
        readOnlyMode = "off";
      } else {
        tokens.accept("not");
        tokens.expect("deferrable");
      }
      tokens.accept(",");
    }
    return isolationLevel;
  }

  private Command parseEnd(boolean commit) {
    tokens.acceptAny("work", "transaction");
    if (!commit && tokens.accept("to")) {
      return new Command.RollbackToSavepoint(parseSavepointName());
    }
    if (tokens.accept("and", "chain")) {
      throw PostgresException.createUnsupported("AND CHAIN");
    }
    tokens.accept("and", "no", "chain");
    return new Command.End(commit);
  }

  private String parseSavepointName() {
    return tokens.accept("savepoint") && tokens.isAtEnd() ? "savepoint" : tokens.readName();
  }

  private Command parseSet() {
    if (tokens.accept("session", "characteristics", "as", "transaction")) {
      return parseIsolationAssignment(SessionSettings.DEFAULT_ISOLATION, false);
    }
    boolean local = !tokens.accept("session") && tokens.accept("local");
    if (tokens.accept("transaction", "snapshot")) {
      String text = tokens.readValue(Lexeme.Kind.STRING);
      Long snapshot = Longs.tryParse(text);
      if (snapshot == null || snapshot < 0) {
        throw new PostgresException(
            PostgresException.INVALID_PARAMETER_VALUE,
            "invalid snapshot identifier "
                + SqlValues.quote(text)
                + "; expected a snapshot number");
      }
      return new Command.ImportSnapshot(snapshot);
    } else if (tokens.accept("transaction")) {
      return parseIsolationAssignment(SessionSettings.TRANSACTION_ISOLATION, true);
    }
    String name;
    if (tokens.accept("time", "zone")) {
      name = SessionSettings.TIME_ZONE;
      if (tokens.accept("local")) {
        return new Command.Assign("SET", name, null, local);
      } else if (tokens.accept("interval")) {
        return new Command.Assign("SET", name, parseOffsetInterval(), local);
      }
    } else if (tokens.accept("names")) {
      name = "client_encoding";
    } else if (tokens.accept("schema")) {
      name = "search_path";
    } else {
      name = parseSettingName();
      if (!tokens.acceptAny("to", "=")) {
        throw tokens.createSyntaxError();
      }
    }
    return new Command.Assign("SET", name, parseSettingValue(), local);
  }

  /** Returns the zone's name in POSIX notation, whose sign is the opposite of an interval's. */
  private String parseOffsetInterval() {
    String offset = tokens.readOptionValue();
    if (tokens.accept("hour")) {
      tokens.accept("to", "minute");
    }
    return offset.startsWith("-")
        ? "UTC+" + offset.substring(1)
        : "UTC-" + offset.substring(offset.startsWith("+") ? 1 : 0);
  }

  private Command parseIsolationAssignment(String name, boolean local) {
    if (tokens.isAtEnd()) {
      throw tokens.createSyntaxError();
    }
    String isolationLevel = parseTransactionModes();
    List<Command.Assign> assignments = new ArrayList<>();
    if (isolationLevel != null) {
      assignments.add(new Command.Assign("SET", name, isolationLevel, local));
    }
    if (readOnlyMode != null) {
      assignments.add(
          new Command.Assign(
              "SET",
              local ? SessionSettings.READ_ONLY : SessionSettings.DEFAULT_READ_ONLY,
              readOnlyMode,
              local));
    }
    return new Command.AssignAll(assignments);
  }

  private String parseSettingName() {
    if (tokens.accept("time", "zone")) {
      return SessionSettings.TIME_ZONE;
    }
    return tokens.accept("transaction", "isolation", "level")
        ? SessionSettings.TRANSACTION_ISOLATION
        : String.join(".", tokens.readNames("."));
  }

  private @Nullable String parseSettingValue() {
    if (tokens.accept("default")) {
      return null;
    }
    List<String> values = new ArrayList<>();
    do {
      values.add(tokens.readOptionValue());
    } while (tokens.accept(","));
    return String.join(", ", values);
  }

  private Command parseDeclare() {
    String name = tokens.readName();
    while (!tokens.accept("cursor")) {
      if (tokens.acceptAny("binary", "scroll")) {
        throw PostgresException.createUnsupported("BINARY and SCROLL cursors");
      } else if (!tokens.acceptAny("insensitive", "asensitive")) {
        tokens.expect("no", "scroll");
      }
    }
    if (tokens.accept("with", "hold")) {
      throw PostgresException.createUnsupported("WITH HOLD cursors");
    }
    tokens.accept("without", "hold");
    tokens.expect("for");
    return new Command.Declare(name, tokens.readTextBefore());
  }

  private Command parseFetch() {
    if (tokens.acceptAny("prior", "first", "last", "absolute", "relative", "backward", "-")) {
      throw PostgresException.createUnsupported("FETCH in a direction other than forward");
    }
    Long rowCount = 1L;
    if (!tokens.accept("next")) {
      tokens.accept("forward");
      if (tokens.accept("all")) {
        rowCount = Long.MAX_VALUE;
      } else if (tokens.peek().kind() == Lexeme.Kind.NUMBER) {
        rowCount = Longs.tryParse(tokens.read().value());
      }
    }
    if (rowCount == null || rowCount == 0) {
      throw PostgresException.createUnsupported("a FETCH count that is not a positive BIGINT");
    }
    tokens.acceptAny("from", "in");
    return new Command.Fetch(tokens.readName(), rowCount);
  }

  private Command parseCopy() {
    String sql;
    if (tokens.accept("(")) {
      sql = tokens.readTextBefore();
      tokens.expect(")");
    } else {
      String table = quoteNames(tokens.readNames("."), ".");
      String columns = "*";
      if (tokens.accept("(")) {
        columns = quoteNames(tokens.readNames(","), ", ");
        tokens.expect(")");
      }
      sql = "SELECT " + columns + " FROM " + table;
    }
    if (!tokens.accept("to", "stdout")) {
      throw PostgresException.createUnsupported("COPY other than TO STDOUT");
    }
    return new Command.Copy(CopyOptions.parse(tokens), sql);
  }

  static String quoteNames(List<String> names, String separator) {
    return names.stream()
        .map(name -> '"' + name.replace("\"", "\"\"") + '"')
        .collect(Collectors.joining(separator));
  }

  private Command parseDiscard() {
    if (tokens.acceptAny("plans", "sequences", "temp", "temporary")) {
      return new Command.NoOperation("DISCARD");
    }
    tokens.expect("all");
    return new Command.DiscardAll();
  }

  private @Nullable String parseNameOrAll() {
    return tokens.accept("all") ? null : tokens.readName();
  }
}
