package io.docfed.source.node.definition;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.CommitLog;
import io.docfed.definition.ClusterDefinition;
import io.docfed.definition.DefinitionLog;
import io.docfed.definition.NodeDefinition;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.rpc.DefinitionBinding;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.wire.SourceDefinition;
import io.docfed.source.wire.SourceViews;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the earlier versions of the definition mean for one shard.
 *
 * @param version the one under which the node has opened its store
 * @param rebaselineSnapshot the commit after which the shard needs a new baseline, or 0
 * @param earlierDefinitions of a managed database, by version, and over the current schema
 * @param unrecordedSince the definition whose values the log has a checksum of, if this version
 *     shows further values of the database. No write may change those until they have one too
 */
public record SourceHistory(
    long version,
    long rebaselineSnapshot,
    NavigableMap<Long, SourceDefinition> earlierDefinitions,
    @Nullable SourceDefinition unrecordedSince) {
  /** The history of a source that has never changed. */
  public static final SourceHistory NONE =
      new SourceHistory(DefinitionBinding.UNBOUND_VERSION, 0, new TreeMap<>(), null);

  /** Precedes a shard's name. The value is the last version whose values it has recorded. */
  private static final String RECORDED_PREFIX = "recorded-version/";

  /** {@code shard} belongs to the federation of {@code own}. */
  static SourceHistory read(
      DefinitionLog definitions, NodeDefinition own, Shard shard, Deadline deadline) {
    NavigableMap<Long, SourceDefinition> earlier = new TreeMap<>();
    String name = shard.source().name();
    Schema schema = own.federation().getSchema();
    if (StoredMapping.hasManagedDatabase(shard)) {
      for (ClusterDefinition version : definitions.listVersionsBefore(own.getVersion(), deadline)) {
        Federation federation = version.createFederation();
        Source source = federation.findSource(name);
        if (source != null
            && !source.readOnly()
            && source.store().type().equals(shard.source().store().type())) {
          earlier.put(
              version.version(),
              SourceDefinition.of(federation.getSchema(), source).translateTo(schema));
        }
      }
    }

    SourceDefinition recorded = null;
    if (!earlier.isEmpty()) {
      byte[] encoded =
          definitions.getCommitLog().readMetadata(deadline).get(RECORDED_PREFIX + shard.getName());
      recorded = earlier.get(encoded == null ? earlier.firstKey() : Longs.fromByteArray(encoded));
    }
    return new SourceHistory(
        own.getVersion(),
        own.definition().history().rebaselineSnapshotsBySource().getOrDefault(name, 0L),
        earlier,
        recorded != null
                && AdoptionCommits.showsFurtherValues(
                    recorded, SourceDefinition.of(schema, shard.source()))
            ? recorded
            : null);
  }

  /** A slower replica may have an earlier version, and must not lower the record. */
  void markRecorded(Shard shard, CommitLog log, Deadline deadline) {
    String key = RECORDED_PREFIX + shard.getName();
    log.updateMetadata(
        metadata -> {
          byte[] encoded = metadata.get(key);
          return encoded != null && Longs.fromByteArray(encoded) >= version
              ? Map.of()
              : Map.of(key, Optional.of(Longs.toByteArray(version)));
        },
        deadline);
  }

  public List<SourceViews> listEarlierViews() {
    return earlierDefinitions.values().stream()
        .map(definition -> SourceViews.of(definition.source()))
        .distinct()
        .toList();
  }
}
