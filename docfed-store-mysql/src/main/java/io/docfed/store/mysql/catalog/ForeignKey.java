package io.docfed.store.mysql.catalog;

import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A foreign key of a table. Its columns are aligned with those of the parent. */
public record ForeignKey(
    String name,
    List<String> columnNames,
    TableName parentName,
    List<String> parentColumnNames,
    Action deleteAction,
    Action updateAction) {
  private static final String NAME = "`(?:[^`]++|``)++`";
  private static final Pattern QUOTED_NAME = Pattern.compile(NAME);
  private static final Pattern DEFINITION =
      Pattern.compile(
          "^  CONSTRAINT (%1$s) FOREIGN KEY \\(((?:%1$s|, )+)\\) REFERENCES ((?:%1$s|\\.)+) ?\\(((?:%1$s|, )+)\\)(.*)"
              .formatted(NAME),
          Pattern.MULTILINE);

  /** What a change of the parent's row does to the rows that refer to it. */
  public enum Action {
    NONE,
    CASCADE,
    SET_NULL
  }

  /**
   * Reads the result of SHOW CREATE TABLE, because MariaDB's information_schema hides the actions
   * from an account that may only select.
   */
  static List<ForeignKey> parseAll(String createStatement, String databaseName) {
    return DEFINITION
        .matcher(createStatement)
        .results()
        .map(match -> parseDefinition(match, databaseName))
        .toList();
  }

  private static ForeignKey parseDefinition(MatchResult match, String databaseName) {
    List<String> parent = parseNames(match.group(3));
    String actions = Objects.requireNonNull(match.group(5));
    return new ForeignKey(
        parseNames(match.group(1)).getFirst(),
        parseNames(match.group(2)),
        new TableName(parent.size() == 1 ? databaseName : parent.getFirst(), parent.getLast()),
        parseNames(match.group(4)),
        parseAction(actions, "ON DELETE "),
        parseAction(actions, "ON UPDATE "));
  }

  private static List<String> parseNames(String text) {
    return QUOTED_NAME
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .map(name -> name.substring(1, name.length() - 1).replace("``", "`"))
        .toList();
  }

  private static Action parseAction(String actions, String prefix) {
    if (actions.contains(prefix + "CASCADE")) {
      return Action.CASCADE;
    }
    return actions.contains(prefix + "SET NULL") ? Action.SET_NULL : Action.NONE;
  }
}
