package io.docfed.model.expression;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableIntArray;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.value.Values;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** String functions, all in linear time. Positions and lengths count code points. */
final class TextFunctions {
  private TextFunctions() {}

  static String toLowerCase(String text) {
    return CharMatcher.ascii().matchesAllOf(text)
        ? text.toLowerCase(Locale.ROOT)
        : mapCodePoints(text, Character::toLowerCase);
  }

  static String toUpperCase(String text) {
    return mapCodePoints(text, Character::toUpperCase);
  }

  static long countCodePoints(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Removes any of the characters from one or both ends. */
  static String trim(String text, String characters, boolean trimsStart, boolean trimsEnd) {
    Set<Integer> removed =
        characters.length() == 1
            ? Set.of(characters.codePointAt(0))
            : characters.codePoints().boxed().collect(Collectors.toSet());
    int start = 0;
    int end = text.length();
    while (trimsStart && start < end && removed.contains(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (trimsEnd && start < end && removed.contains(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  /** Appends to a function's result. Throws LIMIT_EXCEEDED if that becomes too long for a value. */
  static void append(StringBuilder result, String text) {
    checkLength((long) result.length() + text.length());
    result.append(text);
  }

  static void checkLength(long length) {
    if (length > Values.MAX_STRING_BYTES) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "a computed string exceeds " + Values.MAX_STRING_BYTES + " characters");
    }
  }

  /** Joins the values that are not NULL. A Boolean is t or f, and any other value is text. */
  static String join(String separator, List<? extends @Nullable Object> values) {
    StringBuilder result = new StringBuilder();
    String nextSeparator = "";
    for (Object value : values) {
      if (value != null) {
        append(result, nextSeparator);
        append(result, value instanceof Boolean flag ? (flag ? "t" : "f") : (String) value);
        nextSeparator = separator;
      }
    }
    return result.toString();
  }

  /** The start is numbered from 1, and positions before 1 count toward the length. */
  static String substring(String text, long start, @Nullable Long length) {
    if (length != null && length < 0) {
      throw SqlValues.createDataError(
          SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    int size = (int) countCodePoints(text);
    int first = Math.clamp(start - 1, 0, size);
    int end = length == null ? size : Math.clamp(start - 1 + length, first, size);
    return text.substring(text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, end));
  }

  /** A negative count is the number of characters to drop from the end. */
  static String takeLeft(String text, long count) {
    return substring(text, 1, count < 0 ? Math.max(0, countCodePoints(text) + count) : count);
  }

  /** A negative count is the number of characters to drop from the start. */
  static String takeRight(String text, long count) {
    return substring(text, 1 + (count < 0 ? -count : countCodePoints(text) - count), null);
  }

  /** Text that is longer than the length is cut at its end. */
  static String pad(String text, long length, String padding, boolean padsStart) {
    long missingCount = length - countCodePoints(text);
    if (missingCount <= 0 || padding.isEmpty()) {
      return takeLeft(text, Math.max(0, length));
    }
    checkLength(length);
    String filler =
        takeLeft(
            padding.repeat((int) Math.ceilDiv(missingCount, countCodePoints(padding))),
            missingCount);
    checkLength((long) filler.length() + text.length());
    return padsStart ? filler + text : text + filler;
  }

  /** A word is a sequence of letters and digits. */
  static String capitalizeWords(String text) {
    StringBuilder result = new StringBuilder(text.length());
    boolean isInWord = false;
    for (int symbol : text.codePoints().toArray()) {
      result.appendCodePoint(
          isInWord ? Character.toLowerCase(symbol) : Character.toUpperCase(symbol));
      isInWord = Character.isLetterOrDigit(symbol);
    }
    return result.toString();
  }

  /** Replaces each of the originals by the replacement at its index, or by nothing. */
  static String translate(String text, String originals, String replacements) {
    Map<Integer, Integer> mapping = new HashMap<>();
    PrimitiveIterator.OfInt remaining = replacements.codePoints().iterator();
    originals
        .codePoints()
        .forEach(
            symbol -> mapping.putIfAbsent(symbol, remaining.hasNext() ? remaining.nextInt() : -1));
    StringBuilder result = new StringBuilder(text.length());
    text.codePoints()
        .map(symbol -> mapping.getOrDefault(symbol, symbol))
        .filter(symbol -> symbol >= 0)
        .forEach(result::appendCodePoint);
    checkLength(result.length());
    return result.toString();
  }

  @SuppressWarnings("deprecation") // The function is MD5 by definition.
  static String computeMd5(String text, WorkMeter meter) {
    meter.addWork(4L * text.length());
    return Hashing.md5().hashString(text, StandardCharsets.UTF_8).toString();
  }

  /** Returns the position of the first occurrence, numbered from 1, or 0 if there is none. */
  static long findPosition(String text, String needle) {
    int index = new TextSearch(needle).findStart(text, 0);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
  }

  static String replace(String text, String needle, String replacement) {
    ImmutableIntArray starts = findOccurrences(text, needle);
    StringBuilder result = new StringBuilder();
    int end = 0;
    for (int i = 0; i < starts.length(); i++) {
      append(result.append(text, end, starts.get(i)), replacement);
      end = starts.get(i) + needle.length();
    }
    append(result, text.substring(end));
    return result.toString();
  }

  /** Parts are numbered from 1, or from -1 at the end. */
  static String getPart(String text, String delimiter, long number) {
    if (number == 0) {
      throw SqlValues.createDataError(
          SqlState.INVALID_PARAMETER_VALUE, "the part number of split_part must not be zero");
    }
    ImmutableIntArray starts = findOccurrences(text, delimiter);
    long index = number > 0 ? number - 1 : starts.length() + 1L + number;
    if (index < 0 || index > starts.length()) {
      return "";
    }
    return text.substring(
        index == 0 ? 0 : starts.get((int) index - 1) + delimiter.length(),
        index == starts.length() ? text.length() : starts.get((int) index));
  }

  /** Returns the start of each occurrence, without overlaps. An empty needle has none. */
  private static ImmutableIntArray findOccurrences(String text, String needle) {
    ImmutableIntArray.Builder starts = ImmutableIntArray.builder();
    TextSearch search = new TextSearch(needle);
    int index = needle.isEmpty() ? -1 : search.findStart(text, 0);
    while (index >= 0) {
      starts.add(index);
      index = search.findStart(text, index + needle.length());
    }
    return starts.build();
  }

  private static String mapCodePoints(String text, IntUnaryOperator mapping) {
    StringBuilder result = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); ) {
      int symbol = text.codePointAt(index);
      index += Character.charCount(symbol);
      result.appendCodePoint(mapping.applyAsInt(symbol));
    }
    return result.toString();
  }
}
