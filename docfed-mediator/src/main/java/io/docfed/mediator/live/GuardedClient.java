package io.docfed.mediator.live;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.commitlog.capture.UnlistedRows;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.SourceCosts;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Fails an amendment's reads of a mirror that is stale, or lacks a row of the document. */
record GuardedClient(LiveSources live, SourceClient client, boolean allowsSharedIds)
    implements SourceClient {
  @Override
  public <R> CompletableFuture<Response<R>> send(
      Shard shard, Subquery<R> subquery, CallOptions options) {
    try {
      if (shard.source().isLive()) {
        checkMirror(
            shard.source(),
            subquery instanceof Subquery.Fetch fetch ? fetch.ids() : IdList.EMPTY,
            options.deadline());
      }
    } catch (DocfedException e) {
      return CompletableFuture.failedFuture(e);
    }
    return client.send(shard, subquery, options);
  }

  /** The heads are those of the amendment's snapshot, or a little newer. */
  private void checkMirror(Source source, IdList ids, Deadline deadline) {
    MirrorHeads heads = live.getKnownHeads();
    MirrorCondition condition = live.getCondition(source, heads.getHead(source.name()), deadline);
    String problem =
        condition.isAvailable()
            ? LiveSources.findStaleness(source, heads)
            : GuardedReader.NOT_LOADED;
    if (problem != null) {
      throw LiveSources.createStaleError(Map.of(source.name(), problem));
    }
    for (Source other : live.getSources()) {
      MirrorCondition otherCondition =
          live.getCondition(other, heads.getHead(other.name()), deadline);
      for (UnlistedRows rows : otherCondition.unlistedRows()) {
        boolean mayShareIds =
            rows.hasSharedIds() && live.getFederation().getRootGroup().sources().contains(other);
        if ((other.equals(source) || (mayShareIds && !allowsSharedIds))
            && Iterables.any(ids, rows::mayHaveId)) {
          throw new InvalidRowException(
              InvalidRowCheck.describeUnlistedProblem(other, otherCondition));
        }
      }
      for (InvalidRow row : otherCondition.invalidRows()) {
        DocumentId id = row.key().id();
        if (id != null
            && ids.contains(id)
            && (row.hasSharedId() ? !allowsSharedIds : other.equals(source))) {
          throw InvalidRowCheck.createError(row);
        }
      }
    }
  }

  @Override
  public boolean isReachable(Shard shard) {
    return client.isReachable(shard);
  }

  @Override
  public SourceCosts getCosts(Source source) {
    return client.getCosts(source);
  }
}
