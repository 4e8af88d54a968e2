package io.docfed.store.mongodb;

import com.google.common.collect.Lists;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.value.JsonbValue;
import io.docfed.model.value.Row;
import io.docfed.model.value.StoredArrays;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.StoreOptions;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonSymbol;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Converts one field between stored values and one BSON type. A number is read from any numeric
 * type.
 */
public record BsonField(FieldMapping mapping, Type type) {
  /**
   * Up to this stored value, a double's shortest decimal form is within half a unit of its exact
   * value.
   */
  private static final long MAX_DOUBLE_VALUE = 1_000_000_000_000_000L;

  static final LocalDate FIRST_DATE = LocalDate.of(1, 1, 1);

  /** The day after the last valid date. */
  static final LocalDate END_DATE = LocalDate.of(10_000, 1, 1);

  /** The BSON types that a field can have. */
  public enum Type {
    STRING,
    INT,
    LONG,
    DOUBLE,
    DECIMAL,
    BOOL,
    DATE,
    OBJECT_ID,
    ARRAY,
    /** Any value that JSON has too. */
    JSON;

    boolean isNumber() {
      return this == INT || this == LONG || this == DOUBLE || this == DECIMAL;
    }

    /** Returns the name that MongoDB's $type uses. */
    String getAlias() {
      return this == OBJECT_ID ? "objectId" : name().toLowerCase(Locale.ROOT);
    }
  }

  /** Reads the field's entry in types, which defaults to the closest BSON type. */
  static BsonField read(FieldMapping mapping, StoreOptions types) {
    DataType dataType = mapping.getField().type();
    List<Type> allowed =
        mapping.hasCodes() || mapping.getDateFormat() != null
            ? List.of(Type.STRING, Type.INT, Type.LONG)
            : listTypes(dataType);
    String name = mapping.getField().name();
    String alias = types.findString(name).orElse(allowed.getFirst().getAlias());
    Type type =
        allowed.stream()
            .filter(candidate -> candidate.getAlias().equals(alias))
            .findFirst()
            .orElseThrow(
                () ->
                    types.createError(
                        name, "expected one of " + Lists.transform(allowed, Type::getAlias)));
    if (type.isNumber()
        && !mapping.getCodes().keySet().stream()
            .allMatch(code -> code.matches("0|-?[1-9]\\d{0,8}"))) {
      throw types.createError(name, "is " + alias + ", but not every code is an integer");
    }
    if (type.isNumber()
        && mapping.getDateFormat() != null
        && !mapping.getDateFormat().getPattern().equals("YYYYMMDD")) {
      throw types.createError(name, "is " + alias + ", which needs the format YYYYMMDD");
    }
    if (!mapping.getName().matches("[^$.\0][^.\0]*(\\.[^$.\0][^.\0]*)*")) {
      throw mapping.createError(mapping.getName() + " is not a property name or dotted path");
    }
    return new BsonField(mapping, type);
  }

  /** The first is the default. */
  private static List<Type> listTypes(DataType dataType) {
    return switch (dataType.kind()) {
      case VARCHAR -> List.of(Type.STRING, Type.OBJECT_ID);
      case BOOLEAN -> List.of(Type.BOOL, Type.STRING);
      case INTEGER -> List.of(Type.INT, Type.LONG, Type.DOUBLE, Type.DECIMAL, Type.STRING);
      case BIGINT -> List.of(Type.LONG, Type.INT, Type.DOUBLE, Type.DECIMAL, Type.STRING);
      case DECIMAL -> List.of(Type.DECIMAL, Type.LONG, Type.INT, Type.DOUBLE, Type.STRING);
      case DATE -> List.of(Type.DATE, Type.STRING);
      case TIMESTAMP -> List.of(Type.DATE, Type.LONG, Type.STRING);
      case DOUBLE -> List.of(Type.DOUBLE, Type.STRING);
      case JSON -> List.of(Type.JSON, Type.STRING);
      case ARRAY -> List.of(Type.ARRAY, Type.STRING);
      default -> throw dataType.createNotStoredError();
    };
  }

  /** The elements of an array have the default type. */
  private BsonField createElementField() {
    return new BsonField(
        mapping.createElementMapping(), listTypes(getField().type().elementType()).getFirst());
  }

  Field getField() {
    return mapping.getField();
  }

  String getPath() {
    return mapping.getName();
  }

  /** Returns whether MongoDB orders the BSON values as the engine orders the stored ones. */
  boolean preservesOrder() {
    return !mapping.hasCodes()
        && mapping.getDateFormat() == null
        && getField().type().hasStoredEquality()
        && !mapping.isConstant()
        && (type != Type.STRING || getField().type().isText());
  }

  /** Stands for the value at a path through a scalar or an array. No field type accepts it. */
  private static final class NonDocumentParent extends BsonSymbol {
    NonDocumentParent(BsonValue parent) {
      super(parent.getBsonType().name());
    }
  }

