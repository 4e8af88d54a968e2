package io.docfed.systemtests.legacy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.store.postgresql.table.Sql;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.Polling;
import io.docfed.systemtests.fixture.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Assumptions;

/**
 * Documents with DOUBLE, JSON and array fields. Each site is a source of another kind, and holds
 * the same values. The database {@code reference} has the rows of all.
 */
final class SampleFederation implements AutoCloseable {
  /** The ids of a site start at 100 times its index. */
  static final List<String> SITES =
      List.of("embedded", "created", "mongo", "managed", "live", "readonly");

  static final List<String> OWNER_SITES = SITES.subList(3, 6);

  private static final String FEDERATION =
      """
      document: samples
      identity: {id: BIGINT}
      fields:
        site: VARCHAR
        weight: DOUBLE
        ratio: DOUBLE?
        price: DECIMAL(18,2)?
        attributes: JSON?
        tags: VARCHAR[]?
        counts: BIGINT[]?
        rates: DECIMAL(6,2)[]?
        levels: DOUBLE[]?
        flags: BOOLEAN[]?
        days: DATE[]?
        times: TIMESTAMP[]?
      collections:
        parts: {number: INTEGER, mass: "DOUBLE?", detail: "JSON?", codes: "INTEGER[]?"}
      sources: {}
      materialized_views:
        all_samples:
          placement: mediators
          fields: ["*", parts]
      """;

  private static final String SOURCE =
      """
      view: SELECT id, site, weight, ratio, price, attributes, tags, counts, rates, levels, flags, days, times, parts FROM samples WHERE site = '%s'
      capabilities: {equality: [weight, ratio, price, parts.mass], range: [weight, ratio, price, parts.mass],
        top_k: [weight], count: true, aggregates: true}""";

  /** The arguments are the types of ratio, price, attributes and times. */
  private static final String TABLES =
      """
      CREATE DOMAIN label AS varchar(40);
      CREATE TABLE samples (id bigint PRIMARY KEY, site text NOT NULL, weight float8 NOT NULL, ratio %s, price %s,
        attributes %s, tags %s, counts bigint[], rates numeric(6,2)[], levels float8[], flags boolean[], days date[], times %s);
      CREATE INDEX ON samples (weight);
      CREATE TABLE parts (id bigint, number int, mass float8, detail jsonb, codes smallint[], PRIMARY KEY (id, number));""";

  /** The arguments are the first id and the site. */
  private static final String ROWS =
      """
      SET LOCAL TimeZone = 'UTC';
      INSERT INTO samples SELECT %1$d + n, '%2$s',
        ('{0,-0,NaN,Infinity,-Infinity,0.1,0.30000000000000004,-2.5,1.7976931348623157e308,5e-324,1e15,123456.789,-0,0,7}'::float8[])[n %% 15 + 1],
        ('{0.1,NULL,-0,NaN,16777216,3.4e38,-1.5,Infinity,0}'::float8[])[n %% 9 + 1],
        ('{1234567.89,NULL,-0.01,0,5}'::numeric[])[n %% 5 + 1],
        (ARRAY['{"colour": "red", "size": 1.50, "nested": {"list": [1, "two", null, {"a": true}]}}', NULL, '{}', '[]', '"red"', '1.5',
          'true', '["red", "blue", 1.0]', '{"size": 1.5, "é": "tab\\t \\"q\\" \\\\ \\u001f 😀", "bb": null, "a": 12345678901234567890.10}',
          '{"colour": "blue", "size": 30}', '1.50', '[[1, 2], [3]]', 'false']::jsonb[])[n %% 13 + 1],
        (ARRAY['{red,blue}', NULL, '{}', '{"a b",NULL,"NULL","","q\\"\\\\,{}"}', '{red}', E'{\\u2003x,😀}', '{blue,red,red}'])[n %% 7 + 1]::text[],
        (ARRAY['{1,2,3}', '{9223372036854775807,NULL,-9223372036854775808}', NULL, '{}', '{10}', '{9}'])[n %% 6 + 1]::bigint[],
        (ARRAY['{1.5,-9999.99}', NULL, '{0,NULL}', '{}'])[n %% 4 + 1]::numeric[],
        (ARRAY['{NaN,-0,1e-320,0.30000000000000004}', NULL, '{Infinity,NULL}', '{0}', '{-0}'])[n %% 5 + 1]::float8[],
        (ARRAY['{t,f,NULL}', NULL, '{}'])[n %% 3 + 1]::boolean[],
        (ARRAY['{2026-03-01,0001-01-01,NULL}', NULL, '{9999-12-31}', '{}'])[n %% 4 + 1]::date[],
        (ARRAY['{"2026-03-29 01:30:00.25",NULL}', NULL, '{"1900-01-01 00:00"}'])[n %% 3 + 1]::timestamp[]
      FROM generate_series(0, 29) n;
      INSERT INTO parts SELECT id, k, ('{0.25,NULL,-0,NaN,8}'::float8[])[(id + k) %% 5 + 1],
        (ARRAY['{"kind": "bolt"}', NULL, '[1]', '{"kind": "nut", "n": 2}']::jsonb[])[(id + k) %% 4 + 1],
        (ARRAY['{1,2}', NULL, '{NULL}'])[(id %% 100 + k) %% 3 + 1]::smallint[]
      FROM samples, generate_series(1, id %% 100 %% 3) k WHERE site = '%2$s';""";

