package io.docfed.mediator.amendment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.hash.HashCode;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.Snapshot;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Protects the data of managed databases that no field maps, for one amendment. A row that moves to
 * another source takes only its fields along, so a move that would destroy such data is refused. A
 * delete or a drop may destroy it, and its preview says so.
 */
final class UnmappedDataCheck {
  /** A source may have to delete every item of a large document, and roll that back. */
  private static final Duration WHOLE_DOCUMENT_TIMEOUT = Duration.ofMinutes(2);

  private final CoordinatorContext context;
  private final DocumentId id;
  private final Snapshot snapshot;
  private final HashCode bodyHash;
  private final @Nullable LiveAttempt liveAttempt;

  /** The rows that leave each managed database, as keys or as {@link RowChange#deleteAll}. */
  private final Map<Source, List<RowChange>> removalsBySource = new LinkedHashMap<>();

  /** The values of moved rows that their new tables have as defaults. */
  private final Multimap<Source, UnmappedData> restoredData = HashMultimap.create();

  UnmappedDataCheck(
      CoordinatorContext context,
      DocumentId id,
      Snapshot snapshot,
      HashCode bodyHash,
      @Nullable LiveAttempt liveAttempt) {
    this.liveAttempt = liveAttempt;
    this.bodyHash = bodyHash;
    this.context = context;
    this.id = id;
    this.snapshot = snapshot;
  }

  /**
   * Records the rows that an update or a drop removes from managed databases. Throws
   * INVALID_REQUEST if one that moves has unmapped data.
   *
   * @param items the changes of the items that the request names
   */
  void checkRemovals(RowChange header, List<RowChange> items) {
    Row after = header.after();
    Map<Source, List<RowChange>> movesBySource = new LinkedHashMap<>();
    for (Source source : context.federation().getSources()) {
      if (!isManagedDatabase(source)
          || !ChangeRouter.holdsDocument(source, requireNonNull(header.before()))) {
        continue;
      }
      for (FragmentView view : source.views()) {
        int index = view.fragment().index();
        if (after == null || !ChangeRouter.holdsDocument(source, after)) {
          addRemoval(source, RowChange.deleteAll(index), after != null, movesBySource);
          continue;
        }
        for (RowChange item : items) {
          if (item.fragmentIndex() == index && leavesView(item, view)) {
            RowChange removal = new RowChange(index, Row.of(item.getKey()), null);
            addRemoval(source, removal, item.after() != null, movesBySource);
          }
        }
      }
    }
    querySources(movesBySource, bodyHash)
        .forEach(
            (source, affected) -> {
              refuseLostData(source, omitRestoredDefaults(affected, header, items));
              restoredData.putAll(source, affected);
            });
  }

  /** Omits the values that every source which rows of their fragment enter has as its default. */
  private List<UnmappedData> omitRestoredDefaults(
      List<UnmappedData> affected, RowChange header, List<RowChange> items) {
    Map<Source, List<UnmappedData>> defaultsBySource = new HashMap<>();
    List<UnmappedData> lost = new ArrayList<>();
    for (UnmappedData data : affected) {
      UnmappedData.ColumnDefault expected = data.columnDefault();
      List<Source> targets =
          expected == null ? List.of() : listTargets(expected.fragmentIndex(), header, items);
      if (targets.isEmpty()
          || targets.stream()
              .map(target -> defaultsBySource.computeIfAbsent(target, this::queryDefaults))
              .anyMatch(
                  defaults ->
                      defaults.stream()
                          .noneMatch(other -> Objects.equals(other.columnDefault(), expected)))) {
        lost.add(data);
      }
    }
    return lost;
  }

