package io.docfed.commitlog.protocol;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A commit as it is archived and sent to followers. Its body starts with a tag byte. The checksums
 * chain the encoded records, so the encoding under an existing tag never changes.
 */
public record CommitRecord(LogPosition position, long wallMillis, Body body) {
  private static final int ONE_DOCUMENT_TAG = 0;
  private static final int UNTYPED_IMPORT_TAG = 1;
  private static final int TRANSACTION_TAG = 2;
  private static final int IMPORT_TAG = 3;
  private static final int FENCE_TAG = 4;
  private static final int BASELINE_TAG = 5;
  private static final int DEFINITION_CHANGE_TAG = 6;
  private static final int CAPTURE_TAG = 7;
  private static final int BULK_CAPTURE_TAG = 8;

  /** What the commit did. */
  public sealed interface Body {
    /** Returns the shards whose followers receive the commit. */
    Set<String> getShardNames();

    /** Returns a range that contains every changed id. */
    IdRange idBounds();

    /** Returns the body with only the data of the shard and its ancestors. */
    default Body selectShard(String shardName) {
      return this;
    }

    /** Returns the body without the row changes of ids outside the range. */
    default Body selectRange(IdRange range) {
      return this;
    }

    void write(ByteWriter output);
  }

  /** Row changes. Their header rows still hold {@link ShardChange#UNASSIGNED_VERSION}. */
  public sealed interface DocumentChanges extends Body {
    List<DocumentWrite> writes();

    DocumentChanges withWrites(List<DocumentWrite> writes);

    @Override
    default Set<String> getShardNames() {
      return writes().stream()
          .flatMap(write -> write.parts().stream())
          .map(ChangePart::shardName)
          .collect(Collectors.toSet());
    }

    @Override
    default IdRange idBounds() {
      return writes().stream()
          .map(write -> IdRange.closed(write.documentId(), write.documentId()))
          .reduce(IdRange::span)
          .orElseThrow();
    }

    @Override
    default Body selectShard(String shardName) {
      return withWrites(
          writes().stream()
              .map(write -> write.selectShard(shardName))
              .filter(write -> !write.parts().isEmpty())
              .toList());
    }

    @Override
    default Body selectRange(IdRange range) {
      return range.isAll()
          ? this
          : withWrites(
              writes().stream().filter(write -> range.contains(write.documentId())).toList());
    }
  }

  /** See {@link io.docfed.commitlog.Commit.Transaction}. */
  public record Transaction(List<DocumentWrite> writes) implements DocumentChanges {
    @Override
    public Transaction withWrites(List<DocumentWrite> selected) {
      return new Transaction(selected);
    }

    @Override
    public void write(ByteWriter output) {
      if (writes.size() == 1) {
        output.writeByte(ONE_DOCUMENT_TAG);
        writes.getFirst().documentId().write(output);
        writes.getFirst().info().write(output);
        Codecs.writeList(output, writes.getFirst().parts(), ChangePart::write);
      } else {
        output.writeByte(TRANSACTION_TAG);
        DocumentWrite.writeList(output, writes);
      }
    }
  }

  /** See {@link io.docfed.commitlog.Commit.Capture}. */
  public record Capture(String sourceName, List<DocumentWrite> writes) implements DocumentChanges {
    @Override
    public Capture withWrites(List<DocumentWrite> selected) {
      return new Capture(sourceName, selected);
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(CAPTURE_TAG);
      output.writeString(sourceName);
      DocumentWrite.writeList(output, writes);
    }
  }

  /**
   * See {@link io.docfed.commitlog.Commit.BulkCapture}. Its rows are in the chunks of the import
   * uploadId, each of which is a list of {@link DocumentWrite}s.
   */
  public record BulkCapture(
      String uploadId, String sourceName, Map<String, Long> chunkCountsByShard, IdRange idBounds)
      implements Body {
    @Override
    public Set<String> getShardNames() {
      return chunkCountsByShard.keySet();
    }

    @Override
    public BulkCapture selectShard(String shardName) {
      return new BulkCapture(
          uploadId,
          sourceName,
          Maps.filterKeys(chunkCountsByShard, name -> ShardLineage.inherits(shardName, name)),
          idBounds);
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(BULK_CAPTURE_TAG);
      output.writeString(uploadId);
      output.writeString(sourceName);
      Codecs.writeMap(output, chunkCountsByShard, ByteWriter::writeVarLong);
      idBounds.write(output);
    }
  }

  /** A change whose rows are outside the record. It commits at most once for each id. */
  public sealed interface BulkChange extends Body {
    String id();
  }

