package io.docfed.source.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.IdList;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdListEncoderTest {
  @Test
  void distinguishesListsWithTheSameSizeAndBounds() {
    for (int offset : new int[] {0, 0, 1, 1, 0}) {
      long[] values = LongStream.range(0, 1000).map(index -> 10 * index).toArray();
      values[500] += offset;
      IdList ids = IdList.wrap(values, 0, values.length);
      ByteWriter output = new ByteWriter();

      IdListEncoder.writeIds(output, ids);

      assertThat(IdList.read(new ByteReader(output.toByteArray()))).isEqualTo(ids);
    }
  }
}
