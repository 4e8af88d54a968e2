package io.docfed.view.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.ChangePart;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.Decision;
import io.docfed.commitlog.DocumentWrite;
import io.docfed.commitlog.LogHead;
import io.docfed.commitlog.ShardChange;
import io.docfed.commitlog.TransactionRequest;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.client.SourceClient;
import io.docfed.source.node.read.CapabilityCheck;
import io.docfed.source.store.BulkLoad;
import io.docfed.source.store.Store;
import io.docfed.source.version.JournalUpdate;
import io.docfed.source.version.VersionedStore;
import io.docfed.store.embedded.EmbeddedStoreProvider;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A commit log and real versioned stores in this process, with the whole documents of every
 * snapshot as the reference. The stores enforce their capabilities and the log's horizon.
 */
final class SimulatedSources implements SourceClient, AutoCloseable {
  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();
  private static final int ROWS_PER_CHUNK = 1000;

  /** A test may replace it with one that has the same shards. */
  volatile Federation federation;

  final CommitLog log;
  final Set<String> stoppedSources = ConcurrentHashMap.newKeySet();
  final AtomicLong fetchedIdCount = new AtomicLong();

  /** Calls for which this holds fail as if their source were down. */
  volatile Predicate<Subquery<?>> isRefused = _ -> false;

  /** The sources whose rows an amendment leaves as they are, as if it did not know them. */
  final Set<String> unamendedSources = ConcurrentHashMap.newKeySet();

  private final AtomicLong clockMillis = new AtomicLong();
  private final List<Store> stores = new ArrayList<>();
  private final List<VersionedStore> versions = new ArrayList<>();
  private final NavigableMap<Long, SortedMap<DocumentId, Document>> documentsBySnapshot =
      new ConcurrentSkipListMap<>(Map.of(0L, new TreeMap<>()));
  private final Random random = new Random(1);

  SimulatedSources(Federation federation, Path directory) {
    this.federation = federation;
    log = InMemoryCommitLogs.create(federation, clockMillis::get);
    for (Shard shard : federation.getShards()) {
      stores.add(
          new EmbeddedStoreProvider()
              .open(federation.getSchema(), shard, directory.resolve(shard.getName()), false));
      versions.add(new VersionedStore(shard.source(), stores.getLast(), false));
    }
  }

