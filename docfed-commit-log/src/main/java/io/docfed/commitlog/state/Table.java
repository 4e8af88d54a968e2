package io.docfed.commitlog.state;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.nio.ByteBuffer;

/** The key spaces of the store. A key is the table's tag, then its parts. Part of the format. */
enum Table {
  /** The {@link LogState}. */
  STATE('S'),
  /** The {@link LogIdentity}. */
  IDENTITY('I'),
  /** Commit number to {@link CommitRecord}. Only captures are ever deleted. */
  COMMITS('C'),
  /** Shard name and commit number, for each commit that touched the shard. */
  SHARD_COMMITS('s'),
  /** Shard name to its last commit number. */
  SHARD_HEADS('h'),
  /** Document id and commit number, for each amendment. */
  DOCUMENT_COMMITS('d'),
  /** Document id to its last commit number. */
  DOCUMENT_HEADS('v'),
  /** Amendment id to commit number. */
  AMENDMENTS('a'),
  /** The {@link ConflictBounds}. */
  CONFLICT_BOUNDS('B'),
  /** Version of the cluster definition to commit number. */
  DEFINITIONS('n'),
  /** Source name to its {@link io.docfed.commitlog.capture.CaptureState}. */
  CAPTURES('c'),
  /** Source name and commit number to a {@link io.docfed.commitlog.capture.CommittedAttempt}. */
  ATTEMPTS('t'),
  /** Document id to the last small capture that kept its header's existence. */
  CAPTURE_HEADS('w'),
  /** Document id and the id of a bulk capture's chunk, committed or not, to the kind of change. */
  BULK_CHANGES('b'),
  /** Source name and commit number to the mirror's head before that commit. */
  SUPERSEDED_MIRROR_HEADS('r'),
  /** Source name and commit number to the condition that the commit gave the mirror. */
  MIRROR_CONDITIONS('o'),
  /** The id of an import, a baseline or a fence to its commit number. */
  IMPORTS('i'),
  /** Import id, shard name and index to a chunk of the import's documents. */
  IMPORT_CHUNKS('f'),
  /** Import id to the log's time at its last chunk, until it commits or is abandoned. */
  PENDING_IMPORTS('p'),
  /** The ids of the imports that can never commit. */
  ABANDONED_IMPORTS('A'),
  /** Amendment id to the epoch of its last abort. */
  ABORTS('e'),
  /** Epoch to the amendment id that it aborted, for expiry. */
  ABORTS_BY_EPOCH('x'),
  /** Read snapshot and nonce to an encoded document change. */
  CHUNKS('k'),
  /** The same key to whether a commit refers to the chunk. Removed at the horizon. */
  UPLOADS('u'),
  /** Read snapshot to the index of the last entry that deleted one of its chunks. */
  CHUNK_DELETIONS('D'),
  /** The {@link Expiry}. */
  EXPIRY('E'),
  /** Document id to its last captured change that has been deleted. */
  EXPIRED_VERSIONS('V'),
  /** See {@link ExpiredChecksums}. */
  EXPIRED_CHECKSUMS('K'),
  /** A time of the log's clock to the last commit that was visible then. */
  COMMIT_TIMES('T'),
  /** The hash of a large value to its encoding. */
  VALUES('L'),
  /** See {@link StoredRecords}. */
  RECORDS('R'),
  /** Name to value. */
  METADATA('m'),
  /** Metadata version to the id of the conditional update that replaced it. */
  METADATA_UPDATES('M');

  private final byte tag;

  Table(char tag) {
    this.tag = (byte) tag;
  }

  byte[] getStartKey() {
    return new byte[] {tag};
  }

  byte[] getEndKey() {
    return new byte[] {(byte) (tag + 1)};
  }

  byte[] createKey(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(tag).putLong(number).array();
  }

  byte[] createKey(String name) {
    ByteWriter output = new ByteWriter();
    output.writeByte(tag);
    output.writeString(name);
    return output.toByteArray();
  }

  byte[] createKey(DocumentId id) {
    ByteWriter output = new ByteWriter();
    output.writeByte(tag);
    id.write(output);
    return output.toByteArray();
  }

  byte[] createKey(HashCode hash) {
    return Bytes.concat(getStartKey(), hash.asBytes());
  }

  byte[] createKey(ChangePart.Chunk chunk) {
    return appendNumber(createKey(chunk.readSnapshot()), chunk.nonce());
  }

  byte[] createKey(ImportChunkId id) {
    ByteWriter output = new ByteWriter();
    output.writeByte(tag);
    id.write(output);
    return output.toByteArray();
  }

  /** Returns the key with the same parts in this table. */
  byte[] convertKey(byte[] key) {
    byte[] copy = key.clone();
    copy[0] = tag;
    return copy;
  }

  static byte[] appendNumber(byte[] key, long number) {
    return Bytes.concat(key, Longs.toByteArray(number));
  }

  static long getFirstNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  static long getLastNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  static String getName(byte[] key) {
    return new ByteReader(key, 1, key.length - 1).readString();
  }
}
