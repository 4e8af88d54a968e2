package io.docfed.view.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.view.PinnedSlice;
import io.docfed.view.ViewRead;
import io.docfed.view.ViewReader;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Order n has the code "c" + n and the weight n. */
class SliceSummaryTest extends ViewFixture {
  private static final int ORDER_COUNT = 1000;
  private static final String CONFIG =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields: {region: VARCHAR, code: VARCHAR, weight: "DECIMAL(9,0)"}
      sources:
        shop: {view: "SELECT order_id, region, code, weight FROM orders", capabilities: {equality: [code]}}
      materialized_views:
        all: {fields: ["*"]}
      """;

  @BeforeEach
  void importOrders() {
    startSources(CONFIG);
    sources.importDocuments(
        LongStream.range(0, ORDER_COUNT).mapToObj(id -> createOrder(id, "c" + id, id)).toList());
  }

  @Test
  void valueSelectsAboutOneSlice() throws IOException {
    ViewHost host = startHost();
    waitUntilComplete(host);
    int sliceCount = 0;
    for (long id = 0; id < ORDER_COUNT; id++) {
      sliceCount += listCandidateRanges(host, FieldFilter.In.of(getField("code"), "c" + id)).size();
      assertThat(listCandidateRanges(host, new FieldFilter.Range(getField("weight"), id, id)))
          .hasSize(1);
    }
    assertThat(sliceCount).isBetween(ORDER_COUNT, ORDER_COUNT * 11 / 10);
  }

  @Test
  void amendedValuesSurviveARestart() throws IOException {
    ViewHost host = startHost();
    waitUntilComplete(host);
    DocumentId id = DocumentId.of(7);
    long before = sources.readSnapshot().number();
    sources.amendDocument(id, createOrder(7, "amended", 5000));
    waitUntilComplete(host);
    host.close();

    sources.isRefused = _ -> true;
    ViewHost restarted = startHost();
    waitUntilComplete(restarted);
    assertThat(checkRead(restarted, "all", before).isComplete()).isTrue();
    for (FieldFilter filter :
        List.of(
            FieldFilter.In.of(getField("code"), "amended"),
            new FieldFilter.Range(getField("weight"), 4000, 6000))) {
      assertThat(listCandidateRanges(restarted, filter))
          .singleElement()
          .matches(range -> range.contains(id));
    }
  }

  private List<IdRange> listCandidateRanges(ViewHost host, FieldFilter filter) {
    long snapshot = sources.log.getKnownPosition().number();
    ViewReader.Request request =
        new ViewReader.Request("all", host.getFingerprint("all"), snapshot, 0, IdRange.ALL);
    try (ViewRead read = host.read(request, Deadline.createUnlimited())) {
      assertThat(read.slices()).hasSizeGreaterThan(10);
      return read.slices().stream()
          .filter(slice -> !slice.getSummary().excludes(List.of(filter)))
          .map(PinnedSlice::getRange)
          .toList();
    }
  }

  private Field getField(String name) {
    return sources.federation.getSchema().getHeader().getField(name);
  }

  private static Document createOrder(long id, String code, long weight) {
    return new Document(DocumentId.of(id), List.of(List.of(Row.of(0L, "N", code, weight))));
  }
}
