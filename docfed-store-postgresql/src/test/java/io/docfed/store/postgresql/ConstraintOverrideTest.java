package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.source.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Committed changes that the tables refuse after they accepted the check. */
class ConstraintOverrideTest extends ManagedFixture {
  private static final String OVERRIDE = "override_constraints: true";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM regions WHERE code = 'NE'                                      | orders_region_fkey
          ALTER TABLE orders ALTER CONSTRAINT orders_region_fkey INITIALLY DEFERRED; DELETE FROM regions WHERE code = 'NE' | orders_region_fkey
          ALTER TABLE orders ADD CONSTRAINT short_region CHECK (length(region) = 1)  | short_region
          ALTER TABLE orders ALTER memo DROP DEFAULT, ALTER memo SET NOT NULL        | orders_memo_check
          """)
  void appliesCommitAndKeepsEnforcingTheConstraint(String ownerSql, String constraintName) {
    source.execute(
        "CREATE TABLE regions (code char(2) PRIMARY KEY); INSERT INTO regions VALUES ('N'), ('NE'); ALTER TABLE orders ADD FOREIGN KEY (region) REFERENCES regions");
    try (Store store = source.openManaged(OVERRIDE, directory)) {
      DocumentChange change = createOrder(2, "NE", 10);
      store.checkChanges(List.of(change));
      stageAndCheck(store, "import", createImport(3, "NE", 10));
      source.execute(ownerSql);
      store.write(createWrite(5, change));
      store.write(createAttach(6, "import"));
      assertThat(source.readValues(store, "region")).containsExactly("N", "NE", "NE");
      assertThat(listUnvalidatedConstraints()).containsExactly(constraintName);
      assertFails(
          () -> store.checkChanges(List.of(createOrder(4, "NE", 10))),
          ErrorCode.INVALID_REQUEST,
          constraintName);
    }
  }

  @Test
  void dropsDocumentThatTheOwnerHasReferencedSince() {
    source.execute("CREATE TABLE invoices (id integer REFERENCES orders)");
    try (Store store = source.openManaged(OVERRIDE, directory)) {
      store.checkChanges(List.of(dropFirstOrder()));
      source.execute("INSERT INTO invoices VALUES (1)");
      store.write(createWrite(5, dropFirstOrder()));
      assertThat(source.findIds(store)).isEmpty();
      assertThat(SERVER.queryStrings(source.database, "TABLE invoices")).containsExactly("1");
      assertThat(listUnvalidatedConstraints()).containsExactly("invoices_id_fkey");
    }
  }

  @Test
  void skipsOnlyTheTriggerThatRefuses() {
    source.execute(
        "CREATE TABLE audit (id integer); CREATE FUNCTION add_audit_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END $$;"
            + " CREATE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION add_audit_row()");
    try (Store store = source.openManaged(OVERRIDE, directory)) {
      createTrigger("AFTER INSERT ON lines", "RAISE EXCEPTION 'closed'");
      store.write(createWrite(5, createOrder(2, "N", 10)));
      assertThat(source.findIds(store)).containsExactly("1", "2");
      assertThat(SERVER.queryStrings(source.database, "TABLE audit")).containsExactly("2");
      assertFails(
          () -> store.checkChanges(List.of(createOrder(3, "N", 10))),
          ErrorCode.INVALID_REQUEST,
          "closed");
    }
  }

  @Test
  void firesTheTriggerForTheOtherChangesOfAWrite() {
    source.execute("CREATE TABLE audit (id integer)");
    try (Store store = source.openManaged(OVERRIDE, directory)) {
      createTrigger(
          "AFTER INSERT ON orders",
          "IF NEW.id = 3 THEN RAISE EXCEPTION 'closed'; END IF; INSERT INTO audit VALUES (NEW.id); RETURN NULL");
      store.write(
          createWrite(
              5, createOrder(2, "N", 10), createOrder(3, "N", 10), createOrder(4, "N", 10)));
      assertThat(source.findIds(store)).containsExactly("1", "2", "3", "4");
      assertThat(SERVER.queryStrings(source.database, "TABLE audit")).containsExactly("2", "4");
    }
  }

  @Test
  void skipsRule() {
    try (Store store = source.openManaged(OVERRIDE, directory)) {
      source.execute("CREATE RULE keep_lines AS ON DELETE TO lines DO INSTEAD NOTHING");
      store.write(createWrite(5, dropFirstOrder()));
      assertThat(SERVER.queryStrings(source.database, "TABLE lines")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"'', CHECK (id = 1)", OVERRIDE + ", UNIQUE (region)"})
  void changesNothingUntilTheOwnerDropsTheConstraint(String options, String constraint) {
    try (Store store = source.openManaged(options, directory)) {
      source.execute("ALTER TABLE orders ADD CONSTRAINT added " + constraint);
      assertFails(
          () -> store.write(createWrite(5, createOrder(2, "N", 10))),
          ErrorCode.SOURCE_ERROR,
          "added");
      assertThat(store.getPosition()).isZero();
      assertThat(listUnvalidatedConstraints()).isEmpty();
      source.execute("ALTER TABLE orders DROP CONSTRAINT added");
      store.write(createWrite(5, createOrder(2, "N", 10)));
      assertThat(source.findIds(store)).containsExactly("1", "2");
    }
  }

  private List<String> listUnvalidatedConstraints() {
    return SERVER.queryStrings(
        source.database, "SELECT conname FROM pg_constraint WHERE NOT convalidated");
  }
}