  private List<Source> listTargets(int fragmentIndex, RowChange header, List<RowChange> items) {
    Fragment fragment = context.federation().getSchema().getFragment(fragmentIndex);
    List<Source> targets = new ArrayList<>();
    for (Source source : context.federation().getSources()) {
      FragmentView view = source.findView(fragment);
      if (view != null
          && !source.readOnly()
          && ChangeRouter.holdsDocument(source, requireNonNull(header.after()))
          && (!ChangeRouter.holdsDocument(source, requireNonNull(header.before()))
              || items.stream()
                  .filter(item -> item.fragmentIndex() == fragmentIndex && item.before() != null)
                  .anyMatch(
                      item ->
                          leavesView(
                              new RowChange(fragmentIndex, item.after(), item.before()), view)))) {
        targets.add(source);
      }
    }
    return targets;
  }

  private List<UnmappedData> queryDefaults(Source source) {
    return isManagedDatabase(source)
        ? requireNonNull(querySources(Map.of(source, List.of()), null).get(source))
        : List.of();
  }

  private static boolean isManagedDatabase(Source source) {
    return !source.readOnly() && source.hasOwnerRows();
  }

  private static boolean leavesView(RowChange item, FragmentView view) {
    return item.before() != null
        && view.selects(item.before())
        && (item.after() == null || !view.selects(item.after()));
  }

  private void addRemoval(
      Source source,
      RowChange removal,
      boolean isMove,
      Map<Source, List<RowChange>> movesBySource) {
    removalsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(removal);
    if (isMove) {
      movesBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(removal);
    }
  }

  private void refuseLostData(Source source, List<UnmappedData> affected) {
    String locations =
        affected.stream()
            .map(UnmappedData::describeLocation)
            .distinct()
            .collect(Collectors.joining(", "));
    if (!locations.isEmpty()) {
      throw Refusals.createInvalid(
          "the amendment moves rows of %s to another source, which would destroy data that no field maps in source %s: %s; map that data, or remove it first"
              .formatted(
                  Refusals.describeDocument(context.federation().getSchema(), id),
                  source,
                  locations));
    }
  }

  /**
   * After {@link #checkRemovals}, returns the unmapped data that the amendment would delete or
   * update.
   *
   * @param changesBySource all changes, or an empty map to try only the removals
   */
  Map<Source, List<UnmappedData>> listAffectedData(Map<Source, List<RowChange>> changesBySource) {
    Map<Source, List<RowChange>> tried = new LinkedHashMap<>(removalsBySource);
    tried.putAll(changesBySource);
    tried.keySet().removeIf(source -> !isManagedDatabase(source));
    Map<Source, List<UnmappedData>> affected = new LinkedHashMap<>();
    querySources(tried, null)
        .forEach(
            (source, found) ->
                affected.put(
                    source,
                    found.stream()
                        .filter(data -> !restoredData.containsEntry(source, data))
                        .toList()));
    return affected;
  }

  private Map<Source, List<UnmappedData>> querySources(
      Map<Source, List<RowChange>> rowsBySource, @Nullable HashCode moveHash) {
    SourceCalls<List<UnmappedData>> calls = new SourceCalls<>();
    rowsBySource.forEach(
        (source, rows) ->
            calls.add(
                source,
                liveAttempt != null && liveAttempt.hasLocks(source)
                    ? liveAttempt.listAffectedData(source, new DocumentChange(id, rows))
                    : context
                        .writer()
                        .listAffectedData(
                            context.federation().getShard(source, id),
                            new DocumentChange(id, rows),
                            moveHash,
                            snapshot,
                            Deadline.after(getTimeout(rows)))));
    Iterator<List<UnmappedData>> results = calls.awaitWrites().iterator();
    Map<Source, List<UnmappedData>> affected = new LinkedHashMap<>();
    rowsBySource.keySet().forEach(source -> affected.put(source, results.next()));
    return affected;
  }

  private static Duration getTimeout(List<RowChange> rows) {
    return rows.stream().anyMatch(RowChange::isDeleteAll)
        ? WHOLE_DOCUMENT_TIMEOUT
        : PageFetcher.CALL_TIMEOUT;
  }
}
