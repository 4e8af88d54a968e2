package io.docfed.model.expression;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.re2j.Matcher;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The pattern of regexp_replace. PostgreSQL and RE2 agree on whether a text matches, but not always
 * on what a match or a group covers, so the patterns on which they can differ are refused.
 */
final class RegexReplacer implements CompiledPattern {
  /** What contains a brace or a question mark in a translation, without being a quantifier. */
  private static final Pattern NON_QUANTIFIER = Pattern.compile("\\\\[xpP]\\{[^}]*}|\\(\\?:");

  private static final Pattern QUANTIFIER = Pattern.compile("(?:[*+?]|\\{[^}]*})\\??");
  private static final Pattern AMBIGUOUS_GROUP = Pattern.compile("\\||\\)[*+?{]");

  private final RegexPattern pattern;
  private final boolean replacesAll;
  private final boolean hasAmbiguousGroups;

  RegexReplacer(String expression, String flags) {
    if (!CharMatcher.anyOf("gi").matchesAllOf(flags)) {
      throw SqlValues.createUnsupportedError("flags of regexp_replace other than g and i");
    }
    String translation = RegexTranslator.translate(expression, flags.contains("i"), true);
    String structure = NON_QUANTIFIER.matcher(translation).replaceAll("_");
    List<String> quantifiers =
        QUANTIFIER.matcher(structure).results().map(MatchResult::group).toList();
    boolean isLazy =
        quantifiers.stream()
            .anyMatch(quantifier -> quantifier.length() > 1 && quantifier.endsWith("?"));
    if (isLazy && (quantifiers.size() > 1 || structure.contains("|"))) {
      throw SqlValues.createUnsupportedError(
          "a non-greedy quantifier together with another quantifier or | in regexp_replace");
    }
    pattern = new RegexPattern(expression, translation, !isLazy);
    replacesAll = flags.contains("g");
    hasAmbiguousGroups = AMBIGUOUS_GROUP.matcher(structure).find();
  }

  String replace(String text, String replacement, WorkMeter meter) {
    Matcher matcher = pattern.createMatcher(text, meter);
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    for (int start = 0; start <= text.length() && matcher.find(start); ) {
      result.append(text, copiedEnd, matcher.start());
      meter.addWork(replacement.length());
      appendReplacement(result, replacement, matcher);
      copiedEnd = matcher.end();
      if (!replacesAll) {
        break;
      }
      // After an empty match, the search continues one character later.
      start =
          matcher.start() < copiedEnd
              ? copiedEnd
              : copiedEnd < text.length() ? text.offsetByCodePoints(copiedEnd, 1) : copiedEnd + 1;
    }
    TextFunctions.append(result, text.substring(copiedEnd));
    return result.toString();
  }

  @Override
  public long estimateBytes() {
    return pattern.estimateBytes();
  }

  private void appendReplacement(StringBuilder result, String replacement, Matcher matcher) {
    for (int i = 0; i < replacement.length(); i++) {
      int escape =
          replacement.charAt(i) == '\\' && i + 1 < replacement.length()
              ? "&123456789\\".indexOf(replacement.charAt(i + 1))
              : -1;
      TextFunctions.append(
          result,
          escape < 0 || escape > 9 ? replacement.substring(i, i + 1) : getGroup(matcher, escape));
      i += escape < 0 ? 0 : 1;
    }
  }

  private String getGroup(Matcher matcher, int number) {
    if (number > 0 && hasAmbiguousGroups) {
      throw SqlValues.createUnsupportedError(
          "a group in the replacement of regexp_replace, if the pattern has | or a repeated group");
    }
    return number > matcher.groupCount() ? "" : Strings.nullToEmpty(matcher.group(number));
  }
}
