package io.docfed.server.postgres.catalog;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.docfed.model.expression.SqlValues;
import io.docfed.planner.sql.Lexeme;
import io.docfed.planner.sql.SqlScript;
import io.docfed.planner.sql.Tokenizer;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ArrayContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CallContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CaseContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CastCallContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CastContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.CollateContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ColumnContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ItemContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.ParenthesizedContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.PathContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SelectContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SubqueryContext;
import io.docfed.server.postgres.catalog.grammar.CatalogParser.SubscriptContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Reads and writes identifiers. */
final class Identifiers {
  private static final Set<String> KEYWORDS =
      Set.copyOf(Lists.transform(SqlScript.listKeywords(), Ascii::toLowerCase));

  private Identifiers() {}

  /** Returns an identifier, folded to lower case unless it is quoted. */
  static String parseName(ParserRuleContext node) {
    return getName(new Tokenizer(node.getStart().getText()).readNext());
  }

  static List<String> parsePath(PathContext path) {
    return path.getRuleContexts(ParserRuleContext.class).stream()
        .map(Identifiers::parseName)
        .toList();
  }

  /** Parses a name with optional qualifiers from a string, as a cast to regclass does. */
  static List<String> parsePath(String text) {
    Tokenizer tokenizer = new Tokenizer(text);
    List<String> names = new ArrayList<>();
    Lexeme separator;
    do {
      names.add(getName(tokenizer.readNext()));
      separator = tokenizer.readNext();
    } while (separator.matches("."));
    if (separator.kind() != Lexeme.Kind.END) {
      throw Compilation.createInvalid("invalid name syntax in " + SqlValues.quote(text));
    }
    return names;
  }

  /** Returns the name before the last, or null. */
  static @Nullable String findQualifier(List<String> path) {
    return path.size() < 2 ? null : path.get(path.size() - 2);
  }

  /** Returns a function's or type's name, with its schema unless that is pg_catalog. */
  static String parseObjectName(PathContext path) {
    return String.join(".", parsePath(path)).replaceFirst("^pg_catalog\\.", "");
  }

  static String quoteIfNeeded(String name) {
    return name.matches("[a-z_][a-z0-9_]*") && !KEYWORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns the name that PostgreSQL gives a column of the select list. */
  static String deriveColumnName(ItemContext item) {
    ParserRuleContext alias = item.label() != null ? item.label() : item.name();
    return alias != null ? parseName(alias) : deriveName(item.expression(), "?column?");
  }

  private static String deriveName(ParserRuleContext expression, String defaultName) {
    return switch (unwrap(expression)) {
      case ColumnContext column -> parsePath(column.path()).getLast();
      case CallContext call -> parsePath(call.path()).getLast();
      case CastContext cast -> deriveName(cast.value(), parsePath(cast.type().path()).getLast());
      case CastCallContext cast ->
          deriveName(cast.expression(), parsePath(cast.type().path()).getLast());
      case SubscriptContext subscript -> deriveName(subscript.value(), defaultName);
      case CollateContext collate -> deriveName(collate.value(), defaultName);
      case ArrayContext _ -> "array";
      case CaseContext choice ->
          choice.otherwise == null ? "case" : deriveName(choice.otherwise, "case");
      case SubqueryContext subquery when subquery.kind != null ->
          Ascii.toLowerCase(subquery.kind.getText());
      case SubqueryContext subquery
          when subquery.query().term().getChild(0) instanceof SelectContext select
              && select.item(0).star == null ->
          deriveColumnName(select.item(0));
      default -> defaultName;
    };
  }

  /** Returns the first descendant that is neither parentheses nor a rule with a single child. */
  static ParserRuleContext unwrap(ParserRuleContext node) {
    if (node instanceof ParenthesizedContext parenthesized && parenthesized.label() == null) {
      return unwrap(parenthesized.expression());
    }
    return !(node instanceof ColumnContext)
            && node.getChildCount() == 1
            && node.getChild(0) instanceof ParserRuleContext child
        ? unwrap(child)
        : node;
  }

  private static String getName(Lexeme token) {
    if (token.kind() != Lexeme.Kind.WORD && token.kind() != Lexeme.Kind.QUOTED_IDENTIFIER) {
      throw Compilation.createInvalid("expected a name, but got " + SqlValues.quote(token.value()));
    }
    return token.value();
  }
}
