package io.docfed.source.scan;

import com.google.common.collect.Iterators;
import com.google.common.collect.Multimaps;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.scan.RecordScanner.ScannedRecord;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Answers a find with alternatives. Without a snapshot, separate scans would miss a document that
 * its owner moves from one alternative to another between them. So the alternatives on one record
 * group share a scan, and at most one group may be mutable.
 */
final class FindAnyScan {
  private final CheckedScanner scanner;
  private final Subquery.FindAny any;
  private final Source source;

  FindAnyScan(CheckedScanner scanner, Subquery.FindAny any) {
    this.scanner = scanner;
    this.any = any;
    source = scanner.getSource();
  }

  FindResult execute() {
    RecordScanner records = scanner.getUncheckedScanner().findRecordScanner();
    if (records == null
        || any.alternatives().size() <= 1
        || any.alternatives().stream().anyMatch(List::isEmpty)) {
      return any.merge(
          any.listFinds().stream().map(find -> new FindScan(scanner, find).execute()).toList());
    }
    RecordLayout layout = records.getLayout();
    // The other atoms of an alternative would be tested on another state, so they are omitted.
    List<Atom> drivers =
        any.listFinds().stream()
            .map(find -> new SelectionScan(scanner, find.selection()).getDriver())
            .distinct()
            .toList();
    List<RowProjection> tests = drivers.stream().map(RecordLayout::createTest).toList();
    if (layout.hasSeveralMutableGroups(tests)) {
      if (!layout.hasDocumentVersions() || !source.capabilities().scan()) {
        throw layout.createRefusal(tests);
      }
      // A version proves nothing about a document that no list has, so all are candidates.
      drivers = List.of(createHeaderAtom());
    }
    return any.merge(
        Multimaps.index(drivers, atom -> layout.getGroup(atom.fragment())).asMap().values().stream()
            .map(atoms -> new FindResult(findInGroup(atoms), List.of()))
            .toList());
  }

  /** Reads the ids that match any of the atoms, until those of the source reach the limit. */
  private IdList findInGroup(Collection<Atom> atoms) {
    boolean testsHeader =
        atoms.stream().anyMatch(atom -> !atom.fragment().isHeader())
            && !source.getHeaderSelection().isEmpty();
    try (Stream<ScannedRecord> records =
        scanner.scanRecords(atoms.stream().map(this::createScan).toList())) {
      Iterator<List<DocumentId>> batches =
          Iterators.partition(
              records.map(ScannedRecord::id).distinct().iterator(),
              Math.clamp(any.limit(), 1, ScanningStore.MAX_SCAN_IDS));
      IdList ids = IdList.EMPTY;
      while (ids.size() < any.limit() && batches.hasNext()) {
        IdList batch = IdList.copyOf(batches.next());
        ids = ids.union(testsHeader ? scanner.filterIds(createHeaderAtom(), batch) : batch);
      }
      return ids;
    }
  }

  private RowScan createScan(Atom atom) {
    return scanner.createScan(
        atom, any.range(), null, List.of(), any.descending(), null, any.limit());
  }

  private Atom createHeaderAtom() {
    return Atom.of(source.views().getFirst().fragment());
  }
}
