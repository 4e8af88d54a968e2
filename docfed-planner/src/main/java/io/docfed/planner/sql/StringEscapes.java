package io.docfed.planner.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Decodes the escapes of a quoted token. An invalid escape throws IllegalArgumentException. */
final class StringEscapes {
  /** Joins the parts of a continued escape string, so that no numeric escape spans two of them. */
  static final String PART_SEPARATOR = "\\\0";

  private final String content;
  private final StringBuilder output = new StringBuilder();

  /** The bytes of adjacent octal and hexadecimal escapes, which together must be UTF-8. */
  private final ByteArrayOutputStream pendingBytes = new ByteArrayOutputStream();

  private int position;

  private StringEscapes(String content) {
    this.content = content;
  }

  /** Decodes the content of {@code E'...'}. */
  static String decodeBackslashes(String content) {
    StringEscapes decoder = new StringEscapes(content);
    while (decoder.position < content.length()) {
      char symbol = content.charAt(decoder.position++);
      if (symbol == '\\') {
        decoder.decodeBackslashEscape();
      } else {
        decoder.appendCodePoint(symbol);
      }
    }
    return decoder.finishOutput();
  }

  /** Decodes the content of {@code U&'...'}, whose escape character the UESCAPE clause chooses. */
  static String decodeUnicode(String content, String escape) {
    if (!escape.matches("[\\p{Graph}&&[^\\p{XDigit}+'\"]]")) {
      throw new IllegalArgumentException("invalid Unicode escape character");
    }
    StringEscapes decoder = new StringEscapes(content);
    while (decoder.position < content.length()) {
      if (!decoder.skipPrefix(escape)) {
        decoder.appendCodePoint(content.charAt(decoder.position++));
      } else if (decoder.skipPrefix(escape)) {
        decoder.appendCodePoint(escape.charAt(0));
      } else {
        decoder.decodeCodePoint(decoder.skipPrefix("+") ? 6 : 4);
      }
    }
    return decoder.finishOutput();
  }

  private void decodeBackslashEscape() {
    if (countDigits(8, 1) > 0) {
      pendingBytes.write(readDigits(8, 3));
      return;
    }
    char symbol = content.charAt(position++);
    switch (symbol) {
      case '\0' -> {}
      case 'b' -> appendCodePoint('\b');
      case 'f' -> appendCodePoint('\f');
      case 'n' -> appendCodePoint('\n');
      case 'r' -> appendCodePoint('\r');
      case 't' -> appendCodePoint('\t');
      case 'u' -> decodeCodePoint(4);
      case 'U' -> decodeCodePoint(8);
      default -> {
        if (symbol == 'x' && countDigits(16, 1) > 0) {
          pendingBytes.write(readDigits(16, 2));
        } else {
          appendCodePoint(symbol);
        }
      }
    }
  }

  private void decodeCodePoint(int digitCount) {
    int codePoint = countDigits(16, digitCount) == digitCount ? readDigits(16, digitCount) : -1;
    if (!Character.isValidCodePoint(codePoint)) {
      throw new IllegalArgumentException(
          "invalid Unicode escape; expected " + digitCount + " hexadecimal digits up to 10FFFF");
    }
    appendCodePoint(codePoint);
  }

  private boolean skipPrefix(String prefix) {
    boolean isPresent = content.startsWith(prefix, position);
    position += isPresent ? prefix.length() : 0;
    return isPresent;
  }

  private int countDigits(int radix, int maxCount) {
    int count = 0;
    while (count < maxCount
        && position + count < content.length()
        && Tokenizer.isDigit(content.charAt(position + count), radix)) {
      count++;
    }
    return count;
  }

  private int readDigits(int radix, int maxCount) {
    int start = position;
    position += countDigits(radix, maxCount);
    return Integer.parseUnsignedInt(content, start, position, radix);
  }

  private void appendCodePoint(int codePoint) {
    flushBytes();
    output.appendCodePoint(codePoint);
  }

  private void flushBytes() {
    if (pendingBytes.size() > 0) {
      try {
        output.append(UTF_8.newDecoder().decode(ByteBuffer.wrap(pendingBytes.toByteArray())));
      } catch (CharacterCodingException e) {
        throw new IllegalArgumentException("the escaped bytes are not valid UTF-8", e);
      }
      pendingBytes.reset();
    }
  }

  private String finishOutput() {
    flushBytes();
    if (hasInvalidCodePoint(output)) {
      throw new IllegalArgumentException("an escape denotes U+0000 or an unpaired surrogate");
    }
    return output.toString();
  }

  static boolean hasInvalidCodePoint(CharSequence text) {
    int index = 0;
    while (index < text.length()) {
      int codePoint = Character.codePointAt(text, index);
      if (codePoint == 0
          || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
        return true;
      }
      index += Character.charCount(codePoint);
    }
    return false;
  }
}
