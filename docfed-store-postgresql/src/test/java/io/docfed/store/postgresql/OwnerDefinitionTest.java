package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.source.store.Store;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner's DDL and locks on managed tables. */
class OwnerDefinitionTest extends ManagedFixture {
  @BeforeEach
  void partitionLines() {
    source.execute(
        """
        DROP TABLE lines; CREATE TABLE lines (id integer, n integer) PARTITION BY LIST (n);
        CREATE TABLE first_lines PARTITION OF lines FOR VALUES IN (1);
        CREATE TABLE empty_lines PARTITION OF lines FOR VALUES IN (2);
        INSERT INTO lines VALUES (1, 1)""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE first_lines",
        "ALTER TABLE lines DETACH PARTITION first_lines",
        "CREATE TABLE more AS SELECT 1 id, 3 n; ALTER TABLE lines ATTACH PARTITION more FOR VALUES IN (3)",
        "ALTER TABLE orders ALTER total TYPE numeric(6, 1) USING total * 2",
        "ALTER TABLE orders ALTER total TYPE integer",
        "ALTER TABLE orders DROP total; ALTER TABLE orders ADD total numeric DEFAULT 7"
      })
  void refusesDefinitionChangeThatChangesRows(String sql) {
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.readValues(store, "total")).containsExactly("1.50");
      source.execute(sql);
      assertFails(() -> source.readValues(store, "total"), ErrorCode.SOURCE_UNREACHABLE, "shop");
    }
    assertFails(
        () -> source.openManaged("", directory),
        ErrorCode.SOURCE_UNREACHABLE,
        "differ from those that docfed has written");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE empty_lines",
        "ALTER TABLE orders ALTER total TYPE numeric(12, 3), ALTER id TYPE bigint, ALTER region TYPE text"
      })
  void acceptsDefinitionChangeThatKeepsRows(String sql) {
    try (Store store = source.openManaged("", directory)) {
      store.write(
          createWrite(5, createOrder(2, "N", 10), dropFirstOrder(), createOrder(2, "N", 30)));
      store.write(createWrite(6, createOrder(2, "N", 20)));
      stageAndCheck(store, "import", createImport(3, "N", 30));
      store.write(createAttach(7, "import"));
    }
    source.execute(sql);
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.readValues(store, "total")).containsExactly("0.20", "0.30");
    }
  }

  @Test
  void keepsAnsweringThroughMaintenance() {
    try (Store store = source.openManaged("", directory)) {
      long position = 5;
      for (String sql :
          List.of(
              "VACUUM FULL orders",
              "ALTER TABLE orders ALTER total SET NOT NULL, ADD note text",
              "CREATE INDEX ON orders (total)",
              "CREATE TABLE third_lines PARTITION OF lines FOR VALUES IN (3)")) {
        source.execute(sql);
        store.write(createWrite(position++, createOrder(2, "N", 10)));
        assertThat(source.findIds(store)).containsExactly("1", "2");
      }
    }
  }

  @Test
  void recordsChecksumsOfDatabaseFromEarlierRelease() {
    source.openManaged("", directory).close();
    source.execute(
        """
        SET docfed.writer = on; DROP TABLE IF EXISTS docfed.checksums;
        UPDATE docfed.state SET guarded_tables = array_remove(guarded_tables, '"docfed".checksums')""");
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.findIds(store)).containsExactly("1");
    }
    source.execute("DROP TABLE first_lines");
    assertFails(() -> source.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, "lines");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void refusesOnlyTheAmendmentOfALockedRow() throws Exception {
    try (Store store = source.openManaged("", directory);
        Connection owner = SERVER.get().connect(source.database)) {
      owner.setAutoCommit(false);
      Sql.of("SELECT FROM orders WHERE id = 1 FOR SHARE").execute(owner);
      assertFails(
          () -> store.checkChanges(List.of(dropFirstOrder())), ErrorCode.OVERLOADED, "lock");
      store.checkChanges(List.of(createOrder(2, "N", 10)));
      store.write(createWrite(5, createOrder(2, "N", 10)));
      assertThat(source.findIds(store)).containsExactly("1", "2");
      assertFails(
          () -> store.write(createWrite(6, dropFirstOrder())),
          ErrorCode.SOURCE_UNREACHABLE,
          "lock");
    }
  }
}
