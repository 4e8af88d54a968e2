package io.docfed.planner.sql;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.sql.Lexeme.Kind;
import java.math.BigInteger;
import java.util.function.IntPredicate;

/**
 * Splits SQL by the lexical rules of PostgreSQL 16 with {@code standard_conforming_strings} on, in
 * linear time. It is the only lexer: queries, scripts, session commands and catalog queries use it.
 * A malformed token does not throw, so that a script can be split before its statements are parsed.
 */
public final class Tokenizer {
  private static final CharMatcher NEWLINE = CharMatcher.anyOf("\n\r");
  private static final CharMatcher SIGN = CharMatcher.anyOf("+-");
  private static final CharMatcher NONSTANDARD_OPERATOR = CharMatcher.anyOf("~!@#%^&|`?");
  private static final CharMatcher OPERATOR =
      NONSTANDARD_OPERATOR.or(CharMatcher.anyOf("+-*/<>=")).precomputed();
  private static final int MAX_NONDECIMAL_DIGITS = 800;

  private final String text;
  private int start;
  private int position;

  /** The end of the signs that were removed from the last operator. Each is a token. */
  private int trailingSignsEnd;

  public Tokenizer(String text) {
    this.text = text;
  }

  /** Returns the next token, skipping whitespace and comments. The last one is END. */
  public Lexeme readNext() {
    try {
      skipWhitespaceAndComments();
      return readToken();
    } catch (IllegalArgumentException e) {
      return createLexeme(Kind.INVALID, String.valueOf(e.getMessage()));
    }
  }

  private Lexeme readToken() {
    if (position == text.length()) {
      return createLexeme(Kind.END, "");
    }
    char first = peek(0);
    if (first == '\'') {
      return createLexeme(Kind.STRING, readString(false));
    } else if (first == '"') {
      return createLexeme(Kind.QUOTED_IDENTIFIER, readQuotedIdentifier());
    } else if (Ascii.toLowerCase(first) == 'e' && peek(1) == '\'') {
      position++;
      return createLexeme(Kind.STRING, StringEscapes.decodeBackslashes(readString(true)));
    } else if (Ascii.toLowerCase(first) == 'u'
        && peek(1) == '&'
        && (peek(2) == '\'' || peek(2) == '"')) {
      return readUnicodeQuoted();
    } else if (isWordStart(first)) {
      skipWord();
      return createLexeme(Kind.WORD, Ascii.toLowerCase(getTokenText()));
    } else if (isDigit(first, 10) || (first == '.' && isDigit(peek(1), 10))) {
      return readNumber();
    } else if (first == '$') {
      return readDollarToken();
    } else if (OPERATOR.matches(first)) {
      return readOperator();
    }
    position += text.startsWith("::", position) || text.startsWith("..", position) ? 2 : 1;
    return createLexeme(Kind.PUNCTUATION, getTokenText());
  }

  private void skipWhitespaceAndComments() {
    skipWhitespaceAndLineComments();
    while (text.startsWith("/*", position)) {
      start = position;
      int depth = 0;
      do {
        requireMoreText("/*");
        int change = text.startsWith("/*", position) ? 1 : text.startsWith("*/", position) ? -1 : 0;
        depth += change;
        position += change == 0 ? 1 : 2;
      } while (depth > 0);
      skipWhitespaceAndLineComments();
    }
    start = position;
  }

  private void skipWhitespaceAndLineComments() {
    while (true) {
      char symbol = peek(0);
      if (symbol == ' ' || (symbol >= '\t' && symbol <= '\r')) {
        position++;
      } else if (symbol == '-' && peek(1) == '-') {
        skipWhile(next -> !NEWLINE.matches((char) next));
      } else {
        return;
      }
    }
  }

  private void skipWord() {
    while (isWordPart(peek(0))) {
      position++;
    }
  }

  /** Reads a string and those that continue it after a line break. Backslashes are kept. */
  private String readString(boolean hasBackslashEscapes) {
    StringBuilder content = new StringBuilder();
    while (true) {
      appendQuoted(content, hasBackslashEscapes);
      int end = position;
      skipWhitespaceAndLineComments();
      if (peek(0) != '\'' || NEWLINE.matchesNoneOf(text.substring(end, position))) {
        position = end;
        return content.toString();
      }
      content.append(hasBackslashEscapes ? StringEscapes.PART_SEPARATOR : "");
    }
  }

  private String readQuotedIdentifier() {
    StringBuilder name = new StringBuilder();
    appendQuoted(name, false);
    if (name.isEmpty()) {
      throw new IllegalArgumentException("a quoted identifier is empty");
    }
    return name.toString();
  }

  private void appendQuoted(StringBuilder content, boolean hasBackslashEscapes) {
    char quote = text.charAt(position++);
    String opening = String.valueOf(quote);
    while (true) {
      requireMoreText(opening);
      char symbol = text.charAt(position++);
      if (symbol == quote) {
        if (peek(0) != quote) {
          return;
        }
        position++;
      }
      content.append(symbol);
      if (symbol == '\\' && hasBackslashEscapes) {
        requireMoreText(opening);
        content.append(text.charAt(position++));
      }
    }
  }

