package io.docfed.mediator.query;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterators;
import io.docfed.mediator.read.AssembledDocument;
import io.docfed.mediator.read.DocumentRetainer;
import io.docfed.mediator.read.Projection;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The documents that rows show, kept in a temporary file from their scan until their output. A
 * second fetch from a read-only source could contradict the rows' other columns and their order.
 */
final class RetainedDocuments implements DocumentRetainer {
  /** The heap size of an entry in offsetsById, without the text of its id. */
  private static final int BYTES_PER_ENTRY = 64;

  private final Projection projection;
  private final OperatorContext context;
  private final SpillFile file;
  private final List<Decoder> decoders = new ArrayList<>();
  private final Object2LongMap<DocumentId> offsetsById = new Object2LongOpenHashMap<>();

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
    context.changeMemory(
        BYTES_PER_ENTRY
            + (id.getStoredValue() instanceof String text ? SqlValues.estimateBytes(text) : 0));
    offsetsById.put(id, file.getByteCount());
    context.addSpilledBytes(
        file.appendRecord(output -> output.writeByteArray(content.toByteArray())));
  }

  /** Returns the documents in the order of the ids, which must all have been retained. */
  Iterator<AssembledDocument> read(List<DocumentId> ids) {
    return Iterators.transform(
        ids.iterator(),
        id -> {
          Preconditions.checkState(offsetsById.containsKey(id), "document %s was not scanned", id);
          ByteReader input =
              new ByteReader(file.readRecordAt(offsetsById.getLong(id), ByteReader::readByteArray));
          return decoders.get(input.readVarInt()).read(id, input);
        });
  }
}
