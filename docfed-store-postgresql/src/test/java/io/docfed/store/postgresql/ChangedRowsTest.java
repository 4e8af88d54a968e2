package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.ErrorCode;
import io.docfed.source.store.Store;
import io.docfed.store.postgresql.table.Sql;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of managed rows for which no guard fires. */
class ChangedRowsTest extends ManagedFixture {
  private static final String DIFFERENT_ROWS = "differ from those that docfed has written";

  @BeforeEach
  void partitionOrders() {
    source.execute(
        """
        DROP TABLE lines, orders; CREATE TABLE lines (id integer, n integer); CREATE TYPE area AS ENUM ('N');
        CREATE TABLE orders (id integer, region area, total numeric) PARTITION BY LIST (id);
        CREATE TABLE first_orders PARTITION OF orders FOR VALUES IN (1);
        CREATE TABLE second_orders PARTITION OF orders FOR VALUES IN (2);
        INSERT INTO orders VALUES (1, 'N', 1.5)""");
  }

  /** Each statement is repeated with the second value to undo it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE first_orders DISABLE TRIGGER USER; UPDATE first_orders SET total = %s; ALTER TABLE first_orders ENABLE TRIGGER USER | 9 | 1.5
          ALTER TABLE lines DISABLE TRIGGER USER; %s; ALTER TABLE lines ENABLE TRIGGER USER | INSERT INTO lines VALUES (1, 1) | TRUNCATE lines
          ALTER TABLE orders DETACH PARTITION first_orders; ALTER TABLE first_orders ALTER total TYPE numeric USING %s; ALTER TABLE orders ATTACH PARTITION first_orders FOR VALUES IN (1) | 9 | 1.5
          ALTER TYPE area RENAME VALUE %s | 'N' TO 'NE' | 'NE' TO 'N'
          """)
  void answersNothingUntilTheChangeIsUndone(String template, String change, String undo) {
    try (Store store = source.openManaged("", directory)) {
      // Repeated reads get cached plans.
      for (int i = 0; i < 20; i++) {
        assertThat(source.readValues(store, "region")).containsExactly("N");
      }
      source.execute(template.formatted(change));
      assertFails(
          () -> source.readValues(store, "region"), ErrorCode.SOURCE_UNREACHABLE, DIFFERENT_ROWS);
    }
    assertFails(
        () -> source.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, DIFFERENT_ROWS);
    source.execute(template.formatted(undo));
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.readValues(store, "total")).containsExactly("1.50");
    }
  }

  @Test
  void guardsReplicationSessionsAgainAfterTheOwnerEnablesTheTriggers() {
    try (Store store = source.openManaged("", directory)) {
      source.execute(
          "ALTER TABLE first_orders DISABLE TRIGGER USER; ALTER TABLE first_orders ENABLE TRIGGER USER");
      assertThat(source.findIds(store)).containsExactly("1");
      assertThatThrownBy(
              () ->
                  source.execute(
                      "SET session_replication_role = replica; DELETE FROM first_orders"))
          .hasMessageContaining("managed by docfed");
    }
  }

  @Test
  void detectsUnloggedTableAndItsLoss() throws Exception {
    try (Store store = source.openManaged("", directory)) {
      source.execute("ALTER TABLE first_orders SET UNLOGGED");
      assertFails(() -> source.findIds(store), ErrorCode.SOURCE_ERROR, "first_orders is unlogged");
      assertFails(
          () -> store.write(createWrite(5, createOrder(2, "N", 10))),
          ErrorCode.SOURCE_ERROR,
          "unlogged");
    }
    SERVER.get().crash();
    SERVER.get().start();
    source.execute("ALTER TABLE first_orders SET LOGGED");
    assertFails(
        () -> source.openManaged("", directory), ErrorCode.SOURCE_UNREACHABLE, DIFFERENT_ROWS);
  }

  @Test
  void detectsPendingDetachment() throws Exception {
    try (Store store = source.openManaged("", directory);
        Connection reader = SERVER.get().connect(source.database);
        Connection owner = SERVER.get().connect(source.database)) {
      reader.setAutoCommit(false);
      Sql.of("SELECT FROM orders").queryExists(reader);
      // The timeout ends the wait for the reader, which leaves the detachment pending.
      Sql.of("SET lock_timeout = '200ms'").execute(owner);
      assertThatThrownBy(
              () ->
                  Sql.of("ALTER TABLE orders DETACH PARTITION first_orders CONCURRENTLY")
                      .execute(owner))
          .hasMessageContaining("lock timeout");
      assertFails(() -> source.findIds(store), ErrorCode.SOURCE_UNREACHABLE, DIFFERENT_ROWS);
    }
  }
}
