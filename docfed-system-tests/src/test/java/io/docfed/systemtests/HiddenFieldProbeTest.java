package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.PortRange;
import io.docfed.systemtests.fixture.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No outcome of an amendment or a preview depends on a field that is hidden from its officer. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HiddenFieldProbeTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {amount: BIGINT, credit: BIGINT, note: VARCHAR, secret: VARCHAR}
      collections:
        lines: {n: INTEGER, price: BIGINT}
      sources:
        shop: {view: "SELECT id, amount, credit, note, secret, lines FROM orders"}
      """;

  /** The hidden credit of order 1 is 50. These rules relate no visible field to a hidden one. */
  private static final String TABLES =
      """
      CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint NOT NULL CHECK (amount >= 0),
        "Credit" bigint NOT NULL UNIQUE CHECK ("Credit" > 0), note text NOT NULL CHECK (note <> 'refused'),
        secret text NOT NULL, CHECK (length(secret) + "Credit" > 0));
      CREATE INDEX ON orders (amount, "Credit");
      CREATE TABLE lines (id bigint REFERENCES orders, n integer, price bigint NOT NULL, PRIMARY KEY (id, n));
      INSERT INTO orders VALUES (1, 0, 50, '', ''), (2, 0, 60, '', repeat('x', 1048576));
      INSERT INTO lines VALUES (1, 1, 50);
      CREATE FUNCTION get_credit(bigint) RETURNS bigint LANGUAGE sql STABLE
        AS 'SELECT "Credit" FROM public.orders WHERE id = $1';
      CREATE FUNCTION is_affordable(bigint, bigint) RETURNS boolean LANGUAGE sql IMMUTABLE
        AS 'SELECT $2 <= "Credit" FROM public.orders WHERE id = $1';
      CREATE OPERATOR <<< (FUNCTION = is_affordable, LEFTARG = bigint, RIGHTARG = bigint);
      CREATE DOMAIN affordable AS bigint CHECK (is_affordable(1, VALUE));
      CREATE DOMAIN nested_affordable AS affordable;
      ALTER TABLE orders ADD UNIQUE (id, amount);
      CREATE TABLE invoices (id bigint, price bigint, UNIQUE (id, price));
      CREATE TABLE payments (id bigint, price bigint, FOREIGN KEY (id, price) REFERENCES invoices (id, price) ON UPDATE CASCADE);
      CREATE TABLE remarks (id bigint REFERENCES orders ON UPDATE CASCADE ON DELETE CASCADE, n integer, PRIMARY KEY (id, n));
      CREATE FUNCTION check_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.price > public.get_credit(NEW.id) THEN RAISE 'too high'; END IF; RETURN NEW; END $$""";

  private static final String POLICY = "{role: officer, hidden_fields: [credit, secret]}";
  private static final String SET_AMOUNT = "{set: {amount: %d}}";
  private static final String SET_PRICE = "{upsert: {lines: [{n: 1, price: %d}]}}";

  @AutoClose private final PostgresServer postgres = PostgresServer.start();
  @AutoClose private final LocalFederation federation;
  private final ApiClient officer;

  HiddenFieldProbeTest() throws Exception {
    executeSql(TABLES);
    ObjectNode config = parseYaml(FEDERATION);
    ObjectNode options = Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("postgres"));
    options.set("mapping", parseYaml("{orders: {fields: {credit: Credit}}}"));
    config.withObject("/sources/shop/store").put("type", "postgresql").set("options", options);
    federation = LocalFederation.start(config, List.of(), 1);
    officer = federation.getClient(0).defineUser("anna", parseYaml(POLICY));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          orders.probe | ALTER TABLE orders ADD CONSTRAINT probe CHECK (amount <= "Credit") | ALTER TABLE orders DROP CONSTRAINT probe
          orders.probe | ALTER TABLE orders ADD CONSTRAINT probe CHECK (length(orders::text) < 2000000) | ALTER TABLE orders DROP CONSTRAINT probe
          orders.probe | CREATE UNIQUE INDEX probe ON orders (id, amount) WHERE "Credit" > 55 | DROP INDEX probe
          orders.probe | CREATE INDEX probe ON orders ((1 / ("Credit" - amount))) | DROP INDEX probe
          orders.probe | ALTER TABLE orders ADD probe bigint GENERATED ALWAYS AS (1 / ("Credit" - amount)) STORED | ALTER TABLE orders DROP probe
          orders.probe | ALTER TABLE orders ADD half bigint GENERATED ALWAYS AS ("Credit" / 2) STORED, ADD CONSTRAINT probe CHECK (amount < half) | ALTER TABLE orders DROP half CASCADE
          lines.probe  | ALTER TABLE lines ADD CONSTRAINT probe FOREIGN KEY (price) REFERENCES orders ("Credit") | ALTER TABLE lines DROP CONSTRAINT probe
          lines.probe  | ALTER TABLE lines ADD CONSTRAINT probe CHECK (price <= get_credit(id)) | ALTER TABLE lines DROP CONSTRAINT probe
          lines.probe  | CREATE TRIGGER probe BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION check_price() | DROP TRIGGER probe ON lines
          orders.probe | CREATE INDEX probe ON orders (id) WHERE 1 / ("Credit" - amount) > 0 | DROP INDEX probe
          lines.probe  | ALTER TABLE lines ADD CONSTRAINT probe CHECK (is_affordable(id, price)) | ALTER TABLE lines DROP CONSTRAINT probe
          lines.probe  | ALTER TABLE lines ADD CONSTRAINT probe CHECK (id <<< price) | ALTER TABLE lines DROP CONSTRAINT probe
          lines.probe  | ALTER TABLE lines ADD CONSTRAINT probe CHECK (price::affordable > 0) | ALTER TABLE lines DROP CONSTRAINT probe
          lines.probe  | CREATE INDEX probe ON lines (is_affordable(id, price)) | DROP INDEX probe
          lines.probe  | ALTER TABLE lines ADD probe boolean DEFAULT is_affordable(1, 50) | ALTER TABLE lines DROP probe
          lines.probe  | ALTER TABLE lines ADD probe nested_affordable[] | ALTER TABLE lines DROP probe
          """)
  void refusesWriteThatARuleComparesWithAHiddenField(String rule, String ddl, String undoDdl)
      throws Exception {
    String format = rule.startsWith("orders") ? SET_AMOUNT : SET_PRICE;
    executeSql(ddl);
    try {
      assertIndistinguishable(officer, format, rule);
      String otherChange = rule.startsWith("orders") ? SET_PRICE : SET_AMOUNT;
      sendPreview(officer, 1, otherChange.formatted(7)).requireSuccess();
    } finally {
      executeSql(undoDdl);
    }
    sendPreview(officer, 1, format.formatted(51)).requireSuccess();
  }

  /** The foreign key leads from orders to invoices, and another from there to payments. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          invoices | UPDATE CASCADE     | CREATE TRIGGER probe BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION check_price() | DROP TRIGGER probe ON invoices
          invoices | DELETE CASCADE     | CREATE TRIGGER probe BEFORE DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION check_price() | DROP TRIGGER probe ON invoices
          payments | UPDATE SET NULL    | CREATE TRIGGER probe BEFORE UPDATE ON payments FOR EACH ROW EXECUTE FUNCTION check_price() | DROP TRIGGER probe ON payments
          invoices | UPDATE SET DEFAULT | ALTER TABLE invoices ADD CONSTRAINT probe CHECK (price <= get_credit(id)) | ALTER TABLE invoices DROP CONSTRAINT probe
          payments | UPDATE CASCADE     | ALTER TABLE payments ADD CONSTRAINT probe FOREIGN KEY (price) REFERENCES orders ("Credit") | ALTER TABLE payments DROP CONSTRAINT probe
          """)
  void refusesWriteThatCascadesToARule(String table, String action, String ddl, String undoDdl)
      throws Exception {
    ObjectNode policy = parseYaml(POLICY);
    policy
        .putArray("trusted_rules")
        .add("invoices.invoices_id_price_key")
        .add("payments.payments_id_price_fkey");
    ApiClient user =
        federation.getClient(0).defineUser("cara" + Integer.toHexString(ddl.hashCode()), policy);
    executeSql(
        "%s; ALTER TABLE invoices ADD CONSTRAINT link FOREIGN KEY (id, price) REFERENCES orders (id, amount) ON %s"
            .formatted(ddl, action));
    try {
      assertIndistinguishable(user, SET_AMOUNT, table + ".probe");
      if (action.startsWith("UPDATE")) {
        sendPreview(user, 1, "{set: {note: unreferenced}}").requireSuccess();
      }
    } finally {
      executeSql(undoDdl + "; ALTER TABLE invoices DROP CONSTRAINT link");
    }
  }

  @Test
  void refusesWriteWhoseTriggerCanReadAHiddenFieldOfAnotherDatabaseSource() throws Exception {
    postgres.getServer().execute("postgres", "CREATE DATABASE joint");
    postgres
        .getServer()
        .execute(
            "joint",
            """
            CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint NOT NULL);
            CREATE TABLE credits (id bigint, n integer, credit bigint NOT NULL, PRIMARY KEY (id, n));
            INSERT INTO orders VALUES (1, 0); INSERT INTO credits VALUES (1, 1, 50);
            CREATE FUNCTION check_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              IF NEW.amount > (SELECT sum(credit) FROM credits) THEN RAISE 'too high'; END IF; RETURN NEW; END $$;
            CREATE TRIGGER probe BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION check_amount()""");
    ObjectNode config =
        parseYaml(
            """
            document: orders
            identity: {id: BIGINT}
            fields: {amount: BIGINT}
            collections: {credits: {n: INTEGER, credit: BIGINT}, notes: {n: INTEGER}}
            sources:
              shop: {view: "SELECT id, amount FROM orders", store: {type: postgresql}}
              bank: {view: "SELECT id, credits FROM orders", read_only: true, store: {type: postgresql}}
              office: {view: "SELECT id, notes FROM orders"}""");
    for (String name : List.of("shop", "bank")) {
      config
          .withObject("/sources/" + name + "/store")
          .set("options", Json.MAPPER.valueToTree(postgres.getServer().getStoreOptions("joint")));
    }
    try (LocalFederation joint = LocalFederation.start(config, List.of(), 1)) {
      ApiClient admin = joint.getClient(0);
      assertIndistinguishable(
          admin.defineUser("anna", parseYaml("{role: officer, hidden_fields: [credits]}")),
          SET_AMOUNT,
          "orders.probe");
      ApiClient unrelated =
          admin.defineUser("bert", parseYaml("{role: officer, hidden_fields: [notes]}"));
      sendPreview(unrelated, 1, SET_AMOUNT.formatted(7)).requireSuccess();
    }
  }

  @Test
  void runsATrustedRule() throws Exception {
    ObjectNode policy = parseYaml(POLICY);
    policy.putArray("trusted_rules").add("lines.checked");
    ApiClient trusted = federation.getClient(0).defineUser("bert", policy);
    executeSql(
        "CREATE TRIGGER checked BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION check_price()");
    try {
      sendPreview(trusted, 1, SET_PRICE.formatted(49)).requireSuccess();
      sendPreview(trusted, 1, SET_PRICE.formatted(51)).requireError(400, "INVALID_REQUEST");
    } finally {
      executeSql("DROP TRIGGER checked ON lines");
    }
  }

  /** A preview skips the source's check above 1 MiB of changes. Order 2 has a long hidden text. */
  @Test
  void previewTriesItsChangesWhateverTheLengthOfAHiddenText() throws IOException {
    for (long id = 1; id <= 2; id++) {
      sendPreview(officer, id, "{set: {note: refused}}").requireError(400, "INVALID_REQUEST");
    }
  }

  @Test
  void refusesWriteThatAMongoDbValidatorOrIndexComparesWithAHiddenField(@TempDir Path directory)
      throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    ObjectNode config = parseYaml(FEDERATION);
    try (PortRange ports = PortRange.reserve();
        MongoDatabases mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort())) {
      mongo.attachSource(config, "shop");
      try (MongoClient owner =
          MongoClients.create(config.at("/sources/shop/store/options/url").asText())) {
        MongoDatabase database = owner.getDatabase("shop");
        for (String command :
            List.of(
                "{create: 'orders', validator: {$expr: {$lte: ['$amount', '$credit']}}}",
                "{insert: 'orders', documents: [{id: 1, amount: 0, credit: 50, note: '', secret: ''}]}",
                "{createIndexes: 'orders', indexes: [{key: {id: 1, note: 1, secret: 1}, name: 'pair', unique: true}]}",
                "{create: 'lines', validator: {$jsonSchema: {required: ['price'], properties: {n: {minimum: 1}}}}}",
                "{insert: 'lines', documents: [{id: 1, n: 1, price: 50}]}")) {
          database.runCommand(Document.parse(command));
        }
      }
      try (LocalFederation mongoFederation = LocalFederation.start(config, List.of(), 1)) {
        ApiClient admin = mongoFederation.getClient(0);
        assertIndistinguishable(
            admin.defineUser("anna", parseYaml(POLICY)), SET_AMOUNT, "orders.validator");
        String policy =
            "{role: officer, hidden_fields: [secret, lines.price], trusted_rules: [orders.validator]}";
        ApiClient trusted = admin.defineUser("bert", parseYaml(policy));
        assertIndistinguishable(trusted, "{set: {note: '%d'}}", "orders.pair");
        sendPreview(trusted, 1, SET_AMOUNT.formatted(1)).requireSuccess();
      }
    }
  }

  /** Asserts one refusal for values on both sides of the hidden credit. */
  private static void assertIndistinguishable(ApiClient user, String format, String rule)
      throws IOException {
    String expected = sendPreview(user, 1, format.formatted(1)).requireError(403, "FORBIDDEN");
    assertThat(expected).contains("the rule " + rule + " of source shop");
    String change = format.formatted(1000);
    assertThat(sendPreview(user, 1, change).requireError(403, "FORBIDDEN")).isEqualTo(expected);
    assertThat(user.sendAmendment("orders", 1, parseYaml(change)).requireError(403, "FORBIDDEN"))
        .isEqualTo(expected);
  }

  private static ApiResponse sendPreview(ApiClient user, long id, String changes)
      throws IOException {
    return user.sendPost(
        "/v1/amendment-previews",
        parseYaml(changes).put("type", "orders").put("id", id).toString());
  }

  private void executeSql(String sql) throws Exception {
    postgres.getServer().execute("postgres", sql);
  }

  private static ObjectNode parseYaml(String text) throws IOException {
    return new YAMLMapper().readValue(text, ObjectNode.class);
  }
}
