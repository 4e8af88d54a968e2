package io.docfed.source.node.definition;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.model.Deadline;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Marks a data directory that was empty until its node opened it for a proposal. Unless that
 * proposal becomes active, its files fit no definition and hold nothing that was committed to them.
 */
record ProposalMarker(Path directory) {
  /** Empties the directory if it belongs to another proposal, and marks it if it is empty. */
  void prepareFor(ClusterDefinition proposed) throws IOException {
    if (Files.exists(getFile())) {
      discardFiles();
    }
    if (!Files.exists(directory) || MoreFiles.listFiles(directory).isEmpty()) {
      DurableFiles.writeString(
          getFile(), proposed.version() + " " + proposed.origin().proposalId());
    }
  }

  /** Removes the marker of a node that the active definition has. */
  void resolve(DefinitionLog definitions, Deadline deadline) throws IOException {
    if (!Files.exists(getFile())) {
      return;
    }
    List<String> words = Splitter.on(' ').splitToList(Files.readString(getFile()));
    Long version = Longs.tryParse(words.getFirst());
    ClusterDefinition activated =
        version == null ? null : definitions.findVersion(version, deadline);
    if (activated != null && !activated.origin().proposalId().equals(words.getLast())) {
      discardFiles();
    }
    keepFiles();
  }

  /** Removes the marker, because the open store fits the active definition. */
  void keepFiles() throws IOException {
    if (Files.deleteIfExists(getFile())) {
      DurableFiles.syncFile(directory);
    }
  }

  /** The marker goes last, so that a crash repeats the deletion. */
  private void discardFiles() throws IOException {
    for (Path path : MoreFiles.listFiles(directory)) {
      if (!path.equals(getFile())) {
        DurableFiles.deleteDirectory(path);
      }
    }
    DurableFiles.syncFile(directory);
    Files.delete(getFile());
  }

  private Path getFile() {
    return directory.resolve("proposal");
  }
}
