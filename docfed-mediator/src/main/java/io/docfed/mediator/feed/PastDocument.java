package io.docfed.mediator.feed;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.DocumentData;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A document as it was read, overlaid with the earlier rows of the commits that have been undone.
 * Only those rows are in memory.
 */
public final class PastDocument implements DocumentState, DocumentData {
  private static final long MAX_OVERLAY_BYTES = 64 << 20;
  private static final int BYTES_PER_ITEM = 96;

  /** The row is null if the item is absent. */
  private record Item(@Nullable Row row, Source source) {}

  private final Federation federation;
  private final DocumentId id;
  private final @Nullable DocumentData base;
  private final Map<Field, @Nullable Object> headerValues = new HashMap<>();
  private final Map<Integer, TreeMap<Object, Item>> itemsByFragment = new HashMap<>();
  private long overlayBytes;

  /** Without a base, the document has only the rows of the commits that are undone. */
  PastDocument(Federation federation, DocumentId id, @Nullable DocumentData base) {
    this.federation = federation;
    this.id = id;
    this.base = base;
  }

  /** Returns the header parts that a commit holds, before or after it, and no item. */
  static PastDocument readHeader(Federation federation, Commit.Amendment commit, boolean isAfter) {
    PastDocument document = new PastDocument(federation, commit.documentId(), null);
    Set<Field> setFields = new HashSet<>();
    for (ShardChange part : commit.changes()) {
      // A part is empty if the schema has dropped its collection.
      RowChange first = Iterables.getFirst(part.change().rows(), null);
      Source source = federation.findSourceOfShard(part.shardName());
      if (first == null || first.fragmentIndex() != Schema.HEADER_INDEX || source == null) {
        break;
      }
      document.setHeaderPart(source, isAfter ? first.after() : first.before(), setFields);
    }
    return document;
  }

  /** Returns whether commits have supplied all the header fields. */
  boolean hasOverlaidFields(Collection<Field> fields) {
    return headerValues.keySet().containsAll(fields);
  }

  long getOverlayBytes() {
    return overlayBytes;
  }

  PastDocument copy() {
    PastDocument copy = new PastDocument(federation, id, base);
    copy.headerValues.putAll(headerValues);
    itemsByFragment.forEach(
        (index, items) -> copy.itemsByFragment.put(index, new TreeMap<>(items)));
    copy.overlayBytes = overlayBytes;
    return copy;
  }

  /**
   * Undoes the newest commit that this document still shows, and returns it or an unknown state.
   */
  DocumentState undoCommit(Commit.Amendment commit) {
    Set<Field> setFields = new HashSet<>();
    for (ShardChange part : commit.changes()) {
      Source source = federation.findSourceOfShard(part.shardName());
      if (source == null) {
        return Unknown.createExpired(
            "the source of shard " + part.shardName() + " has been removed");
      }
      for (RowChange change : part.change().rows()) {
        if (change.fragmentIndex() == Schema.HEADER_INDEX) {
          setHeaderPart(source, change.before(), setFields);
        } else {
          undoItemChange(source, change);
        }
      }
      if (overlayBytes > MAX_OVERLAY_BYTES) {
        return new Unknown(
            new DocfedException(
                ErrorCode.LIMIT_EXCEEDED,
                "more than %d bytes of its items have changed since".formatted(MAX_OVERLAY_BYTES)));
      }
    }
    return this;
  }

  /** A part that moves is null at one source, which must not replace its row at the other. */
  private void setHeaderPart(Source source, @Nullable Row row, Set<Field> setFields) {
    FragmentView view = source.findView(federation.getSchema().getHeader());
    for (Field field : view == null ? List.<Field>of() : view.fields()) {
      if (row == null && !setFields.contains(field)) {
        headerValues.put(field, null);
      } else if (row != null && row.hasField(field)) {
        headerValues.put(field, row.get(field));
      } else if (row != null && base == null) {
        headerValues.remove(field);
      }
      if (row != null) {
        setFields.add(field);
      }
    }
  }

  /** Undoing an insert leaves the row that another source has under the same key. */
  private void undoItemChange(Source source, RowChange change) {
    Map<Object, Item> items =
        itemsByFragment.computeIfAbsent(
            change.fragmentIndex(), _ -> new TreeMap<>(Values::compare));
    Item known = items.get(change.getKey());
    if (change.before() != null || known == null || known.source().equals(source)) {
      Item item = new Item(change.before(), source);
      items.put(change.getKey(), item);
      overlayBytes += estimateBytes(item) - (known == null ? 0 : estimateBytes(known));
    }
  }

  private static long estimateBytes(Item item) {
    return BYTES_PER_ITEM + (item.row() == null ? 0 : item.row().estimateBytes());
  }

  /** Returns whether the source's view selects this document's header. */
  boolean isSelectedBy(Source source) {
    return source.getHeaderSelection().stream()
        .allMatch(filter -> filter.matches(getHeaderValue(filter.field())));
  }

  @Override
  public DocumentId id() {
    return id;
  }

  @Override
  public @Nullable Object getHeaderValue(Field field) {
    return base == null || headerValues.containsKey(field)
        ? headerValues.get(field)
        : base.getHeaderValue(field);
  }

  @Override
  public Iterable<Row> getItems(Fragment collection) {
    Iterable<Row> baseItems = base == null ? List.of() : base.getItems(collection);
    Map<Object, Item> overlay = itemsByFragment.get(collection.index());
    if (overlay == null) {
      return baseItems;
    }
    return Iterables.mergeSorted(
        List.of(
            Iterables.filter(baseItems, row -> !overlay.containsKey(row.getKey())),
            overlay.values().stream().map(Item::row).filter(Objects::nonNull).toList()),
        Comparator.comparing(Row::getKey, Values::compare));
  }
}
