package io.docfed.planner.sql;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.docfed.model.SqlState;
import io.docfed.model.expression.Expression;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.planner.logical.SortKey;
import io.docfed.planner.sql.grammar.SqlParser;
import io.docfed.planner.sql.grammar.SqlParser.CallContext;
import io.docfed.planner.sql.grammar.SqlParser.ColumnContext;
import io.docfed.planner.sql.grammar.SqlParser.ExistsContext;
import io.docfed.planner.sql.grammar.SqlParser.IdentifierContext;
import io.docfed.planner.sql.grammar.SqlParser.LikeContext;
import io.docfed.planner.sql.grammar.SqlParser.LiteralContext;
import io.docfed.planner.sql.grammar.SqlParser.ParenthesizedContext;
import io.docfed.planner.sql.grammar.SqlParser.QualifierContext;
import io.docfed.planner.sql.grammar.SqlParser.QuantifiedContext;
import io.docfed.planner.sql.grammar.SqlParser.SignContext;
import io.docfed.planner.sql.grammar.SqlParser.SortItemContext;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Queries over parse trees and tokens. */
final class Syntax {
  static final String SCHEMA_NAME = "public";
  private static final String DATABASE_NAME = "docfed";

  private Syntax() {}

  /** Checks the names before a table's: none, the schema, or the database and the schema. */
  static void checkSchema(List<IdentifierContext> names) {
    List<String> actual = names.stream().map(Syntax::getName).toList();
    if (!List.of(List.of(), List.of(SCHEMA_NAME), List.of(DATABASE_NAME, SCHEMA_NAME))
        .contains(actual)) {
      throw SqlException.createInvalid(
          actual.size() == 2 && !actual.getFirst().equals(DATABASE_NAME)
              ? SqlState.FEATURE_NOT_SUPPORTED
              : SqlState.UNDEFINED_TABLE,
          names.getFirst(),
          "the schema %s does not exist; all tables are in %s.%s"
              .formatted(SqlValues.quote(String.join(".", actual)), DATABASE_NAME, SCHEMA_NAME));
    }
  }

  /** Checks the schema of a function or a type. */
  static void checkCatalogSchema(@Nullable QualifierContext qualifier) {
    if (qualifier != null
        && !qualifier.identifier().stream()
            .map(Syntax::getName)
            .toList()
            .equals(List.of("pg_catalog"))) {
      throw SqlException.createUnsupported(qualifier, "a function or type outside pg_catalog");
    }
  }

  static SortKey createSortKey(Expression key, SortItemContext item) {
    boolean descending = item.DESC() != null;
    return new SortKey(key, descending, item.NULLS() == null ? descending : item.FIRST() != null);
  }

  /** Returns the values of {@code (a, b)} or {@code ROW(a, b)}, or else the node itself. */
  static List<? extends ParserRuleContext> listRowValues(ParserRuleContext node) {
    return switch (unwrap(node)) {
      case ParenthesizedContext row -> row.expression();
      case CallContext call
          when getName(call.functionName()).equals("row") && call.arguments() != null ->
          call.arguments().expression();
      default -> List.of(node);
    };
  }

  /** Returns the whole predicate, with its operand and any NOT, that ends in ANY or ALL. */
  static ParserRuleContext getEnclosingTest(QuantifiedContext node) {
    return node.getParent() instanceof LikeContext like ? like.getParent() : node.getParent();
  }

  /** Returns whether a SELECT is the subquery of EXISTS. */
  static boolean isInExists(ParserRuleContext select) {
    return select.getParent().getParent() instanceof ExistsContext;
  }

  /** Returns the name that an identifier or a label denotes: folded to lower case unless quoted. */
  static String getName(ParserRuleContext identifier) {
    String text = identifier.getText();
    return text.startsWith("\"") ? unquote(text) : Ascii.toLowerCase(text);
  }

  /** Returns the content of a string literal or a quoted identifier. */
  static String unquote(String text) {
    String quote = text.substring(0, 1);
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }

  /** Returns a Long for a number that is written as an integer and fits, else a BigDecimal. */
  static Object parseNumber(String text) {
    Long integer = Longs.tryParse(text);
    return integer != null ? integer : SqlValues.cast(text, DataType.NUMERIC);
  }

  /** Returns the first descendant that is neither parentheses nor a rule with a single child. */
  static ParserRuleContext unwrap(ParserRuleContext node) {
    ParserRuleContext current = node;
    while (true) {
      if (current instanceof ParenthesizedContext parenthesized
          && parenthesized.getChildCount() == 3) {
        current = parenthesized.expression(0);
      } else if (!(current instanceof ColumnContext)
          && current.getChildCount() == 1
          && current.getChild(0) instanceof ParserRuleContext child) {
        current = child;
      } else {
        return current;
      }
    }
  }

  static String getSourceText(ParserRuleContext node) {
    return node.getStart()
        .getInputStream()
        .getText(Interval.of(node.getStart().getStartIndex(), node.getStop().getStopIndex()));
  }

  /** Returns the text of a literal, with the minus signs that PostgreSQL folds into a number. */
  static @Nullable String findConstantText(ParserRuleContext expression) {
    ParserRuleContext inner = unwrap(expression);
    if (inner instanceof SignContext sign && sign.operator.getText().equals("-")) {
      String text = findConstantText(sign.value());
      return text == null || sign.getStop().getType() == SqlParser.STRING
          ? null
          : text.startsWith("-") ? text.substring(1) : "-" + text;
    }
    return inner instanceof LiteralContext ? inner.getText() : null;
  }
}
