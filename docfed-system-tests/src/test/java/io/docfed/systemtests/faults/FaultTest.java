package io.docfed.systemtests.faults;

import io.docfed.systemtests.fixture.Commands;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The short fault test. {@code -Dfaults.count}, {@code -Dfaults.seed} and {@code -Dfaults.rate}
 * make it longer, and {@code -Dfaults.stores=mixed}, as root, adds PostgreSQL and MongoDB. {@code
 * -Dfaults.views=none} removes the views from the mediators. A failed run keeps its history, logs
 * and data directories.
 */
@EnabledOnOs(value = OS.LINUX, disabledReason = "partitions need network namespaces")
class FaultTest {
  @Test
  void historyUnderFaultsViolatesNoGuarantee(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    runFaults(directory, "14", System.getProperty("faults.views", "mediators"), "nodes");
  }

  @Test
  void historyUnderFaultsOfViewNodesViolatesNoGuarantee(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    runFaults(directory, "10", "view-nodes", "nodes");
  }

  /** The clients are an officer's, and the sources take few ids in a call. */
  @Test
  void historyUnderFailedCallsViolatesNoGuaranteeAndReportsOnlyRealOutages(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    runFaults(directory, "9", System.getProperty("faults.views", "mediators"), "calls");
  }

  private static void runFaults(
      Path directory, String defaultFaultCount, String viewPlacement, String faultTarget)
      throws Exception {
    List<String> arguments =
        List.of(
            directory.toString(),
            System.getProperty("faults.seed", "1"),
            System.getProperty("faults.count", defaultFaultCount),
            System.getProperty("faults.rate", faultTarget.equals("calls") ? "100" : "200"),
            System.getProperty("faults.stores", "embedded"),
            viewPlacement,
            faultTarget);
    // PostgreSQL runs as another user.
    Commands.runChecked("chmod", "a+x", directory.toString());
    Commands.Result result = VirtualNetwork.runIsolated(FaultRun.class, arguments);
    Assumptions.assumeFalse(
        result.exitCode() == FaultRun.UNSUPPORTED_EXIT_CODE,
        "the kernel lacks CONFIG_INET_DIAG_DESTROY, which resets a connection");
    System.out.println(result.requireSuccess());
  }
}
