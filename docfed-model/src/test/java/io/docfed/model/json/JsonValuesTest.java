package io.docfed.model.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Row;
import io.docfed.model.value.RowCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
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
    ByteWriter json = new ByteWriter(1);
    new RowTranscoder(List.of(field), '{')
        .transcode(new ByteReader(encoded.array(), 0, encoded.size()), json, numbersAsStrings);
    return new String(json.toByteArray(), StandardCharsets.UTF_8).substring("{\"value\":".length());
  }
}
