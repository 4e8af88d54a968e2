package io.docfed.cli.source;

import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Suppliers;
import io.docfed.cli.io.CommandException;
import io.docfed.source.inspect.FederationDrafter;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.store.mysql.MysqlInspector;
import io.docfed.store.postgresql.DatabaseInspector;
import io.docfed.store.postgresql.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code docfed source}. */
@Command(
    name = "source",
    description = "Work with the database of one source.",
    subcommands = {RebaselineCommand.class, ReconcileCommand.class, ReleaseCommand.class})
public final class SourceCommand {
  private static final String POSTGRES_VARIABLE = "PGPASSWORD";
  private static final String MYSQL_VARIABLE = "MYSQL_PWD";

  @Command(
      name = "inspect",
      description =
          "Draft a federation file from the tables of a PostgreSQL, MySQL or MariaDB database.")
  public void inspectDatabase(
      @Option(
              names = "--url",
              required = true,
              paramLabel = "URL",
              description = "jdbc:postgresql://HOST:PORT/DATABASE or mysql://HOST:PORT/DATABASE")
          String url,
      @Option(names = "--user", required = true, paramLabel = "NAME") String user,
      @Option(
              names = "--password-file",
              paramLabel = "FILE",
              description =
                  "Default: the variable " + POSTGRES_VARIABLE + " or " + MYSQL_VARIABLE + ".")
          @Nullable Path passwordFile,
      @Option(
              names = "--table",
              paramLabel = "NAME",
              description = "The header's table. Default: the likeliest, by its keys and columns.")
          @Nullable String table,
      @Option(
              names = "--identity",
              paramLabel = "COLUMN",
              description =
                  "The header's unique column that identifies a document. Default: its primary key.")
          @Nullable String identity)
      throws IOException {
    boolean isMysql = MysqlInspector.acceptsUrl(url);
    String variable = isMysql ? MYSQL_VARIABLE : POSTGRES_VARIABLE;
    Optional<String> problem =
        isMysql ? MysqlInspector.findUrlProblem(url) : Endpoint.findUrlProblem(url);
    if (problem.isPresent()) {
      throw new CommandException("--url: " + problem.get());
    }
    Map<String, Object> options = new LinkedHashMap<>();
    options.put("url", url);
    options.put("user", user);
    String password = System.getenv(variable);
    if (passwordFile != null) {
      password = StoreOptions.readSecretFile(passwordFile);
      options.put("password_file", passwordFile.toAbsolutePath().toString());
    } else if (password != null) {
      options.put("password_env", variable);
    }
    FederationDrafter.Choice choice = new FederationDrafter.Choice(table, identity);
    FederationDrafter.Draft draft =
        isMysql
            ? MysqlInspector.inspect(url, user, password, choice, options)
            : DatabaseInspector.inspect(
                new Endpoint(url, user, password == null ? null : Suppliers.ofInstance(password)),
                choice,
                options);
    draft.notes().forEach(note -> System.out.println("# " + note.replaceAll("\\R", " ")));
    System.out.print(
        YAMLMapper.builder()
            .enable(
                YAMLGenerator.Feature.MINIMIZE_QUOTES,
                YAMLGenerator.Feature.ALWAYS_QUOTE_NUMBERS_AS_STRINGS)
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .build()
            .writeValueAsString(draft.federation()));
  }
}
