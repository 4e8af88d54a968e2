package io.docfed.model.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimestampTextTest {
  @Test
  void commonFormIsReadAsByTheFullSyntax() {
    Random random = new Random(1);
    String replacements = "0001239 T-:Z/";
    for (int step = 0; step < 50_000; step++) {
      StringBuilder text = new StringBuilder("0001-02-28T23:59:59Z");
      for (int count = random.nextInt(3); count > 0; count--) {
        text.setCharAt(
            random.nextInt(text.length()),
            replacements.charAt(random.nextInt(replacements.length())));
      }
      text.setLength(new int[] {10, 19, 20}[random.nextInt(3)]);
      // The full syntax reads slashes in a date as it reads hyphens.
      boolean hasHyphens = text.charAt(4) == '-' && text.charAt(7) == '-';
      StringBuilder slashed = new StringBuilder(text).replace(4, 5, "/").replace(7, 8, "/");

      assertThat(describeResult(text)).isEqualTo(describeResult(hasHyphens ? slashed : text));
    }
  }

  private static String describeResult(CharSequence text) {
    try {
      return String.valueOf(TimestampText.parse(text.toString()));
    } catch (DateTimeException e) {
      return e.toString();
    }
  }
}
