package io.docfed.source.store.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.model.value.Document;
import io.docfed.source.store.Store;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The read contract of {@link Store}, on documents that their owner wrote. The test of a read-only
 * store extends this class.
 */
public abstract class ReadOnlyConformanceSuite {
  /**
   * Puts the documents into the external system, and opens a store for the source over them. Each
   * header's {@code _version} is 0.
   */
  protected abstract Store openStore(Schema schema, Source source, List<Document> documents);

  @ParameterizedTest
  @CsvSource({"1, false, 0 1 2", "2, true, 0 1 2", "3, false, 1 2"})
  public void answersLikeTheReference(long seed, boolean textIds, String fragmentIndexes) {
    Schema schema = TestCatalog.createSchema(textIds ? DataType.VARCHAR : DataType.BIGINT);
    Source source =
        makeReadOnly(
            TestCatalog.createSource(
                schema,
                Arrays.stream(fragmentIndexes.split(" "))
                    .map(Integer::parseInt)
                    .map(schema::getFragment)
                    .toList()),
            List.of());
    assertThat(checkSource(schema, source, source, seed)).isPositive();
  }

  @Test
  public void readsOnlyWhatTheViewSelects() {
    Schema schema = TestCatalog.createSchema(DataType.BIGINT);
    Source whole = TestCatalog.createSource(schema, schema.fragments());
    Source source =
        makeReadOnly(
            whole,
            List.of(
                FieldFilter.In.of(schema.getHeader().getField("region"), "value-0", "value-2"),
                FieldFilter.In.of(schema.getCollection("tags").getField("active"), 1L)));
    assertThat(checkSource(schema, whole, source, 4)).isBetween(50L, 200L);
  }

  /** Returns how many documents the source holds. */
  private long checkSource(Schema schema, Source whole, Source source, long seed) {
    RandomDocuments random = new RandomDocuments(schema, whole, new Random(seed), 400, 3000);
    ReferenceStore reference = new ReferenceStore(schema);
    List<Document> documents =
        IntStream.range(0, random.getIdCount())
            .filter(number -> number % 5 != 1)
            .mapToObj(number -> RandomStoreWorkload.withVersion(random.nextDocument(number), 0L))
            .toList();
    documents.stream()
        .map(source::select)
        .filter(document -> !document.isEmpty())
        .forEach(reference::attach);
    try (Store store = openStore(schema, source, documents)) {
      RandomStoreWorkload workload = new RandomStoreWorkload(random, reference);
      workload.checkContent(store);
      workload.checkSubqueries(store, 40);
      return store.count(Selection.of(), RandomStoreWorkload.LATEST);
    }
  }

  private static Source makeReadOnly(Source source, List<FieldFilter> selection) {
    List<FragmentView> views =
        source.views().stream()
            .map(
                view ->
                    new FragmentView(
                        view.fragment(),
                        view.fields(),
                        selection.stream()
                            .filter(filter -> view.fields().contains(filter.field()))
                            .toList()))
            .toList();
    return new Source(source.name(), views, source.capabilities(), true, 1, 1, source.store());
  }
}
