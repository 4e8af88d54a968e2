package io.docfed.store.mongodb;

import io.docfed.model.value.JsonbValue;
import io.docfed.source.mapping.FieldMapping;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.jspecify.annotations.Nullable;

/** Converts between JSON values and the BSON values that mean the same. */
final class BsonJson {
  /** MongoDB stores 100 levels, of which the path and the update need some. */
  private static final int MAX_DEPTH = 80;

  /** A DBRef begins with these keys, in this order. */
  private static final List<String> DB_REF_KEYS = List.of("$ref", "$id", "$db");

  private BsonJson() {}

  /** Throws SOURCE_ERROR for a value that JSON lacks, such as a date or NaN. */
  static String formatJson(BsonValue value, FieldMapping mapping) {
    try {
      return JsonbValue.fromNode(toNode(value)).toString();
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw mapping.createValueError(mapping.getName() + " is not JSON: " + e.getMessage());
    }
  }

  private static Object toNode(BsonValue value) {
    return switch (value) {
      case BsonNull _ -> JsonbValue.Null.INSTANCE;
      case MalformedString _ -> throw new IllegalArgumentException("a string is not UTF-8");
      case BsonString text -> text.getValue();
      case BsonBoolean flag -> flag.getValue();
      case BsonInt32 _, BsonInt64 _ -> BigDecimal.valueOf(value.asNumber().longValue());
      case BsonDouble number when Double.isFinite(number.getValue()) ->
          BigDecimal.valueOf(number.getValue());
      case BsonDecimal128 number when number.getValue().isFinite() ->
          new BigDecimal(number.getValue().toString());
      case BsonArray elements -> elements.stream().map(BsonJson::toNode).toList();
      case BsonDocument document -> {
        SortedMap<String, Object> members = JsonbValue.createObjectNode();
        document.forEach((key, member) -> members.put(key, toNode(member)));
        yield members;
      }
      default ->
          throw new IllegalArgumentException(
              value.isNumber()
                  ? "it holds NaN or an infinity"
                  : "it holds the BSON type " + value.getBsonType());
    };
  }

  /**
   * Returns null if no BSON value reads back as the value. A BSON null reads as NULL.
   *
   * @param isAdopted whether MongoDB has held the value, so that no limit of new values applies
   */
  static @Nullable BsonValue findBsonValue(JsonbValue value, boolean isAdopted) {
    Object root = value.getRoot();
    try {
      return root instanceof JsonbValue.Null || !(isAdopted || isWritable(root, 0))
          ? null
          : fromNode(root);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /** MongoDB gives keys such as $ref and $id a meaning. */
  private static boolean isWritable(Object node, int depth) {
    return depth <= MAX_DEPTH
        && switch (node) {
          case List<?> elements ->
              elements.stream().allMatch(element -> isWritable(element, depth + 1));
          case Map<?, ?> members ->
              members.keySet().stream().noneMatch(key -> ((String) key).startsWith("$"))
                  && members.values().stream().allMatch(member -> isWritable(member, depth + 1));
          default -> true;
        };
  }

  private static BsonValue fromNode(Object node) {
    return switch (node) {
      case String text -> new BsonString(text);
      case Boolean flag -> BsonBoolean.valueOf(flag);
      case BigDecimal number -> fromNumber(number);
      case List<?> elements -> new BsonArray(elements.stream().map(BsonJson::fromNode).toList());
      case Map<?, ?> members -> {
        BsonDocument document = new BsonDocument();
        DB_REF_KEYS.stream()
            .filter(members::containsKey)
            .forEach(key -> document.put(key, BsonNull.VALUE));
        members.forEach((key, member) -> document.put((String) key, fromNode(member)));
        yield document;
      }
      default -> BsonNull.VALUE;
    };
  }

  /** Chooses the most usual type that keeps the number's text. */
  private static BsonValue fromNumber(BigDecimal number) {
    int bitCount = number.unscaledValue().bitLength();
    if (number.scale() == 0 && bitCount < Long.SIZE) {
      return bitCount < Integer.SIZE
          ? new BsonInt32(number.intValue())
          : new BsonInt64(number.longValue());
    }
    String text = number.toPlainString();
    double nearest = number.doubleValue();
    if (Double.isFinite(nearest) && BigDecimal.valueOf(nearest).toPlainString().equals(text)) {
      return new BsonDouble(nearest);
    }
    Decimal128 decimal = new Decimal128(number);
    if (!decimal.bigDecimalValue().toPlainString().equals(text)) {
      throw new IllegalArgumentException(text + " has more digits than a decimal");
    }
    return new BsonDecimal128(decimal);
  }
}
