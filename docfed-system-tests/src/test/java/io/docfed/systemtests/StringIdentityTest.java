package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Iterables;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A VARCHAR identity through every interface, with ids that mean something in a URL, JSON or SQL.
 */
class StringIdentityTest {
  private static final String CONFIG =
      """
      document: parcels
      identity: {code: VARCHAR}
      fields: {depot: VARCHAR, weight: INTEGER}
      collections:
        scans: {number: INTEGER, location: VARCHAR}
      sources:
        north: {view: "SELECT code, depot, weight FROM parcels WHERE depot = 'N'"}
        south: {view: "SELECT code, depot, weight FROM parcels WHERE depot = 'S'"}
        tracking: {view: "SELECT code, scans FROM parcels", shards: 2}
      """;

  /** In code point order, which differs from Java's for the last two. */
  private static final List<String> IDS =
      Stream.of(
              " a",
              "a ",
              "a",
              "A",
              "007",
              "7",
              "-1",
              "1e3",
              "null",
              "2026/DE/0001",
              "a/history",
              "/",
              "a//b",
              "history",
              ".",
              "..",
              "a+b",
              "a b",
              "100%",
              "%41",
              "a%2Fb",
              "a_b",
              "q?x=1&y",
              "#1",
              "a;b=c",
              "it's",
              "say \"hi\"",
              "back\\slash",
              "line\nbreak",
              "tab\t",
              "a\u0001",
              "<b>",
              "=1+1",
              "\u00e9",
              "e\u0301",
              "x".repeat(256),
              "\u00fc".repeat(128),
              "123e4567-e89b-12d3-a456-426614174000",
              "\uFFFD",
              "\uD83D\uDE00")
          .sorted(Comparator.comparing(id -> id.codePoints().toArray(), Arrays::compare))
          .toList();

  private static LocalFederation federation;
  private static ApiClient client;

  @BeforeAll
  static void startFederation() throws Exception {
    federation =
        LocalFederation.start(
            (ObjectNode) new YAMLMapper().readTree(CONFIG),
            IDS.reversed().stream().map(StringIdentityTest::createParcel).toList(),
            2);
    client = federation.getClient(0);
  }

  @AfterAll
  static void stopFederation() throws IOException {
    federation.close();
  }

  @Test
  void everyIdIsFoundByPathAndByParameter() {
    for (String id : IDS) {
      assertThat(client.getDocument("parcels", id).requireSuccess().get("code").textValue())
          .isEqualTo(id);
      assertThat(client.sendQuery("SELECT code FROM scans WHERE code = $1", id).getColumn("code"))
          .containsExactly(id);
    }
    client.getDocument("parcels", "absent").requireError(404, "NOT_FOUND");
    assertThat(client.sendGet("/v1/documents/parcels/a+b").requireSuccess().get("code").asText())
        .isEqualTo("a+b");
  }

  @Test
  void cursorsContinueAfterEveryId() {
    assertThat(readPages("SELECT code FROM parcels ORDER BY code")).isEqualTo(IDS);
    assertThat(readPages("SELECT * FROM parcels")).isEqualTo(IDS.reversed());
    assertThat(readPages("SELECT code FROM scans")).isEqualTo(IDS.reversed());
    assertThat(readPages("SELECT * FROM parcels ORDER BY weight"))
        .isEqualTo(
            IDS.reversed().stream()
                .sorted(Comparator.comparingInt(id -> id.length() % 3))
                .toList());
  }

  @Test
  void rangesAndPatternsUseCodePointOrder() {
    for (int i = 0; i < IDS.size(); i++) {
      assertThat(
              client
                  .sendQuery("SELECT code FROM parcels WHERE code > $1 ORDER BY code", IDS.get(i))
                  .getColumn("code"))
          .isEqualTo(IDS.subList(i + 1, IDS.size()));
    }
    assertThat(readPages("SELECT code FROM parcels WHERE code LIKE 'a/%' ORDER BY code"))
        .containsExactly("a//b", "a/history");
    assertThat(readPages("SELECT code FROM parcels WHERE code IN ('', '7', 'absent')"))
        .containsExactly("7");
  }

