package io.docfed.store.embedded.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the postings that a conjunction reads, on a source with no composite index. */
class DerivedIndexTest {
  private static final int ROW_COUNT = 200_000;
  private static final Set<FieldFilter.Operator> EQUALITY = Set.of(FieldFilter.Operator.EQUALITY);

  private final Schema schema =
      Schema.builder("invoices", "invoice_id", DataType.BIGINT)
          .addField("state", DataType.VARCHAR, false)
          .addField("kind", DataType.VARCHAR, false)
          .addField("country", DataType.VARCHAR, false)
          .addField("product", DataType.VARCHAR, false)
          .addField("amount", DataType.BIGINT, false)
          .addField("issued", DataType.BIGINT, false)
          .build();
  private final Field state = schema.getHeader().getField("state");
  private final Field kind = schema.getHeader().getField("kind");
  private final Field country = schema.getHeader().getField("country");
  private final Field product = schema.getHeader().getField("product");
  private final Field amount = schema.getHeader().getField("amount");
  private final Field issued = schema.getHeader().getField("issued");
  private final List<Row> rows = new ArrayList<>();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsFewMorePostingsThanMatches(boolean isReindexed) throws IOException {
    ReadValidator validator = new ReadValidator(directory);
    Segment segment =
        Segment.open(
            writeSegment(createStoreSchema(!isReindexed)),
            schema,
            Segment.Attachment.NONE,
            validator);
    if (isReindexed) {
      SegmentReindexer reindexer = new SegmentReindexer(createStoreSchema(true), segment);
      assertThat(reindexer.isApplicable()).isTrue();
      Path copy = directory.resolve("copy");
      validator.runRead(
          () -> {
            reindexer.writeCopy(copy, 1 << 24, false);
            return copy;
          });
      segment.release();
      segment = Segment.open(copy, schema, Segment.Attachment.NONE, validator);
    }
    Table table = Objects.requireNonNull(segment.findTable(Schema.HEADER_INDEX));
    FieldFilter open = FieldFilter.In.of(state, "state-0");
    FieldFilter firstCountry = FieldFilter.In.of(country, "country-0");
    FieldFilter large = new FieldFilter.Range(amount, 999_000, Long.MAX_VALUE);
    validator.runRead(
        () -> {
          checkFilters(table, open, FieldFilter.In.of(kind, "kind-1"), large);
          checkFilters(table, open, large);
          checkFilters(table, large);
          checkFilters(table, firstCountry, new FieldFilter.Range(amount, 0, 20_000));
          checkFilters(table, new FieldFilter.Range(amount, 500_000, 501_000));
          checkFilters(table, open, FieldFilter.In.of(kind, "kind-1"), firstCountry);
          checkFilters(table, firstCountry, new FieldFilter.Prefix(product, "12"));
          checkFilters(table, firstCountry, new FieldFilter.Range(issued, 20_000, 170_000));
          return table;
        });
    segment.release();
  }

  @Test
  void buildsOnlyTheDeclaredIndexesOnRequest() throws IOException {
    StoreConfig config =
        new StoreConfig(
            StoreConfig.EMBEDDED_TYPE,
            List.of(List.of(amount), List.of(issued), List.of(state, kind, amount)),
            List.of(),
            Map.of(StoreConfig.DERIVE_INDEXES, false));
    ReadValidator validator = new ReadValidator(directory);
    Segment segment =
        Segment.open(
            writeSegment(createStoreSchema(true, config)),
            schema,
            Segment.Attachment.NONE,
            validator);
    Table table = Objects.requireNonNull(segment.findTable(Schema.HEADER_INDEX));

    // The zone map serves issued, which follows the identity.
    assertThat(table.getIndexes()).hasSize(2);
    validator.runRead(
        () -> {
          checkFilters(table, new FieldFilter.Range(amount, 500_000, 501_000));
          checkFilters(table, FieldFilter.In.of(state, "state-0"));
          checkFilters(
              table,
              FieldFilter.In.of(kind, "kind-1"),
              new FieldFilter.Range(amount, 999_000, Long.MAX_VALUE));
          return table;
        });
    segment.release();
  }

  private void checkFilters(Table table, FieldFilter... filters) {
    RowMatcher matcher =
        new RowMatcher(
            table, Stream.of(filters).map(PreparedFilter::of).toList(), new Prefetcher());
    int[] expected =
        IntStream.range(0, ROW_COUNT)
            .filter(row -> FieldFilter.matchesAll(List.of(filters), rows.get(row)))
            .toArray();
    IntArrayList found = new IntArrayList();
    matcher.forEachMatch(0, ROW_COUNT, found::add);

    assertThat(found.toIntArray()).isNotEmpty().isEqualTo(expected);
    int[] boundRows = IntStream.range(0, ROW_COUNT).filter(row -> row % 3 > 0).toArray();
    int matchCount = matcher.filterByPostings(boundRows, boundRows.length);
    assertThat(Arrays.copyOf(boundRows, matchCount))
        .isEqualTo(IntStream.of(expected).filter(row -> row % 3 > 0).toArray());
    assertThat(matcher.estimateMatchCount(ROW_COUNT))
        .as("the postings of %s", List.of(filters))
        .isLessThan(3.0 * expected.length + 300);
  }

  /** Without the scan capability and without binding fields, a segment has no index. */
  private StoreSchema createStoreSchema(boolean scan) {
    return createStoreSchema(scan, StoreConfig.EMBEDDED);
  }

  private StoreSchema createStoreSchema(boolean scan, StoreConfig config) {
    Map<Field, Set<FieldFilter.Operator>> filters =
        Map.of(
            state,
            EQUALITY,
            kind,
            EQUALITY,
            country,
            EQUALITY,
            product,
            Set.of(FieldFilter.Operator.PREFIX),
            issued,
            Set.of(FieldFilter.Operator.RANGE),
            amount,
            Set.of(FieldFilter.Operator.RANGE));
    return new StoreSchema(
        schema,
        new Source(
            "tested",
            List.of(FragmentView.of(schema.getHeader())),
            new Capabilities(filters, Set.of(), false, false, false, 1000, scan, Set.of()),
            false,
            1,
            1,
            config));
  }

  private Path writeSegment(StoreSchema storeSchema) throws IOException {
    Random random = new Random(1);
    SegmentWriter.Limits limits = new SegmentWriter.Limits(1 << 20, 1 << 30, 1 << 26);
    try (SegmentWriter writer = new SegmentWriter(directory, storeSchema, limits, false)) {
      for (int id = 0; id < ROW_COUNT; id++) {
        rows.add(
            Row.of(
                0L,
                "state-" + random.nextInt(4),
                "kind-" + random.nextInt(3),
                "country-" + random.nextInt(50),
                String.valueOf(random.nextInt(1000, 2000)),
                random.nextLong(1_000_000),
                id + random.nextLong(3000)));
        writer.beginDocument(DocumentId.of(id), 0);
        RowCodec.write(writer.beginRow(0), schema.getHeader().fields(), rows.getLast());
        writer.endDocument();
      }
      return writer.finish().getFirst();
    }
  }
}
