package io.docfed.systemtests.live;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.store.mysql.TestServer;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The background verification finds the changes of invalid rows that the binary log lacks. */
class UnloggedInvalidRowTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {state: VARCHAR, total: BIGINT}
      sources:
        shop:
          view: SELECT id, state, total FROM orders
          mode: live
          store: {type: mysql, options: {url: "%s", user: root}}
      """;

  @Test
  void findsAChangedValueAndADeletedRowWithoutAValidId() throws Exception {
    try (TestServer server = TestServer.create(TestServer.Product.MARIADB)) {
      String database =
          server.createDatabase(
              "CREATE TABLE orders (id bigint PRIMARY KEY, state varchar(9) NOT NULL, total bigint);"
                  + "INSERT INTO orders VALUES (-1, 'junk', 0), (1, 'open', NULL), (2, 'open', 5)");
      ObjectNode definition =
          (ObjectNode) new YAMLMapper().readTree(FEDERATION.formatted(server.getUrl(database)));
      try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
        ApiClient client = federation.getClient(0);
        waitUntilStatus(client, "junk", 502);
        waitUntilStatus(client, "held", 200);

        server.execute(
            database, "SET sql_log_bin = 0; UPDATE orders SET state = 'held' WHERE id = 1");
        waitUntilStatus(client, "held", 502);
        server.execute(database, "SET sql_log_bin = 0; DELETE FROM orders WHERE id = -1");
        waitUntilStatus(client, "junk", 200);
      }
    }
  }

  private static void waitUntilStatus(ApiClient client, String state, int status) {
    String sql = "SELECT count(*) FROM orders WHERE state = '%s'".formatted(state);
    Polling.waitUntil(sql + " gets " + status, () -> client.sendQuery(sql).status() == status);
  }
}
