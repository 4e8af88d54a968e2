package io.docfed.store.mysql;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.docfed.model.Deadline;
import io.docfed.source.server.ServerProcess;
import io.docfed.store.mysql.protocol.Endpoint;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.testing.TestPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;

/** A real server on a loopback port, whose root has no password. It ends with the JVM. */
public final class TestServer implements AutoCloseable {
  public enum Product {
    MYSQL,
    MARIADB
  }

  private static final Map<Product, TestServer> SHARED_SERVERS = new EnumMap<>(Product.class);

  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

  private final Product product;
  private final Path program;
  private final Path directory = Files.createTempDirectory("docfed-mysql");
  private final int port = TestPorts.allocatePort();
  private ServerProcess process;

  private TestServer(Product product, Path program) throws IOException {
    this.product = product;
    this.program = program;
  }

  /** Skips the calling test if the product is not installed. */
  public static TestServer create(Product product, String... options) throws Exception {
    Optional<Path> program =
        Optional.ofNullable(product == Product.MYSQL ? System.getenv("DOCFED_MYSQLD") : null)
            .map(Path::of)
            .or(
                () ->
                    ServerProcess.findProgram(
                        product == Product.MYSQL ? "mysqld" : "mariadbd",
                        List.of(Path.of("/usr/sbin"))));
    Assumptions.assumeTrue(
        program.isPresent()
            && program.get().toRealPath().endsWith("mariadbd") == (product == Product.MARIADB),
        product + " is not installed");
    TestServer server = new TestServer(product, program.get());
    server.initializeDirectory();
    server.start(options);
    return server;
  }

  /** Returns a server for the tests that neither stop it nor leave its settings changed. */
  public static synchronized TestServer getShared(Product product) throws Exception {
    if (!SHARED_SERVERS.containsKey(product)) {
      // With this option MySQL 9.6 omits cascades from its log, as all earlier versions do.
      TestServer server = create(product, "--loose-innodb-native-foreign-keys=ON");
      Runtime.getRuntime().addShutdownHook(new Thread(server::close));
      SHARED_SERVERS.put(product, server);
    }
    return SHARED_SERVERS.get(product);
  }

  private List<String> createCommand(String programName, String... options) {
    List<String> command =
        new ArrayList<>(
            List.of(
                programName,
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + getDataDirectory(),
                // A starting server deletes the temporary tables of every server in its tmpdir.
                "--tmpdir=" + directory,
                "--innodb-flush-log-at-trx-commit=0",
                "--sync-binlog=0",
                product == Product.MYSQL
                    ? "--innodb-redo-log-capacity=32M"
                    : "--innodb-log-file-size=16M"));
    command.addAll(List.of(options));
    return command;
  }

  private void initializeDirectory() throws Exception {
    Path log = directory.resolve("initialization.log");
    Process initialization =
        new ProcessBuilder(
                product == Product.MYSQL
                    ? createCommand(program.toString(), "--initialize-insecure")
                    : createCommand(
                        "mariadb-install-db",
                        "--auth-root-authentication-method=normal",
                        "--skip-test-db"))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (initialization.waitFor() != 0) {
      throw new IOException(Files.readString(log));
    }
  }

  public void start(String... options) throws Exception {
    List<String> command =
        createCommand(
            program.toString(),
            "--bind-address=127.0.0.1",
            "--port=" + port,
            "--socket=" + directory.resolve("socket"),
            "--server-id=" + port,
            "--log-bin=binlog",
            "--binlog-format=ROW",
            "--default-time-zone=+09:00",
            "--performance-schema=OFF",
            "--max-allowed-packet=64M");
    if (product == Product.MYSQL) {
      command.addAll(List.of("--mysqlx=OFF", "--gtid-mode=ON", "--enforce-gtid-consistency=ON"));
    }
    command.addAll(List.of(options));
    process = ServerProcess.start(command, directory, this::isReady);
  }

  private boolean isReady() {
    try (var _ = connect()) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** The signal is TERM for a shutdown, or KILL. */
  public void stop(String signal) throws IOException {
    process.stop(signal);
  }

  public boolean isMariaDb() {
    return product == Product.MARIADB;
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public int getPort() {
    return port;
  }

  public String getUrl(String databaseName) {
    return "mysql://127.0.0.1:%d/%s".formatted(port, databaseName);
  }

  private MysqlConnection connect() throws IOException {
    Endpoint endpoint = Endpoint.parse(getUrl("mysql"), "root", () -> "");
    return MysqlConnection.open(
        endpoint, endpoint.hosts().getFirst(), Duration.ofMinutes(2), Deadline.createUnlimited());
  }

  /** Opens an owner's session, whose results are in UTF-8. */
  public MysqlConnection connect(String databaseName) throws IOException {
    MysqlConnection connection = connect();
    connection.execute("SET NAMES utf8mb4; USE `" + databaseName + "`");
    return connection;
  }

  /** Returns the name of a new database, in which it has run the statements. */
  public String createDatabase(String statements) {
    String name = "shop" + DATABASE_COUNT.incrementAndGet();
    execute(
        "mysql",
        "CREATE DATABASE %1$s CHARACTER SET utf8mb4; USE %1$s; %2$s".formatted(name, statements));
    return name;
  }

  /** Runs the statements in a new session. */
  public void execute(String databaseName, String statements) {
    var _ = queryLines(databaseName, statements);
  }

  /** Returns each row with its cells separated by a vertical bar. */
  public List<String> queryLines(String databaseName, String statements) {
    try (MysqlConnection connection = connect(databaseName)) {
      return connection.queryRows(statements).stream()
          .map(
              row ->
                  String.join(
                      "|",
                      IntStream.range(0, row.cells().length)
                          .mapToObj(
                              index -> row.cells()[index] == null ? "null" : row.getText(index))
                          .toList()))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      process.stop("KILL");
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
