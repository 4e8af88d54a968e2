package io.docfed.store.mongodb;

import static io.docfed.source.store.conformance.RandomStoreWorkload.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.mapping.StoredValueException;
import io.docfed.source.store.Store;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The client's row filter may hide the document whose nested collection is invalid. */
class InvalidArrayTest extends PaymentsFixture {
  @Test
  void redactsTheIdOfTheDocument() {
    Federation federation =
        FederationLoader.parse(
            """
            document: invoices
            identity: {id: BIGINT}
            fields: {region: VARCHAR}
            collections: {items: {n: INTEGER}}
            sources:
              port: {view: 'SELECT id, region FROM invoices'}
              tested: {view: 'SELECT id, items FROM invoices', read_only: true}
            """);
    Fragment items = federation.getSchema().getCollection("items");
    Subquery.Fetch fetch =
        new Subquery.Fetch(
            IdList.of(DocumentId.of(987654)),
            List.of(RowProjection.of(items, items.fields())),
            null,
            1000);
    insert("{id: 1, items: [{n: 1}]}");
    try (Store store =
        server.openStore(
            federation.getSchema(),
            federation.findSource("tested"),
            database,
            Map.of("collection", "payments"))) {
      insert("{id: 987654, items: {n: 1}}");
      assertThatThrownBy(() -> store.fetch(fetch, LATEST))
          .hasMessageContaining("987654")
          .isInstanceOfSatisfying(
              StoredValueException.class,
              e ->
                  assertThat(e.redact("the log").getMessage())
                      .contains("items is not an array of documents")
                      .doesNotContain("987654"));
    }
  }
}
