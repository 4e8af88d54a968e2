package io.docfed.store.mysql.capture;

import com.google.common.base.CharMatcher;
import io.docfed.source.capture.ChangeEvent;
import io.docfed.source.capture.ContinuityException;
import io.docfed.store.mysql.binlog.QueryEvent;
import io.docfed.store.mysql.catalog.TableName;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides what a statement in the binary log means for a source. It parses no more than the first
 * words, and doubt means a resynchronization.
 */
final class LoggedStatements {
  private static final int FLAGS = Pattern.CASE_INSENSITIVE | Pattern.DOTALL;

  /**
   * The server runs the text of a comment that starts with an exclamation mark, or in MariaDB with
   * M and one. It logs a comment for a later version without that mark.
   */
  private static final String COMMENT = "/\\*(?-i:M)?![0-9]*+|/\\*.*?\\*/|(?:--\\s|#)[^\\n]*+";

  private static final String SEPARATOR = "(?:\\s|\\*/|" + COMMENT + ")";
  private static final Pattern COMMENT_OR_QUOTE =
      Pattern.compile("(" + COMMENT + ")|['\"`]", FLAGS);

  private static final String NAME = "`((?:[^`]++|``)++)`|([\\w$]++)";

  /** Statements that change no row of an existing table. */
  private static final Pattern HARMLESS =
      compile(
          "(?:GRANT|REVOKE|ANALYZE~TABLES?|FLUSH|SET~(?:PASSWORD|DEFAULT~ROLE)"
              + "|(?:CREATE(?:~OR~REPLACE)?|ALTER|DROP)~(?:USER|ROLE|ALGORITHM|DEFINER|VIEW|TRIGGER|PROCEDURE|FUNCTION|EVENT))\\b");

  /** Statements that change only the tables that they name, unless they have a query. */
  private static final Pattern DEFINITION =
      compile("(?:CREATE|ALTER|DROP|RENAME|TRUNCATE|REPAIR|OPTIMIZE)\\b");

  private static final Pattern CREATION = compile("CREATE\\b");

  /** The first word of a query, which can call a function, but not that of a partition's bound. */
  private static final Pattern QUERY =
      Pattern.compile("(?<![a-z_$])(?:SELECT|VALUES(?!\\s++(?:LESS|IN)\\b))\\b", FLAGS);

  private static final Pattern NEW_TABLE = compile("CREATE~TABLE\\b");
  private static final Pattern DROPPED_DATABASE =
      compile("(?:DROP|CREATE~OR~REPLACE)~(?:DATABASE|SCHEMA)\\b");
  private static final Pattern TRUNCATION =
      compile("TRUNCATE~(?:TABLE~)?+(?:(?:%1$s)\\.)?(?:%1$s)%2$s*+;?".formatted(NAME, SEPARATOR));

  private LoggedStatements() {}

  /** A tilde stands for the space between two words. */
  private static Pattern compile(String expression) {
    return Pattern.compile(SEPARATOR + "*+" + expression.replace("~", SEPARATOR + "++"), FLAGS);
  }

  /**
   * Returns the changes of a statement that does not control a transaction, or throws
   * ContinuityException.
   */
  static List<ChangeEvent> listChanges(QueryEvent query, boolean isMariaDb, WatchedTables tables) {
    String text = isMariaDb ? query.text() : query.text().replace("/*M!", "/*  ");
    if (HARMLESS.matcher(text).lookingAt()) {
      return List.of();
    }
    if (!DEFINITION.matcher(text).lookingAt()
        || (CREATION.matcher(text).lookingAt()
            && QUERY.matcher(removeQuotedText(text, query)).find())) {
      // Through a view, a trigger or a function, it can change any table.
      throw new ContinuityException(
          "the binary log has a statement instead of its rows, as from a session whose binlog_format is not ROW");
    }
    Matcher truncation = TRUNCATION.matcher(text);
    if (truncation.matches() && !query.hasFailed() && !query.usesTemporaryTable()) {
      WatchedTable table =
          tables.findTable(
              new TableName(
                  getName(truncation, 1, query.databaseName()), getName(truncation, 3, "")));
      if (table != null) {
        return table.listFragments().stream()
            .<ChangeEvent>map(fragment -> new ChangeEvent.Truncate(fragment.getFragmentIndex()))
            .toList();
      }
    }
    for (WatchedTable table :
        NEW_TABLE.matcher(text).lookingAt() ? List.<WatchedTable>of() : tables.listTables()) {
      TableName name = table.getDefinition().name();
      if ((query.databaseName().equalsIgnoreCase(name.databaseName())
              || mayContainName(text, name.databaseName()))
          && (mayContainName(text, name.name()) || DROPPED_DATABASE.matcher(text).lookingAt())) {
        throw new ContinuityException("DDL may have changed " + name);
      }
    }
    return List.of();
  }

  /** Replaces each string, quoted name and comment with a space, if they can be told apart. */
  private static String removeQuotedText(String text, QueryEvent query) {
    // In another character set, a quote or a backslash may be the second byte of a character.
    if (text.contains("\uFFFD")) {
      return text;
    }
    StringBuilder words = new StringBuilder();
    Matcher matcher = COMMENT_OR_QUOTE.matcher(text);
    int index = 0;
    while (matcher.find(index)) {
      words.append(text, index, matcher.start()).append(' ');
      index = matcher.end();
      if (matcher.group(1) == null) {
        char quote = text.charAt(matcher.start());
        while (index < text.length() && text.charAt(index) != quote) {
          index += text.charAt(index) == '\\' && query.hasBackslashEscapes(quote) ? 2 : 1;
        }
        if (++index > text.length()) {
          return text;
        }
      }
    }
    words.append(text, index, text.length());
    // MariaDB can also quote a name in brackets.
    return words.indexOf("[") < 0 ? words.toString() : text;
  }

  private static String getName(Matcher matcher, int quotedGroup, String defaultName) {
    String quoted = matcher.group(quotedGroup);
    String plain = matcher.group(quotedGroup + 1);
    return quoted != null ? quoted.replace("``", "`") : plain != null ? plain : defaultName;
  }

  /**
   * A name with other characters has several spellings, by the quotes and the client's character
   * set.
   */
  private static boolean mayContainName(String text, String name) {
    String expression =
        CharMatcher.ascii().and(CharMatcher.noneOf("`\"")).matchesAllOf(name)
            ? "(?<![a-z_$])" + Pattern.quote(name) + "(?![\\w$])"
            : "[^\\p{ASCII}]|``|\"";
    return Pattern.compile(expression, FLAGS).matcher(text).find();
  }
}
