package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import java.io.IOException;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each way in which a live source's rows can change without an event, and some that cannot. */
@Timeout(300)
class LiveContinuityTest {
  @Test
  void resynchronizesAfterDdl() {
    try (LiveOrders source = LiveOrders.loadFlat(MongoServer.getShared())) {
      String prefix = source.owner.getName() + ".";
      source.runCommands(
          "{collMod: 'orders', changeStreamPreAndPostImages: {enabled: false}}",
          "{collMod: 'orders', changeStreamPreAndPostImages: {enabled: true}}");
      source.assertDiscontinuity("orders has had the command collMod");

      source.runCommands("{dropIndexes: 'orders', index: 'id'}");
      source.insert("orders", "{_id: 3, id: 1}");
      source.delete("orders", 3);
      source.runCommands(LiveOrders.ORDER_INDEX);
      source.assertDiscontinuity("the unique index id of orders");

      source.runAdminCommand("{renameCollection: '%1$sorders', to: '%1$sold'}".formatted(prefix));
      source.delete("old", 2);
      source.runAdminCommand("{renameCollection: '%1$sold', to: '%1$sorders'}".formatted(prefix));
      source.assertDiscontinuity("orders has had the command rename");
      assertThat(source.readMirror()).containsExactly("1|10", "1|1|5");

      source.createCollection("next");
      source.runCommands(LiveOrders.ORDER_INDEX.replace("orders", "next"));
      source.runAdminCommand(
          "{renameCollection: '%1$snext', to: '%1$sorders', dropTarget: true}".formatted(prefix));
      source.assertDiscontinuity("a rename has replaced the collection orders");

      source.runCommands("{drop: 'orders'}");
      source.createCollection("orders");
      source.runCommands(LiveOrders.ORDER_INDEX);
      source.assertDiscontinuity("orders has had the command drop");

      source.configure("", "mapping: {items: {fields: {quantity: number}}}");
      source.assertResumptionFails("mapping has changed");
      assertThat(source.readMirror()).containsExactly("1|1|1");
    }
  }

  @Test
  void resynchronizesUpToTheLargestPossibleObjectId() {
    try (LiveOrders source = LiveOrders.loadFlat(MongoServer.getShared())) {
      source.insert("orders", "{_id: {$maxKey: 1}, id: 3}, {_id: {$minKey: 1}, id: 4}");
      source.load();
      assertThat(source.readMirror()).containsExactly("1|10", "1|1|5", "2|20", "3|null", "4|null");
    }
  }

  @Test
  void continuesAfterDdlThatChangesNoRow() {
    try (LiveOrders source = LiveOrders.loadFlat(MongoServer.getShared())) {
      source.createCollection("other");
      source.runCommands(
          "{createIndexes: 'orders', indexes: [{key: {amount: 1}, name: 'amount'}]}",
          "{dropIndexes: 'orders', index: 'amount'}",
          "{drop: 'other'}",
          "{drop: 'docfed_shop_barriers'}");
      source.delete("orders", 2);
      source.resume();
      assertThat(source.readMirror()).containsExactly("1|10", "1|1|5");
    }
  }

  /** The copy has the replica set's id, the collections' UUIDs and the start of the oplog. */
  @Test
  void continuesAfterACrashButNotAfterARestoreOfTheFiles() throws IOException {
    MongoServer server = MongoServer.startSingleMember();
    try (LiveOrders source = LiveOrders.loadFlat(server)) {
      server.stopAndRun("tar --sparse -cf .backup *");
      server.restart();
      source.delete("orders", 2);
      source.resume();
      assertThat(source.readMirror()).containsExactly("1|10", "1|1|5");

      server.stopAndRun("rm -r *; tar -xf .backup");
      server.restart();
      source.assertResumptionFails("the oplog");
      assertThat(source.readMirror()).containsExactly("1|10", "1|1|5", "2|20");
    } finally {
      server.kill();
    }
  }

  @Test
  void resynchronizesAfterAPreImageOrTheOplogHasExpired() throws Exception {
    MongoServer server =
        MongoServer.startSingleMember(
            "--oplogSize=1",
            "--syncdelay=1",
            "--setParameter=expiredChangeStreamPreImageRemovalJobSleepSecs=1",
            "--setParameter=preImagesCollectionTruncateMarkersMinBytes=1");
    try (LiveOrders source = LiveOrders.loadFlat(server)) {
      source.close();
      source.runAdminCommand(
          "{setClusterParameter: {changeStreamOptions: {preAndPostImages: {expireAfterSeconds: 1}}}}");
      source.delete("orders", 2);
      MongoCollection<?> images =
          server.getClient().getDatabase("config").getCollection("system.preimages");
      while (images.find().first() != null) {
        Thread.sleep(100);
      }
      source.assertResumptionFails("no pre-image of a change in orders");

      source.close();
      source.delete("orders", 1);
      MongoCollection<BsonDocument> oplog =
          server.getClient().getDatabase("local").getCollection("oplog.rs", BsonDocument.class);
      BsonValue time =
          server
              .getClient()
              .getDatabase("admin")
              .runCommand(BsonDocument.parse("{ping: 1}"), BsonDocument.class)
              .get("operationTime");
      while (oplog.find(Filters.lte("ts", time)).first() != null) {
        source
            .getCollection("filler")
            .insertOne(new BsonDocument("text", new BsonString("x".repeat(200_000))));
        Thread.sleep(50);
      }
      source.assertResumptionFails("the oplog no longer reaches back");
      assertThat(source.readMirror()).containsExactly("1|1|5");
    } finally {
      server.kill();
    }
  }
}
