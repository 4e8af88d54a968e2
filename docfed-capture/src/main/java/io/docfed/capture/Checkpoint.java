package io.docfed.capture;

import io.docfed.capture.mirror.BatchComparison;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.source.capture.OwnerDatabase;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Where capture continues. Its encoding is a stored format.
 *
 * @param clusterId see {@link OwnerDatabase#createStream}
 * @param position that of the last captured transaction, or empty before the first load
 * @param hiddenIds see {@link BatchComparison.State}
 * @param attemptIds the amendments' attempts that may have committed, and have no echo up to the
 *     position
 * @param isOutdated whether a restore has replayed later commits on the mirror, or the source has
 *     diverged
 */
public record Checkpoint(
    long clusterId,
    byte[] position,
    @Nullable IdRange hiddenIds,
    List<String> attemptIds,
    boolean isOutdated) {
  /** Returns the checkpoint from which capture resynchronizes, whatever its database holds. */
  public static byte[] invalidate(byte[] encoded) {
    Checkpoint old = decode(encoded);
    return old.isInitial() ? encoded : old.invalidate().encode();
  }

  Checkpoint invalidate() {
    return isInitial() ? this : new Checkpoint(clusterId, position, IdRange.ALL, attemptIds, true);
  }

  /** Returns whether the first load has not been committed. */
  boolean isInitial() {
    return position.length == 0;
  }

  byte[] encode() {
    return Codecs.encode(
        output -> {
          output.writeSignedVarLong(clusterId);
          output.writeByteArray(position);
          output.writeBoolean(hiddenIds != null);
          if (hiddenIds != null) {
            hiddenIds.write(output);
          }
          Codecs.writeList(output, attemptIds, (id, _) -> output.writeString(id));
          output.writeBoolean(isOutdated);
        });
  }

  /** Returns the checkpoint of a new source for empty bytes. */
  static Checkpoint decode(byte[] encoded) {
    if (encoded.length == 0) {
      return new Checkpoint(
          ThreadLocalRandom.current().nextLong(), new byte[0], null, List.of(), false);
    }
    ByteReader input = new ByteReader(encoded);
    return new Checkpoint(
        input.readSignedVarLong(),
        input.readByteArray(),
        input.readBoolean() ? IdRange.read(input) : null,
        Codecs.readList(input, ByteReader::readString),
        input.getRemaining() > 0 && input.readBoolean());
  }
}
