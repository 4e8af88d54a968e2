package io.docfed.model.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The member of a row or an item that names its fields whose value is JSON's null. Every other null
 * is SQL's NULL.
 */
public final class JsonNulls {
  public static final String KEY = "_json_nulls";

  /** The stored value of JSON's null. */
  public static final String VALUE = "null";

  private JsonNulls() {}

  /** Adds a name to a list, which is null while it is empty. */
  public static List<String> addName(@Nullable List<String> names, String name) {
    List<String> result = names == null ? new ArrayList<>() : names;
    result.add(name);
    return result;
  }

  /**
   * Returns the names of the fields whose stored value is JSON's null, or null if there is none.
   */
  public static @Nullable List<String> findNames(
      List<Field> fields, Function<Field, @Nullable Object> values) {
    List<String> names = null;
    for (Field field : fields) {
      if (field.type().equals(DataType.JSON) && VALUE.equals(values.apply(field))) {
        names = addName(names, field.name());
      }
    }
    return names;
  }

  /** Writes a comma and the member, unless names is null. */
  public static void writeMember(ByteWriter output, @Nullable List<String> names) {
    if (names == null) {
      return;
    }
    output.writeByte(',');
    output.writeBytes(JsonValues.encodeKey(KEY));
    for (int i = 0; i < names.size(); i++) {
      output.writeByte(i == 0 ? '{' : ',');
      output.writeBytes(JsonValues.encodeKey(names.get(i)));
      output.writeBytes(JsonValues.TRUE);
    }
    output.writeByte('}');
  }

  /** Consumes the member's value, at whose first token the parser is. */
  public static List<String> readNames(JsonParser parser) throws IOException {
    DocumentParser.checkToken(parser, JsonToken.START_OBJECT, KEY);
    List<String> names = new ArrayList<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      DocumentParser.checkToken(parser, JsonToken.VALUE_TRUE, KEY + "." + name);
      names.add(name);
    }
    return names;
  }
}
