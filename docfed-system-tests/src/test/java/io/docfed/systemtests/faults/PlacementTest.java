package io.docfed.systemtests.faults;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = OS.LINUX, disabledReason = "the machines are network namespaces")
class PlacementTest {
  @Test
  void joinLossOfASiteSplitAndDrainFailNoRequest(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    VirtualNetwork.runIsolated(PlacementRun.class, List.of(directory.toString())).requireSuccess();
  }
}
