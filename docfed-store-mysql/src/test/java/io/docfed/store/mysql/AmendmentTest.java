package io.docfed.store.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.change.RowKey;
import io.docfed.model.change.RowSelection;
import io.docfed.model.change.UnmappedData;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.model.value.ValueParser;
import io.docfed.source.capture.LedgerEntry;
import io.docfed.source.capture.OwnerWriter;
import io.docfed.store.mysql.TestServer.Product;
import io.docfed.store.mysql.protocol.MysqlConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The writer's side of amendments, with an account that has only the printed privileges. */
@ParameterizedClass
@EnumSource
class AmendmentTest {
  private static final DocumentId ID = DocumentId.of(1);
  private static final RowSelection HEADER = RowSelection.ofKeys(ID, List.of(RowKey.ofHeader(ID)));
  private static final List<RowChange> UPDATE =
      List.of(new RowChange(0, Row.of(null, 10L), Row.of(null, 11L)));

  @Parameter Product product;
  private TestSource source;
  private OwnerWriter writer;

  private void openSource(String statements, String schemaYaml, String options) throws Exception {
    source = new TestSource(TestServer.getShared(product), statements, schemaYaml, "");
    if (schemaYaml.equals(TestSource.ORDER_SCHEMA)) {
      source.limitItems(100);
    }
    source.configure(
        "amendments: true,", PrerequisitesTest.createAccount(source) + "', " + options);
    PrerequisitesTest.applyPrintedStatements(source);
    PrerequisitesTest.applyPrintedStatements(source);
    assertThat(source.getDatabase().checkPrerequisites(false))
        .anyMatch(warning -> warning.contains("GRANT REFERENCES"));
    writer = source.getDatabase().openWriter();
    assertThat(writer.readLedger()).isEmpty();
    assertThat(writer.tryUpdateLedger(List.of(), List.of())).isTrue();
    source.load();
  }

  private void openOrders(String statements) throws Exception {
    openSource(TestSource.ORDER_TABLES + statements, TestSource.ORDER_SCHEMA, "");
  }

  @AfterEach
  void releaseSource() {
    assertThat(writer.listPreparedNames()).isEmpty();
    writer.close();
    source.close();
    assertThat(source.getDatabase().releaseResources())
        .singleElement()
        .asString()
        .startsWith("dropped");
  }

  /** Runs capture meanwhile, as a prepare needs. */
  private void prepare(OwnerWriter.Transaction transaction, String name) {
    CompletableFuture<Void> prepare = CompletableFuture.runAsync(() -> transaction.prepare(name));
    while (!prepare.isDone()) {
      source.passBarrier();
    }
    if (prepare.isCompletedExceptionally()) {
      throw (DocfedException) prepare.exceptionNow();
    }
  }

  private void prepareUpdate(String name) {
    try (OwnerWriter.Transaction transaction = writer.beginNamedTransaction(ID, name)) {
      assertThat(transaction.lockRows(HEADER).values()).containsExactly(UPDATE.getFirst().before());
      if (!transaction.tryWriteRows(UPDATE)) {
        transaction.lockRows(RowSelection.ofDocument(ID));
        transaction.writeRowsWithEffects(UPDATE);
      }
      assertThat(transaction.tryUpdateLedger(List.of(), List.of(new LedgerEntry(name, "é"))))
          .isTrue();
      prepare(transaction, name);
    }
  }

  private static void assertRefusal(ThrowingCallable call, ErrorCode code, String text) {
    assertThatThrownBy(call)
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(
            DocfedException.class, error -> assertThat(error.getCode()).isEqualTo(code));
  }

