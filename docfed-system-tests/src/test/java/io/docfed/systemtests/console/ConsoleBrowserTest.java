package io.docfed.systemtests.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.systemtests.fixture.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the test files sequentially, because some of them stop sources of the shared federation. */
class ConsoleBrowserTest {
  private static final Path TEST_DIRECTORY = Path.of("src/test/console");

  @AutoClose private static ConsoleFederation federation;

  @BeforeAll
  static void startFederation() throws Exception {
    Assumptions.assumeTrue(
        Files.exists(TEST_DIRECTORY.resolve("node_modules"))
            || System.getenv("DOCFED_REQUIRE_CLIENTS") != null,
        "install Chromium, and run npm ci in " + TEST_DIRECTORY.toAbsolutePath());
    federation = new ConsoleFederation();
  }

  static List<String> listTestFiles() throws IOException {
    try (Stream<Path> files = Files.list(TEST_DIRECTORY)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".test.js"))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listTestFiles")
  void passesInChromium(String fileName) throws IOException, InterruptedException {
    ProcessBuilder command =
        new ProcessBuilder("node", "--test-reporter=tap", fileName)
            .directory(TEST_DIRECTORY.toFile());
    command.environment().putAll(federation.getEnvironment());
    assertThat(Commands.runCommand(command).requireSuccess()).containsPattern("# pass [1-9]");
  }
}
