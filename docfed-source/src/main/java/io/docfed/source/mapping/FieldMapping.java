package io.docfed.source.mapping;

import com.google.common.base.Ascii;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.StoredArrays;
import io.docfed.model.value.StoredDoubles;
import io.docfed.model.value.ValueParser;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How an external system holds one field: under which name, with which code values or in which
 * unit, or not at all because it is constant.
 *
 * <p>An <em>external value</em> is a SQL value (see {@link DataType}) in the system's unit, or the
 * text of a code. That of an array is a List of external values.
 */
public final class FieldMapping {
  private static final int MAX_QUOTED_LENGTH = 60;
  private static final String TIME_ZONE_HINT =
      "set store.options.time_zone to its zone, such as UTC or Europe/Paris";

  private final Source source;
  private final String qualifiedName;
  private final Field field;
  private final String name;
  private final @Nullable Object constant;
  private final boolean isConstant;
  private final Map<String, Object> codes = new LinkedHashMap<>();
  private final Map<Object, String> firstCodesByValue = new HashMap<>();
  private final @Nullable DateFormat dateFormat;
  private final BigDecimal unit;
  private final boolean mayBeAbsent;
  private final @Nullable ZoneId timeZone;

  /** Reads the entry of {@code fields} for the field: absent, a name, or a mapping. */
  FieldMapping(Source source, Fragment fragment, Field field, StoreOptions fields) {
    this.source = source;
    this.field = field;
    qualifiedName = qualifyName(fragment, field);
    timeZone = StoreOptions.of(source).findTimeZone().orElse(null);
    boolean isMap = fields.isMap(field.name());
    StoreOptions entry =
        (isMap ? fields.getMap(field.name()) : StoreOptions.createEmpty(source))
            .checkKeys(List.of("name", "codes", "unit", "format", "constant", "may_be_absent"));
    mayBeAbsent = entry.getBoolean("may_be_absent", false);
    if (mayBeAbsent && !field.nullable()) {
      throw entry.createError("may_be_absent", "applies only to a nullable field");
    }
    name =
        (isMap ? entry.findString("name") : fields.findString(field.name())).orElse(field.name());
    constant = entry.findValue("constant", field.type()).orElse(null);
    isConstant = constant != null || entry.listNullKeys().contains("constant");
    if (isConstant
        && (entry.listKeys().size() + entry.listNullKeys().size() > 1 || field.index() == 0)) {
      throw entry.createError("constant", "excludes other settings, and cannot be a key");
    }
    if (isConstant && constant == null && !field.nullable()) {
      throw entry.createError("constant", "is null, but the field is required");
    }
    if (isConstant && isComputed()) {
      throw entry.createError("constant", "cannot be listed under computed_fields");
    }
    readCodes(entry.getMap("codes"));
    if (hasCodes() && !field.type().hasStoredEquality()) {
      throw entry.createError("codes", "does not apply to a field of type " + field.type());
    }
    dateFormat = DateFormat.read(entry);
    if (dateFormat != null && (!field.type().equals(DataType.DATE) || hasCodes())) {
      throw entry.createError("format", "applies only to a DATE field without codes");
    }
    DataType unitType = DataType.decimal(18, 9);
    unit =
        entry
            .findValue("unit", unitType)
            .map(value -> BigDecimal.valueOf((Long) value, unitType.scale()).stripTrailingZeros())
            .orElse(BigDecimal.ONE);
    if (hasUnit() && (unit.signum() <= 0 || !field.type().isExactNumeric() || hasCodes())) {
      throw entry.createError(
          "unit", "must be positive, on a numeric field without codes that is not DOUBLE");
    }
  }

  private void readCodes(StoreOptions codeList) {
    if (!codeList.listNullKeys().isEmpty()) {
      throw codeList.createError(codeList.listNullKeys().getFirst(), "needs a value");
    }
    for (String code : codeList.listKeys()) {
      Object value = codeList.findValue(code, field.type()).orElseThrow();
      String other = firstCodesByValue.putIfAbsent(value, code);
      if (other != null && (!source.readOnly() || field.index() == 0)) {
        throw codeList.createError(
            code,
            "has the same value as %s, which a key and a managed source do not allow: a write or a restore could not tell which code to store"
                .formatted(other));
      }
      codes.put(code, value);
    }
  }

  /** Maps only the name. */
  FieldMapping(Source source, Fragment fragment, Field field, String name) {
    this.source = source;
    this.field = field;
    this.name = name;
    qualifiedName = qualifyName(fragment, field);
    timeZone = StoreOptions.of(source).findTimeZone().orElse(null);
    constant = null;
    isConstant = false;
    dateFormat = null;
    unit = BigDecimal.ONE;
    mayBeAbsent = false;
  }

  /** Maps the elements of an array. */
  private FieldMapping(FieldMapping array) {
    source = array.source;
    field =
        new Field(
            array.field.fragmentIndex(),
            array.field.index(),
            array.field.name(),
            array.field.type().elementType(),
            true);
    name = array.name;
    qualifiedName = array.qualifiedName;
    timeZone = array.timeZone;
    constant = null;
    isConstant = false;
    dateFormat = null;
    unit = BigDecimal.ONE;
    mayBeAbsent = false;
  }

