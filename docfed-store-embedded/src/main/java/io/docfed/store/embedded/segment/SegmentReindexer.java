package io.docfed.store.embedded.segment;

import io.docfed.model.catalog.FragmentView;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FieldFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * Writes a copy of a segment with the indexes of the current configuration. All other sections are
 * copied as bytes, so the documents keep their ordinals and need no spool.
 */
public final class SegmentReindexer {
  private static final int COPY_BYTES = 64 << 10;

  private final StoreSchema schema;
  private final Segment segment;
  private final SegmentLayout layout;

  public SegmentReindexer(StoreSchema schema, Segment segment) {
    this.schema = schema;
    this.segment = segment;
    layout = segment.getLayout();
  }

  /** Returns whether the segment's configuration is outdated, but its columns still suit. */
  public boolean isApplicable() {
    return !layout.configuration().equals(schema.getConfiguration())
        && layout.tables().stream()
            .allMatch(
                table ->
                    !hasDroppedPart(table)
                        && getView(table).fields().stream()
                            .allMatch(field -> hasCompatibleColumn(table, field)));
  }

  /** Must run within {@link ReadValidator#runRead}. */
  public void writeCopy(Path path, long maxHeapBytes, boolean durable) throws IOException {
    SegmentLayout newLayout =
        new SegmentLayout(
            schema.getConfiguration(),
            layout.fill(),
            layout.documentCount(),
            layout.numericIds(),
            layout.textIds(),
            layout.importPositions(),
            layout.tables().stream().map(table -> planTable(table, maxHeapBytes)).toList());
    SegmentFile.write(
        path,
        schema.schema(),
        newLayout,
        durable,
        data -> {
          long sourceOffset = 0;
          long targetOffset = 0;
          for (SegmentLayout.TableLayout tableLayout : layout.tables()) {
            Table source = getTable(tableLayout);
            Table target = Objects.requireNonNull(data.tables()[tableLayout.fragmentIndex()]);
            copyBytes(sourceOffset, source.getIndexesStart(), data.memory(), targetOffset);
            sourceOffset = source.getIndexesEnd();
            targetOffset = target.getIndexesEnd();
            target.buildIndexes();
          }
          copyBytes(sourceOffset, segment.getData().byteCount(), data.memory(), targetOffset);
        });
  }

  /** Only a merge discards such values. */
  private boolean hasDroppedPart(SegmentLayout.TableLayout table) {
    Fragment fragment = schema.schema().findFragment(table.fragmentIndex());
    return fragment == null
        || table.columns().stream()
            .anyMatch(column -> fragment.findField(column.fieldIndex()) == null);
  }

  private boolean hasCompatibleColumn(SegmentLayout.TableLayout table, Field field) {
    return table.columns().stream()
        .filter(column -> column.fieldIndex() == field.index())
        .anyMatch(
            column ->
                switch (column) {
                  case SegmentLayout.Numbers numbers ->
                      (numbers.hasZoneMap() || !schema.needsZoneMap(field))
                          && (getTable(table).hasStoredSum(field)
                              || numbers.hasNulls()
                              || !schema.needsStoredSum(field));
                  case SegmentLayout.Dictionary _ -> true;
                  case SegmentLayout.Text _ -> !schema.supports(field, FieldFilter.Operator.PREFIX);
                });
  }

  private SegmentLayout.TableLayout planTable(SegmentLayout.TableLayout table, long maxHeapBytes) {
    List<List<SegmentLayout.IndexPart>> indexes =
        new IndexPlanner(
                schema,
                getView(table),
                table.columns(),
                table.rowCount(),
                layout.documentCount(),
                maxHeapBytes)
            .planIndexes(field -> isClustered(getTable(table), field));
    return new SegmentLayout.TableLayout(
        table.fragmentIndex(),
        table.rowCount(),
        table.oneRowPerDocument(),
        table.maxOrdinalDelta(),
        table.columns(),
        indexes,
        table.sums(),
        IndexPlanner.planTextIndexes(schema, getView(table), table.rowCount()));
  }

  private static boolean isClustered(Table table, Field field) {
    OrderSample sample = new OrderSample();
    int stride = Math.ceilDiv(table.getRowCount(), OrderSample.CAPACITY);
    for (long row = 0; row < table.getRowCount(); row += stride) {
      if (table.getColumn(field).get((int) row) instanceof Long value) {
        sample.add(value);
      }
    }
    return sample.isClustered();
  }

  private void copyBytes(long start, long end, Memory target, long targetOffset) {
    ByteWriter buffer = new ByteWriter();
    for (long offset = start; offset < end; offset += COPY_BYTES) {
      buffer.setSize(0);
      segment.getData().memory().appendTo(buffer, offset, (int) Math.min(COPY_BYTES, end - offset));
      target.putBytes(targetOffset + offset - start, buffer.getArray(), 0, buffer.size());
      SegmentRead.getCurrent().validateIfLarge();
    }
  }

  private FragmentView getView(SegmentLayout.TableLayout table) {
    return schema.source().getView(schema.schema().getFragment(table.fragmentIndex()));
  }

  private Table getTable(SegmentLayout.TableLayout table) {
    return Objects.requireNonNull(segment.findTable(table.fragmentIndex()));
  }
}
