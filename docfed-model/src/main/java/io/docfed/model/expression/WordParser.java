package io.docfed.model.expression;

import com.google.common.base.Utf8;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into the lexemes that PostgreSQL's text search configuration "simple" gives it.
 *
 * <p>Besides words and numbers, a host name, an email address and a file path are each one lexeme.
 * A hyphenated word and a URL are followed by their parts. XML tags and entities are skipped.
 */
public final class WordParser {
  private static final int MAX_LEXEME_BYTES = 2046;

  private static final int WORK_PER_CHARACTER = 8;
  private static final String EXPONENT = "[eE][+-]?[0-9]++";
  private static final Pattern SCIENTIFIC = Pattern.compile("[0-9]++" + EXPONENT);
  private static final Pattern DECIMAL_OR_VERSION =
      Pattern.compile("[0-9]++\\.[0-9]++(?:" + EXPONENT + "|(?:\\.[0-9]++)*+)");

  /** The sign of a version, such as -1.2.3, is a separator. */
  private static final Pattern SIGNED_NUMBER =
      Pattern.compile("[+-][0-9]++(?!\\.[0-9]++\\.[0-9])(?:\\.[0-9]++)?+(?:" + EXPONENT + ")?+");

  private static final Pattern PORT = Pattern.compile(":[0-9]++");
  private static final Pattern URL_PATH = Pattern.compile("/[!-~&&[^\"<>\\\\^`{|}]]++");
  private static final Pattern ENTITY =
      Pattern.compile("&(?:[A-Za-z:_][\\p{IsAlphabetic}0-9:_.-]*+|#[0-9]++|#[xX]\\p{XDigit}++);");
  private static final Pattern TAG =
      Pattern.compile(
          "<!--(?:[^-]|-(?!->))*+-->|<(?:/[A-Za-z]|[A-Za-z:_])[\\p{IsAlphabetic}0-9:_.-]*+(?:/?>|\\s%1$s)|<(?:\\?x|![dD])%1$s"
              .formatted(
                  "(?:[\\w\\s=#/:.&?%~-]|'(?:[^'\\\\]|\\\\.)*+'|\"(?:[^\"\\\\]|\\\\.)*+\")*+>"),
          Pattern.DOTALL);
  private static final Pattern SCRIPT_TAG = Pattern.compile("(?i)<(/?)(?:script|style)[\\s>]");

  private final String text;
  private final WorkMeter meter;
  private final CharSequence meteredText;
  private final Consumer<String> sink;
  private boolean isInScript;

  private WordParser(String text, WorkMeter meter, Consumer<String> sink) {
    this.text = text;
    this.meter = meter;
    this.meteredText = new MeteredText(text, meter, WORK_PER_CHARACTER);
    this.sink = sink;
  }

  /** Passes the lexemes to the sink, in lower case and in order. */
  public static void parse(String text, WorkMeter meter, Consumer<String> sink) {
    WordParser parser = new WordParser(text, meter, sink);
    for (int index = 0; index < text.length(); ) {
      index = parser.readToken(index);
    }
  }

  static boolean isAlphanumeric(int symbol) {
    return Character.isAlphabetic(symbol) || Character.isDigit(symbol);
  }

  /**
   * Returns true only if no letter or digit follows the lexeme in any text. One may precede every
   * lexeme, as in {@code 1.5kg}.
   */
  static boolean endsWord(String lexeme) {
    return lexeme.codePoints().allMatch(WordParser::isAlphanumeric)
        && !SCIENTIFIC.matcher(lexeme).matches();
  }

  /** Returns the end of the token. */
  private int readToken(int start) {
    int symbol = peek(start);
    int end =
        symbol == '<'
            ? skipTag(start)
            : isInScript
                ? -1
                : switch (symbol) {
                  case '+', '-' -> emit(start, match(SIGNED_NUMBER, start));
                  case '&' -> match(ENTITY, start);
                  case '/', '~', '.' ->
                      emit(
                          start,
                          findPathEnd(start, symbol == '/' ? PathState.NAME : PathState.START));
                  default -> isAlphanumeric(symbol) ? readAlphanumeric(start) : -1;
                };
    return end >= 0
        ? end
        : skip(
            start + Character.charCount(symbol),
            next ->
                next != '<' && (isInScript || (!isAlphanumeric(next) && "+-&/".indexOf(next) < 0)));
  }

