package io.docfed.systemtests.conformance;

import io.docfed.systemtests.conformance.Table.ColumnType;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates calls of functions and operators from templates. In a template, @ is the operand,
 * {TYPE} is another value, {ZONE} is a time zone, and ‹a‖b› is one of the alternatives.
 */
final class FunctionGenerator {
  private static final Pattern PLACEHOLDER = Pattern.compile("@|\\{([A-Z]+)}");
  private static final Pattern CHOICE = Pattern.compile("‹([^‹›]*)›");
  private static final String ANY = "‹{TEXT}‖{INTEGER}‖{DECIMAL}‖{DATE}‖{TIMESTAMP}›";
  private static final String ZONED = "({TIMESTAMP} AT TIME ZONE {ZONE})";
  private static final String INTERVAL =
      "‹INTERVAL '1 month'‖INTERVAL '36 hours'‖INTERVAL '1 year 2 days'‖INTERVAL '90' DAY"
          + "‖INTERVAL '-3' month‖'1.5 mons -1 day 02:03:04.5'::interval‖INTERVAL 'P1DT2H'"
          + "‖INTERVAL '2 weeks ago'‖({TIMESTAMP} - {TIMESTAMP}) / 7"
          + "‖{INTEGER} % 50 * INTERVAL '1 mon 1 day 1 hour' / 3›";
  private static final String FLOAT =
      "‹{DECIMAL}::float8‖{INTEGER}::double precision‖({DECIMAL} % 1e6)::real"
          + "‖({DECIMAL}::float ‹+‖-‖*› {DECIMAL})‖({INTEGER}::real / 3::real)‖sqrt(abs({INTEGER}))›";
  private static final String UNIT = "‹second‖hour‖day‖week‖MONTH‖quarter‖year‖decade›";

