package io.docfed.model.expression;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A LIKE pattern, a word query or a similarity test, compiled once for any number of texts. It
 * raises no error for any text, and states what an index may require of a match. Thread-safe.
 */
public final class TextPattern {
  /** Bounds a pattern's memory, and its time for each character of a text. */
  public static final int MAX_SOURCE_LENGTH = 250;

  /** A set of parts is the bits of an int, with two to spare. */
  public static final int MAX_PART_COUNT = 30;

  /** The SQL operator, or the function that parses the query of {@code @@}. */
  public enum Kind {
    LIKE,
    ILIKE,
    WEBSEARCH_TO_TSQUERY,
    PLAINTO_TSQUERY,
    PHRASETO_TSQUERY,
    SIMILARITY
  }

  private final Kind kind;
  private final String source;
  private final float minSimilarity;
  private final BiPredicate<String, WorkMeter> matcher;
  private final Predicate<String> decidesExtensions;
  private final List<WordPart> parts = new ArrayList<>();
  private final int[] alternativeMasks;
  private final int finalPartMask;

  /**
   * Throws a data error if source is not a valid LIKE pattern.
   *
   * @param minSimilarity above 0 for SIMILARITY, and else 0
   */
  public TextPattern(Kind kind, String source, float minSimilarity) {
    checkArgument(
        source.length() <= MAX_SOURCE_LENGTH && (kind == Kind.SIMILARITY) == (minSimilarity > 0),
        "invalid %s pattern: length %s, minSimilarity %s",
        kind,
        source.length(),
        minSimilarity);
    this.kind = kind;
    this.source = source;
    this.minSimilarity = minSimilarity;
    List<List<WordPart>> alternatives;
    if (kind == Kind.SIMILARITY) {
      long[] trigrams = Trigrams.listDistinct(source);
      matcher =
          (text, meter) -> TextSimilarity.computeSimilarity(text, trigrams, meter) >= minSimilarity;
      decidesExtensions = _ -> false;
      alternatives = List.of(List.of());
    } else if (kind == Kind.LIKE || kind == Kind.ILIKE) {
      LikePattern like = new LikePattern(source, kind == Kind.ILIKE);
      matcher = like::matches;
      decidesExtensions = _ -> like.endsWithWildcard();
      alternatives = List.of(LikePattern.listWordParts(source));
    } else {
      WordQuery query = new WordQuery(getFunctionName(), source, WorkMeter.getCurrent(null));
      matcher = query::matches;
      // Only a tag can span a space.
      decidesExtensions = head -> !query.hasNegation() && head.indexOf('<') < 0;
      alternatives = query.listWordParts();
    }
    int maxPartCount = MAX_PART_COUNT / Math.max(1, alternatives.size());
    alternativeMasks = alternatives.stream().mapToInt(own -> addParts(own, maxPartCount)).toArray();
    int finalPart =
        (kind == Kind.LIKE || kind == Kind.ILIKE) && LikePattern.endsWithWordPart(source)
            ? parts.indexOf(alternatives.getFirst().getLast())
            : -1;
    finalPartMask = finalPart < 0 ? 0 : 1 << finalPart;
  }

  /** Adds the longest parts, and returns their bits. */
  private int addParts(List<WordPart> candidates, int maxCount) {
    int start = parts.size();
    candidates.stream()
        .distinct()
        .sorted(Comparator.comparingInt(part -> -part.text().length()))
        .limit(maxCount)
        .forEachOrdered(parts::add);
    return (1 << parts.size()) - (1 << start);
  }

  public Kind getKind() {
    return kind;
  }

  public String getSource() {
    return source;
  }

  public float getMinSimilarity() {
    return minSimilarity;
  }

  /** Reports its work to the current {@link WorkMeter}. */
  public boolean matches(String text) {
    return matcher.test(text, WorkMeter.getCurrent(null));
  }

  /** Returns true only if every text matches that starts with head, which ends with a space. */
  public boolean matchesEveryExtension(String head) {
    return decidesExtensions.test(head) && matches(head);
  }

  /**
   * Returns the parts that a match has after its head, unless {@link #matchesEveryExtension} holds
   * for that head.
   */
  public int getFinalPartMask() {
    return finalPartMask;
  }

  /** Returns the parts that {@link #mayMatch} refers to. */
  public List<WordPart> getParts() {
    return parts;
  }

  /** Returns the bit of each part that occurs in the text. */
  public int findParts(String text) {
    String lowerCase = TextFunctions.toLowerCase(text);
    int mask = 0;
    for (int i = 0; i < parts.size(); i++) {
      mask |= lowerCase.contains(parts.get(i).text()) ? 1 << i : 0;
    }
    return mask;
  }

  /** Returns false only if no text matches that has no other parts than those of partMask. */
  public boolean mayMatch(int partMask) {
    for (int mask : alternativeMasks) {
      if ((mask & ~partMask) == 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the test of the operand as SQL. */
  public String format(String operand) {
    String literal = "'" + source.replace("'", "''") + "'";
    return switch (kind) {
      case LIKE, ILIKE -> operand + " " + kind + " " + literal;
      case SIMILARITY -> "similarity(%s, %s) >= %s".formatted(operand, literal, minSimilarity);
      default ->
          "to_tsvector('simple', %s) @@ %s('simple', %s)"
              .formatted(operand, getFunctionName(), literal);
    };
  }

  private String getFunctionName() {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TextPattern pattern
        && kind == pattern.kind
        && source.equals(pattern.source)
        && minSimilarity == pattern.minSimilarity;
  }

  @Override
  public int hashCode() {
    return Objects.hash(kind.name(), source, minSimilarity);
  }

  @Override
  public String toString() {
    return format("text");
  }
}
