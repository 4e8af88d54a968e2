package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.json.JsonInput;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.source.inspect.FederationDrafter;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The federation that is drafted from a database. */
class DatabaseInspectorTest extends ReadOnlyFixture {
  @Test
  void draftsFederationThatPassesTheCheck() throws IOException {
    String database =
        SERVER.createDatabase(
            """
            CREATE TABLE customers (id integer PRIMARY KEY);
            CREATE TABLE "SalesOrders" ("OrderNo" bigint PRIMARY KEY, customer integer REFERENCES customers,
              total numeric(12, 2) NOT NULL, scan bytea);
            CREATE INDEX ON "SalesOrders" (total);
            CREATE TABLE lines (product text, owner bigint REFERENCES "SalesOrders", n smallint, PRIMARY KEY (owner, n));
            CREATE INDEX ON lines (product)""");
    FederationDrafter.Draft draft = inspect(database, null);
    Federation federation =
        FederationLoader.parse(JsonInput.MAPPER.writeValueAsString(draft.federation()));

    Schema schema = federation.getSchema();
    assertThat(schema.name() + " " + schema.identityName()).isEqualTo("sales_orders order_no");
    assertThat(schema.getCollection("lines").fields())
        .map(Field::name)
        .containsExactly("n", "product");
    Capabilities capabilities = federation.getSources().getFirst().capabilities();
    assertThat(capabilities.filters().keySet())
        .map(Field::name)
        .containsExactlyInAnyOrder("total", "product");
    assertThat(capabilities.topKFields())
        .map(field -> field.type().toString())
        .containsExactly("DECIMAL(12,2)");
    assertThat(draft.notes())
        .anyMatch(note -> note.contains("scan"))
        .anyMatch(note -> note.contains("customers"));
    assertThat(
            new PostgresStoreProvider()
                .checkSource(schema, federation.getShards().getFirst(), true))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          numeric(5, -3)  | 99999000, -12345000           | DECIMAL(8,0)
          numeric(2, 5)   | 0.00099, 0.00012              | DECIMAL(5,5)
          numeric(18, 18) | 0.999999999999999999          | DECIMAL(18,18)
          numeric(19, 4)  | 12.5                          | DECIMAL(18,4)
          numeric(19, 4)  | 123456789012345.5             | DECIMAL(18,3)
          numeric(19, 4)  | 123456789012345.6789          | VARCHAR
          numeric(10, -9) | 1e18                          | VARCHAR
          numeric(2, 20)  | 1.2e-19                       | VARCHAR
          numeric         | 0.123456789, -123456789       | DECIMAL(18,9)
          numeric         | 123456789012345678            | DECIMAL(18,0)
          numeric         | 1.5                           | DECIMAL(18,6)
          numeric(5, 2)   | 1.5, 'NaN'                    | VARCHAR
          real            | 12345.678, 1e-9               | DOUBLE
          float8          | 0.30000000000000004, 1e300    | DOUBLE
          float8          | 1, '-Infinity'                | DOUBLE
          money           | 12.5, -3                      | DECIMAL(18,2)
          money           | 92233720368547758.07          | VARCHAR
          json            | '[1]', 'null'                 | JSON
          numeric(5, 2)[] | '{1.5}', '{NULL}'             | DECIMAL(5,2)[]
          numeric(5, 2)[] | '{NaN}'                       | VARCHAR
          text[]          | '{a}', '{}'                   | VARCHAR[]
          integer[]       | '{{1}}'                       | VARCHAR
          timestamp[]     | '{2026-01-01}'                | TIMESTAMP[]
          date[]          | '{infinity}'                  | VARCHAR
          date            | '0001-01-01', '9999-12-31'    | DATE
          date            | '2026-01-01', 'infinity'      | VARCHAR
          timestamptz     | '9999-12-31 23:59:59.999999Z' | TIMESTAMP
          timestamp       | '1986-01-01 00:05'            | VARCHAR
          timestamp[]     | '{1986-01-01 00:05}'          | VARCHAR
          timestamptz     | '0044-03-15 BC'               | VARCHAR
          """)
  void proposesTypeThatHoldsEveryValue(String columnType, String values, String expectedType)
      throws IOException {
    FederationDrafter.Draft draft =
        inspect(createSource(columnType, "VARCHAR", values).database, null);
    Federation federation =
        FederationLoader.parse(JsonInput.MAPPER.writeValueAsString(draft.federation()));
    Schema schema = federation.getSchema();
    assertThat(schema.getHeader().getField("v").type()).hasToString(expectedType);
    assertThat(
            new PostgresStoreProvider()
                .checkSource(schema, federation.getShards().getFirst(), true))
        .isEmpty();
  }

  @Test
  void omitsSchemasThatTheRoleCannotUse() {
    String database =
        SERVER.createDatabase(
            """
            CREATE TABLE orders (id integer PRIMARY KEY, total numeric); CREATE ROLE visitor LOGIN PASSWORD 'secret';
            CREATE SCHEMA vault; CREATE TABLE vault.scans (id integer PRIMARY KEY)""");
    Endpoint endpoint = new Endpoint(SERVER.get().getUrl(database), "visitor", () -> "secret");
    assertThat(DatabaseInspector.inspect(endpoint, FederationDrafter.Choice.NONE, Map.of()).notes())
        .containsExactly(
            "Column orders.total allows more than 18 digits, and was not scanned, so its field is text.");
  }

  @Test
  void joinsATableThatRefersToAnotherKey() throws IOException {
    String database =
        SERVER.createDatabase(
            """
            CREATE TABLE orders (id integer PRIMARY KEY, number integer UNIQUE);
            CREATE TABLE items (owner integer REFERENCES orders (number), n integer, PRIMARY KEY (owner, n));
            CREATE TABLE users (id integer PRIMARY KEY, email text UNIQUE);
            CREATE TABLE remarks (id integer, n integer, PRIMARY KEY (id, n))""");
    FederationDrafter.Draft draft = inspect(database, "orders");
    assertThat(JsonInput.MAPPER.valueToTree(draft.federation()).get("collections").fieldNames())
        .toIterable()
        .containsExactly("items", "remarks");
    assertThat(JsonInput.MAPPER.valueToTree(draft.federation()).findPath("mapping").get("items"))
        .hasToString("{\"name\":\"items\",\"join\":{\"owner\":\"number\"},\"fields\":{}}");
    assertThat(draft.notes())
        .anyMatch(note -> note.startsWith("Table items lacks the identity"))
        .anyMatch(note -> note.startsWith("Left out table users"))
        .anyMatch(note -> note.startsWith("Check that remarks.id"));
  }

  @Test
  void draftsJoinsForTheChosenIdentity() throws IOException {
    String database =
        SERVER.createDatabase(
            """
            CREATE TABLE declarations (decl_id bigserial PRIMARY KEY, mrn text COLLATE "C" NOT NULL UNIQUE, office text);
            CREATE TABLE goods (owner int NOT NULL REFERENCES declarations, n int, PRIMARY KEY (owner, n));
            CREATE TABLE notes (mrn text COLLATE "C" REFERENCES declarations (mrn), n int, PRIMARY KEY (mrn, n));
            CREATE TABLE seals (decl_id bigint, seal text, PRIMARY KEY (decl_id, seal))""");
    JsonNode draft =
        JsonInput.MAPPER.valueToTree(
            draftFederation(database, new FederationDrafter.Choice(null, "mrn")).federation());
    assertThat(draft.findValues("join"))
        .map(JsonNode::toString)
        .containsExactly("{\"owner\":\"decl_id\"}", "{\"decl_id\":\"decl_id\"}");
    Federation federation = FederationLoader.parse(draft.toString());
    assertThat(federation.getSchema().identityName()).isEqualTo("mrn");
    assertThat(federation.getSchema().getCollections()).hasSize(3);
    assertThat(
            new PostgresStoreProvider()
                .checkSource(federation.getSchema(), federation.getShards().getFirst(), true))
        .isEmpty();
    assertThatThrownBy(
            () -> draftFederation(database, new FederationDrafter.Choice(null, "office")))
        .hasMessageContainingAll("named office", "declarations [decl_id, mrn]");
  }

  static List<Arguments> listLegacyDatabases() {
    return List.of(
        Arguments.of(
            "declarations id [goods n, seals seal_id]",
            """
            CREATE TABLE carriers (carrier_id serial PRIMARY KEY, name text NOT NULL);
            CREATE TABLE declarations (id bigint GENERATED ALWAYS AS IDENTITY, lodged timestamp NOT NULL,
              carrier_id int REFERENCES carriers, PRIMARY KEY (id, lodged)) PARTITION BY RANGE (lodged);
            CREATE TABLE declarations_2026 PARTITION OF declarations FOR VALUES FROM ('2026-01-01') TO ('2027-01-01');
            CREATE TABLE goods (decl bigint, lodged timestamp, n int, PRIMARY KEY (decl, lodged, n),
              FOREIGN KEY (decl, lodged) REFERENCES declarations);
            CREATE TABLE seals (seal_id int, decl bigint, lodged timestamp, PRIMARY KEY (seal_id, lodged),
              FOREIGN KEY (decl, lodged) REFERENCES declarations) PARTITION BY RANGE (lodged);
            INSERT INTO declarations (lodged) VALUES ('2026-02-01'), ('2026-02-01')"""),
        Arguments.of(
            "permits id [conditions id_2]",
            """
            CREATE TABLE countries (code char(2) PRIMARY KEY, name text);
            CREATE TABLE traders (id int PRIMARY KEY, name text, country char(2) REFERENCES countries, seat char(2) REFERENCES countries);
            CREATE TABLE offices (id int PRIMARY KEY, name text, country char(2) REFERENCES countries);
            CREATE TABLE permits (id numeric(10) PRIMARY KEY, issued date, trader int REFERENCES traders, origin char(2) REFERENCES countries);
            CREATE TABLE conditions (id int PRIMARY KEY, permit numeric(10) REFERENCES permits, "order" text);
            CREATE TABLE audit_log (id bigserial PRIMARY KEY, permit numeric(10) REFERENCES permits, at timestamptz, who text, old jsonb, new jsonb);
            CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit_log (permit) VALUES (NEW.id); RETURN NEW; END';
            CREATE TRIGGER record_change AFTER UPDATE ON permits FOR EACH ROW EXECUTE FUNCTION record_change()"""),
        Arguments.of(
            "order order_no [status_3 n]",
            """
            CREATE TABLE a_change_log (id int PRIMARY KEY, order_no int, at date, who text, what text, why text);
            CREATE TABLE codes (code text PRIMARY KEY, label text, rank int, is_active boolean);
            CREATE TABLE "order" (order_no int PRIMARY KEY, status text, "Status" text, "from" text);
            CREATE TABLE status (order_no int, n int, PRIMARY KEY (order_no, n))"""),
        Arguments.of(
            "entries entry_no []",
            """
            CREATE TABLE entries (entry_no int NOT NULL, day date);
            CREATE TABLE entries_old (PRIMARY KEY (entry_no)) INHERITS (entries);
            CREATE TABLE readings (station int, day date, low int, high int, PRIMARY KEY (station, day)) PARTITION BY RANGE (day);
            CREATE TABLE all_readings PARTITION OF readings DEFAULT;
            INSERT INTO readings VALUES (1, '2026-01-01'), (1, '2026-01-02')"""));
  }

  @ParameterizedTest
  @MethodSource("listLegacyDatabases")
  void findsTheDocumentsOfALegacyDatabase(String expectedOutline, String tables)
      throws IOException {
    FederationDrafter.Draft draft = inspect(SERVER.createDatabase(tables), null);
    Federation federation =
        FederationLoader.parse(JsonInput.MAPPER.writeValueAsString(draft.federation()));
    Schema schema = federation.getSchema();
    List<String> collections =
        schema.getCollections().stream().map(items -> items + " " + items.getKeyField()).toList();
    assertThat(schema.name() + " " + schema.identityName() + " " + collections)
        .isEqualTo(expectedOutline);
    assertThat(
            new PostgresStoreProvider()
                .checkSource(schema, federation.getShards().getFirst(), true))
        .allMatch(warning -> warning.contains("index") || warning.contains("NOT NULL"));
  }

  private static FederationDrafter.Draft inspect(String database, @Nullable String headerName)
      throws IOException {
    return draftFederation(database, new FederationDrafter.Choice(headerName, null));
  }

  private static FederationDrafter.Draft draftFederation(
      String database, FederationDrafter.Choice choice) throws IOException {
    LocalPostgres server = SERVER.get();
    return DatabaseInspector.inspect(
        new Endpoint(
            server.getUrl(database),
            LocalPostgres.USER,
            Suppliers.ofInstance(Files.readString(server.getPasswordFile()))),
        choice,
        server.getStoreOptions(database));
  }
}
