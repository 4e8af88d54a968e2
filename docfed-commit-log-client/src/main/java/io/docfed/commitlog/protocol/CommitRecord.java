package io.docfed.commitlog.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.LogPosition;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A commit as it is archived and sent to followers. */
public record CommitRecord(LogPosition position, long wallMillis, Body body) {
  /** What the commit did. */
  public sealed interface Body {
    Set<String> getShardNames();

    /** Returns a range that contains every changed id. */
    IdRange idBounds();

    /** Returns the body without the data of other shards. */
    Body selectShard(String shardName);

    void write(ByteWriter output);
  }

  /** One amendment. Its header rows still hold {@link ShardChange#UNASSIGNED_VERSION}. */
  public record Amendment(DocumentId documentId, AmendmentInfo info, List<ChangePart> parts)
      implements Body {
    @Override
    public Set<String> getShardNames() {
      return parts.stream().map(ChangePart::shardName).collect(Collectors.toSet());
    }

    @Override
    public IdRange idBounds() {
      return IdRange.closed(documentId, documentId);
    }

    @Override
    public Body selectShard(String shardName) {
      return new Amendment(
          documentId,
          info,
          parts.stream().filter(part -> part.shardName().equals(shardName)).toList());
    }

    @Override
    public void write(ByteWriter output) {
      output.writeBoolean(false);
      documentId.write(output);
      info.write(output);
      Codecs.writeList(output, parts, ChangePart::write);
    }
  }

  /** One import. */
  public record Import(String importId, Map<String, byte[]> manifestsByShard, IdRange idBounds)
      implements Body {
    @Override
    public Set<String> getShardNames() {
      return manifestsByShard.keySet();
    }

    @Override
    public Body selectShard(String shardName) {
      return new Import(
          importId, Map.of(shardName, requireNonNull(manifestsByShard.get(shardName))), idBounds);
    }

    @Override
    public void write(ByteWriter output) {
      output.writeBoolean(true);
      output.writeString(importId);
      Codecs.writeMap(output, manifestsByShard, ByteWriter::writeByteArray);
      // Records of release 0.1.0 have no bounds, and must keep their checksums.
      if (!idBounds.isAll()) {
        idBounds.write(output);
      }
    }
  }

  /** Returns the record that follows previous, with the checksum of the whole chain. */
  public static CommitRecord createAfter(
      LogPosition previous, long number, long wallMillis, Body body) {
    long checksum =
        Hashing.farmHashFingerprint64()
            .hashBytes(new CommitRecord(previous, wallMillis, body).encode())
            .asLong();
    // A zero checksum would mean an unverified position.
    return new CommitRecord(new LogPosition(number, checksum | 1), wallMillis, body);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(512);
    position.write(output);
    output.writeVarLong(wallMillis);
    body.write(output);
    return output.toByteArray();
  }

  public static CommitRecord decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return new CommitRecord(
        LogPosition.read(input),
        input.readVarLong(),
        input.readBoolean()
            ? new Import(
                input.readString(),
                Codecs.readMap(input, ByteReader::readByteArray),
                input.getRemaining() > 0 ? IdRange.read(input) : IdRange.ALL)
            : new Amendment(
                DocumentId.read(input),
                AmendmentInfo.read(input),
                Codecs.readList(input, ChangePart::read)));
  }
}
