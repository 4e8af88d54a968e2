package io.docfed.store.embedded.segment;

import io.docfed.model.expression.TextPattern;
import io.docfed.model.expression.Trigrams;
import io.docfed.model.expression.WordPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link TextIndex} looks up for a pattern. A term is a set of trigrams that lie all in a
 * row's entry or all in its tail. The terms that a string has give its score, and the two scores of
 * a row decide whether it may match.
 */
sealed interface TextTerms {
  /** Returns null if a text without any of the terms may match. */
  static @Nullable TextTerms of(TextPattern pattern) {
    if (pattern.getKind() == TextPattern.Kind.SIMILARITY) {
      return new SharedTrigrams(
          Arrays.stream(Trigrams.listDistinct(pattern.getSource()))
              .mapToObj(trigram -> new long[] {trigram})
              .toList(),
          pattern.getMinSimilarity());
    }
    List<long[]> terms = new ArrayList<>();
    int shortPartMask = 0;
    for (WordPart part : pattern.getParts()) {
      long[] trigrams = part.listTrigrams();
      shortPartMask |= trigrams.length == 0 ? 1 << terms.size() : 0;
      terms.add(trigrams);
    }
    return pattern.mayMatch(shortPartMask) ? null : new Parts(terms, pattern, shortPartMask);
  }

  /** Returns fewer than 256 terms. An empty one is not looked up. */
  List<long[]> terms();

  /** Returns what the term adds to a score. */
  int getWeight(int term);

  /**
   * Returns false only if no row with these scores matches.
   *
   * @param minTrigramCount at most the row's number of distinct trigrams
   */
  boolean mayMatch(int entryScore, int tailScore, int minTrigramCount);

  /** Returns a score that is at least as good as both. */
  int getUpperBound(int leftScore, int rightScore);

  /** Returns a superset of the pattern's parts that a string with the score has. */
  int getPartMask(int score);

  /** Each term is a part of the pattern, and a score is a set of them. */
  record Parts(List<long[]> terms, TextPattern pattern, int shortPartMask) implements TextTerms {
    @Override
    public int getWeight(int term) {
      return 1 << term;
    }

    @Override
    public boolean mayMatch(int entryScore, int tailScore, int minTrigramCount) {
      return pattern.mayMatch(getPartMask(entryScore | tailScore));
    }

    @Override
    public int getUpperBound(int leftScore, int rightScore) {
      return leftScore | rightScore;
    }

    @Override
    public int getPartMask(int score) {
      return score | shortPartMask;
    }
  }

  /** Each term is one trigram, and a score counts them. */
  record SharedTrigrams(List<long[]> terms, float minSimilarity) implements TextTerms {
    @Override
    public int getWeight(int term) {
      return 1;
    }

    @Override
    public boolean mayMatch(int entryScore, int tailScore, int minTrigramCount) {
      int sharedCount = Math.min(terms.size(), entryScore + tailScore);
      int unionCount = terms.size() + Math.max(0, minTrigramCount - sharedCount);
      return sharedCount > 0 && (float) sharedCount / (float) unionCount >= minSimilarity;
    }

    @Override
    public int getUpperBound(int leftScore, int rightScore) {
      return Math.max(leftScore, rightScore);
    }

    @Override
    public int getPartMask(int score) {
      return 0;
    }
  }
}
