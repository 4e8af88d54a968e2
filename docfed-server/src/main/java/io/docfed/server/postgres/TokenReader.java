package io.docfed.server.postgres;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.sql.Lexeme;
import io.docfed.planner.sql.Tokenizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the tokens of one session command in order. An unexpected token is a syntax error. */
final class TokenReader {
  private static final int MAX_PARAMETER_NUMBER = 65_535;

  private final String text;
  private final Tokenizer tokenizer;
  private final List<Lexeme> lookahead = new ArrayList<>();
  private int position;
  private int maxParameterNumber;

  TokenReader(String text) {
    this.text = text;
    tokenizer = new Tokenizer(text);
  }

  Lexeme peek() {
    return peek(0);
  }

  private Lexeme peek(int offset) {
    while (lookahead.size() <= offset) {
      lookahead.add(tokenizer.readNext());
    }
    return lookahead.get(offset);
  }

  @CanIgnoreReturnValue
  Lexeme read() {
    Lexeme token = peek();
    if (token.kind() == Lexeme.Kind.INVALID || isAtEnd()) {
      throw createSyntaxError();
    }
    position = token.end();
    if (text.charAt(token.start()) == '$') {
      Integer number = Ints.tryParse(text.substring(token.start() + 1, token.end()));
      maxParameterNumber =
          Math.max(maxParameterNumber, number == null ? 0 : Math.min(number, MAX_PARAMETER_NUMBER));
    }
    return lookahead.removeFirst();
  }

  boolean isAtEnd() {
    return peek().kind() == Lexeme.Kind.END;
  }

  /** Reads the sequence of keywords or symbols if all of it follows, and returns whether it did. */
  @CanIgnoreReturnValue
  boolean accept(String... sequence) {
    for (int i = 0; i < sequence.length; i++) {
      if (!peek(i).matches(sequence[i])) {
        return false;
      }
    }
    for (int i = 0; i < sequence.length; i++) {
      read();
    }
    return true;
  }

  /** Reads one of the keywords or symbols if it follows, and returns whether it did. */
  @CanIgnoreReturnValue
  boolean acceptAny(String... alternatives) {
    for (String alternative : alternatives) {
      if (accept(alternative)) {
        return true;
      }
    }
    return false;
  }

  void expect(String... sequence) {
    if (!accept(sequence)) {
      throw createSyntaxError();
    }
  }

  /** Returns the value of the next token, which must be of one of the kinds. */
  String readValue(Lexeme.Kind... kinds) {
    if (!List.of(kinds).contains(peek().kind())) {
      throw createSyntaxError();
    }
    return read().value();
  }

  String readName() {
    return readValue(Lexeme.Kind.WORD, Lexeme.Kind.QUOTED_IDENTIFIER);
  }

  /** Reads names that the separator joins. */
  List<String> readNames(String separator) {
    List<String> names = new ArrayList<>();
    do {
      names.add(readName());
    } while (accept(separator));
    return names;
  }

  /** Reads the value of an option: a name, a string or a signed number. */
  String readOptionValue() {
    if (accept("-")) {
      return "-" + readValue(Lexeme.Kind.NUMBER);
    }
    return accept("+")
        ? readValue(Lexeme.Kind.NUMBER)
        : readValue(
            Lexeme.Kind.WORD,
            Lexeme.Kind.QUOTED_IDENTIFIER,
            Lexeme.Kind.STRING,
            Lexeme.Kind.NUMBER);
  }

  /**
   * Returns the text up to the end, a closing parenthesis that it does not open, or one of the
   * terminators outside parentheses and brackets. The FROM of IS DISTINCT FROM is no terminator.
   */
  String readTextBefore(String... terminators) {
    int start = position;
    int depth = 0;
    boolean followsDistinct = false;
    while (!isAtEnd()
        && (depth > 0
            || !(peek().matches(")")
                || (!followsDistinct && Arrays.stream(terminators).anyMatch(peek()::matches))))) {
      Lexeme token = read();
      depth +=
          token.matches("(") || token.matches("[")
              ? 1
              : token.matches(")") || token.matches("]") ? -1 : 0;
      followsDistinct = token.matches("distinct");
    }
    return text.substring(start, position).strip();
  }

  /** Returns the highest n of the tokens $n that have been read, or 0. */
  int getMaxParameterNumber() {
    return maxParameterNumber;
  }

  PostgresException createSyntaxError() {
    Lexeme token = peek();
    return new PostgresException(
        PostgresException.SYNTAX_ERROR,
        switch (token.kind()) {
          case INVALID -> token.value();
          case END -> "syntax error at end of input";
          default ->
              "syntax error at or near "
                  + SqlValues.quote(text.substring(token.start(), token.end()));
        });
  }
}