  @Test
  void keepsItsLocksUntilAnyWriterFinishesItAndThenEchoes() throws Exception {
    openOrders("");
    prepareUpdate("first");
    assertThat(writer.listPreparedNames()).containsExactly("first");
    assertRefusal(() -> writer.beginTransaction(ID), ErrorCode.OVERLOADED, "lock");
    assertRefusal(source.getDatabase()::releaseResources, ErrorCode.SOURCE_ERROR, "still prepared");
    writer.finishPrepared("first", false);
    writer.finishPrepared("first", true);
    assertThat(source.readMirror()).contains("1|10");

    prepareUpdate("later");
    assertThat(writer.tryUpdateLedger(List.of(), List.of(new LedgerEntry("other", "")))).isTrue();
    assertThat(writer.tryUpdateLedger(List.of(new LedgerEntry("other", "x")), List.of())).isFalse();
    assertThat(writer.tryUpdateLedger(List.of(new LedgerEntry("other", "")), List.of())).isTrue();
    LedgerEntry record = new LedgerEntry(LedgerEntry.RECORD_PREFIX + "1", "");
    assertThat(writer.tryUpdateLedger(List.of(), List.of(record))).isTrue();
    assertThat(writer.readLedger(LedgerEntry.Range.ofRecordsAfter(LedgerEntry.RECORD_PREFIX)))
        .containsExactly(record);
    source.resume();
    // The first writer stays silent, like a paused node.
    try (OwnerWriter successor = source.getDatabase().openWriter()) {
      while (!successor.listPreparedNames().isEmpty()) {
        try {
          successor.finishPrepared("later", true);
        } catch (DocfedException e) {
          assertThat(e).hasMessageContaining("still holds");
          Thread.sleep(500);
        }
      }
    }
    assertThat(source.readMirror()).contains("1|11");
    assertThat(source.tokens).containsExactly("later");
    assertThat(source.getStream().readLedger()).containsExactly(new LedgerEntry("later", "é"));
  }

  @Test
  void yieldsToTheOwnersLockAndEchoesWithoutAWrite() throws Exception {
    openOrders("");
    try (MysqlConnection owner = source.server.connect(source.databaseName);
        OwnerWriter.Transaction transaction = writer.beginNamedTransaction(ID, "check")) {
      owner.execute("BEGIN; INSERT INTO items VALUES (1, 9, 9)");
      assertRefusal(
          () -> transaction.lockRows(RowSelection.ofDocument(ID)), ErrorCode.OVERLOADED, "lock");
      owner.execute("COMMIT");
      assertThat(transaction.lockRows(RowSelection.ofDocument(ID))).hasSize(4);
      prepare(transaction, "check");
    }
    writer.finishPrepared("check", true);
    source.assertMirrorEqualsOrders();
    assertThat(source.tokens).containsExactly("check");
  }

  @Test
  void locksTheDocumentForATriggerAndRefusesOneThatWritesAnother() throws Exception {
    openOrders(
        "CREATE TRIGGER t AFTER UPDATE ON orders FOR EACH ROW UPDATE items SET quantity = quantity + 1 WHERE id = IF(NEW.clerk = 'far', 2, 1)");
    assertRefusal(() -> prepareUpdate("a"), ErrorCode.OVERLOADED, "further rows");
    prepareUpdate("b");
    writer.finishPrepared("b", true);
    assertThat(source.readMirror()).contains("1|11", "1|1|6");
    source.execute("UPDATE orders SET amount = 10, clerk = 'far' WHERE id = 1");
    assertRefusal(() -> prepareUpdate("c"), ErrorCode.INVALID_REQUEST, "other documents");
    source.assertMirrorEqualsOrders();
  }

  @Test
  void refusesATriggerThatWritesTheTableOfAnotherLiveSource() throws Exception {
    openSource(
        TestSource.ORDER_TABLES
            + """
            CREATE TABLE accounts (id bigint, number int, PRIMARY KEY (id, number)); INSERT INTO accounts VALUES (1, 1); CREATE TABLE audit (id bigint);
            CREATE TRIGGER a BEFORE UPDATE ON orders FOR EACH ROW INSERT INTO audit VALUES (NEW.id);
            CREATE TRIGGER t AFTER UPDATE ON orders FOR EACH ROW UPDATE accounts SET number = NEW.amount""",
        "identity: {id: BIGINT}, fields: {amount: 'BIGINT?'}, collections: {accounts: {number: INTEGER}}",
        "");
    assertRefusal(() -> prepareUpdate("a"), ErrorCode.INVALID_REQUEST, "another live source");
    source.execute("DELETE FROM accounts");
    prepareUpdate("b");
    writer.finishPrepared("b", true);
    assertThat(source.readMirror()).contains("1|11");
  }

  @Test
  void reportsASignalAsARefusalAndAnIdleTimeoutAsAnOutage() throws Exception {
    openOrders(
        "CREATE TRIGGER t BEFORE UPDATE ON orders FOR EACH ROW SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 30001, MESSAGE_TEXT = 'frozen'");
    assertRefusal(() -> prepareUpdate("a"), ErrorCode.INVALID_REQUEST, "frozen");
    // The server sends this number when it closes an idle session.
    source.execute(
        "DROP TRIGGER t; CREATE TRIGGER t BEFORE UPDATE ON orders FOR EACH ROW SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 4031, MESSAGE_TEXT = 'inactivity'");
    assertRefusal(() -> prepareUpdate("b"), ErrorCode.SOURCE_UNREACHABLE, "inactivity");
  }

