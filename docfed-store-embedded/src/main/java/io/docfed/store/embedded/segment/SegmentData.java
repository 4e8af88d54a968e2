package io.docfed.store.embedded.segment;

import io.docfed.model.schema.Schema;
import org.jspecify.annotations.Nullable;

/** The structures of a segment, over its bytes. */
record SegmentData(
    Memory memory,
    long byteCount,
    IdIndex ids,
    PackedArray importPositions,
    @Nullable Table[] tables) {
  /**
   * @param importPosition is added to each document's import position, and replaces a {@code
   *     _version} of 0
   */
  static SegmentData allocate(
      Schema schema, SegmentLayout layout, long importPosition, SectionAllocator sections) {
    int count = layout.documentCount();
    IdIndex ids =
        layout.textIds() == null
            ? new IdIndex.Numeric(count, layout.numericIds(), sections)
            : new IdIndex.Text(layout.textIds(), sections);
    PackedArray importPositions =
        sections.allocateArray(
            count,
            layout.importPositions().min() + importPosition,
            layout.importPositions().max() + importPosition);
    @Nullable Table[] tables = new Table[schema.fragmentIndexCount()];
    for (SegmentLayout.TableLayout table : layout.tables()) {
      tables[table.fragmentIndex()] =
          new Table(
              schema.getFragment(table.fragmentIndex()), table, count, importPosition, sections);
    }
    return new SegmentData(
        sections.getMemory(), sections.getByteCount(), ids, importPositions, tables);
  }
}
