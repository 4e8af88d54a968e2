package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;

import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A server for each test class, and an owner's tables with one document for each test. */
abstract class ManagedFixture {
  @RegisterExtension static final TestServer SERVER = new TestServer();
  @TempDir Path directory;
  final TestSource source =
      new TestSource(
          SERVER,
          """
          CREATE TABLE orders (id integer PRIMARY KEY, region char(2), total numeric(6, 1) CHECK (total >= 0), memo text DEFAULT 'new');
          CREATE TABLE lines (id integer REFERENCES orders, n integer, PRIMARY KEY (id, n));
          INSERT INTO orders VALUES (1, 'N', 1.5, 'kept');
          INSERT INTO lines VALUES (1, 1)""",
          "identity: {id: BIGINT}, fields: {region: VARCHAR, total: 'DECIMAL(15,2)'}, collections: {lines: {n: INTEGER}}",
          "SELECT id, region, total, lines FROM orders WHERE region LIKE 'N%'");

  static DocumentChange createOrder(long id, String region, long total) {
    return new DocumentChange(
        DocumentId.of(id),
        List.of(
            new RowChange(1, null, Row.of(1L)), new RowChange(0, null, Row.of(5L, region, total))));
  }

  void createTrigger(String event, String body) {
    source.execute(
        "CREATE FUNCTION run_owner_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$; CREATE TRIGGER owner_trigger %s FOR EACH ROW EXECUTE FUNCTION run_owner_trigger()"
            .formatted(body, event));
  }

  static List<Document> createImport(long id, String region, long total) {
    return List.of(
        new Document(DocumentId.of(id), List.of(List.of(Row.of(null, region, total)), List.of())));
  }

  static DocumentChange dropFirstOrder() {
    return new DocumentChange(
        DocumentId.of(1),
        List.of(new RowChange(0, Row.of(1L, "N", 150L), null), new RowChange(1, Row.of(1L), null)));
  }

  static void stageAndCheck(Store store, String importId, List<Document> documents) {
    stage(store, importId, documents);
    store.checkImport(importId, List.of());
  }
}
