package io.docfed.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.io.ByteWriter;
import io.docfed.server.net.BufferPool;
import io.docfed.server.net.ClientOutput;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataRowWriterTest {
  private static final String VALUE = "v".repeat(300_000);
  private static final int COLUMN_COUNT = 15;

  /** A catalog query's rows stay in the buffer. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void streamsARowOfLongScalars(boolean sendsChunks) {
    BackendWriter writer = new BackendWriter(new EmbeddedChannel(), new BufferPool());
    ByteWriter buffer = writer.getBuffer();
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    Runnable chunkSender =
        () -> {
          if (sendsChunks) {
            assertThat(buffer.size()).isLessThan(ClientOutput.CHUNK_BYTES + 2 * VALUE.length());
            sent.writeBytes(buffer.toByteArray());
            buffer.setSize(0);
          }
        };

    new DataRowWriter(
            writer,
            Collections.nCopies(COLUMN_COUNT, new Column("c", PostgresType.TEXT)),
            new boolean[0],
            new ValueEncoder(ZoneOffset.UTC),
            chunkSender)
        .writeRow(_ -> VALUE);

    sent.writeBytes(buffer.toByteArray());
    ByteBuffer expected = ByteBuffer.allocate(7 + COLUMN_COUNT * (4 + VALUE.length()));
    expected.put((byte) 'D').putInt(expected.capacity() - 1).putShort((short) COLUMN_COUNT);
    for (int i = 0; i < COLUMN_COUNT; i++) {
      expected.putInt(VALUE.length()).put(VALUE.getBytes(StandardCharsets.UTF_8));
    }
    assertThat(Arrays.mismatch(sent.toByteArray(), expected.array())).isEqualTo(-1);
  }
}
