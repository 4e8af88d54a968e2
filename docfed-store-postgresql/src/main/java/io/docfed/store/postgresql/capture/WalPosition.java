package io.docfed.store.postgresql.capture;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import org.postgresql.replication.LogSequenceNumber;

/**
 * The last transaction that a slot has delivered. An LSN alone proves nothing, because a restored
 * server reuses it. Its encoding is a stored format.
 *
 * @param fingerprint the {@link CatalogFingerprint} under which the slot was created
 * @param commitLsn the start of the commit record, or 0 before the slot's first transaction
 */
record WalPosition(
    String slotName, String fingerprint, long commitLsn, int xid, long commitMicros) {
  boolean isInitial() {
    return commitLsn == 0;
  }

  WalPosition withTransaction(long newCommitLsn, int newXid, long newCommitMicros) {
    return new WalPosition(slotName, fingerprint, newCommitLsn, newXid, newCommitMicros);
  }

  LogSequenceNumber getLsn() {
    return LogSequenceNumber.valueOf(commitLsn);
  }

  byte[] encode() {
    return Codecs.encode(
        output -> {
          output.writeString(slotName);
          output.writeString(fingerprint);
          output.writeSignedVarLong(commitLsn);
          output.writeSignedVarLong(xid);
          output.writeSignedVarLong(commitMicros);
        });
  }

  static WalPosition decode(byte[] encoded) {
    ByteReader input = new ByteReader(encoded);
    return new WalPosition(
        input.readString(),
        input.readString(),
        input.readSignedVarLong(),
        (int) input.readSignedVarLong(),
        input.readSignedVarLong());
  }
}