  @Test
  void refusesACascadeOrATriggerThatLeavesTheView() throws Exception {
    openOrders(
        """
        ALTER TABLE items ADD FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE; INSERT INTO items VALUES (1, 100, 0);
        CREATE TRIGGER t AFTER UPDATE ON orders FOR EACH ROW UPDATE items SET quantity = 1 WHERE id = 1 AND number = 100""");
    for (List<RowChange> changes :
        List.of(UPDATE, List.of(new RowChange(0, UPDATE.getFirst().before(), null)))) {
      try (OwnerWriter.Transaction transaction = writer.beginNamedTransaction(ID, "a")) {
        assertThat(transaction.lockRows(RowSelection.ofDocument(ID))).hasSize(3);
        transaction.writeRowsWithEffects(changes);
        assertRefusal(
            () -> prepare(transaction, "a"),
            ErrorCode.INVALID_REQUEST,
            "outside the source's view");
      }
    }
  }

  @Test
  void listsTheUnmappedValuesThatATriggerWouldReplace() throws Exception {
    openOrders(
        "ALTER TABLE orders ADD kept int DEFAULT 1; CREATE TRIGGER t BEFORE UPDATE ON orders FOR EACH ROW SET NEW.clerk = 'other'");
    try (OwnerWriter.Transaction transaction = writer.beginTransaction(ID)) {
      assertThat(transaction.listAffectedData(new DocumentChange(ID, UPDATE)))
          .containsExactly(new UnmappedData("orders", "clerk", UnmappedData.Action.UPDATE, 1));
    }
  }

  @Test
  void refusesAMoveThatReachesDataAddedSinceItsCheck() throws Exception {
    openOrders(
        """
        CREATE TABLE stamps (number int); ALTER TABLE items ADD note text;
        CREATE TRIGGER t AFTER DELETE ON items FOR EACH ROW DELETE FROM stamps WHERE number = OLD.number""");
    source.execute("GRANT REFERENCES ON *.* TO " + source.databaseName);
    writer.reset();
    List<RowChange> removal = List.of(new RowChange(1, Row.of(1L, 5L), null));
    for (String statement :
        List.of(
            "INSERT INTO stamps VALUES (1)",
            "DELETE FROM stamps; UPDATE items SET note = 'late'")) {
      try (OwnerWriter.Transaction transaction = writer.beginTransaction(ID)) {
        transaction.addMovedRows(new DocumentChange(ID, removal));
        source.execute(statement);
        assertRefusal(
            () -> transaction.writeRowsWithEffects(removal),
            ErrorCode.INVALID_REQUEST,
            "after its check");
      }
    }
    source.execute("UPDATE items SET note = NULL");
    try (OwnerWriter.Transaction transaction = writer.beginTransaction(ID)) {
      transaction.addMovedRows(new DocumentChange(ID, removal));
      transaction.writeRowsWithEffects(removal);
      transaction.commit();
    }
    assertThat(source.readMirror()).doesNotContain("1|1|5").contains("1|2|6");
  }

  @Test
  void refusesAMoveWhoseItemsATriggerWouldAddToTheMovedTotal() throws Exception {
    openOrders(
        "CREATE TRIGGER t AFTER INSERT ON items FOR EACH ROW UPDATE orders SET amount = amount + NEW.quantity WHERE id = NEW.id");
    List<RowChange> inserts =
        List.of(new RowChange(0, null, Row.of(null, 5L)), new RowChange(1, null, Row.of(1L, 5L)));
    try (OwnerWriter.Transaction transaction = writer.beginTransaction(DocumentId.of(3))) {
      transaction.markExistingDocument();
      assertRefusal(
          () -> transaction.writeRowsWithEffects(inserts), ErrorCode.INVALID_REQUEST, "twice");
    }
  }

