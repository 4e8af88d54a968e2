package io.docfed.source.node.migration;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.ConfigException;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.wire.SourceDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the mapping of a database that a release of format 1 wrote, and that has no record of it.
 */
public final class UnrecordedMappings {
  private static final Logger LOG = LoggerFactory.getLogger(UnrecordedMappings.class);

  /** Precedes a shard's name. Format 2 wrote it before the first edit of the shard's mapping. */
  private static final String KEY_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "initial-mapping/";

  private UnrecordedMappings() {}

  /** Returns null if nothing shows a mapping from before the cluster's first definition. */
  public static @Nullable SourceDefinition find(
      Shard shard, Path dataDirectory, Map<String, byte[]> metadata) {
    byte[] encoded = metadata.get(KEY_PREFIX + shard.getName());
    return encoded != null
        ? SourceDefinition.decode(encoded)
        : readFederationFile(shard.source(), dataDirectory.resolveSibling("federation.yaml"));
  }

  /** Format 1 left a copy of the federation file beside each source node's data. */
  private static @Nullable SourceDefinition readFederationFile(Source source, Path file) {
    if (!Files.exists(file)) {
      return null;
    }
    try {
      Federation federation = FederationLoader.load(file);
      Source stored = federation.findSource(source.name());
      return stored == null || stored.readOnly()
          ? null
          : SourceDefinition.of(federation.getSchema(), stored.withPlacement(source.ranges(), 1));
    } catch (ConfigException e) {
      LOG.warn("{} is ignored: {}", file, e.getMessage());
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
