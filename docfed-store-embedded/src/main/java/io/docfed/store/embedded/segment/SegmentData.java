package io.docfed.store.embedded.segment;

import static com.google.common.base.Preconditions.checkArgument;

import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import org.jspecify.annotations.Nullable;

/** The structures of a segment, over its bytes. */
record SegmentData(
    Memory memory,
    long byteCount,
    IdIndex ids,
    PackedArray importPositions,
    @Nullable Table[] tables) {
  static SegmentData allocate(
      Schema schema,
      SegmentLayout layout,
      Segment.Attachment attachment,
      SectionAllocator sections) {

    int count = layout.documentCount();
    IdIndex ids =
        layout.textIds() == null
            ? new IdIndex.Numeric(count, layout.numericIds(), sections)
            : new IdIndex.Text(layout.textIds(), sections);
    PackedArray importPositions =
        sections.allocateArray(
            count,
            layout.importPositions().min() + attachment.position(),
            layout.importPositions().max() + attachment.position());
    @Nullable Table[] tables = new Table[schema.fragmentIndexCount()];
    for (SegmentLayout.TableLayout table : layout.tables()) {
      Fragment fragment = schema.findFragment(table.fragmentIndex());
      checkArgument(
          fragment != null || schema.isDropped(table.fragmentIndex()),
          "%s has no fragment %s",
          schema.name(),
          table.fragmentIndex());
      // The sections of a dropped collection still determine the offsets of the later ones.
      Table allocated = new Table(fragment, table, count, attachment.version(), sections);
      tables[table.fragmentIndex()] = fragment == null ? null : allocated;
    }
    return new SegmentData(
        sections.getMemory(), sections.getByteCount(), ids, importPositions, tables);
  }
}
