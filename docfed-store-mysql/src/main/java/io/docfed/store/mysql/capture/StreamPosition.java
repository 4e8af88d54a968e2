package io.docfed.store.mysql.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.store.mysql.binlog.BinlogOffset;

/**
 * Where a stream continues. Its encoding is a stored format.
 *
 * @param fingerprint see {@link WatchedTables#computeFingerprint}
 * @param replayStart where to read from: the last event, or the oldest XA transaction that is
 *     prepared at the end
 * @param end the offset after the last event of a transaction or between two
 * @param fileOrigin when and by which server the file of end was created, or 0 if that is not known
 *     yet
 * @param checksum that of the last event, unless replayStart equals end
 */
record StreamPosition(
    String fingerprint, BinlogOffset replayStart, BinlogOffset end, long fileOrigin, int checksum) {
  byte[] encode() {
    return Codecs.encode(
        output -> {
          output.writeString(fingerprint);
          replayStart.write(output);
          end.write(output);
          output.writeSignedVarLong(fileOrigin);
          output.writeSignedVarLong(checksum);
        });
  }

  static StreamPosition decode(byte[] encoded) {
    ByteReader input = new ByteReader(encoded);
    return new StreamPosition(
        input.readString(),
        BinlogOffset.read(input),
        BinlogOffset.read(input),
        input.readSignedVarLong(),
        (int) input.readSignedVarLong());
  }
}
