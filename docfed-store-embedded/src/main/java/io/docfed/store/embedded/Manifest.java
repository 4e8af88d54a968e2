package io.docfed.store.embedded;

import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.storage.KeyValueStore;
import io.docfed.storage.MemoryKeyValueStore;
import io.docfed.storage.RocksKeyValueStore;
import io.docfed.store.embedded.segment.Segment;
import io.docfed.store.embedded.segment.Utf8Key;
import io.docfed.store.embedded.state.DeltaDocument;
import io.docfed.store.embedded.state.PagedBitSet;
import io.docfed.store.embedded.state.SegmentView;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records that describe a store, and their keys. One {@link Batch} changes any of them
 * atomically.
 */
final class Manifest implements AutoCloseable {
  private static final String DESCRIPTION_PREFIX = "description/";
  private static final String POSITION_KEY = "position";
  private static final String SCRUB_TIME_KEY = "scrub-time";
  private static final String SEGMENT_PREFIX = "segment/";
  private static final String SHADOW_PREFIX = "shadow/";
  private static final String STAGED_PREFIX = "staged/";
  private static final String CHANGE_PREFIX = "change/";
  private static final String JOURNAL_PREFIX = "journal/";

  /** Most records are deleted within minutes, and many stores may share one machine. */
  private static final long WRITE_BUFFER_BYTES = 8 << 20;

  private static final int MAX_OPEN_FILES = 256;

  private final KeyValueStore records;
  private final boolean durable;

  Manifest(Path directory, boolean durable) throws IOException {
    this.durable = durable;
    records = durable ? openDurableRecords(directory) : new MemoryKeyValueStore();
  }

  private static KeyValueStore openDurableRecords(Path directory) throws IOException {
    return new RocksKeyValueStore(
        directory,
        new RocksKeyValueStore.Settings(
            /* hasWriteAheadLog= */ true,
            options ->
                options
                    .setWriteBufferSize(WRITE_BUFFER_BYTES)
                    .setMaxOpenFiles(MAX_OPEN_FILES)
                    .setStatsDumpPeriodSec(0)
                    .setStatsPersistPeriodSec(0),
            _ -> {},
            () -> new IllegalStateException("the store in " + directory + " is closed")));
  }

  /** The changes of one write that no segment holds yet. */
  record LoggedChanges(long sequenceNumber, List<DocumentChange> changes, long byteCount) {
    /** Keeps only the keys of the before-images. */
    static LoggedChanges create(long sequenceNumber, List<DocumentChange> changes) {
      List<DocumentChange> reduced = new ArrayList<>(changes.size());
      long byteCount = 0;
      for (DocumentChange change : changes) {
        List<RowChange> rows =
            change.rows().stream().map(DeltaDocument::removeBeforeImage).toList();
        reduced.add(new DocumentChange(change.id(), rows));
        byteCount += rows.stream().mapToLong(RowChange::estimateBytes).sum();
      }
      return new LoggedChanges(sequenceNumber, reduced, byteCount);
    }
  }

  Map<String, String> readDescription() {
    return readAll(DESCRIPTION_PREFIX, ByteReader::readString);
  }

  long readPosition() {
    return readAll(POSITION_KEY, ByteReader::readVarLong).getOrDefault("", 0L);
  }

  /** Returns when the current interval between scrubs began, or null if none is recorded. */
  @Nullable Instant readScrubTime() {
    return readAll(SCRUB_TIME_KEY, input -> Instant.ofEpochMilli(input.readVarLong())).get("");
  }

  /** Returns the import position of each attached segment, by file name. */
  Map<String, Long> readSegments() {
    return readAll(SEGMENT_PREFIX, ByteReader::readVarLong);
  }

  /** Returns the import id of each staged segment, by file name. */
  Map<String, String> readStagedSegments() {
    return readAll(STAGED_PREFIX, ByteReader::readString);
  }

  SegmentView readView(Segment segment) {
    Map<Integer, byte[]> pages = new HashMap<>();
    readAll(getShadowPrefix(segment), ByteReader::getArray)
        .forEach((page, bytes) -> pages.put(Integer.parseInt(page), bytes));
    return new SegmentView(segment, PagedBitSet.of(segment.getDocumentCount(), pages));
  }

  /** Decodes each entry only when the iteration reaches it, so the log need not fit the heap. */
  Iterator<LoggedChanges> iterateChanges() {
    byte[] start = CHANGE_PREFIX.getBytes(StandardCharsets.UTF_8);
    return Iterators.transform(
        records.scanKeys(start, Utf8Key.getPrefixEnd(start), false, Integer.MAX_VALUE).iterator(),
        key -> {
          ByteReader input = new ByteReader(Objects.requireNonNull(records.get(key)));
          return LoggedChanges.create(
              Long.parseLong(
                  new String(key, StandardCharsets.UTF_8).substring(CHANGE_PREFIX.length()), 16),
              Stream.generate(() -> DocumentChange.read(input)).limit(input.readLength()).toList());
        });
  }

