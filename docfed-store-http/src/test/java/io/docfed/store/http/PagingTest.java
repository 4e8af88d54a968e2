package io.docfed.store.http;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.ErrorCode;
import io.docfed.model.UnprovenReadException;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import io.docfed.store.http.FakeService.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of several pages. */
class PagingTest extends LicencesFixture {
  @Test
  void followsLinkHeaderThroughEmptyPage() {
    endpoint.put("paging", Map.of("type", "link", "page_size", 2, "stable_cursor", true));
    service.setHandler(
        call ->
            call.get("page", "1").equals("1")
                ? new Reply(
                    200, "[]", Map.of("Link", "<?page=9>; rel=\"last\", <?page=2>; rel=\"next\""))
                : Reply.of(ONE_ROW));
    assertThat(count(Selection.of())).isEqualTo(1);
    assertThat(service.listCalls())
        .extracting(call -> call.path() + call.get("page", ""))
        .containsExactly("/licences", "/licences2", "/licences2");
  }

  @ParameterizedTest
  @CsvSource({
    "0.0000001, 0.0000001",
    "1.10, 1.10",
    "1.7e9, 1700000000",
    "1e999999999, 1E+999999999"
  })
  void readsANumericIdAndCursorWithoutAnExponent(String number, String expected) {
    endpoint.putAll(
        Map.of(
            "records",
            "rows",
            "paging",
            Map.of("type", "cursor", "parameter", "after", "next", "next", "stable_cursor", true)));
    service.setHandler(
        call ->
            Reply.of(
                call.parameters().containsKey("after")
                    ? "{\"rows\": [], \"next\": null}"
                    : "{\"rows\": %s, \"next\": %s}"
                        .formatted(ONE_ROW.replace("\"a\"", number), number)));
    assertThat(count(Selection.of().withIds(IdList.of(DocumentId.of(expected))))).isEqualTo(1);
    assertThat(service.listCalls()).extracting(call -> call.get("after", "")).contains(expected);
  }

  @Test
  void reportsServiceThatIgnoresPaging() {
    endpoint.put("paging", Map.of("type", "offset", "parameter", "skip", "monotonic", true));
    service.setHandler(_ -> Reply.of(ONE_ROW));
    assertCountFails(ErrorCode.SOURCE_ERROR, "repeated a row");
  }

  @ParameterizedTest
  @CsvSource({"offset, 1", "offset, 3", "page, 1", "page, 3"})
  void losesNoRowThatADeletionMovesToAnEarlierPage(String type, int pageSize) {
    endpoint.put(
        "paging",
        type.equals("page")
            ? Map.of("type", type, "parameter", "at", "first", 0, "monotonic", true)
            : Map.of(
                "type",
                type,
                "parameter",
                "at",
                pageSize == 1 ? "monotonic" : "stable_order",
                true));
    options.putAll(Map.of("requests_per_second", 10_000, "max_rows", 10));
    assertDeletionLosesNoRow(
        4,
        (ids, index) ->
            Reply.of(
                formatRecords(
                    ids.stream()
                        .skip((long) index * (type.equals("page") ? pageSize : 1))
                        .limit(pageSize))));
  }

  @Test
  void refusesSingleRecordPagesOfAServiceThatIsNotMonotonic() {
    endpoint.put("paging", Map.of("type", "offset", "parameter", "at"));
    // Record 0 is absent only while offset 2 is read, so no response has record 2.
    List<List<Integer>> pages = List.of(List.of(0), List.of(1), List.of(3), List.of());
    service.setHandler(
        call -> Reply.of(formatRecords(pages.get(Integer.parseInt(call.get("at", ""))).stream())));
    assertCountFails(ErrorCode.SOURCE_ERROR, "need paging.monotonic");
  }

  @Test
  void reportsPagesInAnUnstableOrder() {
    endpoint.put(
        "paging", Map.of("type", "page", "parameter", "page", "first", 0, "monotonic", true));
    List<List<Integer>> pages = List.of(List.of(1, 2), List.of(2, 4), List.of());
    service.setHandler(
        call ->
            Reply.of(formatRecords(pages.get(Integer.parseInt(call.get("page", ""))).stream())));
    assertCountFails(ErrorCode.SOURCE_ERROR, "the pages of licences shifted, repeated a row");
  }

