package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.ShardChange;
import io.docfed.model.MemoryReservation;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order and the heap size of a large commit's rows. */
class ChangeSorterTest {
  private static final DocumentId ID = DocumentId.of(1);

  @ParameterizedTest
  @CsvSource({"60, 1000000", "2000, 5000", "60000, 10"})
  void sortsRowsOfAnySizeInBoundedMemory(int keyCount, int textLength) throws IOException {
    String text = "x".repeat(textLength);
    AtomicLong peakHeapBytes = new AtomicLong();
    AtomicLong diskBytes = new AtomicLong();
    try (ChangeSorter sorter =
        new ChangeSorter(
            ID,
            byteCount -> peakHeapBytes.accumulateAndGet(byteCount, Math::max),
            new MemoryReservation(diskBytes::addAndGet))) {
      List<Integer> indexes = IntStream.range(0, 2 * keyCount).boxed().toList();
      Iterator<ShardChange> sorted =
          sorter.sortRows(
              Iterables.transform(
                  indexes.reversed(),
                  index -> createPart(index % keyCount, index < keyCount, text)));

      for (int index : indexes) {
        assertThat(sorted.next()).isEqualTo(createPart(index / 2, index % 2 == 0, text));
      }
      assertThat(sorted).isExhausted();
      assertThat(peakHeapBytes.get()).isLessThan(32 << 20);
      assertThat(diskBytes.get()).isPositive();
    }
    assertThat(diskBytes).hasValue(0);
  }

  /** Returns one half of a moved row. Every third row has no text. */
  private static ShardChange createPart(long key, boolean isDelete, String text) {
    Row row = Row.of(key, key % 3 == 0 ? "" : text);
    RowChange change = isDelete ? new RowChange(1, row, null) : new RowChange(1, null, row);
    return new ShardChange(isDelete ? "north" : "south", new DocumentChange(ID, List.of(change)));
  }
}
