package io.docfed.store.embedded.segment;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.io.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sees one view's rows twice: first to choose the layout, then to write them. */
final class TableBuilder {

  private final FragmentView view;
  private final StoreSchema schema;
  private final long maxHeapBytes;
  private final ColumnBuilder[] columns;
  private int rowCount;
  private boolean oneRowPerDocument = true;
  private int blockOrdinal;
  private int maxOrdinalDelta;
  private int writtenRowCount;
  private @Nullable Table table;

  /**
   * @param maxHeapBytes bounds each dictionary, and the counters of each index
   */
  TableBuilder(FragmentView view, StoreSchema schema, long maxHeapBytes) {
    this.view = view;
    this.schema = schema;
    this.maxHeapBytes = maxHeapBytes;
    columns =
        view.fields().stream()
            .map(
                field ->
                    field.type().isStoredAsText()
                        ? new StringColumnBuilder(field, schema, maxHeapBytes)
                        : new NumberColumnBuilder(field, schema))
            .toArray(ColumnBuilder[]::new);
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  void analyzeRow(int ordinal, ByteReader input) {
    if (rowCount % (1 << Table.BLOCK_BITS) == 0) {
      blockOrdinal = ordinal;
    }
    maxOrdinalDelta = Math.max(maxOrdinalDelta, ordinal - blockOrdinal);
    rowCount = Math.incrementExact(rowCount);
    for (ColumnBuilder column : columns) {
      column.analyze(input);
    }
  }

  void endAnalyzedDocument(int ordinal) {
    oneRowPerDocument &= rowCount == ordinal + 1;
    for (ColumnBuilder column : columns) {
      if (column instanceof NumberColumnBuilder numbers) {
        numbers.endDocument();
      }
    }
  }

  SegmentLayout.TableLayout getLayout(int documentCount) {
    List<SegmentLayout.Sum> sums = new ArrayList<>();
    for (ColumnBuilder column : columns) {
      SegmentLayout.Sum sum =
          column instanceof NumberColumnBuilder numbers ? numbers.getSumLayout() : null;
      if (sum != null) {
        sums.add(sum);
      }
    }
    List<SegmentLayout.ColumnLayout> layouts =
        Arrays.stream(columns).map(ColumnBuilder::getLayout).toList();
    return new SegmentLayout.TableLayout(
        view.fragment().index(),
        rowCount,
        oneRowPerDocument,
        oneRowPerDocument || maxOrdinalDelta <= Table.MAX_SEARCHED_ORDINAL_DELTA
            ? 0
            : maxOrdinalDelta,
        layouts,
        new IndexPlanner(schema, view, layouts, rowCount, documentCount, maxHeapBytes)
            .planIndexes(
                field ->
                    ((NumberColumnBuilder) columns[view.fields().indexOf(field)]).isClustered()),
        sums,
        IndexPlanner.planTextIndexes(schema, view, rowCount));
  }

  void beginWrite(SegmentData data) {
    table = data.tables()[view.fragment().index()];
    for (int i = 0; table != null && i < columns.length; i++) {
      columns[i].beginWrite(table.getColumn(view.fields().get(i)));
    }
  }

  void writeRow(int ordinal, ByteReader input) {
    int row = writtenRowCount++;
    Objects.requireNonNull(table).setOrdinal(row, ordinal);
    for (ColumnBuilder column : columns) {
      column.write(row, input);
    }
  }

  void endWrittenDocument(int ordinal) {
    if (table != null) {
      table.setEndRow(ordinal, writtenRowCount);
    }
  }
}