  private int skipTag(int start) {
    Matcher script = SCRIPT_TAG.matcher(meteredText).region(start, text.length());
    if (script.lookingAt()) {
      isInScript = script.group(1).isEmpty();
    }
    return match(TAG, start);
  }

  /** Tries the kinds of tokens that start with a letter or digit, in PostgreSQL's order. */
  private int readAlphanumeric(int start) {
    int plainEnd = start;
    while (plainEnd < text.length() && isAsciiAlphanumeric(text.charAt(plainEnd))) {
      plainEnd++;
    }
    meter.addWork((long) WORK_PER_CHARACTER * (plainEnd - start));
    // Most words end at a space, and need no other pattern.
    if (plainEnd == text.length() || text.charAt(plainEnd) == ' ') {
      return emit(start, isDigit(text.charAt(start)) ? findPlainEnd(start, plainEnd) : plainEnd);
    }
    int end = emit(start, match(SCIENTIFIC, start));
    end = end >= 0 ? end : readAddress(start);
    end = end >= 0 ? end : emit(start, match(DECIMAL_OR_VERSION, start));
    if (end >= 0) {
      return end;
    }
    end = skip(start, WordParser::isWordPart);
    boolean isNumber = skip(start, WordParser::isDigit) == end;
    boolean isAsciiWord = skip(start, WordParser::isAsciiLetter) == end;
    boolean hasDigit = skip(start, symbol -> isWordPart(symbol) && !isDigit(symbol)) < end;
    int longerEnd =
        switch (peek(end)) {
          case '@' -> hasDigit ? findHostEnd(end + 1) : -1;
          case '/' -> hasDigit || isAsciiWord ? findPathEnd(end, PathState.NAME) : -1;
          case '.' ->
              (hasDigit || isAsciiWord) && !isNumber ? findPathEnd(end, PathState.NAME) : -1;
          default -> -1;
        };
    if (isAsciiWord && text.startsWith("://", end)) {
      return end + 3;
    }
    return longerEnd > end || isNumber
        ? emit(start, Math.max(end, longerEnd))
        : readHyphenated(start, end);
  }

  private int findPlainEnd(int start, int wordEnd) {
    int numberEnd = match(SCIENTIFIC, start);
    return numberEnd >= 0 ? numberEnd : wordEnd;
  }

  /** Each later part must have a letter. */
  private int readHyphenated(int start, int firstEnd) {
    int end = firstEnd;
    while (peek(end) == '-'
        && isAlphanumeric(peek(end + 1))
        && isWordPart(peek(skip(end + 1, WordParser::isDigit)))) {
      end = skip(end + 1, WordParser::isWordPart);
    }
    emit(start, end);
    if (end == firstEnd) {
      return end;
    }
    for (int partStart = start; partStart < end; ) {
      partStart = emit(partStart, skip(partStart, WordParser::isWordPart)) + 1;
    }
    // A number after the word does not take the hyphen as its sign.
    return peek(end) == '-' && isWordPart(peek(end + 1)) ? end + 1 : end;
  }

  /** Reads an email address, a host or a URL, or returns -1. */
  private int readAddress(int start) {
    int labelsEnd = skipLabels(start);
    int emailEnd = labelsEnd > start && peek(labelsEnd) == '@' ? findHostEnd(labelsEnd + 1) : -1;
    if (emailEnd >= 0) {
      return emit(start, emailEnd);
    }
    int hostEnd = findDomainEnd(start, labelsEnd);
    int urlEnd = hostEnd < 0 ? -1 : match(URL_PATH, hostEnd);
    emit(start, urlEnd);
    emit(start, hostEnd);
    return Math.max(hostEnd, emit(hostEnd, urlEnd));
  }

  /** Returns -1 unless the token at start is a host, and not itself an email address. */
  private int findHostEnd(int start) {
    int labelsEnd = skipLabels(start);
    int end = findOwnHostEnd(start, labelsEnd);
    // In a chain of hosts joined by @, each is an address exactly if the next one is not.
    boolean isHost = end >= 0;
    while (end >= 0 && peek(labelsEnd) == '@') {
      int nextStart = labelsEnd + 1;
      labelsEnd = skipLabels(nextStart);
      if (findOwnHostEnd(nextStart, labelsEnd) < 0) {
        break;
      }
      isHost = !isHost;
    }
    return isHost ? end : -1;
  }

