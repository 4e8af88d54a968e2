package io.docfed.model.config;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.docfed.model.DocfedException;
import io.docfed.model.schema.Field;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.ValueParser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Reads the tokens of a view's SQL text, and parses its conditions.
 *
 * <pre>
 * condition = field ("=" | "&lt;" | "&lt;=" | "&gt;" | "&gt;=") value | field BETWEEN value AND value
 *           | field IN "(" value {"," value} ")" | field LIKE 'prefix%'
 * value     = 'string' | number | TRUE | FALSE | $n
 * </pre>
 */
final class ConditionParser {
  private static final Pattern TOKEN = Pattern.compile("'(?:[^']++|'')*+'|\\$?[\\w.]+|[<>!=]+|\\S");

  private final ConfigNode node;
  private final ConfigNode source;
  private final List<ConfigNode> parameters;
  private final Deque<String> tokens = new ArrayDeque<>();

  /** Parses the text of {@code node}, with the {@code parameters} of the entry {@code source}. */
  ConditionParser(ConfigNode node, ConfigNode source) {
    this.node = node;
    this.source = source;
    parameters = source.getList("parameters");
    TOKEN.matcher(node.asString()).results().forEach(match -> tokens.add(match.group()));
  }

  /** Parses one or more conditions that AND joins. */
  List<FieldFilter> parseConjunction(FieldNames names) {
    List<FieldFilter> filters = new ArrayList<>();
    do {
      filters.add(parseCondition(parseField(names)));
    } while (accept("AND"));
    return filters;
  }

  Field parseField(FieldNames names) {
    return names.resolve(nextToken().toLowerCase(Locale.ROOT), node);
  }

  /** Throws if a token remains. The hint ends the message. */
  void expectEnd(String hint) {
    if (!tokens.isEmpty()) {
      throw node.createError("unexpected \"" + tokens.peek() + "\"; " + hint);
    }
  }

  private FieldFilter parseCondition(Field field) {
    if (!field.type().hasStoredEquality()) {
      throw node.createError(field + " is " + field.type() + ", by which a view cannot select");
    }
    String operator = nextToken().toUpperCase(Locale.ROOT);
    return switch (operator) {
      case "=" -> FieldFilter.In.of(field, parseValue(field));
      case "IN" -> parseList(field);
      case "LIKE" -> parsePrefix(field);
      case "<" ->
          new FieldFilter.Range(
              field, Long.MIN_VALUE, LongMath.saturatedSubtract(parseBound(field), 1));
      case "<=" -> new FieldFilter.Range(field, Long.MIN_VALUE, parseBound(field));
      case ">" ->
          new FieldFilter.Range(field, LongMath.saturatedAdd(parseBound(field), 1), Long.MAX_VALUE);
      case ">=" -> new FieldFilter.Range(field, parseBound(field), Long.MAX_VALUE);
      case "BETWEEN" -> {
        long min = parseBound(field);
        expect("AND");
        yield new FieldFilter.Range(field, min, parseBound(field));
      }
      default ->
          throw node.createError(
              "expected =, IN, LIKE, <, <=, >, >= or BETWEEN after "
                  + field
                  + ", found \""
                  + operator
                  + "\"");
    };
  }

  private FieldFilter parseList(Field field) {
    List<Object> values = new ArrayList<>();
    expect("(");
    do {
      values.add(parseValue(field));
    } while (accept(","));
    expect(")");
    return new FieldFilter.In(field, values);
  }

  private FieldFilter parsePrefix(Field field) {
    if (parseValue(field) instanceof String pattern && pattern.matches("[^%_\\\\]+%")) {
      return new FieldFilter.Prefix(field, pattern.substring(0, pattern.length() - 1));
    }
    throw node.createError("LIKE needs a VARCHAR field and a prefix pattern such as 'AB%'");
  }

  private long parseBound(Field field) {
    if (parseValue(field) instanceof Long bound) {
      return bound;
    }
    throw node.createError(
        field + " is VARCHAR, which a view selects by =, IN or LIKE and not by a range");
  }

  private Object parseValue(Field field) {
    if (!accept("DATE")) {
      accept("TIMESTAMP");
    }
    String token = accept("-") ? "-" + nextToken() : nextToken();
    if (token.matches("\\$[1-9]\\d?")) {
      int index = Integer.parseInt(token.substring(1)) - 1;
      if (index >= parameters.size()) {
        throw source.createError(
            "the view uses " + token + ", but \"parameters\" has " + parameters.size() + " values");
      }
      return parameters.get(index).parseAs(field.type());
    }
    boolean isQuoted = token.length() > 1 && token.startsWith("'");
    if (!isQuoted && field.type().isText()) {
      throw node.createError(
          "expected a string in single quotes for " + field + ", found " + token);
    }
    try {
      return ValueParser.parse(
          field.name(),
          field.type(),
          isQuoted ? token.substring(1, token.length() - 1).replace("''", "'") : token);
    } catch (DocfedException e) {
      throw node.createError(e.getMessage());
    }
  }

  String nextToken() {
    if (tokens.isEmpty()) {
      throw node.createError("the view ends unexpectedly");
    }
    return tokens.remove();
  }

  @CanIgnoreReturnValue
  boolean accept(String expected) {
    boolean matches = expected.equalsIgnoreCase(tokens.peek());
    if (matches) {
      tokens.remove();
    }
    return matches;
  }

  void expect(String expected) {
    if (!accept(expected)) {
      throw node.createError("expected " + expected + ", found \"" + nextToken() + "\"");
    }
  }
}
