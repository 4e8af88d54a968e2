package io.docfed.source.scan;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a find. */
final class FindScan {
  private static final int RANK_GROWTH = 8;

  private record Candidate(@Nullable Object value, DocumentId id) {}

  private final CheckedScanner scanner;
  private final Subquery.Find find;

  FindScan(CheckedScanner scanner, Subquery.Find find) {
    this.scanner = scanner;
    this.find = find;
  }

  FindResult execute() {
    Field field = find.order().field();
    IdList ids = field == null ? findByIdentity() : findByField(field);
    return new FindResult(
        ids, find.outputs().stream().map(output -> readColumn(output, ids)).toList());
  }

  private IdList findByIdentity() {
    boolean descending = find.order().descending();
    IdList.Builder ids = new IdList.Builder(0);
    new SelectionScan(scanner, find.selection())
        .forEachBatch(
            descending,
            find.limit(),
            batch -> {
              batch.limit(find.limit() - ids.size(), descending).forEach(ids::add);
              return ids.size() < find.limit();
            });
    return ids.build();
  }

  /**
   * Searches among the values before an estimated bound, and widens it until they fill the result.
   * So exactness never depends on the system's sort order.
   */
  private IdList findByField(Field field) {
    Selection selection = find.selection();
    Fragment header = scanner.getSource().views().getFirst().fragment();
    Atom headerAtom =
        new Atom(
            header,
            selection.atoms().stream()
                .filter(atom -> atom.fragment().isHeader())
                .flatMap(atom -> atom.filters().stream())
                .toList());
    RowScan scan =
        scanner.createScan(headerAtom, selection.range(), null, List.of(field), false, null, 1);
    for (long rank = find.limit();
        selection.ids() == null && rank <= Integer.MAX_VALUE;
        rank = rank * RANK_GROWTH + 1) {
      OptionalLong bound =
          scanner.getUncheckedScanner().estimateValueAtRank(scan, find.order(), (int) rank);
      if (bound.isEmpty()) {
        break;
      }
      FieldFilter range =
          find.order().descending()
              ? new FieldFilter.Range(field, bound.getAsLong(), Long.MAX_VALUE)
              : new FieldFilter.Range(field, Long.MIN_VALUE, bound.getAsLong());
      IdList ids =
          findBest(
              header,
              field,
              new Selection(
                  selection.range(),
                  null,
                  Stream.concat(selection.atoms().stream(), Stream.of(Atom.of(header, range)))
                      .toList()));
      if (ids.size() == find.limit()) {
        return ids;
      }
    }
    return findBest(header, field, selection);
  }

  private IdList findBest(Fragment header, Field field, Selection selection) {
    PriorityQueue<Candidate> best =
        new PriorityQueue<>(
            (first, second) ->
                find.order().compare(second.value(), second.id(), first.value(), first.id()));
    new SelectionScan(scanner, selection)
        .forEachBatch(
            false,
            Integer.MAX_VALUE,
            batch -> {
              scanner.forEachRow(
                  Atom.of(header),
                  batch,
                  List.of(field),
                  row -> {
                    best.add(new Candidate(row.row().get(field), row.id()));
                    if (best.size() > find.limit()) {
                      best.remove();
                    }
                  });
              return true;
            });
    return IdList.copyOf(best.stream().map(Candidate::id).toList());
  }

  /** Passes on the matching items, from one state of each document if its version can prove it. */
  private void forEachItem(Atom atom, IdList ids, List<Field> fields, Consumer<ScannedRow> action) {
    RecordScanner records = scanner.getUncheckedScanner().findRecordScanner();
    RowProjection items = new RowProjection(atom, fields, Integer.MAX_VALUE);
    if (records == null || !records.getLayout().needsVersionsAcrossPages(List.of(items))) {
      scanner.forEachRow(atom, ids, fields, action);
      return;
    }
    for (IdList batch : ids.partition(scanner.getBatchSize())) {
      Subquery.Fetch fetch = new Subquery.Fetch(batch, List.of(items), null, Integer.MAX_VALUE);
      FetchResult result = new ProvenFetch(scanner, records, fetch).execute(batch);
      for (int i = 0; i < result.getIds().size(); i++) {
        DocumentId id = result.getIds().get(i);
        result.readRows(i, 0, items).forEach(row -> action.accept(new ScannedRow(id, row)));
      }
    }
  }

  private Column readColumn(Output output, IdList ids) {
    @Nullable Object[] values = new Object[ids.size()];
    switch (output) {
      case Output.HeaderValue(Field field) ->
          scanner.forEachRow(
              Atom.of(scanner.getSource().views().getFirst().fragment()),
              ids,
              List.of(field),
              row -> values[ids.indexOf(row.id())] = row.row().get(field));
      case Output.ItemCount(Atom atom) -> {
        long[] counts = new long[ids.size()];
        forEachItem(atom, ids, List.of(), row -> counts[ids.indexOf(row.id())]++);
        return new Column(counts);
      }
      case Output.ItemSum(Atom atom, Field field) -> {
        Map<DocumentId, BigInteger> sums = new HashMap<>();
        forEachItem(
            atom,
            ids,
            List.of(field),
            row -> {
              if (row.row().get(field) instanceof Long value) {
                sums.merge(row.id(), BigInteger.valueOf(value), BigInteger::add);
              }
            });
        sums.forEach(
            (id, sum) ->
                values[ids.indexOf(id)] =
                    sum.bitLength() < Long.SIZE ? (Object) sum.longValueExact() : sum);
      }
    }
    Column column = new Column(values.length);
    for (int i = 0; i < values.length; i++) {
      column.set(i, values[i]);
    }
    return column;
  }
}
