package io.docfed.server.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BlockOutputTest {
  @Test
  void unfinishedOutputNeverEndsWhereAnArrowMessageCan() throws IOException {
    Random random = new Random(1);
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    ByteArrayOutputStream forwarded = new ByteArrayOutputStream();
    BlockOutput output = new BlockOutput(forwarded);
    for (int i = 0; i < 100; i++) {
      byte[] message = new byte[8 << random.nextInt(16)];
      random.nextBytes(message);
      expected.write(message);
      output.write(message);
      assertThat(forwarded.size()).matches(size -> size == 0 || size % 8 != 0);
      assertThat(output.getPos()).isEqualTo(expected.size());
    }

    output.finish();

    assertThat(forwarded.toByteArray()).isEqualTo(expected.toByteArray());
  }
}
