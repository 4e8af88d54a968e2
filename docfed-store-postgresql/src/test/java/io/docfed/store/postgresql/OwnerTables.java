package io.docfed.store.postgresql;

import com.google.common.collect.Maps;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Tables with other names, codes and units, a domain, partitions, and collations that ignore case
 * or order by language.
 */
final class OwnerTables {
  private static final String TABLES =
      """
      CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level1', deterministic = false);
      CREATE DOMAIN label AS varchar(400) COLLATE "en-x-icu";
      CREATE SCHEMA "Sales";
      CREATE TABLE "Sales"."Order?" (no ID_TYPE NOT NULL, ref text COLLATE caseless, region label, placed timestamptz,
        cents bigint, priority numeric(12, 1), note text COLLATE "sv-x-icu", serial integer GENERATED ALWAYS AS IDENTITY);
      CREATE INDEX ON "Sales"."Order?" (no);
      CREATE TABLE item (order_no ID_TYPE, n integer, product text COLLATE caseless, description label,
        thousands numeric, weight numeric(19), shipped_on date) PARTITION BY HASH (n);
      CREATE TABLE item0 PARTITION OF item FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE item1 PARTITION OF item FOR VALUES WITH (MODULUS 2, REMAINDER 1);
      CREATE INDEX ON item (order_no, n);
      CREATE TABLE tags (order_id ID_TYPE, tag text COLLATE caseless, flag char(3), score bigint);
      CREATE INDEX ON tags (order_id)""";
  private static final Map<String, String> MAPPINGS =
      Map.of(
          "orders",
          "{name: 'Sales.Order?', identity: 'no', fields: {reference: ref, placed_at: placed, total: {name: cents, unit: 0.01}}}",
          "lines",
          "{name: item, identity: order_no, fields: {line_number: n, price: {name: thousands, unit: 1000}}}",
          "tags",
          "{fields: {active: {name: flag, codes: {A: true, Z: false}}}}");

  private OwnerTables() {}

  static String createDatabase(TestServer server, Schema schema) {
    return server.createDatabase(
        TABLES.replace(
            "ID_TYPE", schema.identityType().isText() ? "text COLLATE caseless" : "bigint"));
  }

  static Shard configureShard(TestServer server, Source source, String database, boolean readOnly) {
    return configureShard(server, source, database, readOnly, MAPPINGS);
  }

  /** Replaces the items' identity by a surrogate key in another order. The source has headers. */
  static Shard configureJoinedShard(TestServer server, Source source, String database) {
    server.execute(
        database,
        """
        ALTER TABLE "Sales"."Order?" ADD "Key" bigint; UPDATE "Sales"."Order?" SET "Key" = -serial;
        ALTER TABLE item ADD owner integer; ALTER TABLE tags ADD owner numeric(10);
        UPDATE item SET owner = "Key" FROM "Sales"."Order?" WHERE no::text = order_no::text COLLATE "C";
        UPDATE tags SET owner = "Key" FROM "Sales"."Order?" WHERE no::text = order_id::text COLLATE "C";
        ALTER TABLE item DROP order_no; ALTER TABLE tags DROP order_id;
        CREATE INDEX ON "Sales"."Order?" ("Key"); CREATE INDEX ON item (owner); CREATE INDEX ON tags (owner); ANALYZE""");
    return configureShard(
        server,
        source,
        database,
        true,
        Maps.transformValues(
            MAPPINGS,
            mapping ->
                mapping
                    .replace("identity: order_no", "join: {owner: Key}")
                    .replaceFirst("^[{]fields", "{join: {owner: Key}, fields")));
  }

  private static Shard configureShard(
      TestServer server,
      Source source,
      String database,
      boolean readOnly,
      Map<String, String> mappings) {
    String options =
        source.views().stream()
            .map(view -> view.fragment().name() + ": " + mappings.get(view.fragment().name()))
            .collect(
                Collectors.joining(
                    ", ",
                    "{"
                        + server.formatUnusualUrlOption(database)
                        + ", side_schema: Side's, mapping: {",
                    "}}"));
    return server.configureShard(source, database, readOnly, options);
  }
}
