package io.docfed.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.docfed.systemtests.fixture.MongoDatabases;
import io.docfed.systemtests.fixture.PortRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** Rebaselines of a managed MongoDB store. */
class MongoRebaselineTest extends RebaselineTest {
  @AutoClose private final PortRange ports;
  @AutoClose private final MongoDatabases mongo;
  @AutoClose private final MongoClient owner;
  private final MongoDatabase database;

  MongoRebaselineTest(@TempDir Path directory) throws Exception {
    assumeTrue(MongoDatabases.isInstalled(), "mongod is not installed");
    ports = PortRange.reserve();
    mongo = new MongoDatabases(directory, "127.0.0.1", ports.firstPort());
    mongo.attachSource(config, "shop");
    owner = MongoClients.create(config.at("/sources/shop/store/options/url").asText());
    database = owner.getDatabase("shop");
  }

  @Override
  void createOrders(String namePrefix, Map<Integer, String> statesById) {
    statesById.forEach(
        (id, state) -> {
          database
              .getCollection(namePrefix + "orders")
              .insertOne(new Document("id", id).append("state", state));
          for (int n = 1; n <= 2; n++) {
            database
                .getCollection(namePrefix + "lines")
                .insertOne(new Document("id", id).append("n", n).append("label", state));
          }
        });
  }

  @Override
  void dropOrders() {
    database.drop();
  }

  @Override
  String dumpRows() {
    return Stream.of("orders", "lines", "other_orders", "other_lines")
        .map(name -> database.getCollection(name).find().into(new ArrayList<>()).toString())
        .collect(Collectors.joining());
  }
}
