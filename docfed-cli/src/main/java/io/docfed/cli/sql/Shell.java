package io.docfed.cli.sql;

import com.google.common.base.Splitter;
import io.docfed.cli.io.CommandException;
import io.docfed.planner.sql.SqlScript;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.jline.reader.Candidate;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;

/** The interactive loop, with line editing, history and completion. */
final class Shell {
  private static final String HELP =
      """
      End a statement with ; to run it. Tab completes, Ctrl-R searches the history, Ctrl-C cancels.
        \\d [TABLE]        list the tables, or the columns of one
        \\format FORMAT    table, json, json-array, raw-csv, csv or tsv
        \\output [FILE]    write the next result to FILE
        \\partial on|off   answer without the unreachable sources
        \\?                show this help
        \\q                quit""";

  private final Terminal terminal;
  private final StatementRunner runner;
  private final QueryOptions options;
  private final SchemaCatalog catalog;
  private final PrintWriter output;

  Shell(Terminal terminal, StatementRunner runner, QueryOptions options, SchemaCatalog catalog) {
    this.terminal = terminal;
    this.runner = runner;
    this.options = options;
    this.catalog = catalog;
    this.output = terminal.writer();
  }

  void run(Path historyFile) {
    LineReader reader =
        LineReaderBuilder.builder()
            .terminal(terminal)
            .parser(new StatementLineParser())
            .completer(
                (_, line, candidates) ->
                    catalog
                        .listCompletions(line.line(), line.word())
                        .forEach(word -> candidates.add(new Candidate(word))))
            .variable(LineReader.SECONDARY_PROMPT_PATTERN, "     -> ")
            .option(LineReader.Option.CASE_INSENSITIVE, true)
            .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
            .build();
    if (createHistoryFile(historyFile)) {
      reader.setVariable(LineReader.HISTORY_FILE, historyFile);
    }
    Thread thread = Thread.currentThread();
    terminal.handle(Terminal.Signal.INT, _ -> thread.interrupt());
    output.println("End a statement with ; and type \\? for help.");
    while (true) {
      try {
        String line = reader.readLine("docfed> ").strip();
        if (isQuit(line)) {
          return;
        }
        execute(line);
      } catch (EndOfFileException _) {
        return;
      } catch (UserInterruptException | InterruptedException _) {
        output.println("Cancelled.");
      } catch (CommandException | IOException | IllegalArgumentException e) {
        output.println(Thread.interrupted() ? "Cancelled." : "ERROR: " + e.getMessage());
      }
      output.flush();
    }
  }

  private static boolean isQuit(String line) {
    return line.matches("(?i)(\\\\q|quit|exit);?");
  }

  private void execute(String line) throws IOException, InterruptedException {
    if (!line.startsWith("\\")) {
      for (String statement : SqlScript.split(line).statements()) {
        runner.run(statement);
        options.output = null;
      }
      return;
    }
    List<String> words =
        Splitter.on(' ').trimResults().limit(2).splitToList(line.replaceFirst(";$", ""));
    String argument = words.size() > 1 ? words.get(1) : "";
    switch (words.getFirst()) {
      case "\\d", "\\dt" -> output.println(catalog.describe(argument));
      case "\\format" -> options.format = OutputFormat.parse(argument);
      case "\\output", "\\o" -> options.output = argument.isEmpty() ? null : Path.of(argument);
      case "\\partial" -> {
        if (!argument.matches("on|off")) {
          throw new CommandException("\\partial takes on or off, not \"" + argument + "\"");
        }
        options.allowPartial = argument.equals("on");
      }
      case "\\?" -> output.println(HELP);
      default ->
          throw new CommandException("unknown command " + words.getFirst() + "; type \\? for help");
    }
  }

  /** Statements hold confidential values, so only the owner may read the file. */
  private boolean createHistoryFile(Path file) {
    try {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (FileAlreadyExistsException _) {
      return true;
    } catch (IOException e) {
      output.println("WARNING: the history is not saved, because " + file + " cannot be created");
      return false;
    }
    return true;
  }

  /** Continues a line until its statement ends, and splits words where SQL does. */
  private static final class StatementLineParser extends DefaultParser {
    StatementLineParser() {
      setEscapeChars(null);
    }

    @Override
    public ParsedLine parse(String line, int cursor, Parser.ParseContext context) {
      String text = line.strip();
      if (context == Parser.ParseContext.ACCEPT_LINE
          && !text.startsWith("\\")
          && !isQuit(text)
          && !SqlScript.split(text).remainder().isEmpty()) {
        throw new EOFError(-1, cursor, "the statement has no semicolon");
      }
      return super.parse(line, cursor, context);
    }

    @Override
    public boolean isDelimiterChar(CharSequence line, int index) {
      return super.isDelimiterChar(line, index) || "(),;=<>+-*/".indexOf(line.charAt(index)) >= 0;
    }
  }
}
