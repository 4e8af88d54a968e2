package io.docfed.source.node.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.Commit;
import io.docfed.commitlog.CommitLog;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.InitialRows;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.node.baseline.AdoptionCommits;
import io.docfed.source.node.lifecycle.ReplicaContext;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.wire.SourceViews;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the checksums that earlier formats left out of the log, once for each external shard. No
 * replica is ready before that, and a store passes those commits only with the same values.
 *
 * <p>The copies and backups of format 1 omit the items without a header, which a later create makes
 * visible. So the keys of all items are recorded. Format 1 also adopted appended fields and
 * replaced rows without a commit.
 */
public final class UpgradeRecord {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeRecord.class);

  /** Precedes a shard's name. The value is the byte 0 if format 2 has recorded the shard. */
  private static final String MARKER_PREFIX = "upgraded-adoption/";

  private static final byte RECORDED_MARKER = 3;

  /** Precedes a shard's name in the key of the first ids whose items had no header. */
  private static final String HEADERLESS_IDS_PREFIX = "headerless-items/";

  private static final String ITEM_KEYS_NAME = "item-keys";
  private static final int MAX_LISTED_ID_COUNT = 20;
  private static final int PAGE_SIZE = 4096;

  private final ReplicaContext context;
  private final AdoptionCommits commits;
  private final Shard shard;
  private final CommitLog log;
  private final Deadline lifetime;
  private boolean hasFenced;

  UpgradeRecord(ReplicaContext context, AdoptionCommits commits) {
    this.context = context;
    this.commits = commits;
    shard = context.shard();
    log = context.log();
    lifetime = context.lifetime();
  }

  /** Notes that the log has a checksum of all of the shard's rows. */
  public static void markRecorded(Shard shard, CommitLog log, Deadline deadline) {
    log.putMetadata(MARKER_PREFIX + shard.getName(), new byte[] {RECORDED_MARKER}, deadline);
  }

  /**
   * Returns whether an earlier release has adopted the shard, and nothing has recorded it since.
   */
  boolean isPending(Map<String, byte[]> metadata) {
    byte[] marker = metadata.get(MARKER_PREFIX + shard.getName());
    return metadata.containsKey(InitialRows.formatKey(shard, 1))
        && (marker == null || marker[0] != RECORDED_MARKER);
  }

  /** Commits the checksums, unless the store lacks a commit. */
  void tryRecordValues(Map<String, byte[]> metadata) {
    SourceViews views = findUpgradedViews(metadata);
    if (!tryRecordItemKeys(views, metadata) || !tryRecordAdoptedValues(views, metadata)) {
      return;
    }
    markRecorded(shard, log, lifetime);
  }

  /** Returns the views that were in effect at the upgrade. */
  private SourceViews findUpgradedViews(Map<String, byte[]> metadata) {
    return SourceRecords.listViews(context.storage().getSchema(), shard.source(), metadata).stream()
        .reduce((left, right) -> left.coversViews(right) ? left : right)
        .orElse(
            Iterables.getFirst(
                context.state().getHistory().listEarlierViews(), SourceViews.of(shard.source())));
  }

  static boolean holdsHeaderAndItems(List<FragmentView> views) {
    return views.size() > 1 && views.getFirst().fragment().isHeader();
  }

  private boolean tryRecordItemKeys(SourceViews views, Map<String, byte[]> metadata) {
    if (!holdsHeaderAndItems(views.views())
        || AdoptionCommits.isRecorded(shard, ITEM_KEYS_NAME, metadata)) {
      return true;
    }
    if (!isStoreCurrent()) {
      return false;
    }
    List<DocumentId> ids =
        views.views().stream()
            .skip(1)
            .flatMap(
                view ->
                    context.storage().call(data -> listHeaderlessIds(data.store, view)).stream())
            .distinct()
            .sorted()
            .limit(MAX_LISTED_ID_COUNT)
            .toList();
    if (!ids.isEmpty()) {
      log.putMetadata(
          HEADERLESS_IDS_PREFIX + shard.getName(), ids.toString().getBytes(UTF_8), lifetime);
    }
    List<Field> keyFields =
        views.views().stream().skip(1).map(view -> view.fragment().getKeyField()).toList();
    commitValues(ITEM_KEYS_NAME, keyFields, views);
    return true;
  }

  private boolean tryRecordAdoptedValues(SourceViews views, Map<String, byte[]> metadata) {
    if (metadata.containsKey(MARKER_PREFIX + shard.getName())) {
      return true;
    }
    boolean hasReplacedRows = metadata.containsKey(InitialRows.formatKey(shard, 2));
    List<List<Field>> earlierFields =
        commits.listEarlierViews(metadata).stream().map(AdoptionCommits::listFields).toList();
    List<Field> fields =
        AdoptionCommits.listFields(views.views()).stream()
            .filter(
                field ->
                    hasReplacedRows
                        || earlierFields.stream().anyMatch(earlier -> !earlier.contains(field)))
            .toList();
    if (fields.isEmpty()) {
      return true;
    }
    if (!isStoreCurrent()) {
      return false;
    }
    commitValues(AdoptionCommits.UPGRADE_NAME, fields, views);
    return true;
  }

  /** A change that was prepared earlier must not commit during a scan. */
  private boolean isStoreCurrent() {
    if (!hasFenced) {
      var _ = log.commitFence(lifetime);
      hasFenced = true;
    }
    return context.state().getAppliedCommit() >= log.readSnapshot(lifetime).getLastCommit(shard);
  }

  private void commitValues(String name, List<Field> fields, SourceViews views) {
    try {
      commits.commitValues(name, fields, views, lifetime);
    } catch (StoredValueException e) {
      // Format 1 did not check an appended column, and the other rows must stay available.
      LOG.warn(
          "Cannot record the adopted values of {}, so earlier backups must not be restored: {}",
          shard,
          e.getMessage());
    }
  }

  /** Stops once it has found {@link #MAX_LISTED_ID_COUNT}. */
  private List<DocumentId> listHeaderlessIds(Store store, FragmentView collection) {
    ReadOptions options = ReadOptions.createLatest(lifetime);
    Selection headers = Selection.of(Atom.of(shard.source().views().getFirst().fragment()));
    List<DocumentId> ids = new ArrayList<>();
    for (IdRange range = IdRange.ALL; ids.size() < MAX_LISTED_ID_COUNT; ) {
      IdList page =
          findIds(store, Selection.of(Atom.of(collection.fragment())).withRange(range), options);
      if (page.isEmpty()) {
        return ids;
      }
      IdRange bounds = IdRange.closed(page.getFirst(), page.getLast());
      ids.addAll(page.subtract(findIds(store, headers.withRange(bounds), options)).toList());
      range = IdRange.above(page.getLast());
    }
    return ids;
  }

  private static IdList findIds(Store store, Selection selection, ReadOptions options) {
    return store
        .find(new Subquery.Find(selection, Order.IDENTITY_ASCENDING, PAGE_SIZE, List.of()), options)
        .ids();
  }

  /** Returns what a store that fails the commit lacks, or null unless that records item keys. */
  public static @Nullable String describeMissingItems(
      ReplicaContext context, Commit.Baseline commit) {
    Shard shard = context.shard();
    if (!commit.baselineId().equals(AdoptionCommits.formatImportId(shard, ITEM_KEYS_NAME))) {
      return null;
    }
    byte[] ids =
        context.log().readMetadata(context.lifetime()).get(HEADERLESS_IDS_PREFIX + shard.getName());
    return "its database has other items than shard %s had at commit %d, and the copies and backups of format 1 omit items without a header%s. Restore a later dump or backup, or give it an empty database and directory to copy a replica"
        .formatted(
            shard,
            commit.getNumber(),
            ids == null
                ? ""
                : "; the first items without a header were those of %s %s"
                    .formatted(
                        context.storage().getSchema().identityName(), new String(ids, UTF_8)));
  }
}
