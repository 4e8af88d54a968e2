package io.docfed.store.http;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.model.value.ValueParser;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Timestamps without an offset, in records and in the mapping. */
class TimeZoneTest {
  private static final String PARIS = "time_zone: Europe/Paris";

  @AutoClose private final FakeService service = new FakeService();
  private final Map<String, List<String>> parameters = new ConcurrentHashMap<>();

  @ParameterizedTest
  @CsvSource({
    "2026-07-01T10:30,    2026-07-01T08:30Z, 2026-07-01T10:30:00+02:00, 2026-07-01T10:30:00+02:00",
    "2026-07-01T09:30+01, 2026-07-01T08:30Z, 2026-07-01T10:30:00+02:00, 2026-07-01T10:30:00+02:00",
    "2026-01-02,          2026-01-01T23:00Z, 2026-01-02T00:00:00+01:00, 2026-01-02T00:00:00+01:00",
    "2026-10-25T02:30,    2026-10-25T01:30Z, 2026-10-25T02:30:00+02:00, 2026-10-25T03:30:00+01:00"
  })
  void convertsRecordsAndBounds(
      String value, String instant, String expectedMin, String expectedMax) {
    serveRecord(value);
    assertThat(countMatches(PARIS, instant)).isEqualTo(1);
    assertThat(parameters)
        .containsEntry("from", List.of(expectedMin))
        .containsEntry("to", List.of(expectedMax));
  }

  @Test
  void requiresTimeZoneOnlyWithoutOffset() {
    serveRecord("2026-03-29T02:30Z");
    assertThat(countMatches("", "2026-03-29T02:30Z")).isEqualTo(1);
    assertThat(parameters).containsEntry("from", List.of("2026-03-29T02:30:00Z"));
    assertThat(checkSource("", true)).isEmpty();
    assertThat(checkSource("", false))
        .singleElement()
        .asString()
        .contains("placed_at", "time_zone");

    serveRecord("2026-03-29T02:30");
    assertThatThrownBy(() -> checkSource("", true))
        .hasMessageContainingAll("field placed_at", "time_zone");
    assertThatThrownBy(() -> checkSource(PARIS, true)).hasMessageContaining("does not exist");
  }

  @ParameterizedTest
  @CsvSource({"constant: '2026-07-01 10:30'", "codes: {A: '2026-07-01 10:30'}"})
  void requiresOffsetInMapping(String entry) {
    assertThatThrownBy(
            () -> checkSource("mapping: {orders: {fields: {placed_at: {" + entry + "}}}}", true))
        .hasMessageContainingAll("placed_at", "needs a UTC offset");
  }

  private void serveRecord(String value) {
    service.setHandler(
        call -> {
          parameters.putAll(call.parameters());
          return FakeService.Reply.of("[{\"id\": 1, \"placed_at\": \"" + value + "\"}]");
        });
  }

  private long countMatches(String option, String instant) {
    Federation federation = createFederation(option);
    Fragment header = federation.getSchema().getHeader();
    long time = (Long) ValueParser.parse("instant", DataType.TIMESTAMP, instant);
    try (Store store = new HttpStore(federation.getSchema(), federation.getShards().getFirst())) {
      return store.count(
          Selection.of(
              Atom.of(header, new FieldFilter.Range(header.getField("placed_at"), time, time))),
          LATEST);
    }
  }

  private List<String> checkSource(String option, boolean scansValues) {
    Federation federation = createFederation(option);
    return new HttpStoreProvider()
        .checkSource(federation.getSchema(), federation.getShards().getFirst(), scansValues);
  }

  private Federation createFederation(String option) {
    return FederationLoader.parse(
        """
        document: orders
        identity: {id: BIGINT}
        fields: {placed_at: TIMESTAMP}
        sources:
          shop:
            view: SELECT id, placed_at FROM orders
            read_only: true
            capabilities: {range: [placed_at]}
            store:
              type: http
              options:
                url: %s
                endpoints:
                  orders:
                    path: /orders
                    paging: {type: none}
                    filters: {placed_at: {min: from, max: to, validated: true}}
                %s
        """
            .formatted(service.getUrl(), option));
  }
}
