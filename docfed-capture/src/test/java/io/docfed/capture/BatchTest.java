package io.docfed.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.capture.batch.Batch;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Row;
import io.docfed.source.capture.CapturedRow;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchTest {
  @Test
  void rangesOfAParallelScanHaveEveryRowOnceWithItsNewestState(@TempDir Path directory) {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      SortedMap<RowKey, CapturedRow> expected = new TreeMap<>();
      try (Batch batch = new Batch(new Batch.Settings(directory, 4000), true)) {
        List<BiConsumer<RowKey, CapturedRow>> consumers = batch.listScanConsumers(3);
        for (int fragmentIndex = 1; fragmentIndex <= 2; fragmentIndex++) {
          for (long number = 0; number < 1500; number++) {
            // Every second seed has some rows out of order, and without an id.
            long id =
                seed % 2 == 1 && random.nextInt(40) == 0 ? random.nextInt(-5, 150) : number / 10;
            RowKey key =
                id < 0
                    ? new RowKey(null, fragmentIndex, null, "id " + number)
                    : RowKey.of(DocumentId.of(id), fragmentIndex, number);
            expected.put(key, CapturedRow.of(Row.of(number, "scanned")));
            consumers.get((int) number / 500).accept(key, expected.get(key));
          }
        }
        for (RowKey key : List.copyOf(expected.keySet())) {
          if (random.nextInt(20) == 0) {
            expected.put(key, CapturedRow.of(Row.of(0L, "changed")));
            batch.upsertRow(key, expected.get(key));
          }
        }
        List<IdRange> ranges = batch.splitIds(4);
        List<Map.Entry<RowKey, CapturedRow>> actual = new ArrayList<>();
        ranges.forEach(
            range ->
                batch
                    .listRows(range)
                    .forEachRemaining(
                        entry -> actual.add(Map.entry(entry.getKey(), entry.getValue().row()))));
        assertThat(ranges).hasSize(4);
        assertThat(actual).as("seed %d", seed).isEqualTo(List.copyOf(expected.entrySet()));
      }
    }
  }
}
