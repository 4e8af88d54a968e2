package io.docfed.store.embedded;

import io.docfed.model.id.DocumentId;
import io.docfed.storage.DurableFiles;
import io.docfed.store.embedded.segment.ReadValidator;
import io.docfed.store.embedded.segment.Segment;
import io.docfed.store.embedded.segment.SegmentReindexer;
import io.docfed.store.embedded.segment.SegmentWriter;
import io.docfed.store.embedded.segment.StoreSchema;
import io.docfed.store.embedded.state.SegmentView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The directory of a store's segment files. */
record SegmentDirectory(
    Path path,
    StoreSchema schema,
    StoreSettings settings,
    boolean durable,
    ReadValidator validator) {
  /** Appends documents to a writer. */
  interface DocumentCopier {
    void copyDocuments(SegmentWriter writer) throws IOException;
  }

  SegmentWriter createWriter() {
    return new SegmentWriter(path, schema, settings.segmentLimits(), durable);
  }

  List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.toList();
    }
  }

  Segment openSegment(Path file, long importPosition) throws IOException {
    return Segment.open(
        file,
        schema.schema(),
        new Segment.Attachment(importPosition, schema.toCommitNumber(importPosition)),
        validator);
  }

  /** Opens the files. The caller releases the segments. */
  List<SegmentView> open(List<Path> files, long importPosition) throws IOException {
    List<SegmentView> views = new ArrayList<>();
    try {
      for (Path file : files) {
        views.add(SegmentView.of(openSegment(file, importPosition)));
      }
      return views;
    } catch (IOException | RuntimeException e) {
      release(views);
      throw e;
    }
  }

  /** Writes documents that may come from other segments, and returns the new files. */
  List<Path> writeSegments(DocumentCopier copier) throws IOException {
    try (SegmentWriter writer = createWriter()) {
      return validator
          .runRead(
              () -> {
                copier.copyDocuments(writer);
                return writer;
              })
          .finish();
    }
  }

  /**
   * Writes the live documents of the inputs to disjoint segments. Throws INVALID_REQUEST if an id
   * is live twice.
   */
  List<Path> merge(List<SegmentView> inputs, BooleanSupplier cancelled) throws IOException {
    return writeSegments(writer -> copyLiveDocuments(inputs, cancelled, writer));
  }

  /** Writes a copy of the segment with the configured indexes, and returns its file. */
  Path reindex(Segment segment) throws IOException {
    Path file = SegmentWriter.createSegmentPath(path);
    try {
      validator.runRead(
          () -> {
            new SegmentReindexer(schema, segment)
                .writeCopy(file, settings.segmentLimits().maxHeapBytes(), durable);
            return file;
          });
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
    if (durable) {
      DurableFiles.syncFile(path);
    }
    return file;
  }

  private void copyLiveDocuments(
      List<SegmentView> inputs, BooleanSupplier cancelled, SegmentWriter writer)
      throws IOException {
    record Position(DocumentId id, SegmentView view, int ordinal) {}
    PriorityQueue<Position> queue = new PriorityQueue<>(Comparator.comparing(Position::id));
    inputs.forEach(view -> queue.add(new Position(view.getId(0), view, 0)));
    DocumentId lastId = null;
    while (!queue.isEmpty()) {
      if (cancelled.getAsBoolean()) {
        throw new CancellationException();
      }
      Position position = queue.remove();
      SegmentView view = position.view();
      if (view.isLive(position.ordinal())) {
        if (position.id().equals(lastId)) {
          throw SegmentWriter.createDuplicateIdException(position.id());
        }
        lastId = position.id();
        view.copyDocument(position.ordinal(), writer.getSchema(), writer);
      }
      int next = position.ordinal() + 1;
      if (next < view.getDocumentCount()) {
        queue.add(new Position(view.getId(next), view, next));
      }
    }
  }

  static void release(List<SegmentView> views) {
    views.forEach(view -> view.segment().release());
  }

  static void delete(List<Path> files) throws IOException {
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
  }
}
