package io.docfed.source.scan;

import com.google.common.collect.Iterators;
import com.google.common.collect.Multimaps;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.scan.RecordScanner.ScannedRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Answers a find with alternatives. Without a snapshot, separate scans would miss a row that its
 * owner moves from one alternative to another between them. So those on one fragment share a scan,
 * unless immutable fields separate them, and so do all on nested records.
 */
final class FindAnyScan {
  private final CheckedScanner scanner;
  private final Subquery.FindAny any;

  FindAnyScan(CheckedScanner scanner, Subquery.FindAny any) {
    this.scanner = scanner;
    this.any = any;
  }

  FindResult execute() {
    if (!hasSeveralMutable(any.alternatives()) && !hasSeveralMutableFragments()) {
      return findSeparately(any.alternatives());
    }
    // The other atoms of an alternative would be tested on another state, so they are omitted.
    List<Atom> drivers =
        any.listFinds().stream()
            .map(find -> new SelectionScan(scanner, find.selection()).getDriver())
            .distinct()
            .toList();
    if (scanner.hasNestedRecords()) {
      return findInRecords(drivers);
    }
    List<Collection<Atom>> groups =
        List.copyOf(Multimaps.index(drivers, Atom::fragment).asMap().values());
    // In this order, every fragment is read before any single update, or every one after it.
    return any.merge(
        Stream.concat(groups.stream(), groups.stream().limit(groups.size() - 1L))
            .map(this::findInFragment)
            .toList());
  }

  /** Items can be inserted and deleted even if their fields are immutable. */
  private boolean hasSeveralMutableFragments() {
    RowScanner rows = scanner.getUncheckedScanner();
    return !rows.readsOneState()
        && any.alternatives().size() > 1
        && any.alternatives().stream()
                .flatMap(List::stream)
                .filter(
                    atom ->
                        !atom.fragment().isHeader()
                            || listFields(List.of(atom)).stream()
                                .anyMatch(rows::mayChangeBetweenScans))
                .map(Atom::fragment)
                .distinct()
                .count()
            > 1;
  }

  /** Returns whether an update can change the outcome of more than one of the alternatives. */
  private boolean hasSeveralMutable(List<List<Atom>> alternatives) {
    return alternatives.stream()
            .filter(
                atoms ->
                    listFields(atoms).stream()
                        .anyMatch(scanner.getUncheckedScanner()::mayChangeBetweenScans))
            .count()
        > 1;
  }

  private static List<Field> listFields(Collection<Atom> atoms) {
    return atoms.stream().flatMap(atom -> atom.filters().stream()).map(FieldFilter::field).toList();
  }

  private FindResult findSeparately(List<List<Atom>> alternatives) {
    return any.merge(
        new Subquery.FindAny(any.range(), alternatives, any.descending(), any.limit())
            .listFinds().stream().map(find -> new FindScan(scanner, find).execute()).toList());
  }

  private FindResult findInFragment(Collection<Atom> atoms) {
    if (scanner.getUncheckedScanner().findRecordScanner() != null) {
      return findInRecords(atoms);
    }
    List<List<Atom>> alternatives = atoms.stream().map(List::of).toList();
    if (!hasSeveralMutable(alternatives)) {
      return findSeparately(alternatives);
    }
    List<Atom> scans = listCoveringAtoms(atoms);
    if (scans.stream()
        .allMatch(scan -> scanner.getSource().capabilities().isBoundBy(List.of(scan)))) {
      return any.merge(
          scans.stream()
              .map(scan -> new FindResult(findInOneScan(scan, atoms), List.of()))
              .toList());
    }
    // The system accepts no scan that covers all. A row must now move in both rounds to be missed.
    return any.merge(List.of(findSeparately(alternatives), findSeparately(alternatives)));
  }

  /**
   * Returns atoms that a row cannot leave while it matches any of the given ones. Each keeps the
   * filters on immutable fields, and those that all have in common.
   */
  private List<Atom> listCoveringAtoms(Collection<Atom> atoms) {
    Atom first = atoms.iterator().next();
    List<FieldFilter> commonFilters = new ArrayList<>(first.filters());
    atoms.forEach(atom -> commonFilters.retainAll(atom.filters()));
    List<Atom> covering = new ArrayList<>();
    for (Atom atom : atoms) {
      List<FieldFilter> filters =
          atom.filters().stream()
              .filter(
                  filter ->
                      commonFilters.contains(filter)
                          || !scanner.getUncheckedScanner().mayChangeBetweenScans(filter.field()))
              .toList();
      if (covering.stream().noneMatch(wider -> filters.containsAll(wider.filters()))) {
        covering.removeIf(narrower -> narrower.filters().containsAll(filters));
        covering.add(new Atom(first.fragment(), filters));
      }
    }
    return covering;
  }

  private FindResult findInRecords(Collection<Atom> atoms) {
    try (Stream<ScannedRecord> records =
        scanner.scanRecords(atoms.stream().map(atom -> createScan(atom, List.of())).toList())) {
      IdList ids =
          collectIds(
              records.map(ScannedRecord::id).distinct(),
              atoms,
              Math.clamp(any.limit(), 1, ScanningStore.MAX_SCAN_IDS));
      return any.merge(List.of(new FindResult(ids, List.of())));
    }
  }

  private IdList findInOneScan(Atom covering, Collection<Atom> atoms) {
    try (Stream<ScannedRow> rows = scanner.scan(createScan(covering, listFields(atoms)))) {
      return collectIds(
          rows.filter(row -> atoms.stream().anyMatch(atom -> atom.matches(row.row())))
              .map(ScannedRow::id),
          atoms,
          ScanningStore.MAX_SCAN_IDS);
    }
  }

  private RowScan createScan(Atom atom, List<Field> fields) {
    return scanner.createScan(atom, any.range(), null, fields, any.descending(), null, any.limit());
  }

  /** Reads the ids that match any of the atoms, until those of the source reach the limit. */
  private IdList collectIds(Stream<DocumentId> matches, Collection<Atom> atoms, int batchSize) {
    Source source = scanner.getSource();
    boolean testsHeader =
        atoms.stream().anyMatch(atom -> !atom.fragment().isHeader())
            && !source.getHeaderSelection().isEmpty();
    IdList ids = IdList.EMPTY;
    Iterator<List<DocumentId>> batches = Iterators.partition(matches.iterator(), batchSize);
    while (ids.size() < any.limit() && batches.hasNext()) {
      IdList batch = IdList.copyOf(batches.next());
      ids =
          ids.union(
              testsHeader
                  ? scanner.filterIds(Atom.of(source.views().getFirst().fragment()), batch)
                  : batch);
    }
    return ids;
  }
}
