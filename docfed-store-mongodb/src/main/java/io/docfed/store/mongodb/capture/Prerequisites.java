package io.docfed.store.mongodb.capture;

import com.google.common.collect.Lists;
import com.mongodb.MongoCommandException;
import io.docfed.source.capture.LiveSources;
import io.docfed.store.mongodb.BsonField;
import io.docfed.store.mongodb.Database;
import io.docfed.store.mongodb.MappedFragment;
import io.docfed.store.mongodb.PropertyCheck;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * Checks what capture needs from a database, and changes nothing. Its methods throw SOURCE_ERROR
 * with a mongosh statement for each thing that is lacking.
 */
record Prerequisites(Database database, List<CapturedCollection> collections) {
  /** MongoDB 6.0, the first with pre-images and DDL events. */
  private static final int MIN_WIRE_VERSION = 17;

  private static final int UNAUTHORIZED = 13;
  private static final List<String> DATABASE_ACTIONS =
      List.of("find", "changeStream", "listCollections", "listIndexes");
  private static final List<String> BARRIER_ACTIONS = List.of("insert", "update", "dropCollection");

  /** Checks the topology, the version and the user's privileges. */
  void checkServer() {
    database.run(
        () -> {
          throwProblems(listServerProblems());
          List<String> problems = listMissingPrivileges();
          if (!problems.isEmpty()) {
            try {
              collections.forEach(collection -> describeCollection(collection, problems));
            } catch (MongoCommandException e) {
              rethrowIfAuthorized(e);
            }
          }
          throwProblems(problems);
        });
  }

  /** Checks the collections, and returns a text that changes when one is replaced. */
  String checkCollections() {
    List<String> problems = new ArrayList<>();
    List<String> descriptions =
        database.call(
            () -> collections.stream().map(each -> describeCollection(each, problems)).toList());
    throwProblems(problems);
    return String.join(" ", descriptions);
  }

  /** Refuses a mapped name that no document has. It may read whole collections. */
  void checkProperties() {
    PropertyCheck check = new PropertyCheck();
    for (CapturedCollection collection : collections) {
      for (MappedFragment fragment : collection.listFragments()) {
        database.run(
            () ->
                check.checkFields(
                    database.getCollectionWithoutTimeout(collection.name()),
                    fragment,
                    fragment.fields()));
      }
    }
  }

  private void throwProblems(List<String> problems) {
    LiveSources.checkNoProblems(database.getSource(), problems);
  }

  private List<String> listServerProblems() {
    BsonDocument server = database.describeServer();
    if (new BsonString("isdbgrid").equals(server.get("msg")) || isShard(server)) {
      return List.of(
          "it belongs to a sharded cluster, whose shards' transactions and migrations capture cannot follow; use mode: read_only");
    }
    if (!server.containsKey("setName")) {
      return List.of(
          "it is a standalone server, which has no oplog. Restart it with --replSet rs0, and run: rs.initiate()");
    }
    if (server.getNumber("maxWireVersion").intValue() < MIN_WIRE_VERSION) {
      return List.of("it has no pre-images of changes; upgrade it to MongoDB 6.0 or later");
    }
    if (!server.getBoolean("isWritablePrimary").getValue()) {
      throw database.createUnreachableException(
          "its MongoDB server is not the primary; list every member in url, with replicaSet");
    }
    return List.of();
  }

  /** Only a shard's answer to hello has these. The command shardingState needs a privilege. */
  private static boolean isShard(BsonDocument server) {
    return server.containsKey("configsvr") || server.containsKey("isImplicitDefaultMajorityWC");
  }

  private static void rethrowIfAuthorized(MongoCommandException failure) {
    if (failure.getCode() != UNAUTHORIZED) {
      throw failure;
    }
  }

  private List<String> listMissingPrivileges() {
    BsonDocument status =
        database
            .getDatabase()
            .runCommand(
                BsonDocument.parse("{connectionStatus: 1, showPrivileges: true}"),
                BsonDocument.class)
            .getDocument("authInfo");
    if (status.getArray("authenticatedUsers").isEmpty()) {
      try {
        var _ = database.findCollectionInfo(collections.getFirst().name());
        return new ArrayList<>();
      } catch (MongoCommandException e) {
        rethrowIfAuthorized(e);
        return Lists.newArrayList(
            "it demands authentication; set user, and password_file or password_env");
      }
    }
    BsonArray granted = status.getArray("authenticatedUserPrivileges");
    BsonArray missing = new BsonArray();
    addMissingPrivilege(granted, "", DATABASE_ACTIONS, missing);
    addMissingPrivilege(granted, BarrierCollection.formatName(database), BARRIER_ACTIONS, missing);
    return missing.isEmpty()
        ? new ArrayList<>()
        : Lists.newArrayList("the user lacks privileges. Run: " + formatGrant(status, missing));
  }

