package io.docfed.store.postgresql;

import com.google.common.io.MoreFiles;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.config.ConfigNode;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.testing.TestPorts;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A real server for one test class, in a time zone that differs from the tests' own. */
final class TestServer implements BeforeAllCallback, AfterAllCallback {
  private final AtomicInteger databaseCount = new AtomicInteger();
  private @Nullable LocalPostgres server;

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    Assumptions.assumeTrue(LocalPostgres.findPrograms().isPresent(), "PostgreSQL is not installed");
    server =
        new LocalPostgres(
            Files.createTempDirectory("docfed-postgres"),
            TestPorts.allocatePort(),
            "fsync=off",
            "timezone=Asia/Kathmandu");
    server.start();
  }

  /** Signals the server's own processes. */
  void sendSignal(String signal) throws IOException, InterruptedException {
    long pid =
        Long.parseLong(
            Files.readAllLines(get().getDataDirectory().resolve("postmaster.pid")).getFirst());
    List<String> command =
        new ArrayList<>(
            List.of("sh", "-c", "kill -s " + signal + " \"$@\"", "sh", String.valueOf(pid)));
    ProcessHandle.of(pid)
        .orElseThrow()
        .children()
        .forEach(child -> command.add(String.valueOf(child.pid())));
    new ProcessBuilder(command).start().waitFor();
  }

  /** Returns a directory for the node of a database's source, which ends with the server. */
  Path getNodeDirectory(String database) {
    return get().getDataDirectory().resolveSibling("node-" + database);
  }

  /** Returns the option url, with settings that change how values are printed and parsed. */
  String formatUnusualUrlOption(String database) {
    String settings =
        "--DateStyle=German --TimeZone=Asia/Tokyo --extra_float_digits=-2 --array_nulls=off --bytea_output=escape"
            + " --standard_conforming_strings=off --transform_null_equals=on --quote_all_identifiers=on";
    return "url: '%s?options=%s'"
        .formatted(get().getUrl(database), URLEncoder.encode(settings, StandardCharsets.UTF_8));
  }

  LocalPostgres get() {
    return Objects.requireNonNull(server);
  }

  /** Creates a database, runs the statements in it, and returns its name. */
  String createDatabase(String sql) {
    String name = "test" + databaseCount.incrementAndGet();
    execute("postgres", "CREATE DATABASE " + name);
    execute(name, sql);
    return name;
  }

  void execute(String database, String sql) {
    try {
      get().execute(database, sql);
    } catch (SQLException | IOException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  List<String> queryStrings(String database, String sql) {
    try (Connection connection = get().connect(database)) {
      return Sql.of(sql).queryStrings(connection);
    } catch (SQLException | IOException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  /** Returns the only shard of the source, stored in the database with further options in YAML. */
  Shard configureShard(Source source, String database, boolean readOnly, String options) {
    Map<String, Object> all = get().getStoreOptions(database);
    all.putAll(ConfigNode.parse("options", options).toPlainMap());
    StoreConfig store =
        new StoreConfig(
            PostgresStoreProvider.TYPE,
            source.store().compositeIndexes(),
            source.store().storedSums(),
            all);
    return new Shard(
        0,
        new Source(source.name(), source.views(), source.capabilities(), readOnly, 1, 1, store),
        0);
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    if (server != null) {
      server.crash();
      MoreFiles.deleteRecursively(Objects.requireNonNull(server.getDataDirectory().getParent()));
    }
  }
}
