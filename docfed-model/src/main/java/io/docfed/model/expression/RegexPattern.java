package io.docfed.model.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/** A regular expression, matched by RE2/J in time proportional to the text's length. */
final class RegexPattern implements CompiledPattern {
  private static final int BYTES_PER_INSTRUCTION = 400;
  private static final int WORK_PER_INSTRUCTION = 4;

  private final Pattern pattern;

  RegexPattern(String expression, boolean ignoreCase) {
    this(expression, RegexTranslator.translate(expression, ignoreCase, false), false);
  }

  /** The expression is only for error messages. */
  RegexPattern(String expression, String translation, boolean prefersLongest) {
    try {
      pattern =
          Pattern.compile(
              translation, Pattern.DOTALL | (prefersLongest ? Pattern.LONGEST_MATCH : 0));
    } catch (PatternSyntaxException e) {
      throw RegexTranslator.createSyntaxError(expression, e.getDescription());
    }
  }

  boolean matches(String text, WorkMeter meter) {
    return createMatcher(text, meter).find();
  }

  Matcher createMatcher(String text, WorkMeter meter) {
    return pattern.matcher(
        new MeteredText(text, meter, WORK_PER_INSTRUCTION * pattern.programSize()));
  }

  @Override
  public long estimateBytes() {
    return (long) BYTES_PER_INSTRUCTION * pattern.programSize();
  }
}
