package io.docfed.cli.agent;

import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.definition.StoredJson;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The processes of this machine that ran when its agent learned of a rollout. A file keeps them,
 * because the agent is the first to be replaced.
 */
record OutdatedProcesses(long rolloutNumber, List<Long> pids) {
  static OutdatedProcesses read(ClusterDirectory directory) throws IOException {
    Path file = getFile(directory);
    return Files.exists(file)
        ? StoredJson.decode(Files.readAllBytes(file), OutdatedProcesses.class)
        : new OutdatedProcesses(0, List.of());
  }

  void write(ClusterDirectory directory) throws IOException {
    DurableFiles.writeBytes(getFile(directory), StoredJson.encode(this));
  }

  boolean contains(ProcessHandle process) {
    return pids.contains(process.pid());
  }

  /** Returns the last rollout before which the process was not running. */
  long getRolloutNumber(Optional<ProcessHandle> process) {
    return process.filter(this::contains).isPresent() ? rolloutNumber - 1 : rolloutNumber;
  }

  private static Path getFile(ClusterDirectory directory) {
    return directory.getRunDirectory().resolve("rollout.json");
  }
}
