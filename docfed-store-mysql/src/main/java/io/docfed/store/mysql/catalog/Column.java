package io.docfed.store.mysql.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.docfed.store.mysql.protocol.ResultRow;
import io.docfed.store.mysql.protocol.SqlText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A column of a table.
 *
 * <p>A <em>cell</em> is a value as both {@link #formatSelection} and the binary log yield it: the
 * stored bytes of a text, and otherwise ASCII. That is a number for BIT, ENUM and SET, and the
 * seconds since 1970 for TIMESTAMP.
 *
 * @param index among all columns of the table, as in the binary log
 * @param sqlType as the server spells it, with its arguments
 * @param collation empty for a type without one
 * @param attributes the server's description of defaults and generation
 */
public record Column(
    int index,
    String name,
    ColumnType type,
    String sqlType,
    String collation,
    boolean isNullable,
    boolean isUnsigned,
    boolean hasDefault,
    String attributes) {
  private static final Pattern LABEL = Pattern.compile("'((?:[^']++|'')*+)'");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)|''", Pattern.DOTALL);
  private static final Pattern ARGUMENTS = Pattern.compile("\\(([0-9]+)(?:,([0-9]+))?\\)");

  /** Reads a row of SHOW FULL COLUMNS. */
  static Column read(int index, ResultRow row) {
    String sqlType = row.getText("Type");
    ColumnType type = ColumnType.forSqlName(sqlType.replaceFirst("(?s)[^a-z0-9].*", ""));
    // MariaDB marks compressed columns and its old time formats with a comment. Its queries omit
    // the century of a year(2), and its log does not.
    return new Column(
        index,
        row.getText("Field"),
        sqlType.endsWith("*/") || sqlType.equals("year(2)") ? ColumnType.OTHER : type,
        sqlType,
        row.getText("Collation"),
        row.getText("Null").equals("YES"),
        type.isExactNumber() && sqlType.contains(" unsigned"),
        row.cells()[row.columnNames().indexOf("Default")] != null,
        row.getText("Extra"));
  }

  public String getSqlName() {
    return SqlText.quoteName(name);
  }

  public String getCharacterSet() {
    return collation.replaceFirst("_.*", "");
  }

  public boolean isVirtual() {
    return attributes.contains("VIRTUAL GENERATED");
  }

  public boolean isGenerated() {
    return isVirtual() || attributes.contains("STORED GENERATED");
  }

  public boolean isAutoIncrement() {
    return attributes.contains("auto_increment");
  }

  public boolean isSetOnUpdate() {
    return attributes.contains("on update ");
  }

  /** Returns the type's first or second numeric argument, or 0. */
  public int getArgument(int argumentIndex) {
    Matcher matcher = ARGUMENTS.matcher(sqlType);
    String digits = matcher.find() ? matcher.group(argumentIndex + 1) : null;
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  /**
   * Returns what a stored FLOAT or DOUBLE means: the number with the declared scale, as the server
   * prints it, or else the shortest digits that identify it, so that a FLOAT's 0.1 is 0.1.
   */
  public double roundStoredNumber(double stored) {
    if (ARGUMENTS.matcher(sqlType).find()) {
      return new BigDecimal(stored).setScale(getArgument(1), RoundingMode.HALF_EVEN).doubleValue();
    }
    return type == ColumnType.FLOAT ? Double.parseDouble(Float.toString((float) stored)) : stored;
  }

  /** Returns the labels of an ENUM or a SET. */
  public List<String> listLabels() {
    return LABEL
        .matcher(sqlType)
        .results()
        .map(
            label ->
                ESCAPE
                    .matcher(label.group(1))
                    .replaceAll(
                        escape -> Matcher.quoteReplacement(unescapeCharacter(escape.group()))))
        .toList();
  }

  private static String unescapeCharacter(String escape) {
    return switch (escape) {
      case "\\0" -> "\0";
      case "\\n" -> "\n";
      case "\\r" -> "\r";
      default -> escape.substring(1);
    };
  }

  /** Returns an expression for the column's cell, whatever the session's settings. */
  public String formatSelection() {
    return (switch (type) {
          case BIT, ENUM, SET -> "CAST(%s AS UNSIGNED)";
          // The server prints only six digits of a FLOAT, and rounds to a declared scale.
          case FLOAT, DOUBLE -> "%s * 1e0";
          case TIMESTAMP -> "IF(%1$s + 0 = 0, %1$s + 0, UNIX_TIMESTAMP(%1$s))";
          // The server pads a ZEROFILL number.
          case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, YEAR, DECIMAL ->
              sqlType.contains("zerofill") || type == ColumnType.YEAR ? "%s + 0" : "%s";
          default -> "%s";
        })
        .formatted(getSqlName());
  }

  /** Returns the literal in the column's character set, so that its index serves a comparison. */
  public String convertLiteral(String literal) {
    return type.isText()
        ? "CONVERT(%s USING %s) COLLATE %s".formatted(literal, getCharacterSet(), collation)
        : literal;
  }

  /** Returns a literal that compares like a key's cell, in a session with the time zone UTC. */
  public String quoteCell(byte[] cell) {
    if (type.isText()) {
      return "_" + getCharacterSet() + " " + SqlText.quoteBytes(cell);
    }
    String text = new String(cell, US_ASCII);
    if (type == ColumnType.TIMESTAMP) {
      return text.matches("[0.]+") ? "'0000-00-00'" : "FROM_UNIXTIME(" + text + ")";
    }
    return type.isExactNumber() || type == ColumnType.ENUM ? text : "'" + text + "'";
  }
}
