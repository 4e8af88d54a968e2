package io.docfed.model.expression;

import com.google.common.base.CharMatcher;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A LIKE pattern, as the segments between its % signs. Taking the first occurrence of each segment
 * never needs backtracking, so the text is read once. A segment with _ costs one word operation for
 * every 64 of its characters at each position.
 */
final class LikePattern implements CompiledPattern {
  private static final int ANY = -1;
  private static final int MAX_MASK_WORDS = 1 << 20;
  private static final int MAX_SEGMENT_COUNT = 1 << 14;
  private static final int SEGMENT_BYTES = 128;

  private final boolean ignoreCase;
  private final int[] prefix;

  /** Null if the pattern has no %. */
  private final int @Nullable [] suffix;

  private final List<Segment> innerSegments = new ArrayList<>();
  private long byteCount;
  private long maskWordCount;

  @FunctionalInterface
  private interface Segment {
    /** Returns the index after the first occurrence at or after start, or -1. */
    int findEnd(String text, int start, WorkMeter meter);
  }

  LikePattern(String pattern, boolean ignoreCase) {
    this.ignoreCase = ignoreCase;
    List<int[]> segments = split(ignoreCase ? TextFunctions.toLowerCase(pattern) : pattern);
    prefix = segments.removeFirst();
    suffix = segments.isEmpty() ? null : segments.removeLast();
    byteCount = 8L * pattern.length() + (long) SEGMENT_BYTES * segments.size();
    for (int[] symbols : segments) {
      innerSegments.add(
          Arrays.stream(symbols).anyMatch(symbol -> symbol == ANY)
              ? compileWildcards(symbols)
              : compileLiteral(new String(symbols, 0, symbols.length)));
    }
  }

  /** Returns a pattern for the part of a prefix that needs no escape. */
  static String matchPrefix(String prefix) {
    int end = CharMatcher.anyOf("%_\\").indexIn(prefix);
    return (end < 0 ? prefix : prefix.substring(0, end)) + "%";
  }

  /** Returns parts that every match of the pattern has, with or without regard to letter case. */
  static List<WordPart> listWordParts(String pattern) {
    List<WordPart> parts = new ArrayList<>();
    List<int[]> segments = split(pattern);
    for (int i = 0; i < segments.size(); i++) {
      int[] symbols = segments.get(i);
      int start = 0;
      for (int end = 0; end <= symbols.length; end++) {
        if (end == symbols.length || symbols[end] == ANY) {
          parts.addAll(
              WordPart.split(
                  new String(symbols, start, end - start),
                  i == 0 && start == 0,
                  i == segments.size() - 1 && end == symbols.length));
          start = end + 1;
        }
      }
    }
    return parts;
  }

  /** Returns whether the pattern's last character other than % is a letter or digit. */
  static boolean endsWithWordPart(String pattern) {
    List<int[]> segments = split(pattern);
    segments.removeIf(symbols -> symbols.length == 0);
    return !segments.isEmpty()
        && WordParser.isAlphanumeric(segments.getLast()[segments.getLast().length - 1]);
  }

  boolean endsWithWildcard() {
    return suffix != null && suffix.length == 0;
  }

  boolean matches(String original, WorkMeter meter) {
    String text = ignoreCase ? TextFunctions.toLowerCase(original) : original;
    meter.addWork(4L * text.length());
    int index = matchAt(text, 0, prefix);
    if (suffix == null) {
      return index == text.length();
    }
    for (int i = 0; i < innerSegments.size() && index >= 0; i++) {
      index = innerSegments.get(i).findEnd(text, index, meter);
    }
    return index >= 0
        && text.codePointCount(index, text.length()) >= suffix.length
        && matchAt(text, text.offsetByCodePoints(text.length(), -suffix.length), suffix) >= 0;
  }

  @Override
  public long estimateBytes() {
    return byteCount + Long.BYTES * maskWordCount;
  }

  /** Returns the code points of each segment, without empty inner segments. */
  private static List<int[]> split(String pattern) {
    int[] symbols = pattern.codePoints().toArray();
    List<int[]> segments = new ArrayList<>();
    int length = 0;
    int index = 0;
    while (index < symbols.length) {
      int symbol = symbols[index++];
      if (symbol == '\\' && index == symbols.length) {
        throw SqlValues.createDataError(
            SqlState.INVALID_ESCAPE_SEQUENCE,
            "LIKE pattern must not end with the escape character");
      } else if (symbol != '%') {
        symbols[length++] = symbol == '\\' ? symbols[index++] : symbol == '_' ? ANY : symbol;
      } else if (length > 0 || segments.isEmpty()) {
        segments.add(Arrays.copyOf(symbols, length));
        length = 0;
        checkSize(segments.size() <= MAX_SEGMENT_COUNT);
      }
    }
    segments.add(Arrays.copyOf(symbols, length));
    return segments;
  }

  /** Returns the index after the symbols if they occur at start, or else -1. */
  private static int matchAt(String text, int start, int[] symbols) {
    int index = start;
    for (int symbol : symbols) {
      if (index == text.length() || (symbol != ANY && symbol != text.codePointAt(index))) {
        return -1;
      }
      index += Character.charCount(text.codePointAt(index));
    }
    return index;
  }

  private static Segment compileLiteral(String literal) {
    TextSearch search = new TextSearch(literal);
    return (text, start, _) -> {
      int index = search.findStart(text, start);
      return index < 0 ? -1 : index + literal.length();
    };
  }

  /** Bit n of a character's mask is set if position n of the segment accepts the character. */
  private Segment compileWildcards(int[] symbols) {
    int[] alphabet = Arrays.stream(symbols).sorted().distinct().toArray();
    int wordCount = Math.ceilDiv(symbols.length, Long.SIZE);
    maskWordCount += (long) alphabet.length * wordCount;
    byteCount += 24L * alphabet.length;
    checkSize(maskWordCount <= MAX_MASK_WORDS);
    long[][] masks = new long[alphabet.length][wordCount];
    for (int i = 0; i < symbols.length; i++) {
      masks[Arrays.binarySearch(alphabet, symbols[i])][i / Long.SIZE] |= 1L << i;
    }
    // ANY sorts first, and its mask also serves the characters outside the alphabet.
    for (long[] mask : masks) {
      Arrays.setAll(mask, word -> mask[word] | masks[0][word]);
    }
    long lastBit = 1L << (symbols.length - 1);
    return (text, start, meter) -> {
      // Shift-and: bit n is set if the first n + 1 symbols match the text that ends here.
      long[] state = new long[wordCount];
      int index = start;
      while (index < text.length()) {
        int next = text.codePointAt(index);
        index += Character.charCount(next);
        long[] mask = masks[Math.max(0, Arrays.binarySearch(alphabet, next))];
        long carry = 1;
        for (int word = 0; word < wordCount; word++) {
          long shifted = state[word] << 1 | carry;
          carry = state[word] >>> (Long.SIZE - 1);
          state[word] = shifted & mask[word];
        }
        if ((state[wordCount - 1] & lastBit) != 0) {
          return index;
        }
        meter.addWork(wordCount);
      }
      return -1;
    };
  }

  private static void checkSize(boolean isWithinLimit) {
    if (!isWithinLimit) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the LIKE pattern has more than %d %% signs, or its _ signs need more than %d bytes"
              .formatted(MAX_SEGMENT_COUNT, Long.BYTES * MAX_MASK_WORDS));
    }
  }
}
