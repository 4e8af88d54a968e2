package io.docfed.commitlog.raft;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;

/**
 * What a member tells the others about its disk.
 *
 * @param appliedIndex the last Raft entry that it has applied, and therefore no longer needs
 */
record DiskReport(long freeBytes, long appliedIndex) {
  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(freeBytes);
    output.writeVarLong(appliedIndex);
    return output.toByteArray();
  }

  static DiskReport decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return new DiskReport(input.readVarLong(), input.readVarLong());
  }
}
