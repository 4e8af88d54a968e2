package io.docfed.store.http;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.config.ConfigNode;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.store.ReadOptions;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.TestCatalog;
import io.docfed.store.http.FakeService.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests, retries and failed responses. */
class HttpStoreTest extends LicencesFixture {
  @Test
  void sendsTokenAndKeepsIdsInsideThePath(@TempDir Path directory) throws IOException {
    options.put(
        "token_file", Files.writeString(directory.resolve("token"), "test-token\n").toString());
    bindingFields = Set.of();
    endpoint.putAll(
        Map.of("path", "/traders/{id}", "items", "licences", "not_found_is_empty", true));
    service.setHandler(
        call ->
            call.path().equals("/traders/a%2F..%3Fb%20c")
                ? Reply.of(
                    "{\"licences\": [{\"number\": 2, \"status\": \"R\", \"fee\": 90071992547409.93}]}")
                : new Reply(404, "", Map.of()));
    RowProjection projection = RowProjection.of(licences, licences.fields());
    try (Store store = openStore()) {
      FetchResult result =
          store.fetch(
              new Subquery.Fetch(
                  IdList.of(DocumentId.of("a/..?b c"), DocumentId.of("absent")),
                  List.of(projection),
                  null,
                  1000),
              LATEST);
      assertThat(result.getIds()).containsExactly(DocumentId.of("a/..?b c"));
      assertThat(result.readRows(0, 0, projection))
          .containsExactly(Row.of(2L, "REVOKED", (1L << 53) + 1));
    }
    assertThat(service.listCalls())
        .hasSize(2)
        .allSatisfy(
            call ->
                assertThat(call.headers().get("Authorization"))
                    .containsExactly("Bearer test-token"));
  }

  @Test
  void bindsEveryRequestWithCodesOrIds() {
    bindingFields = Set.of(status);
    endpoint.putAll(
        Map.of(
            "id_parameter",
            "ids",
            "id_separator",
            ",",
            "max_ids",
            2,
            "filters",
            Map.of("status", Map.of("equals", "state", "validated", true, "immutable", true))));
    service.setHandler(_ -> Reply.of(ONE_ROW));
    assertThat(
            count(
                Selection.of(
                    Atom.of(licences, FieldFilter.In.of(status, "VALID", "REVOKED", "OTHER")))))
        .isEqualTo(1);
    assertThat(
            count(
                Selection.of()
                    .withIds(
                        IdList.of(DocumentId.of("a"), DocumentId.of("b"), DocumentId.of("c")))))
        .isEqualTo(1);
    assertThat(service.listCalls())
        .extracting(call -> call.parameters().toString())
        .containsExactlyInAnyOrder("{state=[R]}", "{state=[V]}", "{ids=[a,b]}", "{ids=[c]}");
  }

  @Test
  void keepsLongFilterValuesOutOfTheUrl() {
    Federation federation =
        FederationLoader.parse(
            """
            {document: traders, identity: {id: VARCHAR}, fields: {name: VARCHAR},
             sources: {tested: {view: 'SELECT * FROM traders', read_only: true}}}""");
    String yaml =
        """
        {url: '%s', endpoints: {traders: {path: /traders, paging: {type: none},
         filters: {name: {equals: name, prefix: start, validated: true}}}}}""";
    String text = "a".repeat(40_000);
    service.setHandler(
        call ->
            call.parameters().toString().length() > 8000
                ? new Reply(414, "", Map.of())
                : Reply.of(
                    "[{\"id\": 1, \"name\": \"%s\"}, {\"id\": 2, \"name\": \"%s\"}]"
                        .formatted(text, text.substring(1))));
    Fragment header = federation.getSchema().getHeader();
    Field name = header.getField("name");
    try (Store store =
        new HttpStore(
            federation.getSchema(),
            TestCatalog.createShard(
                federation.getSources().getFirst(),
                "http",
                ConfigNode.parse("options", yaml.formatted(service.getUrl())).toPlainMap()))) {
      for (FieldFilter filter :
          List.of(new FieldFilter.Prefix(name, text), FieldFilter.In.of(name, text))) {
        assertThat(store.count(Selection.of(Atom.of(header, filter)), LATEST)).isEqualTo(1);
      }
    }
  }

