package io.docfed.view.summary;

import static com.google.common.base.Preconditions.checkState;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the header values in every version of a slice: the bounds of numbers, and a Bloom
 * filter for each nearly unique field. It only grows. Its records in the store's journal are
 * written atomically with the headers that they describe.
 *
 * <p>Thread-safe. Headers are added before their version is published. Reads take no lock.
 */
public final class SliceSummary {
  /** Excludes nothing. */
  public static final SliceSummary UNKNOWN = new SliceSummary(HeaderBounds.UNBOUNDED, List.of());

  private static final String ROOT_KEY = "view-summary";
  private static final String PAGE_PREFIX = "view-filter/";

  /** A long addition releases the lock this often, for the follower. */
  private static final int HASHES_PER_LOCK = 4096;

  private final List<KeyFilter> filters;
  private volatile HeaderBounds bounds;
  private boolean hasChangedBounds;

  SliceSummary(HeaderBounds bounds, List<KeyFilter> filters) {

    this.bounds = bounds;
    this.filters = filters;
  }

  public HeaderBounds getBounds() {
    return bounds;
  }

  /** Returns true only if no document satisfies all of the header filters. */
  public boolean excludes(List<FieldFilter> headerFilters) {
    for (FieldFilter filter : headerFilters) {
      if (narrowFilter(filter) == null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a selection with the same documents in this slice, without the values of {@code IN}
   * lists that the slice lacks, or null if it has no document.
   */
  public @Nullable Selection narrowSelection(Selection selection) {
    if (selection.atoms().isEmpty() || !selection.atoms().getFirst().fragment().isHeader()) {
      return selection;
    }
    Atom header = selection.atoms().getFirst();
    List<FieldFilter> narrowedFilters = new ArrayList<>(header.filters().size());
    for (FieldFilter filter : header.filters()) {
      FieldFilter narrowed = narrowFilter(filter);
      if (narrowed == null) {
        return null;
      }
      narrowedFilters.add(narrowed);
    }
    List<Atom> atoms = new ArrayList<>(selection.atoms());
    atoms.set(0, new Atom(header.fragment(), narrowedFilters));
    return new Selection(selection.range(), selection.ids(), atoms);
  }

  private @Nullable FieldFilter narrowFilter(FieldFilter filter) {
    if (bounds.excludes(filter)) {
      return null;
    }
    for (KeyFilter keys : filters) {
      if (filter instanceof FieldFilter.In in && keys.getField().equals(in.field())) {
        List<Object> values = new ArrayList<>(0);
        for (Object value : in.values()) {
          if (keys.mayContain(value)) {
            values.add(value);
          }
        }
        return values.isEmpty() ? null : new FieldFilter.In(in.field(), values);
      }
    }
    return filter;
  }

  /** Collects stored headers, which {@link #commit} adds to the summary. For one thread. */
  public final class Addition {
    private final List<LongArrayList> hashesByFilter =
        filters.stream().map(_ -> new LongArrayList()).toList();
    private HeaderBounds addedBounds = bounds;

    public void addHeader(Row header) {
      addedBounds = addedBounds.addHeader(header);
      for (int index = 0; index < filters.size(); index++) {
        Object value = header.get(filters.get(index).getField());
        if (value != null) {
          hashesByFilter.get(index).add(KeyFilter.computeHash(value));
        }
      }
    }

    public void commit() {
      addBounds(addedBounds);
      for (int index = 0; index < filters.size(); index++) {
        LongArrayList hashes = hashesByFilter.get(index);
        for (int start = 0; start < hashes.size(); start += HASHES_PER_LOCK) {
          addHashes(
              filters.get(index),
              hashes.subList(start, Math.min(hashes.size(), start + HASHES_PER_LOCK)));
        }
      }
    }
  }

  public Addition beginAddition() {
    return new Addition();
  }

  private synchronized void addBounds(HeaderBounds added) {
    HeaderBounds widened = bounds.span(added);
    if (!widened.equals(bounds)) {
      bounds = widened;
      hasChangedBounds = true;
    }
  }

  private synchronized void addHashes(KeyFilter filter, LongList hashes) {
    hashes.forEach(filter::addHash);
  }

  synchronized void markAllChanged() {
    hasChangedBounds = true;
    filters.forEach(KeyFilter::markAllPagesChanged);
  }

  /** Puts the records that have changed. The caller writes them before the next such call. */
  public synchronized void drainChangedRecords(Map<String, byte[]> journalPuts) {
    if (hasChangedBounds) {
      journalPuts.put(ROOT_KEY, encodeRoot());
      hasChangedBounds = false;
    }
    for (KeyFilter filter : filters) {
      filter.drainChangedPages(
          (pageIndex, page) -> journalPuts.put(formatPagePrefix(filter) + pageIndex, page));
    }
  }

  /** Reads the summary in the store's journal, without the filters of dropped fields. */
  public static SliceSummary readStored(Store store, Fragment header) {

    List<SliceSummary> roots = new ArrayList<>();
    store.scanJournal(ROOT_KEY, (_, value) -> roots.add(readRoot(new ByteReader(value), header)));
    checkState(!roots.isEmpty(), "the store has no summary");
    for (KeyFilter filter : roots.getFirst().filters) {
      String prefix = formatPagePrefix(filter);
      int[] pageCount = {0};
      store.scanJournal(
          prefix,
          (key, page) -> {
            filter.decodePage(Integer.parseInt(key.substring(prefix.length())), page);
            pageCount[0]++;
          });
      checkState(
          pageCount[0] == filter.getPageCount(),
          "the filter of %s has %s pages, expected %s",
          filter.getField(),
          pageCount[0],
          filter.getPageCount());
    }
    return roots.getFirst();
  }

  private byte[] encodeRoot() {
    return Codecs.encode(
        output -> {
          bounds.write(output);
          Codecs.writeList(
              output,
              filters,
              (filter, _) -> {
                output.writeVarLong(filter.getField().index());
                output.writeVarLong(filter.getPageCount());
              });
        });
  }

  private static SliceSummary readRoot(ByteReader input, Fragment header) {
    HeaderBounds bounds = HeaderBounds.read(input);
    List<KeyFilter> filters = new ArrayList<>();
    for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
      Field field = header.findField(input.readVarInt());
      int pageCount = input.readVarInt();
      if (field != null) {
        filters.add(new KeyFilter(field, pageCount));
      }
    }
    return new SliceSummary(bounds, filters);
  }

  private static String formatPagePrefix(KeyFilter filter) {
    return PAGE_PREFIX + filter.getField().index() + "/";
  }
}
