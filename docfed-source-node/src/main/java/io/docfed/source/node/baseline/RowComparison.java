package io.docfed.source.node.baseline;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.Codecs;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.StoreReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares the rows of two read-only stores, and tolerates concurrent amendments. */
record RowComparison(Deadline deadline) {
  private static final int PAGE_SIZE = 4096;
  private static final int MAX_FETCH_BYTES = 4 << 20;

  boolean hasSameRows(StoreReader before, StoreReader after, FragmentView view) {
    RowProjection projection =
        new RowProjection(
            new Atom(view.fragment(), view.selection()),
            view.fields().stream().filter(field -> !field.equals(Schema.VERSION_FIELD)).toList(),
            Integer.MAX_VALUE);
    for (IdRange range = IdRange.ALL; ; ) {
      Subquery.Find find =
          new Subquery.Find(
              Selection.of(projection.atom()).withRange(range),
              Order.IDENTITY_ASCENDING,
              PAGE_SIZE,
              List.of());
      ReadOptions latest = ReadOptions.createLatest(deadline);
      IdList union = before.find(find, latest).ids().union(after.find(find, latest).ids());
      if (union.isEmpty()) {
        return true;
      }
      IdList ids = union.limit(PAGE_SIZE, false);
      Map<DocumentId, HashCode> expected = hashRows(before, projection, ids);
      Map<DocumentId, HashCode> actual = hashRows(after, projection, ids);
      IdList suspects =
          ids.select(i -> !Objects.equals(expected.get(ids.get(i)), actual.get(ids.get(i))));
      if (suspects.toList().stream().anyMatch(id -> isDifferent(before, after, projection, id))) {
        return false;
      }
      range = IdRange.above(ids.getLast());
    }
  }

  /** Repeats the comparison while an amendment changes the document between the reads. */
  private boolean isDifferent(
      StoreReader before, StoreReader after, RowProjection projection, DocumentId id) {
    Map<DocumentId, HashCode> expected = hashRows(before, projection, IdList.of(id));
    while (!expected.equals(hashRows(after, projection, IdList.of(id)))) {
      Map<DocumentId, HashCode> current = hashRows(before, projection, IdList.of(id));
      if (current.equals(expected)) {
        return true;
      }
      expected = current;
    }
    return false;
  }

  /** Returns a hash for each of the documents that has rows. */
  private Map<DocumentId, HashCode> hashRows(
      StoreReader store, RowProjection projection, IdList ids) {
    Map<DocumentId, HashCode> hashes = new HashMap<>();
    FetchResult page = fetchRows(store, projection, ids, null);
    for (int index = 0; index < page.getIds().size(); index++) {
      DocumentId id = page.getIds().get(index);
      Hasher hasher = Hashing.murmur3_128().newHasher();
      Object lastKey = null;
      FetchResult block = page;
      for (int blockIndex = index; blockIndex < block.getIds().size(); blockIndex = 0) {
        for (Row row : block.readRows(blockIndex, 0, projection)) {
          hasher.putBytes(Codecs.encode(row::write));
          lastKey = projection.getFragment().isHeader() ? null : row.getKey();
        }
        if (block.getRowCount(blockIndex, 0) >= block.getTotalCount(blockIndex, 0)) {
          break;
        }
        block = fetchRows(store, projection, IdList.of(id), lastKey);
      }
      if (page.getTotalCount(index, 0) > 0) {
        hashes.put(id, hasher.hash());
      }
    }
    return hashes;
  }

  private FetchResult fetchRows(
      StoreReader store, RowProjection projection, IdList ids, @Nullable Object afterKey) {
    return store.fetch(
        new Subquery.Fetch(ids, List.of(projection), afterKey, MAX_FETCH_BYTES),
        ReadOptions.createLatest(deadline));
  }
}
