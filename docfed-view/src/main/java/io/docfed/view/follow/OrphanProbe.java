package io.docfed.view.follow;

import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitPage;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import io.docfed.view.build.ViewEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the creations that join no earlier rows of their id, so that their commits list the whole
 * document. Any other creation opens a gap, during which each search calls every partition.
 */
final class OrphanProbe {
  /** Searches wait for the follower meanwhile. */
  private static final Duration TIMEOUT = Duration.ofMillis(25);

  private final ViewEnvironment environment;
  private final List<Shard> probedShards;
  private final boolean isEnabled;

  OrphanProbe(ViewEnvironment environment) {
    this.environment = environment;
    Federation federation = environment.federation();
    probedShards =
        federation.getShards().stream()
            .filter(
                shard -> !shard.source().readOnly() && federation.mayHoldOrphanRows(shard.source()))
            .toList();
    isEnabled =
        !probedShards.isEmpty()
            && probedShards.stream()
                .allMatch(shard -> shard.source().store().getProperties().isInProcess());
  }

  /**
   * Returns the commit numbers of some such creations, by id.
   *
   * @param startNumber the position that the page follows
   */
  Map<DocumentId, Long> findCompleteCreations(CommitPage page, long startNumber) {
    Map<DocumentId, Long> numbersById = isEnabled ? listFirstCreations(page) : Map.of();
    if (numbersById.isEmpty()
        || !probedShards.stream().allMatch(environment.sources()::isReachable)) {
      return Map.of();
    }
    try {
      findStoredIds(IdList.copyOf(numbersById.keySet()), startNumber).forEach(numbersById::remove);
      return numbersById;
    } catch (DocfedException _) {
      return Map.of();
    }
  }

  /** Returns the creations of the ids that no earlier commit of the page may have changed. */
  private static Map<DocumentId, Long> listFirstCreations(CommitPage page) {
    Map<DocumentId, Long> numbersById = new HashMap<>();
    Set<DocumentId> changedIds = new HashSet<>();
    for (Commit commit : page.commits()) {
      if (commit.amendments().isEmpty()) {
        break;
      }
      for (Commit.Amendment amendment : commit.amendments()) {
        if (changedIds.add(amendment.documentId())
            && DocumentUpdate.Kind.of(amendment) == DocumentUpdate.Kind.CREATION) {
          numbersById.put(amendment.documentId(), commit.getNumber());
        }
      }
    }
    return numbersById;
  }

  private IdList findStoredIds(IdList ids, long number) {
    Deadline deadline = Deadline.after(TIMEOUT);
    SourceClient.CallOptions options =
        new SourceClient.CallOptions(
                environment.log().resolveSnapshot(number, deadline), deadline, false, 0)
            .withHiddenRows();
    List<CompletableFuture<SourceClient.Response<FindResult>>> calls = new ArrayList<>();
    for (Shard shard : probedShards) {
      for (IdList part :
          shard.selectIds(ids).partition(shard.source().capabilities().maxBoundIds())) {
        Subquery.Find find =
            new Subquery.Find(
                Selection.of().withIds(part), Order.IDENTITY_ASCENDING, part.size(), List.of());
        calls.add(environment.sources().send(shard, find, options));
      }
    }
    return IdList.unionAll(
        calls.stream().map(call -> deadline.await(call).result().ids()).toList());
  }
}
