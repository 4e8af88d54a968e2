package io.docfed.source.node.rebaseline;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.source.client.DefinitionRegistry;
import io.docfed.source.client.ViewRegistry;
import io.docfed.source.node.baseline.MappingChange;
import io.docfed.source.node.definition.DefinitionFile;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceViews;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Records a mapping that may change a managed source's values. From then on, no shard of the source
 * answers before it has a new baseline.
 */
public record MappingReplacement(Federation federation, Source source, CommitLog log) {
  /** Precedes a source's name. The value is the fence of its last replaced mapping. */
  private static final String KEY_PREFIX = "replaced-mapping/";

  /** Returns the commit after which each shard of the source needs a baseline, or 0. */
  public static long findFence(Source source, Map<String, byte[]> metadata) {
    byte[] number = metadata.get(KEY_PREFIX + source.name());
    return number == null ? 0 : Longs.fromByteArray(number);
  }

  /** A baseline's checksum must cover the views that are in effect. */
  void checkOnlyMappingDiffers(Deadline deadline) {
    Map<String, byte[]> metadata = log.readMetadata(deadline);
    DefinitionRegistry.Entry entry = DefinitionRegistry.findEntry(source, metadata);
    if (entry != null) {
      entry.definition().checkFits(federation);
    }
    SourceViews registered = ViewRegistry.findViews(federation.getSchema(), source, metadata);
    if (!ViewRegistry.areViewsKnown(federation, source, metadata)
        || (registered != null && !registered.coversViews(SourceViews.of(source)))) {
      throw new DocfedException(
          ErrorCode.INVALID_REQUEST,
          "the federation file gives source %s another view than the one in effect; rebaseline it with that one, and edit the view afterwards"
              .formatted(source));
    }
  }

  boolean isPending(Deadline deadline) {
    return differsFrom(DefinitionRegistry.findEntry(source, log.readMetadata(deadline)));
  }

  /** Does nothing if the source's mapping is the recorded one. */
  void record(DefinitionFile file, Deadline deadline) throws IOException {
    while (true) {
      Map<String, byte[]> metadata = log.readMetadata(deadline);
      DefinitionRegistry.Entry entry = DefinitionRegistry.findEntry(source, metadata);
      if (entry == null) {
        return;
      }
      if (!differsFrom(entry)) {
        file.write(entry);
        return;
      }
      // The fence keeps the amendments that the earlier mapping accepted from committing.
      byte[] fence = Longs.toByteArray(log.commitFence(deadline));
      SourceDefinition replaced =
          entry.definition().withOptions(getDefinition().getMappingOptions());
      DefinitionRegistry.replaceEntry(
          log,
          metadata,
          entry.createSuccessor(replaced, true, true),
          Map.of(KEY_PREFIX + source.name(), Optional.of(fence)),
          deadline);
    }
  }

  private boolean differsFrom(DefinitionRegistry.@Nullable Entry entry) {
    return entry != null && MappingChange.exists(entry.definition(), getDefinition());
  }

  private SourceDefinition getDefinition() {
    return SourceDefinition.of(federation.getSchema(), source);
  }
}
