package io.docfed.model.id;

import java.nio.LongBuffer;

/**
 * Merges ranges of strictly ascending arrays. The loops have no branch that depends on the values,
 * because interleaved ids would mispredict every other one.
 */
final class SortedLongs {
  private SortedLongs() {}

  static LongBuffer union(
      long[] left, int leftOffset, int leftSize, long[] right, int rightOffset, int rightSize) {
    long[] result = new long[leftSize + rightSize];
    int leftIndex = leftOffset;
    int rightIndex = rightOffset;
    int leftEnd = leftOffset + leftSize;
    int rightEnd = rightOffset + rightSize;
    int size = 0;
    while (leftIndex < leftEnd && rightIndex < rightEnd) {
      long leftValue = left[leftIndex];
      long rightValue = right[rightIndex];
      int isLeftSmaller = isLess(leftValue, rightValue);
      result[size++] = rightValue + ((leftValue - rightValue) & -isLeftSmaller);
      leftIndex += 1 - isLess(rightValue, leftValue);
      rightIndex += 1 - isLeftSmaller;
    }
    System.arraycopy(left, leftIndex, result, size, leftEnd - leftIndex);
    size += leftEnd - leftIndex;
    System.arraycopy(right, rightIndex, result, size, rightEnd - rightIndex);
    return LongBuffer.wrap(result, 0, size + rightEnd - rightIndex);
  }

  /** Returns the left values that are among the right ones if keepMembers, else the others. */
  static LongBuffer selectByMembership(
      long[] left,
      int leftOffset,
      int leftSize,
      long[] right,
      int rightOffset,
      int rightSize,
      boolean keepMembers) {
    long[] result = new long[leftSize];
    int leftIndex = leftOffset;
    int rightIndex = rightOffset;
    int leftEnd = leftOffset + leftSize;
    int rightEnd = rightOffset + rightSize;
    int size = 0;
    while (leftIndex < leftEnd && rightIndex < rightEnd) {
      long leftValue = left[leftIndex];
      long rightValue = right[rightIndex];
      int isLeftSmaller = isLess(leftValue, rightValue);
      int isRightSmaller = isLess(rightValue, leftValue);
      result[size] = leftValue;
      size += keepMembers ? 1 - isLeftSmaller - isRightSmaller : isLeftSmaller;
      leftIndex += 1 - isRightSmaller;
      rightIndex += 1 - isLeftSmaller;
    }
    if (!keepMembers) {
      System.arraycopy(left, leftIndex, result, size, leftEnd - leftIndex);
      size += leftEnd - leftIndex;
    }
    return LongBuffer.wrap(result, 0, size);
  }

  /** Returns 1 or 0, also if the difference overflows. */
  private static int isLess(long left, long right) {
    long difference = left - right;
    return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >>> 63);
  }
}