  @Test
  void listsWhatADeleteWouldDestroy() throws Exception {
    openOrders(
        """
        CREATE TABLE files (id bigint, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE); INSERT INTO files VALUES (1), (1), (2);
        CREATE TABLE stamps (id bigint); INSERT INTO stamps VALUES (1), (1), (1);
        CREATE TRIGGER t AFTER DELETE ON orders FOR EACH ROW DELETE FROM stamps WHERE id = OLD.id""");
    String triggerEffect = "rows of the tables that triggers or cascades change 3";
    assertThat(listAffectedData())
        .containsExactly(
            "orders.clerk 1",
            "rows of any table that refers to orders (GRANT REFERENCES ON *.* would tell) 0",
            "rows of any table that refers to items (GRANT REFERENCES ON *.* would tell) 0",
            triggerEffect);
    source.execute("GRANT REFERENCES ON *.* TO " + source.databaseName);
    assertThat(listAffectedData())
        .containsExactly("orders.clerk 1", "rows of files 0", triggerEffect);
    source.execute("GRANT SELECT ON files TO " + source.databaseName);
    assertThat(listAffectedData())
        .containsExactly("orders.clerk 1", "rows of files 2", triggerEffect);
    source.assertMirrorEqualsOrders();
  }

  @Test
  void listsTheUnmappedReferencesOfMappedRowsThatADeleteWouldClear() throws Exception {
    openOrders(
        """
        ALTER TABLE items ADD replaces bigint, ADD FOREIGN KEY (replaces) REFERENCES orders (id) ON DELETE SET NULL;
        UPDATE items SET replaces = 1 WHERE number = 1""");
    source.execute("GRANT REFERENCES ON *.* TO " + source.databaseName);
    assertThat(listAffectedData()).contains("rows of items 1", "items.replaces 1");
  }

  @Test
  void listsEveryLevelOfACascadeAndTheActionsOfAnUpdate() throws Exception {
    openOrders(
        """
        ALTER TABLE orders ADD UNIQUE (amount);
        CREATE TABLE quotes (amount bigint, FOREIGN KEY (amount) REFERENCES orders (amount) ON UPDATE SET NULL); INSERT INTO quotes VALUES (10), (10), (20);
        CREATE TABLE files (number int PRIMARY KEY, id bigint, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE); INSERT INTO files VALUES (7, 1), (8, 2);
        CREATE TABLE pages (number int, FOREIGN KEY (number) REFERENCES files (number) ON DELETE CASCADE); INSERT INTO pages VALUES (7), (7), (7), (8)""");
    source.execute("GRANT SELECT, REFERENCES ON *.* TO " + source.databaseName);
    writer.reset();
    try (OwnerWriter.Transaction transaction = writer.beginTransaction(ID)) {
      assertThat(transaction.listAffectedData(new DocumentChange(ID, UPDATE)))
          .contains(new UnmappedData("quotes", null, UnmappedData.Action.UPDATE, 2));
    }
    source.execute("DELETE FROM quotes");
    assertThat(listAffectedData()).contains("rows of files 1", "rows of pages 3");
  }

  @Test
  void triesNoInsertThatWouldAdvanceTheOwnersCounter() throws Exception {
    openOrders(
        "ALTER TABLE orders MODIFY id bigint AUTO_INCREMENT; DELETE FROM orders WHERE id = 1");
    for (long number : new long[] {1, 3, 5_000_000}) {
      DocumentChange create =
          new DocumentChange(
              DocumentId.of(number), List.of(new RowChange(0, null, Row.of(null, 10L))));
      try (OwnerWriter.Transaction transaction = writer.beginTransaction(create.id())) {
        assertThat(transaction.listAffectedData(create)).isEmpty();
        assertThat(transaction.isReversible(create)).isEqualTo(number == 1);
        transaction.markExistingDocument();
        if (number == 1) {
          transaction.writeRowsWithEffects(create.rows());
        } else {
          assertRefusal(
              () -> transaction.writeRowsWithEffects(create.rows()),
              ErrorCode.INVALID_REQUEST,
              "AUTO_INCREMENT");
        }
      }
    }
    source.execute("INSERT INTO orders (amount) VALUES (30)");
    assertThat(source.readMirror()).contains("3|30");
  }

  private List<String> listAffectedData() {
    writer.reset();
    try (OwnerWriter.Transaction transaction = writer.beginTransaction(ID)) {
      List<String> lines =
          transaction
              .listAffectedData(
                  new DocumentChange(ID, List.of(RowChange.deleteAll(0), RowChange.deleteAll(1))))
              .stream()
              .map(data -> data.describeLocation() + " " + data.rowCount())
              .toList();
      assertThat(transaction.lockRows(RowSelection.ofDocument(ID))).hasSize(3);
      return lines;
    }
  }

