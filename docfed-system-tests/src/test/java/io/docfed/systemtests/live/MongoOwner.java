package io.docfed.systemtests.live;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Sorts;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bson.Document;

/**
 * The owner of one region's orders. Each transaction keeps an order's amount equal to the sum of
 * its items' quantities, and the sum of all amounts at zero.
 *
 * @param isNested whether an order has its items in an array, instead of the collection items
 */
record MongoOwner(MongoClient client, String region, int firstId, boolean isNested) {
  static final int ORDER_COUNT = 40;

  MongoDatabase getDatabase() {
    return client.getDatabase(region);
  }

  MongoCollection<Document> getOrders() {
    return getDatabase().getCollection("orders");
  }

  private MongoCollection<Document> getItems() {
    return getDatabase().getCollection("items");
  }

  /** One order is outside the source's view, so that its items are withheld. */
  void createCollections() {
    for (String name : List.of("orders", "items")) {
      getDatabase()
          .runCommand(
              Document.parse(
                  "{create: '%s', changeStreamPreAndPostImages: {enabled: true}}".formatted(name)));
    }
    getDatabase()
        .runCommand(
            Document.parse(
                "{createIndexes: 'items', indexes: [{key: {id: 1, number: 1}, name: 'key', unique: true}]}"));
    try (ClientSession session = client.startSession()) {
      addQuantity(session, firstId, 0, 0);
      addQuantity(session, firstId + ORDER_COUNT, 0, 1);
      getOrders().updateOne(Filters.eq(firstId + ORDER_COUNT), Updates.set("region", "other"));
    }
  }

  /** The first order is never deleted. */
  void commitRandomTransaction(Random random) {
    int sourceId = firstId + random.nextInt(ORDER_COUNT);
    int targetId = firstId + random.nextInt(ORDER_COUNT);
    boolean deletesSource = sourceId != firstId && random.nextInt(5) == 0;
    try (ClientSession session = client.startSession()) {
      session.withTransaction(
          () -> {
            int quantity = deletesSource ? deleteOrder(session, sourceId) : random.nextInt(1, 10);
            if (!deletesSource) {
              addQuantity(session, sourceId, random.nextInt(6), -quantity);
            }
            addQuantity(session, targetId, random.nextInt(6), quantity);
            return true;
          });
    }
  }

  /** Returns the order's amount. */
  private int deleteOrder(ClientSession session, int id) {
    getItems().deleteMany(session, Filters.eq("id", id));
    Document order = getOrders().findOneAndDelete(session, Filters.eq(id));
    return order == null ? 0 : order.getInteger("amount");
  }

  private void addQuantity(ClientSession session, int id, int number, int quantity) {
    Document order = getOrders().find(session, Filters.eq(id)).first();
    if (order == null) {
      order = new Document("region", region).append("amount", 0);
    }
    order.put("amount", order.getInteger("amount") + quantity);
    if (isNested) {
      Map<Integer, Integer> quantities =
          toQuantities(order.getList("items", Document.class, List.of()));
      quantities.merge(number, quantity, Integer::sum);
      order.put(
          "items",
          quantities.entrySet().stream()
              .map(
                  item -> new Document("number", item.getKey()).append("quantity", item.getValue()))
              .toList());
    } else {
      getItems()
          .updateOne(
              session,
              Filters.and(Filters.eq("id", id), Filters.eq("number", number)),
              Updates.inc("quantity", quantity),
              new UpdateOptions().upsert(true));
    }
    getOrders().replaceOne(session, Filters.eq(id), order, new ReplaceOptions().upsert(true));
  }

  private static Map<Integer, Integer> toQuantities(List<Document> items) {
    return items.stream()
        .collect(
            Collectors.toMap(
                item -> item.getInteger("number"),
                item -> item.getInteger("quantity"),
                Integer::sum,
                TreeMap::new));
  }

  /** Returns the id, the amount and the quantities by number of each order in the view. */
  List<String> readOrders() {
    List<String> lines = new ArrayList<>();
    for (Document order :
        getOrders().find(Filters.eq("region", region)).sort(Sorts.ascending("_id"))) {
      List<Document> items =
          isNested
              ? order.getList("items", Document.class)
              : getItems().find(Filters.eq("id", order.get("_id"))).into(new ArrayList<>());
      lines.add("%s %s %s".formatted(order.get("_id"), order.get("amount"), toQuantities(items)));
    }
    return lines;
  }
}