  void scanJournal(String keyPrefix, BiConsumer<String, byte[]> consumer) {
    scanPrefix(
        JOURNAL_PREFIX + keyPrefix,
        (key, value) -> consumer.accept(key.substring(JOURNAL_PREFIX.length()), value));
  }

  /** Returns the file names of the attached and the staged segments. */
  Set<String> listSegmentNames() {
    return Sets.union(readSegments().keySet(), readStagedSegments().keySet());
  }

  Batch beginBatch() {
    return new Batch();
  }

  void linkFiles(Path target) {
    records.createCheckpoint(target);
  }

  void verifyChecksums() {
    records.verifyChecksums();
  }

  void sync() {
    records.sync();
  }

  @Override
  public void close() {
    records.close();
  }

  private <T> Map<String, T> readAll(String prefix, Function<ByteReader, T> decoder) {
    Map<String, T> values = new LinkedHashMap<>();
    scanPrefix(
        prefix,
        (key, value) ->
            values.put(key.substring(prefix.length()), decoder.apply(new ByteReader(value))));
    return values;
  }

  private void scanPrefix(String prefix, BiConsumer<String, byte[]> consumer) {
    byte[] start = prefix.getBytes(StandardCharsets.UTF_8);
    records.scanEntries(
        start,
        Utf8Key.getPrefixEnd(start),
        (key, value) -> consumer.accept(new String(key, StandardCharsets.UTF_8), value));
  }

  private static String getShadowPrefix(Segment segment) {
    return SHADOW_PREFIX + segment.getName() + "/";
  }

  /** Collects updates. A later one replaces an earlier one of the same record. */
  final class Batch {
    private final Map<String, byte @Nullable []> entries = new HashMap<>();

    void putDescription(String name, String value) {
      put(DESCRIPTION_PREFIX + name, output -> output.writeString(value));
    }

    void putPosition(long position) {
      put(POSITION_KEY, output -> output.writeVarLong(position));
    }

    void putScrubTime(Instant time) {
      put(SCRUB_TIME_KEY, output -> output.writeVarLong(time.toEpochMilli()));
    }

    void putJournal(String key, byte @Nullable [] value) {
      entries.put(JOURNAL_PREFIX + key, value);
    }

    void putStagedSegment(Path path, String importId) {
      put(STAGED_PREFIX + path.getFileName(), output -> output.writeString(importId));
    }

    void deleteStagedSegment(Path path) {
      entries.put(STAGED_PREFIX + path.getFileName(), null);
    }

    void putChanges(LoggedChanges logged) {
      if (durable) {
        put(
            getKey(logged),
            output -> {
              output.writeVarLong(logged.changes().size());
              logged.changes().forEach(change -> change.write(output));
            });
      }
    }

    void deleteChanges(LoggedChanges logged) {
      if (durable) {
        entries.put(getKey(logged), null);
      }
    }

    /** Records the added and removed segments, and the changed pages of shadowed documents. */
    void replaceSegments(List<SegmentView> oldViews, List<SegmentView> newViews) {
      Map<Segment, SegmentView> removed = new HashMap<>();
      oldViews.forEach(view -> removed.put(view.segment(), view));
      for (SegmentView view : newViews) {
        Segment segment = view.segment();
        SegmentView old = removed.remove(segment);
        if (old == null) {
          put(
              SEGMENT_PREFIX + segment.getName(),
              output -> output.writeVarLong(segment.importPosition()));
          old = SegmentView.of(segment);
        }
        for (int page : view.shadowed().findChangedPages(old.shadowed())) {
          entries.put(getShadowPrefix(segment) + page, view.shadowed().getPageBytes(page));
        }
      }
      removed.forEach(
          (segment, view) -> {
            entries.put(SEGMENT_PREFIX + segment.getName(), null);
            for (int page : view.shadowed().findChangedPages(SegmentView.of(segment).shadowed())) {
              entries.put(getShadowPrefix(segment) + page, null);
            }
          });
    }

    /** The batch is durable after the next {@link Manifest#sync}. */
    void commit() {
      List<KeyValueStore.Entry> encoded = new ArrayList<>(entries.size());
      entries.forEach(
          (key, value) ->
              encoded.add(new KeyValueStore.Entry(key.getBytes(StandardCharsets.UTF_8), value)));
      records.write(encoded);
    }

    private void put(String key, Consumer<ByteWriter> encoder) {
      ByteWriter output = new ByteWriter();
      encoder.accept(output);
      entries.put(key, output.toByteArray());
    }

    private static String getKey(LoggedChanges logged) {
      return CHANGE_PREFIX + HexFormat.of().toHexDigits(logged.sequenceNumber());
    }
  }
}
