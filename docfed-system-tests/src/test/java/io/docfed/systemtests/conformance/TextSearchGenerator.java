package io.docfed.systemtests.conformance;

import io.docfed.model.expression.SqlValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates searches of random texts for parts of themselves, which test where words end. */
final class TextSearchGenerator {
  private static final int PAIR_COUNT = 500;
  private static final List<String> FRAGMENTS =
      List.of(
          "steel",
          "Tube",
          "a",
          "e",
          "com",
          "or",
          " or ",
          "Müller",
          "é",
          "ж",
          "😀",
          "x2",
          "1",
          "42",
          "5e3",
          " ",
          " ",
          " ",
          " ",
          "-",
          "-",
          "-",
          " -",
          ".",
          ".",
          ".",
          "..",
          "/",
          "/",
          "_",
          "@",
          ":",
          "://",
          ",",
          "+",
          "~",
          "&",
          ";",
          "&amp;",
          "#",
          "\"",
          "'",
          "(",
          ")",
          "!",
          "|",
          "<",
          ">",
          "<b",
          "</",
          "<!--",
          "-->",
          "<style>",
          "</style>",
          "=",
          "?",
          "\\",
          "e\u0301",
          "ex.org");

  private final Random random;

  TextSearchGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  String generate() {
    return """
        SELECT t, q, to_tsvector('simple', t) @@ websearch_to_tsquery('simple', q),
          to_tsvector('simple', t) @@ plainto_tsquery('simple', q),
          phraseto_tsquery('simple', q) @@ to_tsvector('simple', t),
          similarity(t, q), t % q, levenshtein(t, q)
        FROM (VALUES
        """
        + Stream.generate(this::generatePair).limit(PAIR_COUNT).collect(Collectors.joining(", "))
        + ") pairs (t, q)";
  }

  private String generatePair() {
    List<String> text = Stream.generate(this::pickFragment).limit(1 + random.nextInt(12)).toList();
    int start = random.nextInt(text.size());
    List<String> query =
        new ArrayList<>(text.subList(start, random.nextInt(start, text.size()) + 1));
    if (random.nextInt(3) == 0) {
      query.add(random.nextInt(query.size() + 1), pickFragment());
    }
    return "(%s, %s)"
        .formatted(
            SqlValues.formatLiteral(String.join("", text)),
            SqlValues.formatLiteral(String.join("", query)));
  }

  private String pickFragment() {
    return FRAGMENTS.get(random.nextInt(FRAGMENTS.size()));
  }
}
