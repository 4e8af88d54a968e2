package io.docfed.store.mongodb.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.source.capture.ContinuityException;
import java.util.Arrays;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * The last event of a transaction (M4). Its encoding is a stored format.
 *
 * @param fingerprint a hash of the mapping and the collections' UUIDs
 * @param resumeToken the event's whole {@code _id}. Without its {@code _typeBits}, the server does
 *     not find the event
 */
record StreamPosition(long fingerprint, BsonTimestamp clusterTime, BsonDocument resumeToken) {
  /** Tells these positions from those of another store type, after a change of the definition. */
  private static final String FORMAT_NAME = "mongodb";

  byte[] encode() {
    return Codecs.encode(
        output -> {
          output.writeString(FORMAT_NAME);
          output.writeSignedVarLong(fingerprint);
          output.writeSignedVarLong(clusterTime.getValue());
          output.writeString(resumeToken.toJson());
        });
  }

  /** Throws a {@link ContinuityException} for the position of another store type. */
  static StreamPosition decode(byte[] encoded) {
    byte[] prefix = Codecs.encode(output -> output.writeString(FORMAT_NAME));
    if (!Arrays.equals(prefix, Arrays.copyOf(encoded, prefix.length))) {
      throw new ContinuityException("the source's store type has changed");
    }
    ByteReader input = new ByteReader(Arrays.copyOfRange(encoded, prefix.length, encoded.length));
    return new StreamPosition(
        input.readSignedVarLong(),
        new BsonTimestamp(input.readSignedVarLong()),
        BsonDocument.parse(input.readString()));
  }
}
