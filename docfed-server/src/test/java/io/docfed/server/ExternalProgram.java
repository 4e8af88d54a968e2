package io.docfed.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;

/**
 * Runs a client program. A test is skipped if it is missing, unless DOCFED_REQUIRE_CLIENTS is set.
 */
final class ExternalProgram {
  private static final Path SCRIPT_DIRECTORY = Path.of("src/test/clients");

  private ExternalProgram() {}

  /** Checks that a probe, such as printing the version, succeeds. */
  static void assumeAvailable(String... probe) throws InterruptedException {
    boolean available;
    try {
      available =
          createProcess(probe).redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor()
              == 0;
    } catch (IOException e) {
      available = false;
    }
    String message = "this probe failed: " + String.join(" ", probe);
    assertThat(available || System.getenv("DOCFED_REQUIRE_CLIENTS") == null).as(message).isTrue();
    Assumptions.assumeTrue(available, message);
  }

  /** Runs the command with the server's address in the environment, and returns its output. */
  static String run(ClientServer server, String... command)
      throws IOException, InterruptedException {
    ProcessBuilder builder = createProcess(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                Integer.toString(server.getPostgresPort()),
                "PGDATABASE",
                "docfed",
                "PGUSER",
                "anyone",
                "PGPASSWORD",
                TestCluster.ADMIN_TOKEN));
    Process process = builder.start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    } finally {
      process.destroy();
    }
  }

  private static ProcessBuilder createProcess(String... command) {
    return new ProcessBuilder(command)
        .directory(SCRIPT_DIRECTORY.toFile())
        .redirectErrorStream(true);
  }
}