  /** Returns the value at a dotted path, null if it is absent, or a {@link NonDocumentParent}. */
  public static BsonValue findValue(BsonDocument document, String path) {
    int dot = path.indexOf('.');
    BsonValue value = document.get(dot < 0 ? path : path.substring(0, dot), BsonNull.VALUE);
    return dot < 0 || value.isNull()
        ? value
        : value.isDocument()
            ? findValue(value.asDocument(), path.substring(dot + 1))
            : new NonDocumentParent(value);
  }

  /** Throws SOURCE_ERROR if the value does not fit the field. */
  @Nullable Object readStoredValue(BsonDocument document) {
    return mapping.isConstant()
        ? mapping.getConstant()
        : mapping.toStoredValue(readExternalValue(document));
  }

  /** Returns whether the BSON type can hold a time outside the years 1 to 9999. */
  boolean isInstant() {
    return !mapping.isConstant() && (type == Type.DATE || isEpochMicros());
  }

  /** Throws SOURCE_ERROR if the row's value is a time outside the years 1 to 9999. */
  void checkYear(Row row) {
    checkStoredYear(row.get(getField()));
  }

  private void checkStoredYear(@Nullable Object storedValue) {
    DataType dataType = getField().type();
    if (isInstant()
        && storedValue instanceof Long value
        && (value < toStoredTime(FIRST_DATE) || value >= toStoredTime(END_DATE))) {
      throw mapping.createValueError(
          Objects.requireNonNull(dataType.toSqlValue(value)), "is outside the years 1 to 9999");
    }
  }

  /** Returns the stored value of the start of the date. */
  long toStoredTime(LocalDate date) {
    return getField().type().toStoredScale(date).longValueExact();
  }

  @Nullable Object readExternalValue(BsonDocument document) {
    return toExternalValue(findValue(document, getPath()));
  }

  /** Throws SOURCE_ERROR for another BSON type, or a time outside the years 1 to 9999. */
  public @Nullable Object toCheckedExternalValue(BsonValue value) {
    Object external = toExternalValue(value);
    if (external != null && isInstant()) {
      checkStoredYear(mapping.toStoredValue(external));
    }
    return external;
  }

  private @Nullable Object toExternalValue(BsonValue value) {
    return switch (value) {
      case BsonNull _ -> null;
      case MalformedString _ -> throw mapping.createValueError(getPath() + " is not UTF-8");
      case NonDocumentParent parent ->
          throw mapping.createValueError(
              "a parent of %s has the BSON type %s instead of object"
                  .formatted(getPath(), parent.getSymbol()));
      case BsonValue _ when type == Type.JSON -> BsonJson.formatJson(value, mapping);
      case BsonArray elements when type == Type.ARRAY ->
          StoredArrays.<BsonValue>convertAll(
              elements, createElementField()::toCheckedExternalValue);
      case BsonDouble number when type == Type.DOUBLE && getField().type().isFloatingPoint() ->
          number.getValue();
      case BsonString text when type == Type.STRING -> text.getValue();
      case BsonObjectId id when type == Type.OBJECT_ID -> id.getValue().toHexString();
      case BsonBoolean flag when type == Type.BOOL -> flag.getValue();
      case BsonDateTime time when type == Type.DATE -> Instant.ofEpochMilli(time.getValue());
      case BsonInt32 number when type.isNumber() -> fromInteger(number.getValue());
      case BsonInt64 number when type.isNumber() -> fromInteger(number.getValue());
      case BsonDecimal128 number when type.isNumber() && !isEpochMicros() ->
          number.getValue().toString();
      case BsonDouble number when type.isNumber() && !isEpochMicros() ->
          fromDouble(number.getValue());
      case BsonValue other ->
          throw mapping.createValueError(
              "%s has the BSON type %s instead of %s"
                  .formatted(getPath(), other.getBsonType(), type.getAlias()));
    };
  }

  /** Returns the BSON value that reads back as the stored value, or null if there is none. */
  public @Nullable BsonValue findBsonValue(Object storedValue) {
    Object external = mapping.findExternalValue(storedValue);
    return external == null
            || (mapping.getDateFormat() != null
                && type.isNumber()
                && external.toString().startsWith("0"))
        ? null
        : convertValue(storedValue, external);
  }

  /**
   * Returns the BSON values that equal all those that read as the stored value. The double nearest
   * to a fraction does not equal its decimal. Throws INVALID_REQUEST if there is none.
   */
  List<BsonValue> listEqualValues(Object storedValue) {
    if (!type.isNumber()
        || !(mapping.findExternalValue(storedValue) instanceof BigDecimal number)) {
      return List.of(toBsonValue(storedValue));
    }
    BsonValue decimal = new BsonDecimal128(new Decimal128(number));
    return BigDecimal.valueOf(number.doubleValue()).compareTo(number) == 0
        ? List.of(decimal, new BsonDouble(number.doubleValue()))
        : List.of(decimal);
  }

