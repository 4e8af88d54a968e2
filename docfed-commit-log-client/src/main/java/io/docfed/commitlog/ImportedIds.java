package io.docfed.commitlog;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.Iterator;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The list of an import's ids, which the log keeps among its chunks. With it a view fetches just
 * those documents, and a concurrent import tests its own ids. An import has a list if its id comes
 * from {@link #createImportId}.
 */
public final class ImportedIds {
  private static final String IMPORT_ID_PREFIX = "listed-";

  /** No shard can have this name. */
  private static final String CHUNK_OWNER = "#ids";

  /** Reading a longer list would delay a view's follower by seconds. */
  private static final long MAX_ID_COUNT = 1 << 24;

  private static final int NUMBERS_PER_CHUNK = 1 << 15;
  private static final int TEXTS_PER_CHUNK = 1 << 10;

  /** The ordinals are stored. */
  private enum ChunkKind {
    OMITTED,
    INNER,
    LAST
  }

  private ImportedIds() {}

  /** Returns a new import id. That import must call {@link #uploadIds} before it commits. */
  public static String createImportId() {
    return IMPORT_ID_PREFIX + UUID.randomUUID();
  }

  public static boolean isListed(Commit.Import imported) {
    return imported.importId().startsWith(IMPORT_ID_PREFIX);
  }

  /** Stores the idCount ascending ids, or that they are too many. */
  public static void uploadIds(
      CommitLog log, String importId, Iterator<DocumentId> ids, long idCount, Deadline deadline) {
    ChunkKind kind = ChunkKind.INNER;
    for (long index = 0; kind == ChunkKind.INNER; index++) {
      IdList chunk = idCount > MAX_ID_COUNT ? IdList.EMPTY : takeChunk(ids);
      kind =
          idCount > MAX_ID_COUNT
              ? ChunkKind.OMITTED
              : ids.hasNext() ? ChunkKind.INNER : ChunkKind.LAST;
      ByteWriter output = new ByteWriter();
      output.writeByte(kind.ordinal());
      chunk.write(output);
      log.uploadImportChunk(
          new ImportChunkId(importId, CHUNK_OWNER, index), output.toByteArray(), deadline);
    }
  }

  private static IdList takeChunk(Iterator<DocumentId> ids) {
    IdList.Builder chunk = new IdList.Builder(0);
    for (int maxSize = NUMBERS_PER_CHUNK; chunk.size() < maxSize && ids.hasNext(); ) {
      DocumentId id = ids.next();
      maxSize = id instanceof DocumentId.Numeric ? NUMBERS_PER_CHUNK : TEXTS_PER_CHUNK;
      chunk.add(id);
    }
    return chunk.build();
  }

  /** Passes on the import's ids in ascending parts. Returns false if it has no list. */
  public static boolean tryReadIds(
      CommitLog log, Commit.Import imported, Deadline deadline, Consumer<IdList> consumer) {
    ChunkKind kind = isListed(imported) ? ChunkKind.INNER : ChunkKind.OMITTED;
    for (long index = 0; kind == ChunkKind.INNER; index++) {
      ByteReader input =
          new ByteReader(
              log.readImportChunk(
                  new ImportChunkId(imported.importId(), CHUNK_OWNER, index), deadline));
      kind = ChunkKind.values()[input.readByte()];
      consumer.accept(IdList.read(input));
    }
    return kind == ChunkKind.LAST;
  }

  /**
   * Returns true only if the committed import has none of the ids in {@code idBounds} that pass
   * {@code isImported}, and false if it has no list.
   *
   * @throws DocfedException ALREADY_EXISTS if it has one
   */
  public static boolean proveDisjoint(
      CommitLog log,
      Commit.Import committed,
      IdRange idBounds,
      Predicate<DocumentId> isImported,
      Deadline deadline) {
    return committed.idBounds().intersect(idBounds).isEmpty()
        || tryReadIds(
            log,
            committed,
            deadline,
            ids -> {
              for (DocumentId id : ids.within(idBounds)) {
                if (isImported.test(id)) {
                  throw new DocfedException(
                      ErrorCode.ALREADY_EXISTS,
                      "another import has added the document %s during this one, as snapshot %d"
                          .formatted(id, committed.getNumber()));
                }
              }
            });
  }
}
