package io.docfed.store.mongodb;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.mongodb.client.model.Filters;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.StoredDoubles;
import io.docfed.model.value.Values;
import io.docfed.source.mapping.DateFormat;
import io.docfed.source.mapping.FieldMapping;
import io.docfed.source.mapping.IdMapping;
import io.docfed.source.scan.RowScan;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bson.BsonDateTime;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonNull;
import org.bson.BsonObjectId;
import org.bson.BsonValue;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.bson.types.Decimal128;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Translates a scan into a query that matches at least its rows. Constants are only ever BSON
 * values, never query text.
 */
final class FilterTranslator {
  private static final List<String> ALL_TYPES =
      List.of(
          "double",
          "string",
          "object",
          "array",
          "binData",
          "undefined",
          "objectId",
          "bool",
          "date",
          "regex",
          "dbPointer",
          "javascript",
          "symbol",
          "javascriptWithScope",
          "int",
          "timestamp",
          "long",
          "decimal",
          "minKey",
          "maxKey");
  private static final List<String> NUMBER_TYPES = List.of("double", "int", "long", "decimal");
  private static final int MAX_SEPARATE_RANGES = 32;
  private static final int OBJECT_ID_BITS = 96;

  /** MongoDB limits a pattern to 16,384 bytes. */
  private static final int MAX_PREFIX_CODE_POINTS = 1000;

  /** MongoDB limits a command, which may have several lists, to 16 MiB. */
  private static final int MAX_LIST_BYTES = 4 << 20;

  /** The type, index, length and terminator of a string in a BSON array. */
  private static final int ELEMENT_OVERHEAD_BYTES = 13;

  private FilterTranslator() {}

  /**
   * @param includesInvalid whether to match the rows whose filtered value does not fit its field
   *     too, so that they cause an error. MongoDB would leave them out, because a comparison only
   *     matches values of its own type
   */
  static Bson translate(MappedFragment fragment, RowScan scan, boolean includesInvalid) {
    return combineClauses(translateIds(fragment, scan), fragment, scan, includesInvalid);
  }

  /**
   * Matches any of the translated filters of scans that select the same ids as {@code scan}. The
   * ids are repeated outside the disjunction, where they bound one index scan.
   */
  static Bson matchAny(MappedFragment fragment, RowScan scan, List<Bson> filters) {
    if (filters.size() == 1) {
      return filters.getFirst();
    }
    List<Bson> clauses = new ArrayList<>(translateIds(fragment, scan));
    clauses.add(Filters.or(filters));
    return Filters.and(clauses);
  }

  /** Returns the paths of which the filters accept only one stored value. */
  static Set<String> listFixedPaths(MappedFragment fragment, List<FieldFilter> filters) {
    Set<String> paths = new HashSet<>();
    for (FieldFilter filter : filters) {
      if (!filter.field().equals(Schema.VERSION_FIELD)) {
        BsonField field = fragment.getField(filter.field());
        if (!field.mapping().isConstant() && acceptsOneValue(field, filter)) {
          paths.add(fragment.getPath(field));
        }
      }
    }
    return paths;
  }

  private static boolean acceptsOneValue(BsonField field, FieldFilter filter) {
    if (field.mapping().hasCodes()) {
      return field.listCodes(filter::matches).size() <= 1;
    }
    return (field.preservesOrder() || field.mapping().getDateFormat() != null)
        && switch (filter) {
          case FieldFilter.In in -> in.values().size() <= 1;
          case FieldFilter.Range range -> range.min() >= range.max();
          case FieldFilter.Prefix _, FieldFilter.Text _ -> false;
        };
  }

  /**
   * Matches the documents that the scan may need but passes over, because their identity has
   * another BSON type: one that spells a bound id, or any if the scan has a range.
   */
  static Bson matchSkippedIds(MappedFragment fragment, RowScan scan) {
    BsonField identity = fragment.identity();
    List<Bson> clauses = new ArrayList<>(List.of(matchWrongType(identity, identity.getPath())));
    if (scan.ids() != null) {
      List<Object> spellings = new ArrayList<>();
      for (DocumentId id : fragment.mapping().ids().toExternalIds(scan.ids())) {
        String text = id.toString();
        spellings.add(text);
        Optional.ofNullable(Longs.tryParse(text)).ifPresent(spellings::add);
        if (ObjectId.isValid(text)) {
          spellings.add(new ObjectId(text));
        }
      }
      clauses.add(Filters.in(identity.getPath(), spellings));
    }
    return combineClauses(clauses, fragment, scan, true);
  }

