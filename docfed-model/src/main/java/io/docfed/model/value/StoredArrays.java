package io.docfed.model.value;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.docfed.model.DocfedException;
import io.docfed.model.expression.ArrayText;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonInput;
import io.docfed.model.json.JsonValues;
import io.docfed.model.schema.DataType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stored values of array fields: the JSON text that an answer has. Invalid input throws
 * IllegalArgumentException, whose message continues a sentence about it.
 */
public final class StoredArrays {
  /** Each element takes at least a digit and a comma. */
  private static final int MAX_ELEMENT_COUNT = Values.MAX_STRING_BYTES / 2;

  /** An element's spelling may be longer than its stored text, as 1.000000 is. */
  private static final int MAX_INPUT_LENGTH = 16 * Values.MAX_STRING_BYTES;

  private StoredArrays() {}

  /** Returns the stored array of the elements' stored values, which the converter gives. */
  public static <T> String encode(
      DataType arrayType,
      List<? extends @Nullable T> elements,
      Function<T, @Nullable Object> converter) {
    ByteWriter output = new ByteWriter();
    write(output, arrayType.elementType(), convertAll(elements, converter), false);
    if (output.size() > Values.MAX_STRING_BYTES) {
      throw createLengthError();
    }
    return new String(output.getArray(), 0, output.size(), StandardCharsets.UTF_8);
  }

  /** Returns the stored values of a stored array's elements. */
  public static List<@Nullable Object> decode(DataType arrayType, String storedValue) {
    DataType type = arrayType.elementType();
    return convertAll(
        splitElements(type, storedValue), text -> ValueParser.parse("an element", type, text));
  }

  /** Writes stored elements as a JSON array. */
  public static void write(
      ByteWriter output,
      DataType elementType,
      List<@Nullable Object> elements,
      boolean numbersAsStrings) {
    output.writeByte('[');
    for (int i = 0; i < elements.size(); i++) {
      if (i > 0) {
        output.writeByte(',');
      }
      JsonValues.writeStoredValue(output, elementType, elements.get(i), numbersAsStrings);
    }
    output.writeByte(']');
  }

  /** Converts the elements that are not null. */
  public static <T> List<@Nullable Object> convertAll(
      List<? extends @Nullable T> elements, Function<T, @Nullable Object> converter) {
    List<@Nullable Object> converted = new ArrayList<>(elements.size());
    for (T element : elements) {
      converted.add(element == null ? null : converter.apply(element));
    }
    return converted;
  }

  /** Returns the elements' texts, of a JSON array or of PostgreSQL's form {@code {a,b}}. */
  public static List<@Nullable String> splitElements(DataType elementType, String text) {
    if (text.stripLeading().startsWith("{")) {
      try {
        return ArrayText.parse(text);
      } catch (DocfedException e) {
        throw createSyntaxError(e);
      }
    }
    try (JsonParser parser = JsonInput.MAPPER.createParser(text)) {
      parser.nextToken();
      List<@Nullable String> elements = readElements(elementType, parser);
      if (parser.nextToken() != null) {
        throw createSyntaxError(null);
      }
      return elements;
    } catch (JsonProcessingException e) {
      throw createSyntaxError(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the elements' texts, of the JSON array that starts at the parser's current token. */
  public static List<@Nullable String> readElements(DataType elementType, JsonParser parser)
      throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      throw createSyntaxError(null);
    }
    List<@Nullable String> elements = new ArrayList<>();
    long inputLength = 0;
    for (JsonToken token = parser.nextToken();
        token != JsonToken.END_ARRAY;
        token = parser.nextToken()) {
      if (token != JsonToken.VALUE_NULL && !JsonInput.isScalarOf(elementType, token)) {
        throw new IllegalArgumentException(
            "has an element at index %d that is not of type %s"
                .formatted(elements.size(), elementType));
      }
      inputLength += parser.getTextLength();
      if (elements.size() >= MAX_ELEMENT_COUNT || inputLength > MAX_INPUT_LENGTH) {
        throw createLengthError();
      }
      elements.add(token == JsonToken.VALUE_NULL ? null : parser.getText());
    }
    return elements;
  }

  private static IllegalArgumentException createLengthError() {
    return new IllegalArgumentException("exceeds " + Values.MAX_STRING_BYTES + " bytes as JSON");
  }

  private static IllegalArgumentException createSyntaxError(@Nullable Exception cause) {
    return new IllegalArgumentException(
        "is not an array of one dimension, such as [1, 2] or {1,2}", cause);
  }
}
