package io.docfed.planner.sql;

/**
 * One token of PostgreSQL's lexical structure, independent of any grammar.
 *
 * @param value what the token denotes, as its {@link Kind} describes
 * @param start the index of its first UTF-16 unit in the text
 * @param end the index after its last UTF-16 unit
 */
public record Lexeme(Kind kind, String value, int start, int end) {
  /** The class of a token. */
  public enum Kind {
    /** A keyword or an unquoted identifier, folded to lower case. */
    WORD,
    /** The value is the name, with escapes decoded. */
    QUOTED_IDENTIFIER,
    /** Any form of string constant. The value is its content, with escapes decoded. */
    STRING,
    /** The value is decimal, without underscores. */
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    /** A malformed token. The value is the error message. */
    INVALID,
    END
  }

  /** Returns whether this is the keyword, in lower case, or the operator or punctuation. */
  public boolean matches(String text) {
    return (kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION)
        && value.equals(text);
  }
}