  private int findOwnHostEnd(int start, int labelsEnd) {
    return match(SCIENTIFIC, start) >= 0 ? -1 : findDomainEnd(start, labelsEnd);
  }

  /** Skips ASCII letters and digits, with single dots, hyphens and underscores between them. */
  private int skipLabels(int start) {
    int end = skip(start, WordParser::isAsciiAlphanumeric);
    while (end > start && ".-_".indexOf(peek(end)) >= 0 && isAsciiAlphanumeric(peek(end + 1))) {
      end = skip(end + 1, WordParser::isAsciiAlphanumeric);
    }
    return end;
  }

  /** Returns the end of the last label that follows a dot and is two or more letters, or -1. */
  private int findDomainEnd(int start, int labelsEnd) {
    for (int index = labelsEnd - 1; index > start; index--) {
      int end = text.charAt(index) == '.' ? skip(index + 1, WordParser::isAsciiLetter) : index;
      if (end > index + 2 && !isDigit(peek(end))) {
        return Math.max(end, match(PORT, end));
      }
    }
    return -1;
  }

  /** What the characters of a file path so far end in. */
  private enum PathState {
    START,
    NAME,
    NAME_AND_DOT,
    SLASH,
    TILDE,
    LEADING_DOT,
    DOT,
    TWO_DOTS
  }

  /** Returns the end of the longest path that continues at start, or -1. */
  private int findPathEnd(int start, PathState initial) {
    int end = -1;
    PathState state = initial;
    for (int index = start; state != null; index++) {
      state = advance(state, peek(index));
      int next = peek(index + 1);
      if (state == PathState.NAME
          || (state == PathState.TWO_DOTS
              && (next < 0 || next == '/' || Character.isWhitespace(next)))) {
        end = index + 1;
      }
    }
    return end;
  }

  private static @Nullable PathState advance(PathState state, int symbol) {
    if (isAsciiAlphanumeric(symbol) || symbol == '_') {
      return state == PathState.LEADING_DOT || state == PathState.TWO_DOTS ? null : PathState.NAME;
    }
    return switch (symbol) {
      case '-' -> state == PathState.NAME ? state : null;
      case '/' ->
          state == PathState.SLASH || state == PathState.NAME_AND_DOT ? null : PathState.SLASH;
      case '~' -> state == PathState.START || state == PathState.SLASH ? PathState.TILDE : null;
      case '.' ->
          switch (state) {
            case START -> PathState.LEADING_DOT;
            case NAME -> PathState.NAME_AND_DOT;
            case SLASH -> PathState.DOT;
            case LEADING_DOT, DOT -> PathState.TWO_DOTS;
            default -> null;
          };
      default -> null;
    };
  }

  /** Returns the end. Does nothing if it is -1. */
  @CanIgnoreReturnValue
  private int emit(int start, int end) {
    if (end >= 0 && Utf8.encodedLength(text.substring(start, end)) <= MAX_LEXEME_BYTES) {
      sink.accept(TextFunctions.toLowerCase(text.substring(start, end)));
    }
    return end;
  }

  /** Returns the end of the pattern's match at start, or -1. */
  private int match(Pattern pattern, int start) {
    Matcher matcher = pattern.matcher(meteredText).region(start, text.length());
    return matcher.lookingAt() ? matcher.end() : -1;
  }

  private int skip(int start, IntPredicate test) {
    int index = start;
    while (index < text.length() && test.test(peek(index))) {
      index = text.offsetByCodePoints(index, 1);
    }
    return index;
  }

  /** Returns -1 at the end of the text. */
  private int peek(int index) {
    meter.addWork(WORK_PER_CHARACTER);
    return index < text.length() ? text.codePointAt(index) : -1;
  }

  private static boolean isWordPart(int symbol) {
    return isAlphanumeric(symbol)
        || switch (Character.getType(symbol)) {
          case Character.NON_SPACING_MARK,
              Character.ENCLOSING_MARK,
              Character.COMBINING_SPACING_MARK ->
              true;
          default -> false;
        };
  }

  private static boolean isDigit(int symbol) {
    return symbol >= '0' && symbol <= '9';
  }

  private static boolean isAsciiLetter(int symbol) {
    return symbol < 128 && Character.isLetter(symbol);
  }

  private static boolean isAsciiAlphanumeric(int symbol) {
    return isDigit(symbol) || isAsciiLetter(symbol);
  }
}
