package io.docfed.store.postgresql;

import static io.docfed.store.postgresql.TestSource.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Selection;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.store.Store;
import org.junit.jupiter.api.Test;

/** An error of a database view may quote a value that the client is not allowed to see. */
class ViewErrorTest extends ReadOnlyFixture {
  private final TestSource source =
      new TestSource(
          SERVER,
          """
          CREATE TABLE legacy (id integer PRIMARY KEY, total text);
          CREATE VIEW orders AS SELECT id, total::integer AS total FROM legacy;
          INSERT INTO legacy VALUES (1, '3')""",
          "identity: {id: BIGINT}, fields: {total: INTEGER}",
          "SELECT id, total FROM orders");

  @Test
  void redactsTheValueOfAFailedCast() {
    Selection selection =
        Selection.of(Atom.of(source.schema.getHeader(), source.createRange("total", "3", "3")));
    try (Store store = source.openReadOnly("")) {
      source.execute("INSERT INTO legacy VALUES (2, 'secret')");
      assertThatThrownBy(() -> store.count(selection, LATEST))
          .hasMessageContaining("secret")
          .isInstanceOfSatisfying(
              StoredValueException.class,
              e ->
                  assertThat(e.redact("the log").getMessage())
                      .contains("22P02")
                      .doesNotContain("secret"));
      source.execute("DELETE FROM legacy WHERE id = 2");
      assertThat(store.count(selection, LATEST)).isEqualTo(1);
    }
  }
}
