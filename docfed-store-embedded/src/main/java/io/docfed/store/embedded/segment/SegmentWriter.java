package io.docfed.store.embedded.segment;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.DurableFiles;
import io.docfed.storage.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Writes documents into as many new segment files as their size needs. Ascending ids give disjoint
 * segments. For one thread.
 */
public final class SegmentWriter implements AutoCloseable {
  /**
   * Where one segment ends.
   *
   * @param maxSpoolBytes the size of its rows before they are packed
   * @param maxHeapBytes bounds its ids, and separately each dictionary, while it is built
   */
  public record Limits(int maxDocumentCount, long maxSpoolBytes, long maxHeapBytes) {}

  private static final long SPACE_CHECK_INTERVAL_BYTES = 16 << 20;

  private final Path directory;
  private final StoreSchema schema;
  private final Limits limits;
  private final boolean durable;
  private final List<Path> paths = new ArrayList<>();
  private @Nullable DocumentSpool spool;
  private long nextSpaceCheckBytes;
  private long initialFreeBytes;

  public SegmentWriter(Path directory, StoreSchema schema, Limits limits, boolean durable) {
    this.directory = directory;
    this.schema = schema;
    this.limits = limits;
    this.durable = durable;
  }

  public StoreSchema getSchema() {
    return schema;
  }

  public static Path createSegmentPath(Path directory) {
    return directory.resolve(UUID.randomUUID() + ".segment");
  }

  public static DocfedException createDuplicateIdException(DocumentId id) {
    return new DocfedException(ErrorCode.INVALID_REQUEST, "duplicate id " + id);
  }

  /** The document needs at least one row, and each view's rows must follow in key order. */
  public void beginDocument(DocumentId id, long importPosition) throws IOException {
    if (spool == null) {
      spool = new DocumentSpool(RecordFile.createPath(directory));
      nextSpaceCheckBytes = SPACE_CHECK_INTERVAL_BYTES;
      initialFreeBytes = directory.toFile().getUsableSpace();
    }
    spool.beginDocument(id, importPosition);
  }

  /**
   * Returns the output to which the caller appends the view's fields, in the encoding of {@link
   * RowCodec}.
   */
  public ByteWriter beginRow(int viewNumber) throws IOException {
    return Objects.requireNonNull(spool).beginRow(viewNumber);
  }

  public void endDocument() throws IOException {
    DocumentSpool current = Objects.requireNonNull(spool);
    current.endDocument();
    if (getFill(current) >= 1 || hasUsedShareOfFreeSpace(current)) {
      endSegment();
    }
  }

  /**
   * Any number of writers, in any processes, may share the disk. If each ends its segment once a
   * third of the free space is used, their segments fit even at twice the size of their spools.
   * With many indexes, a segment is larger than its spool.
   */
  private boolean hasUsedShareOfFreeSpace(DocumentSpool current) {
    if (current.getByteCount() < nextSpaceCheckBytes) {
      return false;
    }
    nextSpaceCheckBytes = current.getByteCount() + SPACE_CHECK_INTERVAL_BYTES;
    return directory.toFile().getUsableSpace() < initialFreeBytes / 3 * 2;
  }

  /** Returns the files, which the caller then owns. */
  public List<Path> finish() throws IOException {
    endSegment();
    if (durable && !paths.isEmpty()) {
      DurableFiles.syncFile(directory);
    }
    List<Path> finished = List.copyOf(paths);
    paths.clear();
    return finished;
  }

  /** Deletes the documents and files since the last {@link #finish}. */
  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
      spool = null;
    }
    for (Path path : paths) {
      Files.deleteIfExists(path);
    }
    paths.clear();
  }

  private void endSegment() throws IOException {
    if (spool == null) {
      return;
    }
    try (DocumentSpool complete = spool) {
      spool = null;
      paths.add(createSegmentPath(directory));
      new SegmentBuilder(schema, limits.maxHeapBytes())
          .build(complete, getFill(complete), paths.getLast(), durable);
    }
  }

  private double getFill(DocumentSpool documents) {
    return Math.max(
        (double) documents.getDocumentCount() / limits.maxDocumentCount(),
        Math.max(
            (double) documents.getByteCount() / limits.maxSpoolBytes(),
            (double) documents.getHeapBytes() / limits.maxHeapBytes()));
  }
}
