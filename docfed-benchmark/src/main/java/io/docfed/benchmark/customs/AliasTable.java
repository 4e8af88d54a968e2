package io.docfed.benchmark.customs;

/** Samples an index with given weights from 64 random bits in constant time (Walker's method). */
public final class AliasTable {
  /**
   * For each index: the 32-bit acceptance threshold in the high half, the alias in the low half.
   */
  private final long[] entries;

  public AliasTable(double... weights) {
    int size = weights.length;
    double totalWeight = 0;
    for (double weight : weights) {
      totalWeight += weight;
    }
    double[] scaledWeights = new double[size];
    int[] underfull = new int[size];
    int[] overfull = new int[size];
    int underfullCount = 0;
    int overfullCount = 0;
    entries = new long[size];
    for (int index = 0; index < size; index++) {
      entries[index] = index;
      scaledWeights[index] = weights[index] * size / totalWeight;
      if (scaledWeights[index] < 1) {
        underfull[underfullCount++] = index;
      } else {
        overfull[overfullCount++] = index;
      }
    }
    while (underfullCount > 0 && overfullCount > 0) {
      int index = underfull[--underfullCount];
      int alias = overfull[overfullCount - 1];
      entries[index] = ((long) (scaledWeights[index] * 0x1.0p32) << 32) | alias;
      scaledWeights[alias] = Math.max(0, scaledWeights[alias] - (1 - scaledWeights[index]));
      if (scaledWeights[alias] < 1) {
        overfullCount--;
        underfull[underfullCount++] = alias;
      }
    }
  }

  public int sampleIndex(long bits) {
    int index = Hashes.toIndex(bits, entries.length);
    long entry = entries[index];
    // A mask instead of a conditional: the outcome is random, so a branch would be mispredicted.
    int acceptMask = (int) (((bits & 0xffffffffL) - (entry >>> 32)) >> 63);
    return (index & acceptMask) | ((int) entry & ~acceptMask);
  }
}