  @Test
  void refusesBindingWithoutParameter() {
    bindingFields = Set.of(status);
    endpoint.put("id_parameter", "id");
    assertCountFails(ErrorCode.SOURCE_ERROR, "endpoints.licences.filters: needs equals for status");
  }

  @Test
  void sendsNothingToAnotherServer() {
    try (FakeService other = new FakeService()) {
      endpoint.put("paging", Map.of("type", "link", "page_size", 2));
      service.setHandler(
          _ ->
              new Reply(
                  200, ONE_ROW, Map.of("Link", "<" + other.getUrl() + "/licences>; rel=next")));
      assertCountFails(ErrorCode.SOURCE_ERROR, "leaves the configured url");
      service.setHandler(_ -> new Reply(302, "", Map.of("Location", other.getUrl())));
      assertCountFails(ErrorCode.SOURCE_ERROR, "answered 302");
      assertThat(other.listCalls()).isEmpty();
    }
  }

  @Test
  void retriesUntilTheServiceAnswers() {
    service.setHandler(
        _ ->
            switch (service.listCalls().size()) {
              case 1 -> new Reply(503, "", Map.of());
              case 2 -> new Reply(429, "", Map.of("Retry-After", "Thu, 01 Jan 2015 00:00:00 GMT"));
              default -> Reply.of(ONE_ROW);
            });
    assertThat(count(Selection.of())).isEqualTo(1);
    assertThat(service.listCalls()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"429, OVERLOADED", "503, SOURCE_UNREACHABLE"})
  void sendsNothingDuringRetryAfter(int httpStatus, ErrorCode code) {
    service.setHandler(_ -> new Reply(httpStatus, "", Map.of("Retry-After", "300")));
    try (Store store = openStore()) {
      for (int i = 0; i < 2; i++) {
        assertThatThrownBy(
                () ->
                    store.count(
                        Selection.of(), ReadOptions.createLatest(Deadline.afterMillis(60_000))))
            .hasMessageContaining("pause that outlasts the timeout")
            .isInstanceOfSatisfying(
                DocfedException.class, e -> assertThat(e.getCode()).isEqualTo(code));
      }
    }
    assertThat(service.listCalls()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      503 | []                                                    | SOURCE_UNREACHABLE | answered 503 in 2 attempts
      429 | []                                                    | OVERLOADED         | answered 429
      404 | []                                                    | SOURCE_ERROR       | answered 404 to GET /licences
      200 | <html>                                                | SOURCE_ERROR       | is not valid JSON
      200 | [1e99999999999]                                       | SOURCE_ERROR       | a number that is out of range
      200 | {"error": "busy"}                                     | SOURCE_ERROR       | has no array of objects
      200 | [{"id": "a", "number": 1, "status": "X"}]             | SOURCE_ERROR       | source tested, field licences.status
      200 | [{"id": "a", "number": 1, "status": "V", "fee": 1.005}] | SOURCE_ERROR     | field licences.fee
      200 | [{"number": 1, "status": "V"}]                        | SOURCE_ERROR       | field licences.id
      200 | [{"id": "a", "number": 1, "status": "V"}, {"id": "a", "number": 1, "status": "R"}] | SOURCE_ERROR | two different rows
      """)
  void reportsInvalidResponse(int httpStatus, String body, ErrorCode code, String message) {
    options.put("max_attempts", 2);
    service.setHandler(_ -> new Reply(httpStatus, body, Map.of()));
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of("a")),
            List.of(RowProjection.of(licences, licences.fields())),
            null,
            1000);
    try (Store store = openStore()) {
      assertThatThrownBy(() -> store.fetch(fetch, LATEST))
          .hasMessageContaining(message)
          .isInstanceOfSatisfying(
              DocfedException.class, e -> assertThat(e.getCode()).isEqualTo(code));
    }
    // A count without a filter reads neither status nor fee.
    if (!message.endsWith("licences.status") && !message.endsWith("licences.fee")) {
      assertCountFails(code, message);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      403 | []                                                           | answered 403 to GET /traders/{id}
      200 | <html>                                                       | GET /traders/{id} is not valid JSON
      200 | [{"number": 1, "status": "V"}, {"number": 1, "status": "R"}] | two different rows
      """)
  void redactsTheIdOfAnInvalidResponse(int httpStatus, String body, String message) {
    bindingFields = Set.of();
    endpoint.put("path", "/traders/{id}");
    service.setHandler(_ -> new Reply(httpStatus, body, Map.of()));
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of("hidden-id")),
            List.of(RowProjection.of(licences, licences.fields())),
            null,
            1000);
    try (Store store = openStore()) {
      assertThatThrownBy(() -> store.fetch(fetch, LATEST))
          .hasMessageContaining("hidden-id")
          .isInstanceOfSatisfying(
              StoredValueException.class,
              e ->
                  assertThat(e.redact("the log").getMessage())
                      .contains(message)
                      .doesNotContain("hidden-id"));
    }
  }

  @Test
  void refusesRequestThatTheRateLimitDelaysPastItsDeadline() {
    Source source =
        new Source(
            "tested",
            List.of(),
            Capabilities.createUnrestricted(List.of()),
            true,
            1,
            1,
            StoreConfig.EMBEDDED);
    RequestSchedule schedule = new RequestSchedule(source, 1);
    for (int i = 0; i < 600; i++) {
      var _ = schedule.reserveSlot(Deadline.createUnlimited());
    }
    assertThatThrownBy(() -> schedule.reserveSlot(Deadline.afterMillis(60_000)))
        .hasMessageContaining("requests_per_second");
  }

  @Test
  void namesConnectionFailure() {
    service.close();
    assertCountFails(ErrorCode.SOURCE_UNREACHABLE, "failed with ConnectException");
  }

  @Test
  void boundsRowsAndResponseSize() {
    options.put("max_rows", 5);
    endpoint.put(
        "paging", Map.of("type", "page", "parameter", "page", "first", 1, "monotonic", true));
    service.setHandler(call -> Reply.of(ONE_ROW.replace("\"a\"", call.get("page", ""))));
    assertCountFails(ErrorCode.LIMIT_EXCEEDED, "max_rows");
    service.setHandler(_ -> Reply.of(" ".repeat(33 << 20)));
    assertCountFails(ErrorCode.SOURCE_ERROR, "a response exceeds");
  }

  @Test
  void abandonsRequestOnTimeoutAndOnCancellation() {
    Deadline deadline = Deadline.createUnlimited();
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    service.setHandler(
        _ -> {
          deadline.cancel();
          return reply.join();
        });
    options.putAll(Map.of("max_attempts", 1, "timeout_ms", 600_000));
    try (Store store = openStore()) {
      assertThatThrownBy(() -> store.count(Selection.of(), ReadOptions.createLatest(deadline)))
          .hasMessageContaining("cancelled");
    }
    options.put("timeout_ms", 50);
    assertCountFails(ErrorCode.SOURCE_UNREACHABLE, "did not answer");
    reply.complete(Reply.of("[]"));
  }

  /** Opening a store sends no request. */
  @Test
  void refusesRemoteUrlWithoutTlsUnlessAllowed() {
    options.put("url", "http://registry.invalid");
    assertThatThrownBy(this::openStore).hasMessageContaining("needs https off loopback");
    options.put("allow_plaintext", true);
    openStore().close();
  }

  @Test
  void sendsIdsWithoutTheirPrefix() {
    identityMapping.put("prefix", "UK-");
    endpoint.put("id_parameter", "trader");
    service.setHandler(call -> Reply.of(call.get("trader", "").equals("a") ? ONE_ROW : "[]"));
    assertThat(count(Selection.of().withIds(IdList.of(DocumentId.of("UK-a"), DocumentId.of("b")))))
        .isEqualTo(1);
    assertThat(service.listCalls()).hasSize(1);
  }
}