  /** The service has pages of two records, and omits its cursor from the last one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {type: cursor, parameter: at, next: cursor, stable_order: true} | 4 |
      {type: cursor, parameter: at, next: cursor}               | 0 |
      {type: cursor, parameter: at, next: cursor, page_size: 2} | 1 |
      {type: cursor, parameter: at, next: cursor, total: count} | 2 |
      {type: offset, parameter: at, total: count}               | 2 |
      {type: offset, parameter: at, total: count, stable_order: true} | 5 |
      {type: cursor, parameter: at, next: curser}               | 3 | nothing at paging.next (/curser)
      {type: cursor, parameter: at, next: curser, page_size: 2} | 3 | is a full page
      {type: cursor, parameter: at, next: curser, total: count} | 3 | differed from paging.total
      {type: cursor, parameter: at, next: cursor, total: cont}  | 3 | no integer at paging.total
      {type: link, page_size: 2}                                | 3 | is a full page
      {type: link}                                              | 3 | page_size: is required
      {type: none, total: count}                                | 3 | differed from paging.total
      {type: offset, parameter: at, first: 1, total: count}     | 3 | differed from paging.total
      {type: page, parameter: at}                               | 3 | first: is required
      {type: page, parameter: at, first: 0}                     | 3 | monotonic: must be true
      """)
  void acceptsOnlyAnUnambiguousLastPage(String paging, int recordCount, String message) {
    endpoint.putAll(
        Map.of("records", "data", "paging", ConfigNode.parse("paging", paging).toPlainMap()));
    service.setHandler(
        call -> {
          int start = Integer.parseInt(call.get("at", "0"));
          return Reply.of(
              "{\"data\": %s, \"count\": %d%s}"
                  .formatted(
                      formatRecords(IntStream.range(start, recordCount).limit(2).boxed()),
                      recordCount,
                      start + 2 < recordCount ? ", \"cursor\": " + (start + 2) : ""));
        });
    if (message == null) {
      assertThat(count(Selection.of())).isEqualTo(recordCount);
    } else {
      assertCountFails(ErrorCode.SOURCE_ERROR, message);
    }
  }

  @Test
  void reportsNextLinkOfAnEndpointWithoutPaging() {
    service.setHandler(_ -> new Reply(200, ONE_ROW, Map.of("Link", "<?page=2>; rel=next")));
    assertCountFails(ErrorCode.SOURCE_ERROR, "has a next page in its Link header");
  }

  private static String formatRecords(Stream<Integer> ids) {
    return ids.map("{\"id\": \"%d\", \"number\": 1, \"status\": \"V\"}"::formatted)
        .toList()
        .toString();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b", "a|b{c}^[d]", "a\\b`c", "100%", "caf\u00e9"})
  void followsLinkWithUnescapedCharacters(String cursor) {
    endpoint.put("records", "/rows");
    endpoint.put("paging", Map.of("type", "link", "next", "/next", "stable_cursor", true));
    String link = "/licences?escaped=x%20y&at=" + cursor.replace("\\", "\\\\");
    service.setHandler(
        call ->
            Reply.of(
                call.get("at", "").equals(cursor) && call.get("escaped", "").equals("x y")
                    ? "{\"rows\": " + ONE_ROW + "}"
                    : "{\"rows\": [], \"next\": \"" + link + "\"}"));
    assertThat(count(Selection.of())).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{type: link, next: link, stable_order: true}",
        "{type: cursor, parameter: at, next: cursor, total: count, stable_order: true}"
      })
  void losesNoRowWhenALinkHoldsAnOffset(String paging) {
    setPaging(paging);
    assertDeletionLosesNoRow(6, PagingTest::createLinkedPage);
  }

  /** Record 1 is absent whenever a later page is read, until the given call. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{type: link, next: link, stable_order: true}",
        "{type: cursor, parameter: at, next: cursor, stable_order: true}"
      })
  void losesNoRowWhenAShiftIsUndoneBetweenReads(String paging) {
    setPaging(paging);
    AtomicInteger shiftingCallCount = new AtomicInteger(Integer.MAX_VALUE);
    service.setHandler(
        call -> {
          int offset = Integer.parseInt(call.get("at", "0"));
          boolean isShifted = shiftingCallCount.getAndDecrement() > 0 && offset > 0;
          return createLinkedPage(isShifted ? List.of(2, 3, 4, 5) : List.of(1, 2, 3, 4, 5), offset);
        });
    assertCountFails(ErrorCode.SOURCE_ERROR, "pages");

    shiftingCallCount.set(4);
    assertThat(findIds(Selection.of())).containsExactly(1, 2, 3, 4, 5);
  }

  /** The service refuses, ignores or reinterprets a position that it has not issued. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 3, 4})
  void followsALinkThatOnlyResemblesAnOffset(int servedOffset) {
    setPaging("{type: link, next: link, monotonic: true}");
    service.setHandler(
        call -> {
          int position = Integer.parseInt(call.get("at", "0"));
          int offset = position % 3 == 0 ? position : servedOffset;
          return offset < 0
              ? Reply.of("invalid position")
              : createLinkedPage(List.of(1, 2, 3, 4, 5, 6, 7), offset);
        });
    assertThat(findIds(Selection.of())).containsExactly(1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void followsALinkWithAnotherParameterThatEqualsTheOffset() {
    setPaging("{type: link, next: link, monotonic: true}");
    service.setHandler(
        call -> {
          int offset = Integer.parseInt(call.get("at", "0"));
          List<Integer> ids =
              call.get("owner", "3").equals("3") ? List.of(1, 2, 3, 4, 5) : List.of(6, 7, 8, 9, 10);
          return createPageWithLink(ids, offset, "?owner=3&at=" + (offset + 3));
        });
    assertThat(findIds(Selection.of())).containsExactly(1, 2, 3, 4, 5);
  }

  /** The key is also an offset before the gap. */
  @Test
  void losesNoRowOfAKeysetLink() {
    setPaging("{type: link, next: link, stable_cursor: true}");
    for (int deletingCall = 2; deletingCall <= 5; deletingCall++) {
      List<Integer> ids = new ArrayList<>(List.of(1, 2, 3, 4, 5, 7, 8, 20, 21, 22, 30, 31));
      AtomicInteger callsUntilDeletion = new AtomicInteger(deletingCall);
      service.setHandler(
          call -> {
            if (callsUntilDeletion.decrementAndGet() == 0) {
              ids.removeFirst();
            }
            int key = Integer.parseInt(call.get("after", "0"));
            int offset = (int) ids.stream().filter(id -> id <= key).count();
            int lastId = ids.get(Math.min(offset + 2, ids.size() - 1));
            return createPageWithLink(ids, offset, "?after=" + lastId);
          });
      assertThat(findIds(Selection.of())).containsAll(ids);
    }
  }

