package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.google.common.hash.Hashing;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a Raft entry.
 *
 * @param term is 0 if the Raft log lacks the entry
 * @param commandHash covers the command and its time, and is odd, or 0 without a command
 */
record EntryDigest(long term, long commandHash) {
  static EntryDigest of(@Nullable LogEntry entry) {
    if (entry == null) {
      return new EntryDigest(0, 0);
    }
    return new EntryDigest(
        entry.getId().getTerm(),
        entry.getType() == EntryType.ENTRY_TYPE_DATA
            ? Hashing.farmHashFingerprint64().hashBytes(entry.sliceData()).asLong() | 1
            : 0);
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(term);
    output.writeVarLong(commandHash);
    return output.toByteArray();
  }

  static EntryDigest decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return new EntryDigest(input.readVarLong(), input.readVarLong());
  }
}
