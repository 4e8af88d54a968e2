package io.docfed.mediator.load;

import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.SourceClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks ids up in the sources that decide which documents exist, and in those that may hold rows
 * without a header. A store discards an imported document if it has any row of that id.
 */
record StoredIds(Federation federation, SourceClient sources, CommitLog log, Deadline deadline) {
  /** An id of which a source has rows. */
  record Match(DocumentId id, Source source) {}

  /** Returns an id in the range that a document with every collection could not have, or null. */
  @Nullable Match findAny(IdRange range) {
    BitSet allFragments = new BitSet();
    allFragments.set(0, federation.getSchema().fragmentIndexCount());
    Match invalid = findInvalidRow(range::contains, allFragments);
    return invalid == null ? findInRange(range, allFragments) : invalid;
  }

  /** A mirror lacks its invalid rows, although their ids are taken. */
  private @Nullable Match findInvalidRow(Predicate<DocumentId> isImported, BitSet fragments) {
    List<Source> probedSources =
        federation.listLiveSources().stream()
            .filter(source -> !listProbes(source, fragments).isEmpty())
            .toList();
    MirrorHeads heads =
        probedSources.isEmpty() ? MirrorHeads.NONE : log.readHead(deadline).mirrors();
    for (Source source : probedSources) {
      for (InvalidRow row :
          log.getCaptureLog()
              .readCondition(source.name(), heads.getHead(source.name()), deadline)
              .invalidRows()) {
        DocumentId id = row.key().id();
        if (id != null && isImported.test(id)) {
          return new Match(id, source);
        }
      }
    }
    return null;
  }

  private @Nullable Match findInRange(IdRange range, BitSet fragments) {
    return findFirst(
        shard ->
            listProbes(shard.source(), fragments).stream()
                .filter(_ -> isRoot(shard.source()) || canScan(shard.source()))
                .map(atoms -> new Selection(range, null, atoms))
                .toList());
  }

  /**
   * Returns one of the ids that is taken, or null if none is.
   *
   * @param idsByFragments the ids by the indexes of the fragments of which their documents have
   *     rows
   */
  @Nullable Match findAny(Map<BitSet, IdList> idsByFragments) {
    IdList allIds = IdList.unionAll(List.copyOf(idsByFragments.values()));
    BitSet fragments = new BitSet();
    idsByFragments.keySet().forEach(fragments::or);
    Match invalid = findInvalidRow(allIds::contains, fragments);
    if (invalid != null) {
      return invalid;
    }
    boolean canScanAll =
        federation.getSources().stream()
            .allMatch(source -> canScan(source) || listProbes(source, fragments).isEmpty());
    return canScanAll && findInRange(allIds.getRange(), fragments) == null
        ? null
        : findFirst(shard -> listSelections(shard, idsByFragments));
  }

  private List<Selection> listSelections(Shard shard, Map<BitSet, IdList> idsByFragments) {
    Map<List<Atom>, IdList> idsByProbe = new HashMap<>();
    idsByFragments.forEach(
        (fragments, ids) ->
            listProbes(shard.source(), fragments)
                .forEach(atoms -> idsByProbe.merge(atoms, shard.selectIds(ids), IdList::union)));
    List<Selection> selections = new ArrayList<>();
    idsByProbe.forEach(
        (atoms, ids) ->
            ids.partition(shard.source().capabilities().maxBoundIds())
                .forEach(chunk -> selections.add(new Selection(IdRange.ALL, chunk, atoms))));
    return selections;
  }

  /**
   * Returns the atoms of each find that must have no result for a document with the fragments. Any
   * row of a managed source counts, but only those of a read-only source that imported rows rival.
   */
  private List<List<Atom>> listProbes(Source source, BitSet fragments) {
    if (isRoot(source)) {
      return List.of(List.of());
    }
    List<List<Atom>> probes =
        federation.getGroups().stream()
            .filter(
                group ->
                    group.sources().contains(source)
                        && fragments.get(group.fragment().index())
                        && !group.sources().stream().allMatch(Source::readOnly))
            .map(group -> source.readOnly() ? List.of(Atom.of(group.fragment())) : List.<Atom>of())
            .distinct()
            .toList();
    return federation.mayHoldOrphanRows(source) ? probes : List.of();
  }

  boolean isRoot(Source source) {
    return federation.getRootGroup().sources().contains(source);
  }

  private static boolean canScan(Source source) {
    return !source.readOnly() || source.capabilities().scan();
  }

  private @Nullable Match findFirst(Function<Shard, List<Selection>> selections) {
    SourceClient.CallOptions options =
        new SourceClient.CallOptions(log.readSnapshot(deadline), deadline, true, 0)
            .withHiddenRows();
    Map<Shard, Iterator<Selection>> pending = new LinkedHashMap<>();
    federation.getShards().forEach(shard -> pending.put(shard, selections.apply(shard).iterator()));
    while (true) {
      pending.values().removeIf(remaining -> !remaining.hasNext());
      if (pending.isEmpty()) {
        return null;
      }
      // One subquery to each shard at a time.
      Map<Shard, CompletableFuture<SourceClient.Response<FindResult>>> responses =
          new LinkedHashMap<>();
      pending.forEach(
          (shard, remaining) ->
              responses.put(
                  shard,
                  sources.send(
                      shard,
                      new Subquery.Find(remaining.next(), Order.IDENTITY_ASCENDING, 1, List.of()),
                      options)));
      List<Match> matches = new ArrayList<>();
      responses.forEach(
          (shard, response) ->
              deadline
                  .await(response)
                  .result()
                  .ids()
                  .forEach(id -> matches.add(new Match(id, shard.source()))));
      if (!matches.isEmpty()) {
        return Collections.min(
            matches,
            Comparator.comparing(Match::id).thenComparing(match -> !isRoot(match.source())));
      }
    }
  }
}
