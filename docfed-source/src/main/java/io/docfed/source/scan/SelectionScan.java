package io.docfed.source.scan;

import com.google.common.collect.Iterators;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the ids of a selection: the bound ids or one atom's scan give candidates, and the other
 * atoms are asked about them in batches.
 */
final class SelectionScan {
  private static final int MIN_BATCH_SIZE = 32;
  private static final int BATCH_GROWTH = 4;

  private final CheckedScanner scanner;
  private final Selection selection;

  /** With the best one to start from first, and at most one on the header. */
  private final List<Atom> atoms = new ArrayList<>();

  SelectionScan(CheckedScanner scanner, Selection selection) {
    this.scanner = scanner;
    this.selection = selection;
    Source source = scanner.getSource();
    List<Atom> headerAtoms =
        selection.atoms().stream().filter(atom -> atom.fragment().isHeader()).toList();
    selection.atoms().stream().filter(atom -> !atom.fragment().isHeader()).forEach(atoms::add);
    // The header's selection also decides which items belong to the source.
    if (!headerAtoms.isEmpty() || !source.getHeaderSelection().isEmpty()) {
      atoms.addFirst(
          new Atom(
              source.views().getFirst().fragment(),
              headerAtoms.stream().flatMap(atom -> atom.filters().stream()).toList()));
    }
    atoms.sort(
        Comparator.comparing((Atom atom) -> !source.capabilities().isBoundBy(List.of(atom)))
            .thenComparing(
                atom ->
                    atom.filters().stream()
                        .noneMatch(filter -> filter.getOperator() == FieldFilter.Operator.EQUALITY))
            .thenComparing(atom -> -atom.filters().size()));
  }

  /** Returns the atom whose scan gives the candidates. The selection must have an atom. */
  Atom getDriver() {
    return atoms.getFirst();
  }

  /**
   * Passes on batches of matching ids in the given direction, each ascending, until the consumer
   * returns false.
   */
  void forEachBatch(boolean descending, int expectedCount, Predicate<IdList> consumer) {
    if (selection.range().isEmpty()) {
      return;
    }
    if (selection.ids() != null) {
      List<DocumentId> ids = selection.ids().within(selection.range()).toList();
      consumeBatches(
          (descending ? ids.reversed() : ids).iterator(),
          expectedCount,
          batch -> consumer.test(atoms.isEmpty() ? filterExisting(batch) : filter(atoms, batch)));
      return;
    }
    List<Atom> drivers = atoms.isEmpty() ? listViewAtoms() : atoms.subList(0, 1);
    List<Atom> probes = atoms.isEmpty() ? atoms : atoms.subList(1, atoms.size());
    List<Stream<ScannedRow>> streams = new ArrayList<>();
    try {
      drivers.forEach(atom -> streams.add(scanRange(atom, descending, expectedCount)));
      Iterator<DocumentId> candidates =
          Iterators.mergeSorted(
              streams.stream()
                  .map(rows -> Iterators.transform(rows.iterator(), ScannedRow::id))
                  .toList(),
              descending
                  ? Comparator.<DocumentId>reverseOrder()
                  : Comparator.<DocumentId>naturalOrder());
      consumeBatches(candidates, expectedCount, batch -> consumer.test(filter(probes, batch)));
    } finally {
      streams.forEach(Stream::close);
    }
  }

  private Stream<ScannedRow> scanRange(Atom atom, boolean descending, int expectedCount) {
    return scanner.scan(
        scanner.createScan(
            atom, selection.range(), null, List.of(), descending, null, expectedCount));
  }

  private void consumeBatches(
      Iterator<DocumentId> candidates, int expectedCount, Predicate<IdList> consumer) {
    DocumentId last = null;
    int batchSize = Math.min(scanner.getBatchSize(), Math.max(MIN_BATCH_SIZE, expectedCount));
    while (candidates.hasNext()) {
      IdList.Builder batch = new IdList.Builder(batchSize);
      while (batch.size() < batchSize && candidates.hasNext()) {
        DocumentId id = candidates.next();
        if (!id.equals(last)) {
          batch.add(id);
        }
        last = id;
      }
      if (!consumer.test(batch.build())) {
        return;
      }
      batchSize = Math.min(scanner.getBatchSize(), batchSize * BATCH_GROWTH);
    }
  }

  /** Returns the ids that match all atoms, given that they match those before the probes. */
  private IdList filter(List<Atom> probes, IdList ids) {
    RecordScanner records = scanner.getUncheckedScanner().findRecordScanner();
    List<RowProjection> tests = atoms.stream().map(RecordLayout::createTest).toList();
    // Without a snapshot, two mutable atoms could each match another state of a document.
    if (records == null || tests.stream().filter(records.getLayout()::isMutable).count() <= 1) {
      return probeAtoms(probes, ids);
    }
    FetchResult result =
        new ProvenFetch(scanner, records, new Subquery.Fetch(ids, tests, null, 1)).execute(ids);
    IdList.Builder matches = new IdList.Builder(ids.size());
    for (int i = 0; i < result.getIds().size(); i++) {
      int documentIndex = i;
      if (IntStream.range(0, tests.size())
          .allMatch(testIndex -> result.getTotalCount(documentIndex, testIndex) > 0)) {
        matches.add(result.getIds().get(i));
      }
    }
    return matches.build();
  }

  private IdList probeAtoms(List<Atom> probes, IdList ids) {
    IdList remaining = ids;
    for (Atom atom : probes) {
      remaining = scanner.filterIds(atom, remaining);
    }
    return remaining;
  }

  private IdList filterExisting(IdList ids) {
    IdList existing = IdList.EMPTY;
    for (Atom atom : listViewAtoms()) {
      existing = existing.union(scanner.filterIds(atom, ids.subtract(existing)));
    }
    return existing;
  }

  private List<Atom> listViewAtoms() {
    return scanner.getSource().views().stream().map(view -> Atom.of(view.fragment())).toList();
  }
}
