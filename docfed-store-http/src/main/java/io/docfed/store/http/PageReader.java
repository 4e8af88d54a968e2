package io.docfed.store.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Values;
import io.docfed.source.scan.RowScan;
import io.docfed.source.scan.ScannedRow;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to read all pages of a request.
 *
 * <p>With offsets or page numbers, which a cursor or link may hold too, deleting an earlier record
 * moves a later one to a page that was already read. So each page is tied to the one before it: an
 * offset, also one within a link, overlaps it by one record, and where that is impossible it is
 * read again. A failed comparison ends the attempt.
 */
final class PageReader {
  /** Ends a service that keeps sending new cursors with empty pages. */
  private static final int MAX_EMPTY_PAGES = 1000;

  /** Identifies a row. The key of a header is null. */
  record RowKey(DocumentId id, @Nullable Object key) {
    static final Comparator<RowKey> ORDER =
        Comparator.comparing(RowKey::id)
            .thenComparing((left, right) -> Values.compare(left.key(), right.key()));
  }

  /** A record's id, and its rows. */
  private record Entry(DocumentId id, List<ScannedRow> rows) {}

  private record Page(ServiceClient.Page response, List<Entry> entries) {}

  private final ServiceClient client;
  private final Endpoint endpoint;
  private final Paging paging;
  private final Fragment fragment;
  private final RowScan scan;
  private final RequestPlanner.PlannedRequest planned;
  private final Deadline deadline;
  private final IntConsumer rowCounter;
  private final boolean isRestart;
  private final Map<RowKey, ScannedRow> rows = new HashMap<>();
  private final List<Long> totalCounts = new ArrayList<>();
  private long recordCount;
  private int rowCount;
  private boolean assumesMonotonicList;

  /** The counter receives the number of rows of each record, and may throw to end the scan. */
  PageReader(
      ServiceClient client,
      Endpoint endpoint,
      RowScan scan,
      RequestPlanner.PlannedRequest planned,
      Deadline deadline,
      IntConsumer rowCounter,
      boolean isRestart) {
    this.isRestart = isRestart;
    this.client = client;
    this.endpoint = endpoint;
    this.scan = scan;
    this.planned = planned;
    this.deadline = deadline;
    this.rowCounter = rowCounter;
    paging = endpoint.getPaging();
    fragment = endpoint.getMapping().getFragment();
  }

  /** Returns null if the pages may lack a row. */
  @Nullable Map<RowKey, ScannedRow> readRows() {
    URI url = paging.createUrl(client, planned.request(), 0);
    ServiceClient.Page response =
        client.fetchPage(
            url, endpoint.getPathTemplate(), endpoint.isNotFoundEmpty(), null, deadline);
    if (response == null) {
      return rows;
    }
    Page first = parsePage(response);
    addEntries(first, first.entries());
    boolean isConsistent = paging.isNumbered() ? readNumberedPages(first) : readLinkedPages(first);
    return isConsistent && matchesTotalCount() ? rows : null;
  }

  /** Returns the sum of the counts that the counter has received. */
  int getRowCount() {
    return rowCount;
  }

  /**
   * Returns whether another attempt must find the same rows, because the pages were compared as
   * those of a monotonic list, although records can enter and leave it at any position.
   */
  boolean needsConfirmation() {
    return assumesMonotonicList && endpoint.getPlanner().hasMutableFilter(planned.request());
  }

  /** If the total changed between the pages, its smallest value is a lower bound. */
  private boolean matchesTotalCount() {
    if (totalCounts.isEmpty()) {
      return true;
    }
    long min = Collections.min(totalCounts);
    return min == Collections.max(totalCounts) ? recordCount == min : recordCount >= min;
  }

  private boolean readNumberedPages(Page first) {
    Page previous = first;
    boolean previousIsOverlapOnly = false;
    for (int pageCount = 1; !previous.entries().isEmpty(); pageCount++) {
      boolean isOffset = paging.type() == Paging.Type.OFFSET;
      int overlap = isOffset && previous.entries().size() > 1 ? 1 : 0;
      Page page =
          fetchPage(
              paging.createUrl(
                  client, planned.request(), isOffset ? recordCount - overlap : pageCount));
      List<List<RowKey>> keys = listKeys(page);
      boolean isAdjacent;
      if (overlap > 0) {
        isAdjacent = startsWithLastRecord(page, previous);
      } else if (!paging.isMonotonic() && !keys.isEmpty()) {
        // A second read would not reveal an insertion that undoes a deletion.
        isAdjacent = false;
      } else {
        assumesMonotonicList |= !keys.isEmpty() || !isOffset;
        // A page with nothing but the overlap, and then an empty one, both mark the same end.
        isAdjacent = (previousIsOverlapOnly && keys.isEmpty()) || isUnchanged(previous);
      }
      // A row that comes twice has taken another one's position.
      if (!isAdjacent || !addEntries(page, page.entries().subList(overlap, keys.size()))) {
        return false;
      }
      previous = page;
      previousIsOverlapOnly = overlap > 0 && keys.size() == 1;
    }
    return true;
  }

