package io.docfed.store.embedded.segment;

import io.docfed.model.io.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One field of a table's rows. */
public sealed interface StoredColumn permits NumberColumn, StringColumn {
  boolean hasNulls();

  boolean isNull(int row);

  /** Returns the stored value. */
  @Nullable Object get(int row);

  /**
   * Returns the distinct non-null values of a text column, or null unless they are few and short.
   */
  default @Nullable List<String> findDistinctStrings() {
    return null;
  }

  /** Appends the value in the encoding of {@link RowCodec}. */
  void encode(int row, ByteWriter output);

  /** Adds the same encoding for each row of the batch. */
  void encodeBatch(WordBatch batch);

  /**
   * Returns the integer by which an index files a non-null row: the number, the dictionary code or
   * the hash.
   */
  long getIndexValue(int row);

  /** Sets target to the index values of count rows. */
  default void readIndexValues(int firstRow, int count, long[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = getIndexValue(firstRow + i);
    }
  }
}
