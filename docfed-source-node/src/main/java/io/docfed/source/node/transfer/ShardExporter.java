package io.docfed.source.node.transfer;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.client.ExportScope;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.wire.DocumentEncoder;
import java.util.List;
import java.util.function.Consumer;

/** Reads a shard at one snapshot, through the subqueries that every store answers. */
final class ShardExporter {
  private static final int EXPORT_PAGE_SIZE = 2048;
  private static final int EXPORT_FETCH_BYTES = 4 << 20;

  private final ShardStorage storage;
  private final Shard shard;
  private final Deadline deadline;
  private final ShardData data;
  private final long snapshot;
  private final DocumentEncoder encoder;
  private final List<RowProjection> projections;

  ShardExporter(
      ShardStorage storage,
      ShardData data,
      long snapshot,
      Deadline deadline,
      Consumer<byte[]> chunkConsumer) {
    this.storage = storage;
    this.deadline = deadline;
    shard = storage.getShard();
    projections = shard.source().views().stream().map(this::createProjection).toList();
    this.data = data;
    this.snapshot = snapshot;
    encoder = new DocumentEncoder(chunkConsumer);
  }

  /** Includes items without a header, which a later create joins, but no row outside the view. */
  private RowProjection createProjection(FragmentView view) {
    List<FieldFilter> filters = shard.source().hasOwnerRows() ? view.selection() : List.of();
    return new RowProjection(new Atom(view.fragment(), filters), view.fields(), Integer.MAX_VALUE);
  }

  void sendDocuments(ExportScope scope) {
    IdList ids;
    IdRange range = scope.ids();
    do {
      ids = findIds(new Selection(range, null, List.of()), snapshot);
      for (IdList remaining = selectIds(ids, scope); !remaining.isEmpty(); ) {
        remaining = sendPage(remaining);
      }
      range = ids.isEmpty() ? range : range.intersect(IdRange.above(ids.getLast()));
    } while (ids.size() == EXPORT_PAGE_SIZE);
    encoder.flush();
  }

  private IdList findIds(Selection selection, long readSnapshot) {
    return execute(
            new Subquery.Find(selection, Order.IDENTITY_ASCENDING, EXPORT_PAGE_SIZE, List.of()),
            readSnapshot)
        .ids();
  }

  private IdList selectIds(IdList ids, ExportScope scope) {
    Shard child = new Shard(shard.index(), shard.source(), scope.childNumber());
    IdList own =
        child.number() == shard.number()
            ? ids
            : ids.select(index -> child.inheritsId(ids.get(index)));
    if (!scope.isAddedOnly() || own.isEmpty()) {
      return own;
    }
    IdList earlier = findIds(new Selection(IdRange.ALL, own, List.of()), snapshot - 1);
    return own.select(index -> !earlier.contains(own.get(index)));
  }

  /** Sends documents up to the first that one fetch did not hold whole, and returns the rest. */
  private IdList sendPage(IdList ids) {
    FetchResult result =
        execute(new Subquery.Fetch(ids, projections, null, EXPORT_FETCH_BYTES), snapshot);
    for (int documentIndex = 0; documentIndex < result.getIds().size(); documentIndex++) {
      DocumentId id = result.getIds().get(documentIndex);
      encoder.beginDocument(id);
      boolean isContinued = false;
      for (int i = 0; i < projections.size(); i++) {
        isContinued |= sendBlock(id, result, documentIndex, i);
      }
      if (isContinued) {
        return ids.within(IdRange.above(id));
      }
    }
    return IdList.EMPTY;
  }

  /** Returns whether the block needed further fetches. */
  private boolean sendBlock(
      DocumentId id, FetchResult first, int documentIndex, int projectionIndex) {
    RowProjection projection = projections.get(projectionIndex);
    List<Row> rows = first.readRows(documentIndex, projectionIndex, projection);
    int totalCount = first.getTotalCount(documentIndex, projectionIndex);
    for (boolean isContinued = false; ; isContinued = true) {
      rows.forEach(row -> encoder.writeRow(projection.getFragment().index(), row));
      if (rows.size() >= totalCount) {
        return isContinued;
      }
      Object afterKey = rows.isEmpty() ? null : rows.getLast().getKey();
      FetchResult next =
          execute(
              new Subquery.Fetch(
                  IdList.of(id), List.of(projection), afterKey, EXPORT_FETCH_BYTES / 4),
              snapshot);
      rows = next.readRows(0, 0, projection);
      totalCount = next.getTotalCount(0, 0);
    }
  }

  private <R> R execute(Subquery<R> subquery, long readSnapshot) {
    return storage.call(
        current -> {
          if (current != data) {
            throw new DocfedException(
                ErrorCode.SOURCE_UNREACHABLE, "the store of " + shard + " was reopened");
          }
          return data.versions.executeWithHiddenRows(subquery, readSnapshot, deadline);
        });
  }
}
