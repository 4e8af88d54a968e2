package io.docfed.model.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonParser;
import io.docfed.model.json.JsonInput;
import io.docfed.model.schema.DataType;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is refused once it must exceed its limit, and not after all of it is in the heap. */
class OversizedValueTest {
  private static final int INPUT_LENGTH = 8 * Values.MAX_STRING_BYTES;

  private static JsonParser openArray(String element) throws IOException {
    JsonParser parser =
        JsonInput.MAPPER.createParser(
            "[" + (element + ",").repeat(INPUT_LENGTH / (element.length() + 1)) + element + "]");
    parser.nextToken();
    return parser;
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "[[]]", "0", "null", "\"\"", "{\"a\":true}", "1e300"})
  void jsonIsRefusedWhileItIsRead(String element) throws IOException {
    try (JsonParser parser = openArray(element)) {
      assertThatThrownBy(() -> JsonbValue.read(parser))
          .hasMessageContaining("exceeds 1048576 bytes");
      assertThat(parser.currentLocation().getCharOffset()).isLessThan(INPUT_LENGTH / 2);
    }
  }

  @Test
  void arrayIsRefusedWhileItIsRead() throws IOException {
    try (JsonParser parser = openArray("0")) {
      assertThatThrownBy(() -> StoredArrays.readElements(DataType.INTEGER, parser))
          .hasMessageContaining("exceeds 1048576 bytes");
      assertThat(parser.currentLocation().getCharOffset()).isLessThan(INPUT_LENGTH / 2);
    }
  }

  @Test
  void jsonOfExactlyTheLimitIsAccepted() {
    String elements = "{\"a\": 1}, 2, ".repeat(Values.MAX_STRING_BYTES / 13 - 1);
    String text =
        "[" + elements + "\"" + "x".repeat(Values.MAX_STRING_BYTES - elements.length() - 4) + "\"]";

    assertThat(JsonbValue.parse(text).toString()).hasSize(Values.MAX_STRING_BYTES).isEqualTo(text);
  }
}
