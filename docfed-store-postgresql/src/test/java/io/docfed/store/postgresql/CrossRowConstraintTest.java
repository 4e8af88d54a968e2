package io.docfed.store.postgresql;

import static com.google.common.collect.Iterables.getOnlyElement;
import static io.docfed.source.store.conformance.RandomStoreWorkload.createAttach;
import static io.docfed.source.store.conformance.RandomStoreWorkload.stage;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import io.docfed.source.store.ConstraintValue;
import io.docfed.source.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Conflicts between writes that have not committed yet. */
class CrossRowConstraintTest extends ManagedFixture {
  @Test
  void refusesImportThatViolatesUniqueIndex() {
    source.execute("CREATE UNIQUE INDEX one_per_region ON orders (region)");
    try (Store store = source.openManaged("", directory)) {
      assertFails(
          () -> stageAndCheck(store, "first", createImport(2, "N", 0)),
          ErrorCode.INVALID_REQUEST,
          "one_per_region");
      stageAndCheck(store, "second", createImport(2, "NW", 0));
      assertThat(source.findIds(store)).containsExactly("1");
      store.write(createAttach(2, "second"));
      assertThat(source.readValues(store, "region")).containsExactly("N", "NW");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE UNIQUE INDEX ON orders (region)                    | NE | false
          CREATE UNIQUE INDEX ON orders (total, upper(region))      | Ne | false
          CREATE UNIQUE INDEX ON orders (region) WHERE total > 0    | NE | false
          CREATE UNIQUE INDEX ON orders (region COLLATE caseless)   | Ne | false
          ALTER TABLE orders ADD EXCLUDE (region WITH =)            | NE | true
          """)
  void listsEqualUniqueValuesForChangesThatWouldCollide(
      String definition, String collidingRegion, boolean isExclusion) {
    source.execute(
        "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level1', deterministic = false); "
            + definition);
    try (Store store = source.openManaged("", directory)) {
      ConstraintValue first = getOnlyElement(store.checkChanges(List.of(createOrder(2, "NE", 10))));
      ConstraintValue colliding =
          getOnlyElement(store.checkChanges(List.of(createOrder(3, collidingRegion, 10))));
      ConstraintValue other = getOnlyElement(store.checkChanges(List.of(createOrder(3, "NW", 10))));
      assertThat(colliding.hash()).isEqualTo(first.hash());
      assertThat(colliding.holder()).isNotEqualTo(first.holder());
      assertThat(other.hash() == first.hash()).isEqualTo(isExclusion);
      RowChange newVersion = new RowChange(0, Row.of(1L, "N", 150L), Row.of(2L, "N", 150L));
      assertThat(
              store.checkChanges(
                  List.of(new DocumentChange(DocumentId.of(1), List.of(newVersion)))))
          .isEmpty();

      stageAndCheck(
          store,
          "import",
          List.of(
              new Document(
                  DocumentId.of(4), List.of(List.of(Row.of(null, "NE", 10L)), List.of()))));
      assertFails(
          () -> store.checkChanges(List.of(createOrder(3, collidingRegion, 10))),
          ErrorCode.INVALID_REQUEST,
          "an import in progress");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNIQUE (region)", "EXCLUDE (region WITH =)"})
  void refusesImportOfValueThatAnotherWriteHolds(String constraint) {
    source.execute("ALTER TABLE orders ADD CONSTRAINT one_per_region " + constraint);
    try (Store store = source.openManaged("", directory)) {
      List<ConstraintValue> reserved = store.checkChanges(List.of(createOrder(2, "NE", 10)));
      stage(store, "first", createImport(3, "NE", 10));
      assertFails(
          () -> store.checkImport("first", reserved),
          ErrorCode.INVALID_REQUEST,
          "a prepared amendment",
          "one_per_region");
      assertThat(store.checkImport("first", List.of())).isTrue();

      stageAndCheck(store, "repeated", createImport(3, "NE", 10));
      stageAndCheck(store, "unrelated", createImport(4, "NW", 10));
      assertFails(
          () -> stageAndCheck(store, "second", createImport(5, "NE", 10)),
          ErrorCode.INVALID_REQUEST,
          "one_per_region");
    }
  }

  @Test
  void listsConflictingValuesForAReferenceAndTheRemovalOfItsTarget() {
    source.execute(
        "ALTER TABLE lines ALTER n TYPE smallint, ADD CONSTRAINT related_order FOREIGN KEY (n) REFERENCES orders");
    try (Store store = source.openManaged("", directory)) {
      ConstraintValue reference =
          getOnlyElement(store.checkChanges(List.of(createOrder(2, "N", 10))));
      ConstraintValue removal = getOnlyElement(store.checkChanges(List.of(dropFirstOrder())));
      assertThat(store.checkChanges(List.of(createOrder(3, "N", 10)))).containsExactly(reference);
      assertThat(removal)
          .isNotEqualTo(reference)
          .isEqualTo(new ConstraintValue("related_order", reference.hash(), removal.holder()));

      stageAndCheck(
          store,
          "import",
          List.of(
              new Document(
                  DocumentId.of(4),
                  List.of(List.of(Row.of(null, "N", 10L)), List.of(Row.of(1L))))));
      assertFails(
          () -> store.checkChanges(List.of(dropFirstOrder())),
          ErrorCode.INVALID_REQUEST,
          "an import in progress");
      assertFails(
          () -> store.checkImport("import", List.of(removal)),
          ErrorCode.INVALID_REQUEST,
          "related_order");
    }
  }

  @Test
  void reservesNothingForForeignKeyWithinADocument() {
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.checkChanges(List.of(createOrder(2, "N", 10), dropFirstOrder()))).isEmpty();
      stage(store, "import", createImport(3, "N", 10));
      assertThat(store.checkImport("import", List.of())).isFalse();
    }
  }
}