  private boolean readLinkedPages(Page first) {
    Set<URI> visitedUrls = new HashSet<>(Set.of(first.response().url()));
    URI url = paging.findNextUrl(client, planned.request(), first.response());
    if (url == null) {
      paging.checkOnlyPage(client, fragment, first.response(), first.entries().size());
    }
    Page previous = first;
    boolean hasBoundary = false;
    boolean hasOverlapped = false;
    LinkOffsets offsets = new LinkOffsets(first.response().url());
    while (url != null) {
      if (visitedUrls.contains(url) || visitedUrls.size() >= recordCount + MAX_EMPTY_PAGES) {
        throw client.createError("the pages of " + fragment + " do not end");
      }
      Page overlapping = hasBoundary ? null : tryFetchOverlappingPage(offsets, url, previous);
      if (overlapping != null && startsWithLastRecord(overlapping, previous)) {
        if (!visitedUrls.add(overlapping.response().url())) {
          return false;
        }
        addEntries(overlapping, overlapping.entries().subList(1, overlapping.entries().size()));
        hasOverlapped = true;
        url = paging.findNextUrl(client, planned.request(), overlapping.response());
        previous = overlapping;
        continue;
      }
      visitedUrls.add(url);
      Page page = paging.hasStableCursor() ? tryFetchCursorPage(url) : fetchPage(url);
      if (page == null) {
        return false;
      }
      if (overlapping != null && (hasOverlapped || revealsShift(overlapping, page))) {
        return false;
      }
      if (!page.entries().isEmpty() && page.entries().equals(previous.entries())) {
        throw client.createError(
            "the service repeats a page of " + fragment + "; check the paging parameter");
      }
      hasBoundary = recordCount > 0 && !paging.hasStableCursor();
      if (hasBoundary && !isUnchanged(previous)) {
        return false;
      }
      addEntries(page, page.entries());
      url = paging.findNextUrl(client, planned.request(), page.response());
      previous = page;
    }
    // The last page's second read reveals a deletion that an insertion has undone since.
    return !hasBoundary
        || (isUnchanged(previous) && Comparators.isInOrder(totalCounts, Comparator.naturalOrder()));
  }

  /**
   * Returns null if a retry may have skipped a page. A service may answer a used cursor with the
   * next page, an empty one or an error. It does none of these if it returns the same records
   * twice.
   */
  private @Nullable Page tryFetchCursorPage(URI url) {
    TransmissionCounter transmissions = new TransmissionCounter(isRestart);
    try {
      Page page = fetchPage(url, transmissions);
      return !transmissions.isRepeated() || (!page.entries().isEmpty() && isUnchanged(page))
          ? page
          : null;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR || !transmissions.isRepeated()) {
        throw e;
      }
      return null;
    }
  }

  /** Returns null if the URL holds no offset, or the service accepts only its own positions. */
  private @Nullable Page tryFetchOverlappingPage(LinkOffsets offsets, URI url, Page previous) {
    URI overlappingUrl = offsets.findOverlappingUrl(url, recordCount);
    if (overlappingUrl == null || paging.hasStableCursor() || previous.entries().size() < 2) {
      return null;
    }
    try {
      return fetchPage(overlappingUrl);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR && e.getCode() != ErrorCode.SOURCE_UNREACHABLE) {
        throw e;
      }
      return null;
    }
  }

  private boolean startsWithLastRecord(Page page, Page previous) {
    return !page.entries().isEmpty()
        && listKeys(page).getFirst().equals(listKeys(previous).getLast());
  }

  /**
   * Returns whether an overlap failed because records have moved to an earlier page. Otherwise its
   * parameter may only resemble an offset.
   */
  private boolean revealsShift(Page overlapping, Page linked) {
    if (overlapping.entries().isEmpty()) {
      return linked.entries().isEmpty();
    }
    List<RowKey> first = listKeys(overlapping).getFirst();
    return !rows.keySet().containsAll(first) && !listKeys(linked).contains(first);
  }

  private boolean isUnchanged(Page page) {
    return listKeys(fetchPage(page.response().url())).equals(listKeys(page));
  }

  private Page fetchPage(URI url) {
    return fetchPage(url, null);
  }

  private Page fetchPage(URI url, @Nullable TransmissionCounter transmissions) {
    return parsePage(
        Objects.requireNonNull(
            client.fetchPage(url, endpoint.getPathTemplate(), false, transmissions, deadline)));
  }

  private Page parsePage(ServiceClient.Page response) {
    List<JsonNode> records = endpoint.listRecords(client, response.body());
    return new Page(
        response,
        records.stream()
            .map(
                record -> {
                  DocumentId id = endpoint.readId(record, planned.pathId());
                  return new Entry(id, endpoint.readRows(client, record, id, scan));
                })
            .toList());
  }

  /** Returns the keys of each record's rows, or its id alone if it has no items. */
  private List<List<RowKey>> listKeys(Page page) {
    return Lists.transform(
        page.entries(),
        entry ->
            entry.rows().isEmpty()
                ? List.of(new RowKey(entry.id(), null))
                : Lists.transform(entry.rows(), this::getKey));
  }

  private RowKey getKey(ScannedRow row) {
    return new RowKey(row.id(), fragment.isHeader() ? null : row.row().getKey());
  }

  /** Returns false if an earlier page had one of the rows. */
  @CanIgnoreReturnValue
  private boolean addEntries(Page page, List<Entry> entries) {
    // A service that counts with a window function has no total for an empty page.
    if (recordCount == 0 || !page.entries().isEmpty()) {
      paging.readTotalCount(client, page.response()).ifPresent(totalCounts::add);
    }
    if (paging.isNumbered()
        && entries.stream()
            .flatMap(entry -> entry.rows().stream())
            .anyMatch(row -> rows.containsKey(getKey(row)))) {
      return false;
    }
    for (Entry entry : entries) {
      int count = Math.max(1, entry.rows().size());
      rowCount += count;
      rowCounter.accept(count);
      entry.rows().forEach(this::addRow);
    }
    recordCount += entries.size();
    return true;
  }

  private void addRow(ScannedRow row) {
    ScannedRow previous = rows.put(getKey(row), row);
    if (previous != null && !previous.equals(row)) {
      throw client.createDocumentError(
          "the service sent two different rows of %s with one key".formatted(fragment), row.id());
    }
  }
}
