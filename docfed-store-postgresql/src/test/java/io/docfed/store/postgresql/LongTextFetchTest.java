package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.RowCodec;
import io.docfed.source.store.Store;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fetch transfers about as many bytes from the database as it returns. */
class LongTextFetchTest extends ReadOnlyFixture {
  private static final int MAX_BYTES = 250_000;

  private final TestSource source =
      new TestSource(
          SERVER,
          """
          CREATE TABLE orders (id bigint PRIMARY KEY, note text);
          CREATE TABLE lines (id bigint, number integer, body text, PRIMARY KEY (id, number));
          INSERT INTO orders SELECT i, repeat('x', 100000) FROM generate_series(1, 30) i;
          INSERT INTO lines SELECT id, 0, 'short' FROM orders;
          INSERT INTO lines SELECT id, i, note FROM orders, generate_series(1, 30) i""",
          "identity: {id: BIGINT}, fields: {note: 'VARCHAR?'}, collections: {lines: {number: INTEGER, body: VARCHAR}}",
          "SELECT id, note, lines FROM orders");
  private final Fragment header = source.schema.getHeader();
  private final Fragment lines = source.schema.getCollection("lines");

  @Test
  void boundsHeaders() throws IOException {
    FetchResult result = fetchRows(30, header, 1, null);
    assertThat(result.getIds().size()).isEqualTo(30);
    assertThat(result.getRowCount(2, 0)).isEqualTo(1);
    assertThat(result.getRowCount(3, 0)).isZero();
    assertThat(result.getTotalCount(3, 0)).isEqualTo(1);
  }

  @Test
  void boundsAContinuation() throws IOException {
    FetchResult result = fetchRows(1, lines, 1000, 0L);
    assertThat(result.getRowCount(0, 0)).isEqualTo(3);
    assertThat(result.getTotalCount(0, 0)).isGreaterThan(3);
  }

  @Test
  void omitsTheTextsBeyondMaxRows() throws IOException {
    FetchResult result = fetchRows(30, lines, 1, null);
    assertThat(result.getRowCount(29, 0)).isEqualTo(1);
    assertThat(result.getTotalCount(29, 0)).isEqualTo(31);
  }

  @Test
  void readsAllValuesIfTheMappingShortensThem() {
    String marker = "n".repeat(200);
    source.execute(
        "UPDATE orders SET note = CASE id WHEN 30 THEN 'last' ELSE '" + marker + "' END");
    Field note = source.getField("note");
    try (Store store =
        source.openReadOnly(
            "mapping: {orders: {fields: {note: {codes: {last: last, " + marker + ": x}}}}}")) {
      FetchResult result =
          store.fetch(
              new Subquery.Fetch(
                  createIds(30), List.of(RowProjection.of(header, List.of(note))), null, 1000),
              TestSource.LATEST);
      assertThat(RowCodec.readValue(result.openBlock(29, 0), note)).isEqualTo("last");
    }
  }

  private static IdList createIds(int count) {
    IdList.Builder ids = new IdList.Builder(count);
    for (int id = 1; id <= count; id++) {
      ids.add(DocumentId.of(id));
    }
    return ids.build();
  }

  private FetchResult fetchRows(int idCount, Fragment fragment, int maxRows, Object afterKey)
      throws IOException {
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            createIds(idCount),
            List.of(new RowProjection(Atom.of(fragment), fragment.getDeclaredFields(), maxRows)),
            afterKey,
            MAX_BYTES);
    try (TcpRelay relay = new TcpRelay(SERVER.get().getPort());
        Store store =
            source.openReadOnly(
                "url: 'jdbc:postgresql://127.0.0.1:%d/%s'"
                    .formatted(relay.getPort(), source.database))) {
      long initialByteCount = relay.getByteCount();
      FetchResult result = store.fetch(fetch, TestSource.LATEST);
      assertThat(relay.getByteCount() - initialByteCount).isLessThan(4L * MAX_BYTES);
      return result;
    }
  }
}