  /** A comparison matches only values of its own type. */
  static Bson matchValidId(BsonField identity) {
    return switch (identity.type()) {
      case STRING -> Filters.gt(identity.getPath(), "");
      case OBJECT_ID -> Filters.type(identity.getPath(), "objectId");
      default -> Filters.gte(identity.getPath(), 0);
    };
  }

  private static Bson combineClauses(
      List<Bson> idClauses, MappedFragment fragment, RowScan scan, boolean includesInvalid) {
    List<Bson> clauses = new ArrayList<>(idClauses);
    for (FieldFilter filter : scan.atom().filters()) {
      if (filter.field().equals(Schema.VERSION_FIELD)) {
        continue;
      }
      BsonField field = fragment.getField(filter.field());
      if (fragment.hasViewCollation() && needsBinaryCollation(field, filter)) {
        continue;
      }
      String path = fragment.getPath(field);
      Bson clause = translateFilter(field, path, filter, includesInvalid);
      if (clause == null) {
        continue;
      }
      if (!includesInvalid || field.mapping().isConstant()) {
        clauses.add(clause);
      } else if (canMatchInvalid(fragment, field)) {
        clauses.add(Filters.or(clause, matchInvalid(fragment, field)));
      }
    }
    if (scan.afterKey() != null && fragment.arrayPath() == null) {
      BsonField key = fragment.getField(scan.atom().fragment().getKeyField());
      BsonValue value = key.findBsonValue(scan.afterKey());
      if (value != null) {
        clauses.add(
            includesInvalid
                ? Filters.not(Filters.lt(key.getPath(), value))
                : Filters.gte(key.getPath(), value));
      }
    }
    return clauses.isEmpty() ? Filters.empty() : Filters.and(clauses);
  }

  /**
   * Under another collation, a range of strings omits rows, and so does the search for unknown
   * codes. An equality only matches further rows, and a pattern ignores the collation.
   */
  private static boolean needsBinaryCollation(BsonField field, FieldFilter filter) {
    return field.type() == BsonField.Type.STRING
        && (field.mapping().hasCodes() || filter instanceof FieldFilter.Range);
  }

  /** Matches a value of another BSON type, and a missing value of a required field. */
  private static Bson matchWrongType(BsonField field, String path) {
    List<String> expected =
        field.type().isNumber() ? NUMBER_TYPES : List.of(field.type().getAlias());
    Bson wrongType = matchOtherType(path, expected);
    return field.getField().nullable() ? wrongType : Filters.or(wrongType, Filters.eq(path, null));
  }

  /** Matches a value that is not null, and has none of the expected types. */
  private static Bson matchOtherType(String path, List<String> expected) {
    return new Document(
        path,
        new Document(
            "$type", ALL_TYPES.stream().filter(type -> !expected.contains(type)).toList()));
  }

  /** An anchored literal pattern becomes an index range. */
  static Bson matchPrefix(String path, String prefix) {
    return Filters.regex(path, "^" + prefix.replaceAll("\\p{Punct}", "\\\\$0"));
  }

  /** No query finds a number that spells no date within an array of items. */
  private static boolean canMatchInvalid(MappedFragment fragment, BsonField field) {
    return fragment.arrayPath() == null
        || field.mapping().getDateFormat() == null
        || !field.type().isNumber();
  }

