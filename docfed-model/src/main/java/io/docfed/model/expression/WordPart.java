package io.docfed.model.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Letters and digits that occur within one word of a text, in any letter case.
 *
 * @param text in lower case
 * @param startsWord whether the word is known to start with them. Likewise endsWord
 */
public record WordPart(String text, boolean startsWord, boolean endsWord) {
  /**
   * Returns the parts that every text with the literal in it has.
   *
   * @param startsWord whether no letter or digit precedes the literal. Likewise endsWord
   */
  static List<WordPart> split(String literal, boolean startsWord, boolean endsWord) {
    List<WordPart> parts = new ArrayList<>();
    int start = 0;
    for (int index = 0; index <= literal.length(); ) {
      int symbol = index < literal.length() ? literal.codePointAt(index) : ' ';
      if (!WordParser.isAlphanumeric(symbol)) {
        if (start < index) {
          parts.add(
              new WordPart(
                  TextFunctions.toLowerCase(literal.substring(start, index)),
                  start > 0 || startsWord,
                  index < literal.length() || endsWord));
        }
        start = index + Character.charCount(symbol);
      }
      index += Character.charCount(symbol);
    }
    return parts;
  }

  /** Returns the trigrams of every text with this part. A short part may have none. */
  public long[] listTrigrams() {
    long[] trigrams = Trigrams.listAll(text);
    int end = endsWord ? trigrams.length : trigrams.length - 1;
    return Arrays.copyOfRange(trigrams, startsWord ? 0 : Math.min(2, end), end);
  }
}