  /** Reads a string or identifier with the prefix U&amp;, and its optional UESCAPE clause. */
  private Lexeme readUnicodeQuoted() {
    position += 2;
    boolean isString = peek(0) == '\'';
    String content = isString ? readString(false) : readQuotedIdentifier();
    int tokenStart = start;
    int end = position;
    String escape = "\\";
    skipWhitespaceAndComments();
    skipWord();
    if (Ascii.equalsIgnoreCase(getTokenText(), "uescape")) {
      skipWhitespaceAndComments();
      escape = peek(0) == '\'' ? readString(false) : "";
    } else {
      position = end;
    }
    start = tokenStart;
    return createLexeme(
        isString ? Kind.STRING : Kind.QUOTED_IDENTIFIER,
        StringEscapes.decodeUnicode(content, escape));
  }

  private Lexeme readNumber() {
    int radix =
        switch (peek(0) == '0' ? Ascii.toLowerCase(peek(1)) : '0') {
          case 'x' -> 16;
          case 'o' -> 8;
          case 'b' -> 2;
          default -> 10;
        };
    if (radix != 10 && isDigit(peek(peek(2) == '_' ? 3 : 2), radix)) {
      position += peek(2) == '_' ? 3 : 2;
      skipDigits(radix);
      rejectTrailingCharacters("numeric literal");
      String digits = getTokenText().substring(2).replace("_", "");
      if (digits.length() > MAX_NONDECIMAL_DIGITS) {
        throw new IllegalArgumentException(
            "a non-decimal integer has more than " + MAX_NONDECIMAL_DIGITS + " digits");
      }
      return createLexeme(Kind.NUMBER, new BigInteger(digits, radix).toString());
    }
    skipDigits(10);
    if (peek(0) == '.' && peek(1) != '.') {
      position++;
      skipDigits(10);
    }
    int exponentOffset = SIGN.matches(peek(1)) ? 2 : 1;
    if (Ascii.toLowerCase(peek(0)) == 'e' && isDigit(peek(exponentOffset), 10)) {
      position += exponentOffset;
      skipDigits(10);
    }
    rejectTrailingCharacters("numeric literal");
    return createLexeme(Kind.NUMBER, getTokenText().replace("_", ""));
  }

  /** Skips digits, and single underscores between them. */
  private void skipDigits(int radix) {
    while (isDigit(peek(0), radix)) {
      position += peek(1) == '_' && isDigit(peek(2), radix) ? 2 : 1;
    }
  }

  private void rejectTrailingCharacters(String subject) {
    if (isWordStart(peek(0)) || isDigit(peek(0), 10)) {
      skipWord();
      throw new IllegalArgumentException(
          "trailing junk after " + subject + " at or near " + SqlValues.quote(getTokenText()));
    }
  }

  /** Reads a parameter, a dollar-quoted string or a lone dollar sign. */
  private Lexeme readDollarToken() {
    position++;
    if (isDigit(peek(0), 10)) {
      skipWhile(symbol -> isDigit(symbol, 10));
      rejectTrailingCharacters("parameter");
      return createLexeme(Kind.PARAMETER, getTokenText());
    }
    skipWhile(symbol -> symbol != '$' && isWordPart(symbol));
    if (peek(0) != '$') {
      position = start + 1;
      return createLexeme(Kind.PUNCTUATION, "$");
    }
    position++;
    String delimiter = getTokenText();
    int contentStart = position;
    // A tag has no dollar sign, so each comparison ends at the next one and the search is linear.
    while (!text.startsWith(delimiter, position)) {
      requireMoreText(delimiter);
      position++;
    }
    String content = text.substring(contentStart, position);
    position += delimiter.length();
    return createLexeme(Kind.STRING, content);
  }

  private Lexeme readOperator() {
    position++;
    if (start >= trailingSignsEnd) {
      while (OPERATOR.matches(peek(0))
          && !text.startsWith("--", position)
          && !text.startsWith("/*", position)) {
        position++;
      }
      // "a<-1" compares with -1, but "a|-1" has the operator "|-".
      if (NONSTANDARD_OPERATOR.matchesNoneOf(getTokenText())) {
        trailingSignsEnd = position;
        position = start + Math.max(1, SIGN.trimTrailingFrom(getTokenText()).length());
      }
    }
    return createLexeme(Kind.OPERATOR, getTokenText());
  }

  private void requireMoreText(String opening) {
    if (position == text.length()) {
      throw new IllegalArgumentException(
          "the opening " + Ascii.truncate(opening, 40, "...") + " is not closed");
    }
  }

  private void skipWhile(IntPredicate condition) {
    while (position < text.length() && condition.test(text.charAt(position))) {
      position++;
    }
  }

  /** Returns the character at an offset from the position, or U+0000 past the end. */
  private char peek(int offset) {
    return position + offset < text.length() ? text.charAt(position + offset) : '\0';
  }

  private String getTokenText() {
    return text.substring(start, position);
  }

  private Lexeme createLexeme(Kind kind, String value) {
    return new Lexeme(kind, value, start, position);
  }

  static boolean isDigit(int symbol, int radix) {
    return symbol < 0x80 && Character.digit(symbol, radix) >= 0;
  }

  private static boolean isWordStart(int symbol) {
    return symbol == '_'
        || symbol >= 0x80
        || Ascii.isLowerCase((char) symbol)
        || Ascii.isUpperCase((char) symbol);
  }

  private static boolean isWordPart(int symbol) {
    return isWordStart(symbol) || isDigit(symbol, 10) || symbol == '$';
  }
}
