package io.docfed.store.embedded;

import io.docfed.storage.DurableFiles;
import io.docfed.store.embedded.segment.Segment;
import io.docfed.store.embedded.segment.StoreSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks a store's directory and opens its checkpoint. */
final class StoreRecovery {
  private StoreRecovery() {}

  /**
   * Opens every recorded segment, and then quarantines the other files. An interrupted flush, merge
   * or load leaves such files, but so does a manifest that has lost its last writes.
   */
  static Checkpoint openCheckpoint(SegmentDirectory directory, Manifest manifest)
      throws IOException {
    StoreSchema schema = directory.schema();
    Map<String, String> stored = manifest.readDescription();
    if (stored.isEmpty() && directory.durable() && !directory.listFiles().isEmpty()) {
      throw new IOException("the manifest of the segments in " + directory.path() + " is missing");
    }
    StoreDescription.checkCompatible(directory.path().resolve("..").normalize(), stored, schema);

    Map<String, Long> attached = manifest.readSegments();
    Set<String> names = manifest.listSegmentNames();
    Manifest.Batch batch = manifest.beginBatch();
    Path quarantine = getQuarantine(directory);
    List<Segment> segments = new ArrayList<>();
    try {
      for (String name : names) {
        Path file = directory.path().resolve(name);
        if (Files.notExists(file) && Files.exists(quarantine.resolve(name))) {
          Files.move(quarantine.resolve(name), file);
          DurableFiles.syncFile(directory.path());
        }
        if (Files.size(file) < directory.settings().minDeferredVerificationBytes()) {
          Segment.verify(file);
        }
        segments.add(directory.openSegment(file, attached.getOrDefault(name, 0L)));
      }

      StoreDescription.describeSchema(schema).forEach(batch::putDescription);
      batch.commit();
      // The manifest that was read may not have been durable, and an older one needs other files.
      manifest.sync();
      for (Path file : directory.listFiles()) {
        if (!names.contains(file.getFileName().toString())) {
          Files.move(
              file,
              Files.createDirectories(quarantine).resolve(file.getFileName()),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
      if (!directory.durable()) {
        DurableFiles.deleteDirectory(quarantine);
      }
      return new Checkpoint(
          schema,
          segments.stream()
              .filter(segment -> attached.containsKey(segment.getName()))
              .map(manifest::readView)
              .toList());
    } finally {
      segments.forEach(Segment::release);
    }
  }

  static Path getQuarantine(SegmentDirectory directory) {
    return directory.path().resolveSibling("quarantine");
  }
}