  /** After the first page, record 1 is deleted and the last record moves to the front. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {type: offset, parameter: at, total: count} | 4
      {type: offset, parameter: at, total: count} | 6
      {type: link, next: link}                    | 6
      """)
  void losesNoRowOfAListWithoutAStableOrder(String paging, int recordCount) {
    setPaging(paging);
    List<Integer> ids = new ArrayList<>(IntStream.rangeClosed(1, recordCount).boxed().toList());
    service.setHandler(
        call -> {
          Reply reply = createLinkedPage(ids, Integer.parseInt(call.get("at", "0")));
          if (ids.size() == recordCount) {
            ids.set(0, ids.removeLast());
          }
          return reply;
        });
    if (recordCount == 4) {
      assertThat(findIds(Selection.of())).containsExactly(2, 3, 4);
    } else {
      assertThatThrownBy(() -> findIds(Selection.of()))
          .isInstanceOf(UnprovenReadException.class)
          .hasMessageContaining("paging.stable_order");
    }

    service.setHandler(
        call -> createLinkedPage(List.of(1, 2), Integer.parseInt(call.get("at", "0"))));
    assertThat(findIds(Selection.of())).containsExactly(1, 2);
    assertThat(new HttpStoreProvider().checkSource(schema, createShard(), false))
        .anyMatch(warning -> warning.contains("paging.stable_order"));
  }

  /** Record 4 always exists. It is first only while the second page is read. */
  @Test
  void refusesAnOffsetListWhoseFirstPageMayBeFull() {
    setPaging("{type: offset, parameter: at}");
    service.setHandler(
        call -> {
          int offset = Integer.parseInt(call.get("at", "0"));
          return createLinkedPage(offset == 0 ? List.of(1, 2, 3, 4) : List.of(4, 2, 3), offset);
        });
    assertThatThrownBy(() -> findIds(Selection.of()))
        .isInstanceOf(UnprovenReadException.class)
        .hasMessageContaining("paging.page_size");
  }

