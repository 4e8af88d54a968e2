package io.docfed.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.docfed.cli.io.CommandException;
import io.docfed.model.Suggestions;
import io.docfed.planner.sql.SqlScript;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tables and columns that the user may read, for {@code \d} and for completion. */
final class SchemaCatalog {
  private static final List<String> VOCABULARY = SqlScript.listVocabulary();

  /** The types by column name, by table name. The document type comes first. */
  private final Map<String, Map<String, String>> tables = new LinkedHashMap<>();

  /** Takes the body of {@code GET /v1/schema}. */
  SchemaCatalog(JsonNode schema) {
    Map<String, String> header = new LinkedHashMap<>();
    for (JsonNode fragment : schema.path("fragments")) {
      String name = fragment.path("name").asText();
      Map<String, String> columns = tables.isEmpty() ? header : new LinkedHashMap<>();
      columns.put(schema.at("/identity/name").asText(), schema.at("/identity/type").asText());
      for (JsonNode field : fragment.path("fields")) {
        columns.put(
            field.path("name").asText(),
            field.path("type").asText() + (field.path("nullable").asBoolean() ? ", nullable" : ""));
      }
      if (!tables.isEmpty()) {
        header.put(name, "collection");
      }
      tables.put(name, columns);
    }
  }

  /** Lists a table's columns, or with an empty name the tables. */
  String describe(String tableName) {
    if (tableName.isEmpty()) {
      return String.join("\n", tables.keySet());
    }
    Map<String, String> columns = tables.get(tableName);
    if (columns == null) {
      throw new CommandException(
          "the table \""
              + tableName
              + "\" does not exist"
              + Suggestions.suggestName(tableName, tables.keySet()));
    }
    int width = columns.keySet().stream().mapToInt(String::length).max().orElse(0);
    return columns.entrySet().stream()
        .map(
            column ->
                column.getKey()
                    + " ".repeat(width + 2 - column.getKey().length())
                    + column.getValue())
        .collect(Collectors.joining("\n"));
  }

  /**
   * Returns what a word of a statement can become. After {@code alias.}, that is the alias's
   * columns.
   */
  List<String> listCompletions(String statement, String word) {
    int dotIndex = word.indexOf('.');
    if (dotIndex < 0) {
      if (Pattern.compile("(?i)\\b(from|join)\\s+" + Pattern.quote(word) + "$")
          .matcher(statement)
          .find()) {
        return List.copyOf(tables.keySet());
      }
      Stream<String> columns = tables.values().stream().flatMap(table -> table.keySet().stream());
      return Stream.of(VOCABULARY.stream(), tables.keySet().stream(), columns)
          .flatMap(names -> names)
          .distinct()
          .toList();
    }
    String qualifier = word.substring(0, dotIndex);
    Matcher declaration =
        Pattern.compile(
                "(\\w+)\\s+(?:as\\s+)?" + Pattern.quote(qualifier) + "\\b(?!\\.)",
                Pattern.CASE_INSENSITIVE)
            .matcher(statement);
    String tableName =
        declaration
            .results()
            .map(match -> Ascii.toLowerCase(match.group(1)))
            .filter(tables::containsKey)
            .findFirst()
            .orElse(qualifier);
    Collection<Map<String, String>> candidates =
        tables.containsKey(tableName) ? List.of(tables.get(tableName)) : tables.values();
    return candidates.stream()
        .flatMap(table -> table.keySet().stream())
        .distinct()
        .map(column -> qualifier + "." + column)
        .toList();
  }
}
