package io.docfed.benchmark.customs;

import static io.docfed.benchmark.customs.Hashes.hash;
import static io.docfed.benchmark.customs.Hashes.toIndex;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The line items of one dossier, each computed when it is read. The sums cost one hash an item and
 * build no strings, because the ports and the treasury need them for every dossier.
 */
public final class LineItems extends AbstractList<LineItem> implements RandomAccess {
  private static final LogNormalDistribution DOSSIER_SCALE = new LogNormalDistribution(50_000, 1.0);
  private static final LogNormalDistribution ITEM_FACTOR = new LogNormalDistribution(1, 0.7);
  private static final String MODEL_ALPHABET = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789";

  /** Sums of {@code item_value} and {@code duty}, in cents. */
  public record Totals(long value, long duty) {}

  /** A condition on the generated {@code item_value}, in cents, of one line. */
  public interface ValueFilter {
    boolean accepts(int lineNumber, long itemValue);
  }

  private final Nomenclature nomenclature;
  private final long key;
  private final int size;
  private final String dossierOrigin;
  private final double valueScale;
  private final int[] chapters;

  LineItems(Nomenclature nomenclature, long key, int size, String dossierOrigin) {
    this.nomenclature = nomenclature;
    this.key = key;
    this.size = size;
    this.dossierOrigin = dossierOrigin;
    // Items use the non-negative indexes of the key's sequence.
    long bits = hash(key, -1);
    valueScale =
        DOSSIER_SCALE.sampleValue(bits) * (0.999 + 0.002 * Hashes.toFraction(hash(bits, 1)));
    chapters = new int[1 + toIndex(bits, 3)];
    for (int slot = 0; slot < chapters.length; slot++) {
      chapters[slot] = nomenclature.sampleChapter(hash(key, -2 - slot));
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public LineItem get(int index) {
    long bits = hash(key, Objects.checkIndex(index, size));
    int code = computeCode(bits);
    long value = computeValue(bits);
    long modelBits = hash(bits, 2);
    char[] model = new char[5];
    for (int position = 0; position < model.length; position++) {
      model[position] = MODEL_ALPHABET.charAt((int) (modelBits >>> (5 * position)) & 31);
    }
    return new LineItem(
        index + 1,
        nomenclature.getCode(code),
        nomenclature.getDescription(code) + new String(model),
        computeOrigin(bits),
        1 + toIndex(modelBits, 500),
        value,
        computeDuty(bits, value));
  }

  /** Sums the items from {@code fromIndex} to the last. */
  public Totals computeTotals(int fromIndex) {
    long totalValue = 0;
    long totalDuty = 0;
    for (int index = fromIndex; index < size; index++) {
      long bits = hash(key, index);
      long value = computeValue(bits);
      totalValue += value;
      totalDuty += computeDuty(bits, value);
    }
    return new Totals(totalValue, totalDuty);
  }

  /**
   * Returns whether one item has the code prefix, of at least two digits, and the origin unless
   * that is empty, and passes {@code valueFilter}.
   */
  public boolean containsCommodity(
      String codePrefix, String originCountry, ValueFilter valueFilter) {
    int chapter = Nomenclature.parseChapter(codePrefix);
    boolean hasChapter = false;
    for (int candidate : chapters) {
      hasChapter |= candidate == chapter;
    }
    for (int index = 0; hasChapter && index < size; index++) {
      long bits = hash(key, index);
      if (nomenclature.getCode(computeCode(bits)).startsWith(codePrefix)
          && computeOrigin(bits).startsWith(originCountry)
          && valueFilter.accepts(index + 1, computeValue(bits))) {
        return true;
      }
    }
    return false;
  }

  private int computeChapter(long bits) {
    return chapters[toIndex(bits, chapters.length)];
  }

  private int computeCode(long bits) {
    return nomenclature.sampleCode(computeChapter(bits), hash(bits, 1));
  }

  private long computeValue(long bits) {
    return 1 + (long) (valueScale * ITEM_FACTOR.sampleValue(bits));
  }

  private long computeDuty(long bits, long value) {
    return value * Nomenclature.getDutyPercent(computeChapter(bits)) / 100;
  }

  private String computeOrigin(long bits) {
    return toIndex(bits << 24, 5) > 0
        ? dossierOrigin
        : CustomsGenerator.sampleCountry(hash(bits, 3));
  }
}
