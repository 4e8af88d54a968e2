package io.docfed.model.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonValuesTest {
  @ParameterizedTest
  @CsvSource({"0, 0.00", "-5, -0.05", "12050, 120.50", "9007199254740993, 90071992547409.93"})
  void decimalsAreExact(long unscaled, String expected) {
    assertThat(transcode(DataType.decimal(18, 2), unscaled, false)).isEqualTo(expected);
    assertThat(transcode(DataType.decimal(18, 2), unscaled, true)).isEqualTo('"' + expected + '"');
  }

  @ParameterizedTest
  @CsvSource({"2026-03-01T08:30:00Z", "1969-12-31T23:59:59.000001Z", "0001-01-01T00:00:00Z"})
  void timestampsAreUtc(String text) {
    Object stored =
        DataType.TIMESTAMP.toStoredValue(
            LocalDateTime.ofInstant(Instant.parse(text), ZoneOffset.UTC));
    assertThat(transcode(DataType.TIMESTAMP, stored, false)).isEqualTo('"' + text + '"');
  }

  @Test
  void numbersOfEveryLengthAndScaleAreExact() {
    Random random = new Random(1);
    for (int scale = 0; scale <= 18; scale++) {
      DataType type = DataType.decimal(18, scale);
      for (long limit = 1; limit <= 100_000_000_000_000_000L; limit *= 10) {
        for (long value :
            LongStream.concat(LongStream.of(limit, limit - 1, -limit), random.longs(50, 0, limit))
                .toArray()) {
          assertThat(transcode(type, value, false))
              .isEqualTo(BigDecimal.valueOf(value, scale).toPlainString());
        }
      }
    }
    for (long value : new long[] {Long.MIN_VALUE, Long.MAX_VALUE}) {
      assertThat(transcode(DataType.BIGINT, value, false)).isEqualTo(Long.toString(value));
    }
  }

  @Test
  void everyGroupOfFourDigitsIsExactInBothHalves() {
    ByteWriter json = new ByteWriter();
    for (long group = 1; group < 10_000; group++) {
      json.setSize(0);
      JsonValues.writeStoredLong(json, DataType.BIGINT, group * 10_001, false);
      assertThat(json.toByteArray()).asString().isEqualTo(Long.toString(group * 10_001));
    }
  }

  @Test
  void stringsAreEscaped() {
    assertThat(transcode(DataType.VARCHAR, "é\"\\\n", false)).isEqualTo("\"é\\\"\\\\\\n\"");
    assertThat(transcode(DataType.VARCHAR, "é😀", false)).isEqualTo("\"é😀\"");
  }

  @Test
  void everyAsciiCharacterRoundTripsAtEveryOffset() throws IOException {
    for (char character = 1; character < 128; character++) {
      for (int offset = 0; offset < 18; offset++) {
        String value = "x".repeat(offset) + character + "é".repeat(offset % 3);
        assertThat(
                JsonInput.MAPPER.readValue(transcode(DataType.VARCHAR, value, false), String.class))
            .isEqualTo(value);
      }
    }
  }

  @Test
  void nullIsNeverQuoted() {
    assertThat(transcode(DataType.VARCHAR, null, true)).isEqualTo("null");
    assertThat(transcode(DataType.DATE, null, true)).isEqualTo("null");
  }

  private static String transcode(
      DataType type, @Nullable Object storedValue, boolean numbersAsStrings) {
    Field field = new Field(1, 0, "value", type, true);
    ByteWriter encoded = new ByteWriter();
    RowCodec.write(encoded, List.of(field), Row.of(storedValue));
    String json = transcodeRow(field, encoded, numbersAsStrings, 1);
    // Only arrays with trailing capacity are copied by words.
    assertThat(transcodeRow(field, encoded, numbersAsStrings, 1024)).isEqualTo(json);
    return json.substring("{\"value\":".length());
  }

  private static String transcodeRow(
      Field field, ByteWriter encoded, boolean numbersAsStrings, int extraBytes) {
    byte[] input = Arrays.copyOf(encoded.getArray(), encoded.size() + extraBytes);
    Arrays.fill(input, encoded.size(), input.length, (byte) '"');
    ByteReader reader = new ByteReader(input, 0, encoded.size());
    ByteWriter json = new ByteWriter(extraBytes);
    new RowTranscoder(List.of(field), '{').transcode(reader, json, numbersAsStrings);
    assertThat(reader.getRemaining()).isZero();
    return new String(json.toByteArray(), StandardCharsets.UTF_8);
  }
}
