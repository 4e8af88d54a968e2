package io.docfed.planner.sql;

import com.google.common.base.Ascii;
import io.docfed.model.ErrorCode;
import io.docfed.model.Suggestions;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.sql.grammar.SqlParser;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.jspecify.annotations.Nullable;

/** Parses text within limits of size and nesting, and names the constructs outside the grammar. */
final class StatementParser {
  private static final int MAX_NESTING = 100;
  private static final int MAX_OPERATOR_DEPTH = 400;
  private static final int RULES_PER_NESTING_LEVEL = 8;
  private static final Set<String> OTHER_STATEMENTS =
      Set.of(
          "ALTER",
          "ANALYZE",
          "BEGIN",
          "CALL",
          "COMMIT",
          "COPY",
          "CREATE",
          "DECLARE",
          "DELETE",
          "DO",
          "DROP",
          "EXECUTE",
          "GRANT",
          "INSERT",
          "MERGE",
          "PREPARE",
          "REVOKE",
          "ROLLBACK",
          "SET",
          "SHOW",
          "TABLE",
          "TRUNCATE",
          "UPDATE",
          "VACUUM",
          "VERBOSE");

  /**
   * Words of PostgreSQL constructs outside the grammar. None is read as an alias, which would
   * change the meaning of "a NATURAL JOIN b" or "x ISNULL".
   */
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          "into",
          "isnull",
          "natural",
          "notnull",
          "overlaps",
          "similar",
          "symmetric",
          "tablesample");

  private static final GrammarTokens TOKENS =
      new GrammarTokens(SqlParser.VOCABULARY, RESERVED_WORDS);

  private StatementParser() {}

  /** Returns the tokens, the last of which is EOF. */
  static List<Token> tokenize(String text) {
    return TOKENS.tokenize(text);
  }

  static <T extends ParserRuleContext> T parse(String text, Function<SqlParser, T> rule) {
    List<Token> tokens = tokenize(text);
    SqlParser parser = new NestingLimitedParser(tokens);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
    try {
      T tree = rule.apply(parser);
      checkChains(tree, 0);
      return tree;
    } catch (ParseCancellationException e) {
      Token token =
          e.getCause() instanceof RecognitionException cause
              ? cause.getOffendingToken()
              : parser.getCurrentToken();
      throw createSyntaxError(tokens, token.getTokenIndex());
    }
  }

  /** Bounds chains of operators, whose deep trees the parser builds without recursion. */
  private static void checkChains(ParserRuleContext node, int operatorDepth) {
    if (operatorDepth > MAX_OPERATOR_DEPTH) {
      throw createDepthError(node.getStart(), "operators", MAX_OPERATOR_DEPTH);
    }
    for (int i = 0; i < node.getChildCount(); i++) {
      if (node.getChild(i) instanceof ParserRuleContext child) {
        checkChains(child, operatorDepth + (child instanceof SqlParser.ValueContext ? 1 : 0));
      }
    }
  }

  private static SqlException createDepthError(Token token, String subject, int limit) {
    return new SqlException(
        ErrorCode.LIMIT_EXCEEDED, token, subject + " nest more than " + limit + " deep");
  }

  private static SqlException createSyntaxError(List<Token> tokens, int index) {
    Token token = tokens.get(index);
    String construct = findUnsupportedConstruct(tokens, index);
    if (construct != null) {
      return SqlException.createUnsupported(token, construct);
    }
    if (token.getType() == Token.EOF) {
      return new SqlException(ErrorCode.INVALID_QUERY, token, "syntax error at end of input");
    }
    // A misspelled keyword is often accepted as an alias, so parsing fails at the token after it.
    Token cause =
        index > 0 && !suggestKeyword(tokens.get(index - 1)).isEmpty()
            ? tokens.get(index - 1)
            : token;
    String message = "syntax error at or near " + SqlValues.quote(cause.getText());
    return new SqlException(ErrorCode.INVALID_QUERY, cause, message + suggestKeyword(cause));
  }

  private static String suggestKeyword(Token token) {
    List<String> keywords =
        List.of(
            "SELECT", "FROM", "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT", "OFFSET", "BETWEEN",
            "EXPLAIN");
    return token.getType() == SqlParser.IDENTIFIER
        ? Suggestions.suggestName(token.getText(), keywords)
        : "";
  }

  private static @Nullable String findUnsupportedConstruct(List<Token> tokens, int index) {
    String previous = getWord(tokens, index - 1);
    String word = getWord(tokens, index);
    String next = getWord(tokens, index + 1);
    int type = tokens.get(index).getType();
    if (type == SqlParser.OTHER_OPERATOR) {
      return "the operator " + word;
    }
    if (type == SqlParser.RESERVED_WORD) {
      return word.equals("NATURAL") ? "NATURAL JOIN" : word;
    }
    if ((index == 0 || previous.equals("EXPLAIN") || previous.equals("ANALYZE"))
        && OTHER_STATEMENTS.contains(word)) {
      return word + " here; a query is a SELECT or an EXPLAIN [ANALYZE]";
    }
    if (previous.equals(";")) {
      return "more than one statement";
    }
    return switch (word) {
      case "UNION", "INTERSECT", "EXCEPT" -> word + " after a parenthesis in a subquery";
      case "FOR" -> "locking clauses (FOR " + next + ")";
      case "EXCLUDE" -> "EXCLUDE in a window frame";
      case "WITH" -> next.matches("ORDINALITY|TIES") ? "WITH " + next : null;
      case "DISTINCT" -> previous.equals("BY") ? "GROUP BY DISTINCT" : null;
      case "SEARCH", "CYCLE" -> previous.equals(")") ? word + " in WITH RECURSIVE" : null;
      case "[", ":" -> "array slices and arrays of arrays";
      default ->
          previous.equals("(")
                  && getWord(tokens, index - 2).matches("FROM|JOIN")
                  && type == SqlParser.IDENTIFIER
              ? "a join in parentheses"
              : null;
    };
  }

  private static String getWord(List<Token> tokens, int index) {
    return index < 0 || index >= tokens.size()
        ? ""
        : Ascii.toUpperCase(tokens.get(index).getText());
  }

  private static final class NestingLimitedParser extends SqlParser {
    private int ruleDepth;

    NestingLimitedParser(List<Token> tokens) {
      super(new CommonTokenStream(new ListTokenSource(tokens)));
    }

    @Override
    public void enterRule(ParserRuleContext node, int state, int ruleIndex) {
      super.enterRule(node, state, ruleIndex);
      checkDepth();
    }

    @Override
    public void enterRecursionRule(
        ParserRuleContext node, int state, int ruleIndex, int precedence) {
      super.enterRecursionRule(node, state, ruleIndex, precedence);
      checkDepth();
    }

    @Override
    public void exitRule() {
      super.exitRule();
      ruleDepth--;
    }

    @Override
    public void unrollRecursionContexts(ParserRuleContext parent) {
      super.unrollRecursionContexts(parent);
      ruleDepth--;
    }

    private void checkDepth() {
      if (++ruleDepth > MAX_NESTING * RULES_PER_NESTING_LEVEL) {
        throw createDepthError(getCurrentToken(), "expressions", MAX_NESTING);
      }
    }
  }
}
