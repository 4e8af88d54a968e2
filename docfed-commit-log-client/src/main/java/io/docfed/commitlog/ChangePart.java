package io.docfed.commitlog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.List;
import java.util.function.Function;

/** An encoded {@link ShardChange}, or a reference to one that was uploaded ahead of its commit. */
public sealed interface ChangePart {
  String shardName();

  static Inline encode(ShardChange change) {
    ByteWriter output = new ByteWriter();
    change.change().write(output);
    return new Inline(change.shardName(), output.toByteArray());
  }

  /** Returns a number that identifies the parts of one upload, or 0 if all are inline. */
  static long findUploadId(List<ChangePart> parts) {
    for (ChangePart part : parts) {
      if (part instanceof Chunk chunk) {
        return chunk.nonce();
      }
      if (part instanceof Captured captured) {
        return captured.chunkId().importId().hashCode() | 1;
      }
    }
    return 0;
  }

  default void write(ByteWriter output) {
    output.writeString(shardName());
    switch (this) {
      case Chunk chunk -> {
        output.writeByte(0);
        output.writeVarLong(chunk.readSnapshot());
        output.writeVarLong(chunk.nonce());
      }
      case Inline inline -> {
        output.writeByte(1);
        output.writeByteArray(inline.bytes());
      }
      case Deduplicated part -> {
        output.writeByte(3);
        Codecs.writeList(output, part.literals(), (literal, _) -> output.writeByteArray(literal));
        Query.MissingValues.writeHashes(output, part.valueHashes());
      }
      case Captured captured -> {
        output.writeByte(2);
        captured.chunkId().write(output);
        captured.documentId().write(output);
      }
    }
  }

  static ChangePart read(ByteReader input) {
    String shardName = input.readString();
    return switch (input.readByte()) {
      case 0 -> new Chunk(shardName, input.readVarLong(), input.readVarLong());
      case 1 -> new Inline(shardName, input.readByteArray());
      case 2 -> new Captured(ImportChunkId.read(input), DocumentId.read(input));
      case 3 ->
          new Deduplicated(
              shardName,
              Codecs.readList(input, ByteReader::readByteArray),
              Query.MissingValues.readHashes(input));
      default ->
          throw new IllegalArgumentException("unknown tag of a change at shard " + shardName);
    };
  }

  /** A {@link DocumentChange} inside the commit. */
  record Inline(String shardName, byte[] bytes) implements ChangePart {}

  /**
   * An {@link Inline} part whose large values the log stores once. Readers get it as an Inline one.
   *
   * @param literals the bytes before, between and after the values
   */
  record Deduplicated(String shardName, List<byte[]> literals, List<HashCode> valueHashes)
      implements ChangePart {
    public Deduplicated {
      checkArgument(
          literals.size() == valueHashes.size() + 1,
          "%s literals cannot surround %s values",
          literals.size(),
          valueHashes.size());
    }

    public static HashCode hashValue(byte[] value) {
      return Hashing.sha256().hashBytes(value);
    }

    public Inline expand(Function<HashCode, byte[]> valueReader) {
      ByteWriter output = new ByteWriter();
      output.writeBytes(literals.getFirst());
      for (int i = 0; i < valueHashes.size(); i++) {
        output.writeBytes(valueReader.apply(valueHashes.get(i)));
        output.writeBytes(literals.get(i + 1));
      }
      return new Inline(shardName, output.toByteArray());
    }
  }

  /** One document's rows in a chunk of a bulk capture. Only a document's history has such parts. */
  record Captured(ImportChunkId chunkId, DocumentId documentId) implements ChangePart {
    @Override
    public String shardName() {
      return chunkId.shardName();
    }
  }

  /** An uploaded {@link DocumentChange}. Unless committed, it expires with readSnapshot. */
  record Chunk(String shardName, long readSnapshot, long nonce) implements ChangePart {}
}
