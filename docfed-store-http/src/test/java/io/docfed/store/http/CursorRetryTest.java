package io.docfed.store.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.subquery.Selection;
import io.docfed.store.http.FakeService.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A response is lost after the service has processed the request's cursor. */
class CursorRetryTest extends LicencesFixture {
  private static final int PAGE_COUNT = 4;
  private static final int PAGE_SIZE = 2;
  private static final int RECORD_COUNT = PAGE_COUNT * PAGE_SIZE;

  /** The service's response to a cursor that was already used. */
  enum Reuse {
    SAME_PAGE,
    NEXT_PAGE,
    EMPTY_PAGE,
    ERROR
  }

  enum Fault {
    GATEWAY_TIMEOUT,
    /** HttpClient itself sends the request again. */
    CLOSED_CONNECTION,
    /** The service does not process the request. */
    RATE_LIMIT,
    /** A proxy sends the request again, and returns only the second response. */
    PROXY_RETRY
  }

  private final Map<String, Object> paging =
      new HashMap<>(
          Map.of(
              "type",
              "cursor",
              "parameter",
              "at",
              "next",
              "cursor",
              "stable_cursor",
              true,
              "total",
              "count"));
  private final AtomicInteger pageCount = new AtomicInteger(PAGE_COUNT);
  private volatile boolean closesUsedConnections;

  @BeforeEach
  void configurePaging() {
    options.put("requests_per_second", 10_000);
    endpoint.put("records", "data");
    endpoint.put("paging", paging);
  }

  @ParameterizedTest
  @CsvSource({
    "NEXT_PAGE, GATEWAY_TIMEOUT",
    "NEXT_PAGE, CLOSED_CONNECTION",
    "EMPTY_PAGE, GATEWAY_TIMEOUT",
    "EMPTY_PAGE, CLOSED_CONNECTION",
    "ERROR, GATEWAY_TIMEOUT",
    "ERROR, CLOSED_CONNECTION",
    "NEXT_PAGE, PROXY_RETRY"
  })
  void readsAllRowsOfASingleUseCursor(Reuse reuse, Fault fault) {
    for (int lostIndex : IntStream.range(0, PAGE_COUNT).toArray()) {
      AtomicBoolean isPending = new AtomicBoolean(true);
      servePages(reuse, fault, index -> index == lostIndex && isPending.getAndSet(false));
      assertThat(count(Selection.of())).as("page %d lost", lostIndex).isEqualTo(RECORD_COUNT);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SAME_PAGE, GATEWAY_TIMEOUT",
    "SAME_PAGE, CLOSED_CONNECTION",
    "NEXT_PAGE, RATE_LIMIT"
  })
  void continuesTheScanAfterASafeRetry(Reuse reuse, Fault fault) {
    Set<Integer> failedIndexes = ConcurrentHashMap.newKeySet();
    servePages(reuse, fault, index -> index > 0 && failedIndexes.add(index));
    assertThat(count(Selection.of())).isEqualTo(RECORD_COUNT);
    assertThat(service.listCalls()).filteredOn(call -> call.parameters().isEmpty()).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"SAME_PAGE", "NEXT_PAGE"})
  void losesNoPageForWhichAppendedRecordsMakeUp(Reuse reuse) {
    AtomicBoolean isPending = new AtomicBoolean(true);
    servePages(
        reuse,
        Fault.PROXY_RETRY,
        index -> {
          boolean appends = index == 1 && isPending.getAndSet(false);
          pageCount.addAndGet(appends ? 1 : 0);
          return appends && reuse == Reuse.NEXT_PAGE;
        });
    assertThat(count(Selection.of())).isEqualTo(RECORD_COUNT + PAGE_SIZE);
    assertThat(service.listCalls())
        .filteredOn(call -> call.parameters().isEmpty())
        .hasSize(reuse == Reuse.SAME_PAGE ? 1 : 2);
  }

  @Test
  void failsIfEveryAttemptLosesAPage() {
    servePages(Reuse.NEXT_PAGE, Fault.GATEWAY_TIMEOUT, index -> index == 1);
    assertCountFails(ErrorCode.SOURCE_ERROR, "differed from paging.total");
  }

  @ParameterizedTest
  @EnumSource(names = {"NEXT_PAGE", "EMPTY_PAGE", "ERROR"})
  void refusesASingleUseCursorWithoutATotal(Reuse reuse) {
    paging.remove("total");
    servePages(reuse, Fault.PROXY_RETRY, _ -> false);
    assertCountFails(ErrorCode.SOURCE_ERROR, "used only once needs paging.total");
  }

  @Test
  void readsARepeatableCursorWithoutATotal() {
    paging.remove("total");
    Set<Integer> failedIndexes = ConcurrentHashMap.newKeySet();
    servePages(Reuse.SAME_PAGE, Fault.GATEWAY_TIMEOUT, failedIndexes::add);
    assertThat(count(Selection.of())).isEqualTo(RECORD_COUNT);
  }

  @ParameterizedTest
  @EnumSource
  void readsAServiceThatClosesEachConnectionAfterOneResponse(Reuse reuse) {
    closesUsedConnections = true;
    servePages(reuse, Fault.CLOSED_CONNECTION, _ -> false);
    assertThat(count(Selection.of())).isEqualTo(RECORD_COUNT);
  }

  private void servePages(Reuse reuse, Fault fault, IntPredicate failsAtIndex) {
    Set<Integer> usedPorts = ConcurrentHashMap.newKeySet();
    AtomicInteger nextIndex = new AtomicInteger();
    service.setHandler(
        call -> {
          if (closesUsedConnections && !usedPorts.add(call.clientPort())) {
            throw new UncheckedIOException(new IOException("the connection is closed"));
          }
          int index = Integer.parseInt(call.get("at", "0"));
          if (index > 0 && index < nextIndex.get() && reuse != Reuse.SAME_PAGE) {
            if (reuse == Reuse.ERROR) {
              return new Reply(410, "", Map.of());
            }
            index = reuse == Reuse.NEXT_PAGE ? nextIndex.get() : PAGE_COUNT;
          }
          boolean fails = failsAtIndex.test(index);
          if (!fails || fault != Fault.RATE_LIMIT) {
            nextIndex.set(index + 1);
          }
          if (!fails) {
            return createPage(index);
          }
          return switch (fault) {
            case GATEWAY_TIMEOUT -> new Reply(504, "", Map.of());
            case PROXY_RETRY -> createPage(index == 0 ? 0 : nextIndex.getAndIncrement());
            case RATE_LIMIT -> new Reply(429, "", Map.of());
            case CLOSED_CONNECTION -> throw new UncheckedIOException(new IOException("injected"));
          };
        });
  }

  private Reply createPage(int index) {
    int recordCount = pageCount.get() * PAGE_SIZE;
    return Reply.of(
        "{\"data\": %s, \"count\": %d, \"cursor\": %s}"
            .formatted(
                IntStream.range(index * PAGE_SIZE, recordCount)
                    .limit(PAGE_SIZE)
                    .mapToObj("{\"id\": \"%d\", \"number\": 1, \"status\": \"V\"}"::formatted)
                    .toList(),
                recordCount,
                index + 1 < pageCount.get() ? index + 1 : null));
  }
}
