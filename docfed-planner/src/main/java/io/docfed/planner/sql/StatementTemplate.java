package io.docfed.planner.sql;

import io.docfed.planner.sql.grammar.SqlParser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose WHERE literals are replaced by parameters, so that statements that differ only
 * in those literals share one plan. A parameter is typed like a literal of its value, so the
 * template means what the statement does, although its errors have other positions.
 */
public record StatementTemplate(String sql, List<@Nullable Object> parameters) {
  /** Longer lists stay literals, which the interpreter can test by a set look-up. */
  private static final int MAX_PARAMETER_COUNT = 64;

  private static final Set<Integer> QUERY_STARTS =
      Set.of(SqlParser.SELECT, SqlParser.WITH, SqlParser.VALUES);

  /** Returns null for EXPLAIN, and for a statement with parameters or without such literals. */
  public static @Nullable StatementTemplate extract(String sql) {
    List<Token> tokens = StatementParser.tokenize(sql);
    StringBuilder template = new StringBuilder(sql.length());
    List<@Nullable Object> parameters = new ArrayList<>();
    Deque<Boolean> listsByDepth = new ArrayDeque<>();
    boolean isInWhere = false;
    for (int i = 0; i < tokens.size() - 1; i++) {
      Token token = tokens.get(i);
      String text = token.getText();
      switch (token.getType()) {
        case SqlParser.PARAMETER, SqlParser.EXPLAIN -> {
          return null;
        }
        case SqlParser.WHERE -> isInWhere |= listsByDepth.isEmpty();
        case SqlParser.GROUP,
            SqlParser.HAVING,
            SqlParser.ORDER,
            SqlParser.LIMIT,
            SqlParser.OFFSET,
            SqlParser.WINDOW,
            SqlParser.UNION,
            SqlParser.INTERSECT,
            SqlParser.EXCEPT ->
            isInWhere &= !listsByDepth.isEmpty();
        case SqlParser.NUMBER, SqlParser.STRING -> {
          // The simplifier turns a comparison of a count with the literal 0 or 1 into EXISTS.
          if (isInWhere
              && !text.equals("0")
              && !text.equals("1")
              && isOperandPosition(tokens.get(i - 1), Objects.equals(listsByDepth.peek(), true))) {
            parameters.add(
                token.getType() == SqlParser.STRING
                    ? Syntax.unquote(text)
                    : Syntax.parseNumber(text));
            text = "$" + parameters.size();
          }
        }
        default -> {
          if (text.equals("(")) {
            listsByDepth.push(
                i > 0
                    && tokens.get(i - 1).getType() == SqlParser.IN
                    && !QUERY_STARTS.contains(tokens.get(i + 1).getType()));
          } else if (text.equals(")")) {
            listsByDepth.poll();
          }
        }
      }
      template.append(text).append(' ');
    }
    return parameters.isEmpty() || parameters.size() > MAX_PARAMETER_COUNT
        ? null
        : new StatementTemplate(template.toString(), parameters);
  }

  private static boolean isOperandPosition(Token previous, boolean isInList) {
    return switch (previous.getType()) {
      case SqlParser.AND, SqlParser.BETWEEN, SqlParser.LIKE, SqlParser.ILIKE -> true;
      default ->
          switch (previous.getText()) {
            case "=", "<>", "!=", "<", "<=", ">", ">=" -> true;
            case "(", "," -> isInList;
            default -> false;
          };
    };
  }
}
