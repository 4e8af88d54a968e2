package io.docfed.commitlog.protocol;

import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.state.Archive;
import io.docfed.commitlog.state.Codecs;
import io.docfed.commitlog.state.CommitRecord;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A read of committed data, with an answer of type R. */
public sealed interface Query<R> {
  /** An answer ends with the record that passes this size. */
  int MAX_ANSWER_BYTES = 1 << 20;

  void write(ByteWriter output);

  void writeAnswer(Archive archive, ByteWriter output);

  R readAnswer(ByteReader input);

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
      case 5 -> new Metadata();
      case 6 -> new ContainsPosition(LogPosition.read(input));
      case 20 -> new DocumentVersions(IdList.read(input), input.readVarLong());
      case 16 -> new Commits(null, IdRange.read(input), LogPosition.read(input));
      default -> throw new IllegalArgumentException("unknown query tag " + tag);
    };
  }

  /** The records after a position at one shard, or else those that may change the range. */
  record Commits(@Nullable String shardName, IdRange range, LogPosition after)
      implements Query<Commits.Page> {
    private static final int MAX_RECORDS = 2048;

    /** The answer. Its end is null if the log does not contain the requested position. */
    public record Page(
        long headNumber, long horizon, List<CommitRecord> records, @Nullable LogPosition end) {}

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
    public void writeAnswer(Archive archive, ByteWriter output) {
      LogPosition head = archive.getState().getPosition();
      output.writeVarLong(head.number());
      output.writeVarLong(archive.getState().getHorizon());
      boolean containsPosition = archive.contains(after);
      output.writeBoolean(containsPosition);
      if (containsPosition) {
        List<Long> numbers = archive.listCommits(shardName, after.number(), MAX_RECORDS);
        List<Long> selected =
            numbers.stream().filter(number -> archive.changesRange(number, range)).toList();
        List<byte[]> records = loadRecords(archive, selected, shardName);
        Codecs.writeList(output, records, Query::writeRecord);
        LogPosition end =
            records.size() < selected.size()
                ? LogPosition.read(new ByteReader(records.getLast()))
                : numbers.size() < MAX_RECORDS
                    ? head
                    : archive.readRecord(numbers.getLast()).position();
        end.write(output);
      }
    }

    @Override
    public Page readAnswer(ByteReader input) {
      long headNumber = input.readVarLong();
      long horizon = input.readVarLong();
      return input.readBoolean()
          ? new Page(headNumber, horizon, readRecords(input), LogPosition.read(input))
          : new Page(headNumber, horizon, List.of(), null);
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
    public void writeAnswer(Archive archive, ByteWriter output) {
      Codecs.writeMap(output, archive.resolveSnapshot(number), ByteWriter::writeVarLong);
      output.writeBoolean(archive.getState().isSkipped(number));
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
    public void writeAnswer(Archive archive, ByteWriter output) {
      output.writeBoolean(archive.contains(position));
    }

    @Override
    public Boolean readAnswer(ByteReader input) {
      return input.readBoolean();
    }
  }

  /** The record of amendmentId, or none. */
  record AmendmentById(String amendmentId) implements Query<List<CommitRecord>> {
    @Override
    public void write(ByteWriter output) {
      output.writeByte(2);
      output.writeString(amendmentId);
    }

    @Override
    public void writeAnswer(Archive archive, ByteWriter output) {
      long number = archive.findAmendment(amendmentId);
      List<Long> numbers = number == 0 ? List.of() : List.of(number);
      Codecs.writeList(output, loadRecords(archive, numbers, null), Query::writeRecord);
    }

    @Override
    public List<CommitRecord> readAnswer(ByteReader input) {
      return readRecords(input);
    }
  }

  /** A document's records below beforeNumber, newest first. */
  record History(DocumentId id, long beforeNumber, int limit) implements Query<List<CommitRecord>> {
    private static final int MAX_RECORDS = 1024;

    @Override
    public void write(ByteWriter output) {
      output.writeByte(3);
      id.write(output);
      output.writeVarLong(beforeNumber);
      output.writeVarLong(limit);
    }

    @Override
    public void writeAnswer(Archive archive, ByteWriter output) {
      List<Long> numbers = archive.listHistory(id, beforeNumber, Math.min(limit, MAX_RECORDS));
      Codecs.writeList(output, loadRecords(archive, numbers, null), Query::writeRecord);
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
    public void writeAnswer(Archive archive, ByteWriter output) {
      ids.forEach(id -> output.writeVarLong(archive.findVersion(id, snapshot)));
    }

    @Override
    public long[] readAnswer(ByteReader input) {
      return LongStream.generate(input::readVarLong).limit(ids.size()).toArray();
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
    public void writeAnswer(Archive archive, ByteWriter output) {
      byte[] bytes = part instanceof ChangePart.Chunk chunk ? archive.findChunk(chunk) : null;
      if (bytes == null) {
        throw new DocfedException(ErrorCode.SNAPSHOT_EXPIRED, part + " is not in the archive");
      }
      output.writeByteArray(bytes);
    }

    @Override
    public byte[] readAnswer(ByteReader input) {
      return input.readByteArray();
    }
  }

  /** The metadata map. */
  record Metadata() implements Query<Metadata.Content> {
    /** The entries, which are at least as new as version. */
    public record Content(long version, Map<String, byte[]> entries) {}

    @Override
    public void write(ByteWriter output) {
      output.writeByte(5);
    }

    @Override
    public void writeAnswer(Archive archive, ByteWriter output) {
      output.writeVarLong(archive.getState().getMetadataVersion());
      Codecs.writeMap(output, archive.readMetadata(), ByteWriter::writeByteArray);
    }

    @Override
    public Content readAnswer(ByteReader input) {
      return new Content(input.readVarLong(), Codecs.readMap(input, ByteReader::readByteArray));
    }
  }

  private static List<byte[]> loadRecords(
      Archive archive, List<Long> numbers, @Nullable String shardName) {
    List<byte[]> records = new ArrayList<>();
    long byteCount = 0;
    for (int i = 0; i < numbers.size() && byteCount < MAX_ANSWER_BYTES; i++) {
      CommitRecord whole = archive.readRecord(numbers.get(i));
      CommitRecord.Body body =
          shardName == null ? whole.body() : whole.body().selectShard(shardName);
      byte[] bytes = new CommitRecord(whole.position(), whole.wallMillis(), body).encode();
      byteCount += bytes.length;
      records.add(bytes);
    }
    return records;
  }

  private static void writeRecord(byte[] record, ByteWriter output) {
    output.writeByteArray(record);
  }

  private static List<CommitRecord> readRecords(ByteReader input) {
    return Codecs.readList(input, reader -> CommitRecord.decode(reader.readByteArray()));
  }
}