  /** Returns the BSON values of the codes whose stored values satisfy the predicate. */
  List<BsonValue> listCodes(Predicate<Object> predicate) {
    return mapping.getCodes().entrySet().stream()
        .filter(code -> predicate.test(code.getValue()))
        .flatMap(code -> Stream.ofNullable(convertValue(code.getValue(), code.getKey())))
        .toList();
  }

  private @Nullable BsonValue convertValue(Object storedValue, Object external) {
    try {
      return switch (type) {
        case STRING ->
            new BsonString(
                getField().type().isStructured()
                    ? (String) storedValue
                    : external instanceof BigDecimal number
                        ? number.toPlainString()
                        : external instanceof LocalDateTime time
                            ? time.toInstant(ZoneOffset.UTC).toString()
                            : external.toString());
        case OBJECT_ID ->
            external.toString().matches("[0-9a-f]{24}")
                ? new BsonObjectId(new ObjectId(external.toString()))
                : null;
        case JSON -> BsonJson.findBsonValue((JsonbValue) external, false);
        case ARRAY -> findBsonArray((String) storedValue);
        case BOOL -> BsonBoolean.valueOf((Boolean) external);
        case DATE ->
            external instanceof LocalDate date
                ? new BsonDateTime(TimeUnit.DAYS.toMillis(date.toEpochDay()))
                : (Long) storedValue % 1000 == 0
                    ? new BsonDateTime((Long) storedValue / 1000)
                    : null;
        case INT -> new BsonInt32(new BigDecimal(external.toString()).intValueExact());
        case LONG ->
            new BsonInt64(
                isEpochMicros()
                    ? (Long) storedValue
                    : new BigDecimal(external.toString()).longValueExact());
        case DOUBLE ->
            external instanceof Double
                    || (Math.absExact((Long) storedValue) < MAX_DOUBLE_VALUE
                        && new BigDecimal(external.toString()).stripTrailingZeros().precision()
                            <= 15)
                ? new BsonDouble(Double.parseDouble(external.toString()))
                : null;
        case DECIMAL -> new BsonDecimal128(new Decimal128(new BigDecimal(external.toString())));
      };
    } catch (ArithmeticException | NumberFormatException e) {
      return null;
    }
  }

  private @Nullable BsonArray findBsonArray(String storedValue) {
    BsonField elementField = createElementField();
    BsonArray array = new BsonArray();
    for (Object element : StoredArrays.decode(getField().type(), storedValue)) {
      BsonValue value = element == null ? BsonNull.VALUE : elementField.findBsonValue(element);
      if (value == null) {
        return null;
      }
      array.add(value);
    }
    return array;
  }

  /** Throws INVALID_REQUEST if the BSON type cannot hold the value exactly. */
  BsonValue toBsonValue(@Nullable Object storedValue) {
    if (mapping.toExternalValue(storedValue) == null) {
      return BsonNull.VALUE;
    }
    BsonValue value = findBsonValue(Objects.requireNonNull(storedValue));
    if (value == null) {
      throw mapping.createWriteError(
          storedValue, "it does not fit the BSON type " + type.getAlias());
    }
    return value;
  }

  /**
   * Like {@link #toBsonValue}, but also converts what only the owner can have written: a number of
   * another numeric type, and JSON of any keys and depth.
   */
  BsonValue toAdoptedBsonValue(@Nullable Object storedValue) {
    Object external = storedValue == null ? null : mapping.findExternalValue(storedValue);
    BsonValue value = storedValue == null || external == null ? null : findBsonValue(storedValue);
    if (value == null && type == Type.JSON && external instanceof JsonbValue json) {
      value = BsonJson.findBsonValue(json, true);
    } else if (value == null && type.isNumber() && external instanceof Number) {
      BigDecimal number = new BigDecimal(external.toString());
      value =
          number.scale() == 0 && number.unscaledValue().bitLength() < Long.SIZE
              ? new BsonInt64(number.longValue())
              : new BsonDecimal128(new Decimal128(number));
    }
    return value == null ? toBsonValue(storedValue) : value;
  }

  boolean isEpochMicros() {
    return type == Type.LONG
        && !mapping.hasCodes()
        && getField().type().kind() == DataType.Kind.TIMESTAMP;
  }

  private Object fromInteger(long number) {
    return isEpochMicros()
        ? Objects.requireNonNull(DataType.TIMESTAMP.toSqlValue(number))
        : (Object) number;
  }

  private Object fromDouble(double number) {
    if (mapping.hasCodes()) {
      return number == (int) number ? (Object) (int) number : (Object) number;
    }
    if (!(Math.abs(number)
            * mapping.getUnit().movePointRight(getField().type().scale()).doubleValue()
        < (double) MAX_DOUBLE_VALUE)) {
      throw mapping.createValueError(number, "is too large to be exact as a double");
    }
    return number;
  }
}
