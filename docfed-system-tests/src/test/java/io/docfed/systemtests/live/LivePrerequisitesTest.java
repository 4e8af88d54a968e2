package io.docfed.systemtests.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.docfed.cli.Main;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.source.capture.CaptureProvider;
import io.docfed.source.capture.OwnerDatabase;
import io.docfed.systemtests.fixture.ClusterFile;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import io.docfed.systemtests.fixture.Polling;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What {@code config check} demands of a database, and what {@code source release} removes. */
class LivePrerequisitesTest {
  private static final String OBJECTS =
      "SELECT pubname::text FROM pg_publication UNION ALL SELECT slot_name FROM pg_replication_slots WHERE database = current_database()";

  private static Commands.Result runCommand(
      OrderDatabases databases, ObjectNode federation, String... arguments) throws Exception {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.addAll(
        List.of(
            "--config",
            ClusterFile.writeYaml(databases.getDirectory().resolve("federation.yaml"), federation)
                .toString()));
    return Commands.runCommand(
        new ProcessBuilder(
            Commands.createJavaCommand(List.of("-XX:TieredStopAtLevel=1"), Main.class, all)));
  }

  private static OwnerDatabase createDatabase(ObjectNode definition, String sourceName) {
    Federation federation = FederationLoader.parse(definition.toString());
    return CaptureProvider.forSource(federation.getSchema(), federation.findSource(sourceName));
  }

  @Test
  void statusNamesTheOptionThatTheStoreRefuses() throws Exception {
    ObjectNode definition =
        Json.parseObject(
            """
            {"document": "things", "identity": {"id": "BIGINT"}, "fields": {"name": "VARCHAR"},
             "sources": {"all": {"view": "SELECT * FROM things", "mode": "live",
               "store": {"type": "mysql", "options": {"url": "mysql://127.0.0.1", "user": "root"}}}}}""");
    try (LocalFederation cluster = LocalFederation.start(definition, List.of(), 1)) {
      Polling.waitUntilNoFailure(
          "the status names the option",
          () -> {
            String status = LiveCluster.listStatuses(cluster.getClient(0)).toString();
            return status.contains("disconnected") && status.contains("url") ? null : status;
          });
    }
  }

  @Test
  void printedStatementsSufficeForAnUnprivilegedRoleAndReleaseRemovesItsSlot() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    ObjectNode federation = databases.createFederation();
    federation.withObject("/sources/north/store/options").put("user", "reader");
    databases.execute(
        "postgres",
        "CREATE ROLE reader LOGIN PASSWORD '%s'"
            .formatted(Files.readString(databases.getServer().getPasswordFile())));
    databases.setServerOption("max_slot_wal_keep_size", "-1");
    databases.execute(
        "north",
        "GRANT USAGE ON SCHEMA legacy TO reader; ALTER TABLE legacy.tags REPLICA IDENTITY DEFAULT, DROP CONSTRAINT tags_ref_tag_key,"
            + " ADD UNIQUE (ref, tag) DEFERRABLE, ALTER tag DROP NOT NULL, ENABLE ROW LEVEL SECURITY");

    Commands.Result check =
        runCommand(databases, federation, "config", "check", "--source", "north");
    assertThat(check.exitCode()).isNotZero();
    assertThat(databases.queryStrings("north", OBJECTS)).isEmpty();
    List<String> statements =
        Pattern.compile("(ALTER|GRANT|CREATE|SELECT pg_)[^;\n]*;")
            .matcher(check.standardOutput())
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(statements)
        .contains(
            "ALTER ROLE reader REPLICATION;",
            "ALTER ROLE reader BYPASSRLS;",
            "GRANT SELECT ON legacy.\"Orders\" TO reader;",
            "CREATE UNIQUE INDEX ON legacy.tags (ref, tag);",
            "ALTER TABLE legacy.tags REPLICA IDENTITY FULL;",
            "ALTER TABLE legacy.tags ALTER tag SET NOT NULL;");
    for (String statement : statements) {
      databases.execute("north", statement);
    }
    runCommand(databases, federation, "config", "check", "--values").requireSuccess();

