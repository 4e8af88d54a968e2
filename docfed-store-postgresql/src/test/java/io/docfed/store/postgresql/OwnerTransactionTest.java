package io.docfed.store.postgresql;

import static io.docfed.store.postgresql.TestSource.LATEST;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import io.docfed.store.postgresql.table.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read-only subquery reads one snapshot, whatever its owner commits between two statements. */
class OwnerTransactionTest extends ReadOnlyFixture {
  private static final String ONE_WAITING_SESSION =
      "SELECT count(*) = 1 FROM pg_locks WHERE NOT granted";

  /** Reading the view waits for the advisory lock 1, after the statement's snapshot is taken. */
  private final TestSource source =
      new TestSource(
          SERVER,
          """
          CREATE TABLE orders (id integer PRIMARY KEY, total integer);
          CREATE TABLE stored_lines (id integer, n integer, PRIMARY KEY (id, n));
          CREATE VIEW lines AS SELECT * FROM stored_lines WHERE (SELECT pg_advisory_xact_lock_shared(1)::text) = '';
          INSERT INTO orders VALUES (1, 3);
          INSERT INTO stored_lines VALUES (1, 1), (1, 2), (1, 3)""",
          "identity: {id: BIGINT}, fields: {total: INTEGER}, collections: {lines: {n: INTEGER}}",
          "SELECT id, total, lines FROM orders");

  private final Fragment lines = source.schema.getCollection("lines");

  @Test
  void countsItemsInTheSnapshotOfTheHeader() throws Exception {
    RowProjection header =
        RowProjection.of(source.schema.getHeader(), List.of(source.getField("total")));
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(1)),
            List.of(header, new RowProjection(Atom.of(lines), lines.fields(), 1)),
            null,
            1000);
    FetchResult result =
        readDuringCommit(
            "SELECT pg_advisory_xact_lock(1); UPDATE orders SET total = 4; INSERT INTO stored_lines VALUES (1, 4)",
            store -> store.fetch(fetch, LATEST));
    assertThat(result.readRows(0, 0, header).getFirst().get(source.getField("total")))
        .isEqualTo((long) result.getTotalCount(0, 1));
  }

  @Test
  void findsAlternativesInOneSnapshot() {
    Atom oldHeader = Atom.of(source.schema.getHeader(), source.createRange("total", "3", "3"));
    Subquery.FindAny any =
        new Subquery.FindAny(
            IdRange.ALL,
            List.of(
                List.of(Atom.of(lines, new FieldFilter.Range(lines.getKeyField(), 4, 4))),
                List.of(oldHeader)),
            false,
            10);
    FindResult result =
        readDuringCommit(
            "SELECT pg_advisory_xact_lock(1); UPDATE orders SET total = 5; INSERT INTO stored_lines VALUES (1, 4)",
            store -> store.findAny(any, LATEST));
    assertThat(result.ids()).containsExactly(DocumentId.of(1));
  }

  @Test
  void checksValuesInTheSnapshotOfTheAnswer() {
    source.execute(
        "UPDATE orders SET total = NULL; INSERT INTO orders VALUES (2, 3); INSERT INTO stored_lines VALUES (2, 1)");
    Selection selection =
        Selection.of(
            Atom.of(source.schema.getHeader(), source.createRange("total", "3", "3")),
            Atom.of(lines));
    assertFails(
        () ->
            readDuringCommit(
                "SELECT pg_advisory_xact_lock(1); UPDATE orders SET total = 3",
                store -> store.count(selection, LATEST)),
        ErrorCode.SOURCE_ERROR,
        "field total");
  }

  /** A snapshot from before a TRUNCATE sees neither the old rows nor the new ones. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsTableThatIsReloaded(boolean hasTablePrivilege) throws Exception {
    String role = "reader_" + source.database;
    source.execute(
        "CREATE ROLE %1$s; GRANT SELECT ON lines TO %1$s; GRANT SELECT %2$s ON orders TO %1$s; ALTER DATABASE %3$s SET role = %1$s"
            .formatted(role, hasTablePrivilege ? "" : "(id, total)", source.database));
    Selection selection =
        Selection.of(Atom.of(source.schema.getHeader(), source.createRange("total", "3", "3")));
    long count =
        readDuringCommit(
            "SET ROLE NONE; TRUNCATE orders; INSERT INTO orders VALUES (1, 3)",
            store -> store.count(selection, LATEST));
    assertThat(count).isEqualTo(1);
  }

  /** These relations have no file of their own, and the role may not lock them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE orders (LIKE stored) PARTITION BY HASH (id); ALTER TABLE orders ATTACH PARTITION stored FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
        "CREATE VIEW inner_view AS TABLE stored; CREATE VIEW orders AS TABLE inner_view"
      })
  void readsRelationWhoseUnderlyingTableIsReloaded(String definition) {
    String role = "reader_" + source.database;
    source.execute(
        "ALTER TABLE orders RENAME TO stored; %3$s; CREATE ROLE %1$s; GRANT SELECT ON lines TO %1$s; GRANT SELECT (id, total) ON orders TO %1$s; ALTER DATABASE %2$s SET role = %1$s"
            .formatted(role, source.database, definition));
    Selection selection =
        Selection.of(Atom.of(source.schema.getHeader(), source.createRange("total", "3", "3")));
    long count =
        readDuringCommit(
            "SET ROLE NONE; TRUNCATE stored; INSERT INTO stored VALUES (1, 3)",
            store -> store.count(selection, LATEST));
    assertThat(count).isEqualTo(1);
  }

  /** Runs the owner's statements, starts the read, and commits once the read waits for them. */
  private <T> T readDuringCommit(String ownerSql, Function<Store, T> read) {
    try (Store store = source.openReadOnly("");
        Connection owner = SERVER.get().connect(source.database)) {
      owner.setAutoCommit(false);
      Sql.of(ownerSql).execute(owner);
      CompletableFuture<T> result =
          CompletableFuture.supplyAsync(() -> read.apply(store), Thread::startVirtualThread);
      waitUntil(source, ONE_WAITING_SESSION);
      owner.commit();
      return Deadline.createUnlimited().await(result);
    } catch (SQLException | IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
