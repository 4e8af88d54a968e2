package io.docfed.store.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.UnprovenReadException;
import io.docfed.model.schema.Fragment;
import io.docfed.source.scan.ScannedRow;
import io.docfed.store.http.ParsedPage.Entry;
import io.docfed.store.http.ParsedPage.RowKey;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to read all pages of a request.
 *
 * <p>With offsets or page numbers, which a cursor or link may hold too, deleting an earlier record
 * moves a later one to a page that was already read. So each page needs a proof that it follows the
 * one before: an equal list version, a keyset cursor, an overlap of one record in a stable order,
 * or an unchanged previous page of a monotonic list. A proof that fails ends the attempt, and a
 * page without one is refused. journal/read-proofs.md explains each.
 */
final class PageReader {
  /** What to change if the pages of a list have no proof. */
  static final String PAGING_REMEDY =
      "set paging.stable_order: true if the position is an offset and no update reorders the records, paging.stable_cursor: true if it is a cursor that holds a key, paging.version or paging.version_header if the list has a version, or paging.monotonic: true if records are only appended";

  /** Ends a service that keeps sending new cursors with empty pages. */
  private static final int MAX_EMPTY_PAGES = 1000;

  private final ServiceClient client;
  private final Endpoint endpoint;
  private final Paging paging;
  private final Fragment fragment;
  private final Request request;
  private final Function<ServiceClient.Page, List<Entry>> parser;
  private final Deadline deadline;
  private final IntConsumer rowCounter;
  private final Map<RowKey, ScannedRow> rows = new HashMap<>();
  private final List<Long> totalCounts = new ArrayList<>();
  private final Set<String> versions = new HashSet<>();
  private long recordCount;
  private int rowCount;
  private @Nullable DocfedException cursorFailure;

  /** The first page with records that a stable cursor has returned, or else the last one. */
  private @Nullable ParsedPage firstCursorPage;

  /** The counter receives the number of rows of each record, and may throw to end the scan. */
  PageReader(
      ServiceClient client,
      Endpoint endpoint,
      Request request,
      Function<ServiceClient.Page, List<Entry>> parser,
      Deadline deadline,
      IntConsumer rowCounter) {
    this.client = client;
    this.endpoint = endpoint;
    this.request = request;
    this.parser = parser;
    this.deadline = deadline;
    this.rowCounter = rowCounter;
    paging = endpoint.getPaging();
    fragment = endpoint.getMapping().getFragment();
  }

  /**
   * Returns null if the pages may lack a row, and another attempt may succeed. Throws {@link
   * UnprovenReadException} if none can.
   */
  @Nullable Map<RowKey, ScannedRow> readRows() {
    ServiceClient.Page response =
        endpoint.fetchPage(
            paging.createUrl(client, request, 0), endpoint.isNotFoundEmpty(), deadline);
    if (!response.isFound()) {
      return rows;
    }
    ParsedPage first = parsePage(response);
    addEntries(first, first.entries());
    boolean isConsistent = paging.isNumbered() ? readNumberedPages(first) : readLinkedPages(first);
    return isConsistent && matchesTotalCount() ? rows : null;
  }

  /** Returns the sum of the counts that the counter has received. */
  int getRowCount() {
    return rowCount;
  }

  /** Returns the service's refusal of a cursor, if that ended the attempt. */
  @Nullable DocfedException findCursorFailure() {
    return cursorFailure;
  }

  /**
   * If the total changed between the pages, its smallest value is a lower bound. Other records can
   * then make up for a lost page, so the cursors must be repeatable.
   */
  private boolean matchesTotalCount() {
    if (totalCounts.isEmpty()) {
      return true;
    }
    long min = Collections.min(totalCounts);
    return min == Collections.max(totalCounts)
        ? recordCount == min
        : recordCount >= min && hasRepeatableCursors();
  }

