package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.CommitPage;
import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.change.WriteRule;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.model.value.Values;
import io.docfed.source.client.ShardImport;
import io.docfed.source.client.ShardWriter;
import io.docfed.source.client.SourceClient;
import io.docfed.source.client.SourceClient.Response;
import io.docfed.source.wire.OwnerCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sources that answer fetches by replaying the log up to the snapshot. The replay checks that each
 * change's before row is the row that the shard holds, and that its shard had prepared.
 */
final class ReplayingSources implements SourceClient, ShardWriter {
  private record RowId(String shardName, DocumentId id, int fragmentIndex) {}

  private record Version(long number, Row row) {}

  final Set<String> unreachable = ConcurrentHashMap.newKeySet();

  /** By unreachable source: its fetches fail only once the test completes this. */
  final Map<String, CompletableFuture<Void>> delays = new ConcurrentHashMap<>();

  /** By source: its fetches succeed only once the test completes this. */
  final Map<String, CompletableFuture<Void>> responseGates = new ConcurrentHashMap<>();

  final List<String> queriedSources = new CopyOnWriteArrayList<>();
  final List<Deadline> leases = new CopyOnWriteArrayList<>();
  final List<Deadline> uploadDeadlines = new CopyOnWriteArrayList<>();
  final AtomicLong fetchedRowCount = new AtomicLong();
  final AtomicInteger largestPrepareRowCount = new AtomicInteger();

  /** If set, every prepare and every dry run fails with it. */
  volatile DocfedException refusal;

  /** If set, every prepare of a large amendment fails with it. */
  volatile DocfedException uploadRefusal;

  private final CommitLog log;
  private final Set<String> prepared = ConcurrentHashMap.newKeySet();
  private final Map<RowId, NavigableMap<Object, List<Version>>> versions = new HashMap<>();
  private LogPosition position = LogPosition.START;

  ReplayingSources(CommitLog log) {
    this.log = log;
  }

  @Override
  @SuppressWarnings("unchecked")
  public synchronized <R> CompletableFuture<Response<R>> send(
      Shard shard, Subquery<R> subquery, CallOptions options) {
    if (unreachable.contains(shard.source().name())) {
      CompletableFuture<Void> delay = delays.get(shard.source().name());
      return delay == null
          ? failUnreachable(shard)
          : delay.thenCompose(_ -> failUnreachable(shard));
    }
    queriedSources.add(shard.source().name());
    if (subquery instanceof Subquery.Find) {
      return CompletableFuture.completedFuture(
          new Response<>((R) findLargestId(shard, options.snapshot()), 0));
    }
    Subquery.Fetch fetch = (Subquery.Fetch) subquery;
    DocumentId id = fetch.ids().getFirst();
    FetchResult.Builder result = new FetchResult.Builder(fetch);
    result.addDocument(id);
    for (RowProjection projection : fetch.projections()) {
      if (!options.includesHiddenRows()) {
        assertThat(projection.atom().filters())
            .as("filters that a source need not accept")
            .isEmpty();
      }
      long snapshot = options.snapshot().number();
      result.addBlock(
          projection,
          Iterables.filter(
              readRows(shard, id, projection.getFragment(), fetch.afterKey(), snapshot),
              row ->
                  projection.atom().matches(row)
                      && (options.includesHiddenRows()
                          || shard.source().getView(projection.getFragment()).selects(row))));
    }
    FetchResult built = result.build();
    fetchedRowCount.addAndGet(built.getRowCount(0, 0));
    return responseGates
        .getOrDefault(shard.source().name(), CompletableFuture.completedFuture(null))
        .thenApply(_ -> new Response<>((R) built, 0));
  }

  private FindResult findLargestId(Shard shard, Snapshot snapshot) {
    applyCommits(snapshot.number());
    Fragment header = shard.source().views().getFirst().fragment();
    List<DocumentId> ids =
        List.copyOf(versions.keySet()).stream()
            .map(RowId::id)
            .distinct()
            .filter(id -> readRows(shard, id, header, null, snapshot.number()).iterator().hasNext())
            .toList();
    return new FindResult(IdList.copyOf(ids).limit(1, true), List.of());
  }

  private void applyCommits(long snapshot) {
    while (position.number() < snapshot) {
      CommitPage page = log.readCommits(null, position, Deadline.createUnlimited());
      page.listAmendments().forEach(this::applyCommit);
      position = page.position();
    }
  }

