package io.docfed.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.RowCodec;
import io.docfed.model.value.StoredDoubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RowCompilerTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.VARCHAR,
          DataType.VARCHAR,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.decimal(18, 2),
          DataType.decimal(18, 9),
          DataType.BOOLEAN,
          DataType.DATE,
          DataType.TIMESTAMP,
          DataType.DOUBLE);
  private static final String RARE_CHARACTERS = "\"\\\0\1\2\3\n\37 !#[]\177\u00a2\u00dc\u20ac";

  private final Random random = new Random(1);

  @Test
  void generatedCodeWritesWhatTheWriterOfSingleValuesDoes() {
    for (int round = 0; round < 300; round++) {
      List<Field> fields = new ArrayList<>();
      for (int count = 1 + random.nextInt(round % 10 == 0 ? 60 : 8); count > 0; count--) {
        fields.add(
            new Field(
                1,
                fields.size(),
                "f".repeat(random.nextInt(40)) + count,
                TYPES.get(random.nextInt(TYPES.size())),
                random.nextBoolean()));
      }
      RowTranscoder transcoder = new RowTranscoder(fields, '{');
      transcoder.compile();

      checkRandomRows(fields, transcoder, round % 7 == 0);
    }
  }

  private void checkRandomRows(
      List<Field> fields, RowTranscoder transcoder, boolean numbersAsStrings) {
    int rowCount = 100;
    ByteWriter encoded = new ByteWriter();
    ByteWriter expected = new ByteWriter();
    for (int row = 0; row < rowCount; row++) {
      for (Field field : fields) {
        Object value = drawValue(field);
        RowCodec.writeValue(encoded, field, value);
        expected.writeByte(field.index() == 0 ? '{' : ',');
        expected.writeBytes(JsonValues.encodeKey(field.name()));
        JsonValues.writeStoredValue(expected, field.type(), value, numbersAsStrings);
      }
    }
    byte[] array = Arrays.copyOf(encoded.getArray(), encoded.size() + random.nextInt(12));
    ByteReader input = new ByteReader(array, 0, encoded.size());
    ByteWriter actual = new ByteWriter(1);

    for (int row = 0; row < rowCount; row++) {
      transcoder.transcode(input, actual, numbersAsStrings);
    }

    assertThat(new String(actual.toByteArray(), UTF_8))
        .isEqualTo(new String(expected.toByteArray(), UTF_8));
    assertThat(input.getRemaining()).isZero();
  }

  private @Nullable Object drawValue(Field field) {
    if (field.nullable() && random.nextInt(4) == 0) {
      return null;
    }
    long number = random.nextLong() >> (4 + random.nextInt(60));
    return switch (field.type().kind()) {
      case VARCHAR -> drawText();
      case BOOLEAN -> number & 1;
      case DATE -> number % 700_000;
      case TIMESTAMP -> number % 60_000_000_000_000_000L;
      case DOUBLE -> StoredDoubles.encode(number / 3.0);
      default -> number;
    };
  }

  private String drawText() {
    StringBuilder text =
        new StringBuilder("x".repeat(random.nextInt(random.nextBoolean() ? 20 : 131)));
    if (random.nextInt(4) == 0) {
      text.insert(
          random.nextInt(text.length() + 1),
          RARE_CHARACTERS.charAt(random.nextInt(RARE_CHARACTERS.length())));
    }
    return text.toString();
  }
}