  /** Repeats the scan's first cursor. At its end, that skips no page of a single-use one. */
  private boolean hasRepeatableCursors() {
    if (firstCursorPage == null || endpoint.hasRepeatableCursors()) {
      return true;
    }
    try {
      return verifyRepeatable(firstCursorPage);
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR) {
        throw e;
      }
      return false;
    }
  }

  private boolean verifyRepeatable(ParsedPage page) {
    if (Collections.disjoint(
        page.listKeys(), new HashSet<>(fetchPage(page.response().url()).listKeys()))) {
      return false;
    }
    endpoint.recordRepeatableCursor();
    return true;
  }

  private boolean readNumberedPages(ParsedPage first) {
    boolean isOffset = paging.type() == Paging.Type.OFFSET;
    ParsedPage previous = first;
    boolean previousIsOverlapOnly = false;
    for (int pageCount = 1; !previous.isEmpty(); pageCount++) {
      int overlap = isOffset && paging.version() == null && previous.entries().size() > 1 ? 1 : 0;
      ParsedPage page =
          fetchPage(
              paging.createUrl(client, request, isOffset ? recordCount - overlap : pageCount));
      boolean isAdjacent;
      if (paging.version() != null) {
        isAdjacent = versions.size() == 1;
      } else if (overlap > 0) {
        isAdjacent =
            page.startsWithLastRecordOf(previous)
                && (paging.hasStableOrder() || isOnlyPage(previous, page));
      } else if (page.isEmpty() && (previousIsOverlapOnly || isEvidentlyLast(previous, first))) {
        isAdjacent = true;
      } else if (page.isEmpty() && isOffset) {
        // One record is less than a full page. The second read detects a service that disagrees.
        isAdjacent = isUnchanged(previous);
      } else {
        isAdjacent = paging.isMonotonic() && followsInMonotonicList(previous);
      }
      // A row that comes twice has taken another one's position.
      if (!isAdjacent
          || !addEntries(page, page.entries().subList(overlap, page.entries().size()))) {
        return false;
      }
      previous = page;
      previousIsOverlapOnly = overlap > 0 && page.entries().size() == 1;
    }
    return true;
  }

  /**
   * Without a stable order, an overlap proves no adjacency, so the first response itself must show
   * that the list ends there. Returns false if the list has changed since.
   */
  private boolean isOnlyPage(ParsedPage first, ParsedPage overlapping) {
    boolean hasFurtherRecords = overlapping.entries().size() > 1;
    if (!hasFurtherRecords && isEvidentlyLast(first, first)) {
      return true;
    }
    if ((!hasFurtherRecords && paging.total() != null) || !isUnchanged(first)) {
      return false;
    }
    throw hasFurtherRecords
        ? createPagingRefusal()
        : client.createRefusal(
            "nothing shows that a list of %s ends with its first page; set paging.page_size or paging.total, or %s"
                .formatted(fragment, PAGING_REMEDY));
  }

  private DocfedException createPagingRefusal() {
    return client.createRefusal(
        "a list of %s has several pages, and a deletion or an update could move a record between them; %s"
            .formatted(fragment, PAGING_REMEDY));
  }

  /** Returns whether the page's own response shows that no record followed it. */
  private boolean isEvidentlyLast(ParsedPage page, ParsedPage first) {
    return page.entries().size() < paging.pageSize()
        || (page.equals(first) && totalCounts.equals(List.of(recordCount)));
  }

  /** Must be called after the page that follows previous was read. */
  private boolean followsInMonotonicList(ParsedPage previous) {
    if (endpoint.getPlanner().hasMutableFilter(request)) {
      throw client.createRefusal(
          "the list of %s may have several pages, and is filtered by a field whose updates shift them; set immutable: true on that filter if the field never changes, paging.version if the list has a version, or paging.page_size if it fits one page"
              .formatted(fragment));
    }
    return isUnchanged(previous);
  }

  private boolean readLinkedPages(ParsedPage first) {
    Set<URI> visitedUrls = new HashSet<>(Set.of(first.response().url()));
    URI url = paging.findNextUrl(client, request, first.response());
    if (url == null) {
      paging.checkOnlyPage(client, fragment, first.response(), first.entries().size());
    }
    ParsedPage previous = first;
    boolean triesOverlap =
        paging.hasStableOrder() && !paging.hasStableCursor() && paging.version() == null;
    boolean hasOverlapped = false;
    LinkPositions positions = new LinkPositions(first.response().url());
    while (url != null) {
      if (visitedUrls.contains(url) || visitedUrls.size() >= recordCount + MAX_EMPTY_PAGES) {
        throw client.createError("the pages of " + fragment + " do not end");
      }
      ParsedPage overlapping =
          triesOverlap ? tryFetchOverlappingPage(positions, url, previous) : null;
      if (overlapping != null && overlapping.startsWithLastRecordOf(previous)) {
        if (!visitedUrls.add(overlapping.response().url())) {
          return false;
        }
        addEntries(overlapping, overlapping.entries().subList(1, overlapping.entries().size()));
        hasOverlapped = true;
        previous = overlapping;
      } else {
        visitedUrls.add(url);
        ParsedPage page = paging.hasStableCursor() ? tryFetchCursorPage(url) : fetchPage(url);
        if (page == null
            || (overlapping != null && (hasOverlapped || revealsShift(overlapping, page)))) {
          return false;
        }
        if (!page.isEmpty() && page.listKeys().equals(previous.listKeys())) {
          throw client.createError(
              "the service repeats a page of " + fragment + "; check the paging parameter");
        }
        if (!followsLink(previous)) {
          return false;
        }
        addEntries(page, page.entries());
        triesOverlap = false;
        previous = page;
      }
      url = paging.findNextUrl(client, request, previous.response());
    }
    return true;
  }

  /** Returns whether the page that was just read continues previous without a gap. */
  private boolean followsLink(ParsedPage previous) {
    if (paging.version() != null) {
      return versions.size() == 1;
    }
    if (paging.hasStableCursor()) {
      return true;
    }
    if (!paging.isMonotonic()) {
      throw createPagingRefusal();
    }
    return followsInMonotonicList(previous);
  }

  /**
   * Returns null if the page may have been skipped. Any retry, also a proxy's, loses a page of a
   * cursor that advances with each request, or makes the service refuse it. Only a total reveals
   * the loss, so without one the endpoint must once return the same records for a repeated cursor.
   */
  private @Nullable ParsedPage tryFetchCursorPage(URI url) {
    ParsedPage page = null;
    try {
      page = fetchPage(url);
      if (firstCursorPage == null || firstCursorPage.isEmpty()) {
        firstCursorPage = page;
      }
      boolean needsRepetition =
          paging.total() == null && !endpoint.hasRepeatableCursors() && !page.isEmpty();
      return needsRepetition && !verifyRepeatable(page) ? null : page;
    } catch (DocfedException e) {
      if (e.getCode() != ErrorCode.SOURCE_ERROR) {
        throw e;
      }
      cursorFailure = page == null ? e : null;
      return null;
    }
  }

  /** Returns null if the URL holds no offset, or the service accepts only its own positions. */
  private @Nullable ParsedPage tryFetchOverlappingPage(
      LinkPositions positions, URI url, ParsedPage previous) {
    URI overlappingUrl = positions.findOverlappingUrl(url, recordCount);
    if (overlappingUrl == null || previous.entries().size() < 2) {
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

  /**
   * Returns whether an overlap failed because records have moved between the pages. Otherwise its
   * parameter may only resemble an offset.
   */
  private boolean revealsShift(ParsedPage overlapping, ParsedPage linked) {
    if (overlapping.isEmpty()) {
      return linked.isEmpty();
    }
    List<RowKey> first = overlapping.listKeys().getFirst();
    return rows.keySet().containsAll(first)
        ? !linked.isEmpty() && rows.keySet().containsAll(linked.listKeys().getFirst())
        : !linked.listKeys().contains(first);
  }

  private boolean isUnchanged(ParsedPage page) {
    return fetchPage(page.response().url()).listKeys().equals(page.listKeys());
  }

  private ParsedPage fetchPage(URI url) {
    return parsePage(endpoint.fetchPage(url, false, deadline));
  }

  private ParsedPage parsePage(ServiceClient.Page response) {
    VersionLocation version = paging.version();
    if (version != null) {
      versions.add(version.readVersion(client, response, response.body()));
    }
    return new ParsedPage(response, parser.apply(response));
  }

  /** Returns false if an earlier page had one of the rows. */
  @CanIgnoreReturnValue
  private boolean addEntries(ParsedPage page, List<Entry> entries) {
    // A service that counts with a window function has no total for an empty page.
    if (recordCount == 0 || !page.isEmpty()) {
      paging.readTotalCount(client, page.response()).ifPresent(totalCounts::add);
    }
    if (paging.isNumbered()
        && entries.stream()
            .flatMap(entry -> entry.rows().stream())
            .anyMatch(row -> rows.containsKey(row.getKey()))) {
      return false;
    }
    for (Entry entry : entries) {
      int count = Math.max(1, entry.rowCount());
      rowCount += count;
      rowCounter.accept(count);
      entry.rows().forEach(row -> addRow(row.getKey(), row.getValue()));
    }
    recordCount += entries.size();
    return true;
  }

  private void addRow(RowKey key, ScannedRow row) {
    ScannedRow previous = rows.put(key, row);
    if (previous != null && !previous.equals(row)) {
      throw client.createDocumentError(
          "the service sent two different rows of %s with one key".formatted(fragment), row.id());
    }
  }
}
