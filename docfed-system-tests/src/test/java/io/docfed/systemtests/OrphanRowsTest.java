package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.PostgresServer;
import io.docfed.systemtests.fixture.RegionDatabases;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Collection rows without a header belong to no document, with and without views. The orders 1 to 4
 * exist. The adopted database bank has payments of 2 and 3, and of 0, 50 and 99, which have no
 * header.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OrphanRowsTest {
  private static final String VIEWS =
      """
      everything: {fields: [region, reference, payments], expressions: {paid: sum(payments.amount)}}
      large: {where: "payments.amount >= 300", fields: [region]}
      """;

  @AutoClose private final PostgresServer fixture = PostgresServer.start();
  @AutoClose private final LocalFederation federation;
  private final ApiClient client;

  OrphanRowsTest() throws Exception {
    LocalPostgres server = fixture.getServer();
    ObjectNode config = RegionDatabases.createDatabases(server);
    server.execute("postgres", "CREATE DATABASE bank");
    server.execute(
        "bank",
        """
        CREATE TABLE payments (id bigint, k integer, amount integer NOT NULL, PRIMARY KEY (id, k));
        INSERT INTO payments VALUES (0, 1, 700), (2, 1, 200), (3, 1, 300), (50, 1, 800), (99, 1, 900)""");
    config.withObject("/collections/payments").put("k", "INTEGER").put("amount", "INTEGER");
    config
        .withObject("/sources/bank")
        .put("view", "SELECT id, payments FROM orders")
        .withObject("/store")
        .put("type", "postgresql")
        .set("options", Json.MAPPER.valueToTree(server.getStoreOptions("bank")));
    config.set("materialized_views", new YAMLMapper().readTree(VIEWS));
    federation = LocalFederation.start(config, List.of(), 1);
    client = federation.getClient(0);
    client.waitUntilViewsAreBuilt();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id          | orders o WHERE EXISTS (SELECT 1 FROM o.payments) ORDER BY id                     | 2 3
          id          | orders o WHERE EXISTS (SELECT 1 FROM o.payments WHERE amount >= 300)             | 3
          id          | orders o WHERE NOT EXISTS (SELECT 1 FROM o.payments WHERE k = 2) ORDER BY id     | 1 2 3 4
          id          | orders o WHERE (SELECT sum(amount) FROM o.payments) > 250                        | 3
          id          | orders o WHERE EXISTS (SELECT 1 FROM o.payments) ORDER BY reference DESC LIMIT 1 | 3
          count(*)    | orders o WHERE EXISTS (SELECT 1 FROM o.payments)                                 | 2
          count(*)    | orders o WHERE EXISTS (SELECT 1 FROM o.payments) GROUP BY region                 | 2
          amount      | payments ORDER BY amount                                                         | 200 300
          sum(amount) | payments                                                                         | 500
          count(*)    | payments WHERE id IN (0, 2, 99)                                                  | 1
          """)
  void answersExcludeOrphanRows(String value, String from, String expected) {
    for (boolean usesViews : List.of(true, false)) {
      ApiResponse response =
          client.sendQuery(
              ApiClient.createQuery("SELECT " + value + " AS value FROM " + from)
                  .put("use_views", usesViews));
      assertThat(String.join(" ", response.getColumn("value")))
          .as("use_views: %s", usesViews)
          .isEqualTo(expected);
    }
  }

  @Test
  void viewsHoldOnlyDocumentsAndAnswerWithoutTheSources() {
    assertThat(client.sendGet("/v1/views").requireSuccess().findValuesAsText("document_count"))
        .containsExactlyInAnyOrder("4", "1");
    ApiResponse response =
        client.sendQuery(
            "SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM o.payments WHERE amount >= 300)");
    assertThat(response.getColumn("id")).containsExactly("3");
    assertThat(response.getStrings("/stats/sources_contacted")).isEmpty();
    assertThat(client.getDocument("orders", 99).status()).isEqualTo(404);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void createdDocumentHasTheSameRowsInViewsAndSources() {
    ObjectNode create = Json.createObject();
    create.putObject("create").put("region", "S").put("reference", "50");
    client.sendAmendment("orders", 50, create).requireSuccess();
    for (String sql :
        List.of(
            "SELECT * FROM orders WHERE region = 'S'",
            "SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM o.payments WHERE amount >= 300)",
            "SELECT id FROM orders o WHERE (SELECT sum(amount) FROM o.payments) > 250")) {
      assertThat(client.sendQuery(sql).requireSuccess().get("rows"))
          .as(sql)
          .isNotEmpty()
          .isEqualTo(
              client
                  .sendQuery(ApiClient.createQuery(sql).put("use_views", false))
                  .requireSuccess()
                  .get("rows"));
    }
  }
}
