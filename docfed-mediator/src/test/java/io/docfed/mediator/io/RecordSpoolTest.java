package io.docfed.mediator.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.docfed.model.io.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordSpoolTest {
  private static final int CHUNK_BYTES = 16;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, CHUNK_BYTES, CHUNK_BYTES + 1, 1000})
  void readsRecordsRepeatedlyAndLeavesNoFileName(int recordCount) throws IOException {
    try (RecordSpool spool = createSpool(recordCount)) {
      assertThat(directory).isEmptyDirectory();
      for (int pass = 0; pass < 2; pass++) {
        RecordSpool.Reader reader = spool.openReader();
        for (int expected = 0; expected < recordCount; expected++) {
          assertThat(reader.readRecord(ByteReader::readVarInt)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void refusesDamagedChunk() throws IOException {
    try (RecordSpool spool = createSpool(100)) {
      spool.getFile().getChannel().write(ByteBuffer.allocate(1), 11);
      assertThatIOException()
          .isThrownBy(() -> spool.openReader().readRecord(ByteReader::readVarInt))
          .withMessageContaining("does not match its checksum");
    }
  }

  private RecordSpool createSpool(int recordCount) throws IOException {
    RecordSpool spool = new RecordSpool(directory, CHUNK_BYTES);
    for (int value : IntStream.range(0, recordCount).toArray()) {
      spool.appendRecord(output -> output.writeVarLong(value));
    }
    return spool;
  }
}
