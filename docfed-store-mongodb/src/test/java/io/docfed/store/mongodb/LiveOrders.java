package io.docfed.store.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import io.docfed.source.capture.HeapMirror;
import org.bson.BsonDocument;

/** A live source {@code shop} of orders and their items, on a new database. */
final class LiveOrders extends HeapMirror {
  static final String NESTED_OPTIONS = "collection: orders, mapping: {items: {name: cart.items}}";
  static final String ORDER_INDEX =
      "{createIndexes: 'orders', indexes: [{key: {id: 1}, name: 'id', unique: true, sparse: true}]}";

  final MongoDatabase owner;
  private final MongoServer server;

  /** Creates no collection. */
  LiveOrders(MongoServer server, String options) {
    this.server = server;
    owner = server.createDatabase();
    configure("", options);
  }

  /** Loads the orders 1 and 2, whose items are in a collection of their own. */
  static LiveOrders loadFlat(MongoServer server) {
    LiveOrders source = new LiveOrders(server, "");
    source.createCollection("orders");
    source.createCollection("items");
    source.runCommands(
        ORDER_INDEX,
        "{createIndexes: 'items', indexes: [{key: {id: 1, number: 1}, name: 'key', unique: true}]}");
    source.insert("orders", "{_id: 1, id: 1, amount: 10}, {_id: 2, id: 2, amount: 20}");
    source.insert("items", "{_id: 1, id: 1, number: 1, quantity: 5}");
    source.load();
    return source;
  }

  /** Loads one collection of orders with their items in {@code cart.items}. */
  static LiveOrders loadNested(MongoServer server, String documents) {
    LiveOrders source = new LiveOrders(server, NESTED_OPTIONS);
    source.createCollection("orders");
    source.runCommands(ORDER_INDEX);
    source.insert("orders", documents);
    source.load();
    return source;
  }

  void configure(String sourceOptions, String storeOptions) {
    setSource(
        """
        document: orders
        identity: {id: BIGINT}
        fields: {amount: 'BIGINT?'}
        collections: {items: {number: INTEGER, quantity: 'BIGINT?'}}
        sources:
          shop: {view: 'SELECT *, items FROM orders', mode: live, %s store: {type: mongodb, options: {url: '%s', %s}}}
        """
            .formatted(sourceOptions, getStoreUrl(), storeOptions),
        "shop");
  }

  String getStoreUrl() {
    return server.getStoreUrl(owner.getName());
  }

  MongoCollection<BsonDocument> getCollection(String name) {
    return owner.getCollection(name, BsonDocument.class);
  }

  void createCollection(String name) {
    runCommands("{create: '%s', changeStreamPreAndPostImages: {enabled: true}}".formatted(name));
  }

  void runCommands(String... commands) {
    for (String command : commands) {
      BsonDocument reply = owner.runCommand(BsonDocument.parse(command), BsonDocument.class);
      if (reply.containsKey("writeErrors")) {
        throw new IllegalArgumentException(reply.toJson());
      }
    }
  }

  void insert(String name, String documents) {
    runCommands("{insert: '%s', documents: [%s]}".formatted(name, documents));
  }

  void update(String name, int objectId, String update) {
    runCommands(
        "{update: '%s', updates: [{q: {_id: %d}, u: %s}]}".formatted(name, objectId, update));
  }

  void delete(String name, int objectId) {
    runCommands("{delete: '%s', deletes: [{q: {_id: %d}, limit: 1}]}".formatted(name, objectId));
  }

  void runAdminCommand(String command) {
    server.getClient().getDatabase("admin").runCommand(BsonDocument.parse(command));
  }
}
