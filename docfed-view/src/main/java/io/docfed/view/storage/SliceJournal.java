package io.docfed.view.storage;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.catalog.ViewContent;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.source.store.Store;
import io.docfed.source.version.JournalUpdate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A slice's own records in its store's journal. Those of its summary are beside them. */
final class SliceJournal {
  private static final String POSITION_KEY = "view-position";
  private static final String RANGE_KEY = "view-range";
  private static final String CONTENT_KEY = "view-content";
  private static final String GAP_PREFIX = "view-gap/";
  private static final String IMPORT_PREFIX = "view-import/";

  private SliceJournal() {}

  /** Returns an update whose puts the caller may extend. */
  static JournalUpdate createUpdate(
      LogPosition position, List<SliceState.Gap> gaps, List<String> deletes) {
    Map<String, byte[]> puts = new HashMap<>();
    puts.put(POSITION_KEY, Codecs.encode(position::write));
    gaps.forEach(gap -> puts.put(formatGapKey(gap), Codecs.encode(gap::write)));
    return new JournalUpdate(puts, deletes);
  }

  static @Nullable LogPosition findPosition(Store store) {
    return findRecord(store, POSITION_KEY, LogPosition::read);
  }

  /** A copy's descriptor may be older than its files, so a narrowed range is stored with those. */
  static JournalUpdate createRangeUpdate(IdRange range) {
    return new JournalUpdate(Map.of(RANGE_KEY, Codecs.encode(range::write)), List.of());
  }

  static IdRange readRange(Store store) {
    return Objects.requireNonNullElse(findRecord(store, RANGE_KEY, IdRange::read), IdRange.ALL);
  }

  static JournalUpdate createContentUpdate(ViewContent content) {
    return new JournalUpdate(Map.of(CONTENT_KEY, Codecs.encode(content::write)), List.of());
  }

  static @Nullable ViewContent findContent(Store store) {
    return findRecord(store, CONTENT_KEY, ViewContent::read);
  }

  /** Returns the gaps by ascending end. */
  static List<SliceState.Gap> readGaps(Store store) {
    List<SliceState.Gap> gaps = new ArrayList<>();
    store.scanJournal(
        GAP_PREFIX, (_, value) -> gaps.add(SliceState.Gap.read(new ByteReader(value))));
    gaps.sort(Comparator.comparingLong(SliceState.Gap::end));
    return gaps;
  }

  /** The gaps of one commit have the same start. */
  static String formatGapKey(SliceState.Gap gap) {
    return GAP_PREFIX
        + gap.start()
        + "/"
        + HexFormat.of().formatHex(Codecs.encode(gap.id()::write));
  }

  /** This record precedes an import's staged files, so that the next open can delete them. */
  static String formatImportKey(String importId) {
    return IMPORT_PREFIX + importId;
  }

  static List<String> listImportIds(Store store) {
    List<String> importIds = new ArrayList<>();
    store.scanJournal(
        IMPORT_PREFIX, (key, _) -> importIds.add(key.substring(IMPORT_PREFIX.length())));
    return importIds;
  }

  private static <T> @Nullable T findRecord(
      Store store, String key, Function<ByteReader, T> reader) {
    List<T> records = new ArrayList<>();
    store.scanJournal(key, (_, value) -> records.add(reader.apply(new ByteReader(value))));
    return records.isEmpty() ? null : records.getFirst();
  }
}
