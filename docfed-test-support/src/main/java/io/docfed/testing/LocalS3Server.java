package io.docfed.testing;

import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;

/** A MinIO process on a loopback port, with one bucket. */
public final class LocalS3Server implements AutoCloseable {
  public static final String BUCKET = "backups";
  public static final String ACCESS_KEY = "docfed-test";
  public static final String SECRET_KEY = "docfed-test-secret";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final int port = TestPorts.allocatePort();
  private Process process;

  public LocalS3Server(Path directory) throws IOException, InterruptedException {
    this.directory = Files.createDirectories(directory);
    process = startProcess();
    Files.createDirectories(directory.resolve("data").resolve(BUCKET));
  }

  public static boolean isInstalled() {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "minio")));
  }

  public String getEndpoint() {
    return "http://127.0.0.1:" + port;
  }

  /** Returns the variables with which a client reaches this server, and reads no user's files. */
  public Map<String, String> getClientEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL_S3",
        getEndpoint(),
        "AWS_ACCESS_KEY_ID",
        ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET_KEY,
        "AWS_CONFIG_FILE",
        directory.resolve("absent").toString(),
        "AWS_SHARED_CREDENTIALS_FILE",
        directory.resolve("absent").toString(),
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  /** Starts the server again after {@link #close}. */
  public void restart() throws IOException, InterruptedException {
    process = startProcess();
  }

  private Process startProcess() throws IOException, InterruptedException {
    Path logFile = directory.resolve("minio.log");
    ProcessBuilder command =
        new ProcessBuilder(
                "minio",
                "server",
                "--address",
                "127.0.0.1:" + port,
                "--certs-dir",
                directory.resolve("certificates").toString(),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    command
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET_KEY,
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off"));
    Process started = command.start();
    long endNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!isReady()) {
      if (!started.isAlive() || System.nanoTime() - endNanos > 0) {
        started.destroyForcibly();
        throw new IOException("minio did not start: " + Files.readString(logFile));
      }
      Thread.sleep(100);
    }
    return started;
  }

  private boolean isReady() {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create(getEndpoint() + "/minio/health/cluster").toURL().openConnection();
      return connection.getResponseCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  /** Kills the process. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
