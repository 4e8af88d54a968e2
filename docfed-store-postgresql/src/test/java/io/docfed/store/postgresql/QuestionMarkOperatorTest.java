package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.change.UnmappedData;
import io.docfed.source.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The owner's expressions may have the operator ?, which JDBC takes for a parameter. */
class QuestionMarkOperatorTest extends ManagedFixture {
  @Test
  void readsSuchADefault() {
    source.execute(
        "ALTER TABLE orders DROP memo, ADD \"known?\" boolean DEFAULT '[\"?\"]'::jsonb ? '?'");
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.listAffectedData(dropFirstOrder(), Deadline.createUnlimited()))
          .map(UnmappedData::columnDefault)
          .containsExactly(new UnmappedData.ColumnDefault(0, "known?", "true"));
    }
  }

  @Test
  void reservesTheValuesOfSuchAnIndex() {
    source.execute("CREATE UNIQUE INDEX ON orders (total) WHERE '[\"new\"]'::jsonb ? memo");
    try (Store store = source.openManaged("", directory)) {
      assertThat(store.checkChanges(List.of(createOrder(2, "N", 10)))).hasSize(1);
    }
  }
}
