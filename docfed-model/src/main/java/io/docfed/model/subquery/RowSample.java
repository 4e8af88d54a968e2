package io.docfed.model.subquery;

import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects drawn rows for a {@link StatisticsResult.FragmentSample} in bounded memory and time. It
 * truncates long texts, and keeps only every second, fourth or eighth draw once the rows are too
 * large. For one thread.
 */
public final class RowSample {
  public static final int MAX_TEXT_LENGTH = 512;
  public static final int MAX_BYTES = 16 << 20;

  /** A row counts for at least this fraction of its full size, which bounds what is decoded. */
  private static final int DECODED_BYTES_DIVISOR = 8;

  /** The row is null if the draw found no visible one. */
  private record Draw(long index, @Nullable Row row, long byteCount) {}

  private final List<Draw> draws = new ArrayList<>();
  private long nextIndex;
  private long stride = 1;
  private long byteCount;

  /** Calls {@code reader} unless the draw is skipped. It returns null if it finds no row. */
  public void addDraw(Supplier<@Nullable Row> reader) {
    long index = nextIndex++;
    if (index % stride != 0) {
      return;
    }
    Row row = reader.get();
    if (row == null) {
      draws.add(new Draw(index, null, 0));
      return;
    }
    Row truncated = row.truncateTexts(MAX_TEXT_LENGTH);
    long rowBytes =
        Math.max(truncated.estimateBytes(), row.estimateBytes() / DECODED_BYTES_DIVISOR);
    draws.add(new Draw(index, truncated, rowBytes));
    byteCount += rowBytes;
    while (byteCount > MAX_BYTES && draws.size() > 1) {
      stride *= 2;
      draws.removeIf(draw -> draw.index() % stride != 0);
      byteCount = draws.stream().mapToLong(Draw::byteCount).sum();
    }
  }

  /** Returns the sample, whose draws were from {@code totalCount} rows, visible or not. */
  public StatisticsResult.FragmentSample build(int fragmentIndex, long totalCount) {
    List<Row> rows = draws.stream().map(Draw::row).filter(Objects::nonNull).toList();
    return new StatisticsResult.FragmentSample(
        fragmentIndex,
        draws.isEmpty() ? totalCount : totalCount * rows.size() / draws.size(),
        rows);
  }
}
