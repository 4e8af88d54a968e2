package io.docfed.commitlog.client;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.ImportChunkId;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.migration.UntypedImports;
import io.docfed.commitlog.protocol.CommitRecord;
import io.docfed.commitlog.protocol.Query;
import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns records into commits, whose row changes are decoded or read from the log on demand.
 *
 * @param schema if not null, the row changes lack the fields and collections that it has dropped
 */
record CommitDecoder(LogConnection connection, @Nullable Schema schema) {
  Commit decodeRecord(CommitRecord record) {
    return decodeBody(record.position(), Instant.ofEpochMilli(record.wallMillis()), record.body());
  }

  /** Returns the first document's part of a record that has row changes. */
  Commit.Amendment decodeFirstAmendment(CommitRecord record) {
    return ((Commit.DocumentChanges) decodeRecord(record)).amendments().getFirst();
  }

  private Commit decodeBody(LogPosition position, Instant time, CommitRecord.Body body) {
    return switch (body) {
      case CommitRecord.Transaction(List<DocumentWrite> writes) ->
          new Commit.Transaction(position, time, decodeWrites(position, time, writes));
      case CommitRecord.Capture capture ->
          new Commit.Capture(
              position, time, capture.sourceName(), decodeWrites(position, time, capture.writes()));
      case CommitRecord.BulkCapture capture ->
          new Commit.BulkCapture(
              position,
              time,
              capture.sourceName(),
              capture.idBounds(),
              loadChanges(capture, position.number()));
      case CommitRecord.Import imported ->
          new Commit.Import(
              position, time, imported.id(), imported.manifestsByShard(), imported.idBounds());
      case CommitRecord.Baseline baseline ->
          new Commit.Baseline(
              position,
              time,
              baseline.id(),
              baseline.shardName(),
              baseline.manifest(),
              baseline.idBounds());
      case CommitRecord.Fence fence -> new Commit.Fence(position, time, fence.fencedShardNames());
      case CommitRecord.DefinitionChange change ->
          new Commit.DefinitionChange(position, time, change.version(), change.definition());
      case CommitRecord.UntypedImport untyped ->
          decodeBody(position, time, UntypedImports.convertToTyped(untyped));
    };
  }

  private List<Commit.Amendment> decodeWrites(
      LogPosition position, Instant time, List<DocumentWrite> writes) {
    return writes.stream()
        .map(
            write ->
                new Commit.Amendment(
                    position,
                    time,
                    write.documentId(),
                    write.info(),
                    Iterables.transform(write.parts(), part -> loadChange(part, position.number())),
                    ChangePart.findUploadId(write.parts()),
                    countInlineBytes(write)))
        .toList();
  }

  /** Reads one chunk at a time. */
  private Iterable<ShardChange> loadChanges(CommitRecord.BulkCapture capture, long number) {
    List<ImportChunkId> chunkIds = new ArrayList<>();
    new TreeMap<>(capture.chunkCountsByShard())
        .forEach(
            (shardName, chunkCount) ->
                LongStream.range(0, chunkCount)
                    .forEach(
                        index ->
                            chunkIds.add(new ImportChunkId(capture.uploadId(), shardName, index))));
    return Iterables.concat(Iterables.transform(chunkIds, chunkId -> loadChunk(chunkId, number)));
  }

  private List<ShardChange> loadChunk(ImportChunkId chunkId, long number) {
    byte[] bytes =
        connection.query(new Query.ImportChunk(chunkId), number, Deadline.createUnlimited());
    return DocumentWrite.readList(new ByteReader(bytes)).stream()
        .flatMap(write -> write.parts().stream())
        .map(part -> loadChange(part, number))
        .toList();
  }

  private static long countInlineBytes(DocumentWrite write) {
    return write.parts().stream()
        .mapToLong(part -> part instanceof ChangePart.Inline inline ? inline.bytes().length : 0)
        .sum();
  }

  /** Reads a chunk from a member that has applied commit minimumNumber. */
  DocumentChange readChange(ChangePart part, long minimumNumber, Deadline deadline) {
    byte[] bytes =
        part instanceof ChangePart.Inline inline
            ? inline.bytes()
            : connection.query(new Query.ChunkContent(part), minimumNumber, deadline);
    return DocumentChange.read(new ByteReader(bytes));
  }

  private ShardChange loadChange(ChangePart part, long number) {
    DocumentChange change = readChange(part, number, Deadline.createUnlimited());
    List<RowChange> rows = new ArrayList<>(change.rows());
    if (schema != null && schema.hasDroppedParts()) {
      removeDroppedParts(rows, schema);
    }
    rows.replaceAll(
        row ->
            row.fragmentIndex() != Schema.HEADER_INDEX
                ? row
                : new RowChange(
                    Schema.HEADER_INDEX,
                    assignVersion(row.before(), number - 1),
                    assignVersion(row.after(), number)));
    return new ShardChange(part.shardName(), new DocumentChange(change.id(), rows));
  }

  private static void removeDroppedParts(List<RowChange> rows, Schema schema) {
    rows.removeIf(row -> schema.isDropped(row.fragmentIndex()));
    rows.replaceAll(
        row -> {
          Fragment fragment = schema.findFragment(row.fragmentIndex());
          Row before = row.before();
          Row after = row.after();
          return fragment == null || !fragment.hasDroppedFields()
              ? row
              : new RowChange(
                  row.fragmentIndex(),
                  before == null ? null : before.removeDroppedValues(fragment),
                  after == null ? null : after.removeDroppedValues(fragment));
        });
  }

  private static @Nullable Row assignVersion(@Nullable Row header, long version) {
    return header != null
            && header.get(Schema.VERSION_FIELD) instanceof Long stored
            && stored == ShardChange.UNASSIGNED_VERSION
        ? header.with(Schema.VERSION_FIELD, version)
        : header;
  }
}
