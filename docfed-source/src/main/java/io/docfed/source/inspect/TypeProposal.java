package io.docfed.source.inspect;

import io.docfed.model.schema.DataType;
import org.jspecify.annotations.Nullable;

/**
 * The type of a drafted field, which holds every value of its column.
 *
 * @param note what the reader of the draft must know about the type, as the end of a sentence
 * @param isFallback whether the type is text although the column's is not
 * @param addsNulls whether a value of the column reads as NULL
 */
public record TypeProposal(
    DataType type, @Nullable String note, boolean isFallback, boolean addsNulls) {
  public static final int SCAN_TIMEOUT_SECONDS = 10;

  private static final int MAX_PRECISION = DataType.MAX_STORED_PRECISION;

  /**
   * What the stored values of one column need.
   *
   * @param hasOutlier whether one is NaN, infinite, or a time outside the years 1 to 9999
   */
  public record Extent(boolean hasOutlier, int integerDigitCount, int scale) {}

  public TypeProposal(DataType type, @Nullable String note, boolean isFallback) {
    this(type, note, isFallback, false);
  }

  /**
   * Proposes a type for a column that allows more digits than any. The extent is null if the scan
   * has failed.
   */
  public static TypeProposal proposeWideDecimal(int preferredScale, @Nullable Extent extent) {
    if (extent == null) {
      return createFallback(
          "allows more than %d digits, and was not scanned".formatted(MAX_PRECISION));
    }
    int maxScale = MAX_PRECISION - extent.integerDigitCount();
    if (extent.scale() > maxScale) {
      return createFallback("has values that need more than %d digits".formatted(MAX_PRECISION));
    }
    DataType type =
        DataType.decimal(MAX_PRECISION, Math.clamp(preferredScale, extent.scale(), maxScale));
    return new TypeProposal(
        type, "allows more digits than " + type + ", which holds its present values", false);
  }

  public static TypeProposal createFallback(String reason) {
    return new TypeProposal(DataType.VARCHAR, reason + ", so its field is text", true);
  }
}
