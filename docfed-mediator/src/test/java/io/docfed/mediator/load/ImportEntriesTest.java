package io.docfed.mediator.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.docfed.model.id.DocumentId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportEntriesTest {
  private static final int ID_COUNT = 100_003;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sortsEntriesBeyondTheHeapAndFindsTheirIds(boolean hasTextIds, @TempDir Path directory)
      throws IOException {
    LongFunction<DocumentId> createId =
        number -> hasTextIds ? DocumentId.of("id" + number) : DocumentId.of(number);
    List<DocumentId> expected =
        LongStream.range(0, ID_COUNT).mapToObj(i -> createId.apply(2 * i + 1)).sorted().toList();
    try (ImportEntries entries = new ImportEntries(directory);
        IdIndex index = new IdIndex(directory)) {
      LongStream.range(0, ID_COUNT)
          .parallel()
          .mapToObj(line -> createId.apply(2 * (line * 7919 % ID_COUNT) + 1))
          .forEach(id -> entries.add(new ImportEntries.Entry(id, 0, 1, new byte[500])));

      List<DocumentId> sorted =
          ImmutableList.copyOf(Iterators.transform(entries.sortEntries(), ImportEntries.Entry::id));
      for (List<DocumentId> batch : Lists.partition(sorted, 5000)) {
        index.appendIds(batch);
      }

      assertThat(ImmutableList.copyOf(index.iterateIds())).isEqualTo(expected);
      assertThat(LongStream.rangeClosed(0, 2 * ID_COUNT))
          .allMatch(number -> index.contains(createId.apply(number)) == (number % 2 == 1));
    }
  }
}