  private static final String DOCUMENT_QUERY =
      """
      SELECT to_json(d) FROM (SELECT *, (SELECT coalesce(json_agg(p ORDER BY number), '[]')
        FROM (SELECT number, mass, detail, codes FROM parts WHERE id = s.id) p) AS parts FROM samples s WHERE id < 300) d""";

  private final Closer resources = Closer.create();
  private final LocalPostgres server;
  private final LocalFederation federation;

  SampleFederation() throws Exception {
    Assumptions.assumeTrue(
        LocalPostgres.findPrograms().isPresent() && MongoDatabases.isInstalled(),
        "PostgreSQL or MongoDB is not installed");
    try {
      Path directory = Files.createTempDirectory("docfed-samples");
      resources.register(() -> MoreFiles.deleteRecursively(directory));
      PortRange ports = PortRange.reserve();
      resources.register(ports::close);
      server =
          new LocalPostgres(
              directory,
              ports.firstPort(),
              "fsync=off",
              "wal_level=logical",
              "max_slot_wal_keep_size=2GB");
      server.start();
      resources.register(server::crash);
      MongoDatabases mongo =
          new MongoDatabases(
              Files.createDirectory(directory.resolve("mongo")),
              "127.0.0.1",
              ports.firstPort() + 1);
      resources.register(mongo::close);
      ObjectNode definition = createDefinition();
      mongo.attachSource(definition, "mongo");
      federation = LocalFederation.start(definition, List.of(), 1);
      resources.register(federation::close);
      try (Connection reference = connectTo("reference")) {
        List<String> documents = Sql.of("{}", DOCUMENT_QUERY).queryStrings(reference);
        waitUntilCurrent();
        getClient()
            .sendPost("/v1/imports", String.join("\n", documents).replace(", \n", ","))
            .requireSuccess();
      }
      getClient().waitUntilViewsAreBuilt();
    } catch (Exception | AssertionError e) {
      resources.close();
      throw e;
    }
  }

  private ObjectNode createDefinition() throws IOException, SQLException {
    YAMLMapper yaml = new YAMLMapper();
    ObjectNode definition = (ObjectNode) yaml.readTree(FEDERATION);
    createDatabase(
        "reference", TABLES.formatted("float8", "numeric(18,2)", "jsonb", "text[]", "timestamp[]"));
    for (String site : SITES) {
      String rows = ROWS.formatted(getFirstId(site), site);
      server.execute("reference", rows);
      ObjectNode source = (ObjectNode) yaml.readTree(SOURCE.formatted(site));
      definition.withObject("/sources").set(site, source);
      if (OWNER_SITES.contains(site)) {
        createDatabase(
            site,
            TABLES.formatted(
                    "real",
                    "money",
                    site.equals("managed") ? "json" : "jsonb",
                    "label[]",
                    "timestamptz[]")
                + rows);
        server.execute(
            site,
            "ALTER DATABASE %1$s SET extra_float_digits = -5; ALTER DATABASE %1$s SET DateStyle = 'German'; ALTER DATABASE %1$s SET TimeZone = 'Asia/Kolkata'"
                .formatted(site));
      } else if (site.equals("created")) {
        createDatabase(site, "SELECT");
      } else {
        continue;
      }
      ObjectNode options = Json.MAPPER.valueToTree(server.getStoreOptions(site));
      source.putObject("store").put("type", "postgresql").set("options", options);
    }
    definition.withObject("/sources/created/store/options").put("create_tables", true);
    definition.withObject("/sources/embedded").remove("capabilities");
    definition.withObject("/sources/created").remove("capabilities");
    definition.withObject("/sources/live").put("mode", "live");
    definition.withObject("/sources/readonly").put("mode", "read_only");
    return definition;
  }

  private void createDatabase(String name, String sql) throws SQLException, IOException {
    server.execute("postgres", "CREATE DATABASE " + name + " TEMPLATE template0 LOCALE 'C'");
    server.execute(name, sql);
  }

  static int getFirstId(String site) {
    return 100 * SITES.indexOf(site);
  }

  /** Returns once queries see all that the owners have committed. */
  void waitUntilCurrent() {
    ObjectNode query =
        ApiClient.createQuery("SELECT count(*) FROM samples").put("freshness", "current");
    Polling.waitUntilNoFailure(
        "the sources answer",
        () ->
            getClient().sendQuery(query).body().has("error")
                ? getClient().sendQuery(query).body().toString()
                : null);
  }

  void execute(String database, String sql) throws SQLException, IOException {
    server.execute(database, sql);
  }

  Connection connectTo(String database) throws SQLException, IOException {
    return server.connect(database);
  }

  Connection connectToMediator(String options) throws SQLException {
    ClusterFile file = federation.getClusterFile();
    return DriverManager.getConnection(
        "jdbc:postgresql://"
            + file.getNodes("mediator").getFirst().formatAddress(2)
            + "/docfed?"
            + options,
        "admin",
        file.token());
  }

  ApiClient getClient() {
    return federation.getClient(0);
  }

  LocalFederation getFederation() {
    return federation;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