  private static Bson matchInvalid(MappedFragment fragment, BsonField field) {
    String path = fragment.getPath(field);
    String arrayPath = fragment.arrayPath();
    List<Bson> clauses = new ArrayList<>(List.of(matchWrongType(field, path)));
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      String parent = path.substring(0, dot);
      if (parent.equals(arrayPath)) {
        clauses.add(Filters.elemMatch(parent, BsonDocument.parse("{$not: {$type: 'object'}}")));
        clauses.add(
            Filters.and(Filters.ne(parent, null), Filters.not(Filters.type(parent, "array"))));
      } else {
        clauses.add(matchOtherType(parent, List.of("object")));
      }
    }
    Bson invalidValue = matchInvalidValue(field);
    if (invalidValue != null) {
      clauses.add(arrayPath == null ? invalidValue : Filters.elemMatch(arrayPath, invalidValue));
    }
    return Filters.or(clauses);
  }

  /**
   * Matches a row whose value has the field's BSON type, but is not comparable with the valid ones.
   */
  private static @Nullable Bson matchInvalidValue(BsonField field) {
    String path = field.getPath();
    if (field.mapping().hasCodes()) {
      List<BsonValue> codes = new ArrayList<>(field.listCodes(_ -> true));
      codes.add(BsonNull.VALUE);
      return Filters.nin(path, codes);
    }
    DateFormat format = field.mapping().getDateFormat();
    if (format != null) {
      String regex = "^(?!(?:" + format.toRegex() + ")\\z)";
      if (!field.type().isNumber()) {
        return Filters.regex(path, regex);
      }
      // A null input stays null, which matches no pattern.
      Document text =
          new Document(
              "$convert",
              new Document("input", "$" + path).append("to", "string").append("onError", ""));
      return Filters.expr(
          new Document("$regexMatch", new Document("input", text).append("regex", regex)));
    }
    if (field.isInstant()) {
      return Filters.or(
          Filters.lt(
              path, toBound(field, field.toStoredTime(BsonField.FIRST_DATE), RoundingMode.FLOOR)),
          Filters.gte(
              path, toBound(field, field.toStoredTime(BsonField.END_DATE), RoundingMode.FLOOR)));
    }
    return field.type().isNumber()
        ? Filters.in(path, Double.NaN, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY)
        : null;
  }

  static List<Bson> translateIds(MappedFragment fragment, RowScan scan) {
    BsonField identity = fragment.identity();
    IdMapping idMapping = fragment.mapping().ids();
    String path = identity.getPath();
    IdRange range = idMapping.findExternalRange(scan.range());
    if (scan.ids() != null || range == null) {
      IdList ids = idMapping.toExternalIds(Objects.requireNonNullElse(scan.ids(), IdList.EMPTY));
      return List.of(
          Filters.in(
              path,
              ids.toList().stream()
                  .flatMap(id -> Stream.ofNullable(toIdValue(identity, id)))
                  .toList()));
    }
    List<Bson> clauses = new ArrayList<>();
    if (range.start() != null) {
      clauses.add(Filters.gte(path, toIdBound(identity, range.start())));
    }
    if (range.end() != null) {
      clauses.add(Filters.lte(path, toIdBound(identity, range.end())));
    }
    return clauses;
  }

  /** Returns null for an id that no document can have. */
  static @Nullable BsonValue toIdValue(BsonField identity, DocumentId id) {
    return id instanceof DocumentId.Numeric number
        ? new BsonInt64(number.value())
        : identity.findBsonValue(id.getStoredValue());
  }

  /**
   * For an ObjectId identity and other text, returns the last ObjectId before the text, or the
   * first of all.
   */
  private static BsonValue toIdBound(BsonField identity, DocumentId id) {
    BsonValue exact = toIdValue(identity, id);
    if (exact != null) {
      return exact;
    }
    BigInteger bound = BigInteger.ZERO;
    for (int bit = OBJECT_ID_BITS - 1; bit >= 0; bit--) {
      if (Values.compareStrings("%024x".formatted(bound.setBit(bit)), id.toString()) < 0) {
        bound = bound.setBit(bit);
      }
    }
    return new BsonObjectId(new ObjectId("%024x".formatted(bound)));
  }

  /** Returns null if the filter cannot be pushed down. */
  private static @Nullable Bson translateFilter(
      BsonField field, String path, FieldFilter filter, boolean includesInvalid) {
    FieldMapping mapping = field.mapping();
    if (mapping.isConstant()) {
      return filter.matches(mapping.getConstant()) ? null : Filters.in("_id", List.of());
    }
    if (mapping.hasCodes()) {
      return Filters.in(path, field.listCodes(filter::matches));
    }
    DateFormat format = mapping.getDateFormat();
    if (format != null && format.preservesOrder() && filter instanceof FieldFilter.Range range) {
      return Filters.and(
          Filters.gte(path, toDateBound(field, format, range.min())),
          Filters.lte(path, toDateBound(field, format, range.max())));
    }
    if (format != null && filter instanceof FieldFilter.In in) {
      return Filters.in(path, listValues(field, in.values()));
    }
    if (field.type() == BsonField.Type.DOUBLE && field.getField().type().isFloatingPoint()) {
      return translateDoubleFilter(path, filter);
    }
    if (!field.preservesOrder()) {
      return null;
    }
    return switch (filter) {
      case FieldFilter.Text _ -> null;
      case FieldFilter.Prefix prefix ->
          field.type() == BsonField.Type.STRING
              ? matchPrefix(path, prefix.truncatePrefix(MAX_PREFIX_CODE_POINTS))
              : null;
      case FieldFilter.Range range ->
          field.type() == BsonField.Type.BOOL
              ? Filters.in(
                  path,
                  listValues(field, Stream.<Object>of(0L, 1L).filter(range::matches).toList()))
              : translateRange(field, path, range.min(), range.max());
      case FieldFilter.In in ->
          countTextBytes(in.values()) > MAX_LIST_BYTES
              ? null
              : translateIn(field, path, in.values(), includesInvalid);
    };
  }

  /**
   * MongoDB's ranges exclude NaN. They reach one value further, because an integer or a decimal
   * reads as the nearest double.
   */
  private static @Nullable Bson translateDoubleFilter(String path, FieldFilter filter) {
    List<FieldFilter.Range> ranges =
        switch (filter) {
          case FieldFilter.Range range -> List.of(range);
          case FieldFilter.In(Field field, List<Object> values) when !values.isEmpty() ->
              values.size() > MAX_SEPARATE_RANGES
                  ? List.of(
                      new FieldFilter.Range(
                          field, (Long) values.getFirst(), (Long) values.getLast()))
                  : values.stream()
                      .map(value -> new FieldFilter.Range(field, (Long) value, (Long) value))
                      .toList();
          default -> List.of();
        };
    List<Bson> clauses = new ArrayList<>();
    for (FieldFilter.Range range : ranges) {
      clauses.add(
          Filters.and(
              Filters.gte(path, Math.nextDown(decodeBound(range.min()))),
              Filters.lte(path, Math.nextUp(decodeBound(range.max())))));
    }
    if (filter.matches(StoredDoubles.NAN)) {
      clauses.add(Filters.eq(path, Double.NaN));
    }
    return clauses.isEmpty() ? null : Filters.or(clauses);
  }

  private static double decodeBound(long storedValue) {
    return StoredDoubles.decode(Math.min(storedValue, StoredDoubles.NAN - 1));
  }

  private static long countTextBytes(List<Object> values) {
    return values.stream()
        .mapToLong(
            value ->
                value instanceof String text
                    ? (long) text.getBytes(StandardCharsets.UTF_8).length + ELEMENT_OVERHEAD_BYTES
                    : 0)
        .sum();
  }

  private static Object toDateBound(BsonField field, DateFormat format, long epochDay) {
    String text = format.formatDate(epochDay);
    return field.type().isNumber() ? (Object) Long.parseLong(text) : text;
  }

  private static Bson translateIn(
      BsonField field, String path, List<Object> values, boolean includesInvalid) {
    DataType type = field.getField().type();
    // A date with a time of day, and the double nearest to a decimal, equal no constant.
    boolean needsRanges = isFractional(field) || (includesInvalid && type.equals(DataType.DATE));
    if (values.isEmpty() || !needsRanges) {
      return type.isNumeric()
          ? Filters.in(path, values)
          : Filters.in(path, listValues(field, values));
    }
    return values.size() > MAX_SEPARATE_RANGES
        ? translateRange(field, path, (Long) values.getFirst(), (Long) values.getLast())
        : Filters.or(
            values.stream()
                .map(value -> translateRange(field, path, (Long) value, (Long) value))
                .toList());
  }

  /**
   * The range reaches to just inside the neighbouring stored values. A value between two of the
   * field's, such as a date with a time of day, is then selected and reported, not omitted.
   */
  private static Bson translateRange(BsonField field, String path, long min, long max) {
    BsonDocument bounds = new BsonDocument();
    if (min != Long.MIN_VALUE) {
      bounds.append("$gt", toBound(field, min - 1, RoundingMode.FLOOR));
    }
    if (max != Long.MAX_VALUE) {
      bounds.append("$lt", toBound(field, max + 1, RoundingMode.CEILING));
    }
    return bounds.isEmpty() ? Filters.empty() : new BsonDocument(path, bounds);
  }

  private static BsonValue toBound(BsonField field, long value, RoundingMode rounding) {
    if (field.type() == BsonField.Type.DATE) {
      return new BsonDateTime(
          field.getField().type().equals(DataType.DATE)
              ? TimeUnit.DAYS.toMillis(value)
              : LongMath.divide(value, 1000, rounding));
    }
    return isFractional(field)
        ? new BsonDecimal128(new Decimal128(field.mapping().toExternalBound(value, rounding)))
        : new BsonInt64(value);
  }

  private static boolean isFractional(BsonField field) {
    return field.getField().type().scale() > 0 || field.mapping().hasUnit();
  }

  private static List<BsonValue> listValues(BsonField field, Collection<Object> storedValues) {
    return storedValues.stream()
        .flatMap(value -> Stream.ofNullable(field.findBsonValue(value)))
        .toList();
  }
}
