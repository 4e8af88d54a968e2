package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteReader;

/**
 * Sees a column's {@link RowCodec} values twice: first to choose an encoding, then to write them.
 */
sealed interface ColumnBuilder permits NumberColumnBuilder, StringColumnBuilder {
  void analyze(ByteReader input);

  SegmentLayout.ColumnLayout getLayout();

  void beginWrite(StoredColumn column);

  void write(int row, ByteReader input);
}