  @Override
  public <R> CompletableFuture<Response<R>> send(
      Shard shard, Subquery<R> subquery, CallOptions options) {
    try {
      if (stoppedSources.contains(shard.source().name()) || isRefused.test(subquery)) {
        throw new DocfedException(ErrorCode.SOURCE_UNREACHABLE, shard + " is stopped");
      }
      new CapabilityCheck(shard.source()).checkSubquery(subquery);
      if (subquery instanceof Subquery.Fetch fetch) {
        fetchedIdCount.addAndGet(fetch.ids().size());
      }
      synchronized (this) {
        return CompletableFuture.completedFuture(
            new Response<>(
                versions
                    .get(shard.index())
                    .execute(subquery, options.snapshot().number(), options.deadline()),
                0));
      }
    } catch (DocfedException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  SortedMap<DocumentId, Document> getDocuments(long snapshot) {
    return requireNonNull(documentsBySnapshot.floorEntry(snapshot)).getValue();
  }

  SortedMap<DocumentId, Document> getDocuments() {
    return getDocuments(Long.MAX_VALUE);
  }

  Snapshot readSnapshot() {
    return log.readSnapshot(NO_DEADLINE);
  }

  /** Imports without a list of ids. */
  void importDocuments(List<Document> documents) {
    importDocuments(UUID.randomUUID().toString(), documents);
  }

  synchronized void importDocuments(String importId, List<Document> documents) {

    Map<String, byte[]> manifests = new HashMap<>();
    federation.getShards().forEach(shard -> manifests.put(shard.getName(), new byte[0]));
    IdRange bounds = IdList.copyOf(Lists.transform(documents, Document::id)).getRange();
    long number =
        log.commitImport(
            importId, readSnapshot().number(), manifests, bounds, _ -> false, NO_DEADLINE);
    SortedMap<DocumentId, Document> next = new TreeMap<>(getDocuments());
    documents.forEach(document -> next.put(document.id(), withVersion(document, number)));
    for (Shard shard : federation.getShards()) {
      try (BulkLoad load = stores.get(shard.index()).beginLoad(importId)) {
        documents.stream()
            .filter(document -> shard.covers(document.id()))
            .forEach(document -> load.add(shard.source().select(withVersion(document, number))));
        load.finish();
      }
      versions.get(shard.index()).attachImport(number, importId, JournalUpdate.NONE);
    }
    documentsBySnapshot.put(number, next);
  }

  /** Creates, replaces or, if it is null, drops the document. Shards come in a random order. */
  @CanIgnoreReturnValue
  long amendDocument(DocumentId id, @Nullable Document document) {
    return amendDocuments(Map.of(id, Optional.ofNullable(document)));
  }

  /** Like {@link #amendDocument}, for several documents in one transaction. */
  synchronized long amendDocuments(Map<DocumentId, Optional<Document>> documents) {
    LogHead head = log.readHead(NO_DEADLINE);
    long number = head.snapshot().number() + 1;
    String amendmentId = UUID.randomUUID().toString();
    SortedMap<DocumentId, Document> next = new TreeMap<>(getDocuments());
    Map<Integer, List<DocumentChange>> changesByShard = new HashMap<>();
    List<DocumentWrite> writes = new ArrayList<>();
    for (DocumentId id : new TreeMap<>(documents).keySet()) {
      Document before = next.get(id);
      Document after =
          documents.get(id).map(document -> withVersion(document, number)).orElse(null);
      List<Source> sources = new ArrayList<>(federation.getSources());
      Collections.shuffle(sources, random);
      List<ChangePart> parts = new ArrayList<>();
      for (Source source : sources) {
        Shard shard = federation.getShard(source, id);
        List<RowChange> changes =
            unamendedSources.contains(source.name())
                ? List.of()
                : listChanges(source, before, after);
        parts.addAll(encodeParts(shard, new DocumentChange(id, changes), number - 1));
        List<DocumentChange> shardChanges =
            changesByShard.computeIfAbsent(shard.index(), _ -> new ArrayList<>());
        if (!changes.isEmpty()) {
          shardChanges.add(new DocumentChange(id, changes));
        }
      }
      next.compute(id, (_, _) -> after);
      AmendmentInfo.Kind kind =
          before == null
              ? AmendmentInfo.Kind.CREATE
              : after == null ? AmendmentInfo.Kind.DROP : AmendmentInfo.Kind.UPDATE;
      writes.add(
          new DocumentWrite(
              id, new AmendmentInfo(amendmentId, HashCode.fromInt(1), kind, "test", null), parts));
    }
    changesByShard.forEach((index, changes) -> versions.get(index).apply(number, changes));
    documentsBySnapshot.put(number, next);
    TransactionRequest request = new TransactionRequest(number - 1, head.epoch(), writes);
    assertThat(log.commitTransaction(request, NO_DEADLINE))
        .isEqualTo(new Decision.Accepted(number));
    return number;
  }

  private List<ChangePart> encodeParts(Shard shard, DocumentChange change, long readSnapshot) {
    List<ChangePart> parts = new ArrayList<>();
    for (List<RowChange> chunk : Lists.partition(change.rows(), ROWS_PER_CHUNK)) {
      ShardChange part = new ShardChange(shard.getName(), new DocumentChange(change.id(), chunk));
      parts.add(
          change.rows().size() > ROWS_PER_CHUNK
              ? log.uploadChunk(readSnapshot, part, NO_DEADLINE)
              : ChangePart.encode(part));
    }
    return parts;
  }

  private List<RowChange> listChanges(
      Source source, @Nullable Document before, @Nullable Document after) {
    List<RowChange> changes = new ArrayList<>();
    for (FragmentView view : source.views()) {
      Map<Object, Row> oldRows = indexRows(source, before, view.fragment());
      Map<Object, Row> newRows = indexRows(source, after, view.fragment());
      for (Object key : Sets.union(oldRows.keySet(), newRows.keySet())) {
        if (!Objects.equals(oldRows.get(key), newRows.get(key))) {
          changes.add(new RowChange(view.fragment().index(), oldRows.get(key), newRows.get(key)));
        }
      }
    }
    return changes;
  }

  private static Map<Object, Row> indexRows(
      Source source, @Nullable Document document, Fragment fragment) {
    return document == null
        ? Map.of()
        : Maps.uniqueIndex(
            source.select(document).getRows(fragment),
            row -> fragment.isHeader() ? "" : row.getKey());
  }

  private static Document withVersion(Document document, long version) {
    List<List<Row>> rows = new ArrayList<>(document.rowsByFragment());
    rows.set(
        Schema.HEADER_INDEX, List.of(document.getHeader().with(Schema.VERSION_FIELD, version)));
    return new Document(document.id(), rows);
  }

  /** Moves the horizon to the current snapshot. */
  synchronized void expireSnapshots() {
    for (int i = 0; i < 2; i++) {
      clockMillis.addAndGet(CommitLog.SNAPSHOT_RETENTION.multipliedBy(2).toMillis());
      log.putMetadata("tick", new byte[0], NO_DEADLINE);
    }
    long horizon = log.readHead(NO_DEADLINE).horizon();
    assertThat(horizon).isEqualTo(readSnapshot().number());
    versions.forEach(store -> store.expire(horizon));
  }

  @Override
  public void close() {
    stores.forEach(Store::close);
  }
}
