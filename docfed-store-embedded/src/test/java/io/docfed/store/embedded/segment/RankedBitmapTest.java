package io.docfed.store.embedded.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RankedBitmapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 9, 200})
  void agreesWithTheSortedArray(int maxGap) {
    Random random = new Random(maxGap);
    long[] values = new long[5000];
    values[0] = Long.MAX_VALUE / 2;
    for (int i = 1; i < values.length; i++) {
      values[i] = values[i - 1] + (i == 777 ? 100_000 : random.nextInt(1, maxGap + 1));
    }
    RankedBitmap bitmap = Objects.requireNonNull(copyValues(values));

    for (int i = 0; i < values.length - 1; i++) {
      assertThat(bitmap.get(i)).isEqualTo(values[i]);
      assertThat(bitmap.getNext(i, values[i])).isEqualTo(values[i + 1]);
      long probe = random.nextLong(values[0], values[values.length - 1] + 1);
      int index = Arrays.binarySearch(values, probe);
      assertThat(bitmap.getBit(probe)).isEqualTo(index >= 0 ? 1 : 0);
      assertThat(bitmap.countBelow(probe)).isEqualTo(index >= 0 ? index : -index - 1);
    }
    long[] all = new long[values.length];
    bitmap.getAll(IntStream.range(0, values.length).toArray(), 0, values.length, all);
    assertThat(all).isEqualTo(values);
    RankedBitmap.release(bitmap);
  }

  @Test
  void refusesDuplicatesAndSparseValues() {
    assertThat(copyValues(1, 5, 5, 9)).isNull();
    assertThat(copyValues(0, Long.MAX_VALUE)).isNull();
  }

  private static @Nullable RankedBitmap copyValues(long... values) {
    try (Arena arena = Arena.ofConfined()) {
      Memory memory = new Memory(arena.allocate(1 << 16), null, new WriteChecksum());
      PackedArray array =
          new SectionAllocator(memory)
              .allocateArray(values.length, values[0], values[values.length - 1]);
      for (int i = 0; i < values.length; i++) {
        array.set(i, values[i]);
      }
      return RankedBitmap.tryCopy(new ReadValidator(Path.of("unused")), array, values.length);
    }
  }
}