  /** See {@link io.docfed.commitlog.Commit.Import}. */
  public record Import(String id, Map<String, byte[]> manifestsByShard, IdRange idBounds)
      implements BulkChange {
    @Override
    public Set<String> getShardNames() {
      return manifestsByShard.keySet();
    }

    @Override
    public Import selectShard(String shardName) {
      return new Import(
          id,
          Maps.filterKeys(manifestsByShard, name -> ShardLineage.inherits(shardName, name)),
          idBounds);
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(IMPORT_TAG);
      output.writeString(id);
      Codecs.writeMap(output, manifestsByShard, ByteWriter::writeByteArray);
      idBounds.write(output);
    }
  }

  /** See {@link io.docfed.commitlog.Commit.Baseline}. */
  public record Baseline(String id, String shardName, byte[] manifest, IdRange idBounds)
      implements BulkChange {
    @Override
    public Set<String> getShardNames() {
      return Set.of(shardName);
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(BASELINE_TAG);
      output.writeString(id);
      output.writeString(shardName);
      output.writeByteArray(manifest);
      idBounds.write(output);
    }
  }

  /** See {@link io.docfed.commitlog.Commit.Fence}. Its idBounds are empty. */
  public record Fence(String id, Set<String> fencedShardNames, IdRange idBounds)
      implements BulkChange {
    @Override
    public Set<String> getShardNames() {
      return Set.of();
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(FENCE_TAG);
      output.writeString(id);
      writeNames(output, fencedShardNames);
      idBounds.write(output);
    }
  }

  /**
   * An import, a fence or a baseline of formats 1 and 2, which only its id tells apart: see {@link
   * io.docfed.commitlog.migration.UntypedImports}.
   */
  public record UntypedImport(Import content) implements BulkChange {
    @Override
    public String id() {
      return content.id();
    }

    @Override
    public Set<String> getShardNames() {
      return content.getShardNames();
    }

    @Override
    public IdRange idBounds() {
      return content.idBounds();
    }

    @Override
    public Body selectShard(String shardName) {
      return new UntypedImport(content.selectShard(shardName));
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(UNTYPED_IMPORT_TAG);
      output.writeString(id());
      Codecs.writeMap(output, content.manifestsByShard(), ByteWriter::writeByteArray);
      if (!idBounds().isAll()) {
        idBounds().write(output);
      }
    }
  }

  /** See {@link io.docfed.commitlog.Commit.DefinitionChange}. */
  public record DefinitionChange(long version, byte[] definition) implements Body {
    @Override
    public Set<String> getShardNames() {
      return Set.of();
    }

    @Override
    public IdRange idBounds() {
      return IdRange.ALL;
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(DEFINITION_CHANGE_TAG);
      output.writeVarLong(version);
      output.writeByteArray(definition);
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
    return new CommitRecord(LogPosition.read(input), input.readVarLong(), readBody(input));
  }

  /** Reads what {@link Body#write} wrote, which must be the end of the input. */
  public static Body readBody(ByteReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case ONE_DOCUMENT_TAG ->
          new Transaction(
              List.of(
                  new DocumentWrite(
                      DocumentId.read(input),
                      AmendmentInfo.read(input),
                      Codecs.readList(input, ChangePart::read))));
      case UNTYPED_IMPORT_TAG ->
          new UntypedImport(
              new Import(
                  input.readString(),
                  Codecs.readMap(input, ByteReader::readByteArray),
                  input.getRemaining() > 0 ? IdRange.read(input) : IdRange.ALL));
      case TRANSACTION_TAG -> new Transaction(DocumentWrite.readList(input));
      case IMPORT_TAG ->
          new Import(
              input.readString(),
              Codecs.readMap(input, ByteReader::readByteArray),
              IdRange.read(input));
      case FENCE_TAG -> new Fence(input.readString(), readNames(input), IdRange.read(input));
      case BASELINE_TAG ->
          new Baseline(
              input.readString(), input.readString(), input.readByteArray(), IdRange.read(input));
      case DEFINITION_CHANGE_TAG ->
          new DefinitionChange(input.readVarLong(), input.readByteArray());
      case CAPTURE_TAG -> new Capture(input.readString(), DocumentWrite.readList(input));
      case BULK_CAPTURE_TAG ->
          new BulkCapture(
              input.readString(),
              input.readString(),
              Codecs.readMap(input, ByteReader::readVarLong),
              IdRange.read(input));
      default -> throw new IllegalArgumentException("unknown commit tag " + tag);
    };
  }

  /** Sorts the names, because every member must compute the same checksum. */
  private static void writeNames(ByteWriter output, Set<String> names) {
    Codecs.writeList(
        output, List.copyOf(new TreeSet<>(names)), (name, writer) -> writer.writeString(name));
  }

  private static Set<String> readNames(ByteReader input) {
    return Set.copyOf(Codecs.readList(input, ByteReader::readString));
  }
}
