package io.docfed.store.http;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.UnprovenReadException;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Selection;
import io.docfed.source.store.Store;
import io.docfed.store.http.FakeService.Call;
import io.docfed.store.http.FakeService.Reply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cache between the store and the service keeps each response for good. */
class CacheTest extends LicencesFixture {
  private final List<Integer> ids = new CopyOnWriteArrayList<>(List.of(1, 2, 3, 4, 5));
  private final Map<Object, String> cachedBodies = new ConcurrentHashMap<>();

  @BeforeEach
  void raiseRateLimit() {
    options.put("requests_per_second", 10_000);
  }

  @Test
  void asksCachesToRevalidate() {
    serveThroughCache(Call::parameters, Map.of());
    assertThat(count(Selection.of())).isEqualTo(5);
    assertThat(service.listCalls())
        .singleElement()
        .satisfies(
            call -> assertThat(call.headers().get("Cache-Control")).containsExactly("no-cache"));
  }

  @ParameterizedTest
  @CsvSource({"Cache-Control, max-age=60", "Expires, 0", "Via, 1.1 proxy", "Server, nginx/1.26"})
  void readsCurrentRowsBehindACacheThatIgnoresNoCache(String headerName, String value) {
    serveThroughCache(Call::parameters, Map.of(headerName, value));
    assertSeesDeletion();
  }

  @Test
  void readsCurrentRowsBehindAnInvisibleCacheIfConfigured() {
    options.put("cache_policy", "bypass");
    serveThroughCache(Call::parameters, Map.of());
    assertSeesDeletion();
  }

  /** Only the first page is cached before the deletion, so no cached page has record 4. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {type: page, parameter: page, first: 1, monotonic: true} | true
      {type: link, page_size: 3, monotonic: true}              | false
      """)
  void losesNoRowOfAMonotonicListBehindAnInvisibleCache(String paging, boolean namesFirstPage) {
    endpoint.put("paging", ConfigNode.parse("paging", paging).toPlainMap());
    cachedBodies.put(namesFirstPage ? Map.of("page", List.of("1")) : Map.of(), formatPage(0, 3));
    ids.removeFirst();
    service.setHandler(
        call -> {
          int page = Integer.parseInt(call.get("page", "1"));
          String link = "<?page=2&_=%s>; rel=next".formatted(call.get("_", ""));
          return new Reply(
              200,
              cachedBodies.computeIfAbsent(call.parameters(), _ -> formatPage(3 * (page - 1), 3)),
              page == 1 ? Map.of("Link", link) : Map.of());
        });
    assertThat(count(Selection.of().withIds(IdList.of(DocumentId.of("4"))))).isEqualTo(1);
    assertThat(service.listCalls())
        .allMatch(call -> call.parameters().getOrDefault("_", List.of()).size() <= 1);
  }

  @ParameterizedTest
  @CsvSource({"Age, 30", "X-Cache, Hit from cloudfront", "Cache-Status, edge; hit"})
  void refusesACacheThatIgnoresTheQueryUnlessTrusted(String headerName, String value) {
    serveThroughCache(Call::path, Map.of(headerName, value));
    assertThatThrownBy(() -> count(Selection.of()))
        .isInstanceOf(UnprovenReadException.class)
        .hasMessageContaining("came from a cache");
    options.put("cache_policy", "trust");
    assertThat(count(Selection.of())).isEqualTo(5);
  }

  /** The service refuses the parameter, finds no such resource, or takes it for a filter. */
  @ParameterizedTest
  @CsvSource({"400", "404", "200"})
  void neverUsesAResponseThatTheUniqueParameterHasEmptied(int status) {
    endpoint.put("not_found_is_empty", true);
    Map<String, String> headers = new ConcurrentHashMap<>(Map.of("Cache-Control", "max-age=60"));
    service.setHandler(
        call ->
            call.parameters().containsKey("_")
                ? new Reply(status, "[]", Map.of())
                : new Reply(200, call.get("page", "1").equals("1") ? ONE_ROW : "[]", headers));
    assertThatThrownBy(() -> count(Selection.of()))
        .isInstanceOf(UnprovenReadException.class)
        .hasMessageContaining("cache_policy: trust");

    headers.put("Cache-Control", "private, max-age=60");
    assertThat(count(Selection.of())).isEqualTo(1);
    endpoint.put(
        "paging", Map.of("type", "page", "parameter", "page", "first", 1, "monotonic", true));
    assertThat(count(Selection.of())).isEqualTo(1);
  }

  private void assertSeesDeletion() {
    try (Store store = openStore()) {
      assertThat(store.count(Selection.of(), LATEST)).isEqualTo(5);
      ids.removeFirst();
      assertThat(count(Selection.of())).isEqualTo(4);
      ids.clear();
      assertThat(store.count(Selection.of(), LATEST)).isZero();
    }
  }

  private void serveThroughCache(Function<Call, Object> cacheKey, Map<String, String> headers) {
    service.setHandler(
        call ->
            new Reply(
                200,
                cachedBodies.computeIfAbsent(cacheKey.apply(call), _ -> formatPage(0, ids.size())),
                headers));
  }

  private String formatPage(int offset, int limit) {
    return ids.stream()
        .skip(offset)
        .limit(limit)
        .map("{\"id\": \"%d\", \"number\": 1, \"status\": \"V\"}"::formatted)
        .toList()
        .toString();
  }
}
