package io.docfed.store.embedded;

import io.docfed.model.id.DocumentId;
import io.docfed.store.embedded.segment.SegmentWriter;
import io.docfed.store.embedded.state.SegmentView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** The segments of imports that are not attached yet. Thread-safe. */
final class ImportStaging {
  private final SegmentDirectory directory;
  private final Manifest manifest;

  /** Serializes the loads that finish, so that each is compared with all earlier ones. */
  private final ReentrantLock lock = new ReentrantLock();

  ImportStaging(SegmentDirectory directory, Manifest manifest) {
    this.directory = directory;
    this.manifest = manifest;
  }

  List<Path> listFiles(String importId) {
    return manifest.readStagedSegments().entrySet().stream()
        .filter(entry -> entry.getValue().equals(importId))
        .map(entry -> directory.path().resolve(entry.getKey()))
        .toList();
  }

  /** Records the files durably. Throws INVALID_REQUEST if an id occurs twice in the import. */
  void add(String importId, List<Path> files) throws IOException {
    lock.lock();
    try {
      checkDistinctIds(
          Stream.concat(listFiles(importId).stream(), files.stream()).toList(), files.size());
      Manifest.Batch batch = manifest.beginBatch();
      files.forEach(file -> batch.putStagedSegment(file, importId));
      batch.commit();
    } finally {
      lock.unlock();
    }
  }

  void discard(String importId) throws IOException {
    lock.lock();
    try {
      List<Path> files = listFiles(importId);
      Manifest.Batch batch = manifest.beginBatch();
      files.forEach(batch::deleteStagedSegment);
      batch.commit();
      manifest.sync();
      SegmentDirectory.delete(files);
    } finally {
      lock.unlock();
    }
  }

  /** Runs the action while no staged segment is added or discarded. */
  void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  interface AttachAction {
    void accept(List<SegmentView> views) throws IOException;
  }

  /** Keeps a concurrent discard from deleting the files that the action attaches. */
  void attach(String importId, long position, AttachAction action) throws IOException {
    lock.lock();
    try {
      List<SegmentView> views = directory.open(listFiles(importId), position);
      try {
        action.accept(views);
      } finally {
        SegmentDirectory.release(views);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Compares each of the last newCount files with all before it. */
  private void checkDistinctIds(List<Path> files, int newCount) throws IOException {
    List<SegmentView> views = directory.open(files, 0);
    try {
      for (int i = views.size() - newCount; i < views.size(); i++) {
        SegmentView view = views.get(i);
        List<SegmentView> earlier = views.subList(0, i);
        Optional<DocumentId> duplicateId =
            directory
                .validator()
                .runRead(
                    () ->
                        earlier.stream()
                            .flatMapToInt(view::streamCommonOrdinals)
                            .mapToObj(view::getId)
                            .findFirst());
        if (duplicateId.isPresent()) {
          throw SegmentWriter.createDuplicateIdException(duplicateId.get());
        }
      }
    } finally {
      SegmentDirectory.release(views);
    }
  }
}
