package io.docfed.benchmark.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scanner reads by words only if enough input follows, so each test varies the padding. */
class JsonScannerTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 32})
  void readsIntegersOfEveryLength(int paddingLength) {
    for (int length = 1; length <= 18; length++) {
      String digits = "908172635445362718".substring(0, length);
      for (char terminator : ",./:}é".toCharArray()) {
        JsonScanner scanner = createScanner(digits + terminator, paddingLength);
        assertThat(scanner.readInteger()).isEqualTo(Long.parseLong(digits));
        assertThatThrownBy(scanner::readInteger).isInstanceOf(WrongAnswerException.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 32})
  void findsTheEndOfStringsWithEscapesAtEveryOffset(int paddingLength) {
    for (int offset = 0; offset < 20; offset++) {
      for (String suffix : List.of("", "\\\"", "\\\\", "\\\"#", "é]")) {
        String content = "x".repeat(offset) + suffix;
        JsonScanner scanner = createScanner('"' + content + "\",\"\\\\\"", paddingLength);
        assertThat(scanner.readString()).isEqualTo(content);
        assertThat(scanner.tryConsume(',')).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 32})
  void comparesEveryByteOfTokens(int paddingLength) {
    for (int length = 1; length < 30; length++) {
      String text = "a".repeat(length);
      JsonScanner.Token token = new JsonScanner.Token(text);
      assertThat(createScanner(text, paddingLength).tryConsume(token)).isTrue();
      for (int index = 0; index < length; index++) {
        String other = new StringBuilder(text).replace(index, index + 1, "b").toString();
        assertThat(createScanner(other, paddingLength).tryConsume(token)).isFalse();
      }
    }
  }

  private static JsonScanner createScanner(String text, int paddingLength) {
    byte[] bytes = (text + " ".repeat(paddingLength)).getBytes(UTF_8);
    return new JsonScanner(bytes, bytes.length);
  }
}
