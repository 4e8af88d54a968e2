package io.docfed.commitlog.protocol;

import com.google.common.hash.HashCode;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.LogExpiry;
import io.docfed.commitlog.LogIndex;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CommittedAttempt;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHead;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A read of committed data, with an answer of type R. */
public sealed interface Query<R> {
  /**
   * The longest that a {@link Commits} query waits. Its client detects an unresponsive leader after
   * that.
   */
  long POLL_MILLIS = 500;

  void write(ByteWriter output);

  R readAnswer(ByteReader input);

  /** Encodes this query for a node that has applied commit minimumNumber. */
  default byte[] encodeRequest(long minimumNumber) {
    ByteWriter output = new ByteWriter();
    output.writeVarLong(minimumNumber);
    write(output);
    return output.toByteArray();
  }

  static Query<?> read(ByteReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case 0 ->
          new Commits(
              input.readBoolean() ? input.readString() : null,
              IdRange.ALL,
              LogPosition.read(input));
      case 1 -> new ShardHeads(input.readVarLong());
      case 2 -> new AmendmentById(input.readString());
      case 3 -> new History(DocumentId.read(input), input.readVarLong(), input.readVarInt());
      case 4 -> new ChunkContent(ChangePart.read(input));
      case 21 -> new Metadata(input.readString());
      case 6 -> new ContainsPosition(LogPosition.read(input));
      case 7 -> new ImportChunk(ImportChunkId.read(input));
      case 20 -> new DocumentVersions(IdList.read(input), input.readVarLong());
      case 16 -> new Commits(null, IdRange.read(input), LogPosition.read(input));
      case 22 -> new Definition(input.readVarLong());
      case 23 -> new CaptureStates();
      case 26 -> new MirrorHeadsAt(input.readVarLong());
      case 27 -> new MirrorConditionAt(input.readString(), input.readVarLong());
      case 28 -> new Attempts(input.readString(), input.readVarLong());
      case 29 -> new HistoryId();
      case 40 -> new ExpiryProgress(input.readVarLong());
      case 41 -> new ExpiredVersion(DocumentId.read(input));
      case 42 -> new MissingValues(MissingValues.readHashes(input));
      case 50 -> new Records(input.readString(), input.readString(), input.readVarInt());
      case 53 -> new TransactionDocuments(input.readVarLong());
      case 51 -> new SnapshotAt(input.readVarLong());
      case 52 ->
          new BulkChanges(input.readBoolean() ? DocumentId.read(input) : null, input.readVarLong());
      default -> throw new IllegalArgumentException("unknown query tag " + tag);
    };
  }

  /** The records after a position at one shard, or else those that may change the range. */
  record Commits(@Nullable String shardName, IdRange range, LogPosition after)
      implements Query<Commits.Page> {
    /**
     * The answer. Its end is null if the log does not contain the requested position, or if that
     * precedes oldestPosition.
     *
     * @param otherShardNames for each record, the shards whose parts shardName has excluded
     */
    public record Page(
        long headNumber,
        long horizon,
        long definitionVersion,
        long oldestPosition,
        List<CommitRecord> records,
        List<List<String>> otherShardNames,
        @Nullable LogPosition end) {}

    @Override
    public void write(ByteWriter output) {
      if (range.isAll()) {
        output.writeByte(0);
        output.writeBoolean(shardName != null);
        if (shardName != null) {
          output.writeString(shardName);
        }
      } else {
        output.writeByte(16);
        range.write(output);
      }
      after.write(output);
    }

    @Override
    public Page readAnswer(ByteReader input) {
      long headNumber = input.readVarLong();
      long horizon = input.readVarLong();
      long definitionVersion = input.readVarLong();
      long oldestPosition = input.readVarLong();
      return input.readBoolean()
          ? new Page(
              headNumber,
              horizon,
              definitionVersion,
              oldestPosition,
              readRecords(input),
              Codecs.readList(input, names -> Codecs.readList(names, ByteReader::readString)),
              LogPosition.read(input))
          : new Page(
              headNumber, horizon, definitionVersion, oldestPosition, List.of(), List.of(), null);
    }
  }

  /** Each shard's last commit up to number. */
  record ShardHeads(long number) implements Query<ShardHeads.Answer> {
    /** The answer. If isSkipped, a restore has excluded the number from the log. */
    public record Answer(Map<String, Long> lastCommitByShard, boolean isSkipped) {}

    @Override
    public void write(ByteWriter output) {
      output.writeByte(1);
      output.writeVarLong(number);
    }

    @Override
    public Answer readAnswer(ByteReader input) {
      return new Answer(Codecs.readMap(input, ByteReader::readVarLong), input.readBoolean());
    }
  }

  /** Whether the log has the position's commit, with the same checksum. */
  record ContainsPosition(LogPosition position) implements Query<Boolean> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(6);
      position.write(output);
    }

    @Override
    public Boolean readAnswer(ByteReader input) {
      return input.readBoolean();
    }
  }

  /** The record of amendmentId with only its first document, or none. */
  record AmendmentById(String amendmentId) implements Query<List<CommitRecord>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(2);
      output.writeString(amendmentId);
    }

    @Override
    public List<CommitRecord> readAnswer(ByteReader input) {
      return readRecords(input);
    }
  }

  /** The record of a version of the definition, or none. */
  record Definition(long version) implements Query<List<CommitRecord>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(22);
      output.writeVarLong(version);
    }

    @Override
    public List<CommitRecord> readAnswer(ByteReader input) {
      return readRecords(input);
    }
  }

  /** The state of each live source's capture. */
  record CaptureStates() implements Query<Map<String, CaptureState>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(23);
    }

    @Override
    public Map<String, CaptureState> readAnswer(ByteReader input) {
      return Codecs.readMap(input, CaptureState::read);
    }
  }

  /** Each live source's mirror as of a snapshot. */
  record MirrorHeadsAt(long snapshot) implements Query<Map<String, MirrorHead>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(26);
      output.writeVarLong(snapshot);
    }

    @Override
    public Map<String, MirrorHead> readAnswer(ByteReader input) {
      return Codecs.readMap(input, MirrorHead::read);
    }
  }

  /** The condition that a commit has given a mirror. */
  record MirrorConditionAt(String sourceName, long number) implements Query<MirrorCondition> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(27);
      output.writeString(sourceName);
      output.writeVarLong(number);
    }

    @Override
    public MirrorCondition readAnswer(ByteReader input) {
      return MirrorCondition.read(input);
    }
  }

  /** A page of the attempts that have changed a live source, from a commit number on. */
  record Attempts(String sourceName, long firstNumber) implements Query<List<CommittedAttempt>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(28);
      output.writeString(sourceName);
      output.writeVarLong(firstNumber);
    }

    @Override
    public List<CommittedAttempt> readAnswer(ByteReader input) {
      return Codecs.readList(input, CommittedAttempt::read);
    }
  }

  /** The id of the log's history since its last restore. */
  record HistoryId() implements Query<Long> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(29);
    }

    @Override
    public Long readAnswer(ByteReader input) {
      return input.readVarLong();
    }
  }

  /** A document's records below beforeNumber, newest first, without other documents. */
  record History(DocumentId id, long beforeNumber, int limit) implements Query<List<CommitRecord>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(3);
      id.write(output);
      output.writeVarLong(beforeNumber);
      output.writeVarLong(limit);
    }

    @Override
    public List<CommitRecord> readAnswer(ByteReader input) {
      return readRecords(input);
    }
  }

  /** For each id, the document's last amendment up to snapshot, or 0. */
  record DocumentVersions(IdList ids, long snapshot) implements Query<long[]> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(20);
      ids.write(output);
      output.writeVarLong(snapshot);
    }

    @Override
    public long[] readAnswer(ByteReader input) {
      return LongStream.generate(input::readVarLong).limit(ids.size()).toArray();
    }
  }

  /** See {@link LogExpiry#readProgress}. */
  record ExpiryProgress(long minAgeMillis) implements Query<LogExpiry.Progress> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(40);
      output.writeVarLong(minAgeMillis);
    }

    @Override
    public LogExpiry.Progress readAnswer(ByteReader input) {
      return new LogExpiry.Progress(input.readVarLong(), input.readVarLong());
    }
  }

  /** See {@link LogExpiry#readExpiredVersion}. */
  record ExpiredVersion(DocumentId id) implements Query<Long> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(41);
      id.write(output);
    }

    @Override
    public Long readAnswer(ByteReader input) {
      return input.readVarLong();
    }
  }

  /** Those of the hashes whose {@linkplain Command.StoreValues values} the log lacks. */
  record MissingValues(List<HashCode> hashes) implements Query<List<HashCode>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(42);
      writeHashes(output, hashes);
    }

    @Override
    public List<HashCode> readAnswer(ByteReader input) {
      return readHashes(input);
    }

    public static void writeHashes(ByteWriter output, List<HashCode> hashes) {
      Codecs.writeList(output, hashes, (hash, _) -> output.writeByteArray(hash.asBytes()));
    }

    public static List<HashCode> readHashes(ByteReader input) {
      return Codecs.readList(input, _ -> HashCode.fromBytes(input.readByteArray()));
    }
  }

  /** The encoded document change of an uploaded chunk. */
  record ChunkContent(ChangePart part) implements Query<byte[]> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(4);
      part.write(output);
    }

    @Override
    public byte[] readAnswer(ByteReader input) {
      return input.readByteArray();
    }
  }

  /** The bytes of a committed import's chunk. */
  record ImportChunk(ImportChunkId id) implements Query<byte[]> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(7);
      id.write(output);
    }

    @Override
    public byte[] readAnswer(ByteReader input) {
      return input.readByteArray();
    }
  }

  /** A page of the metadata map, from the entry named firstName, or from the start if it is "". */
  record Metadata(String firstName) implements Query<Metadata.MetadataPage> {
    /** Entries of exactly this version. nextName is null on the last page. */
    public record MetadataPage(
        long version, Map<String, byte[]> entries, @Nullable String nextName) {
      public void write(ByteWriter output) {
        output.writeVarLong(version);
        Codecs.writeMap(output, entries, ByteWriter::writeByteArray);
        output.writeBoolean(nextName != null);
        if (nextName != null) {
          output.writeString(nextName);
        }
      }
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(21);
      output.writeString(firstName);
    }

    @Override
    public MetadataPage readAnswer(ByteReader input) {
      return new MetadataPage(
          input.readVarLong(),
          Codecs.readMap(input, ByteReader::readByteArray),
          input.readBoolean() ? input.readString() : null);
    }
  }

  /** See {@link io.docfed.commitlog.RecordStore#readRange}. */
  record Records(String fromKey, String toKey, int limit) implements Query<Records.RecordPage> {
    /** The records include the writes up to the Raft entry appliedIndex. */
    public record RecordPage(long appliedIndex, SortedMap<String, byte[]> records) {
      public void write(ByteWriter output) {
        output.writeVarLong(appliedIndex);
        Codecs.writeMap(output, records, ByteWriter::writeByteArray);
      }
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(50);
      output.writeString(fromKey);
      output.writeString(toKey);
      output.writeVarLong(limit);
    }

    @Override
    public RecordPage readAnswer(ByteReader input) {
      return new RecordPage(
          input.readVarLong(), new TreeMap<>(Codecs.readMap(input, ByteReader::readByteArray)));
    }
  }

  /** See {@link io.docfed.commitlog.LogIndex#findSnapshotAt}. */
  record SnapshotAt(long wallMillis) implements Query<Long> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(51);
      output.writeVarLong(wallMillis);
    }

    @Override
    public Long readAnswer(ByteReader input) {
      return input.readVarLong();
    }
  }

  /** See {@link LogIndex#readTransaction}. */
  record TransactionDocuments(long number) implements Query<LogIndex.ChangedDocuments> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(53);
      output.writeVarLong(number);
    }

    @Override
    public LogIndex.ChangedDocuments readAnswer(ByteReader input) {
      return new LogIndex.ChangedDocuments(IdList.read(input), input.readVarLong());
    }
  }

  /** The imports above afterNumber that may hold the id or, for a null id, the baselines. */
  record BulkChanges(@Nullable DocumentId id, long afterNumber)
      implements Query<List<CommitRecord>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(52);
      output.writeBoolean(id != null);
      if (id != null) {
        id.write(output);
      }
      output.writeVarLong(afterNumber);
    }

    @Override
    public List<CommitRecord> readAnswer(ByteReader input) {
      return readRecords(input);
    }
  }

  private static List<CommitRecord> readRecords(ByteReader input) {
    return Codecs.readList(input, reader -> CommitRecord.decode(reader.readByteArray()));
  }
}
