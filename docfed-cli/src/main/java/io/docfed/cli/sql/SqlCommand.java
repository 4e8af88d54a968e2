package io.docfed.cli.sql;

import io.docfed.cli.ConnectionOptions;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.MediatorClient;
import io.docfed.planner.sql.SqlScript;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed sql}. */
@Command(
    name = "sql",
    description =
        "Run SQL from the argument, a file or the standard input, or start the shell on a terminal.")
public final class SqlCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private QueryOptions options = new QueryOptions();
  @ArgGroup private Input input = new Input();

  static final class Input {
    @Parameters(paramLabel = "SQL", description = "Statements, separated by semicolons.")
    @Nullable String sql;

    @Option(
        names = {"-f", "--file"},
        paramLabel = "FILE",
        description = "Read the statements from FILE.")
    @Nullable Path file;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isTerminal =
        Optional.ofNullable(System.console()).map(Console::isTerminal).orElse(false);
    try (MediatorClient client = connection.connect()) {
      if (isTerminal && input.sql == null && input.file == null) {
        runShell(client);
        return 0;
      }
      List<String> statements = readStatements();
      if (statements.isEmpty()) {
        throw new CommandException("no statement was given");
      }
      if (options.output != null && statements.size() > 1) {
        throw new CommandException("--output takes one statement, not " + statements.size());
      }
      StatementRunner runner =
          new StatementRunner(
              client,
              options,
              new PrintWriter(System.out, false, StandardCharsets.UTF_8),
              new PrintWriter(System.err, true, StandardCharsets.UTF_8),
              isTerminal);
      for (String statement : statements) {
        runner.run(statement);
      }
      return 0;
    }
  }

  private void runShell(MediatorClient client) throws IOException, InterruptedException {
    SchemaCatalog catalog = new SchemaCatalog(client.get("/v1/schema").getBodyOrThrow());
    String history = System.getenv("DOCFED_HISTORY");
    try (Terminal terminal = TerminalBuilder.builder().system(true).dumb(true).build()) {
      StatementRunner runner =
          new StatementRunner(client, options, terminal.writer(), terminal.writer(), true);
      new Shell(terminal, runner, options, catalog)
          .run(
              history != null
                  ? Path.of(history)
                  : Path.of(System.getProperty("user.home"), ".docfed_history"));
    }
  }

  private List<String> readStatements() throws IOException {
    String text = input.sql;
    if (text == null) {
      byte[] bytes = input.file != null ? Files.readAllBytes(input.file) : System.in.readAllBytes();
      try {
        text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      } catch (CharacterCodingException _) {
        throw new CommandException(
            Objects.toString(input.file, "the standard input") + " is not UTF-8");
      }
    }
    return SqlScript.split(text.replaceFirst("^\uFEFF", "")).listAllStatements();
  }
}
