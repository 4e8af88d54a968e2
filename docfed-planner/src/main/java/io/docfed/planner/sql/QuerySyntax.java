package io.docfed.planner.sql;

import io.docfed.planner.sql.grammar.SqlParser.QueryContext;
import io.docfed.planner.sql.grammar.SqlParser.QueryTailContext;
import io.docfed.planner.sql.grammar.SqlParser.SelectContext;
import io.docfed.planner.sql.grammar.SqlParser.SubqueryContext;
import io.docfed.planner.sql.grammar.SqlParser.TermContext;
import io.docfed.planner.sql.grammar.SqlParser.WithContext;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * The parts that the grammar's queries and subqueries share.
 *
 * @param first a SELECT, VALUES, or a query that was in parentheses
 */
record QuerySyntax(@Nullable WithContext with, ParserRuleContext first, QueryTailContext tail) {
  static QuerySyntax of(QueryContext query) {
    return new QuerySyntax(query.with(), getContent(query.term()), query.queryTail());
  }

  static QuerySyntax of(SubqueryContext query) {
    ParserRuleContext first = query.select() != null ? query.select() : query.values();
    return new QuerySyntax(
        query.with(), first != null ? first : getContent(query.term()), query.queryTail());
  }

  static ParserRuleContext getContent(TermContext term) {
    return term.getRuleContext(ParserRuleContext.class, 0);
  }

  /** Returns whether the only term is a query in parentheses that ends in LIMIT or OFFSET. */
  boolean enclosesLimit() {
    if (!(first instanceof QueryContext parenthesized) || !tail.setOperation().isEmpty()) {
      return false;
    }
    QuerySyntax inner = of(parenthesized);
    return inner.tail().limit() != null || inner.tail().offset() != null || inner.enclosesLimit();
  }

  /** Returns the SELECT if the query is no more than that and its ORDER BY and LIMIT. */
  @Nullable SelectContext findOnlySelect() {
    return first instanceof SelectContext select && tail.setOperation().isEmpty() ? select : null;
  }
}
