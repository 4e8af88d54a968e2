package io.docfed.view.node;

import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * A federation with a partitioned and split header, a partition that forbids copies, a partitioned
 * collection, a sharded source that sums, and one that takes few ids in a call.
 */
final class Orders {
  static final String CONFIG =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields: {region: VARCHAR, code: VARCHAR, note: "VARCHAR?"}
      collections:
        items: {number: INTEGER, kind: VARCHAR, year: INTEGER, price: "DECIMAL(18,2)?"}
        tags: {tag: VARCHAR}
        fees: {number: INTEGER, amount: "DECIMAL(18,2)"}
      templates:
        region:
          view: SELECT order_id, region, code, tags FROM orders WHERE region = $1
          capabilities: {equality: [code]}
      sources:
        north: {template: region, parameters: [N]}
        south: {template: region, parameters: [S]}
        secret: {template: region, parameters: [X], allow_copies: false}
        notes: {view: "SELECT order_id, note FROM orders"}
        archive:
          view: SELECT order_id, items FROM orders WHERE items.year < 2020
          capabilities: {equality: [kind], max_bound_ids: 7}
        shop:
          view: SELECT order_id, items FROM orders WHERE items.year >= 2020
          capabilities: {equality: [kind]}
        billing:
          view: SELECT order_id, fees FROM orders
          capabilities: {aggregates: true, required_binding: [order_id]}
          shards: 2
      materialized_views:
        all:
          fields: [code, tags]
          expressions:
            margin: sum(items.price) FILTER (WHERE kind = 'SALE') - coalesce(sum(fees.amount), 0) + count(fees)
        refunds: {fields: [code, items.price, items.year], where: "items.kind = 'REFUND'"}
      """;

  private Orders() {}

  static Document createOrder(DocumentId id, String region, List<Row> items) {
    return new Document(
        id, List.of(List.of(Row.of(0L, region, "code", null)), items, List.of(), List.of()));
  }

  static List<Row> createItems(int count, String kind) {
    return LongStream.range(0, count)
        .mapToObj(number -> Row.of(number, kind, 2019 + number % 2, number))
        .toList();
  }

  /** Two of these for one id often share some rows, and differ in the partition of others. */
  static Document createRandomOrder(DocumentId id, Random random) {
    List<Row> items = new ArrayList<>();
    List<Row> tags = new ArrayList<>();
    List<Row> fees = new ArrayList<>();
    for (long number = 0; number < 3; number++) {
      if (random.nextBoolean()) {
        items.add(
            Row.of(
                number,
                random.nextInt(5) == 0 ? "REFUND" : "SALE",
                2019L + random.nextInt(2),
                random.nextInt(3) == 0 ? null : (Object) (long) random.nextInt(-2, 3)));
      }
      if (random.nextBoolean()) {
        tags.add(Row.of("tag" + number));
      }
      if (random.nextBoolean()) {
        fees.add(Row.of(number, (long) random.nextInt(3)));
      }
    }
    Row header =
        Row.of(
            0L,
            List.of("N", "N", "S", "S", "X").get(random.nextInt(5)),
            "code" + random.nextInt(3),
            random.nextBoolean() ? null : "note");
    return new Document(id, List.of(List.of(header), items, tags, fees));
  }
}
