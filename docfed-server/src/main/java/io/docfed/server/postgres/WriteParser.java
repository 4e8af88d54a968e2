package io.docfed.server.postgres;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.docfed.mediator.amendment.TransactionPlan;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides a write statement into its clauses, and joins those to queries. The engine analyzes all
 * expressions, so they mean what they mean in a query.
 */
final class WriteParser {
  private static final String LIMIT = " LIMIT " + (TransactionPlan.MAX_DOCUMENT_COUNT + 1);
  private static final Pattern PARAMETER = Pattern.compile("[(\\s]*+\\$\\d++[)\\s]*+");

  private final Schema schema;
  private final TokenReader tokens;
  private final Set<String> assignedNames = new HashSet<>();
  private String alias = "";
  private @Nullable String inputSql;

  private WriteParser(String sql, Schema schema) {
    this.schema = schema;
    tokens = new TokenReader(sql);
  }

  static WriteStatement parse(String sql, Schema schema) {
    WriteParser parser = new WriteParser(sql, schema);
    WriteStatement.Kind kind = readKind(parser.tokens);
    String rowsSql =
        switch (kind) {
          case INSERT -> parser.parseInsert();
          case UPDATE -> parser.parseUpdate();
          case DELETE -> parser.parseDelete();
        };
    int rowsParameterCount = parser.tokens.getMaxParameterNumber();
    String returningList =
        parser.tokens.accept("returning") ? parser.tokens.readTextBefore() : null;
    if (!parser.tokens.isAtEnd()) {
      throw parser.tokens.createSyntaxError();
    }
    int parameterCount = parser.tokens.getMaxParameterNumber();
    return new WriteStatement(
        kind,
        sql,
        rowsSql,
        returningList == null
            ? null
            : "SELECT %1$s%2$s WHERE %3$s = ANY($%4$d) ORDER BY %3$s"
                .formatted(
                    returningList,
                    parser.formatFrom(),
                    parser.formatIdentity(),
                    parameterCount + 1),
        parser.inputSql,
        schema.getHeader().getDeclaredFields().stream()
            .filter(field -> field.type().equals(DataType.JSON) && !field.nullable())
            .map(Field::name)
            .filter(parser.assignedNames::contains)
            .toList(),
        rowsParameterCount,
        parameterCount);
  }

  /**
   * Returns a statement without its queries, which needs no schema, or null if it has RETURNING.
   */
  static @Nullable WriteStatement parseWithoutQueries(String sql) {
    TokenReader tokens = new TokenReader(sql);
    WriteStatement.Kind kind = readKind(tokens);
    var _ = tokens.readTextBefore("returning");
    return tokens.isAtEnd()
        ? new WriteStatement(
            kind, sql, "", null, null, List.of(), 0, tokens.getMaxParameterNumber())
        : null;
  }

  private static WriteStatement.Kind readKind(TokenReader tokens) {
    return WriteStatement.Kind.valueOf(Ascii.toUpperCase(tokens.read().value()));
  }

  /** The alias needs AS if a keyword or a parenthesis of the statement could be taken for it. */
  private void parseTable(String... followingKeywords) {
    tokens.accept("only");
    List<String> names = tokens.readNames(".");
    if (!names.equals(List.of(schema.name())) && !names.equals(List.of("public", schema.name()))) {
      throw new PostgresException(
          PostgresException.UNDEFINED_TABLE,
          "%s cannot be changed: only %s can, and items are edited by amendments"
              .formatted(SqlValues.quote(String.join(".", names)), schema.name()));
    }
    boolean hasAlias =
        tokens.accept("as")
            || !(followingKeywords.length == 0
                || tokens.isAtEnd()
                || Arrays.stream(followingKeywords).anyMatch(tokens.peek()::matches));
    alias = hasAlias ? tokens.readName() : schema.name();
  }

  private String parseUpdate() {
    parseTable("set");
    tokens.expect("set");
    StringBuilder columns = new StringBuilder();
    do {
      if (tokens.peek().matches("(")) {
        throw PostgresException.createUnsupported("SET of a list of columns");
      }
      String name = tokens.readName();
      if (name.equals(schema.identityName()) || schema.findCollection(name) != null) {
        throw PostgresException.createUnsupported(
            "UPDATE of " + name + ", which is not a field of the header");
      }
      DataType type = assignColumn(name);
      tokens.expect("=");
      columns.append(
          ", %s AS %s"
              .formatted(
                  formatCast(tokens.readTextBefore(",", "from", "where", "returning"), type),
                  quoteName(name)));
    } while (tokens.accept(","));
    return parseSelection(columns.toString());
  }

  private String parseDelete() {
    tokens.expect("from");
    parseTable("where", "using", "returning");
    return parseSelection("");
  }

