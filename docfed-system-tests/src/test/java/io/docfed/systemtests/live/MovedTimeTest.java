package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move into a database whose trigger sets the times of a row's creation and last change. */
class MovedTimeTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, created_at: "TIMESTAMP?", updated_at: "TIMESTAMP?"}
      sources:
        office: {view: "SELECT * FROM orders WHERE region = 'office'"}
        managed:
          view: SELECT * FROM orders WHERE region = 'managed'
          store: {type: postgresql, computed_fields: [created_at, updated_at]}
        live:
          view: SELECT * FROM orders WHERE region = 'live'
          mode: live
          amendments: true
          store: {type: postgresql, computed_fields: [created_at, updated_at]}
      """;

  private static final String TABLE =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, region text NOT NULL, created_at timestamptz, updated_at timestamptz);
      CREATE FUNCTION set_times() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        IF TG_OP = 'INSERT' THEN NEW.created_at := now(); END IF; NEW.updated_at := now(); RETURN NEW; END$$;
      CREATE TRIGGER set_times BEFORE INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION set_times()""";

  private static final String QUERY =
      "SELECT concat_ws(' ', extract(year FROM created_at), CAST(updated_at > created_at AS VARCHAR)) AS line FROM orders";

  @Test
  void keepsTheCreationTimeAndAdvancesTheOther() throws Exception {
    try (OrderDatabases databases = OrderDatabases.start()) {
      ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
      for (String name : List.of("managed", "live")) {
        databases.execute("postgres", "CREATE DATABASE " + name);
        databases.execute(name, TABLE);
        definition
            .withObject("/sources/" + name + "/store")
            .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions(name)));
      }
      try (LocalFederation federation = LocalFederation.start(definition, List.of(), 1)) {
        LiveCluster cluster = new LiveCluster(databases, federation);
        cluster.waitUntilState("live", "streaming");
        ApiClient client = cluster.getClient();
        ObjectNode creation = Json.createObject();
        creation
            .putObject("create")
            .put("region", "office")
            .put("created_at", "2001-06-01T00:00:00Z")
            .put("updated_at", "2001-06-01T00:00:00Z");
        client.sendAmendment("orders", 1, creation).requireSuccess();
        for (String region : List.of("managed", "live")) {
          ObjectNode move = Json.createObject();
          move.putObject("set").put("region", region);
          client.sendAmendment("orders", 1, move).requireSuccess();
          assertThat(cluster.awaitAnswer(ApiClient.createQuery(QUERY)).getColumn("line"))
              .containsExactly("2001 true");
        }
      }
    }
  }
}
