package io.docfed.commitlog;

import static com.google.common.base.Preconditions.checkArgument;

import io.docfed.model.catalog.ShardLineage;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.io.Codecs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The encoded changes to one document in a commit. */
public record DocumentWrite(DocumentId documentId, AmendmentInfo info, List<ChangePart> parts) {
  /** The id of the federation's document type. The encoding has one for each document. */
  private static final int TYPE_ID = 0;

  /** Returns this write with only the parts at one shard and its ancestors. */
  public DocumentWrite selectShard(String shardName) {
    return new DocumentWrite(
        documentId,
        info,
        parts.stream().filter(part -> ShardLineage.inherits(shardName, part.shardName())).toList());
  }

  public Stream<ChangePart.Chunk> listChunks() {
    return parts.stream()
        .filter(ChangePart.Chunk.class::isInstance)
        .map(ChangePart.Chunk.class::cast);
  }

  /** Throws IllegalArgumentException if two of the writes change the same document. */
  static void checkDistinctDocuments(List<DocumentWrite> writes) {
    Set<DocumentId> ids = new HashSet<>();
    for (DocumentWrite write : writes) {
      checkArgument(ids.add(write.documentId), "document %s occurs twice", write.documentId);
    }
  }

  /** Omits the info of a write that differs from its predecessor's only in its kind. */
  public static void writeList(ByteWriter output, List<DocumentWrite> writes) {
    output.writeVarLong(writes.size());
    AmendmentInfo previous = null;
    for (DocumentWrite write : writes) {
      output.writeVarLong(TYPE_ID);
      write.documentId.write(output);
      boolean repeatsInfo =
          previous != null && previous.withKind(write.info.kind()).equals(write.info);
      output.writeBoolean(repeatsInfo);
      if (repeatsInfo) {
        output.writeByte(write.info.kind().ordinal());
      } else {
        write.info.write(output);
      }
      Codecs.writeList(output, write.parts, ChangePart::write);
      previous = write.info;
    }
  }

  public static List<DocumentWrite> readList(ByteReader input) {
    List<DocumentWrite> writes = new ArrayList<>();
    for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
      int typeId = input.readVarInt();
      checkArgument(typeId == TYPE_ID, "unknown document type id %s", typeId);
      DocumentId documentId = DocumentId.read(input);
      AmendmentInfo info =
          input.readBoolean()
              ? writes.getLast().info.withKind(AmendmentInfo.Kind.values()[input.readByte()])
              : AmendmentInfo.read(input);
      writes.add(new DocumentWrite(documentId, info, Codecs.readList(input, ChangePart::read)));
    }
    return writes;
  }
}
