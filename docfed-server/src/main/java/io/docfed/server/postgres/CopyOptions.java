package io.docfed.server.postgres;

import com.google.common.base.CharMatcher;
import io.docfed.model.expression.SqlValues;
import io.docfed.model.schema.DataType;
import io.docfed.planner.sql.Lexeme;
import io.docfed.server.columnar.ColumnarFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The options of COPY TO STDOUT.
 *
 * @param columnarFormat the format of a file that replaces the rows of the format BINARY, if any
 * @param forcedQuoteColumns the columns that CSV always quotes, or null for all
 */
record CopyOptions(
    Format format,
    @Nullable ColumnarFormat columnarFormat,
    boolean hasHeader,
    char delimiter,
    String nullText,
    char quote,
    char escape,
    @Nullable List<String> forcedQuoteColumns) {
  enum Format {
    TEXT,
    CSV,
    BINARY
  }

  private static final Map<Format, Set<String>> OPTIONS_BY_FORMAT =
      Map.of(
          Format.TEXT, Set.of("format", "encoding", "header", "delimiter", "null"),
          Format.CSV,
              Set.of(
                  "format",
                  "encoding",
                  "header",
                  "delimiter",
                  "null",
                  "quote",
                  "escape",
                  "force_quote"),
          Format.BINARY, Set.of("format", "encoding"));

  /** In the text format these would be ambiguous after a backslash. */
  private static final CharMatcher ESCAPE_SYMBOLS =
      CharMatcher.anyOf("\\.").or(CharMatcher.inRange('a', 'z')).or(CharMatcher.inRange('0', '9'));

  /** Parses a list in parentheses, or the older syntax without them that psql users type. */
  static CopyOptions parse(TokenReader tokens) {
    Map<String, String> values = new HashMap<>();
    List<String> forcedQuoteColumns = List.of();
    tokens.accept("with");
    boolean isList = tokens.accept("(");
    while (isList ? values.isEmpty() || tokens.accept(",") : !tokens.isAtEnd()) {
      String name = !isList && tokens.accept("force", "quote") ? "force_quote" : tokens.readName();
      String value = "true";
      if (name.equals("force_quote")) {
        forcedQuoteColumns = parseColumnList(tokens, isList);
      } else if (isList) {
        value = tokens.peek().kind() == Lexeme.Kind.PUNCTUATION ? value : tokens.readOptionValue();
      } else if (name.equals("csv") || name.equals("binary")) {
        value = name;
        name = "format";
      } else if (!name.equals("header")) {
        tokens.accept("as");
        value = tokens.readValue(Lexeme.Kind.STRING);
      }
      checkOption(values.put(name, value) == null, SqlValues.quote(name) + " is given twice");
    }
    if (isList) {
      tokens.expect(")");
    }
    return create(values, forcedQuoteColumns);
  }

  private static @Nullable List<String> parseColumnList(
      TokenReader tokens, boolean hasParentheses) {
    if (tokens.accept("*")) {
      return null;
    } else if (!hasParentheses) {
      return tokens.readNames(",");
    }
    tokens.expect("(");
    List<String> names = tokens.readNames(",");
    tokens.expect(")");
    return names;
  }

  private static CopyOptions create(
      Map<String, String> values, @Nullable List<String> forcedQuoteColumns) {
    String formatName = values.getOrDefault("format", "text");
    ColumnarFormat columnarFormat = ColumnarFormat.findByName(formatName);
    Format format =
        switch (formatName) {
          case "text" -> Format.TEXT;
          case "csv" -> Format.CSV;
          case "binary" -> Format.BINARY;
          case String _ when columnarFormat != null -> Format.BINARY;
          default ->
              throw createOptionError(
                  "\"format\" must be text, csv, binary, parquet, arrow or 'arrow-stream', not "
                      + formatName);
        };
    for (String name : values.keySet()) {
      checkOption(
          OPTIONS_BY_FORMAT.getOrDefault(format, Set.of()).contains(name),
          SqlValues.quote(name) + " is not available in the format " + formatName);
    }
    checkOption(
        values.getOrDefault("encoding", "utf8").matches("(?i)utf-?8|unicode"),
        "\"encoding\" must be UTF8");
    boolean isCsv = format == Format.CSV;
    char delimiter = getCharacter(values, "delimiter", isCsv ? ',' : '\t');
    char quote = getCharacter(values, "quote", '"');
    String nullText = values.getOrDefault("null", isCsv ? "" : "\\N");
    checkOption(
        isCsv ? delimiter != quote : !ESCAPE_SYMBOLS.matches(delimiter),
        "\"delimiter\" cannot be " + delimiter);
    checkOption(
        CharMatcher.anyOf("\r\n" + delimiter + (isCsv ? quote : '\n')).matchesNoneOf(nullText),
        "\"null\" cannot contain a line break, the delimiter or the quote");
    return new CopyOptions(
        format,
        columnarFormat,
        (Boolean) SqlValues.cast(values.getOrDefault("header", "false"), DataType.BOOLEAN),
        delimiter,
        nullText,
        quote,
        getCharacter(values, "escape", quote),
        forcedQuoteColumns);
  }

  private static char getCharacter(Map<String, String> values, String name, char defaultValue) {
    String text = values.getOrDefault(name, String.valueOf(defaultValue));
    checkOption(
        text.matches("[\\p{ASCII}&&[^\r\n]]"),
        SqlValues.quote(name) + " must be one ASCII character other than a line break");
    return text.charAt(0);
  }

  static void checkOption(boolean isValid, String problem) {
    if (!isValid) {
      throw createOptionError(problem);
    }
  }

  private static PostgresException createOptionError(String problem) {
    return new PostgresException(
        PostgresException.INVALID_PARAMETER_VALUE, "the COPY option " + problem);
  }
}
