package io.docfed.mediator.query;

import com.google.common.hash.Hashing;
import io.docfed.mediator.operator.TupleOrder;
import io.docfed.model.expression.SqlValueCodec;
import io.docfed.model.io.ByteWriter;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A checksum of the set of rows before a cursor, which changes if a row crosses the cursor. Only a
 * row that shares the cursor's stable sort keys can do so, and only the last such run is summed.
 */
final class RowChecksum {
  private final RowKeys rowKeys;
  private final TupleOrder stableOrder;
  private final Predicate<@Nullable Object[]> isIncluded;
  private final ByteWriter encodedKey = new ByteWriter();
  private @Nullable Object @Nullable [] lastRun;
  private long value;

  /** The checksum ignores a tuple that fails isIncluded. */
  RowChecksum(RowKeys rowKeys, TupleOrder stableOrder, Predicate<@Nullable Object[]> isIncluded) {
    this.rowKeys = rowKeys;
    this.stableOrder = stableOrder;
    this.isIncluded = isIncluded;
  }

  /** Returns whether the first sort key can change, so that all rows form one run. */
  boolean coversAllRows() {
    return stableOrder.keys().isEmpty();
  }

  void addRow(@Nullable Object[] tuple) {
    if (isIncluded.test(tuple)) {
      encodedKey.setSize(0);
      SqlValueCodec.writeAll(encodedKey, rowKeys.extractKey(tuple));
      addHash(
          tuple,
          Hashing.farmHashFingerprint64()
              .hashBytes(encodedKey.getArray(), 0, encodedKey.size())
              .asLong());
    }
  }

  void addAll(RowChecksum other) {
    if (other.lastRun != null) {
      addHash(other.lastRun, other.value);
    }
  }

  private void addHash(@Nullable Object[] tuple, long hash) {
    int comparison = lastRun == null ? 1 : stableOrder.compare(tuple, lastRun);
    if (comparison > 0) {
      lastRun = Arrays.copyOf(tuple, stableOrder.keys().size());
      value = hash;
    } else if (comparison == 0) {
      value += hash;
    }
  }

  void clear() {
    lastRun = null;
    value = 0;
  }

  long getValue() {
    return value;
  }
}
