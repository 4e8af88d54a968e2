package io.docfed.model.expression;

/** Finds a fixed string in linear time, which String.indexOf does only for a short one. */
final class TextSearch {
  private static final int MAX_DIRECT_LENGTH = 32;

  private final String needle;

  /** For each prefix of a long needle, the length of its longest proper suffix that is a prefix. */
  private final int[] prefixFunction;

  TextSearch(String needle) {
    this.needle = needle;
    prefixFunction = new int[needle.length() > MAX_DIRECT_LENGTH ? needle.length() : 0];
    for (int i = 1; i < prefixFunction.length; i++) {
      prefixFunction[i] = advance(prefixFunction[i - 1], needle.charAt(i));
    }
  }

  /** Returns the index of the first occurrence at or after start, or -1. */
  int findStart(String text, int start) {
    if (prefixFunction.length == 0) {
      return text.indexOf(needle, start);
    }
    int matchedLength = 0;
    for (int i = start; i < text.length(); i++) {
      matchedLength = advance(matchedLength, text.charAt(i));
      if (matchedLength == needle.length()) {
        return i + 1 - matchedLength;
      }
    }
    return -1;
  }

  /** One step of the Knuth-Morris-Pratt automaton. */
  private int advance(int matchedLength, char next) {
    int length = matchedLength;
    while (length > 0 && needle.charAt(length) != next) {
      length = prefixFunction[length - 1];
    }
    return needle.charAt(length) == next ? length + 1 : 0;
  }
}
