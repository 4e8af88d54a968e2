package io.docfed.store.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.model.value.Row;
import io.docfed.source.scan.RecordLayout;
import io.docfed.source.scan.RecordScanner;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.RowScanner;
import io.docfed.source.scan.ScannedRow;
import io.docfed.store.http.ParsedPage.Entry;
import io.docfed.store.http.ParsedPage.RowKey;
import io.docfed.store.http.RequestPlanner.PlannedRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One subquery's requests. A service guarantees no order, so a scan reads all its pages and sorts
 * the rows, up to a limit.
 */
final class HttpScanner implements RowScanner, RecordScanner {
  /** How often a request is read from its first page, while the service's records move. */
  private static final int MAX_READ_COUNT = 4;

  /** Parses the records of a response, given the id in its request's path. */
  private interface Parser
      extends BiFunction<ServiceClient.Page, @Nullable DocumentId, List<Entry>> {}

  private final ServiceClient client;
  private final List<Endpoint> endpoints;
  private final RecordLayout layout;
  private final int maxRowCount;
  private final Deadline deadline;

  HttpScanner(
      ServiceClient client,
      List<Endpoint> endpoints,
      RecordLayout layout,
      int maxRowCount,
      Deadline deadline) {
    this.client = client;
    this.endpoints = endpoints;
    this.layout = layout;
    this.maxRowCount = maxRowCount;
    this.deadline = deadline;
  }

  @Override
  public Stream<ScannedRow> scanRows(RowScan scan) {
    return scanRecords(List.of(scan)).map(stored -> stored.rowsByScan().getFirst().getFirst());
  }

  @Override
  public RecordScanner findRecordScanner() {
    return this;
  }

  @Override
  public RecordLayout getLayout() {
    return layout;
  }

  /** Returns a record for each row. */
  @Override
  public Stream<ScannedRecord> scanRecords(List<RowScan> scans) {
    Endpoint endpoint = getEndpoint(scans.getFirst());
    // Answers overlap if the service ignores a parameter, or compares without regard to case.
    TreeMap<RowKey, ScannedRow> rows = new TreeMap<>(RowKey.ORDER);
    for (RowScan covering : endpoint.getPlanner().listCoveringScans(scans)) {
      readLists(endpoint, covering, (response, pathId) -> parseRows(scans, response, pathId), rows);
    }
    return (scans.getFirst().descending() ? rows.descendingMap() : rows)
        .entrySet().stream().map(row -> createRecord(scans, row.getKey(), row.getValue()));
  }

  @Override
  public Map<DocumentId, String> readDocumentVersions(IdList ids) {
    Endpoint header = endpoints.getFirst();
    VersionLocation location = Objects.requireNonNull(header.findDocumentVersion());
    Atom atom = Atom.of(header.getMapping().getFragment());
    RowScan scan = new RowScan(atom, IdRange.ALL, ids, List.of(), false, null, ids.size());
    Parser parser =
        (response, pathId) -> {
          List<Entry> entries = new ArrayList<>();
          for (JsonNode record : header.listRecords(response.body())) {
            DocumentId id = header.readId(record, pathId);
            String version = ids.contains(id) ? location.readVersion(client, response, record) : "";
            ScannedRow row = new ScannedRow(id, Row.of(version));
            entries.add(new Entry(id, record, List.of(Map.entry(new RowKey(id, 0, null), row)), 1));
          }
          return entries;
        };
    Map<RowKey, ScannedRow> rows = new HashMap<>();
    readLists(header, scan, parser, rows);
    Map<DocumentId, String> versions = new HashMap<>();
    rows.values().forEach(row -> versions.put(row.id(), (String) row.row().getKey()));
    return versions;
  }

  @Override
  public StatisticsResult.FragmentSample sampleRows(FragmentView view, int sampleSize) {
    return new StatisticsResult.FragmentSample(
        view.fragment().index(), getEndpoint(view.fragment()).getEstimatedRowCount(), List.of());
  }