  /** Returns the mapping of an array field's elements, as a nullable field of the same name. */
  public FieldMapping createElementMapping() {
    return new FieldMapping(this);
  }

  private static String qualifyName(Fragment fragment, Field field) {
    return fragment.isHeader() ? field.name() : fragment + "." + field;
  }

  public Field getField() {
    return field;
  }

  /** Returns the field's global name, with its collection's. */
  public String getQualifiedName() {
    return qualifiedName;
  }

  /** Returns the name of the column or property. */
  public String getName() {
    return name;
  }

  /** Returns whether the system does not hold the field, which has one value in every row. */
  public boolean isConstant() {
    return isConstant;
  }

  /** Returns whether the database, and no amendment, gives the field its values. */
  public boolean isComputed() {
    return source.getDatabase().computedFields().contains(field);
  }

  /** Returns the spelling of a date that the system holds as text or as a number, else null. */
  public @Nullable DateFormat getDateFormat() {
    return dateFormat;
  }

  /** Returns the stored value of a field that {@link #isConstant}. */
  public @Nullable Object getConstant() {
    return constant;
  }

  /**
   * Returns whether an absent property could be a misspelled name that would read as NULL: the
   * field is nullable, and the mapping does not assert {@code may_be_absent}.
   */
  public boolean needsPresenceCheck() {
    return field.nullable() && !isConstant && !mayBeAbsent;
  }

  /** Returns the source's {@code time_zone}, or null if it has none. */
  public @Nullable ZoneId getTimeZone() {
    return timeZone;
  }

  /** Returns the zone of a column of local times. Throws SOURCE_ERROR if the source has none. */
  public ZoneId requireTimeZone() {
    if (timeZone == null) {
      throw createError("column " + name + " has no time zone; " + TIME_ZONE_HINT);
    }
    return timeZone;
  }

  public boolean hasCodes() {
    return !codes.isEmpty();
  }

  /** Returns the stored value of each code. */
  public Map<String, Object> getCodes() {
    return Collections.unmodifiableMap(codes);
  }

  public boolean hasUnit() {
    return unit.compareTo(BigDecimal.ONE) != 0;
  }

  /** Returns the factor that converts an external number to the field's value. */
  public BigDecimal getUnit() {
    return unit;
  }

  /** Returns the codes whose values match: any filter on a coded field is an IN of these. */
  public List<String> listMatchingCodes(FieldFilter filter) {
    return codes.keySet().stream()
        .filter(code -> filter.matches(codes.get(code)))
        .sorted()
        .toList();
  }

  /**
   * Converts a value that the system returned: an external value, an Instant, any Number, or text
   * that spells one. Throws SOURCE_ERROR if it does not fit the field; nothing is rounded.
   */
  public @Nullable Object toStoredValue(@Nullable Object externalValue) {
    if (isConstant) {
      return constant;
    }
    if (externalValue == null) {
      if (!field.nullable()) {
        throw createValueError(name + " is NULL, but the field is required");
      }
      return null;
    }
    if (hasCodes()) {
      Object value = codes.get(externalValue.toString());
      if (value == null) {
        throw createValueError(
            externalValue, "is not one of the codes " + new TreeSet<>(codes.keySet()));
      }
      return value;
    }
    try {
      return convertValue(externalValue);
    } catch (StoredValueException e) {
      throw e;
    } catch (ArithmeticException | IllegalArgumentException | DocfedException e) {
      throw createValueError(externalValue, "does not fit " + field.type());
    } catch (DateTimeException e) {
      throw createValueError(
          externalValue,
          "is not a date"
              + (dateFormat == null ? "" : " in the format " + dateFormat.getPattern()));
    }
  }

  private Object convertValue(Object value) {
    if (dateFormat != null) {
      return dateFormat.parseDate(value.toString()).toEpochDay();
    }
    DataType type = field.type();
    if (type.isArray()) {
      FieldMapping element = createElementMapping();
      return StoredArrays.<Object>encode(
          type,
          value instanceof List<?> elements
              ? elements
              : StoredArrays.splitElements(type.elementType(), value.toString()),
          element::toStoredValue);
    }
    if (value instanceof Double number && type.isFloatingPoint()) {
      return StoredDoubles.encode(number);
    }
    if (type.isExactNumeric()) {
      BigDecimal number =
          switch (value) {
            case BigDecimal decimal -> decimal;
            case Long integer -> BigDecimal.valueOf(integer);
            default -> new BigDecimal(value.toString());
          };
      long stored = type.toStoredScale(hasUnit() ? number.multiply(unit) : number).longValueExact();
      if (!ValueParser.isInRange(type, stored)) {
        throw new ArithmeticException();
      }
      return stored;
    }
    boolean isTemporal =
        type.kind() == DataType.Kind.DATE || type.kind() == DataType.Kind.TIMESTAMP;
    Object sqlValue =
        value instanceof Instant instant ? LocalDateTime.ofInstant(instant, ZoneOffset.UTC) : value;
    return isTemporal && (sqlValue instanceof LocalDate || sqlValue instanceof LocalDateTime)
        ? (Object) type.toStoredScale(sqlValue).longValueExact()
        : parseText(value.toString());
  }

