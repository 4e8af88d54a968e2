package io.docfed.model.expression;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Formats a number as to_char does, by a template such as {@code FM999,990.00}. */
final class NumberTemplate {
  private static final Pattern TEMPLATE =
      Pattern.compile("(?<trim>FM)?(?<integer>[90][90,]{0,200})(?:\\.(?<fraction>[90]{1,200}))?");

  private NumberTemplate() {}

  static String format(BigDecimal number, String template) {
    Matcher match =
        TEMPLATE.matcher(Ascii.toUpperCase(template).replace('G', ',').replace('D', '.'));
    if (!match.matches()) {
      throw SqlValues.createUnsupportedError(
          "the number template "
              + SqlValues.quote(template)
              + "; use an optional FM, then 9, 0, the group separator and the decimal point");
    }
    boolean isTrimmed = match.group("trim") != null;
    String integerPart = match.group("integer");
    String fractionPart = Strings.nullToEmpty(match.group("fraction"));
    BigDecimal rounded = number.setScale(fractionPart.length(), RoundingMode.HALF_UP);
    String sign = rounded.signum() < 0 ? "-" : isTrimmed ? "" : " ";
    String allDigits =
        Strings.padStart(rounded.unscaledValue().abs().toString(), rounded.scale(), '0');
    String integerDigits = allDigits.substring(0, allDigits.length() - rounded.scale());
    String fractionDigits = allDigits.substring(integerDigits.length());
    String point = fractionPart.isEmpty() ? "" : ".";
    if (integerDigits.length() > CharMatcher.isNot(',').countIn(integerPart)) {
      return sign + CharMatcher.anyOf("90").replaceFrom(integerPart + point + fractionPart, '#');
    }
    if (isTrimmed) {
      int significantLength = CharMatcher.isNot('0').lastIndexIn(fractionDigits) + 1;
      fractionDigits =
          fractionDigits.substring(
              0, Math.max(significantLength, fractionPart.lastIndexOf('0') + 1));
    }
    String digits =
        formatInteger(
            integerDigits.isEmpty() && fractionDigits.isEmpty() ? "0" : integerDigits, integerPart);
    return Strings.padStart(sign + digits, isTrimmed ? 0 : integerPart.length() + 1, ' ')
        + point
        + fractionDigits;
  }

  /** Fills the template from its end, until the digits and the template's zeros are consumed. */
  private static String formatInteger(String digits, String template) {
    StringBuilder reversed = new StringBuilder();
    int firstZero = template.contains("0") ? template.indexOf('0') : template.length();
    int remainingCount = digits.length();
    for (int i = template.length() - 1; remainingCount > 0 || i >= firstZero; i--) {
      reversed.append(
          template.charAt(i) == ','
              ? ','
              : remainingCount > 0 ? digits.charAt(--remainingCount) : '0');
    }
    return reversed.reverse().toString();
  }
}
