package io.docfed.benchmark.tpch;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.trino.tpch.GenerateUtils;
import io.trino.tpch.LineItem;
import io.trino.tpch.LineItemGenerator;
import io.trino.tpch.Order;
import io.trino.tpch.OrderGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;

/** Writes the tables ORDERS and LINEITEM as the documents of examples/tpch/federation.yaml. */
public final class TpchExport {
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .rootValueSeparator("")
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .build();

  private TpchExport() {}

  /** Returns the number of lines that {@link #writeOrders} writes. */
  public static long countOrders(double scaleFactor) {
    return GenerateUtils.calculateRowCount(OrderGenerator.SCALE_BASE, scaleFactor, 1, 1);
  }

  /** Writes JSON Lines in key order, and leaves the output open. */
  public static void writeOrders(double scaleFactor, OutputStream output) throws IOException {
    PeekingIterator<LineItem> items =
        Iterators.peekingIterator(new LineItemGenerator(scaleFactor, 1, 1).iterator());
    try (JsonGenerator json = JSON.createGenerator(output)) {
      for (Order order : new OrderGenerator(scaleFactor, 1, 1)) {
        json.writeStartObject();
        writeHeader(json, order);
        json.writeArrayFieldStart("lineitem");
        while (items.hasNext() && items.peek().orderKey() == order.orderKey()) {
          writeItem(json, items.next());
        }
        json.writeEndArray();
        json.writeEndObject();
        json.writeRaw('\n');
      }
    }
  }

  private static void writeHeader(JsonGenerator json, Order order) throws IOException {
    json.writeNumberField("orderkey", order.orderKey());
    json.writeStringField("o_orderdate", GenerateUtils.formatDate(order.orderDate()));
    json.writeStringField("o_orderpriority", order.orderPriority());
    json.writeNumberField("o_shippriority", order.shipPriority());
    json.writeStringField("o_clerk", order.clerk());
    json.writeStringField("o_comment", order.comment());
    json.writeNumberField("o_custkey", order.customerKey());
    json.writeStringField("o_orderstatus", String.valueOf(order.orderStatus()));
    json.writeNumberField("o_totalprice", BigDecimal.valueOf(order.totalPriceInCents(), 2));
  }

  private static void writeItem(JsonGenerator json, LineItem item) throws IOException {
    json.writeStartObject();
    json.writeNumberField("l_linenumber", item.lineNumber());
    json.writeNumberField("l_partkey", item.partKey());
    json.writeNumberField("l_suppkey", item.supplierKey());
    json.writeNumberField("l_quantity", item.quantity());
    json.writeNumberField("l_extendedprice", BigDecimal.valueOf(item.extendedPriceInCents(), 2));
    json.writeNumberField("l_discount", BigDecimal.valueOf(item.discountPercent(), 2));
    json.writeNumberField("l_tax", BigDecimal.valueOf(item.taxPercent(), 2));
    json.writeStringField("l_returnflag", item.returnFlag());
    json.writeStringField("l_linestatus", item.status());
    json.writeStringField("l_shipdate", GenerateUtils.formatDate(item.shipDate()));
    json.writeStringField("l_commitdate", GenerateUtils.formatDate(item.commitDate()));
    json.writeStringField("l_receiptdate", GenerateUtils.formatDate(item.receiptDate()));
    json.writeStringField("l_shipinstruct", item.shipInstructions());
    json.writeStringField("l_shipmode", item.shipMode());
    json.writeStringField("l_comment", item.comment());
    json.writeEndObject();
  }
}