  @Test
  void everyIdIsMovedDroppedAndCreatedAgain() {
    for (String id : IDS) {
      client
          .sendAmendment(
              "parcels",
              id,
              Json.parse(
                  "{\"set\": {\"depot\": \"S\"}, \"upsert\": {\"scans\": [{\"number\": 2, \"location\": \"van\"}]}}"))
          .requireSuccess();
      JsonNode moved = federation.getClient(1).getDocument("parcels", id).requireSuccess();
      assertThat(moved.get("depot").asText() + moved.get("scans").size()).as(id).isEqualTo("S2");
      client.sendAmendment("parcels", id, Json.parse("{\"drop\": true}")).requireSuccess();
      client.getDocument("parcels", id).requireError(404, "NOT_FOUND");
      client
          .sendAmendment("parcels", id, Json.createObject().set("create", createParcel(id)))
          .requireSuccess();
      String path = URLEncoder.encode(id, StandardCharsets.UTF_8).replace("+", "%20");
      assertThat(
              client
                  .sendGet("/v1/documents/parcels/" + path + "/history")
                  .requireSuccess()
                  .findValues("amendment_id"))
          .as(id)
          .hasSize(3);
    }
  }

  @Test
  void invalidIdsAreRefused() {
    for (String id : List.of("", "x".repeat(257), "\u00fc".repeat(129), "nul\0")) {
      assertThat(
              client
                  .sendPost("/v1/imports", createParcel(id).toString())
                  .requireError(400, "INVALID_REQUEST"))
          .contains("line 1", "code");
      client
          .sendAmendment("parcels", id, Json.createObject().set("create", createParcel(id)))
          .requireError(400, "INVALID_REQUEST");
    }
    client
        .sendPost("/v1/imports", createParcel("half").toString().replace("half", "\\ud83d"))
        .requireError(400, "INVALID_REQUEST");
    assertThat(
            client
                .sendPost("/v1/imports", createParcel("it's").toString())
                .body()
                .at("/error/message")
                .asText())
        .contains("duplicate code");
    // These bytes are not UTF-8, and must not be read as the id U+FFFD.
    client.sendGet("/v1/documents/parcels/%FF").requireError(400, "INVALID_REQUEST");
    client.sendGet("/v1/documents/parcels/a%00").requireError(400, "INVALID_REQUEST");
  }

  @Test
  void jdbcBindsTextAndUuidParameters() throws SQLException {
    String address = federation.getClusterFile().getNodes("mediator").getFirst().formatAddress(2);
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://" + address + "/docfed", "admin", client.token());
        PreparedStatement statement =
            connection.prepareStatement("SELECT code FROM parcels WHERE code = ?")) {
      for (Object id :
          Iterables.concat(IDS, List.of(UUID.fromString("123e4567-e89b-12d3-a456-426614174000")))) {
        statement.setObject(1, id);
        try (ResultSet rows = statement.executeQuery()) {
          assertThat(rows.next()).as("%s", id).isTrue();
          assertThat(rows.getString(1)).isEqualTo(id.toString());
        }
      }
    }
  }

  /** Reads one row a page, alternating between the two mediators. */
  private static List<String> readPages(String sql) {
    ApiResponse page = client.sendQuery(ApiClient.createQuery(sql).put("page_size", 1));
    List<String> ids = new ArrayList<>(page.getColumn("code"));
    while (page.body().path("next_cursor").isTextual()) {
      page = federation.getClient(ids.size() % 2).fetchNextPage(page);
      ids.addAll(page.getColumn("code"));
    }
    return ids;
  }

  private static ObjectNode createParcel(String id) {
    ObjectNode parcel =
        Json.createObject()
            .put("code", id)
            .put("depot", id.length() % 2 == 0 ? "N" : "S")
            .put("weight", id.length() % 3);
    parcel.putArray("scans").addObject().put("number", 1).put("location", "hub");
    return parcel;
  }
}
