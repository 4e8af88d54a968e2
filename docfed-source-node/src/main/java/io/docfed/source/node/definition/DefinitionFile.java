package io.docfed.source.node.definition;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.client.DefinitionRegistry;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A source node's copy of its {@link DefinitionRegistry.Entry}. It refuses a forbidden edit before
 * the store opens, and while the commit log is stopped. The log decides if the copy is missing.
 *
 * @param directory the node's data directory
 */
public record DefinitionFile(Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(DefinitionFile.class);

  /** Returns null if the node has accepted no definition yet, or the file is damaged. */
  public DefinitionRegistry.@Nullable Entry read() throws IOException {
    if (!Files.exists(getFile())) {
      return null;
    }
    byte[] content = Files.readAllBytes(getFile());
    byte[] encoded = Arrays.copyOf(content, Math.max(0, content.length - Integer.BYTES));
    if (encoded.length == 0 || !Arrays.equals(content, appendChecksum(encoded))) {
      LOG.warn("{} is damaged, and will be replaced from the commit log", getFile());
      return null;
    }
    return DefinitionRegistry.Entry.decode(encoded);
  }

  public void write(DefinitionRegistry.Entry entry) throws IOException {
    DefinitionRegistry.Entry stored = read();
    if (stored == null || stored.revision() != entry.revision()) {
      DurableFiles.writeBytes(getFile(), appendChecksum(entry.encode()));
    }
  }

  /** Throws a ConfigException unless the federation fits the copy. */
  public void checkFits(Federation federation) throws IOException {
    DefinitionRegistry.Entry entry = read();
    if (entry != null) {
      entry.definition().checkFits(federation);
    }
  }

  /**
   * Returns the source as the federation file beside the directory defines it, or null. A release
   * without definitions left that file, with which the node may never have opened its store.
   */
  public @Nullable SourceDefinition readUnconfirmed(Source source) throws IOException {
    if (!Files.exists(getFederationFile())) {
      return null;
    }
    try {
      Federation federation = FederationLoader.load(getFederationFile());
      Source stored = federation.findSource(source.name());
      // The cluster file may override the shards, which the directory's identity protects.
      return stored == null
          ? null
          : SourceDefinition.of(federation.getSchema(), stored.withPlacement(source.ranges(), 1));
    } catch (ConfigException | CharacterCodingException e) {
      LOG.warn("{} is ignored: {}", getFederationFile(), e.getMessage());
      return null;
    }
  }

  /** Deletes both files, which describe a history that a restore replaces. */
  public void delete() throws IOException {
    for (Path file : List.of(getFile(), getFederationFile())) {
      if (Files.deleteIfExists(file)) {
        DurableFiles.syncFile(file.resolveSibling(""));
      }
    }
  }

  /** Returns whether the directory has any entry that a node or a restore has written. */
  public boolean isDirectoryUsed() throws IOException {
    return Files.exists(directory) && !MoreFiles.listFiles(directory).isEmpty();
  }

  private static byte[] appendChecksum(byte[] encoded) {
    return Bytes.concat(encoded, Hashing.crc32c().hashBytes(encoded).asBytes());
  }

  private Path getFile() {
    return directory.resolve("definition");
  }

  private Path getFederationFile() {
    return directory.resolveSibling("federation.yaml");
  }
}