  /** The link continues after the current position of record 30, which has moved to the end. */
  @Test
  void refusesAnUndeclaredLinkThatHoldsTheLastKey() {
    setPaging("{type: link, next: link}");
    service.setHandler(
        call ->
            call.parameters().isEmpty()
                ? createPageWithLink(List.of(10, 20, 30, 40, 50), 0, "?after=30")
                : createLinkedPage(List.of(10, 20, 40, 50, 30), 5));
    assertThatThrownBy(() -> findIds(Selection.of()))
        .isInstanceOf(UnprovenReadException.class)
        .hasMessageContaining("paging.stable_cursor");
  }

  /** Record 1 is absent whenever the second page is read, so no response has record 4. */
  @ParameterizedTest
  @ValueSource(strings = {"token=x3", "page=2", "after=x3"})
  void refusesSeveralPagesOfAnOpaqueLink(String nextQuery) {
    setPaging("{type: link, next: link}");
    service.setHandler(
        call ->
            call.parameters().isEmpty()
                ? createPageWithLink(List.of(1, 2, 3, 4, 5), 0, "?" + nextQuery)
                : createLinkedPage(List.of(2, 3, 4, 5), 3));
    assertThatThrownBy(() -> findIds(Selection.of()))
        .isInstanceOf(UnprovenReadException.class)
        .hasMessageContaining("paging.stable_cursor");

    service.setHandler(_ -> createLinkedPage(List.of(1, 2), 0));
    assertThat(findIds(Selection.of())).containsExactly(1, 2);
    assertThat(new HttpStoreProvider().checkSource(schema, createShard(), false))
        .anyMatch(warning -> warning.contains("paging.stable_cursor"));
  }

  /** Record 1 is absent whenever a later page is read, until the given call. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{type: page, parameter: page, first: 0, version: revision}",
        "{type: offset, parameter: at, version_header: ETag}",
        "{type: link, next: link, version_header: ETag}"
      })
  void acceptsOnlyThePagesOfOneListVersion(String paging) {
    setPaging(paging);
    AtomicInteger shiftingCallCount = new AtomicInteger(Integer.MAX_VALUE);
    service.setHandler(
        call -> {
          int offset =
              Integer.parseInt(call.get("at", "0")) + 3 * Integer.parseInt(call.get("page", "0"));
          int revision = Math.max(0, shiftingCallCount.getAndDecrement());
          String body =
              createLinkedPage(
                      revision > 0 && offset > 0 ? List.of(2, 3, 4, 5) : List.of(1, 2, 3, 4, 5),
                      offset)
                  .body();
          return new Reply(
              200,
              "{\"revision\": " + revision + ", " + body.substring(1),
              Map.of("ETag", "\"" + revision + "\""));
        });
    assertCountFails(ErrorCode.SOURCE_ERROR, "changed their version");

    shiftingCallCount.set(3);
    assertThat(findIds(Selection.of())).containsExactly(1, 2, 3, 4, 5);

    service.setHandler(_ -> createLinkedPage(List.of(1), 0));
    assertCountFails(ErrorCode.SOURCE_ERROR, "a response has no value at version");
  }

  /** Deletes the first of ten records before each call in turn, from the second to lastCall. */
  private void assertDeletionLosesNoRow(
      int lastCall, BiFunction<List<Integer>, Integer, Reply> pageFactory) {
    for (int deletingCall = 2; deletingCall <= lastCall; deletingCall++) {
      List<Integer> ids = new ArrayList<>(IntStream.range(0, 10).boxed().toList());
      AtomicInteger callsUntilDeletion = new AtomicInteger(deletingCall);
      service.setHandler(
          call -> {
            if (callsUntilDeletion.decrementAndGet() == 0) {
              ids.removeFirst();
            }
            return pageFactory.apply(ids, Integer.parseInt(call.get("at", "0")));
          });
      assertThat(findIds(Selection.of())).containsAll(ids);
    }
  }

