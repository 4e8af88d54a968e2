package io.docfed.store.embedded.search;

import io.docfed.model.subquery.Column;
import java.math.BigInteger;

/** A sum of longs that cannot overflow: low + carries * 2^64. */
final class WideSum {
  private long low;
  private long carries;
  private boolean empty = true;

  void add(long value) {
    long sum = low + value;
    if (((low ^ sum) & (value ^ sum)) < 0) {
      carries += value < 0 ? -1 : 1;
    }
    low = sum;
    empty = false;
  }

  void subtract(long value) {
    add(~value);
    add(1);
  }

  void writeTo(Column output, int index) {
    if (empty) {
      output.set(index, null);
    } else if (carries != 0) {
      output.set(
          index, BigInteger.valueOf(carries).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)));
    } else {
      output.setLong(index, low);
    }
  }
}
