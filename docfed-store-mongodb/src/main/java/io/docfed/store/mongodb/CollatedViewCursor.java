package io.docfed.store.mongodb;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Values;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScanningStore;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Returns the documents of a view in binary order, although the view's collation decides how the
 * server sorts and compares its string ids or keys. It lists the matching ids, keeps the first of
 * them, and reads and sorts their documents in batches.
 */
final class CollatedViewCursor extends AbstractIterator<BsonDocument> {
  static final int FIRST_LISTING_SIZE = 2000;

  /** Each listing reads all matching ids, so it keeps more than the one before, up to this many. */
  private static final int MAX_LISTING_SIZE = 128_000;

  private final MappedFragment fragment;
  private final List<RowScan> scans;
  private final RowScan first;
  private final Function<List<RowScan>, Stream<BsonDocument>> reader;
  private final Comparator<DocumentId> idOrder;
  private Iterator<List<DocumentId>> batches = Collections.emptyIterator();
  private Iterator<BsonDocument> documents = Collections.emptyIterator();
  private int listingSize = FIRST_LISTING_SIZE;
  private @Nullable DocumentId lastListedId;
  private boolean hasListedAll;

  /** The reader returns at least the documents that some scans need, in any order. */
  CollatedViewCursor(
      MappedFragment fragment,
      List<RowScan> scans,
      Function<List<RowScan>, Stream<BsonDocument>> reader) {
    this.fragment = fragment;
    this.scans = scans;
    this.reader = reader;
    first = scans.getFirst();
    idOrder = first.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
  }

  @Override
  protected @Nullable BsonDocument computeNext() {
    while (!documents.hasNext()) {
      if (batches.hasNext()) {
        documents = readDocuments(IdList.copyOf(batches.next())).iterator();
      } else if (hasListedAll) {
        return endOfData();
      } else {
        batches = Iterators.partition(listNextIds().iterator(), ScanningStore.MAX_SCAN_IDS);
      }
    }
    return documents.next();
  }

  private SortedSet<DocumentId> listNextIds() {
    TreeSet<DocumentId> ids = new TreeSet<>(idOrder);
    hasListedAll = true;
    if (first.ids() != null) {
      first.ids().forEach(ids::add);
      return ids;
    }
    DocumentId previous = lastListedId;
    try (Stream<BsonDocument> matches = reader.apply(rewriteScans(null))) {
      matches
          .map(fragment::readId)
          .filter(
              id -> first.selectsId(id) && (previous == null || idOrder.compare(id, previous) > 0))
          .forEach(
              id -> {
                if (ids.add(id) && ids.size() > listingSize) {
                  ids.removeLast();
                  hasListedAll = false;
                }
              });
    }
    lastListedId = ids.isEmpty() ? null : ids.getLast();
    listingSize = Math.min(MAX_LISTING_SIZE, listingSize * 8);
    return ids;
  }

  /** An id also matches those that are equal under the collation, which belong to other batches. */
  private List<BsonDocument> readDocuments(IdList ids) {
    Comparator<BsonDocument> order = Comparator.comparing(fragment::readId, idOrder);
    for (BsonField key : fragment.listSortFields().stream().skip(1).toList()) {
      order =
          order.thenComparing(
              document -> Objects.requireNonNull(key.readStoredValue(document)), Values::compare);
    }
    try (Stream<BsonDocument> matches = reader.apply(rewriteScans(ids))) {
      return matches
          .filter(document -> ids.contains(fragment.readId(document)))
          .sorted(order)
          .toList();
    }
  }

  /** Returns the scans without bounds on strings: for the ids, or else for a listing of ids. */
  private List<RowScan> rewriteScans(@Nullable IdList ids) {
    IdRange range =
        fragment.identity().type() == BsonField.Type.STRING ? IdRange.ALL : first.range();
    return scans.stream()
        .map(
            scan ->
                new RowScan(
                    scan.atom(),
                    range,
                    ids,
                    ids == null ? List.of() : scan.fields(),
                    scan.descending(),
                    null,
                    Integer.MAX_VALUE))
        .toList();
  }
}
