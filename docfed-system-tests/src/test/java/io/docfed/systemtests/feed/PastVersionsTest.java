package io.docfed.systemtests.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The feed, histories and as-of reads show the same earlier versions, and fail on none. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PastVersionsTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {level: VARCHAR, note: "VARCHAR?", extra: "JSON?"}
      collections:
        lines: {number: INTEGER, extra: "JSON?"}
        tags: {tag: VARCHAR}
      sources:
        shop: {view: "SELECT id, *, lines, tags FROM orders"}
      """;

  @AutoClose private LocalFederation federation;
  private ApiClient client;

  @BeforeAll
  void startFederation() throws Exception {
    federation = LocalFederation.start(parseFederation(FEDERATION), List.of(), 1);
    client = federation.getClient(0);
  }

  private static ObjectNode parseFederation(String text) throws Exception {
    return (ObjectNode) new YAMLMapper().readTree(text);
  }

  @CanIgnoreReturnValue
  private long amendOrder(long id, String changes) {
    return client
        .sendAmendment("orders", id, Json.parse(changes.replace('\'', '"')))
        .requireSuccess()
        .path("snapshot")
        .asLong();
  }

  /** Returns the operation and the id of each entry from the commit on. */
  private static List<String> readFeed(ApiClient user, long firstNumber, int pageSize) {
    List<String> entries = new ArrayList<>();
    JsonNode page = Json.createObject().put("next_after", firstNumber - 1);
    do {
      page =
          user.sendGet("/v1/changes?limit=%d&after=%s".formatted(pageSize, page.path("next_after")))
              .requireSuccess();
      for (JsonNode commit : page.path("commits")) {
        commit
            .path("documents")
            .forEach(
                entry -> entries.add(entry.path("operation").asText() + " " + entry.path("id")));
      }
    } while (page.path("has_more").asBoolean());
    return entries;
  }

  @Test
  void feedOmitsTheValuesOfADocumentThatIsNowHidden() {
    ApiClient user = client.createAnalyst("clerk", "level = '1'");
    long firstNumber = amendOrder(1, "{'create': {'level': '1'}}");
    amendOrder(2, "{'create': {'level': '1'}}");
    amendOrder(3, "{'create': {'level': '1'}}");
    amendOrder(1, "{'set': {'level': '9'}}");
    amendOrder(2, "{'set': {'level': '9'}}");
    amendOrder(2, "{'drop': true}");
    amendOrder(3, "{'drop': true}");

    for (int pageSize : List.of(1, 1000)) {
      assertThat(readFeed(user, firstNumber, pageSize))
          .containsExactly("create 3", "hide 1", "hide 2", "drop 3");
    }
    amendOrder(1, "{'set': {'level': '1'}}");
    assertThat(readFeed(user, firstNumber, 1))
        .containsExactly("create 1", "create 3", "hide 1", "hide 2", "drop 3", "reload 1");
  }

  @Test
  void versionOnWhichTheRowFilterFailsIsHiddenAndNeverQuoted() {
    ApiClient user = client.createAnalyst("caster", "level::int = 2");
    long firstNumber = amendOrder(10, "{'create': {'level': '2'}}");
    long failingNumber = amendOrder(10, "{'set': {'level': 'informant'}}");
    String path = "/v1/documents/orders/10";
    try {
      for (boolean usesViews : List.of(true, false)) {
        for (String sql :
            List.of(
                "SELECT * FROM orders",
                "SELECT count(*) FROM orders",
                "SELECT 1 WHERE EXISTS (SELECT 1 FROM orders)")) {
          assertThat(
                  user.sendQuery(ApiClient.createQuery(sql).put("use_views", usesViews))
                      .requireError(400, "INVALID_QUERY"))
              .contains("row filter")
              .doesNotContain("informant");
        }
      }
      assertThat(user.sendGet(path).requireError(400, "INVALID_QUERY")).doesNotContain("informant");
      user.sendGet(path + "/history").requireError(404, "NOT_FOUND");
    } finally {
      amendOrder(10, "{'set': {'level': '2'}}");
    }

    assertThat(readFeed(user, firstNumber, 1000))
        .containsExactly("create 10", "hide 10", "reload 10");
    assertThat(user.sendGet(path + "/history").requireSuccess().findValuesAsText("operation"))
        .containsExactly("create");
    user.sendGet(path + "/as-of?snapshot=" + failingNumber).requireError(404, "NOT_FOUND");
  }

  @Test
  void documentsOfALargeDropAreDecidedByTheLogDuringAnOutage() throws Exception {
    ObjectNode definition = parseFederation(FeedHistoryTest.FEDERATION);
    definition.putObject("materialized_views");
    try (LocalFederation split = LocalFederation.start(definition, List.of(), 1)) {
      ApiClient administrator = split.getClient(0);
      ApiClient user = administrator.createAnalyst("northerner", "region = 'N' AND total = 1");
      long firstNumber =
          commitTransaction(
              administrator, "create", 1, 20, "'create': {'region': 'N', 'total': 1}");
      commitTransaction(administrator, "hide", 20, 20, "'set': {'total': 2}");
      commitTransaction(administrator, "drop", 1, 20, "'drop': true");
      List<String> expected = new ArrayList<>();
      IntStream.range(1, 20).forEach(id -> expected.add("create " + id));
      expected.add("hide 20");
      IntStream.range(1, 20).forEach(id -> expected.add("drop " + id));
      assertThat(readFeed(user, firstNumber, 1)).isEqualTo(expected);

      split.stopSource("south");

      assertThat(readFeed(user, firstNumber, 1)).isEqualTo(expected);
    }
  }

  @CanIgnoreReturnValue
  private static long commitTransaction(
      ApiClient officer, String amendmentId, int firstId, int lastId, String change) {
    String amendments =
        IntStream.rangeClosed(firstId, lastId)
            .mapToObj(id -> "{'id': %d, %s}".formatted(id, change))
            .collect(Collectors.joining(","));
    String body =
        "{'amendment_id': '%s', 'type': 'orders', 'amendments': [%s]}"
            .formatted(amendmentId, amendments);
    return officer
        .sendPost("/v1/transactions", body.replace('\'', '"'))
        .requireSuccess()
        .path("snapshot")
        .asLong();
  }

  @Test
  void jsonNullIsMarkedAsInTheDocument() {
    String marker = "'extra': null, '_json_nulls': {'extra': true}";
    long number =
        amendOrder(
            20,
            "{'create': {'level': '0', %1$s, 'lines': [{'number': 1, %1$s}]}}".formatted(marker));
    String path = "/v1/documents/orders/20";

    assertThat(client.sendGet(path + "/as-of?snapshot=" + number).requireSuccess())
        .isEqualTo(client.sendGet(path).requireSuccess());
    for (String listing : List.of(path + "/history", "/v1/changes?limit=1&after=" + (number - 1))) {
      assertThat(client.sendGet(listing).requireSuccess().findValues("_json_nulls"))
          .hasToString("[{\"extra\":true}, {\"extra\":true}]");
    }
  }

  @Test
  void largeAmendmentStaysReadableAfterItsCollectionIsDropped() throws Exception {
    String tags =
        IntStream.range(0, 20_000)
            .mapToObj("{'tag': 'a long tag with the number %d'}"::formatted)
            .collect(Collectors.joining(","));
    long number = amendOrder(30, "{'create': {'level': '0', 'tags': [" + tags + "]}}");
    ObjectNode edited = parseFederation(FEDERATION.replace(", tags FROM", " FROM"));
    edited.withObject("/collections").remove("tags");

    federation.applyDefinition(edited);

    assertThat(
            client
                .sendGet("/v1/documents/orders/30/history")
                .requireSuccess()
                .at("/amendments/0/changes"))
        .hasSize(1);
    assertThat(readFeed(client, number, 1)).containsExactly("create 30");
  }
}
