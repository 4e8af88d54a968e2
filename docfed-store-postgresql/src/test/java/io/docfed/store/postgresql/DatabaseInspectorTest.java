package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.json.JsonInput;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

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
    DatabaseInspector.Draft draft = inspect(database, null);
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

  @Test
  void joinsOnlyOnAReferenceToTheIdentity() throws IOException {
    String database =
        SERVER.createDatabase(
            """
            CREATE TABLE orders (id integer PRIMARY KEY, number integer UNIQUE);
            CREATE TABLE items (owner integer REFERENCES orders (number), n integer, PRIMARY KEY (owner, n));
            CREATE TABLE users (id integer PRIMARY KEY, email text UNIQUE);
            CREATE TABLE remarks (id integer, n integer, PRIMARY KEY (id, n))""");
    DatabaseInspector.Draft draft = inspect(database, "orders");
    assertThat(JsonInput.MAPPER.valueToTree(draft.federation()).get("collections").fieldNames())
        .toIterable()
        .containsExactly("remarks");
    assertThat(draft.notes())
        .anyMatch(note -> note.startsWith("Left out table items") && note.contains("number"))
        .anyMatch(note -> note.startsWith("Left out table users"))
        .anyMatch(note -> note.startsWith("Check that remarks.id"));
  }

  private static DatabaseInspector.Draft inspect(String database, @Nullable String headerName)
      throws IOException {
    LocalPostgres server = SERVER.get();
    return DatabaseInspector.inspect(
        new Endpoint(
            server.getUrl(database),
            LocalPostgres.USER,
            Files.readString(server.getPasswordFile())),
        headerName,
        server.getStoreOptions(database));
  }
}
