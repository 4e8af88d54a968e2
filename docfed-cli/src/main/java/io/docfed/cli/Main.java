package io.docfed.cli;

import com.google.common.base.Throwables;
import io.docfed.benchmark.history.HistoryCommand;
import io.docfed.cli.audit.AuditCommand;
import io.docfed.cli.backup.BackupCommand;
import io.docfed.cli.backup.RecoverCommand;
import io.docfed.cli.backup.RestoreCommand;
import io.docfed.cli.bench.BenchCommand;
import io.docfed.cli.cluster.ClusterCommand;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.source.ConfigCommand;
import io.docfed.cli.source.SourceCommand;
import io.docfed.cli.sql.SqlCommand;
import io.docfed.definition.Release;
import io.docfed.model.DocfedException;
import io.docfed.storage.DataFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code docfed} program. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "docfed",
    description = "Query and amend documents whose fragments live in many sources.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    scope = CommandLine.ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      ViewCommand.class,
      NodeCommand.class,
      SourceCommand.class,
      ConfigCommand.class,
      SqlCommand.class,
      AmendCommand.class,
      DocumentHistoryCommand.class,
      ChangesCommand.class,
      AlertsCommand.class,
      ImportCommand.class,
      GenerateCommand.class,
      UserCommand.class,
      RoleCommand.class,
      TokenCommand.class,
      QueriesCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      RecoverCommand.class,
      AuditCommand.class,
      BenchCommand.class,
      TpchCommand.class,
      HistoryCommand.class,
    })
public final class Main {
  private Main() {}

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "docfed %s (data format %d)".formatted(Release.getVersion(), DataFormat.VERSION)
      };
    }
  }

  public static void main(String[] arguments) {
    // A node's log is its output. The other commands report failures themselves.
    System.setProperty(
        "docfed.defaultLogLevel",
        arguments.length > 0 && arguments[0].equals("node") ? "INFO" : "ERROR");
    System.exit(run(arguments));
  }

  /** Runs a command in this process and returns its exit code. */
  public static int run(String... arguments) {
    for (int i = 0; i < arguments.length; i++) {
      // The JVM puts this character in place of bytes that the locale cannot decode.
      if (arguments[i].contains("\uFFFD")) {
        System.err.printf(
            "docfed: argument %d has bytes that are invalid in the locale's encoding, or U+FFFD; convert it, or pass the text in a UTF-8 file%n",
            i + 1);
        return CommandLine.ExitCode.USAGE;
      }
    }
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(
            (exception, command, _) -> {
              command.getErr().println("docfed: " + describeFailure(exception));
              return 1;
            })
        .execute(arguments);
  }

  private static String describeFailure(Throwable failure) {
    return switch (failure) {
      case UncheckedIOException e -> describeFailure(Objects.requireNonNull(e.getCause()));
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case CommandException _, DocfedException _, IOException _ ->
          Objects.requireNonNullElse(failure.getMessage(), failure.toString());
      default -> Throwables.getStackTraceAsString(failure);
    };
  }
}
