package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Selection;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ZoneMapTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final String DAY = "2020-01-06";

  /** Each day has 1,000 ids, in blocks of 16. */
  private final TestSource source =
      new TestSource(
          SERVER,
          """
          CREATE TABLE orders (id integer PRIMARY KEY, placed date);
          INSERT INTO orders SELECT i, DATE '2020-01-01' + i / 1000 FROM generate_series(0, 9999) i;
          UPDATE orders SET placed = NULL WHERE id < 100""",
          "identity: {id: BIGINT}, fields: {placed: 'DATE?'}",
          "SELECT id, placed FROM orders");

  @Test
  void boundsFollowAmendmentsAndImports(@TempDir Path directory) throws InterruptedException {
    try (Store store = source.openManaged("", directory)) {
      assertThat(awaitBounds(store, DAY)).isEqualTo(createRange(4992, 5999));
      assertThat(awaitBounds(store, "2021-01-01").isEmpty()).isTrue();

      Row row = Row.of(1L, source.parseValue("placed", DAY));
      store.write(
          createWrite(
              1,
              new DocumentChange(
                  DocumentId.of(20), List.of(new RowChange(0, Row.of(1L, null), row)))));
      assertThat(awaitBounds(store, DAY)).isEqualTo(createRange(20, 5999));

      stage(store, "import", List.of(new Document(DocumentId.of(12_000), List.of(List.of(row)))));
      store.write(createAttach(2, "import"));
      assertThat(awaitBounds(store, DAY)).isEqualTo(createRange(20, 12_000));
    }
  }

  private static IdRange createRange(long firstId, long lastId) {
    return IdRange.closed(DocumentId.of(firstId), DocumentId.of(lastId));
  }

  /** Returns the first bounds that are not the whole range. */
  private IdRange awaitBounds(Store store, String day) throws InterruptedException {
    Selection selection =
        Selection.of(Atom.of(source.schema.getHeader(), source.createRange("placed", day, day)));
    Deadline deadline = Deadline.after(Duration.ofSeconds(30));
    while (true) {
      IdRange bounds = store.getBounds(selection, TestSource.LATEST);
      if (!bounds.isAll()) {
        return bounds;
      }
      deadline.check();
      Thread.sleep(10);
    }
  }
}
