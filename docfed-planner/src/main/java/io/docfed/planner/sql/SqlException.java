package io.docfed.planner.sql;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.SqlState;
import io.docfed.model.StatementException;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** An error at a known position of a statement. The message names the line and the column. */
public final class SqlException extends StatementException {
  private static final long serialVersionUID = 1;

  private final int position;

  SqlException(ErrorCode code, Token token, String message) {
    this(code, null, token, message);
  }

  SqlException(ErrorCode code, @Nullable SqlState state, Token token, String message) {
    super(
        code,
        state,
        "line "
            + token.getLine()
            + ", column "
            + (token.getCharPositionInLine() + 1)
            + ": "
            + message);
    this.position = token.getStartIndex() + 1;
  }

  static SqlException createInvalid(ParserRuleContext node, String message) {
    return new SqlException(ErrorCode.INVALID_QUERY, node.getStart(), message);
  }

  static SqlException createInvalid(SqlState state, ParserRuleContext node, String message) {
    return new SqlException(ErrorCode.INVALID_QUERY, state, node.getStart(), message);
  }

  /** Gives the failure of a literal's value its position. */
  static SqlException locate(ParserRuleContext node, DocfedException failure) {
    return new SqlException(
        ErrorCode.INVALID_QUERY, findSqlState(failure), node.getStart(), failure.getMessage());
  }

  static SqlException createUnsupported(ParserRuleContext node, String construct) {
    return createUnsupported(node.getStart(), construct);
  }

  static SqlException createUnsupported(Token token, String construct) {
    return new SqlException(ErrorCode.UNSUPPORTED_QUERY, token, "not supported: " + construct);
  }

  /** Returns the position in code points from the start of the statement, numbered from 1. */
  public int getPosition() {
    return position;
  }
}
