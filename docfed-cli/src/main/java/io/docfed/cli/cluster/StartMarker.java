package io.docfed.cli.cluster;

import io.docfed.cli.io.CommandException;
import io.docfed.commitlog.CommitLog;
import io.docfed.source.client.ResumableImports;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file that marks a cluster directory from its creation until its first start has finished, so
 * that a killed {@code cluster up --import} can be repeated. Once an import has begun, it holds a
 * line with the import's id, followed by a description of the input.
 */
public record StartMarker(Path file) {
  boolean exists() {
    return Files.exists(file);
  }

  void create() throws IOException {
    DurableFiles.writeString(file, "");
  }

  void recordImport(String importId, String inputDescription) {
    try {
      DurableFiles.writeString(file, importId + "\n" + inputDescription);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the commit number of the recorded import, or 0 if it can no longer commit. Throws if it
   * has committed with another inputDescription.
   */
  long resolveImport(CommitLog log, String inputDescription) throws IOException {
    String[] parts = (exists() ? Files.readString(file) : "").split("\n", 2);
    long number = parts.length < 2 ? 0 : ResumableImports.abandonImport(log, parts[0]);
    if (number > 0 && !parts[1].equals(inputDescription)) {
      throw createRefusal("the committed import of an interrupted command with other input");
    }
    return number;
  }

  /** Returns the error for an import into a directory that already holds the given content. */
  CommandException createRefusal(String content) {
    return new CommandException(
        "%s already holds %s, so --import and --generate are refused; start it without them, and add documents with `docfed import`"
            .formatted(file.getParent(), content));
  }

  public void delete() throws IOException {
    if (Files.deleteIfExists(file)) {
      DurableFiles.syncFile(file.resolveSibling(""));
    }
  }
}
