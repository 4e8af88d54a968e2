package io.docfed.mediator.amendment;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowChange;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Joins the changes that sources see into changes of the document's rows, in arrival order. */
final class ChangeList {
  private record RowId(int fragmentIndex, @Nullable Object key) {
    static RowId of(RowChange change) {
      return new RowId(
          change.fragmentIndex(),
          change.fragmentIndex() == Schema.HEADER_INDEX ? null : change.getKey());
    }
  }

  /** One row. Only the fields that its sources hold are known. */
  static final class Entry {
    final Fragment fragment;
    final @Nullable Object key;
    final Set<String> sourceNames = new TreeSet<>();
    final Set<Field> knownFields = new HashSet<>();
    @Nullable Row before;
    @Nullable Row after;

    private Entry(Fragment fragment, @Nullable Object key) {
      this.fragment = fragment;
      this.key = key;
    }
  }

  /** The size of an entry with its sets, without its rows. */
  private static final int ENTRY_BYTES = 600;

  private final Schema schema;
  private final SequencedMap<RowId, Entry> entries = new LinkedHashMap<>();

  private long rowBytes;

  ChangeList(Schema schema) {
    this.schema = schema;
  }

  /** The source is null if the federation no longer has one with that name. */
  void add(String sourceName, @Nullable Source source, RowChange change) {
    Fragment fragment = schema.getFragment(change.fragmentIndex());
    Entry entry =
        entries.computeIfAbsent(RowId.of(change), rowId -> new Entry(fragment, rowId.key()));
    FragmentView view = source == null ? null : source.findView(fragment);
    List<Field> fields = view == null ? fragment.fields() : view.fields();
    rowBytes += change.estimateBytes();
    entry.sourceNames.add(sourceName);
    entry.knownFields.addAll(fields);
    entry.before = mergeRows(entry.before, change.before(), fields);
    entry.after = mergeRows(entry.after, change.after(), fields);
  }

  private static @Nullable Row mergeRows(
      @Nullable Row known, @Nullable Row part, List<Field> fields) {
    if (known == null || part == null) {
      return known == null ? part : known;
    }
    return new AmendmentRequest.Patch(fields, part).applyTo(known);
  }

  @Nullable Entry findHeader() {
    return entries.get(new RowId(Schema.HEADER_INDEX, null));
  }

  /** Returns whether the list has an entry for the change's row. */
  boolean contains(RowChange change) {
    return entries.containsKey(RowId.of(change));
  }

  /** Removes the last entry if it is an item that only moves between sources. */
  void removeLastIfMoved() {
    Entry last = entries.isEmpty() ? null : entries.lastEntry().getValue();
    if (last != null
        && !last.fragment.isHeader()
        && last.sourceNames.size() > 1
        && Objects.equals(last.before, last.after)) {
      entries.pollLastEntry();
    }
  }

  /** Returns an upper estimate of the heap size. */
  long estimateBytes() {
    return rowBytes + (long) ENTRY_BYTES * entries.size();
  }

  int size() {
    return entries.size();
  }

  /** Returns the entries, and empties the list. */
  List<Entry> takeEntries() {
    List<Entry> removed = List.copyOf(entries.values());
    entries.clear();
    rowBytes = 0;
    return removed;
  }
}
