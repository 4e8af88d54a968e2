package io.docfed.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFileTest {
  private static final int RECORD_COUNT = 5;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsRecordsOfAnySizeAndLeavesNoFileName(boolean isMapped) throws IOException {
    try (RecordFile file = new RecordFile(RecordFile.createPath(directory), 64)) {
      List<byte[]> records = List.of(createRecord(1), createRecord(200_000), createRecord(60));
      for (byte[] record : records) {
        assertThat(file.read(file.append(record, record.length))).isEqualTo(record);
      }
      assertThat(directory).isEmptyDirectory();
      if (isMapped) {
        file.map();
      }
      long offset = 0;
      for (byte[] record : records) {
        assertThat(file.read(offset)).isEqualTo(record);
        offset = RecordFile.getNextOffset(offset, record);
      }
      assertThat(offset).isEqualTo(file.getByteCount());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesARecordWithAnyDamagedByte(boolean isMapped) throws IOException {
    for (int position = 0; position < 8 + 10; position++) {
      try (RecordFile file = new RecordFile(RecordFile.createPath(directory), 0)) {
        for (int i = 0; i < RECORD_COUNT; i++) {
          file.append(createRecord(10), 10);
        }
        ByteBuffer original = ByteBuffer.allocate(1);
        file.getChannel().read(original, position);
        file.getChannel()
            .write(ByteBuffer.wrap(new byte[] {(byte) (original.get(0) ^ 2)}), position);
        if (isMapped) {
          file.map();
        }
        assertThatThrownBy(() -> file.read(0))
            .isInstanceOf(RecordFile.CorruptRecordException.class);
      }
    }
  }

  private static byte[] createRecord(int length) {
    byte[] record = new byte[length];
    new Random(length).nextBytes(record);
    return record;
  }
}
