package io.docfed.model.config;

import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Parses an expression of a materialized view.
 *
 * <pre>
 * expression = ["-"] term {("+" | "-") term}
 * term       = aggregate | COALESCE "(" aggregate "," 0 ")"
 * aggregate  = (SUM "(" item field ")" | COUNT "(" collection ")")
 *              [FILTER "(" WHERE condition {AND condition} ")"]
 * </pre>
 */
final class ExpressionParser {
  private final FieldNames names;
  private final ConfigNode node;
  private final ConditionParser parser;

  /** A signed aggregate. The summed field is null for a count. */
  record Summand(Atom items, @Nullable Field summedField, boolean negated, boolean nullable) {}

  ExpressionParser(FieldNames names, ConfigNode node, ConfigNode view) {
    this.names = names;
    this.node = node;
    parser = new ConditionParser(node, view);
  }

  List<Summand> parseSummands() {
    List<Summand> summands = new ArrayList<>();
    boolean negated = parser.accept("-");
    do {
      summands.add(parseTerm(negated));
      negated = parser.accept("-");
    } while (negated || parser.accept("+"));
    parser.expectEnd("an expression adds and subtracts sums and counts");
    return summands;
  }

  private Summand parseTerm(boolean negated) {
    if (!parser.accept("COALESCE")) {
      return parseAggregate(negated, true);
    }
    parser.expect("(");
    Summand summand = parseAggregate(negated, false);
    List.of(",", "0", ")").forEach(parser::expect);
    return summand;
  }

  private Summand parseAggregate(boolean negated, boolean nullable) {
    String function = parser.nextToken().toLowerCase(Locale.ROOT);
    if (!function.equals("sum") && !function.equals("count")) {
      throw node.createError("expected sum, count or coalesce, found \"" + function + "\"");
    }
    parser.expect("(");
    Field summedField = function.equals("sum") ? parseSummedField() : null;
    Fragment collection =
        summedField == null
            ? parseCollection()
            : names.schema().getFragment(summedField.fragmentIndex());
    parser.expect(")");
    List<FieldFilter> filters = List.of();
    if (parser.accept("FILTER")) {
      parser.expect("(");
      parser.expect("WHERE");
      filters = parser.parseConjunction(new FieldNames(names.schema(), collection.fields()));
      parser.expect(")");
    }
    return new Summand(
        new Atom(collection, filters), summedField, negated, nullable && summedField != null);
  }

  private Field parseSummedField() {
    Field field = parser.parseField(names);
    if (field.isHeaderField() || !field.type().isExactNumeric()) {
      throw node.createError(field + " must be a numeric field of a collection, and not DOUBLE");
    }
    return field;
  }

  private Fragment parseCollection() {
    String name = parser.nextToken().toLowerCase(Locale.ROOT);
    Fragment collection = names.schema().findCollection(name);
    if (collection == null) {
      throw node.createError(
          "count needs one of " + names.schema().getCollections() + ", found \"" + name + "\"");
    }
    return collection;
  }
}
