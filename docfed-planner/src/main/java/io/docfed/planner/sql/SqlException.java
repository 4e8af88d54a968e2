package io.docfed.planner.sql;

import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** An error at a known position of a statement. The message names the line and the column. */
public final class SqlException extends DocfedException {
  private static final long serialVersionUID = 1;

  private final int position;

  SqlException(ErrorCode code, Token token, String message) {
    super(
        code,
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