  /**
   * Each case is a column's type, a field's type, a value that it holds, and one that it cannot.
   */
  @Test
  void storesAValueExactlyOrRefusesIt() throws Exception {
    String[][] cases = {
      {"tinyint unsigned", "INTEGER", "255", "-1"},
      {"year", "INTEGER", "2026", "26"},
      {"bit(3)", "INTEGER", "5", "8"},
      {"int", "VARCHAR", "-7", "007"},
      {"decimal(6,1)", "DECIMAL(6,2)", "-1.50", "1.55"},
      {"float", "DOUBLE", "0.1", "0.123456789"},
      {"double", "DOUBLE", "1e-300", "NaN"},
      {"char(3) CHARACTER SET latin1", "VARCHAR", "€'", "a "},
      {"varchar(2) CHARACTER SET latin1", "VARCHAR", "\\ ", "Ж"},
      {"varchar(2)", "VARCHAR", "😀 ", "ab "},
      {"enum('2', '1')", "VARCHAR", "1", "3"},
      {"set('a', 'b')", "VARCHAR[]", "[\"a\", \"b\"]", "[\"b\", \"a\"]"},
      {"date CHECK (v12 > '2000-01-01')", "DATE", "2026-01-02", "1999-01-01"},
      {"datetime(3)", "TIMESTAMP", "2026-10-25T01:30:00.125Z", "2026-10-25T00:30:00Z"},
      {"timestamp NULL", "TIMESTAMP", "2026-01-01T00:00:01Z", "2026-01-01T00:00:01.5Z"},
      {"timestamp NULL", "TIMESTAMP", "2030-01-01T00:00:00Z", "1960-01-01T00:00:00Z"},
      {"time(1)", "VARCHAR", "-100:00:00.5", "1:00:00"},
      {"json CHECK (json_length(v17) = 2)", "JSON", "{\"a\": [1, 2.5], \"b\": \"é\"}", "[]"},
      {"boolean CHECK (v18 = 1)", "BOOLEAN", "true", "false"},
      {"double(10,2)", "DECIMAL(10,3)", "1.14", "1.145"},
      {"float(12,2)", "DOUBLE", "1234567.88", "1234567.9"},
      {"tinytext CHARACTER SET utf16", "VARCHAR", "é".repeat(126) + " ", "é".repeat(127) + " "},
      {"varchar(2)", "VARCHAR", "a\n", "ab\n"},
      // MariaDB stores the text.
      product == Product.MARIADB
          ? new String[] {"json CHECK (v23 <> '1')", "JSON", "[12345678901234567890123]", "1"}
          : new String[] {
            "json", "JSON", "[18446744073709551615, 0.1]", "{\"n\": [12345678901234567890123]}"
          }
    };
    StringBuilder columns = new StringBuilder("CREATE TABLE orders (id int PRIMARY KEY");
    StringBuilder fields = new StringBuilder("identity: {id: BIGINT}, fields: {");
    for (int index = 0; index < cases.length; index++) {
      columns.append(", v%d %s".formatted(index, cases[index][0]));
      fields.append("v%d: '%s?', ".formatted(index, cases[index][1]));
    }
    openSource(columns + ")", fields + "}", "time_zone: Europe/Paris");
    try (OwnerWriter.Transaction transaction = writer.beginTransaction(ID)) {
      Row row = new Row(new Object[1 + cases.length]);
      transaction.writeRowsWithEffects(List.of(new RowChange(0, null, row)));
      for (int index = 0; index < cases.length; index++) {
        var type = source.getSchema().getHeader().getField("v" + index).type();
        RowChange refused =
            new RowChange(
                0, row, row.with(1 + index, ValueParser.parse("v", type, cases[index][3])));
        assertRefusal(
            () -> transaction.writeRowsWithEffects(List.of(refused)),
            ErrorCode.INVALID_REQUEST,
            "");
        Row next = row.with(1 + index, ValueParser.parse("v", type, cases[index][2]));
        transaction.writeRowsWithEffects(List.of(new RowChange(0, row, next)));
        assertThat(transaction.lockRows(HEADER).values()).containsExactly(next);
        row = next;
      }
      transaction.commit();
    }
    assertThat(source.readMirror()).singleElement().asString().doesNotContain("null", "invalid");
  }
}
