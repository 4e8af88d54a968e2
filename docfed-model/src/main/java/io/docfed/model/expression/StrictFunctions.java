package io.docfed.model.expression;

import io.docfed.model.expression.Expression.Call;
import io.docfed.model.schema.DataType;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The scalar functions that are NULL if any argument is. */
final class StrictFunctions {
  private StrictFunctions() {}

  /** The values are those of the call's arguments, and none is NULL. */
  static @Nullable Object apply(Call call, Object[] values, EvaluationContext context) {
    ScalarFunction function = call.function();
    DataType type = call.type();
    Object first = values[0];
    Object last = values[values.length - 1];
    return switch (function) {
      case NEGATE -> Arithmetic.negate(first, type);
      case ABS ->
          first instanceof Double || first instanceof Float
              ? FloatingPoint.convert(Math.abs(((Number) first).doubleValue()), type)
              : SqlValues.compare(first, 0L) < 0 ? Arithmetic.negate(first, type) : first;
      case ROUND, TRUNC ->
          MathFunctions.round(
              first,
              values.length > 1 ? (Long) last : 0,
              function == ScalarFunction.ROUND ? RoundingMode.HALF_UP : RoundingMode.DOWN);
      case FLOOR -> MathFunctions.round(first, 0, RoundingMode.FLOOR);
      case CEIL -> MathFunctions.round(first, 0, RoundingMode.CEILING);
      case SQRT -> MathFunctions.computeSquareRoot(first);
      case POWER -> MathFunctions.computePower(first, last, context.getMeter());
      case MATCH_WORDS ->
          context
              .compile(
                  call,
                  (String) values[1],
                  query -> new WordQuery((String) last, query, context.getMeter()))
              .matches((String) first, context.getMeter());
      case SIMILARITY ->
          TextSimilarity.computeSimilarity((String) first, (String) last, context.getMeter());
      case LEVENSHTEIN ->
          TextSimilarity.computeEditDistance((String) first, (String) last, context.getMeter());
      case LN -> MathFunctions.computeLogarithm(first, context.getMeter());
      case SIGN ->
          SqlValues.cast(
              first instanceof Double number && number.isNaN()
                  ? 0L
                  : (long) Integer.signum(SqlValues.compare(first, 0L)),
              type);
      case WIDTH_BUCKET -> MathFunctions.findBucket(first, values[1], values[2], (Long) last);
      case AGE -> TimeFunctions.computeAge((LocalDateTime) first, (LocalDateTime) last);
      case MAKE_DATE -> TimeFunctions.makeDate((Long) first, (Long) values[1], (Long) last);
      case LPAD, RPAD ->
          TextFunctions.pad(
              (String) first,
              (Long) values[1],
              values.length > 2 ? (String) last : " ",
              function == ScalarFunction.LPAD);
      case INITCAP -> TextFunctions.capitalizeWords((String) first);
      case TRANSLATE -> TextFunctions.translate((String) first, (String) values[1], (String) last);
      case MD5 -> TextFunctions.computeMd5((String) first, context.getMeter());
      case REGEXP_REPLACE ->
          context
              .compile(
                  call,
                  last + " " + values[1],
                  _ -> new RegexReplacer((String) values[1], (String) last))
              .replace((String) first, (String) values[2], context.getMeter());
      case JSON_MEMBER,
          JSON_TEXT,
          JSON_CONTAINS,
          JSON_HAS_KEY,
          JSON_HAS_ANY_KEY,
          JSON_HAS_ALL_KEYS,
          JSON_TYPEOF,
          JSON_ELEMENTS ->
          JsonbFunctions.apply(function, values, context.getMeter());
      case ARRAY_CONTAINS -> ArrayFunctions.containsAll((List<?>) first, (List<?>) last);
      case ARRAY_OVERLAPS -> ArrayFunctions.containsAny((List<?>) first, (List<?>) last);
      case CAST -> SqlValues.cast(first, type);
      case CAST_IN_ZONE -> TimeZones.cast(first, type, toZone(last));
      case TO_DATE_ORDER -> TimeZones.toDateOrder((LocalDateTime) first, toZone(last));
      case RESOLVE_ZONE -> TimeZones.resolveId((String) first);
      case LOWER -> TextFunctions.toLowerCase((String) first);
      case UPPER -> TextFunctions.toUpperCase((String) first);
      case SUBSTRING ->
          TextFunctions.substring(
              (String) first, (Long) values[1], values.length > 2 ? (Long) last : null);
      case CONCATENATE -> {
        TextFunctions.checkLength((long) ((String) first).length() + ((String) last).length());
        yield (String) first + last;
      }
      case LENGTH -> TextFunctions.countCodePoints((String) first);
      case TRIM, LTRIM, RTRIM ->
          TextFunctions.trim(
              (String) first,
              values.length > 1 ? (String) last : " ",
              function != ScalarFunction.RTRIM,
              function != ScalarFunction.LTRIM);
      case LEFT -> TextFunctions.takeLeft((String) first, (Long) last);
      case RIGHT -> TextFunctions.takeRight((String) first, (Long) last);
      case REPLACE -> TextFunctions.replace((String) first, (String) values[1], (String) last);
      case STRPOS -> TextFunctions.findPosition((String) first, (String) last);
      case SPLIT_PART -> TextFunctions.getPart((String) first, (String) values[1], (Long) last);
      case MATCH_REGEX ->
          context
              .compile(call, (String) values[1], text -> new RegexPattern(text, (Boolean) last))
              .matches((String) first, context.getMeter());
      case PREFIX_PATTERN -> LikePattern.matchPrefix((String) first);
      case REGEX_PREFIX_PATTERN ->
          LikePattern.matchPrefix(RegexTranslator.findLiteralPrefix((String) first));
      case DATE_TRUNC ->
          values.length > 2
              ? TimeZones.truncate((String) first, (LocalDateTime) values[1], toZone(last))
              : TimeFunctions.truncate((String) first, (LocalDateTime) last);
      case EXTRACT ->
          last instanceof Interval interval
              ? TimeFunctions.extract((String) first, interval)
              : TimeFunctions.extract((String) first, (LocalDateTime) last);
      case ADD_INTERVAL ->
          values.length > 2
              ? TimeZones.addInterval((LocalDateTime) first, (Interval) values[1], toZone(last))
              : TimeFunctions.addInterval((LocalDateTime) first, (Interval) last);
      case TO_CHAR ->
          first instanceof LocalDateTime time
              ? context.compile(call, (String) last, TimeTemplate::new).format(time)
              : NumberTemplate.format(Arithmetic.toDecimal(first), (String) last);
      case TO_TIMESTAMP ->
          first instanceof String text
              ? TimeTemplateParser.parse(
                  text, context.compile(call, (String) last, TimeTemplate::new))
              : TimeFunctions.fromEpochSeconds((Double) first);
      case CASE,
          COALESCE,
          GREATEST,
          LEAST,
          ADD,
          SUBTRACT,
          MULTIPLY,
          DIVIDE,
          MODULO,
          CONCAT_WS,
          ROW,
          ANY,
          OPERATOR_RESULT,
          DEFER_ERROR,
          ARRAY,
          ARRAY_CAT,
          ARRAY_ELEMENT,
          CARDINALITY,
          ARRAY_TO_STRING,
          ANY_ELEMENT ->
          throw new IllegalArgumentException(function + " is not evaluated as a strict function");
    };
  }

  private static ZoneId toZone(Object id) {
    return ZoneId.of((String) id);
  }
}
