package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An amendment of a live PostgreSQL source stores its values exactly, and damages no others. */
class LiveExactValueTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, total: BIGINT, amount: "VARCHAR?", opens: "VARCHAR?", code: "VARCHAR?", scan: "VARCHAR?",
        due: "VARCHAR?", form: "VARCHAR?", rates: "VARCHAR[]?", flags: "VARCHAR[]?",
        prices: "BIGINT[]?", ends: "DATE?"}
      collections: {items: {n: INTEGER, price: BIGINT}}
      sources:
        office: {view: "SELECT *, items FROM orders WHERE region = 'office'"}
        shop:
          view: SELECT *, items FROM orders WHERE region = 'shop'
          mode: live
          amendments: true
          store: {type: postgresql}
      """;

  private static final String TABLES =
      """
      ALTER DATABASE shop SET TimeZone = 'Europe/Amsterdam';
      ALTER DATABASE shop SET DateStyle = 'German';
      CREATE TABLE orders (id bigserial PRIMARY KEY, region text NOT NULL, total bigint NOT NULL, amount numeric(30, 2), opens time(0),
        code name, scan bytea, due timestamptz, form xml, rates numeric(5, 1)[], flags boolean[], zone text,
        prices bigint[], ends date);
      CREATE TABLE items (id bigint, n int, price bigint NOT NULL, PRIMARY KEY (id, n));
      CREATE FUNCTION add_price() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN UPDATE orders SET total = total + NEW.price, prices = CASE WHEN prices IS NOT NULL THEN prices || NEW.price END,
          ends = ends + 1 WHERE id = NEW.id; RETURN NULL; END';
      CREATE TRIGGER add_price AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION add_price();
      CREATE FUNCTION set_zone() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.zone := current_setting('TimeZone'); RETURN NEW; END$$;
      CREATE TRIGGER set_zone BEFORE UPDATE OF due ON orders FOR EACH ROW EXECUTE FUNCTION set_zone();
      INSERT INTO orders (region, total, due, form) VALUES ('shop', 0, NULL, NULL),
        ('shop', 0, '2026-07-01 12:00+00', '<?xml version="1.0"?><form/>')""";

  @AutoClose private static LiveCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    databases.execute("postgres", "CREATE DATABASE shop");
    databases.execute("shop", TABLES);
    ObjectNode definition = (ObjectNode) new YAMLMapper().readTree(FEDERATION);
    definition
        .withObject("/sources/shop/store")
        .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions("shop")));
    cluster = new LiveCluster(databases, LocalFederation.start(definition, List.of(), 1));
    cluster.waitUntilState("shop", "streaming");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          amount | '1.005'      | '1.01'
          opens  | '10:00:00.7' | '10:00:01'
          scan   | 'abc'        | '\\\\x616263'
          due    | '2026-07-01 14:00' | '2026-07-01 14:00:00+00'
          rates  | ['1.25']     | ['1.3']
          flags  | ['yes']      | ['true']
          code   | '0123456789012345678901234567890123456789012345678901234567890123' | '0123'
          """)
  void refusesTextThatItsColumnWouldChange(String field, String inexactValue, String exactValue) {
    assertThat(
            amendOrder(1, "'set': {'%s': %s}".formatted(field, inexactValue))
                .requireError(400, "INVALID_REQUEST"))
        .contains(field, "would store it as");
    amendOrder(1, "'set': {'%s': %s}".formatted(field, exactValue)).requireSuccess();
    assertThat(
            cluster
                .queryCurrent("SELECT * FROM orders WHERE id = 1")
                .requireSuccess()
                .at("/rows/0/" + field))
        .isEqualTo(Json.parse(exactValue.replace('\'', '"')));
  }

  @Test
  void amendsARowWhoseTextDependsOnTheOwnersSettings() throws Exception {
    amendOrder(2, "'set': {'due': '2026-07-02 12:00:00+00'}").requireSuccess();
    assertThat(cluster.queryCurrent("SELECT due FROM orders WHERE id = 2").getColumn("due"))
        .containsExactly("2026-07-02 12:00:00+00");
    assertThat(cluster.databases().queryStrings("shop", "SELECT zone FROM orders WHERE id = 2"))
        .containsExactly("Europe/Amsterdam");
  }

  @Test
  void aMoveCountsEachItemOnceOrIsRefused() {
    String creation = "'create': {'region': '%s', 'total': %d, 'items': [{'n': 1, 'price': 30}]}";
    amendOrder(11, creation.formatted("office", 30)).requireSuccess();
    amendOrder(11, "'set': {'region': 'shop'}").requireSuccess();
    amendOrder(12, creation.formatted("office", 35)).requireSuccess();
    assertThat(amendOrder(12, "'set': {'region': 'shop'}").requireError(400, "INVALID_REQUEST"))
        .contains("total", "computed_fields");
    amendOrder(13, creation.formatted("shop", 100)).requireSuccess();
    assertThat(
            cluster
                .queryCurrent("SELECT total FROM orders WHERE id BETWEEN 11 AND 13 ORDER BY id")
                .getColumn("total"))
        .containsExactly("30", "35", "130");
  }

  @Test
  void aMoveAccumulatesNoValueOfAnotherType() {
    String creation =
        "'create': {'region': 'office', 'total': 30, %s, 'items': [{'n': 1, 'price': 30}]}";
    amendOrder(21, creation.formatted("'prices': [30]")).requireSuccess();
    amendOrder(21, "'set': {'region': 'shop'}").requireSuccess();
    assertThat(
            cluster
                .queryCurrent("SELECT prices FROM orders WHERE id = 21")
                .requireSuccess()
                .at("/rows/0/prices"))
        .hasToString("[30]");
    amendOrder(22, creation.formatted("'ends': '2026-01-02'")).requireSuccess();
    assertThat(amendOrder(22, "'set': {'region': 'shop'}").requireError(400, "INVALID_REQUEST"))
        .contains("ends");
  }

  @Test
  void onlyACreateAdvancesTheSequenceOfIds() throws Exception {
    amendOrder(1_000_010, "'create': {'region': 'office', 'total': 0}").requireSuccess();
    amendOrder(1_000_010, "'set': {'region': 'shop'}").requireSuccess();
    amendOrder(1_000_010, "'set': {'total': 1}").requireSuccess();
    amendOrder(5000, "'create': {'region': 'shop', 'total': 0}").requireSuccess();
    assertThat(cluster.databases().queryStrings("shop", "SELECT nextval('orders_id_seq')"))
        .containsExactly("5001");
  }

  private static ApiResponse amendOrder(int id, String changes) {
    return cluster
        .getClient()
        .sendAmendment("orders", id, Json.parse("{" + changes.replace('\'', '"') + "}"));
  }
}
