package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code config check} and {@code source release} do with a live source's database. */
@Timeout(300)
class LivePrerequisitesTest {
  private static final Pattern STATEMENT =
      Pattern.compile("db\\.getSiblingDB\\(\"(\\w+)\"\\)\\.runCommand\\((.*?)\\);");

  private static String describeProblems(LiveOrders source) {
    return catchThrowable(() -> source.getDatabase().checkPrerequisites(false)).getMessage();
  }

  /** Runs the printed statements, and returns their commands' names. */
  private static List<String> runStatements(MongoClient client, String message) {
    List<String> names = new ArrayList<>();
    for (Matcher matcher = STATEMENT.matcher(message); matcher.find(); ) {
      BsonDocument command = BsonDocument.parse(matcher.group(2));
      client.getDatabase(matcher.group(1)).runCommand(command);
      names.add(command.getFirstKey());
    }
    return names;
  }

  @Test
  void printedStatementsSufficeAndReleaseRemovesTheOnlyAddition(@TempDir Path directory)
      throws IOException {
    Path password = Files.writeString(directory.resolve("password"), "password");
    Files.setPosixFilePermissions(password, PosixFilePermissions.fromString("rw-------"));
    MongoServer server = MongoServer.startSingleMember("--keyFile=" + password);
    try (LiveOrders source = new LiveOrders(server, LiveOrders.NESTED_OPTIONS);
        MongoClient root =
            MongoClients.create(server.getStoreUrl("admin").replace("//", "//root:root@"))) {
      source.runAdminCommand("{createUser: 'root', pwd: 'root', roles: ['root']}");
      MongoDatabase owner = root.getDatabase(source.owner.getName());
      owner.runCommand(BsonDocument.parse("{createUser: 'docfed', pwd: 'password', roles: []}"));
      owner.runCommand(
          BsonDocument.parse(
              "{insert: 'orders', documents: [{id: 1, amount: 2, cart: {items: []}}]}"));
      assertThat(describeProblems(source)).contains("demands authentication");

      source.configure(
          "", "user: docfed, password_file: %s, %s".formatted(password, LiveOrders.NESTED_OPTIONS));
      assertThat(runStatements(root, describeProblems(source)))
          .containsExactly("createRole", "grantRolesToUser");
      assertThat(runStatements(root, describeProblems(source)))
          .containsExactly("collMod", "createIndexes");
      assertThat(source.getDatabase().checkPrerequisites(true)).isEmpty();
      assertThat(owner.listCollectionNames()).containsExactly("orders");

      owner.runCommand(
          BsonDocument.parse(
              "{revokePrivilegesFromRole: 'docfed_shop', privileges: [{resource: {db: '%s', collection: ''}, actions: ['changeStream']}]}"
                  .formatted(owner.getName())));
      String message = describeProblems(source);
      assertThat(message).contains("\"actions\": [\"changeStream\"]");
      assertThat(runStatements(root, message)).containsExactly("grantPrivilegesToRole");

      source.load();
      owner.runCommand(
          BsonDocument.parse("{update: 'orders', updates: [{q: {}, u: {$set: {amount: 3}}}]}"));
      source.resume();
      assertThat(source.readMirror()).containsExactly("1|3");
      source.close();
      assertThat(source.getDatabase().releaseResources())
          .containsExactly("dropped the collection docfed_shop_barriers");
      assertThat(owner.listCollectionNames()).containsExactly("orders");
      assertThat(source.getDatabase().releaseResources()).isEmpty();
    } finally {
      server.kill();
    }
  }

  @Test
  void refusesCollectionsWithoutImagesAndIndexesThatAdmitDuplicates() {
    try (LiveOrders source = new LiveOrders(MongoServer.getShared(), "")) {
      source.runCommands("{create: 'orders', viewOn: 'other', pipeline: []}");
      assertThat(describeProblems(source))
          .contains("orders is a view", "the collection items does not exist");
      source.runCommands(
          "{drop: 'orders'}",
          "{create: 'orders', capped: true, size: 4096}",
          "{create: 'items', timeseries: {timeField: 'time'}}");
      assertThat(describeProblems(source))
          .contains("orders is a capped collection", "items is a timeseries collection");

      source.runCommands("{drop: 'orders'}", "{drop: 'items'}");
      source.createCollection("orders");
      source.createCollection("items");
      source.runCommands(
          "{createIndexes: 'orders', indexes: [{key: {id: 1}, name: 'id', unique: true, partialFilterExpression: {amount: 1}}]}",
          "{createIndexes: 'items', indexes: [{key: {id: 1, number: 1, quantity: 1}, name: 'key', unique: true}]}");
      assertThat(describeProblems(source))
          .contains("orders from having the same id.", "items from having the same id and number.");
      assertThatThrownBy(source::load).hasMessageContaining("no unique index");
      assertThat(source.owner.listCollectionNames()).doesNotContain("docfed_shop_barriers");
    }
  }

  @Test
  void refusesAUniqueIndexThatIsStillBeingBuilt() throws Exception {
    try (LiveOrders source = LiveOrders.loadFlat(MongoServer.getShared())) {
      source.runCommands("{dropIndexes: 'orders', index: 'id'}");
      String failPoint = "{configureFailPoint: 'hangAfterStartingIndexBuild', mode: '%s'}";
      CompletableFuture<?> build;
      source.runAdminCommand(failPoint.formatted("alwaysOn"));
      try {
        build = CompletableFuture.runAsync(() -> source.runCommands(LiveOrders.ORDER_INDEX));
        while (source.getCollection("orders").listIndexes().into(new ArrayList<>()).size() < 2) {
          Thread.sleep(20);
        }
        assertThat(describeProblems(source)).contains("no unique index");
      } finally {
        source.runAdminCommand(failPoint.formatted("off"));
      }
      build.get();
      assertThat(source.getDatabase().checkPrerequisites(false)).isEmpty();
    }
  }

  @Test
  void refusesAMisspelledPropertyAndAmendments() {
    try (LiveOrders source = LiveOrders.loadFlat(MongoServer.getShared())) {
      source.configure("", "mapping: {orders: {fields: {amount: amuont}}}");
      assertThatThrownBy(source::load).hasMessageContaining("has the property amuont");
      assertThatThrownBy(() -> source.configure("amendments: true,", ""))
          .hasMessageContaining("no prepared transactions");
    }
  }

  @Test
  void refusesAStandaloneServerAndAShardedCluster() throws IOException {
    assertThat(describeProblems(new LiveOrders(MongoServer.getStandalone(), "")))
        .contains("standalone server", "rs.initiate()");
    List<MongoServer> servers =
        List.of(MongoServer.startShardedCluster(), MongoServer.startSingleMember("--shardsvr"));
    try {
      assertThat(servers)
          .map(server -> describeProblems(new LiveOrders(server, "")))
          .allMatch(message -> message.contains("sharded cluster"));
    } finally {
      servers.forEach(MongoServer::kill);
    }
  }
}
