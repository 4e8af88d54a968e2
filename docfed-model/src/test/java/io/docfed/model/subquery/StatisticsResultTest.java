package io.docfed.model.subquery;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StatisticsResultTest {
  @Test
  void sampleOfLargeValuesIsDownsampledUniformly() {
    String text = "x".repeat(50_000);
    List<Row> rows = LongStream.range(0, 1024).mapToObj(key -> Row.of(key, text)).toList();
    ByteWriter output = new ByteWriter();

    new StatisticsResult(9, IdRange.ALL, List.of(new StatisticsResult.FragmentSample(0, 9, rows)))
        .write(output);

    assertThat(output.size()).isLessThan(8 << 20);
    assertThat(
            StatisticsResult.read(new ByteReader(output.toByteArray()))
                .fragments()
                .getFirst()
                .rows())
        .extracting(Row::getKey)
        .containsExactlyElementsOf(
            LongStream.range(0, 128).mapToObj(i -> (Object) (8 * i)).toList());
  }
}
