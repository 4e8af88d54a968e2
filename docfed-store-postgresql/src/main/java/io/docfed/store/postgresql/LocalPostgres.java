package io.docfed.store.postgresql;

import io.docfed.source.server.ServerProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A PostgreSQL server on loopback with its files in one directory, for the demo and for tests. */
public final class LocalPostgres implements AutoCloseable {
  public static final String USER = "postgres";

  private static final Path DEBIAN_VERSIONS = Path.of("/usr/lib/postgresql");

  /** PostgreSQL refuses to run as root. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path programs;
  private final Path directory;
  private final int port;
  private final List<String> settings;
  private @Nullable ServerProcess process;

  /**
   * Describes a server without starting it. Throws if PostgreSQL is not installed.
   *
   * @param settings such as {@code fsync=off}
   */
  public LocalPostgres(Path directory, int port, String... settings) throws IOException {
    programs =
        findPrograms()
            .orElseThrow(
                () ->
                    new IOException(
                        "PostgreSQL's initdb is not on PATH; install it with `apt-get install postgresql`,"
                            + " `brew install postgresql` or `micromamba install -c conda-forge postgresql`"));
    this.directory = directory.toAbsolutePath();
    this.port = port;
    this.settings = List.of(settings);
  }

  /** Returns the directory of the server's programs, from PATH or from Debian's packages. */
  public static Optional<Path> findPrograms() throws IOException {
    List<Path> debianDirectories = List.of();
    if (Files.isDirectory(DEBIAN_VERSIONS)) {
      try (Stream<Path> versions = Files.list(DEBIAN_VERSIONS)) {
        debianDirectories =
            versions
                .sorted(Comparator.reverseOrder())
                .map(version -> version.resolve("bin"))
                .toList();
      }
    }
    Optional<Path> initdb = ServerProcess.findProgram("initdb", debianDirectories);
    return initdb.isEmpty() ? initdb : Optional.ofNullable(initdb.get().toRealPath().getParent());
  }

  /** Starts the server, after creating its files if there are none. */
  public synchronized void start() throws IOException, InterruptedException {
    if (!Files.exists(getDataDirectory())) {
      initialize();
    }
    List<String> command = createCommand("postgres", "-D", "data", "-p", String.valueOf(port));
    Stream.concat(
            Stream.of("listen_addresses=127.0.0.1", "unix_socket_directories="), settings.stream())
        .forEach(setting -> command.addAll(List.of("-c", setting)));
    process = ServerProcess.start(command, directory, this::isReady);
  }

  private void initialize() throws IOException, InterruptedException {
    Files.createDirectories(directory);
    Files.deleteIfExists(getPasswordFile());
    Files.createFile(
        getPasswordFile(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(getPasswordFile(), UUID.randomUUID().toString());
    if (IS_ROOT) {
      UserPrincipal unprivilegedUser =
          directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
      Files.setOwner(directory, unprivilegedUser);
      Files.setOwner(getPasswordFile(), unprivilegedUser);
    }
    Process initdb =
        new ProcessBuilder(
                createCommand(
                    "initdb",
                    "--pgdata=data",
                    "--username=" + USER,
                    "--pwfile=password",
                    "--auth=scram-sha-256",
                    "--encoding=UTF8",
                    "--locale=C",
                    "--no-sync"))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(initdb.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (initdb.waitFor() != 0) {
      throw new IOException(
          "initdb failed in %s%s:%n%s"
              .formatted(
                  directory,
                  IS_ROOT ? ", which the user nobody must be able to reach" : "",
                  output));
    }
  }

  private List<String> createCommand(String program, String... arguments) {
    List<String> command =
        new ArrayList<>(
            IS_ROOT
                ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups")
                : List.of());
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  /** Reads the server's own status, so that another server on the port is never taken for it. */
  private boolean isReady() {
    try {
      if (!Files.readString(getDataDirectory().resolve("postmaster.pid")).contains("\nready")) {
        return false;
      }
      connect("postgres").close();
      return true;
    } catch (IOException | SQLException e) {
      return false;
    }
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getPasswordFile() {
    return directory.resolve("password");
  }

  public int getPort() {
    return port;
  }

  public String getUrl(String database) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/" + database;
  }

  /** Returns the store options that reach the database. */
  public Map<String, Object> getStoreOptions(String database) {
    return new TreeMap<>(
        Map.of(
            "url", getUrl(database), "user", USER, "password_file", getPasswordFile().toString()));
  }

  public Connection connect(String database) throws SQLException, IOException {
    return DriverManager.getConnection(getUrl(database), USER, Files.readString(getPasswordFile()));
  }

  /** Runs statements in one transaction. */
  public void execute(String database, String sql) throws SQLException, IOException {
    try (Connection connection = connect(database);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Stops the server without a checkpoint, so that it loses commits that were not flushed. */
  public void crash() throws IOException {
    stop("QUIT");
  }

  @Override
  public void close() throws IOException {
    stop("INT");
  }

  private synchronized void stop(String signal) throws IOException {
    if (process != null) {
      process.stop(signal);
      process = null;
    }
  }
}
