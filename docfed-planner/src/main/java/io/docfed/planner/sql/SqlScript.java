package io.docfed.planner.sql;

import com.google.common.base.Ascii;
import io.docfed.planner.sql.grammar.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Text split at the semicolons outside quotes and comments.
 *
 * @param statements those that a semicolon ends, without it
 * @param remainder a last statement without its semicolon, or "" if there is none
 */
public record SqlScript(List<String> statements, String remainder) {
  public static SqlScript split(String text) {
    return split(text, false);
  }

  /** With {@code keepsLeadingComments}, a statement starts right after the previous semicolon. */
  public static SqlScript split(String text, boolean keepsLeadingComments) {
    Tokenizer tokenizer = new Tokenizer(text);
    List<String> statements = new ArrayList<>();
    int start = -1;
    int previousEnd = 0;
    for (Lexeme token = tokenizer.readNext();
        token.kind() != Lexeme.Kind.END;
        token = tokenizer.readNext()) {
      if (!token.matches(";")) {
        start = start >= 0 ? start : keepsLeadingComments ? previousEnd : token.start();
      } else if (start >= 0) {
        statements.add(text.substring(start, token.start()));
        start = -1;
      }
      previousEnd = token.end();
    }
    return new SqlScript(List.copyOf(statements), start < 0 ? "" : text.substring(start));
  }

  /** Returns all statements, whether or not a semicolon ends the last. */
  public List<String> listAllStatements() {
    return remainder.isEmpty()
        ? statements
        : Stream.concat(statements.stream(), Stream.of(remainder)).toList();
  }

  /** Returns the keywords in upper case, and the functions in lower case. */
  public static List<String> listVocabulary() {
    return Stream.concat(listKeywords().stream(), FunctionAnalyzer.listNames().stream()).toList();
  }

  /** Returns the keywords in upper case. */
  public static List<String> listKeywords() {
    return IntStream.rangeClosed(1, SqlParser.VOCABULARY.getMaxTokenType())
        .mapToObj(SqlParser.VOCABULARY::getLiteralName)
        .filter(literal -> literal != null && literal.matches("'[a-z]+'"))
        .map(literal -> Ascii.toUpperCase(Syntax.unquote(literal)))
        .toList();
  }
}
