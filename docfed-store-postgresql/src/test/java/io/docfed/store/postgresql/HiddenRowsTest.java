package io.docfed.store.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A managed partition's items without a header. */
class HiddenRowsTest extends ManagedFixture {
  @Test
  void partitionShowsItemsWithoutAHeaderOnlyOnRequest() {
    source.execute(
        "ALTER TABLE lines DROP CONSTRAINT lines_id_fkey; INSERT INTO lines VALUES (2, 1)");
    Fragment lines = source.schema.getCollection("lines");
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(2)),
            List.of(RowProjection.of(lines, lines.fields())),
            null,
            1 << 20);
    try (Store store = source.openManaged("", directory)) {
      assertThat(source.findIds(store, Selection.of(Atom.of(lines)))).containsExactly("1");
      assertThat(store.fetch(fetch, TestSource.LATEST).getIds()).isEmpty();

      assertThat(store.count(Selection.of(), TestSource.LATEST.withHiddenRows())).isEqualTo(2);
      assertThat(store.fetch(fetch, TestSource.LATEST.withHiddenRows()).getIds()).hasSize(1);
    }
  }
}