    try (LiveCluster cluster = LiveCluster.start(databases, federation)) {
      cluster.execute("north", "DELETE FROM legacy.\"Orders\" WHERE ref = 1");
      cluster.assertMirrorsEqualDatabases();
      assertThatThrownBy(() -> createDatabase(federation, "south").releaseResources())
          .hasMessageContaining("stop the source's nodes first");
      cluster.federation().stopSource("south");
      cluster.federation().stopSource("north");
      runCommand(databases, federation, "source", "release", "south").requireSuccess();
      assertThat(databases.queryStrings("south", OBJECTS)).isEmpty();
      assertThat(createDatabase(federation, "north").releaseResources())
          .last()
          .asString()
          .contains("DROP PUBLICATION docfed_north;");
      assertThat(databases.queryStrings("north", OBJECTS)).containsExactly("docfed_north");
    }
  }

  @Test
  void refusesByNameWhatItCannotFollowAndPublishesNothing() throws Exception {
    Map<String, String> problemsByStatement =
        Map.of(
            "ALTER TABLE tags DROP CONSTRAINT tags_pkey", "REPLICA IDENTITY FULL",
            "ALTER TABLE tags SET UNLOGGED", "public.tags is unlogged",
            "CREATE TABLE old_tags () INHERITS (tags)", "public.old_tags inherits from tags",
            "ALTER TABLE tags RENAME TO stored_tags; CREATE VIEW tags AS TABLE stored_tags",
                "public.tags is a view");
    try (OrderDatabases databases = OrderDatabases.start()) {
      for (Map.Entry<String, String> entry : problemsByStatement.entrySet()) {
        databases.execute("postgres", "DROP DATABASE IF EXISTS changed");
        databases.execute("postgres", "CREATE DATABASE changed TEMPLATE south");
        databases.execute("changed", entry.getKey());
        ObjectNode federation = databases.createFederation();
        federation
            .withObject("/sources/south/store/options")
            .put("url", databases.getServer().getUrl("changed"));
        assertThatThrownBy(
                () ->
                    createDatabase(federation, "south").createStream(1, Deadline.createUnlimited()))
            .hasMessageContaining(entry.getValue());
        assertThat(databases.queryStrings("changed", OBJECTS)).isEmpty();
      }
    }
  }

  /**
   * PostgreSQL 18 also refuses the owner's updates if such a column is in an unpublished identity.
   */
  @Test
  void generatedColumnIsFollowedFromVersion18AndRefusedBefore() throws Exception {
    OrderDatabases databases = OrderDatabases.start();
    databases.execute(
        "south",
        "ALTER TABLE tags DROP weight, ADD weight int GENERATED ALWAYS AS (length(tag)) STORED, REPLICA IDENTITY FULL");
    ObjectNode federation = databases.createFederation();
    if (Integer.parseInt(databases.queryStrings("south", "SHOW server_version_num").getFirst())
        < 180_000) {
      try (databases) {
        assertThatThrownBy(() -> createDatabase(federation, "south").checkPrerequisites(false))
            .hasMessageContaining("column weight of public.tags is generated");
      }
      return;
    }
    try (LiveCluster cluster = LiveCluster.start(databases, federation)) {
      cluster.execute("south", "INSERT INTO tags VALUES (1001, 'a'); UPDATE tags SET tag = 'abc'");
      cluster.assertMirrorsEqualDatabases();
    }
  }

  /** The stream and the first load print values as text, and a read-only source queries them. */
  @Test
  void decodesEachColumnTypeAsAReadOnlySourceDoes() throws Exception {
    List<String> columns =
        List.of(
            "real|DECIMAL(18,3)|9e9",
            "real|DECIMAL(18,8)|0.12345679",
            "float8|DECIMAL(18,17)|0.30000000000000004",
            "numeric|BIGINT|1e3",
            "boolean|BOOLEAN|t",
            "boolean|VARCHAR|f",
            "char(5)|VARCHAR| a ",
            "inet|VARCHAR|10.0.0.1",
            "cidr|VARCHAR|10.0.0.1",
            "uuid|VARCHAR|A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11",
            "jsonb|VARCHAR|{\"a\":1}",
            "int[]|VARCHAR|{1,2}",
            "date|DATE|0001-01-01",
            "timestamptz|TIMESTAMP|1890-01-01 00:00:00.5+01",
            "int|VARCHAR|-7",
            "timestamp|TIMESTAMP|10000-01-01 00:59:59");
    try (OrderDatabases databases = OrderDatabases.start()) {
      ObjectNode federation =
          Json.parseObject("{\"document\": \"things\", \"identity\": {\"id\": \"VARCHAR\"}}");
      StringBuilder table = new StringBuilder("CREATE TABLE things (id text PRIMARY KEY");
      for (int i = 0; i < columns.size(); i++) {
        List<String> parts = Splitter.on('|').splitToList(columns.get(i));
        federation.withObjectProperty("fields").put("c" + i, parts.get(1));
        table.append(", c%d %s NOT NULL DEFAULT '%s'".formatted(i, parts.get(0), parts.get(2)));
      }
      databases.execute(
          "north",
          table
              + "); INSERT INTO things VALUES ('loaded'); ALTER DATABASE north SET extra_float_digits = -2");
      ObjectNode source = federation.withObject("/sources/all").put("view", "SELECT * FROM things");
      source
          .putObject("store")
          .put("type", "postgresql")
          .set("options", Json.MAPPER.valueToTree(databases.getServer().getStoreOptions("north")));
      source.withObject("/store/options").put("time_zone", "Europe/Berlin");
      ObjectNode query = LiveCluster.createCurrentQuery("SELECT * FROM things");
      List<JsonNode> answers = new ArrayList<>();
      for (String mode : List.of("live", "read_only")) {
        source.put("mode", mode);
        try (LocalFederation cluster = LocalFederation.start(federation, List.of(), 1)) {
          Polling.waitUntil(
              "the source is loaded", () -> cluster.getClient(0).sendQuery(query).status() != 503);
          databases.execute(
              "north", "INSERT INTO things VALUES ('streamed') ON CONFLICT DO NOTHING");
          answers.add(cluster.getClient(0).sendQuery(query).requireSuccess().path("rows"));
          answers.getLast().forEach(row -> ((ObjectNode) row).remove("_version"));
        }
      }
      assertThat(answers.getFirst()).hasSize(2).isEqualTo(answers.getLast());
    }
  }
}
