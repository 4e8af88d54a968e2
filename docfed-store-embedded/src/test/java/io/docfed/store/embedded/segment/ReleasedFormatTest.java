package io.docfed.store.embedded.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The file was written by release 0.1, with a composite index on state and amount. */
class ReleasedFormatTest {
  private static final int ROW_COUNT = 1200;

  static final Schema SCHEMA =
      Schema.builder("invoices", "invoice_id", DataType.BIGINT)
          .beginCollection("payments")
          .addField("number", DataType.INTEGER, false)
          .addField("state", DataType.VARCHAR, false)
          .addField("amount", DataType.BIGINT, false)
          .build();
  private final Fragment payments = SCHEMA.getCollection("payments");

  @Test
  void readsEveryRowAndUsesTheStoredIndexes() throws Exception {
    Path file = getSegmentPath();
    ReadValidator validator = new ReadValidator(file);
    Segment segment = Segment.open(file, SCHEMA, Segment.Attachment.NONE, validator);
    validator.runRead(
        () -> {
          checkRows(segment);
          return segment;
        });
    segment.release();
  }

  private void checkRows(Segment segment) {
    Table table = Objects.requireNonNull(segment.findTable(payments.index()));
    List<FieldFilter> filters =
        List.of(
            FieldFilter.In.of(payments.getField("state"), "state-2"),
            new FieldFilter.Range(payments.getField("amount"), 9000, Long.MAX_VALUE));
    RowMatcher matcher =
        new RowMatcher(table, filters.stream().map(PreparedFilter::of).toList(), new Prefetcher());
    List<Integer> found = new ArrayList<>();

    matcher.forEachMatch(0, ROW_COUNT, found::add);

    assertThat(found)
        .isEqualTo(
            IntStream.range(0, ROW_COUNT)
                .filter(row -> FieldFilter.matchesAll(filters, createRow(row)))
                .boxed()
                .toList());
    assertThat(matcher.estimateMatchCount(ROW_COUNT)).isLessThan(2.0 * found.size());
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(table.readRow(row)).isEqualTo(createRow(row));
      assertThat(segment.getIds().get(table.getOrdinal(row)))
          .isEqualTo(DocumentId.of(7L * (row - row % 3)));
    }
  }

  static Path getSegmentPath() throws URISyntaxException {
    return Path.of(ReleasedFormatTest.class.getResource("release-0.1.segment").toURI());
  }

  private static Row createRow(long row) {
    return Row.of(row % 3, "state-" + row % 5, row * 7919 % 10_007);
  }
}