  private Object parseText(String text) {
    DataType type = field.type();
    Object value = ValueParser.parse(name, type, text);
    if (!type.equals(DataType.TIMESTAMP) || ValueParser.hasUtcOffset(text)) {
      return value;
    }
    if (timeZone == null) {
      throw createValueError(text, "has no UTC offset; " + TIME_ZONE_HINT);
    }
    return convertValue(
        toInstant((LocalDateTime) Objects.requireNonNull(type.toSqlValue(value)), timeZone));
  }

  /** Converts a local time. One that occurs twice is the later instant, as in PostgreSQL. */
  public Instant toInstant(LocalDateTime time, ZoneId zone) {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
    if (offsets.isEmpty()) {
      throw createValueError(time, "does not exist in the time zone " + zone);
    }
    return time.toInstant(offsets.getLast());
  }

  /**
   * Returns the external value or first code, or null if the system has none that converts to
   * storedValue.
   */
  public @Nullable Object findExternalValue(Object storedValue) {
    if (dateFormat != null) {
      String text = dateFormat.formatDate((Long) storedValue);
      return dateFormat.parseDate(text).toEpochDay() == (Long) storedValue ? text : null;
    }
    if (isConstant) {
      return storedValue.equals(constant) ? field.type().toSqlValue(constant) : null;
    }
    if (hasCodes()) {
      return firstCodesByValue.get(storedValue);
    }
    if (!hasUnit()) {
      return field.type().toSqlValue(storedValue);
    }
    BigDecimal value = toExternalBound((Long) storedValue, RoundingMode.FLOOR);
    return value.compareTo(toExternalBound((Long) storedValue, RoundingMode.CEILING)) == 0
        ? value
        : null;
  }

  /** Converts a value to write. Throws INVALID_REQUEST if the system cannot hold it. */
  public @Nullable Object toExternalValue(@Nullable Object storedValue) {
    Object value = storedValue == null ? null : findExternalValue(storedValue);
    if (value == null && (storedValue != null || constant != null)) {
      throw createWriteError(
          storedValue, hasCodes() ? "it has no code" : "the mapping excludes it");
    }
    return value;
  }

  /**
   * Converts a bound of a range on a numeric field without codes. Round a lower bound with CEILING
   * and an upper one with FLOOR; that matters only if the unit does not divide it exactly.
   */
  public BigDecimal toExternalBound(long storedValue, RoundingMode rounding) {
    BigDecimal value = BigDecimal.valueOf(storedValue, field.type().scale());
    return hasUnit()
        ? value.divide(unit, new MathContext(MathContext.DECIMAL128.getPrecision(), rounding))
        : value;
  }

  /** Returns a SOURCE_ERROR that names the source and the field. */
  public DocfedException createError(String problem) {
    return new DocfedException(ErrorCode.SOURCE_ERROR, describe(problem));
  }

  /** Returns a SOURCE_ERROR for a property that fails {@link #needsPresenceCheck its check}. */
  public DocfedException createAbsenceError(String problem) {
    return createError(
        problem + "; correct its name in the mapping, or set may_be_absent: true on the field");
  }

  /** Returns a SOURCE_ERROR for the rows of one document. */
  public StoredValueException createDocumentError(String problem, Object id) {
    return StoredValueException.createForDocument(describe(problem), id);
  }

  /** Returns a SOURCE_ERROR for a value that the system returned. */
  public StoredValueException createValueError(Object externalValue, String problem) {
    return new StoredValueException(
        describe("the value %s of %s %s".formatted(quoteValue(externalValue), name, problem)),
        describe("a value of %s %s".formatted(name, problem)));
  }

  /** Returns a SOURCE_ERROR for a stored value that {@code problem} does not quote. */
  public StoredValueException createValueError(String problem) {
    return new StoredValueException(describe(problem), describe(problem));
  }

  private String describe(String problem) {
    return "source %s, field %s: %s".formatted(source, qualifiedName, problem);
  }

  /** Returns an INVALID_REQUEST for a value that cannot be written. */
  public DocfedException createWriteError(@Nullable Object storedValue, String reason) {
    return new DocfedException(
        ErrorCode.INVALID_REQUEST,
        "%s: source %s cannot hold %s: %s"
            .formatted(
                qualifiedName, source, quoteValue(field.type().toSqlValue(storedValue)), reason));
  }

  private static String quoteValue(@Nullable Object value) {
    return value == null
        ? "NULL"
        : '"' + Ascii.truncate(value.toString(), MAX_QUOTED_LENGTH, "...") + '"';
  }
}
