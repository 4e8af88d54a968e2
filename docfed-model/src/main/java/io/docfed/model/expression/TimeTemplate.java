package io.docfed.model.expression;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import io.docfed.model.SqlState;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A template of to_char, to_timestamp or to_date, such as {@code YYYY-MM-DD HH24:MI}. */
final class TimeTemplate implements CompiledPattern {
  private static final int MAX_LENGTH = 1000;
  private static final int NAME_WIDTH = 9;
  private static final int TOKEN_BYTES = 128;

  /** All of PostgreSQL's keywords, longest first, so that none is parsed as literal text. */
  private static final String KEYWORDS =
      "MONTH|SSSSS|Y,YYY|A\\.D\\.|A\\.M\\.|B\\.C\\.|P\\.M\\.|HH24|HH12|IDDD|IYYY|SSSS|YYYY|DAY|DDD"
          + "|FF[1-6]|IYY|MON|TZH|TZM|YYY|AD|AM|BC|CC|DD|DY|FX|HH|ID|IW|IY|MI|MM|MS|OF|PM|RM|SS|TZ"
          + "|US|WW|YY|D|I|J|Q|W|Y";

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<prefix>FM|fm|TM|tm)?(?<keyword>Month|Mon|Day|Dy|"
              + KEYWORDS
              + "|"
              + Ascii.toLowerCase(KEYWORDS)
              + ")(?<suffix>TH|th)?|\"(?<quoted>(?:[^\"\\\\]|\\\\.)*+)\"?|\\\\(?<quote>\")|.",
          Pattern.DOTALL);

  private record NumberField(int width, ToIntFunction<LocalDateTime> reader) {}

  private static final ImmutableMap<String, NumberField> NUMBER_FIELDS =
      ImmutableMap.ofEntries(
          createField("YYYY", 4, LocalDateTime::getYear),
          createField("YY", 2, time -> time.getYear() % 100),
          createField("IYYY", 4, time -> time.get(IsoFields.WEEK_BASED_YEAR)),
          createField("Q", 1, time -> time.get(IsoFields.QUARTER_OF_YEAR)),
          createField("MM", 2, LocalDateTime::getMonthValue),
          createField("IW", 2, time -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR)),
          createField("WW", 2, time -> time.get(ChronoField.ALIGNED_WEEK_OF_YEAR)),
          createField("W", 1, time -> time.get(ChronoField.ALIGNED_WEEK_OF_MONTH)),
          createField("DDD", 3, LocalDateTime::getDayOfYear),
          createField("DD", 2, LocalDateTime::getDayOfMonth),
          createField("D", 1, time -> time.getDayOfWeek().getValue() % 7 + 1),
          createField("ID", 1, time -> time.getDayOfWeek().getValue()),
          createField("HH24", 2, LocalDateTime::getHour),
          createField("HH12", 2, time -> time.get(ChronoField.CLOCK_HOUR_OF_AMPM)),
          createField("HH", 2, time -> time.get(ChronoField.CLOCK_HOUR_OF_AMPM)),
          createField("MI", 2, LocalDateTime::getMinute),
          createField("SS", 2, LocalDateTime::getSecond),
          createField("MS", 3, time -> time.get(ChronoField.MILLI_OF_SECOND)),
          createField("US", 6, time -> time.get(ChronoField.MICRO_OF_SECOND)));

  /**
   * A keyword or literal text.
   *
   * @param keyword in upper case, or "" for literal text
   * @param text the literal text, or the keyword as it was written
   * @param isPadded false after FM
   * @param suffix "TH", "th" or ""
   * @param isQuoted whether the literal text was in double quotes
   */
  record Token(String keyword, String text, boolean isPadded, String suffix, boolean isQuoted) {
    /** Returns the digit count of a numeric field, or 0 for other tokens. */
    int getWidth() {
      NumberField field = NUMBER_FIELDS.get(keyword);
      return field == null ? 0 : field.width();
    }

    boolean isFraction() {
      return keyword.equals("MS") || keyword.equals("US");
    }
  }

  private final List<Token> tokens = new ArrayList<>();

  TimeTemplate(String template) {
    if (template.length() > MAX_LENGTH) {
      throw SqlValues.createDataError(
          SqlState.INVALID_PARAMETER_VALUE, "a template has at most " + MAX_LENGTH + " characters");
    }
    Matcher match = TOKEN.matcher(template);
    while (match.find()) {
      String keyword = match.group("keyword");
      String prefix = Ascii.toUpperCase(Strings.nullToEmpty(match.group("prefix")));
      if (prefix.equals("TM")) {
        throw createUnsupportedError("TM");
      }
      String quoted = match.group("quoted");
      String literal =
          quoted != null
              ? quoted.replaceAll("\\\\(.)", "$1")
              : match.group("quote") != null ? "\"" : match.group();
      tokens.add(
          new Token(
              keyword == null ? "" : Ascii.toUpperCase(keyword),
              keyword == null ? literal : keyword,
              prefix.isEmpty(),
              Strings.nullToEmpty(match.group("suffix")),
              quoted != null));
    }
  }

  @Override
  public long estimateBytes() {
    return (long) TOKEN_BYTES * tokens.size();
  }

  List<Token> getTokens() {
    return tokens;
  }

  String format(LocalDateTime time) {
    StringBuilder text = new StringBuilder();
    tokens.forEach(token -> text.append(formatToken(token, time)));
    return text.toString();
  }

  static RuntimeException createUnsupportedError(String keyword) {
    return SqlValues.createUnsupportedError(keyword + " in the template of a time");
  }

  private static String formatToken(Token token, LocalDateTime time) {
    NumberField field = NUMBER_FIELDS.get(token.keyword());
    if (field != null) {
      int value = field.reader().applyAsInt(time);
      int width = token.isPadded() || token.isFraction() ? field.width() : 0;
      return Strings.padStart(Integer.toString(value), width, '0')
          + (token.suffix().isEmpty() ? "" : matchCase(getOrdinalSuffix(value), token.suffix()));
    }
    int nameWidth = token.isPadded() ? NAME_WIDTH : 0;
    if (token.keyword().isEmpty()) {
      return token.text();
    }
    return matchCase(
        switch (token.keyword()) {
          case "MONTH" -> Strings.padEnd(time.getMonth().name(), nameWidth, ' ');
          case "MON" -> time.getMonth().name().substring(0, 3);
          case "DAY" -> Strings.padEnd(time.getDayOfWeek().name(), nameWidth, ' ');
          case "DY" -> time.getDayOfWeek().name().substring(0, 3);
          case "AM", "PM" -> time.getHour() < 12 ? "AM" : "PM";
          default -> throw createUnsupportedError(token.keyword());
        },
        token.text());
  }

  private static String getOrdinalSuffix(int value) {
    int lastDigit = value % 10;
    return value % 100 / 10 == 1 || lastDigit > 3
        ? "TH"
        : List.of("TH", "ST", "ND", "RD").get(lastDigit);
  }

  /** Converts an upper-case word to the letter case of the keyword. */
  private static String matchCase(String word, String keyword) {
    if (Ascii.isUpperCase(keyword.charAt(1))) {
      return word;
    }
    int retainedLength = Ascii.isUpperCase(keyword.charAt(0)) ? 1 : 0;
    return word.substring(0, retainedLength) + Ascii.toLowerCase(word.substring(retainedLength));
  }

  private static Map.Entry<String, NumberField> createField(
      String keyword, int width, ToIntFunction<LocalDateTime> reader) {
    return Map.entry(keyword, new NumberField(width, reader));
  }
}
