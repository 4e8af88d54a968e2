package io.docfed.source.node.rebaseline;

import io.docfed.commitlog.Commit;
import io.docfed.model.catalog.Shard;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The manifest of the {@link Commit.Baseline} that a rebaseline commits. Its encoding is a stored
 * format.
 *
 * @param checksum the {@link ValueChecksum#computeForRows} of the database, under the views
 * @param encodedViews the source's {@link SourceViews} at that time
 * @param decidedFingerprints those of each {@link RowDifference} that the operator has decided on.
 *     No later rebaseline lists the same difference
 */
public record RebaselineManifest(
    long checksum, byte[] encodedViews, List<Long> decidedFingerprints) {
  /** Keeps the log's entry small. A later rebaseline lists any further difference again. */
  static final int MAX_FINGERPRINT_COUNT = 50_000;

  private static final String ID_PREFIX = "rebaseline-";

  static String createBaselineId(Shard shard) {
    return ID_PREFIX + shard.getName() + "-" + UUID.randomUUID();
  }

  /** Returns null unless a rebaseline has made the commit. */
  public static @Nullable RebaselineManifest find(Commit commit) {
    if (!(commit instanceof Commit.Baseline baseline)
        || !baseline.baselineId().startsWith(ID_PREFIX)) {
      return null;
    }
    ByteReader input = new ByteReader(baseline.manifest());
    return new RebaselineManifest(
        input.readSignedVarLong(),
        input.readByteArray(),
        Codecs.readList(input, ByteReader::readSignedVarLong));
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeSignedVarLong(checksum);
    output.writeByteArray(encodedViews);
    Codecs.writeList(
        output, decidedFingerprints, (value, writer) -> writer.writeSignedVarLong(value));
    return output.toByteArray();
  }
}
