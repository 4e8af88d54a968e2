package io.docfed.model.expression;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.docfed.model.SqlState;
import io.docfed.model.expression.TimeTemplate.Token;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads a time by a template, as to_timestamp does: separators and white space are lenient. */
final class TimeTemplateParser {
  private static final int MAX_DIGIT_COUNT = 9;

  private final String text;
  private final Map<String, Integer> valuesByField = new HashMap<>();
  private int index;
  private int year;
  private int month = 1;
  private int day = 1;
  private int hour;
  private int minute;
  private int second;
  private int millisecond;
  private int microsecond;
  private boolean isTwelveHourClock;
  private boolean isAfternoon;

  /** How many more characters the text has had since the last field than the template. */
  private int surplusCharacterCount;

  private TimeTemplateParser(String text) {
    this.text = text;
  }

  static LocalDateTime parse(String text, TimeTemplate template) {
    TimeTemplateParser parser = new TimeTemplateParser(text);
    SqlState state = SqlState.INVALID_DATETIME_FORMAT;
    try {
      parser.readTokens(template.getTokens());
      state = SqlState.DATETIME_FIELD_OVERFLOW;
      return parser.toTime();
    } catch (DateTimeException e) {
      throw SqlValues.createDataError(
          state, SqlValues.quote(text) + " does not fit its template: " + e.getMessage());
    }
  }

  private void readTokens(List<Token> tokens) {
    skipSpaces();
    for (int i = 0; i < tokens.size() && index < text.length(); i++) {
      Token token = tokens.get(i);
      if (token.keyword().isEmpty()) {
        skipLiteral(token);
      } else {
        skipSpaces();
        readField(token, i + 1 < tokens.size() && tokens.get(i + 1).getWidth() > 0);
        surplusCharacterCount = 0;
        skipSpaces();
      }
    }
    if (isTwelveHourClock && (hour < 1 || hour > 12)) {
      throw new DateTimeException("hour " + hour + " is invalid for the 12-hour clock");
    }
  }

  private LocalDateTime toTime() {
    int hourOfDay = isTwelveHourClock ? hour % 12 + (isAfternoon ? 12 : 0) : hour;
    return TimeFunctions.checkYear(
        LocalDateTime.of(year, month, day, hourOfDay, minute, second)
            .plus(millisecond * 1000L + microsecond, ChronoUnit.MICROS));
  }

  private void readField(Token token, boolean precedesNumber) {
    switch (token.keyword()) {
      case "YYYY" -> year = recordField("year", readNumber(token, precedesNumber));
      case "YY" -> {
        int start = index;
        int value = readNumber(token, precedesNumber);
        // A short year is the one nearest to 2020.
        int century = value < 70 ? 2000 : value < 100 ? 1900 : value < 520 ? 2000 : 1000;
        year = recordField("year", index - start >= 4 ? value : value + century);
      }
      case "MM" -> month = recordField("month", readNumber(token, precedesNumber));
      case "MON", "MONTH" ->
          month = recordField("month", 1 + readName(Month.values(), token.keyword().equals("MON")));
      case "DY", "DAY" -> {
        int _ = readName(DayOfWeek.values(), token.keyword().equals("DY"));
      }
      case "DD" -> day = recordField("day", readNumber(token, precedesNumber));
      case "HH24", "HH12", "HH" -> {
        hour = recordField("hour", readNumber(token, precedesNumber));
        isTwelveHourClock |= !token.keyword().equals("HH24");
      }
      case "AM", "PM" -> {
        isAfternoon = recordField("AM", readWord(List.of("AM", "PM"))) == 1;
        isTwelveHourClock = true;
      }
      case "MI" -> minute = recordField("minute", readNumber(token, precedesNumber));
      case "SS" -> second = recordField("second", readNumber(token, precedesNumber));
      case "MS", "US" -> {
        String digits = readDigits(token, precedesNumber);
        if (digits.length() > token.getWidth()) {
          throw new DateTimeException(token.keyword() + " has too many digits");
        }
        int value =
            recordField(
                token.keyword(), Integer.parseInt(Strings.padEnd(digits, token.getWidth(), '0')));
        if (token.keyword().equals("MS")) {
          millisecond = value;
        } else {
          microsecond = value;
        }
      }
      default -> throw TimeTemplate.createUnsupportedError(token.keyword());
    }
    index = Math.min(text.length(), index + token.suffix().length());
  }

  /** Returns the value. As in PostgreSQL, a field that is zero may be read again. */
  private int recordField(String name, int value) {
    Integer previous = valuesByField.put(name, value);
    if (previous != null && previous != 0 && previous != value) {
      throw new DateTimeException(
          "the template reads the %s twice, as %d and %d".formatted(name, previous, value));
    }
    return value;
  }

  private int readNumber(Token token, boolean precedesNumber) {
    return Integer.parseInt(readDigits(token, precedesNumber));
  }

  /** A field has a fixed width only if another number follows it without a separator. */
  private String readDigits(Token token, boolean precedesNumber) {
    boolean isFixed = precedesNumber && token.isPadded() && token.suffix().isEmpty();
    int start = index;
    int end = Math.min(text.length(), start + (isFixed ? token.getWidth() : MAX_DIGIT_COUNT));
    while (index < end && text.charAt(index) >= '0' && text.charAt(index) <= '9') {
      index++;
    }
    if (index - start < (isFixed ? token.getWidth() : 1)) {
      throw new DateTimeException("expected " + token.keyword() + " at character " + (start + 1));
    }
    return text.substring(start, index);
  }

  private int readName(Enum<?>[] constants, boolean isAbbreviated) {
    return readWord(
        Arrays.stream(constants)
            .map(constant -> isAbbreviated ? constant.name().substring(0, 3) : constant.name())
            .toList());
  }

  /** Returns the index of the word that comes next. */
  private int readWord(List<String> words) {
    for (int i = 0; i < words.size(); i++) {
      String word = words.get(i);
      if (text.regionMatches(true, index, word, 0, word.length())) {
        index += word.length();
        return i;
      }
    }
    throw new DateTimeException("expected one of " + words + " at character " + (index + 1));
  }

  /**
   * An unquoted separator represents any separator or none. Another character represents any
   * character, which may be a space that has been skipped already.
   */
  private void skipLiteral(Token token) {
    for (int symbol : token.text().codePoints().toArray()) {
      if (index == text.length()) {
        return;
      } else if (token.isQuoted() || !isSeparator(symbol)) {
        if (surplusCharacterCount > 0) {
          surplusCharacterCount--;
        } else {
          index = text.offsetByCodePoints(index, 1);
        }
      } else if (isSeparator(text.charAt(index))) {
        index++;
      } else {
        surplusCharacterCount--;
      }
    }
  }

  private void skipSpaces() {
    while (index < text.length() && Character.isWhitespace(text.charAt(index))) {
      index++;
      surplusCharacterCount++;
    }
  }

  private static boolean isSeparator(int symbol) {
    return symbol < Ascii.MAX && !Character.isLetterOrDigit(symbol);
  }
}
