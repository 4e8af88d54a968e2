package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.store.mysql.TestServer;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move into a database whose items' trigger adds to a computed total of the header. */
class MovedTotalTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, total: "BIGINT?", serial_number: "BIGINT?"}
      collections: {items: {n: INTEGER, price: BIGINT}}
      sources:
        office: {view: "SELECT *, items FROM orders WHERE region = 'office'"}
        managed:
          view: SELECT *, items FROM orders WHERE region = 'managed'
          store: {type: postgresql, computed_fields: [total, serial_number]}
        live:
          view: SELECT *, items FROM orders WHERE region = 'live'
          mode: live
          amendments: true
          store: {type: postgresql, computed_fields: [total, serial_number]}
        maria:
          view: SELECT *, items FROM orders WHERE region = 'maria'
          mode: live
          amendments: true
          store: {type: mysql, computed_fields: [total, serial_number], options: {url: "%s", user: root}}
      """;

  private static final String TABLES =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, region varchar(9) NOT NULL, total bigint NOT NULL DEFAULT 0, serial_number bigint DEFAULT 1);
      CREATE TABLE items (id bigint, n int, price bigint NOT NULL, PRIMARY KEY (id, n));
      """;

  private static final String ADDITION =
      "UPDATE orders SET total = total + NEW.price WHERE id = NEW.id";

  private static final String TRIGGER =
      "CREATE TRIGGER add_price AFTER INSERT ON items FOR EACH ROW ";

  @Test
  void countsEachItemOnceOrIsRefused() throws Exception {
    try (TestServer maria = TestServer.create(TestServer.Product.MARIADB);
        OrderDatabases databases = OrderDatabases.start()) {
      String mariaUrl = maria.getUrl(maria.createDatabase(TABLES + TRIGGER + ADDITION));
      ObjectNode definition =
          (ObjectNode) new YAMLMapper().readTree(FEDERATION.formatted(mariaUrl));
      for (String name : List.of("managed", "live")) {
        databases.execute("postgres", "CREATE DATABASE " + name);
        databases.execute(
            name,
            "%s CREATE FUNCTION add_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END'; %s EXECUTE FUNCTION add_price()"
                .formatted(TABLES, ADDITION, TRIGGER));
        definition
            .withObject("/sources/" + name + "/store")
            .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions(name)));
      }
      try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
        LiveCluster cluster = new LiveCluster(databases, federation);
        List.of("live", "maria").forEach(name -> cluster.waitUntilState(name, "streaming"));
        ApiClient client = cluster.getClient();
        amendOrder(
                client,
                "'create': {'region': 'office', 'total': 30, 'serial_number': 7, 'items': [{'n': 1, 'price': 10}, {'n': 2, 'price': 20}]}")
            .requireSuccess();

        amendOrder(client, "'set': {'region': 'managed'}").requireSuccess();
        assertThat(readValues(client)).containsExactly("30 7");
        amendOrder(client, "'set': {'region': 'live'}, 'insert': {'items': [{'n': 3, 'price': 5}]}")
            .requireSuccess();
        assertThat(readValues(client)).containsExactly("35 7");
        assertThat(
                amendOrder(client, "'set': {'region': 'maria'}")
                    .requireError(400, "INVALID_REQUEST"))
            .contains("total");
        assertThat(readValues(client)).containsExactly("35 7");
      }
    }
  }

  private static ApiResponse amendOrder(ApiClient client, String changes) {
    return client.sendAmendment("orders", 1, Json.parse("{" + changes.replace('\'', '"') + "}"));
  }

  private static List<String> readValues(ApiClient client) {
    return client
        .sendQuery("SELECT concat_ws(' ', total, serial_number) AS line FROM orders")
        .getColumn("line");
  }
}