  private static ScannedRecord createRecord(List<RowScan> scans, RowKey key, ScannedRow row) {
    List<ScannedRow> selected = List.of(Endpoint.selectFields(row, scans.get(key.scanIndex())));
    return new ScannedRecord(
        row.id(),
        IntStream.range(0, scans.size())
            .mapToObj(index -> index == key.scanIndex() ? selected : List.<ScannedRow>of())
            .toList());
  }

  /** The scans whose endpoints read the same array of records share an entry for each record. */
  private List<Entry> parseRows(
      List<RowScan> scans, ServiceClient.Page response, @Nullable DocumentId pathId) {
    List<Entry> entries = new ArrayList<>();
    for (Collection<Integer> scanIndexes :
        Multimaps.index(
                IntStream.range(0, scans.size()).iterator(),
                index -> getEndpoint(scans.get(index)).getRecordsPath())
            .asMap()
            .values()) {
      Endpoint first = getEndpoint(scans.get(scanIndexes.iterator().next()));
      for (JsonNode record : first.listRecords(response.body())) {
        List<Map.Entry<RowKey, ScannedRow>> rows = new ArrayList<>();
        int rowCount = 0;
        for (int scanIndex : scanIndexes) {
          RowScan scan = scans.get(scanIndex);
          Endpoint endpoint = getEndpoint(scan);
          List<ScannedRow> scanRows =
              endpoint.readRows(record, endpoint.readId(record, pathId), scan);
          for (ScannedRow row : scanRows) {
            Object key = scan.atom().fragment().isHeader() ? null : row.row().getKey();
            rows.add(Map.entry(new RowKey(row.id(), scanIndex, key), row));
          }
          rowCount = Math.max(rowCount, scanRows.size());
        }
        entries.add(new Entry(first.readId(record, pathId), record, rows, rowCount));
      }
    }
    return entries;
  }

  /** Adds the rows of the scan's ids from all its requests to the result. */
  private void readLists(
      Endpoint endpoint, RowScan scan, Parser parser, Map<RowKey, ScannedRow> result) {
    AtomicLong rowCount = new AtomicLong();
    IntConsumer rowCounter =
        count -> {
          if (rowCount.addAndGet(count) > maxRowCount) {
            throw new DocfedException(
                ErrorCode.LIMIT_EXCEEDED,
                "a subquery reads more than max_rows (%d) rows of %s from an HTTP source; add a filter that its service accepts, with one value unless the field has immutable: true"
                    .formatted(maxRowCount, scan.atom().fragment()));
          }
        };
    endpoint.getPlanner().planRequests(scan).stream()
        .gather(
            Gatherers.mapConcurrent(
                client.getMaxConcurrency(),
                request -> readPages(endpoint, request, parser, rowCounter)))
        .forEachOrdered(
            rows -> result.putAll(Maps.filterKeys(rows, key -> scan.selectsId(key.id()))));
  }

  private Map<RowKey, ScannedRow> readPages(
      Endpoint endpoint, PlannedRequest planned, Parser parser, IntConsumer rowCounter) {
    DocfedException cursorFailure = null;
    for (int i = 0; i < MAX_READ_COUNT; i++) {
      PageReader reader =
          new PageReader(
              client,
              endpoint,
              planned.request(),
              response -> parser.apply(response, planned.pathId()),
              deadline,
              rowCounter);
      Map<RowKey, ScannedRow> rows = reader.readRows();
      if (rows != null) {
        return rows;
      }
      cursorFailure = reader.findCursorFailure();
      rowCounter.accept(-reader.getRowCount());
    }
    if (cursorFailure != null) {
      throw cursorFailure;
    }
    throw client.createRefusal(
        "in %d attempts, the pages of %s shifted, repeated a row, changed their version or differed from paging.total; check the paging options, and that the service's order is stable. Pages of one record need paging.monotonic, and a cursor that can be used only once needs paging.total"
            .formatted(MAX_READ_COUNT, endpoint.getMapping().getFragment()));
  }

  private Endpoint getEndpoint(RowScan scan) {
    return getEndpoint(scan.atom().fragment());
  }

  private Endpoint getEndpoint(Fragment fragment) {
    return endpoints.stream()
        .filter(endpoint -> endpoint.getMapping().getFragment().equals(fragment))
        .findFirst()
        .orElseThrow();
  }
}
