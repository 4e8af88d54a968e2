package io.docfed.store.embedded;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.StoreProvider;
import io.docfed.store.embedded.segment.CorruptSegmentException;
import io.docfed.store.embedded.segment.Segment;
import io.docfed.store.embedded.segment.StoreSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Opens embedded stores. One that is not durable starts empty, and deletes its files when closed.
 */
public final class EmbeddedStoreProvider implements StoreProvider {
  @Override
  public String type() {
    return StoreConfig.EMBEDDED_TYPE;
  }

  @Override
  public List<String> checkSource(Schema schema, Shard shard, boolean scansValues) {
    checkOptions(shard);
    return List.of();
  }

  private static void checkOptions(Shard shard) {
    Map<String, Object> options =
        Maps.filterValues(
            shard.source().store().options(), value -> !(value instanceof StoreConfig.ViewOptions));
    if (!Set.of(StoreConfig.DERIVE_INDEXES).containsAll(options.keySet())
        || !(options.getOrDefault(StoreConfig.DERIVE_INDEXES, true) instanceof Boolean)) {
      throw new DocfedException(
          ErrorCode.SOURCE_ERROR,
          "the embedded store of source %s has only the option %s: true or false, but got %s"
              .formatted(shard.source(), StoreConfig.DERIVE_INDEXES, options.keySet()));
    }
  }

  @Override
  public Store open(Schema schema, Shard shard, Path directory, boolean durable) {
    checkOptions(shard);
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return EmbeddedStore.open(
        new StoreSchema(schema, shard.source()), directory, durable, StoreSettings.createDefault());
  }

  @Override
  public void verifyFile(Path file) throws IOException {
    if (requireNonNull(file.getParent()).endsWith("segments")) {
      try {
        Segment.verify(file);
      } catch (CorruptSegmentException e) {
        throw new DocfedException(
            ErrorCode.SOURCE_ERROR, "the copy of " + file.getFileName() + " is corrupt", e);
      }
    }
  }
}
