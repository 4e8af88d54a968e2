package io.docfed.systemtests.faults;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = OS.LINUX, disabledReason = "the cluster runs in a network namespace")
class BackupUnderLoadTest {
  @Test
  void lossOfAllDisksAfterARepairASplitAndEditsLosesOnlyTheLastInterval(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    VirtualNetwork.runIsolated(BackupRun.class, List.of(directory.toString())).requireSuccess();
  }
}
