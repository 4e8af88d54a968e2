package io.docfed.source.node.baseline;

import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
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
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.node.storage.ShardData;
import io.docfed.source.node.storage.ShardStorage;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.version.JournalUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives adopted headers the versions that their documents have. While a header's source is
 * read-only, the other fragments can be amended, and only the commit log knows the version. A
 * rebaseline may have changed any header, so it gives all of them a new version.
 */
public final class AdoptedVersions {
  private static final String JOURNAL_KEY = "adopted-versions";
  private static final long MAX_ADOPTED_VERSION = 1;
  private static final int PAGE_SIZE = 16_384;
  private static final int MAX_FETCH_BYTES = 4 << 20;

  private final Federation federation;
  private final Shard shard;
  private final CommitLog log;
  private final ShardStorage storage;

  /** Every later amendment writes its header. */
  private @Nullable Snapshot managedSnapshot;

  public AdoptedVersions(Federation federation, Shard shard, CommitLog log, ShardStorage storage) {
    this.federation = federation;
    this.shard = shard;
    this.log = log;
    this.storage = storage;
  }

  /** Returns whether the shard holds headers whose versions another source's commit can raise. */
  public static boolean isNeeded(Federation federation, Source source) {
    return !source.readOnly()
        && source.store().getProperties().hasExternalDatabase()
        && federation.getRootGroup().sources().contains(source);
  }

  /**
   * Copies the versions once for each database, on the thread that applies commits. Returns false
   * if the store must apply more commits first.
   */
  public boolean tryCopy(Deadline deadline) {
    if (!isNeeded(federation, shard.source())) {
      return true;
    }
    Snapshot snapshot = managedSnapshot == null ? log.readSnapshot(deadline) : managedSnapshot;
    managedSnapshot = snapshot;
    if (storage.call(data -> data.versions.getPosition()) < snapshot.getLastCommit(shard)) {
      return false;
    }
    if (storage.call(data -> data.readJournalText(JOURNAL_KEY) == null)) {
      // Commit 1 cannot raise a version.
      if (federation.getShards().stream()
          .anyMatch(
              other ->
                  !other.source().equals(shard.source())
                      && snapshot.getLastCommit(other) > MAX_ADOPTED_VERSION)) {
        storage.run(data -> copyVersions(data, snapshot.number(), deadline));
      }
      storage.run(
          data ->
              data.versions.writeJournal(
                  new JournalUpdate(Map.of(JOURNAL_KEY, new byte[0]), List.of())));
    }

    return true;
  }

  /** Raises every lower version to {@code version}. The snapshots below it expire. */
  public void raiseVersions(ShardData data, long version, Deadline deadline) {
    if (isNeeded(federation, shard.source())) {
      replaceVersions(
          data,
          version - 1,
          ids -> LongStream.generate(() -> version).limit(ids.size()).toArray(),
          deadline);
    }
  }

  private void copyVersions(ShardData data, long snapshot, Deadline deadline) {
    replaceVersions(
        data, MAX_ADOPTED_VERSION, ids -> log.readVersions(ids, snapshot, deadline), deadline);
  }

  /** Replaces each version up to maxVersion by the result of newVersions, if that is above it. */
  private void replaceVersions(
      ShardData data, long maxVersion, Function<IdList, long[]> newVersions, Deadline deadline) {
    Fragment header = federation.getSchema().getHeader();
    for (IdRange range = IdRange.ALL; ; ) {
      FindResult page =
          data.store.find(
              new Subquery.Find(
                  Selection.of(Atom.of(header)).withRange(range),
                  Order.IDENTITY_ASCENDING,
                  PAGE_SIZE,
                  List.of(new Output.HeaderValue(Schema.VERSION_FIELD))),
              ReadOptions.createLatest(deadline));
      if (page.ids().isEmpty()) {
        return;
      }
      IdList adoptedIds =
          page.ids().select(i -> page.columns().getFirst().getLong(i) <= maxVersion);
      long[] versions = adoptedIds.isEmpty() ? new long[0] : newVersions.apply(adoptedIds);
      for (IdList pending = adoptedIds.select(i -> versions[i] > maxVersion);
          !pending.isEmpty(); ) {
        pending = writeVersions(data, pending, id -> versions[adoptedIds.indexOf(id)], deadline);
      }
      range = IdRange.above(page.ids().getLast());
    }
  }

  /** Returns the ids whose headers did not fit into this write. */
  private IdList writeVersions(
      ShardData data, IdList ids, ToLongFunction<DocumentId> versions, Deadline deadline) {
    FragmentView view = shard.source().getView(federation.getSchema().getHeader());
    RowProjection projection = RowProjection.of(view.fragment(), view.fields());
    FetchResult headers =
        data.store.fetch(
            new Subquery.Fetch(ids, List.of(projection), null, MAX_FETCH_BYTES),
            ReadOptions.createLatest(deadline));
    List<DocumentChange> changes = new ArrayList<>();
    long maxVersion = 0;
    for (int index = 0; index < headers.getIds().size(); index++) {
      DocumentId id = headers.getIds().get(index);
      for (Row before : headers.readRows(index, 0, projection)) {
        long version = versions.applyAsLong(id);
        Row after = before.with(Schema.VERSION_FIELD, version);
        changes.add(
            new DocumentChange(id, List.of(new RowChange(Schema.HEADER_INDEX, before, after))));
        maxVersion = Math.max(maxVersion, version);
      }
    }
    data.versions.applyWithoutCommit(changes, maxVersion);
    return headers.getIds().select(i -> headers.getRowCount(i, 0) < headers.getTotalCount(i, 0));
  }
}
