package io.docfed.model.subquery;

import com.google.common.hash.Hashing;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.Arrays;

/**
 * A part of an encoded {@link FetchResult}.
 *
 * @param hash of the whole encoding, so that chunks of different states are not joined
 */
@SuppressWarnings("ArrayRecordComponent") // Chunks are never compared or changed.
public record FetchChunkResult(long hash, int totalLength, byte[] bytes) {
  /** Returns the requested chunk of the whole result. */
  public static FetchChunkResult of(Subquery.FetchChunk request, FetchResult result) {
    byte[] encoded = result.encodeWithSuffix(new ByteWriter());
    int start = Math.min(request.offset(), encoded.length);
    int length = Math.min(request.fetch().maxBytes(), encoded.length - start);
    return new FetchChunkResult(
        Hashing.farmHashFingerprint64().hashBytes(encoded).asLong(),
        encoded.length,
        Arrays.copyOfRange(encoded, start, start + length));
  }

  public void write(ByteWriter output) {
    output.writeSignedVarLong(hash);
    output.writeVarLong(totalLength);
    output.writeByteArray(bytes);
  }

  public static FetchChunkResult read(ByteReader input) {
    return new FetchChunkResult(
        input.readSignedVarLong(), input.readVarInt(), input.readByteArray());
  }
}
