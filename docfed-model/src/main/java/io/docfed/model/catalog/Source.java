package io.docfed.model.catalog;

import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A source, described as a view over the global schema.
 *
 * @param views at most one for each fragment, in fragment order
 * @param ranges by ascending id
 * @param replicaCount the default for placing shards, or the first shard's count in a cluster. Each
 *     shard can have another count, which only the topology gives
 * @param store what queries read, which for a live source is its mirror
 * @param capture null unless the mode is {@link SourceMode#LIVE}
 */
public record Source(
    String name,
    List<FragmentView> views,
    Capabilities capabilities,
    SourceMode mode,
    List<ShardRange> ranges,
    int replicaCount,
    StoreConfig store,
    @Nullable CaptureConfig capture) {
  /**
   * Consecutive numeric ids stay on one shard in stripes of 2^STRIPE_BITS. Part of the stored
   * format.
   */
  public static final int STRIPE_BITS = 8;

  /** Creates a managed or read-only source with one range. */
  public Source(
      String name,
      List<FragmentView> views,
      Capabilities capabilities,
      boolean readOnly,
      int shardCount,
      int replicaCount,
      StoreConfig store) {
    this(
        name,
        views,
        capabilities,
        readOnly ? SourceMode.READ_ONLY : SourceMode.MANAGED,
        ShardRange.createSingle(shardCount),
        replicaCount,
        store,
        null);
  }

  /** Returns whether queries read the owner's rows directly, so that the source has no versions. */
  public boolean readOnly() {
    return mode == SourceMode.READ_ONLY;
  }

  /** Returns whether only amendments and imports change the source's rows. */
  public boolean isManaged() {
    return mode == SourceMode.MANAGED;
  }

  public boolean isLive() {
    return mode == SourceMode.LIVE;
  }

  /**
   * Returns whether the source is live, and amendments write to its database by prepared
   * transactions.
   */
  public boolean hasPreparedWrites() {
    return capture != null && capture.allowsAmendments();
  }

  public boolean isAmendable() {
    return isManaged() || hasPreparedWrites();
  }

  /** Returns the settings of the system that holds the rows: for a live source, the owner's. */
  public StoreConfig getDatabase() {
    return capture == null ? store : capture.database();
  }

  /** Returns the fields of the fragment whose values the database computes. */
  public List<Field> listComputedFields(int fragmentIndex) {
    return getDatabase().computedFields().stream()
        .filter(field -> field.fragmentIndex() == fragmentIndex)
        .toList();
  }

  /** Returns whether an amendment must ask the source for values before it is prepared. */
  public boolean needsComputation() {
    return isManaged() && !store.computedFields().isEmpty();
  }

  /** Returns this source with other options for its {@linkplain #getDatabase database}. */
  public Source withDatabaseOptions(Map<String, Object> options) {
    StoreConfig old = getDatabase();
    StoreConfig database =
        new StoreConfig(
            old.type(), old.compositeIndexes(), old.storedSums(), old.computedFields(), options);
    return new Source(
        name,
        views,
        capabilities,
        mode,
        ranges,
        replicaCount,
        capture == null ? database : store,
        capture == null
            ? null
            : new CaptureConfig(
                database,
                capture.maxStaleness(),
                capture.allowsAmendments(),
                capture.historyRetention()));
  }

  public Source withViews(List<FragmentView> newViews) {
    return new Source(name, newViews, capabilities, mode, ranges, replicaCount, store, capture);
  }

  public Source withPlacement(List<ShardRange> newRanges, int newReplicaCount) {
    return new Source(name, views, capabilities, mode, newRanges, newReplicaCount, store, capture);
  }

  /** Returns a source that selects every stored row, and accepts every subquery. */
  public Source withoutRestrictions() {
    return new Source(
        name,
        views.stream()
            .map(view -> new FragmentView(view.fragment(), view.fields(), List.of()))
            .toList(),
        Capabilities.createUnrestricted(
            views.stream().flatMap(view -> view.fields().stream()).toList()),
        mode,
        ranges,
        replicaCount,
        store,
        capture);
  }

  /** Returns whether {@code other} is this source in a definition that has not changed it. */
  public boolean hasSameDefinition(Source other) {
    return name.equals(other.name)
        && views.equals(other.views)
        && Field.haveSameDefinitions(listFragmentFields(), other.listFragmentFields())
        && capabilities.equals(other.capabilities)
        && mode == other.mode
        && ranges.equals(other.ranges)
        && store.equals(other.store)
        && Objects.equals(capture, other.capture);
  }

  private List<Field> listFragmentFields() {
    return views.stream().flatMap(view -> view.fragment().fields().stream()).toList();
  }

  /** Returns whether the source may hold rows that the engine did not write. */
  public boolean hasOwnerRows() {
    return mode != SourceMode.MANAGED || store.getProperties().hasExternalDatabase();
  }

  public int getShardCount() {
    int count = ranges.getLast().getEndShardNumber();
    for (ShardRange range : ranges) {
      count += range.splitNumbers().size();
    }
    return count;
  }

  public @Nullable FragmentView findView(Fragment fragment) {
    for (FragmentView view : views) {
      if (view.fragment().index() == fragment.index()) {
        return view;
      }
    }
    return null;
  }

  public FragmentView getView(Fragment fragment) {
    return Objects.requireNonNull(findView(fragment), fragment.name());
  }

  /** Returns the filters on the header that decide which documents this source holds. */
  public List<FieldFilter> getHeaderSelection() {
    return views.getFirst().fragment().isHeader() ? views.getFirst().selection() : List.of();
  }

  /** Returns the shard of this source that would hold the id. */
  public int getShardNumber(DocumentId id) {
    return id instanceof DocumentId.Numeric number
        ? getShardNumber(number.value())
        : ranges.getFirst().getShardNumber(hashText(id));
  }

  public int getShardNumber(long id) {
    return getRange(id).getShardNumber(id >>> STRIPE_BITS);
  }

  static long hashText(DocumentId id) {
    return (id.toString().hashCode() * 0x9E3779B97F4A7C15L) >> 32;
  }

  ShardRange getRange(long id) {
    int index = ranges.size() - 1;
    while (index > 0 && id < ranges.get(index).startId()) {
      index--;
    }
    return ranges.get(index);
  }

  /** Returns the rows and fields of a whole document that this source's views select. */
  public Document select(Document document) {
    List<List<Row>> rows =
        new ArrayList<>(Collections.nCopies(document.rowsByFragment().size(), List.of()));
    if (getHeaderSelection().isEmpty()
        || FieldFilter.matchesAll(getHeaderSelection(), document.getHeader())) {
      for (FragmentView view : views) {
        List<Row> all = document.getRows(view.fragment());
        boolean isWhole = view.fields().size() == view.fragment().fields().size();
        rows.set(
            view.fragment().index(),
            isWhole && view.selection().isEmpty()
                ? all
                : all.stream()
                    .filter(view::selects)
                    .map(row -> isWhole ? row : row.project(view.fields()))
                    .toList());
      }
    }
    return new Document(document.id(), rows);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Source source && name.equals(source.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
