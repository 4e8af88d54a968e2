package io.docfed.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.docfed.model.io.ByteWriter;
import io.docfed.server.http.ContentEncoder.Flush;
import io.docfed.server.net.ClientOutput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ContentEncoderTest {
  private final Random random = new Random(1);

  @Test
  void parallelBodyIsOneFrameAlsoAfterAbandonedBodiesAndFlushes() {
    for (int round = 0; round < 20; round++) {
      try (ContentEncoder abandoned = createEncoder()) {
        var _ =
            encodeChunks(
                abandoned, Collections.nCopies(random.nextInt(4), Flush.NONE), new ByteWriter());
      }
      List<Flush> flushes = new ArrayList<>(Collections.nCopies(1 + random.nextInt(8), Flush.NONE));
      flushes.addAll(Collections.nCopies(random.nextInt(3), Flush.CHUNK));
      flushes.add(Flush.END);
      ByteWriter plain = new ByteWriter();

      try (ContentEncoder encoder = createEncoder()) {
        byte[] body = encodeChunks(encoder, flushes, plain);

        assertThat(Zstd.findFrameCompressedSize(body)).isEqualTo(body.length);
        assertThat(Zstd.decompress(body, plain.size())).isEqualTo(plain.toByteArray());
      }
    }
  }

  /** That binding took its functions from RocksDB's library in about half of all processes. */
  @Test
  void zstandardLibraryHasNoBindingThatSearchesOtherLibraries() {
    assertThat(Zstd.class.getResource("ZstdBinding.class")).isNull();
  }

  private static ContentEncoder createEncoder() {
    return requireNonNull(ContentEncoder.negotiateEncoder(List.of("zstd")));
  }

  /** Returns the encoding of one random chunk for each flush, and adds the chunks to plain. */
  private byte[] encodeChunks(ContentEncoder encoder, List<Flush> flushes, ByteWriter plain) {
    ByteWriter body = new ByteWriter();
    for (Flush flush : flushes) {
      ByteWriter chunk = new ByteWriter();
      while (chunk.size() < ClientOutput.CHUNK_BYTES) {
        chunk.writeBytes(("{\"amount\":" + random.nextLong() + "},").getBytes(UTF_8));
      }
      plain.writeBytes(chunk.toByteArray());
      ByteBuf encoded =
          encoder.encodeChunk(
              ByteBufAllocator.DEFAULT.directBuffer().writeBytes(chunk.toByteArray()), flush);
      body.writeBytes(ByteBufUtil.getBytes(encoded));
      encoded.release();
    }
    return body.toByteArray();
  }
}
