package io.docfed.commitlog.capture;

import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.List;

/**
 * A part of a {@link CommitRecord.BulkCapture}, which is uploaded ahead of its commit. Until that
 * commit, it reserves the ids whose headers it inserts or deletes.
 *
 * @param checkedSnapshot as in {@link CaptureRequest.Change}
 * @param writes inline changes at the shard that the id names. A large document has several
 */
public record CaptureChunk(
    String sourceName,
    long holderId,
    ImportChunkId id,
    long checkedSnapshot,
    List<DocumentWrite> writes) {
  public void write(ByteWriter output) {
    output.writeString(sourceName);
    output.writeSignedVarLong(holderId);
    id.write(output);
    output.writeVarLong(checkedSnapshot);
    DocumentWrite.writeList(output, writes);
  }

  public static CaptureChunk read(ByteReader input) {
    return new CaptureChunk(
        input.readString(),
        input.readSignedVarLong(),
        ImportChunkId.read(input),
        input.readVarLong(),
        DocumentWrite.readList(input));
  }
}
