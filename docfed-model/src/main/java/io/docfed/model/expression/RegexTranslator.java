package io.docfed.model.expression;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Translates PostgreSQL's regular expressions to RE2's syntax. It refuses what RE2 would read
 * differently or cannot match in linear time, and bounds the size of the compiled program.
 */
final class RegexTranslator {
  private static final int MAX_SIZE = 4000;
  private static final int MAX_NESTING = 50;
  private static final int MAX_REPETITION_COUNT = 255;
  private static final String LETTERS = "\\p{L}";
  private static final String ALPHANUMERICS = "\\p{L}\\p{Nd}";
  private static final String SPACES =
      "\\t-\\r \\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200A}\\x{2028}\\x{2029}\\x{205F}\\x{3000}";
  private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,3})(?:,(\\d{0,3}))?}");
  private static final Pattern QUOTED = Pattern.compile("\\\\x\\{(\\p{XDigit}+)}");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:([a-z]+):]");
  private static final Pattern CODE_POINT =
      Pattern.compile("u\\p{XDigit}{4}|x\\p{XDigit}{1,6}(?!\\p{XDigit})");

  /** Literal characters after the anchor, without a last one that a quantifier follows. */
  private static final Pattern PREFIX =
      Pattern.compile("\\^([^\\\\^$.*+?()\\[\\]{}]{0,100})(?![*?{])");

  private final String source;
  private final StringBuilder output = new StringBuilder();
  private final Deque<Long> groupStartSizes = new ArrayDeque<>();
  private int index;
  private boolean ignoresCase;
  private boolean capturesGroups;

  /** The number of atoms and operators with all repetitions expanded. */
  private long expandedSize;

  private long lastAtomSize;

  private RegexTranslator(String source) {
    this.source = source;
  }

  /** Every literal character of the result is escaped or alphanumeric. */
  static String translate(String expression, boolean ignoreCase, boolean capturesGroups) {
    RegexTranslator translator = new RegexTranslator(expression);
    translator.capturesGroups = capturesGroups;
    translator.ignoresCase = translator.skip("(?i)") || ignoreCase;
    while (translator.index < expression.length()) {
      translator.translateNext();
      if (translator.expandedSize > MAX_SIZE || translator.groupStartSizes.size() > MAX_NESTING) {
        throw new DocfedException(
            ErrorCode.LIMIT_EXCEEDED,
            "the regular expression expands to more than %d elements, or nests more than %d deep"
                .formatted(MAX_SIZE, MAX_NESTING));
      }
    }
    return translator.output.toString();
  }

  /** Returns text with which every match starts, which may be empty. */
  static String findLiteralPrefix(String expression) {
    Matcher prefix = PREFIX.matcher(expression);
    return !hasOuterAlternative(expression) && prefix.lookingAt() ? prefix.group(1) : "";
  }

  /** Brackets and escapes can hide parentheses, so any | then counts as an outer one. */
  private static boolean hasOuterAlternative(String expression) {
    boolean isPlain = !expression.contains("[") && !expression.contains("\\");
    int depth = 0;
    for (int i = 0; i < expression.length(); i++) {
      char symbol = expression.charAt(i);
      depth += symbol == '(' ? 1 : symbol == ')' ? -1 : 0;
      if (symbol == '|' && (depth <= 0 || !isPlain)) {
        return true;
      }
    }
    return false;
  }

  static DocfedException createSyntaxError(String expression, String problem) {
    return SqlValues.createDataError(
        SqlState.INVALID_REGULAR_EXPRESSION,
        "invalid regular expression " + SqlValues.quote(expression) + ": " + problem);
  }

  private void translateNext() {
    int symbol = readSymbol();
    expandedSize++;
    switch (symbol) {
      case '(' -> {
        boolean isCapturing = !skip("?:");
        if (isCapturing && source.startsWith("?", index)) {
          throw createUnsupportedError("lookaround, or an option other than a leading (?i),");
        }
        groupStartSizes.push(expandedSize);
        output.append(isCapturing && capturesGroups ? "(" : "(?:");
      }
      case ')' -> {
        if (groupStartSizes.isEmpty()) {
          throw createSyntaxError(source, "parentheses are not balanced");
        }
        lastAtomSize = expandedSize - groupStartSizes.pop();
        output.append(')');
      }
      case '|', '*', '+', '?', '^', '$' -> output.appendCodePoint(symbol);
      case '{' -> translateBound();
      case '[' -> translateBracket();
      case '.' -> appendAtom(".");
      case '\\' -> appendElement(translateEscape(false));
      default -> appendElement(quote(symbol));
    }
  }

  private void appendElement(String element) {
    int symbol = findCodePoint(element);
    BitSet otherCases = new BitSet();
    if (ignoresCase && symbol >= 0) {
      CaseFolding.addOtherCases(symbol, symbol, otherCases);
    }
    appendAtom(otherCases.isEmpty() ? element : "[" + element + formatRanges(otherCases) + "]");
  }

  /** Returns the code point of a translated element, or -1 if it is a class or an anchor. */
  private static int findCodePoint(String element) {
    Matcher quoted = QUOTED.matcher(element);
    return quoted.matches() ? Integer.parseInt(quoted.group(1), 16) : -1;
  }

  private static String formatRanges(BitSet symbols) {
    StringBuilder ranges = new StringBuilder();
    for (int first = symbols.nextSetBit(0); first >= 0; ) {
      int end = symbols.nextClearBit(first);
      ranges.append(quote(first)).append('-').append(quote(end - 1));
      first = symbols.nextSetBit(end);
    }
    return ranges.toString();
  }

  private void appendAtom(String atom) {
    output.append(atom);
    lastAtomSize = 1;
  }

  private void translateBound() {
    if (index == source.length() || !Character.isDigit(source.charAt(index))) {
      appendAtom(quote('{'));
      return;
    }
    Matcher bound = BOUND.matcher(source).region(index - 1, source.length());
    String maximum = bound.lookingAt() ? bound.group(2) : null;
    int count =
        bound.hasMatch()
            ? Integer.parseInt(maximum == null || maximum.isEmpty() ? bound.group(1) : maximum)
            : Integer.MAX_VALUE;
    if (count > MAX_REPETITION_COUNT) {
      throw createSyntaxError(source, "expected {m}, {m,} or {m,n} up to " + MAX_REPETITION_COUNT);
    }
    expandedSize += (lastAtomSize + 1) * count;
    lastAtomSize *= count;
    // RE2 reads a count with a leading zero as literal text.
    output.append(bound.group().replaceAll("\\b0+(?=\\d)", ""));
    index = bound.end();
  }

  private void translateBracket() {
    StringBuilder set = new StringBuilder(skip("^") ? "[^" : "[");
    BitSet otherCases = new BitSet();
    int start = index;
    while (index == start || !skip("]")) {
      String element = readBracketElement();
      int first = findCodePoint(element);
      int last = first;
      if (!source.startsWith("-]", index) && skip("-")) {
        last = findCodePoint(readBracketElement());
        if (first < 0 || last < first) {
          throw createSyntaxError(source, "invalid character range");
        }
        element += "-" + quote(last);
        expandedSize += 2;
      }
      set.append(element);
      if (ignoresCase && first >= 0) {
        CaseFolding.addOtherCases(first, last, otherCases);
      }
      if (++expandedSize > MAX_SIZE) {
        return;
      }
    }
    appendAtom(set + formatRanges(otherCases) + "]");
  }

  private String readBracketElement() {
    Matcher named = NAMED_CLASS.matcher(source).region(index, source.length());
    if (named.lookingAt()) {
      index = named.end();
      return translateClass(named.group(1));
    }
    if (skip("[.") || skip("[=") || skip("[:")) {
      throw createUnsupportedError("a collating element, equivalence class or word boundary");
    }
    int symbol = readSymbol();
    return symbol == '\\' ? translateEscape(true) : quote(symbol);
  }

  private String translateClass(String name) {
    return switch (name) {
      case "alpha" -> LETTERS;
      case "alnum" -> ALPHANUMERICS;
      case "word" -> ALPHANUMERICS + "_";
      case "upper" -> ignoresCase ? LETTERS : "\\p{Lu}";
      case "lower" -> ignoresCase ? LETTERS : "\\p{Ll}";
      case "space" -> SPACES;
      case "punct" -> "\\p{P}\\p{S}";
      case "digit", "xdigit", "ascii" -> "[:" + name + ":]";
      default -> throw createUnsupportedError("the character class [:" + name + ":]");
    };
  }

  private String translateEscape(boolean isInBracket) {
    Matcher codePoint = CODE_POINT.matcher(source).region(index, source.length());
    if (codePoint.lookingAt()) {
      index = codePoint.end();
      return quote(Integer.parseInt(codePoint.group().substring(1), 16));
    }
    int symbol = readSymbol();
    String set =
        switch (symbol) {
          case 'w', 'W' -> translateClass("word");
          case 's', 'S' -> SPACES;
          default -> null;
        };
    boolean isNegated = Character.isUpperCase(symbol);
    if (set != null && !(isInBracket && isNegated)) {
      return isInBracket ? set : (isNegated ? "[^" : "[") + set + "]";
    }
    return switch (symbol) {
      case 't', 'n', 'v', 'f', 'r' -> quote('\t' + "tnvfr".indexOf(symbol));
      case 'd', 'D', 'A' -> "\\" + (char) symbol;
      case 'Z' -> "\\z";
      default -> {
        if (Character.isLetterOrDigit(symbol)) {
          throw createUnsupportedError(
              (Character.isDigit(symbol) ? "the back reference \\" : "the escape \\")
                  + Character.toString(symbol));
        }
        yield quote(symbol);
      }
    };
  }

  private int readSymbol() {
    if (index == source.length()) {
      throw createSyntaxError(source, "it ends within an escape or brackets");
    }
    int symbol = source.codePointAt(index);
    index += Character.charCount(symbol);
    return symbol;
  }

  private boolean skip(String text) {
    boolean isNext = source.startsWith(text, index);
    index += isNext ? text.length() : 0;
    return isNext;
  }

  private static String quote(int codePoint) {
    return "\\x{" + Integer.toHexString(codePoint) + "}";
  }

  private static DocfedException createUnsupportedError(String construct) {
    return SqlValues.createUnsupportedError(construct + " in a regular expression");
  }
}
