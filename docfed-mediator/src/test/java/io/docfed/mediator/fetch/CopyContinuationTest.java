package io.docfed.mediator.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CopyContinuationTest {
  private static final Fragment ITEMS =
      Schema.builder("orders", "id", DataType.BIGINT)
          .beginCollection("items")
          .addField("number", DataType.BIGINT, false)
          .build()
          .getCollection("items");
  private static final RowProjection PROJECTION = RowProjection.of(ITEMS, ITEMS.fields());
  private static final List<Row> ROWS = LongStream.range(0, 10).mapToObj(Row::of).toList();

  /** A view that covers the document for one fetch. */
  private static final class FailingCopy implements RowCopies.Copy {
    private boolean isCovered = true;

    @Override
    public Source getSource() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Supplier<RowCopies.Rows> startFetch(Subquery.Fetch fetch) {
      if (!isCovered) {
        return () -> new RowCopies.Rows(List.of(), fetch.ids());
      }
      isCovered = false;
      FetchResult.Builder result = new FetchResult.Builder(fetch);
      result.addDocument(fetch.ids().getFirst());
      result.addBlock(PROJECTION, ROWS);
      return () -> new RowCopies.Rows(List.of(result.build()), IdList.EMPTY);
    }
  }

  @Test
  void continuesInTheSourcesAfterTheViewsLastRow() {
    Function<Subquery.Fetch, FetchResult> reader =
        new CopyContinuation(new FailingCopy(), ROWS::iterator).openReader();
    List<Row> rows = new ArrayList<>();

    FetchResult chunk;
    do {
      chunk =
          reader.apply(
              new Subquery.Fetch(
                  IdList.of(DocumentId.of(1)),
                  List.of(PROJECTION),
                  rows.isEmpty() ? null : rows.getLast().getKey(),
                  3));
      rows.addAll(chunk.readRows(0, 0, PROJECTION));
    } while (chunk.getTotalCount(0, 0) > chunk.getRowCount(0, 0));

    assertThat(rows).isEqualTo(ROWS);
  }
}