  /** An empty collectionName stands for all collections of the database. */
  private void addMissingPrivilege(
      BsonArray granted, String collectionName, List<String> actions, BsonArray missing) {
    BsonDocument resource =
        new BsonDocument("db", new BsonString(database.getDatabase().getName()))
            .append("collection", new BsonString(collectionName));
    BsonArray missingActions = new BsonArray(Lists.transform(actions, BsonString::new));
    for (BsonValue privilege : granted) {
      if (coversResource(privilege.asDocument().getDocument("resource"), resource)) {
        BsonArray grantedActions = privilege.asDocument().getArray("actions");
        missingActions.removeIf(
            action ->
                grantedActions.contains(action)
                    || grantedActions.contains(new BsonString("anyAction")));
      }
    }
    if (!missingActions.isEmpty()) {
      missing.add(new BsonDocument("resource", resource).append("actions", missingActions));
    }
  }

  private static boolean coversResource(BsonDocument granted, BsonDocument needed) {
    return granted.containsKey("anyResource")
        || needed.entrySet().stream()
            .allMatch(
                part ->
                    granted.get(part.getKey()) instanceof BsonString name
                        && (name.getValue().isEmpty() || name.equals(part.getValue())));
  }

  /** Extends the role of an earlier statement, if the user has it. */
  private String formatGrant(BsonDocument status, BsonArray privileges) {
    String databaseName = database.getDatabase().getName();
    BsonString roleName = new BsonString(LiveSources.formatObjectName(database.getSource().name()));
    BsonDocument role =
        new BsonDocument("role", roleName).append("db", new BsonString(databaseName));
    if (status.getArray("authenticatedUserRoles").contains(role)) {
      return formatCommand(
          databaseName,
          new BsonDocument("grantPrivilegesToRole", roleName).append("privileges", privileges));
    }
    BsonDocument user = status.getArray("authenticatedUsers").getFirst().asDocument();
    BsonDocument creation =
        new BsonDocument("createRole", roleName)
            .append("privileges", privileges)
            .append("roles", new BsonArray());
    BsonDocument grant =
        new BsonDocument("grantRolesToUser", user.get("user"))
            .append("roles", new BsonArray(List.of(role)));
    return formatCommand(databaseName, creation)
        + " "
        + formatCommand(user.getString("db").getValue(), grant);
  }

  /** A database's name has no quote and no backslash. */
  private static String formatCommand(String databaseName, BsonDocument command) {
    return "db.getSiblingDB(\"%s\").runCommand(%s);".formatted(databaseName, command.toJson());
  }

  /** Adds the collection's problems, and returns its name and UUID. */
  private String describeCollection(CapturedCollection collection, List<String> problems) {
    String name = collection.name();
    BsonDocument info = database.findCollectionInfo(name);
    if (info == null) {
      problems.add("the collection %s does not exist".formatted(name));
      return name;
    }
    String type = info.getString("type").getValue();
    if (!type.equals("collection") || isEnabled(info, "options.capped")) {
      problems.add(
          "%s is a %s, whose changes have no pre-images; use mode: read_only"
              .formatted(
                  name,
                  type.equals("view")
                      ? type
                      : (type.equals("collection") ? "capped" : type) + " collection"));
      return name;
    }
    String databaseName = database.getDatabase().getName();
    if (!isEnabled(info, "options.changeStreamPreAndPostImages.enabled")) {
      BsonDocument command =
          new BsonDocument("collMod", new BsonString(name))
              .append(
                  "changeStreamPreAndPostImages", new BsonDocument("enabled", BsonBoolean.TRUE));
      problems.add(
          "%s keeps no pre-images. Run: %s".formatted(name, formatCommand(databaseName, command)));
    }
    List<BsonDocument> indexes = listFinishedIndexes(name);
    for (MappedFragment fragment : collection.listFragments()) {
      if (indexes.stream().noneMatch(index -> CapturedCollection.isKeyIndex(index, fragment))) {
        problems.add(
            "no unique index keeps two documents of %s from having the same %s. Run: %s"
                .formatted(
                    name,
                    String.join(" and ", fragment.listSortPaths()),
                    formatCommand(databaseName, createIndexCommand(fragment))));
      }
    }
    return name + info.getDocument("info").getBinary("uuid").asUuid();
  }

  private static boolean isEnabled(BsonDocument info, String path) {
    return BsonField.findValue(info, path).equals(BsonBoolean.TRUE);
  }

  /** An index that is being built has a buildUUID, and does not prevent duplicates yet. */
  private List<BsonDocument> listFinishedIndexes(String name) {
    BsonDocument command =
        new BsonDocument("listIndexes", new BsonString(name))
            .append("includeBuildUUIDs", BsonBoolean.TRUE);
    return database
        .getDatabase()
        .runCommand(command, BsonDocument.class)
        .getDocument("cursor")
        .getArray("firstBatch")
        .stream()
        .map(BsonValue::asDocument)
        .filter(index -> !index.containsKey("buildUUID"))
        .toList();
  }

  private static BsonDocument createIndexCommand(MappedFragment fragment) {
    BsonDocument key = new BsonDocument();
    fragment.listSortPaths().forEach(path -> key.append(path, new BsonInt32(1)));
    BsonDocument index =
        new BsonDocument("key", key)
            .append("name", new BsonString(String.join("_", key.keySet()) + "_unique"))
            .append("unique", BsonBoolean.TRUE);
    return new BsonDocument("createIndexes", new BsonString(fragment.collectionName()))
        .append("indexes", new BsonArray(List.of(index)));
  }
}