  private static final Map<ColumnType, List<String>> TEMPLATES =
      Map.of(
          ColumnType.TEXT,
          List.of(
              "‹lower‖upper‖trim‖ltrim‖rtrim›(@)",
              "substring(@‹ FROM 2‖ FROM 0 FOR 3‖, -1, 4‖, 2, 1‖ FOR 2‖, 9›)",
              "(@ || " + ANY + ")",
              "@::varchar(2)",
              "‹lpad‖rpad›(@, ‹0‖3‖12‖-1›‹‖, ''‖, 'xé😀'›)",
              "‹initcap‖md5›(@)",
              "translate(@, ‹'aAa'‖'mé😀 '‖''›, ‹'x'‖'123'‖''›)",
              "regexp_replace(@, '‹[aeiou]‖\\s*‖^.‖.$‖a|ac|acm‖m.*?‖(me|M)+›', '‹‖_‖<\\&>‖\\\\\\x›'‹‖, 'g'‖, 'gi'›)",
              "regexp_replace(@, '‹(\\w)(\\w*)‖([A-Z]?)([0-9]+)‖^(.*?) (.)›', '\\2-\\1\\3'‹‖, 'g'›)",
              "starts_with(@, ‹'a'‖''‖'b_'‖{TEXT}›)::text",
              "age({TIMESTAMP}, ‹{TIMESTAMP}‖{DATE}::timestamp›)::text",
              "‹(ARRAY[@, {TEXT}] || {TEXT})::text‖(ARRAY[@, 'x'])[‹0‖1‖2›]‖array_to_string(ARRAY[{INTEGER}, 2], @‹‖, '?'›)›",
              "CAST(" + ANY + " AS VARCHAR)",
              "‹left‖right›(@, ‹0‖2‖-1‖-20‖20›)",
              "replace(@, ‹'a'‖''‖'me'‖{TEXT}›, ‹''‖'aa'›)",
              "split_part(@, ‹' '‖'a'‖''‖'_'›, ‹1‖2‖-1‖-3›)",
              "‹concat(‖concat_ws('-', ›@, " + ANY + ", {INTEGER} > 1)",
              "trim(‹BOTH‖LEADING‖TRAILING› 'aAe ' FROM @)",
              "to_char(‹{TIMESTAMP}‖{DATE}‖"
                  + ZONED
                  + "›, '‹YYYY-MM-DD HH24:MI:SS.US‖FMDay, FMDDth Month YY‖IYYY-\"W\"IW-ID"
                  + "‖dy mon Q D DDD W WW‖HH12:MI am MS›')",
              "to_char(‹{DECIMAL}‖{INTEGER}›, '‹FM‖›‹999‖000‖9,999,990‖99G999‖9099›‹‖.99‖.00‖D909›')",
              "(" + INTERVAL + ")::text",
              "(" + ZONED + "‹‖ + " + "INTERVAL '1 day'›)::text",
              FLOAT + "::text"),
          ColumnType.INTEGER,
          List.of(
              "(@ ‹+‖-› {INTEGER})",
              "(@ ‹/‖%› nullif({INTEGER}, 0))",
              "length({TEXT})",
              "sign(‹@‖{DECIMAL}›)::int",
              "width_bucket(‹@‖{DECIMAL}‖{DECIMAL}::float8›, ‹0, 100‖100.0, -7‖-3.5, 2.5›, ‹1‖7›)",
              "(@ ‹=‖<‖<>› ‹ANY‖ALL› (array_append(ARRAY[{INTEGER}], 2)))::int",
              "({DATE} - {DATE})",
              "CAST({DECIMAL} % 1000 AS INTEGER)",
              "‹abs(‖(-1 * ‖-(›@)",
              "‹position('a' IN {TEXT})‖strpos({TEXT}, {TEXT})›",
              "({DECIMAL} % 1000)::float8::int",
              "(" + INTERVAL + " ‹<‖=‖>=› " + INTERVAL + ")::int",
              "(" + FLOAT + " ‹<‖=‖>=› ‹{DECIMAL}‖{INTEGER}‖0.01::float8›)::int"),
          ColumnType.DECIMAL,
          List.of(
              "(@ ‹+‖-‖*› ‹{DECIMAL}‖{INTEGER}›)",
              "(@ ‹/‖/‖%› nullif(‹{DECIMAL}‖{INTEGER}›, 0))",
              "‹round‖trunc›(@‹‖, 1‖, -2‖, 4›)",
              "extract(‹year‖month‖day‖dow‖doy‖week‖quarter‖hour‖second‖epoch› FROM ‹{TIMESTAMP}‖"
                  + ZONED
                  + "›)",
              "ln(abs(@) + ‹0.001‖1‖0.95›)",
              "‹abs(@)‖floor(@)‖ceil(@)‖CAST(@ AS DECIMAL(200,1))›",
              "extract(‹epoch‖day‖hour‖month‖second› FROM " + INTERVAL + ")",
              "date_part('‹year‖isodow‖second›', {TIMESTAMP})::numeric",
              // PostgreSQL 16 gives roots and powers other scales than 15 does.
              "round(‹sqrt(abs(@))‖power(@ % 100, ‹2‖3‖0›)‖(abs(@) % 100 + 1) ^ ‹0.5‖-1.25››, 6)",
              "‹‖round‖floor‖trunc‖abs›(" + FLOAT + ")::numeric"),
          ColumnType.DATE,
          List.of(
              "(@ ‹+‖-› {INTEGER} % 1000)",
              "‹CAST({TIMESTAMP} AS DATE)‖date({TIMESTAMP})‖" + ZONED + "::date›",
              "make_date(2024 + abs({INTEGER} % 2), 1 + abs({INTEGER} % 12), 28)",
              "to_date(to_char(@, 'DD Mon YYYY'), 'DD Mon YYYY')"),
          ColumnType.TIMESTAMP,
          List.of(
              "date_trunc('" + UNIT + "', @)",
              "(@ ‹+‖-› " + INTERVAL + ")",
              "{DATE}::timestamp",
              "(@ AT TIME ZONE 'UTC' AT TIME ZONE {ZONE})",
              "(" + ZONED + " ‹+‖-› " + INTERVAL + ")::timestamp",
              "(date_trunc('" + UNIT + "', " + ZONED + "‹‖, {ZONE}›) AT TIME ZONE 'UTC')",
              "({DATE}::timestamptz AT TIME ZONE {ZONE})",
              "to_timestamp(to_char(@, 'YYYYMMDD HH12.MI PM'), 'YYYYMMDD HH12.MI PM')::timestamp",
              "(to_timestamp({DECIMAL} % 1e9) AT TIME ZONE 'UTC')"));

  private final ExpressionGenerator generator;

  FunctionGenerator(ExpressionGenerator generator) {
    this.generator = generator;
  }

  /** The operand and the result have the type. */
  String generateCall(ColumnType type, String operand, int depth) {
    return expand(generator.pickFrom(TEMPLATES.get(type)), operand, depth);
  }

  String expand(String template, String operand, int depth) {
    String text = template;
    for (Matcher choice = CHOICE.matcher(text); choice.find(); choice = CHOICE.matcher(text)) {
      text =
          choice.replaceFirst(
              Matcher.quoteReplacement(generator.pick(choice.group(1).split("‖", -1))));
    }
    return PLACEHOLDER
        .matcher(text)
        .replaceAll(
            placeholder ->
                Matcher.quoteReplacement(
                    switch (placeholder.group(1)) {
                      case null -> operand;
                      case "ZONE" ->
                          generator.pick(
                              "'Europe/Berlin'", "'asia/kolkata'", "'UTC'", "'CET'", "'UTC+3'");
                      default ->
                          generator.generateValue(ColumnType.valueOf(placeholder.group(1)), depth);
                    }));
  }
}