  synchronized Iterable<Row> readRows(
      Shard shard, DocumentId id, Fragment fragment, Object afterKey, long snapshot) {
    applyCommits(snapshot);
    NavigableMap<Object, List<Version>> rows =
        getRows(new RowId(shard.getName(), id, fragment.index()));
    return () ->
        (afterKey == null ? rows : rows.tailMap(afterKey, false))
            .values().stream()
                .map(own -> findRow(own, snapshot))
                .filter(Objects::nonNull)
                .iterator();
  }

  /** Adds a row to a read-only source, as its owner would. */
  synchronized void publishRow(Shard shard, DocumentId id, Fragment fragment, Row row) {
    getRows(new RowId(shard.getName(), id, fragment.index()))
        .put(
            fragment.isHeader() ? "" : row.getKey(), new ArrayList<>(List.of(new Version(0, row))));
  }

  private void applyCommit(Commit.Amendment commit) {
    for (ShardChange change : commit.changes()) {
      assertThat(prepared).contains(change.shardName() + "/" + commit.documentId());
      for (RowChange row : change.change().rows()) {
        List<Version> own =
            getRows(new RowId(change.shardName(), commit.documentId(), row.fragmentIndex()))
                .computeIfAbsent(
                    row.fragmentIndex() == 0 ? "" : row.getKey(), _ -> new ArrayList<>());
        assertThat(row.before()).isEqualTo(findRow(own, commit.getNumber()));
        own.add(new Version(commit.getNumber(), row.after()));
      }
    }
  }

  private NavigableMap<Object, List<Version>> getRows(RowId rowId) {
    return versions.computeIfAbsent(rowId, _ -> new TreeMap<>(Values::compare));
  }

  private static Row findRow(List<Version> own, long snapshot) {
    for (Version version : own.reversed()) {
      if (version.number() <= snapshot) {
        return version.row();
      }
    }
    return null;
  }

  @Override
  public CompletableFuture<Void> prepare(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
    if (unreachable.contains(shard.source().name())) {
      return failUnreachable(shard);
    }
    for (DocumentChange change : changes) {
      prepared.add(shard.getName() + "/" + change.id());
      largestPrepareRowCount.accumulateAndGet(change.rows().size(), Math::max);
    }
    return answerWrite();
  }

  @Override
  public CompletableFuture<Void> checkChanges(
      Shard shard, List<DocumentChange> changes, Snapshot snapshot, Deadline deadline) {
    return unreachable.contains(shard.source().name()) ? failUnreachable(shard) : answerWrite();
  }

  @Override
  public CompletableFuture<List<UnmappedData>> listAffectedData(
      Shard shard,
      DocumentChange change,
      @Nullable HashCode moveHash,
      Snapshot snapshot,
      Deadline deadline) {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public CompletableFuture<DocumentChange> computeValues(
      Shard shard, DocumentChange change, Snapshot snapshot, Deadline deadline) {
    return CompletableFuture.completedFuture(change);
  }

  @Override
  public CompletableFuture<List<WriteRule>> listWriteRules(
      Shard shard, Snapshot snapshot, Deadline deadline) {
    return CompletableFuture.completedFuture(List.of());
  }

  private CompletableFuture<Void> answerWrite() {
    return refusal == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(refusal);
  }

  @Override
  public CompletableFuture<Void> prepareUploaded(
      Shard shard, DocumentId id, List<ChangePart> parts, Snapshot snapshot, Deadline deadline) {
    uploadDeadlines.add(deadline);
    if (uploadRefusal != null) {
      return CompletableFuture.failedFuture(uploadRefusal);
    }
    return prepare(
        shard, Lists.transform(parts, part -> log.readChange(part, deadline)), snapshot, deadline);
  }

  @Override
  public void leaseUploaded(Shard shard, DocumentId id, Deadline lease) {
    leases.add(lease);
  }

  private static <T> CompletableFuture<T> failUnreachable(Shard shard) {
    return CompletableFuture.failedFuture(
        DocfedException.createSourceUnreachable(List.of(shard.source().name()), "stopped"));
  }

  @Override
  public <R> CompletableFuture<R> callOwnerDatabase(
      Source source, OwnerCall<R> call, Deadline deadline) {
    throw new AssertionError("the federation has no live source, but " + source + " got " + call);
  }

  @Override
  public ShardImport beginImport(Shard shard, String importId, Deadline deadline) {
    throw new AssertionError("amendments do not import");
  }
}
