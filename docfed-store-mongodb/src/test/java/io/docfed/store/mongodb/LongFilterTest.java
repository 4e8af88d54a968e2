package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters that exceed MongoDB's limits on a pattern and on a command. */
class LongFilterTest extends PaymentsFixture {
  private final Federation federation =
      FederationLoader.parse(
          """
          {document: payments, identity: {id: BIGINT}, fields: {name: VARCHAR},
           sources: {tested: {view: 'SELECT * FROM payments', read_only: true}}}""");
  private final Field name = federation.getSchema().getHeader().getField("name");

  @ParameterizedTest
  @ValueSource(strings = {"a", ".", "\ud83d\ude00", "a\ud83d\ude00"})
  void findsALongPrefix(String unit) {
    String prefix = unit.repeat(40_000);
    assertThat(
            countMatches(new FieldFilter.Prefix(name, prefix), prefix + "x", unit.repeat(39_999)))
        .isEqualTo(1);
  }

  @Test
  void findsAListOfValuesThatExceedsACommand() {
    String value = "\u20ac".repeat(3 << 20);
    assertThat(countMatches(FieldFilter.In.of(name, value, value + "x", "a"), "a", "b"))
        .isEqualTo(1);
  }

  private long countMatches(FieldFilter filter, String... storedNames) {
    for (int id = 0; id < storedNames.length; id++) {
      payments.insertOne(
          BsonDocument.parse("{id: %d}".formatted(id))
              .append("name", new BsonString(storedNames[id])));
    }
    try (Store store =
        server.openStore(
            federation.getSchema(), federation.getSources().getFirst(), database, Map.of())) {
      return store.count(
          Selection.of(new Atom(federation.getSchema().getHeader(), List.of(filter))), LATEST);
    }
  }
}
