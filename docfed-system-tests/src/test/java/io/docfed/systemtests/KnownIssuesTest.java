package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests that are expected to fail: one script for each known issue of the README, which exits with
 * 1 while its bug shows. A script that exits with 0 fails this test, unless it depends on a race.
 */
class KnownIssuesTest {
  private static final Path SCRIPT_DIRECTORY = Path.of("src/test/known-issues").toAbsolutePath();
  private static final String PYTHON_VARIABLE = "DOCFED_KNOWN_ISSUES_PYTHON";
  private static final String RACE_MARKER = "# Depends on a race";
  private static final int BUG_EXIT_CODE = 1;
  private static final int SETUP_EXIT_CODE = 2;
  private static final int CORES_PER_SCRIPT = 8;

  @TempDir private static Path libraryDirectory;

  @Test
  void readmeNamesEveryScript() throws IOException {
    String readme = Files.readString(CustomsConfig.REPOSITORY.resolve("README.md"));
    assertThat(listScripts())
        .allMatch(script -> readme.contains(MoreFiles.getNameWithoutExtension(script)));
  }

  @TestFactory
  List<DynamicTest> expectedFailures() throws IOException {
    String python = System.getenv(PYTHON_VARIABLE);
    Assumptions.assumeTrue(
        python != null && System.getProperty("user.name").equals("root"),
        "the scripts need root, and a Python with psycopg, pymongo and pymysql in "
            + PYTHON_VARIABLE);
    linkLibraries();
    ExecutorService executor =
        Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_SCRIPT));
    List<DynamicTest> tests = new ArrayList<>();
    for (Path script : listScripts()) {
      Future<Commands.Result> result = executor.submit(() -> runScriptWithRetry(python, script));
      tests.add(
          DynamicTest.dynamicTest(
              SCRIPT_DIRECTORY.relativize(script).toString(),
              () -> assertBugShows(script, result.get())));
    }
    executor.shutdown();
    return tests;
  }

  private static void assertBugShows(Path script, Commands.Result result) throws IOException {
    String output = result.standardOutput() + result.standardError();
    Assumptions.assumeFalse(
        result.exitCode() == SETUP_EXIT_CODE && output.contains("'mount', '-o', 'loop'"),
        "this machine cannot mount a loop device");
    Assumptions.assumeFalse(
        result.exitCode() == SETUP_EXIT_CODE
            && output.contains("No such file or directory: 'mongod'"),
        "mongod is not installed");
    Assumptions.assumeFalse(
        result.exitCode() == SETUP_EXIT_CODE && output.contains("DOCFED_MYSQLD"),
        "MySQL is not installed");
    assertThat(result.exitCode())
        .as("the exit code of %s (0: fixed, 2: its setup failed), after:%n%s", script, output)
        .isIn(
            Files.readString(script).contains(RACE_MARKER)
                ? List.of(0, BUG_EXIT_CODE)
                : List.of(BUG_EXIT_CODE));
    Assumptions.abort("expected to fail: " + output.strip());
  }

  /** A failed setup, such as a port in use, says nothing about the bug. */
  private static Commands.Result runScriptWithRetry(String python, Path script) throws Exception {
    Commands.Result result = runScript(python, script);
    return result.exitCode() == SETUP_EXIT_CODE ? runScript(python, script) : result;
  }

  private static Commands.Result runScript(String python, Path script) throws Exception {
    try (PortRange ports = PortRange.reserve()) {
      ProcessBuilder command =
          new ProcessBuilder(
              "timeout",
              "--signal=INT",
              "--kill-after=120",
              "900",
              python,
              "-B",
              script.toString());
      command
          .environment()
          .putAll(
              Map.of(
                  "DOCFED",
                      CustomsConfig.REPOSITORY
                          .resolve("distribution/bin/docfed")
                          .toAbsolutePath()
                          .toString(),
                  "DOCFED_LIBRARY_DIRECTORY", libraryDirectory.toString(),
                  "JAVA_HOME", System.getProperty("java.home"),
                  "POSTGRES_BIN", LocalPostgres.findPrograms().orElseThrow().toString(),
                  "PORT", Integer.toString(ports.firstPort())));
      return Commands.runCommand(command);
    }
  }

  /**
   * Collects the jars that this build has packaged, as the distribution's launcher expects them.
   */
  private static void linkLibraries() throws IOException {
    Path target = CustomsConfig.REPOSITORY.resolve("docfed-cli/target").toAbsolutePath();
    try (Stream<Path> modules = Files.list(target);
        Stream<Path> libraries = Files.list(target.resolve("lib"))) {
      for (Path jar :
          Stream.concat(modules, libraries)
              .filter(path -> path.toString().endsWith(".jar"))
              .toList()) {
        Files.createSymbolicLink(libraryDirectory.resolve(jar.getFileName()), jar);
      }
    }
  }

  private static List<Path> listScripts() throws IOException {
    try (Stream<Path> files = Files.walk(SCRIPT_DIRECTORY)) {
      return files
          .filter(file -> file.getFileName().toString().matches(".*-.*\\.py"))
          .sorted()
          .toList();
    }
  }
}
