package io.docfed.store.http;

import com.google.common.collect.Maps;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.RowScanner;
import io.docfed.source.scan.ScannedRow;
import io.docfed.store.http.PageReader.RowKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * One subquery's requests. A service guarantees no order, so a scan reads all its pages and sorts
 * the rows, up to a limit.
 */
final class HttpScanner implements RowScanner {
  /** How often a request is read from its first page, while the service's records move. */
  private static final int MAX_READ_COUNT = 4;

  private final ServiceClient client;
  private final List<Endpoint> endpoints;
  private final int maxRowCount;
  private final Deadline deadline;

  HttpScanner(ServiceClient client, List<Endpoint> endpoints, int maxRowCount, Deadline deadline) {
    this.client = client;
    this.endpoints = endpoints;
    this.maxRowCount = maxRowCount;
    this.deadline = deadline;
  }

  @Override
  public Stream<ScannedRow> scanRows(RowScan scan) {
    Endpoint endpoint = getEndpoint(scan.atom().fragment());
    List<RequestPlanner.PlannedRequest> requests = endpoint.getPlanner().planRequests(scan);
    // A record that moves between the values of a required binding must do so twice to be missed.
    int roundCount = endpoint.getPlanner().hasSeveralMutableValues(requests) ? 2 : 1;
    // Answers overlap if the service ignores a parameter, or compares without regard to case.
    TreeMap<RowKey, ScannedRow> rows = new TreeMap<>(RowKey.ORDER);
    for (int round = 0; round < roundCount; round++) {
      AtomicLong rowCount = new AtomicLong();
      requests.stream()
          .gather(
              Gatherers.mapConcurrent(
                  client.getMaxConcurrency(),
                  request -> readPages(endpoint, scan, request, rowCount)))
          .forEachOrdered(rows::putAll);
    }
    return (scan.descending() ? rows.descendingMap() : rows)
        .values().stream().map(row -> Endpoint.selectFields(row, scan));
  }

  @Override
  public boolean readsOneState() {
    return false;
  }

  @Override
  public boolean mayChangeBetweenScans(Field field) {
    return endpoints.stream().noneMatch(endpoint -> endpoint.getPlanner().isImmutable(field));
  }

  @Override
  public boolean canSelectIds(Fragment fragment) {
    return getEndpoint(fragment).getPlanner().canSelectIds();
  }

  @Override
  public int getConcurrentIdCount(Fragment fragment) {
    return getEndpoint(fragment).getPlanner().getIdsPerRequest() * client.getMaxConcurrency();
  }

  @Override
  public StatisticsResult.FragmentSample sampleRows(FragmentView view, int sampleSize) {
    return new StatisticsResult.FragmentSample(
        view.fragment().index(), getEndpoint(view.fragment()).getEstimatedRowCount(), List.of());
  }

  private Map<RowKey, ScannedRow> readPages(
      Endpoint endpoint, RowScan scan, RequestPlanner.PlannedRequest planned, AtomicLong rowCount) {
    Fragment fragment = endpoint.getMapping().getFragment();
    IntConsumer rowCounter =
        count -> {
          if (rowCount.addAndGet(count) > maxRowCount) {
            throw new DocfedException(
                ErrorCode.LIMIT_EXCEEDED,
                "a subquery reads more than max_rows (%d) rows of %s from an HTTP source; add a filter that its service accepts, with one value unless the field has immutable: true"
                    .formatted(maxRowCount, fragment));
          }
        };
    Set<RowKey> previousKeys = null;
    for (int i = 0; i < MAX_READ_COUNT; i++) {
      PageReader reader =
          new PageReader(client, endpoint, scan, planned, deadline, rowCounter, i > 0);
      Map<RowKey, ScannedRow> rows = reader.readRows();
      if (rows != null && (!reader.needsConfirmation() || rows.keySet().equals(previousKeys))) {
        return Maps.filterKeys(rows, key -> scan.selectsId(key.id()));
      }
      previousKeys = rows == null ? null : rows.keySet();
      rowCounter.accept(-reader.getRowCount());
    }
    throw client.createError(
        "in %d attempts, the pages of %s shifted, repeated a row or differed from paging.total, or a single-use cursor lost a response; check the paging options, and that the service's order is stable. Pages of one record need paging.monotonic, and cursors that cannot be read twice need paging.stable_cursor"
            .formatted(MAX_READ_COUNT, fragment));
  }

  private Endpoint getEndpoint(Fragment fragment) {
    return endpoints.stream()
        .filter(endpoint -> endpoint.getMapping().getFragment().equals(fragment))
        .findFirst()
        .orElseThrow();
  }
}
