package io.docfed.view.follow;

import static java.util.Objects.requireNonNull;

import io.docfed.commitlog.AmendmentInfo;
import io.docfed.commitlog.Commit;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoredAggregate;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.value.Row;
import io.docfed.planner.rewrite.ViewSelector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one amendment means for one view, collected from its changes in any order. Rows that the
 * view only sums are not kept.
 */
final class DocumentUpdate {
  /** What the commit says about the document beside its row changes. */
  enum Kind {
    CREATION,
    /** A creation whose id no source had a row of. */
    COMPLETE_CREATION,
    CHANGE,
    /** The changes are so large that reading them would delay later commits. */
    LARGE_CHANGE,
    /** One document of a bulk capture, which does not say whether it creates it. */
    BULK_PART;

    static Kind of(Commit.Amendment amendment) {
      return amendment.isChunked()
          ? LARGE_CHANGE
          : amendment.info().kind() == AmendmentInfo.Kind.CREATE ? CREATION : CHANGE;
    }
  }

  private record ItemKey(int fragmentIndex, Object key) {}

  private final Federation federation;

  /** Whether there is a live source, so that a commit may change items without their header. */
  private final boolean mayOmitHeader;

  private final MaterializedView view;
  private final DocumentId id;
  private final long commitNumber;
  private final boolean isCaptured;
  private final Kind kind;

  private final Map<ItemKey, RowChange> itemChanges = new LinkedHashMap<>();
  private final List<StoredAggregate.Value> aggregateDeltas;
  private @Nullable Row header;

  private boolean changesHeader;
  private boolean needsFetch;
  private boolean leavesExcludedPartition;
  private boolean addsFilterMatch;
  private boolean removesFilterMatch;

  DocumentUpdate(
      Federation federation,
      MaterializedView view,
      DocumentId id,
      Commit commit,
      Kind kind,
      boolean mayOmitHeader) {
    this.federation = federation;
    this.mayOmitHeader = mayOmitHeader;
    this.view = view;
    this.id = id;
    commitNumber = commit.getNumber();
    isCaptured = !(commit instanceof Commit.Transaction);
    this.kind = kind;

    aggregateDeltas =
        new ArrayList<>(Collections.nCopies(view.aggregates().size(), StoredAggregate.Value.EMPTY));
  }

  DocumentId getId() {
    return id;
  }

  long getCommitNumber() {
    return commitNumber;
  }

  void addChanges(Source source, List<RowChange> changes) {
    boolean isExcluded = view.excludedPartitions().contains(source);
    for (RowChange change : changes) {
      Fragment fragment = view.schema().getFragment(change.fragmentIndex());
      needsFetch |= source.isLive() && mayHaveDuplicate(source, fragment, change);
      needsFetch |= kind == Kind.BULK_PART && fragment.isHeader() && change.before() == null;
      if (isExcluded) {
        leavesExcludedPartition |= fragment.isHeader() && change.after() == null;
      } else if (!fragment.isHeader()) {
        testFilter(change);
        addItemChange(fragment, change);
      } else if (source.getView(fragment).fields().contains(Schema.VERSION_FIELD)) {
        testFilter(change);
        // A row that moves is deleted at one source and inserted at another, in either order.
        header = change.after() != null ? change.after() : header;
        changesHeader = true;
      }
    }
  }

  /**
   * Independent owners may hold one key at once, of which a view stores only one row. A mirror has
   * items only with their header, and an id that two mirrors hold cannot be amended.
   */
  private boolean mayHaveDuplicate(Source source, Fragment fragment, RowChange change) {
    List<Source> sources =
        fragment.isHeader() ? List.of() : federation.getGroup(fragment).sources();
    return fragment.isHeader()
        ? isCaptured && change.after() == null && !federation.listOtherPartitions(source).isEmpty()
        : !ViewSelector.isExclusive(sources, fragment)
            && ViewSelector.mayShareKeys(sources, fragment);
  }

  private void testFilter(RowChange change) {
    Atom filter = view.filter();
    if (filter != null && filter.fragment().index() == change.fragmentIndex()) {
      boolean matchesAfter = change.after() != null && filter.matches(change.after());
      addsFilterMatch |= matchesAfter;
      removesFilterMatch |=
          !matchesAfter && change.before() != null && filter.matches(change.before());
    }
  }

  private void addItemChange(Fragment collection, RowChange change) {
    for (int i = 0; i < aggregateDeltas.size(); i++) {
      aggregateDeltas.set(i, view.aggregates().get(i).applyChange(aggregateDeltas.get(i), change));
    }
    FragmentView stored = view.source().findView(collection);
    if (stored == null) {
      return;
    }
    Row before = change.before() == null ? null : change.before().project(stored.fields());
    Row after = change.after() == null ? null : change.after().project(stored.fields());
    ItemKey key = new ItemKey(collection.index(), change.getKey());
    RowChange other = itemChanges.remove(key);
    if (other != null) {
      before = before != null ? before : other.before();
      after = after != null ? after : other.after();
    }
    if (!Objects.equals(before, after)) {
      itemChanges.put(key, new RowChange(collection.index(), before, after));
    }
  }

  /**
   * Returns whether the document must be fetched again, because its changes are ambiguous or large.
   */
  boolean needsFetch() {
    return needsFetch || kind == Kind.LARGE_CHANGE;
  }

  int countItemChanges() {
    return itemChanges.size();
  }

  boolean isCreation() {
    return kind == Kind.CREATION || isCompleteCreation();
  }

  boolean isCompleteCreation() {
    return kind == Kind.COMPLETE_CREATION;
  }

  /**
   * Returns whether the document was dropped, or lies in a partition that may not be copied. Any
   * other amendment changes the {@code _version} in its header.
   */
  boolean isOutsideView() {
    return header == null && (changesHeader || !mayOmitHeader);
  }

  /** Returns whether a document that did not belong in the view may do so now. */
  boolean mayEnterView() {
    return view.filter() == null || addsFilterMatch || leavesExcludedPartition;
  }

  boolean mayStopMatchingFilter() {
    return removesFilterMatch;
  }

  /** Returns the changes to the stored rows, the header's last. A new document has no header. */
  List<RowChange> listChanges(@Nullable Row storedHeader) {

    List<StoredAggregate.Value> aggregates = new ArrayList<>(aggregateDeltas);
    if (storedHeader != null) {

      List<StoredAggregate.Value> stored = view.readAggregates(storedHeader);
      for (int i = 0; i < aggregates.size(); i++) {
        aggregates.set(i, aggregates.get(i).add(stored.get(i)));
      }
    }

    List<RowChange> changes = new ArrayList<>(itemChanges.values());
    changes.add(
        new RowChange(
            Schema.HEADER_INDEX,
            storedHeader,
            view.createStoredHeader(
                header != null
                    ? header
                    : requireNonNull(storedHeader).with(Schema.VERSION_FIELD, commitNumber),
                aggregates)));
    return changes;
  }
}
