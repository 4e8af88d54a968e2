package io.docfed.model.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Utf8;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The SQL value of the type JSON, which is PostgreSQL's {@code jsonb}. Its text is the one that
 * PostgreSQL prints, and is the stored value. Two instances are equal if their texts are.
 * Thread-safe.
 *
 * <p>A node of its tree is a SortedMap in {@link #KEY_ORDER}, a List, a String, a BigDecimal, a
 * Boolean or {@link Null#INSTANCE}.
 */
public final class JsonbValue {
  /** An answer nests the value further, and JSON parsers commonly accept 1,000 levels. */
  public static final int MAX_DEPTH = 500;

  /** The most digits on each side of a number's point. */
  public static final int MAX_DIGIT_COUNT = 400;

  private static final JsonFactory FACTORY = new JsonFactory();
  private static final Comparator<String> KEY_ORDER =
      Comparator.<String>comparingInt(Utf8::encodedLength).thenComparing(Values::compareStrings);

  /** The node of the JSON literal {@code null}. */
  public enum Null {
    INSTANCE
  }

  // At least one is set, and the other is derived when it is first needed.
  private volatile @Nullable String text;
  private volatile @Nullable Object root;

  private JsonbValue(@Nullable String text, @Nullable Object root) {
    this.text = text;
    this.root = root;
  }

  /** The text must be a result of {@link #toString}. */
  public static JsonbValue fromStoredValue(String text) {
    return new JsonbValue(text, null);
  }

  public static JsonbValue fromNode(Object node) {
    return new JsonbValue(null, node);
  }

  public static SortedMap<String, Object> createObjectNode() {
    return new TreeMap<>(KEY_ORDER);
  }

  /**
   * Parses any JSON text. The last of repeated keys counts. Throws IllegalArgumentException, whose
   * message continues a sentence about the text.
   */
  public static JsonbValue parse(String text) {
    return formatEagerly(parseTree(text));
  }

  /** Like {@link #parse}, for the value that starts at the parser's current token. */
  public static JsonbValue read(JsonParser parser) throws IOException {
    return formatEagerly(new TreeReader(parser).readNode(0));
  }

  /** Enforces the limit on the text's length. */
  private static JsonbValue formatEagerly(Object root) {
    return new JsonbValue(formatTree(root), root);
  }

  private static Object parseTree(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      parser.nextToken();
      Object root = new TreeReader(parser).readNode(0);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("has more than one JSON value");
      }
      return root;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("is not valid JSON", e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails as soon as the text must be too long, since a tree takes many times its bytes. */
  private static final class TreeReader {
    private final JsonParser parser;

    /** A lower bound of the text's length, unless keys repeat. */
    private long minLength;

    TreeReader(JsonParser parser) {
      this.parser = parser;
    }

    Object readNode(int depth) throws IOException {
      if (depth > MAX_DEPTH) {
        throw new IllegalArgumentException("is nested more than " + MAX_DEPTH + " levels deep");
      }
      return switch (parser.currentToken()) {
        case START_OBJECT -> {
          SortedMap<String, Object> members = createObjectNode();
          for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
            addLength(key.length() + "\"\": , ".length());
            parser.nextToken();
            members.put(checkString(key), readNode(depth + 1));
          }
          yield members;
        }
        case START_ARRAY -> {
          List<Object> elements = new ArrayList<>();
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            addLength(", ".length());
            elements.add(readNode(depth + 1));
          }
          yield elements;
        }
        case VALUE_STRING -> {
          addLength(parser.getTextLength());
          yield checkString(parser.getText());
        }
        case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
          BigDecimal number = checkNumber(parser.getDecimalValue());
          addLength(number.precision());
          yield number;
        }
        case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
        case VALUE_NULL -> Null.INSTANCE;
        case null, default -> throw new IllegalArgumentException("is not valid JSON");
      };
    }

    private void addLength(int length) {
      minLength += length;
      checkLength(minLength);
    }
  }

  private static void checkLength(long length) {
    if (length > Values.MAX_STRING_BYTES) {
      throw new IllegalArgumentException("exceeds " + Values.MAX_STRING_BYTES + " bytes");
    }
  }

  private static String checkString(String text) {
    if (text.codePoints()
        .anyMatch(point -> point == 0 || Character.getType(point) == Character.SURROGATE)) {
      throw new IllegalArgumentException("contains U+0000 or an unpaired surrogate");
    }
    return text;
  }

  private static BigDecimal checkNumber(BigDecimal number) {
    if (number.scale() > MAX_DIGIT_COUNT
        || (long) number.precision() - number.scale() > MAX_DIGIT_COUNT) {
      throw new IllegalArgumentException(
          "has a number with more than " + MAX_DIGIT_COUNT + " digits on one side of its point");
    }
    return number.scale() < 0 ? number.setScale(0) : number;
  }

  public Object getRoot() {
    Object known = root;
    if (known == null) {
      known = parseTree(toString());
      root = known;
    }
    return known;
  }

  @Override
  public String toString() {
    String known = text;
    if (known == null) {
      known = formatTree(getRoot());
      text = known;
    }
    return known;
  }

  private static String formatTree(Object root) {
    StringBuilder output = new StringBuilder();
    appendNode(output, root);
    return output.toString();
  }

  private static void appendNode(StringBuilder output, Object node) {
    String separator = "";
    switch (node) {
      case Map<?, ?> members -> {
        output.append('{');
        for (Map.Entry<?, ?> member : members.entrySet()) {
          appendString(output.append(separator), (String) member.getKey());
          appendNode(output.append(": "), member.getValue());
          separator = ", ";
        }
        output.append('}');
      }
      case List<?> elements -> {
        output.append('[');
        for (Object element : elements) {
          appendNode(output.append(separator), element);
          separator = ", ";
        }
        output.append(']');
      }
      case String string -> appendString(output, string);
      case BigDecimal number -> output.append(number.toPlainString());
      case Boolean flag -> output.append(flag);
      default -> output.append("null");
    }
    // Exponents can make the text much longer than the input.
    checkLength(output.length());
  }

  /** Unlike Jackson, PostgreSQL writes hexadecimal digits in lower case. */
  private static void appendString(StringBuilder output, String string) {
    output.append('"');
    for (int i = 0; i < string.length(); i++) {
      char symbol = string.charAt(i);
      int escapeIndex = symbol > '\\' ? -1 : "\"\\\b\f\n\r\t".indexOf(symbol);
      if (escapeIndex >= 0) {
        output.append('\\').append("\"\\bfnrt".charAt(escapeIndex));
      } else if (symbol < ' ') {
        output.append("\\u%04x".formatted((int) symbol));
      } else {
        output.append(symbol);
      }
    }
    output.append('"');
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof JsonbValue value && toString().equals(value.toString());
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }
}
