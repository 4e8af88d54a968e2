package io.docfed.model.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An index omits no match as long as these properties hold. */
class TextPatternTest {
  private static final List<String> FRAGMENTS =
      List.of(
          "steel", "Tube", "a", "e", "İ", "é", "e\u0301", "😀", "1", "5e3", "ex.org", " ", " ", " ",
          " or ", "-", ".", "/", "_", "%", "@", "://", "\"", "<b", ">", "&amp;", "<style>", "~");

  @Test
  void lowerCaseIsStableAndKeepsLettersAndDigits() {
    assertThat(
            IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(
                    symbol -> {
                      int lower = Character.toLowerCase(symbol);
                      return Character.toLowerCase(lower) != lower
                          || WordParser.isAlphanumeric(lower) != WordParser.isAlphanumeric(symbol);
                    }))
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "SIMILARITY", mode = EnumSource.Mode.EXCLUDE)
  void everyMatchHasWhatThePatternRequires(TextPattern.Kind kind) {
    Random random = new Random(1);
    int matchCount = 0;
    for (int i = 0; i < 40_000; i++) {
      List<String> fragments =
          Stream.generate(() -> FRAGMENTS.get(random.nextInt(FRAGMENTS.size())))
              .limit(1 + random.nextInt(10))
              .toList();
      int start = random.nextInt(fragments.size());
      String source =
          String.join("", fragments.subList(start, random.nextInt(start, fragments.size()) + 1));
      TextPattern pattern =
          new TextPattern(
              kind,
              (random.nextInt(4) > 0 ? "%" : "") + source + (random.nextInt(4) > 0 ? "%" : ""),
              0);
      String text = String.join("", fragments);
      String head = text.substring(0, text.lastIndexOf(' ') + 1);
      boolean isDecided = pattern.matchesEveryExtension(head);
      if (pattern.matches(text)) {
        matchCount++;
        int headMask =
            findIndexedParts(pattern, head) & ~(isDecided ? 0 : pattern.getFinalPartMask());
        assertThat(
                pattern.mayMatch(
                    headMask | findIndexedParts(pattern, text.substring(head.length()))))
            .as("%s for '%s'", pattern, text)
            .isTrue();
      } else {
        assertThat(isDecided).as("%s for '%s'", pattern, text).isFalse();
      }
    }
    assertThat(matchCount).isGreaterThan(4000);
  }

  @Test
  void wordSearchAcceptsAnyChainOfAddresses() {
    String chain = Stream.generate(() -> "ex.org").limit(301).collect(Collectors.joining("@"));

    assertThat(new TextPattern(TextPattern.Kind.PLAINTO_TSQUERY, "ex.org", 0).matches(chain))
        .isTrue();
  }

  private static int findIndexedParts(TextPattern pattern, String text) {
    long[] trigrams = Trigrams.listDistinct(text);
    int mask = pattern.findParts(text);
    for (int i = 0; i < pattern.getParts().size(); i++) {
      if (Arrays.stream(pattern.getParts().get(i).listTrigrams())
          .anyMatch(trigram -> Arrays.binarySearch(trigrams, trigram) < 0)) {
        mask &= ~(1 << i);
      }
    }
    return mask;
  }
}