  @Test
  void readsEachPageOnceWithAStableCursor() {
    setPaging("{type: link, next: link, stable_cursor: true, total: count}");
    service.setHandler(
        call -> createLinkedPage(List.of(1, 2, 3, 4), Integer.parseInt(call.get("at", "0"))));
    assertThat(findIds(Selection.of())).containsExactly(1, 2, 3, 4);
    assertThat(service.listCalls()).hasSize(2);
  }

  /** The service has at least 10 records, and serves only the first 4. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsCappedListWhoseTotalChanges(boolean isGrowing) {
    setPaging("{type: offset, parameter: at, total: count, stable_order: true}");
    service.setHandler(
        call -> {
          int start = Integer.parseInt(call.get("at", ""));
          return Reply.of(
              "{\"data\": %s, \"count\": %d}"
                  .formatted(
                      formatRecords(IntStream.range(start, 4).limit(2).boxed()),
                      isGrowing ? 10 + start : start < 4 ? 10 : 0));
        });
    assertCountFails(ErrorCode.SOURCE_ERROR, "differed from paging.total");
  }

  /** Record 1 leaves the filtered list whenever the second page is read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNoRowOfAListThatIsFilteredByAMutableField(boolean isBinding) {
    setPaging("{type: page, parameter: at, first: 0, monotonic: true}");
    bindingFields = isBinding ? Set.of(status) : null;
    endpoint.putAll(
        Map.of(
            "id_parameter",
            "id",
            "filters",
            Map.of("status", Map.of("equals", "state", "validated", true))));
    service.setHandler(
        call -> {
          int page = Integer.parseInt(call.get("at", ""));
          boolean isShifted = call.parameters().containsKey("state") && page > 0;
          return createLinkedPage(
              isShifted ? List.of(2, 3, 4, 5) : List.of(1, 2, 3, 4, 5), page * 3);
        });
    Selection valid = Selection.of(Atom.of(licences, FieldFilter.In.of(status, "VALID")));
    if (!isBinding) {
      assertThat(findIds(valid)).containsExactly(1, 2, 3, 4, 5);
      return;
    }
    assertThatThrownBy(() -> findIds(valid)).isInstanceOf(UnprovenReadException.class);

    setPaging("{type: page, parameter: at, first: 0, monotonic: true, page_size: 3}");
    service.setHandler(
        call -> createLinkedPage(List.of(1, 2), 3 * Integer.parseInt(call.get("at", ""))));
    assertThat(findIds(valid)).containsExactly(1, 2);
  }

  @Test
  void sendsFilterOfAnImmutableFieldWithPageNumbers() {
    setPaging("{type: page, parameter: at, first: 0, monotonic: true}");
    endpoint.put(
        "filters",
        Map.of("status", Map.of("equals", "state", "validated", true, "immutable", true)));
    service.setHandler(call -> createLinkedPage(List.of(1), Integer.parseInt(call.get("at", ""))));
    assertThat(findIds(Selection.of(Atom.of(licences, FieldFilter.In.of(status, "VALID")))))
        .containsExactly(1);
    assertThat(service.listCalls()).allMatch(call -> call.get("state", "").equals("V"));
  }

  private void setPaging(String paging) {
    options.put("requests_per_second", 10_000);
    endpoint.putAll(
        Map.of("records", "data", "paging", ConfigNode.parse("paging", paging).toPlainMap()));
  }

  private List<Integer> findIds(Selection selection) {
    try (Store store = openStore()) {
      return store
          .find(new Subquery.Find(selection, Order.IDENTITY_ASCENDING, 100, List.of()), LATEST)
          .ids()
          .toList()
          .stream()
          .map(id -> Integer.valueOf(id.toString()))
          .toList();
    }
  }

  /** Returns up to three records from the offset, with a link and a cursor to the next ones. */
  private static Reply createLinkedPage(List<Integer> ids, int offset) {
    return createPageWithLink(ids, offset, "?at=" + (offset + 3));
  }

  private static Reply createPageWithLink(List<Integer> ids, int offset, String nextQuery) {
    int end = offset + 3;
    return Reply.of(
        "{\"data\": %s, \"count\": %d, \"cursor\": %s, \"link\": %s}"
            .formatted(
                formatRecords(ids.stream().skip(offset).limit(3)),
                ids.size(),
                end < ids.size() ? end : null,
                end < ids.size() ? "\"/licences" + nextQuery + "\"" : null));
  }
}
