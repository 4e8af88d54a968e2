package io.docfed.store.http;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.UnprovenReadException;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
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
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner moves a record between two values that a search both selects. */
class ChangingRecordTest extends LicencesFixture {
  private static final String RECORD = "{\"id\": \"%s\", \"number\": %d, \"status\": \"%s\"}";

  private final Selection anyStatus =
      Selection.of(Atom.of(licences, FieldFilter.In.of(status, "VALID", "REVOKED")));
  private final List<List<Atom>> alternatives =
      List.of(List.of(createAtom("VALID")), List.of(createAtom("REVOKED")));
  private final AtomicInteger requestCount = new AtomicInteger();

  @BeforeEach
  void configureFilter() {
    options.putAll(Map.of("requests_per_second", 10_000, "max_concurrency", 1, "max_rows", 2));
    endpoint.put("filters", Map.of("status", Map.of("equals", "state", "validated", true)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void valueListFindsARecordThatChangesBeforeEveryRequest(int parity) {
    serveRecord(index -> index % 2 == parity);
    assertThat(count(anyStatus)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alternativesFindARecordThatChangesBeforeEveryRequest(boolean sendsFilter) {
    if (!sendsFilter) {
      endpoint.remove("filters");
    }
    serveRecord(index -> index % 2 == 1);
    assertThat(findAny(alternatives, false, 10)).containsExactly(DocumentId.of("a"));
  }

  @Test
  void refusesSeveralValuesOfAMutableRequiredBinding() {
    bindingFields = Set.of(status);
    endpoint.put("id_parameter", "id");
    serveRecord(index -> index % 2 == 0);
    assertThatThrownBy(() -> count(anyStatus))
        .isInstanceOf(UnprovenReadException.class)
        .hasMessageContaining("immutable: true");
    assertThatThrownBy(() -> findAny(alternatives, false, 10))
        .isInstanceOf(UnprovenReadException.class);
    assertThat(count(Selection.of(createAtom("VALID")))).isEqualTo(1);
    assertThat(count(anyStatus.withIds(IdList.of(DocumentId.of("a"))))).isEqualTo(1);
    assertThat(new HttpStoreProvider().checkSource(schema, createShard(), false))
        .anyMatch(warning -> warning.contains("filters.status.immutable: true"));
  }

  @Test
  void sendsEachValueOfAnImmutableFieldOnce() {
    endpoint.put(
        "filters",
        Map.of("status", Map.of("equals", "state", "validated", true, "immutable", true)));
    serveRecord(_ -> true);
    assertThat(count(anyStatus)).isEqualTo(1);
    assertThat(findAny(alternatives, false, 10)).containsExactly(DocumentId.of("a"));
    assertThat(service.listCalls())
        .extracting(call -> call.get("state", ""))
        .containsExactlyInAnyOrder("V", "R", "V", "R");
  }

  @Test
  void alternativesShareTheirCommonFilterAndObeyTheLimit() {
    options.remove("max_rows");
    service.setHandler(
        _ ->
            Reply.of(
                Stream.of("a1", "a3", "b2", "c3", "d1", "d3", "e2")
                    .map(key -> RECORD.formatted(key.charAt(0), key.charAt(1) - '0', "V"))
                    .collect(Collectors.joining(",", "[", "]"))));
    List<List<Atom>> numbers =
        Stream.of(1L, 3L)
            .map(
                number ->
                    List.of(
                        Atom.of(
                            licences,
                            FieldFilter.In.of(licences.getKeyField(), number),
                            FieldFilter.In.of(status, "VALID"))))
            .toList();
    assertThat(findAny(numbers, false, 2)).map(DocumentId::toString).containsExactly("a", "c");
    assertThat(findAny(numbers, true, 2)).map(DocumentId::toString).containsExactly("c", "d");
    assertThat(service.listCalls())
        .extracting(call -> call.get("state", ""))
        .containsExactly("V", "V");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alternativesSendTheirImmutableFilters(boolean isBinding) {
    Field number = licences.getKeyField();
    if (isBinding) {
      bindingFields = Set.of(number);
    }
    endpoint.put("id_parameter", "id");
    endpoint.put(
        "filters",
        Map.of(
            "status",
            Map.of("equals", "state", "validated", true),
            number.name(),
            Map.of(
                "equals",
                "number",
                "min",
                "from",
                "max",
                "to",
                "validated",
                true,
                "immutable",
                true)));
    // The owner changes the records before each request for a status, which therefore has none.
    service.setHandler(
        call ->
            Reply.of(
                Stream.of("a1", "b2", "c3")
                    .filter(key -> key.endsWith(call.get("number", "")))
                    .filter(_ -> call.get("state", "").isEmpty())
                    .map(key -> RECORD.formatted(key.charAt(0), key.charAt(1) - '0', "V"))
                    .collect(Collectors.joining(",", "[", "]"))));
    BiFunction<Long, String, List<Atom>> createAlternative =
        (key, value) ->
            List.of(
                Atom.of(
                    licences, FieldFilter.In.of(number, key), FieldFilter.In.of(status, value)));
    List<List<Atom>> pairs =
        List.of(
            createAlternative.apply(1L, "VALID"),
            createAlternative.apply(1L, "REVOKED"),
            createAlternative.apply(2L, "REVOKED"),
            createAlternative.apply(3L, "VALID"));
    assertThat(findAny(pairs, false, 10)).map(DocumentId::toString).containsExactly("a", "c");
    assertThat(service.listCalls())
        .extracting(call -> call.get("number", ""))
        .containsExactly("1", "2", "3");
    assertThat(findAny(pairs, true, 1)).map(DocumentId::toString).containsExactly("c");
  }

  @Test
  void alternativesSkipAListThatAnotherContains() {
    Field number = licences.getKeyField();
    endpoint.put(
        "filters",
        Map.of(number.name(), Map.of("equals", "number", "validated", true, "immutable", true)));
    serveRecord(_ -> true);
    List<List<Atom>> atoms = new ArrayList<>(alternatives);
    atoms.addFirst(List.of(Atom.of(licences, FieldFilter.In.of(number, 2L))));
    assertThat(findAny(atoms, false, 10)).containsExactly(DocumentId.of("a"));
    assertThat(service.listCalls()).extracting(call -> call.get("number", "")).containsExactly("");
  }

  private Atom createAtom(String value) {
    return Atom.of(licences, FieldFilter.In.of(status, value));
  }

  /** The predicate gives the record's status for the index of each request. */
  private void serveRecord(IntPredicate isValid) {
    requestCount.set(0);
    service.setHandler(
        call -> {
          String code = isValid.test(requestCount.getAndIncrement()) ? "V" : "R";
          return Reply.of(
              call.get("state", code).equals(code)
                  ? "[" + RECORD.formatted("a", 1, code) + "]"
                  : "[]");
        });
  }

  private IdList findAny(List<List<Atom>> atoms, boolean descending, int limit) {
    try (Store store = openStore()) {
      return store
          .findAny(new Subquery.FindAny(IdRange.ALL, atoms, descending, limit), LATEST)
          .ids();
    }
  }
}
