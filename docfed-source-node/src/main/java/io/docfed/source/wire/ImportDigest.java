package io.docfed.source.wire;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.nio.ByteBuffer;

/**
 * Identifies the documents of one shard's import.
 *
 * @param checksum the sum of {@link #hashDocument} over a generated import, and else 0
 */
public record ImportDigest(long documentCount, long checksum) {
  public byte[] encode() {
    return Bytes.concat(Longs.toByteArray(documentCount), Longs.toByteArray(checksum));
  }

  /** Also reads a bare document count. */
  public static ImportDigest decode(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return new ImportDigest(input.getLong(), input.hasRemaining() ? input.getLong() : 0);
  }

  /**
   * The commit log stores sums of this hash, so it is part of the stored format. Nulls and empty
   * collections do not enter it, so that a grown schema changes no hash.
   */
  public static long hashDocument(Schema schema, Document document) {
    long hash = mix(document.id().toString().hashCode());
    for (int fragmentIndex = 0; fragmentIndex < document.rowsByFragment().size(); fragmentIndex++) {
      Fragment fragment = schema.findFragment(fragmentIndex);
      int fieldCount = fragment == null ? 0 : fragment.rowWidth();
      for (Row row : document.rowsByFragment().get(fragmentIndex)) {
        hash = mix(hash + fragmentIndex);
        for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
          Object value = row.get(fieldIndex);
          if (value != null) {
            hash =
                mix(hash + fieldIndex) + (value instanceof Long number ? number : value.hashCode());
          }
        }
      }
    }
    return mix(hash);
  }

  private static long mix(long value) {
    long product = (value + 1) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }
}
