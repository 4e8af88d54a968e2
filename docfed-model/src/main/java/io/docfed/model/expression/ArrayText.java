package io.docfed.model.expression;

import com.google.common.base.CharMatcher;
import io.docfed.model.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses and formats the text of a one-dimensional array, such as {@code {a,"b c",NULL}}. */
public final class ArrayText {
  /** PostgreSQL does not quote other spaces. */
  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\u000B\f");

  private static final CharMatcher SPECIAL = CharMatcher.anyOf("{},\"\\").or(SPACE);

  private final String text;
  private int index = 1;

  private ArrayText(String text) {
    this.text = text;
  }

  /** Returns the elements as text. Throws INVALID_QUERY if the text is not such an array. */
  public static List<@Nullable String> parse(String text) {
    return new ArrayText(text.strip()).readElements();
  }

  /** The formatter gives the text of an element that is not null. */
  public static String format(List<?> elements, Function<Object, String> formatter) {
    return elements.stream()
        .map(element -> element == null ? "NULL" : quoteElement(formatter.apply(element)))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String quoteElement(String element) {
    return element.isEmpty() || element.equalsIgnoreCase("NULL") || SPECIAL.matchesAnyOf(element)
        ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
        : element;
  }

  private List<@Nullable String> readElements() {
    check(text.startsWith("{") && text.endsWith("}"));
    List<@Nullable String> elements = new ArrayList<>();
    skipSpaces();
    boolean hasNext = index < text.length() - 1;
    while (hasNext) {
      elements.add(readElement());
      skipSpaces();
      hasNext = index < text.length() - 1;
      check(!hasNext || text.charAt(index++) == ',');
      skipSpaces();
    }
    return elements;
  }

  private @Nullable String readElement() {
    boolean isQuoted = text.charAt(index) == '"';
    index += isQuoted ? 1 : 0;
    StringBuilder element = new StringBuilder();
    int retainedLength = 0;
    boolean hasEscape = false;
    while (index < text.length() - 1 && (isQuoted ? "\"" : ",{}\"").indexOf(peek()) < 0) {
      boolean isEscape = peek() == '\\';
      hasEscape |= isEscape;
      index += isEscape ? 1 : 0;
      check(index < text.length() - 1);
      element.append(peek());
      if (isQuoted || isEscape || !SPACE.matches(peek())) {
        retainedLength = element.length();
      }
      index++;
    }
    check(isQuoted ? text.charAt(index++) == '"' : retainedLength > 0);
    String value = element.substring(0, retainedLength);
    return !isQuoted && !hasEscape && value.equalsIgnoreCase("NULL") ? null : value;
  }

  private char peek() {
    return text.charAt(index);
  }

  private void skipSpaces() {
    while (SPACE.matches(peek())) {
      index++;
    }
  }

  private void check(boolean isValid) {
    if (!isValid) {
      throw SqlValues.createDataError(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid array " + SqlValues.quote(text) + "; expected one dimension, as in {a,\"b c\"}");
    }
  }
}