  private String parseSelection(String valueColumns) {
    if (tokens.acceptAny("from", "using")) {
      throw PostgresException.createUnsupported(
          "UPDATE ... FROM and DELETE ... USING; use a subquery");
    }
    String filter =
        tokens.accept("where") ? " WHERE (" + tokens.readTextBefore("returning") + ")" : "";
    return "SELECT %s AS \"#id\", %s._version AS \"#version\"%s%s%s%s"
        .formatted(formatIdentity(), quoteName(alias), valueColumns, formatFrom(), filter, LIMIT);
  }

  private String parseInsert() {
    tokens.expect("into");
    parseTable();
    if (!tokens.accept("(")) {
      throw PostgresException.createUnsupported("INSERT without a list of columns");
    }
    List<String> names = tokens.readNames(",");
    tokens.expect(")");
    List<DataType> types = names.stream().map(this::assignColumn).toList();
    boolean hasValues = tokens.accept("values");
    String input = hasValues ? parseValues(types) : tokens.readTextBefore("returning");
    inputSql = hasValues ? null : input;
    if (tokens.accept("on", "conflict")) {
      throw PostgresException.createUnsupported("ON CONFLICT");
    }
    List<String> quotedNames = Lists.transform(names, WriteParser::quoteName);
    return "SELECT %s FROM (%s) AS inserted (%s)%s"
        .formatted(
            Streams.zip(
                    quotedNames.stream(),
                    types.stream(),
                    (name, type) -> formatCast(name, type) + " AS " + name)
                .collect(Collectors.joining(", ")),
            input,
            String.join(", ", quotedNames),
            LIMIT);
  }

  /** Casts each value, so that a parameter gets its column's type. */
  private String parseValues(List<DataType> types) {
    List<String> rows = new ArrayList<>();
    do {
      tokens.expect("(");
      List<String> values = new ArrayList<>();
      do {
        values.add(tokens.readTextBefore(","));
      } while (tokens.accept(","));
      tokens.expect(")");
      if (values.size() != types.size()) {
        throw new PostgresException(
            PostgresException.SYNTAX_ERROR,
            "INSERT has %d columns, but row %d has %d values"
                .formatted(types.size(), rows.size() + 1, values.size()));
      }
      rows.add(
          Streams.zip(values.stream(), types.stream(), WriteParser::formatCast)
              .collect(Collectors.joining(", ", "(", ")")));
    } while (tokens.accept(","));
    return "VALUES " + String.join(", ", rows);
  }

  /** Returns the type of a column, which is JSON for a collection. */
  private DataType assignColumn(String name) {
    if (!assignedNames.add(name)) {
      throw new PostgresException(
          PostgresException.SYNTAX_ERROR, "column " + SqlValues.quote(name) + " is assigned twice");
    }
    if (name.equals(schema.identityName())) {
      return schema.identityType();
    }
    if (schema.findCollection(name) != null) {
      return DataType.JSON;
    }
    return schema.getHeader().getDeclaredFields().stream()
        .filter(field -> field.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new PostgresException(
                    PostgresException.UNDEFINED_COLUMN,
                    "%s has no column %s".formatted(schema.name(), SqlValues.quote(name))))
        .type();
  }

  private static String formatCast(String expression, DataType type) {
    if (Ascii.equalsIgnoreCase(expression, "default")) {
      throw PostgresException.createUnsupported("DEFAULT; omit the column, or give NULL");
    }
    if (!(type.isArray() ? type.elementType() : type).isTimestamp()) {
      return "CAST((%s) AS %s)".formatted(expression, formatType(type));
    }
    // COALESCE gives an untyped parameter the field's type, and does not convert a typed one.
    String typed =
        PARAMETER.matcher(expression).matches()
            ? "COALESCE((%s), CAST(NULL AS %s))".formatted(expression, formatType(type))
            : expression;
    // A direct cast of a timestamptz gives local time instead of UTC. Its text has the offset.
    return "CAST(CAST((%s) AS text) AS %s)".formatted(typed, formatType(type));
  }

  private static String formatType(DataType type) {
    if (type.isArray()) {
      // No cast takes a modifier of an element type, so the amendment checks the digits.
      return (type.elementType().kind() == DataType.Kind.DECIMAL
              ? "numeric"
              : formatType(type.elementType()))
          + "[]";
    }
    return type.equals(DataType.JSON)
        ? "jsonb"
        : type.equals(DataType.DOUBLE) ? "double precision" : type.toString();
  }

  private String formatFrom() {
    return " FROM %s AS %s".formatted(quoteName(schema.name()), quoteName(alias));
  }

  private String formatIdentity() {
    return quoteName(alias) + "." + quoteName(schema.identityName());
  }

  private static String quoteName(String name) {
    return CommandParser.quoteNames(List.of(name), "");
  }
}
