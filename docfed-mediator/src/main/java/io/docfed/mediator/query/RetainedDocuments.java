package io.docfed.mediator.query;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.docfed.mediator.operator.OperatorContext;
import io.docfed.mediator.operator.SpillFile;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentRetainer;
import io.docfed.mediator.read.Projection;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The documents that rows show, kept in a temporary file from their scan until their output. A
 * second fetch from a read-only source could contradict the rows' other columns and their order.
 *
 * <p>The file is a hash table by id: each record links to the previous one of its bucket. So the
 * heap holds only one offset for each bucket, however many documents a sort discards.
 */
final class RetainedDocuments implements DocumentRetainer {
  private static final long NO_RECORD = -1;

  /** One record. Its content is null unless it has the id that is searched. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Entry(long previousOffset, byte @Nullable [] content) {}

  private final Projection projection;
  private final OperatorContext context;
  private final SpillFile file;
  private final List<Decoder> decoders = new ArrayList<>();

  /** The offset of each bucket's last record. The length is a power of two. */
  private long[] lastOffsets = {NO_RECORD};

  private long recordCount;

  RetainedDocuments(Projection projection, OperatorContext context) {
    this.projection = projection;
    this.context = context;
    file = context.createSpillFile();
  }

  @Override
  public Projection getProjection() {
    return projection;
  }

  @Override
  public void retain(DocumentId id, Consumer<ByteWriter> encoder, Decoder decoder) {
    if (!decoders.contains(decoder)) {
      decoders.add(decoder);
    }
    ByteWriter content = new ByteWriter();
    content.writeVarLong(decoders.indexOf(decoder));
    encoder.accept(content);
    if (++recordCount > lastOffsets.length
        && 2L * Long.BYTES * lastOffsets.length <= context.getOperatorMemoryBytes()) {
      // Both halves of a bucket continue its chain, so no record is rewritten.
      context.changeMemory((long) Long.BYTES * lastOffsets.length);
      lastOffsets = Longs.concat(lastOffsets, lastOffsets);
    }
    int bucket = getBucket(id);
    long previousOffset = lastOffsets[bucket];
    lastOffsets[bucket] = file.getByteCount();
    context.addSpilledBytes(
        file.appendRecord(
            output -> {
              output.writeSignedVarLong(previousOffset);
              id.write(output);
              output.writeByteArray(content.toByteArray());
            }));
  }

  /** Returns the documents in the order of the ids, which must all have been retained. */
  Iterator<AssembledDocument> read(List<DocumentId> ids) {
    return Iterators.transform(ids.iterator(), this::readDocument);
  }

  private AssembledDocument readDocument(DocumentId id) {
    for (long offset = lastOffsets[getBucket(id)]; offset != NO_RECORD; ) {
      context.countRow();
      Entry entry =
          file.readRecordAt(
              offset,
              input ->
                  new Entry(
                      input.readSignedVarLong(),
                      DocumentId.read(input).equals(id) ? input.readByteArray() : null));
      if (entry.content() != null) {
        ByteReader input = new ByteReader(entry.content());
        return decoders.get(input.readVarInt()).read(id, input);
      }
      offset = entry.previousOffset();
    }
    throw new IllegalStateException("document " + id + " was not scanned");
  }

  /** The hash code of a text collides for many ids that differ in two adjacent characters. */
  private int getBucket(DocumentId id) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(id.toString()).asInt()
        & (lastOffsets.length - 1);
  }
}
