package io.docfed.planner.sql;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.expression.SqlValues;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenSource;
import org.antlr.v4.runtime.Vocabulary;
import org.antlr.v4.runtime.misc.Pair;

/**
 * Converts the output of {@link Tokenizer} to the tokens of one ANTLR grammar.
 *
 * <p>A keyword, operator or punctuation gets the type of the grammar's literal. For all others the
 * grammar declares IDENTIFIER, QUOTED_IDENTIFIER, STRING, NUMBER, PARAMETER, RESERVED_WORD,
 * OTHER_OPERATOR and OTHER. A token's text is canonical: a number is decimal, and a string or
 * quoted identifier has no escape but the doubled quote.
 */
public final class GrammarTokens {
  private static final int MAX_LENGTH = 1_000_000;
  private static final int MAX_TOKEN_COUNT = 65_536;

  private final Map<String, Integer> typesByLiteral = new HashMap<>();
  private final Map<Lexeme.Kind, Integer> typesByKind = new EnumMap<>(Lexeme.Kind.class);

  /** Each of {@code reservedWords} that the grammar lacks is a RESERVED_WORD, not an identifier. */
  public GrammarTokens(Vocabulary vocabulary, Set<String> reservedWords) {
    Map<String, Integer> typesByName = new HashMap<>();
    for (int type = 1; type <= vocabulary.getMaxTokenType(); type++) {
      typesByName.put(vocabulary.getSymbolicName(type), type);
      String literal = vocabulary.getLiteralName(type);
      if (literal != null) {
        typesByLiteral.put(Syntax.unquote(literal), type);
      }
    }
    reservedWords.forEach(
        word -> typesByLiteral.putIfAbsent(word, typesByName.get("RESERVED_WORD")));
    for (Lexeme.Kind kind : Lexeme.Kind.values()) {
      String name =
          switch (kind) {
            case WORD -> "IDENTIFIER";
            case OPERATOR -> "OTHER_OPERATOR";
            case PUNCTUATION, INVALID, END -> "OTHER";
            default -> kind.name();
          };
      typesByKind.put(kind, Objects.requireNonNull(typesByName.get(name), name));
    }
    typesByKind.put(Lexeme.Kind.END, Token.EOF);
  }

  /** Returns the tokens, the last of which is EOF. Throws if one is malformed. */
  public List<Token> tokenize(String text) {
    if (text.length() > MAX_LENGTH) {
      throw new DocfedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the statement has " + text.length() + " characters, and the limit is " + MAX_LENGTH);
    }
    if (StringEscapes.hasInvalidCodePoint(text)) {
      throw new DocfedException(
          ErrorCode.INVALID_QUERY, "the statement contains U+0000 or an unpaired surrogate");
    }
    Tokenizer tokenizer = new Tokenizer(text);
    Locator locator = new Locator(text);
    List<Token> tokens = new ArrayList<>();
    Lexeme lexeme;
    do {
      lexeme = tokenizer.readNext();
      CommonToken token = locator.createToken(getType(lexeme), lexeme);
      token.setText(getCanonicalText(lexeme, text));
      tokens.add(token);
      if (lexeme.kind() == Lexeme.Kind.INVALID) {
        throw new SqlException(ErrorCode.INVALID_QUERY, token, lexeme.value());
      }
      if (tokens.size() > MAX_TOKEN_COUNT) {
        throw new SqlException(
            ErrorCode.LIMIT_EXCEEDED,
            token,
            "the statement exceeds " + MAX_TOKEN_COUNT + " tokens");
      }
    } while (lexeme.kind() != Lexeme.Kind.END);
    return tokens;
  }

  /** Returns the content of a STRING or QUOTED_IDENTIFIER token, or a keyword in lower case. */
  public static String getContent(Token token) {
    return new Tokenizer(token.getText()).readNext().value();
  }

  private int getType(Lexeme lexeme) {
    Integer type = lexeme.matches(lexeme.value()) ? typesByLiteral.get(lexeme.value()) : null;
    return type != null ? type : Objects.requireNonNull(typesByKind.get(lexeme.kind()));
  }

  private static String getCanonicalText(Lexeme lexeme, String text) {
    return switch (lexeme.kind()) {
      case STRING -> SqlValues.formatLiteral(lexeme.value());
      case QUOTED_IDENTIFIER -> '"' + lexeme.value().replace("\"", "\"\"") + '"';
      case WORD -> text.substring(lexeme.start(), lexeme.end());
      case END -> "<EOF>";
      default -> lexeme.value();
    };
  }

  /** Converts ascending indexes of UTF-16 units to lines, columns and indexes of code points. */
  private static final class Locator {
    private final String text;
    private final Pair<TokenSource, CharStream> source;
    private int unitIndex;
    private int codePointIndex;
    private int line = 1;
    private int lineStart;

    Locator(String text) {
      this.text = text;
      source = new Pair<>(null, CharStreams.fromString(text));
    }

    CommonToken createToken(int type, Lexeme lexeme) {
      advanceTo(lexeme.start());
      CommonToken token = new CommonToken(source, type, Token.DEFAULT_CHANNEL, codePointIndex, 0);
      token.setLine(line);
      token.setCharPositionInLine(codePointIndex - lineStart);
      advanceTo(lexeme.end());
      token.setStopIndex(codePointIndex - 1);
      return token;
    }

    private void advanceTo(int targetIndex) {
      for (; unitIndex < targetIndex; unitIndex++) {
        char unit = text.charAt(unitIndex);
        codePointIndex += Character.isLowSurrogate(unit) ? 0 : 1;
        if (unit == '\n') {
          line++;
          lineStart = codePointIndex;
        }
      }
    }
  }
}
