package io.docfed.mediator.amendment;

import io.docfed.commitlog.CommitLog;
import io.docfed.mediator.fetch.ResultVersions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.SourceCosts;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import io.docfed.source.client.SourceClient.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Fills in {@code _version} for the headers of read-only sources. Those cannot store it, but the
 * other fragments of their documents can be amended, so it comes from the commit log. So it does in
 * a federation with a live source, where a commit need not change the header's shard.
 */
public final class VersionOverlay implements SourceClient {
  private final SourceClient sources;
  private final CommitLog log;
  private final List<Shard> writableShards;
  private final boolean hasLiveSource;

  private VersionOverlay(
      SourceClient sources, CommitLog log, List<Shard> writableShards, boolean hasLiveSource) {
    this.hasLiveSource = hasLiveSource;
    this.sources = sources;
    this.log = log;
    this.writableShards = writableShards;
  }

  /** Returns {@code sources} itself if each header's stored version is always its document's. */
  public static SourceClient wrap(Federation federation, SourceClient sources, CommitLog log) {
    List<Shard> writableShards =
        federation.getShards().stream().filter(shard -> !shard.source().readOnly()).toList();
    boolean hasLiveSource = !federation.listLiveSources().isEmpty();
    return hasLiveSource
            || (!writableShards.isEmpty()
                && federation.getRootGroup().sources().stream().anyMatch(Source::readOnly))
        ? new VersionOverlay(sources, log, writableShards, hasLiveSource)
        : sources;
  }

  @Override
  public SourceCosts getCosts(Source source) {
    return sources.getCosts(source);
  }

  @Override
  public boolean isReachable(Shard shard) {
    return sources.isReachable(shard);
  }

  @Override
  public <R> CompletableFuture<Response<R>> send(
      Shard shard, Subquery<R> subquery, CallOptions options) {
    CompletableFuture<Response<R>> call = sources.send(shard, subquery, options);

    if (!Subquery.readsVersion(subquery)
        || !((hasLiveSource && !options.keepsStoredVersion()) || shard.source().readOnly())
        || writableShards.stream()
            .allMatch(other -> options.snapshot().getLastCommit(other) == 0)) {
      return call;
    }
    CompletableFuture<Response<R>> patched =
        call.thenApplyAsync(
            response ->
                new Response<>(
                    patchResult(subquery, response.result(), options),
                    response.byteCount(),
                    response.serviceNanos(),
                    response.idConflicts()),
            Thread::startVirtualThread);
    CompletableFuture<?> _ = patched.whenComplete((_, _) -> call.cancel(false));
    return patched;
  }

  private <R> R patchResult(Subquery<R> subquery, R result, CallOptions options) {
    long[] versions =
        readVersions(
            result instanceof FindResult found ? found.ids() : ((FetchResult) result).getIds(),
            options);
    return ResultVersions.replaceVersions(
        subquery,
        result,
        (index, stored) -> hasLiveSource ? Math.max(stored, versions[index]) : versions[index]);
  }

  private long[] readVersions(IdList ids, CallOptions options) {
    return ids.isEmpty()
        ? new long[0]
        : log.readVersions(ids, options.snapshot().number(), options.deadline());
  }
}
