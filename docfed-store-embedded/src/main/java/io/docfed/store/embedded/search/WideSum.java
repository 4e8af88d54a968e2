package io.docfed.store.embedded.search;

import io.docfed.model.subquery.Column;
import java.math.BigInteger;

/** A sum of longs that cannot overflow: low + carries * 2^64. */
final class WideSum {
  private long lowBits;
  private long carryCount;
  private boolean empty = true;

  void add(long value) {
    long sum = lowBits + value;
    if (((lowBits ^ sum) & (value ^ sum)) < 0) {
      carryCount += value < 0 ? -1 : 1;
    }
    lowBits = sum;
    empty = false;
  }

  void subtract(long value) {
    add(~value);
    add(1);
  }

  void writeTo(Column output, int index) {
    if (empty) {
      output.set(index, null);
    } else if (carryCount != 0) {
      output.set(
          index,
          BigInteger.valueOf(carryCount).shiftLeft(Long.SIZE).add(BigInteger.valueOf(lowBits)));
    } else {
      output.setLong(index, lowBits);
    }
  }
}
