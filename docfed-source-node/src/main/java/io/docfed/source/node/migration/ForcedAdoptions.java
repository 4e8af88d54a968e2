package io.docfed.source.node.migration;

import com.google.common.primitives.Longs;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.baseline.ValueChecksum;
import io.docfed.source.store.Store;
import io.docfed.source.wire.SourceViews;
import java.util.List;
import java.util.Map;

/**
 * The records of the forced adoptions and mappings of format 2. Each committed a fence, wrote its
 * number to the log's metadata, replayed the earlier amendments, and then committed a checksum of
 * all values. That commit now counts as a rebaseline's.
 */
public final class ForcedAdoptions {
  private static final String ADOPTION_PREFIX = "forced-adoption/";
  private static final String MAPPING_PREFIX = CommitLog.WRITE_ONCE_PREFIX + "forced-mapping/";

  private ForcedAdoptions() {}

  /** Returns the fence of the shard's last forced adoption or mapping, or 0. */
  public static long findLastFence(Shard shard, Map<String, byte[]> metadata) {
    String mappingPrefix = MAPPING_PREFIX + shard.source().name() + "/";
    return metadata.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().equals(ADOPTION_PREFIX + shard.getName())
                    || entry.getKey().startsWith(mappingPrefix))
        .mapToLong(entry -> Longs.fromByteArray(entry.getValue()))
        .max()
        .orElse(0);
  }

  /**
   * Returns the fence of the forced adoption that the commit has ended, which is also the version
   * that it gave the documents, or 0 for any other commit.
   */
  public static long findFence(Shard shard, Commit commit) {
    String prefix = "adopt-" + shard.getName() + "-forced-";
    return commit instanceof Commit.Baseline baseline && baseline.baselineId().startsWith(prefix)
        ? Long.parseLong(baseline.baselineId().substring(prefix.length()))
        : 0;
  }

  /** Returns whether the store has the values whose checksum such a commit holds. */
  public static boolean hasValues(
      Store store, Schema schema, Source source, Commit.Baseline commit, Deadline deadline) {
    ByteReader manifest = new ByteReader(commit.manifest());
    int fieldCount = manifest.readVarInt();
    List<Field> fields = AdoptionCommits.readFields(source, manifest, fieldCount);
    long checksum = manifest.readSignedVarLong();
    SourceViews views =
        manifest.getRemaining() > 0
            ? SourceViews.decode(schema, manifest.readByteArray())
            : SourceViews.of(source);
    return views != null
        && fields.size() == fieldCount
        && checksum
            == ValueChecksum.compute(
                store,
                source,
                fields,
                new ValueChecksum.Scope(views.views(), false),
                (_, _) -> true,
                deadline);
  }
}
